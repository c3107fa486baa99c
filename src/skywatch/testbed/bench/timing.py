"""Where a run's time went: for each of its spans, a few small tables."""

from skywatch.base.jit import Array
from skywatch.core.engine.sharding import shard_of
from skywatch.testbed.bench.phases import ANY, problems_ending, shards_on_time, streams_current
from skywatch.testbed.bench.plan import Plan, Span
from skywatch.testbed.bench.shares import by_machine, by_role
from skywatch.testbed.bench.spreads import Figures, within
from skywatch.testbed.bench.waits import Waits
from skywatch.testbed.bench.ways import timed_ways, traced_ways


def where_the_time_went(plan: Plan, waits: Waits, owed: Array) -> Figures:
    machines, usage, counts = map(plan.read, ("machines", "usage", "counts"))
    found: Figures = {
        name: {
            "timed": timed_ways(waits, owed & within(waits.time, *span)),
            "traced": traced_ways(counts, span),
            "roles": by_role(usage, span),
            "machines": by_machine(machines, span),
        }
        for name, span in plan.spans.items()
    }
    if not plan.has("problems"):
        return found
    shards = shard_of(waits.sent["aircraft"][owed], int(plan.read("layout")["shards"][0]))
    for name in found.keys() & {"fault", "repair"}:
        span = plan.spans[name]
        over = {"late verdicts": shards_on_time(shards, waits.time[owed], waits.wait_s[owed], span)}
        if name == "repair":
            over["streams behind"] = streams_current(plan.read("resumes"), span)
            over |= problems_ending(plan, span)
        found[name]["over_after_s"] = over
    start = Span(float(plan.read("problems")["time"].min()), plan.start)
    starting = problems_ending(plan, start)
    last = {name: row for name, row in starting.items() if row["last"] == starting[ANY]["last"]}
    return {"start": {"over_after_s": last}} | found

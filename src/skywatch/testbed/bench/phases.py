"""When half of the machines, 90% and the last were through each phase, and why the last was."""

import math
import re
from collections import defaultdict
from collections.abc import Mapping
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.bench.plan import Plan, Span
from skywatch.testbed.bench.shares import why_slow
from skywatch.testbed.bench.spreads import DEADLINE_S, Figures
from skywatch.testbed.bench.waits import Columns
from skywatch.testbed.bench.watcher import ASKED

SETTLED_S: Final = 30.0
"""A trouble is over once it has stayed away for this long, or until the span ends."""
ANY: Final = "any problem"

_PARTICULARS = re.compile(r"(?<=on )\S*\d\S*|(?<=is behind: ).*|\S*\d[\w,.-]*( \d\S*)*")


def settled_after(seen: Array, asked: Array, span: Span) -> float:
    """Seconds until a trouble was over, given when it was seen and looked for. Else infinite."""
    looks = asked[(asked >= span.began) & (asked < span.ended)]
    spell = np.unique(seen[np.isin(seen, looks)])
    if not len(spell):
        return 0.0
    last = spell[np.argmax(np.diff(spell, append=math.inf) > SETTLED_S)]
    return float(looks[looks > last].min(initial=math.inf) - span.began)


def finishes(seconds: Mapping[str, float]) -> Figures:
    """None stands for never, within the span."""
    times = np.quantile([*seconds.values()], [0.5, 0.9, 1.0], method="inverted_cdf")
    half, most, last = (round(float(each), 1) if each < math.inf else None for each in times)
    slowest = max(seconds, key=seconds.__getitem__)
    return {"of": len(seconds), "half": half, "90%": most, "last": last, "slowest": slowest}


def problems_ending(plan: Plan, span: Span) -> dict[str, Figures]:
    """For each kind of problem that `status` showed, over the machines that had it."""
    problems, machines, usage = map(plan.read, ("problems", "machines", "usage"))
    victims = plan.read("layout")["victims"][0].split()
    asked = problems["time"][problems["role"] == ASKED]
    seen = defaultdict[tuple[str, str], dict[str, list[float]]](lambda: defaultdict(list))
    for time, machine, role, problem in zip(*problems.values(), strict=True):
        if role != ASKED and span.began <= time < span.ended:
            for kind in (role, _PARTICULARS.sub("#", problem)), ("", ANY):
                seen[kind][machine or "the cluster"].append(time)
    found = {}
    for (role, problem), times in sorted(seen.items()):
        seconds = {name: settled_after(np.array(at), asked, span) for name, at in times.items()}
        ended = finishes(seconds)
        slowest = ended["slowest"]
        lasted = Span(span.began, min(span.began + seconds[slowest], span.ended))
        why = why_slow(slowest, role, machines, usage, lasted) | {
            "had_the_fault": slowest in victims
        }
        found[f"{role}: {problem}" if role else problem] = ended | why
    return found


def shards_on_time(shards: Array, times: Array, waits_s: Array, span: Span) -> Figures:
    """When each was again giving 99% of its timed verdicts within the deadline."""
    steps = np.arange(span.began, span.ended, DEADLINE_S)
    rows = (times >= span.began) & (times < span.ended)
    seconds = {}
    for shard in np.unique(shards[rows]):
        own = rows & (shards == shard)
        step = steps.searchsorted(times[own], "right") - 1
        slow = np.bincount(step, waits_s[own] > DEADLINE_S) > np.bincount(step) / 100
        seconds[f"shard {shard}"] = settled_after(steps[np.flatnonzero(slow)], steps, span)
    return finishes(seconds) if seconds else {}


def streams_current(resumes: Columns, span: Span) -> Figures:
    """Each is named for the process that read it."""
    parts, seconds = resumes["part"], resumes["current"] - span.began
    return finishes({f"{parts[n]}/{n}": float(each) for n, each in enumerate(seconds)})

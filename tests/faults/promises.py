"""Checks a run's record against each promise in promises.sql."""

import shutil
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from tests.faults.tables import each_slice, open_record

PROMISES = dict(
    part.split("\n", 1)
    for part in Path(__file__).with_suffix(".sql").read_text().split("-- promise: ")[1:]
)
INFERRED_SHARE, INFERRED_SHARE_OF_A_SECOND, INFERRED_FEW = 0.0002, 0.01, 5
"""How many messages may break an inferred promise: in the run, in any second of it, or at least."""
_EXAMPLES = 4
_INPUTS = "messages.parquet", "receivers.csv", "operators.geojson"
_SUMS = {
    "receptions sent": "select sum(sent) from copies",
    "not recorded": (_MISSING := "select sum(greatest(distinct_copies - recorded, 0)) from copies"),
    "of them dropped by the feeder": f"{_MISSING} where got = 0",
    "left in its kernel": f"{_MISSING} where got = 1",
    "in a node's last second": f"{_MISSING} where got = 2",
    "after a node had them": f"{_MISSING} where got = 3",
    "messages": "select sum(repeats) from messages",
    "verdicts": "select count(*) from verdicts",
    "late verdicts": "select count(*) from verdicts where late",
    "of them insufficient_coverage": "select count(*) from verdicts "
    "where late and verdict = 'insufficient_coverage'",
    "with no after_seq": "select count(*) from verdicts where late and after_seq is null",
    "clean verdicts": "select count(*) from verdicts where verdict = 'clean'",
    "incidents": "select count(*) from incidents",
    "alerts received": "select count(*) from alerts where mine(client)",
    "incidents closed": "select count(distinct incident) from alerts "
    "where state = 'closed' and mine(incident)",
    "alerts posted": "select count(*) from posts where mine(operator)",
    "track points": "select count(*) from points where mine(client)",
    "lost events": "select count(lost_at) from told",
    "verdicts replayed": "select sum(given) from replays where mine(what)",
    "faults": "select count(*) from faults where mine(began)",
}
_NEEDS = {
    "archived thrice": "archivable",
    "archive keeps up (speed)": "archivable",
    "a track point comes once": "points",
    "tracks are where the aircraft are": "points",
    "partial is shown": "absences",
    "cut-off gateways send clients on (speed)": "faults where len(cut_off) > 0",
    "cut-off nodes take no new feeders (speed)": "faults where len(cut_off) > 0 and not datacenter",
    "a lost data centre delays few (speed)": "faults where datacenter",
    "a lost data centre is only partial (speed)": "faults where datacenter",
    "a data centre's return disturbs nobody (speed)": "faults where datacenter",
    "cut-off nodes keep their feeders": "faults where len(cut_off) > 0",
    "old alerts come at once (speed)": "resumed",
    "no majority, no pretence": "outages",
    "bounded memory": "memory, faults where harmless",
}
"""What a record must have for a promise to be tried at all."""
_SECONDS = "select round(max(time) - min(time))::int from 'messages.parquet'"
_PARTS = {
    "waited": """
        select began, hidden, ceil(wait_s * 10) / 10 as wait_s, count(*) as times
        from waits join periods using (began) where began = 0 or time <= ended + 20 group by all
    """,
    "by tens": """
        select began, floor(time / 10) as ten, ceil(wait_s * 10) / 10 as wait_s, count(*) as times
        from waits group by all
    """,
    "slowest": """
        select began, max(wait_s) as wait_s, max(received) filter (wait_s > 5) as late_until
        from waits group by began
    """,
    "alerted": """
        select p.began, a.received - m.time as wait_s
        from alerts a join verdicts v on v.id = verdict_id join messages m using (bytes)
        asof join periods p on m.time + 5 >= p.began
        where state = 'opened' and repeats = 1 and client like '%.steady'
            and (p.began = 0 or m.time <= ended + 20)
    """,
    "passed": """
        select began, count(*) as verdicts, count_if(late) as late
        from verdicts asof join periods on dated + 5 >= began where revision = 0 group by all
    """,
}
_COSTS = """
    with shown as (from statuses where delayed or partial),
    ranks as (
        select *, sum(times) over (partition by began order by wait_s)
            / sum(times) over (partition by began) as share
        from waited where not hidden
    ),
    tens as (
        select *, sum(times) over (partition by began, ten order by wait_s)
            / sum(times) over (partition by began, ten) as share
        from "by tens"
    ),
    tails as (select began, ten, min(wait_s) as p99 from tens where share >= 0.99 group by all)
    select name as fault, round(ended - began) as lasted,
        (select min(wait_s) from ranks r where r.began = f.began and share >= 0.5) as p50,
        (select min(wait_s) from ranks r where r.began = f.began and share >= 0.99) as p99,
        (select max(wait_s) from ranks r where r.began = f.began) as most,
        (select round(max(wait_s), 1) from slowest s where s.began = f.began) as "of all",
        (select max(p99) from tails t where t.began = f.began) as "10 s p99",
        (select round(median(wait_s), 1) from alerted a where a.began = f.began) as "alert p50",
        (select round(100 * sum(late) / sum(verdicts), 3) from passed p where p.began = f.began)
            as "% late",
        (select round(max(late_until) - zero, 1) from slowest s where s.began = f.began)
            as "5 s until",
        (select round(max(received) filter (delayed) - zero, 1) from shown
            where received between began and next) as "delayed",
        (select round(max(received) filter (partial) - zero, 1) from shown
            where received between began and next) as "partial",
        (select round(max(ready) - zero) from faults g where g.began = f.began) as "ready"
    from (
        select *, lead(began, 1, 'inf') over (order by began) as next,
            if(began = 0, (select began from run), ended) as zero
        from periods
    ) f
    order by began
"""
"""The first three waits are of messages that a healthy ingest node heard, until 20 s after the
repair. "10 s p99" is the worst of any 10 s. The last four columns are seconds from the repair."""


class Breach(NamedTuple):
    during: Counter  # how many rows, by the last fault that had begun
    examples: list[dict]
    most_in_a_second: int

    def __str__(self):
        return "\n      ".join([str(dict(self.during)), *map(str, self.examples)])


class Report(NamedTuple):
    breaches: dict[str, Breach]
    allowed: dict[str, Breach]
    untried: list[str]
    figures: dict[str, int]
    costs: list[tuple]  # the heading first

    def __str__(self):
        lines = [", ".join(f"{value:,} {name}" for name, value in self.figures.items())]
        for name, *cells in self.costs:
            lines.append(f"  {name:30}" + "".join(f"{_cell(each):>10}" for each in cells))
        lines += [f"  inexact: {name}: {dict(each.during)}" for name, each in self.allowed.items()]
        lines += [f"  BROKEN: {name}: {breach}" for name, breach in self.breaches.items()]
        lines += [f"  not tried: {name}" for name in self.untried]
        tried = len(PROMISES) - len(self.untried)
        lines.append(f"  {tried - len(self.breaches)} of {tried} promises held")
        return "\n".join(lines)


def _cell(value):
    return "-" if value is None else str(value)


def check(folder):
    """Leaves the rows that break a promise in FOLDER/broken, with what `score` needs."""
    db, figures = open_record(folder), Counter()
    for _ in each_slice(db):
        for name, query in (PROMISES | _PARTS).items():
            _gather(db, name, query)
        figures.update({name: _number(db, query) for name, query in _SUMS.items()})
    figures["seconds"] = _number(db, _SECONDS)
    (folder / "broken").mkdir(exist_ok=True)
    breaches = {name: breach for name in PROMISES if (breach := _breach(db, name, folder))}
    allowed = {
        name: breaches.pop(name)
        for name in list(breaches)
        if "(inferred)" in name and _is_rare(breaches[name], figures)
    }
    if breaches:
        _keep_inputs(db, folder)
    if slowest := _number(db, "select max(first_s) from resumed"):
        figures["ms to a resumed stream's first alert, at most"] = round(1000 * slowest)
    untried = [
        name for name, rows in _NEEDS.items() if not _number(db, f"select exists (from {rows})")
    ]
    costs = db.sql(_COSTS)
    return Report(breaches, allowed, untried, figures, [tuple(costs.columns), *costs.fetchall()])


def _keep_inputs(db, folder):
    """So that `broken` alone is enough to try the engine on the same traffic again."""
    recording = db.sql("from 'export-*.parquet' order by server_time, filename, file_row_number")
    recording.write_parquet(str(folder / "broken" / "recording.parquet"), compression="zstd")
    for name in _INPUTS:
        shutil.copy(folder / name, folder / "broken")


def _gather(db, table, query):
    if _number(db, "select getvariable('slice')"):
        db.execute(f'insert into main."{table}" {query}')
    else:
        db.execute(f'create table main."{table}" as {query}')


def _number(db, query):
    return db.execute(query).fetchall()[0][0] or 0


def _is_rare(breach, figures):
    each_second = figures["messages"] / max(figures["seconds"], 1)
    burst = max(INFERRED_SHARE_OF_A_SECOND * each_second, INFERRED_FEW)
    few = breach.during.total() <= max(INFERRED_SHARE * figures["messages"], INFERRED_FEW)
    return few and breach.most_in_a_second <= burst


def _breach(db, name, folder):
    rows = db.sql(f"""
        select coalesce(f.name, 'no fault') as fault, round(b.time - f.began, 2) as after_s, b.*
        from "{name}" b asof left join faults f on coalesce(b.time, 0) + 5 >= f.began
    """)
    rows.write_parquet(str(folder / "broken" / f"{name}.parquet"))
    during = Counter(dict(rows.aggregate("fault, count(*)").fetchall()))
    examples = rows.order("hash(time)").limit(_EXAMPLES).to_arrow_table().to_pylist()
    burst = rows.aggregate("count(*) as n", "floor(time)").max("n").fetchall()[0][0]
    return Breach(during, examples, burst) if during else None

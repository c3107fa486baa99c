"""Checks a run's record against each promise in promises.sql."""

from collections import Counter
from pathlib import Path
from typing import NamedTuple

from tests.faults.tables import each_slice, open_record

PROMISES = dict(
    part.split("\n", 1)
    for part in Path(__file__).with_suffix(".sql").read_text().split("-- promise: ")[1:]
)
INFERRED_SHARE, INFERRED_SHARE_OF_A_SECOND, INFERRED_FEW = 0.001, 0.01, 5
"""How many messages may break an inferred promise: in the run, and in any one second of it."""
_EXAMPLES = 4
_SUMS = {
    "receptions sent": "select sum(sent) from copies",
    "not recorded": "select sum(sent - recorded) from copies",
    "messages": "select sum(repeats) from messages",
    "verdicts": "select count(*) from verdicts",
    "clean verdicts": "select count(*) from verdicts where verdict = 'clean'",
    "incidents": "select count(*) from incidents",
    "alerts received": "select count(*) from alerts where mine(client)",
    "incidents closed": "select count(distinct incident) from alerts "
    "where state = 'closed' and mine(incident)",
    "alerts posted": "select count(*) from posts where mine(operator)",
    "lost events": "select count(lost_at) from told",
    "verdicts replayed": "select sum(given) from replays where mine(what)",
    "faults": "select count(*) from faults where mine(began)",
}
_SECONDS = "select round(max(time) - min(time))::int from 'messages.parquet'"
_WAITS = """
    select began, max(wait_s) as wait_s, max(received) filter (wait_s > 5) as late_until
    from waits asof join faults on time + 5 >= began group by began
"""
_COSTS = """
    with shown as (from statuses where delayed)
    select name, round(ended - began),
        (select round(max(wait_s), 1) from longest l where l.began = f.began),
        (select round(max(late_until) - ended, 1) from longest l where l.began = f.began),
        (select round(max(received) - ended, 1) from shown where received between began and next)
    from (select *, lead(began, 1, 'inf') over (order by began) as next from faults) f
    order by began
"""


class Breach(NamedTuple):
    during: Counter  # how many rows, by the last fault that had begun
    examples: list[dict]
    most_in_a_second: int

    def __str__(self):
        return "\n      ".join([str(dict(self.during)), *map(str, self.examples)])


class Report(NamedTuple):
    breaches: dict[str, Breach]
    allowed: dict[str, Breach]
    figures: dict[str, int]
    costs: list[tuple]

    def __str__(self):
        lines = [", ".join(f"{value:,} {name}" for name, value in self.figures.items())]
        heading = "fault", "lasted", "longest wait", "late until", "delayed until"
        for row in [heading, *self.costs]:
            lines.append(f"  {row[0]:28}" + "".join(f"{each!s:>14}" for each in row[1:]))
        lines += [f"  inexact: {name}: {dict(each.during)}" for name, each in self.allowed.items()]
        lines += [f"  BROKEN: {name}: {breach}" for name, breach in self.breaches.items()]
        lines.append(f"  {len(PROMISES) - len(self.breaches)} of {len(PROMISES)} promises held")
        return "\n".join(lines)


def check(folder):
    """Leaves the rows that break a promise in FOLDER/broken."""
    db, figures = open_record(folder), Counter()
    for _ in each_slice(db):
        for name, query in (PROMISES | {"longest": _WAITS}).items():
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
    return Report(breaches, allowed, figures, db.execute(_COSTS).fetchall())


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
    few = breach.during.total() <= INFERRED_SHARE * figures["messages"]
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

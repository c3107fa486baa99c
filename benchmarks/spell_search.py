"""How fast a gateway's index finds spells among those of 30 days, and adds them up.

    python -m benchmarks.spell_search

There are 10,000 a day, of 30,000 aircraft, a few of which are struck far more often than the rest.
Each is saved three times, and sent to a worldwide operator and to one of 40 others. A search's time
runs from the question to its JSON. The totals are by 288 FIRs of 400 vertices each.
"""

import random
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import shapely
from msgspec.structs import replace

from skywatch.cluster.registry import Airspace
from skywatch.formats.reports import Place
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.airspace.chart import Chart
from skywatch.live.gateway.history import FILE, AlertTables
from skywatch.live.gateway.reports.totals import totals
from skywatch.live.gateway.searches import SpellSearch
from skywatch.storage.log import Entry

START, MONTH_S, SPELLS, STEP_S = 1_790_000_000.0, 30 * 86_400, 300_000, 60
MIDDLE = START + MONTH_S / 2
SEARCHES = {
    "the most struck aircraft, 30 days": SpellSearch(aircraft="000000"),
    "its callsign, 30 days": SpellSearch(callsign="SKY0"),
    "100 aircraft, 30 days": SpellSearch(aircraft=",".join(f"{n:06x}" for n in range(100))),
    "all aircraft, one minute": SpellSearch(since=MIDDLE, until=MIDDLE + 60),
    "all aircraft, a full page": SpellSearch(order="newest"),
}


def entries() -> list[Entry]:
    rng, steps = random.Random(1), defaultdict(list)
    for _ in range(SPELLS):
        aircraft, since = int(30_000 * rng.random() ** 1.7), START + rng.uniform(0, MONTH_S)
        operators = frozenset({"world", f"op{rng.randrange(40)}"})
        spell = Spell(f"{aircraft:06x}", "no_fix", since, since, operators=operators)
        spell.was_at(Place(since, rng.gauss(45, 10), rng.gauss(25, 25), 1, rng.randrange(41_000)))
        length_s = rng.lognormvariate(5.5, 1.2)
        for share, ending in (0, None), (0.5, None), (1, "recovered"):
            seen = since + share * length_s
            version = replace(spell, last_seen=seen, ending=ending, callsign=f"SKY{aircraft}")
            steps[seen // STEP_S * STEP_S + STEP_S].append(version)
    made = (Step(at, Position(0, [0]), [], {}, None, spells=steps[at]) for at in sorted(steps))
    return [Entry(number, encode_step(step), 0) for number, step in enumerate(made, 1)]


def main(path: Path) -> None:
    log, tables, began = entries(), AlertTables(str(path)), time.perf_counter()
    for first in range(0, len(log), 400):
        tables.add(log[first : first + 400])
    print(f"built in {time.perf_counter() - began:.0f} s, {path.stat().st_size / 1e6:.0f} MB")
    for name, search in SEARCHES.items():
        began = time.perf_counter()
        spells, _ = tables.spells("world", search)
        msgspec.json.encode([spell.told() for spell in spells])
        print(f"{name}: {len(spells)} spells in {time.perf_counter() - began:.3f} s")
    middles = [(lon, lat) for lon in range(-172, 180, 15) for lat in range(-82, 90, 15)]
    firs = (shapely.Point(middle).buffer(9, quad_segs=100).wkb for middle in middles)
    chart = Chart(
        {"": [Airspace("fir", f"F{n}", None, 0, None, None, f) for n, f in enumerate(firs)]}
    )
    for operator in "world", "op1":
        began, period = time.perf_counter(), (START, START + MONTH_S)
        made = totals(tables.digests(*period), operator, *period, chart)
        msgspec.json.encode(made)
        print(f"totals of {made['all']['spells']} spells in {time.perf_counter() - began:.2f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch, FILE))

"""Measures how often a claim that is far out is clean on the fingerprint alone.

    python -m benchmarks.fingerprint_odds --seeds 1000 1007

No receiver has a counter, and each world starts from no model. The worlds come from the tests' own
simulator, and are those in which the fingerprint does worst: claims just over 50 or 100 km out,
fast drag-offs and mirror images, with up to 4 dB of loss on each link that never changes.
In one, every antenna is shaded to the east.
Errors come an aircraft at a time, so aircraft are counted as well as messages.
"""

import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import compress, product

import click
import numpy as np
from rich.console import Console
from rich.table import Table

from tests.support import skies as h


def shifted(seed: int, db: float, least_km: float = 101) -> h.Sky:
    sky = h.Sky(seed, 300)
    sky.add_receivers(30, 300)
    sky.add_traffic(50, 280, shadow_db=db)
    for victim in sky.add_traffic(25, 250, shadow_db=db):
        turn, km = sky.random.uniform((0, least_km), (math.tau, least_km + 11))
        victim.claim = h.shifted(victim.course, h.step(km * math.cos(turn), km * math.sin(turn)))
    return sky


def nudged(seed: int, db: float) -> h.Sky:
    return shifted(seed, db, 50)


def dragged(seed: int, db: float) -> h.Sky:
    def offset(turn: float, t: h.Floats) -> tuple[h.Floats, h.Floats]:
        km = 0.3 * np.maximum(t - 150, 0)
        return km * math.cos(turn), km * math.sin(turn)

    sky = h.Sky(seed, 600)
    sky.add_receivers(14, 400)
    sky.add_traffic(30, 380, shadow_db=db)
    for victim in sky.add_traffic(40, 300, shadow_db=db):
        victim.claim = h.shifted(victim.course, partial(offset, sky.random.uniform(0, math.tau)))
    return sky


def mirrored(seed: int, db: float) -> h.Sky:
    def image(course: h.Course, t: h.Floats) -> tuple[h.Floats, h.Floats]:
        east, north = course(t)
        return -east, north

    sky = h.Sky(seed, 300)
    for _ in range(20):
        sky.add_receiver(*sky.random.uniform((-30, -300), (30, 300)))
    sky.add_traffic(60, 200, shadow_db=db)
    for victim in sky.add_traffic(25, 200, shadow_db=db):
        victim.claim = partial(image, victim.course)
    return sky


def shaded(seed: int, db: float, half_km: float = 120, km: float = 105, victims: int = 20) -> h.Sky:
    sky = h.Sky(seed, 400)
    for receiver in sky.add_receivers(20, half_km):
        receiver.east_loss_db = db
    sky.add_traffic(80, max(220, half_km))
    for victim in sky.add_traffic(victims, max(200, half_km), start=90):
        turn = sky.random.uniform(0, 7)
        victim.claim = h.shifted(victim.course, h.step(km * math.cos(turn), km * math.sin(turn)))
    return sky


WORLDS = {
    f"{make.__name__}, {db} dB": partial(make, db=db)
    for make, db in product((nudged, shifted, dragged, mirrored), (0, 2, 4))
} | {"shaded, 12 dB": partial(shaded, db=12)}
MESSAGES, AIRCRAFT = "clean verdicts", "aircraft ever clean"
GROUPS = (
    "50 to 56 km out",
    "100 km or more out",
    "200 km or more out",
    "honest, with four hearers",
)


def run(name: str, seed: int) -> Counter[tuple[str, str, bool]]:
    """Counts by unit and group: of all, and of the clean. Honest ones count after a minute."""
    sky = WORLDS[name](seed)
    sky.remove_clocks()
    messages: Counter[tuple[str, str, bool]] = Counter()
    for row in h.score(sky).verdicts:
        sent = row["sent"]
        honest = not sent.flight.claim and sent.time > 60 and sent.hearers >= 4
        within = 50 <= sent.error_km < 56, sent.error_km >= 100, sent.error_km >= 200, honest
        for group in compress(GROUPS, within):
            messages[row["aircraft"], group, False] += 1
            messages[row["aircraft"], group, True] += row["verdict"] == "clean"
    counts: Counter[tuple[str, str, bool]] = Counter()
    for (_, group, clean), count in messages.items():
        counts[MESSAGES, group, clean] += count
        counts[AIRCRAFT, group, clean] += count > 0
    return counts


@click.command(help=__doc__)
@click.option("--seeds", type=(int, int), default=(1000, 1007), help="The first and last.")
@click.option("--jobs", default=2, help="Runs at once.")
def main(seeds: tuple[int, int], jobs: int) -> None:
    names, numbers = zip(*product(WORLDS, range(seeds[0], seeds[1] + 1)), strict=True)
    totals: dict[str, Counter[tuple[str, str, bool]]] = defaultdict(Counter)
    with ProcessPoolExecutor(jobs) as workers:
        for name, counts in zip(names, workers.map(run, names, numbers), strict=True):
            totals[name] += counts
    totals["all"] = sum(totals.values(), Counter())
    for unit in (MESSAGES, AIRCRAFT):
        table = Table(unit, *GROUPS)
        for name, n in totals.items():
            table.add_row(name, *(f"{n[unit, g, True]:,} of {n[unit, g, False]:,}" for g in GROUPS))
        Console(width=120).print(table)


if __name__ == "__main__":
    main()

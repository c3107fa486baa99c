"""Counts wrong answers while groups of feeds run seconds late by unequal amounts. No cluster runs.

python -m benchmarks.late_feeds FIRST_SEED LAST_SEED

Each row takes about a minute, mostly in second looks.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product

import numpy as np

from skywatch.core.intake.records import TICK_S
from skywatch.testbed.simulator.scenario import SCENARIOS, scaled
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import healthy, run
from tests.core.engine.test_promises import BREACHES
from tests.core.engine.worlds import World

SKY = replace(scaled(SCENARIOS["peak"], 0.01), duration_s=190, other_frames=0, attacks_per_minute=0)
SECONDS = np.arange(200.0)


def _wandering(random, most_s, step_s):
    free_s = random.uniform(0, 2 * most_s) + random.normal(0, step_s, len(SECONDS)).cumsum()
    return np.abs(free_s % (2 * most_s) - most_s)


DELAYS = {
    "steady": (1000, lambda random: np.full(len(SECONDS), random.uniform(0, 10))),
    "wandering": (4, lambda random: _wandering(random, 9, 0.7)),
    "swinging": (4, lambda random: _wandering(random, 20, 2)),
    "catching up": (3, lambda random: np.maximum(random.uniform(5, 40) - 0.3 * SECONDS, 0)),
    "queued": (4, lambda random: np.clip(1.15 * (SECONDS - 45), 0, 92) + random.uniform(0, 0.3)),
    "half pace": (2, lambda random: SECONDS + random.uniform(0, 0.6, len(SECONDS))),
    "slipping": (4, lambda random: SECONDS * random.uniform(0.1, 0.3)),
    "starved": (4, lambda random: np.clip(SECONDS - 20, 0, 35 + _wandering(random, 20, 0.7))),
}
"""How many groups there are, and one group's delay at each second."""
COUNTS = {
    "messages": "from sent",
    "judged twice": "from counts where sent = 1 and judged > 1",
    "repeats short": BREACHES["no verdict"],
    "repeats over": "from counts where sent > 1 and judged > sent",
    "order": BREACHES["after a message that was both sent and seen later"],
    "after_seq": f"select distinct id from ({BREACHES['a wrong after_seq']})",
    "dated 5 s out": "from paired where abs(time - sent) > 5",
    "late": "from verdicts where seq is null",
    "honest alerted": "select distinct aircraft from alerts",
}


def count(name, seed):
    world, random = World(replace(SKY, seed=seed, world_seed=seed)), np.random.default_rng(seed)
    (groups, delays_s), times = DELAYS[name], world.frames["server_time"]
    for group in np.unique(world.frames["receiver"] % groups):
        own = world.frames["receiver"] % groups == group
        arrivals = START + np.maximum.accumulate(SECONDS + delays_s(random))
        times[own] = np.interp(times[own] - START, SECONDS, arrivals)
    world.times = (START + TICK_S * np.arange(1, (times.max() - START + 10) / TICK_S)).round(3)
    db = run(world, healthy, both=False)
    found = (
        db.sql(f"select count(*) from ({each}\n)").fetchall()[0][0] for each in COUNTS.values()
    )
    return f"{name:12}{seed:5}" + "".join(f"{each:15,}" for each in found)


def main(first, last):
    print(" " * 17 + "".join(f"{what:>15}" for what in COUNTS))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for line in pool.map(count, *zip(*product(DELAYS, range(first, last + 1)), strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

"""Counts wrong answers while a third of the receivers change to a slower or faster path.

python -m benchmarks.changing_paths FIRST_SEED LAST_SEED
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product

import numpy as np

from tests.core.engine.failures import run
from tests.core.engine.paths import CHANGES, WRONG
from tests.core.engine.test_late_starts import HONEST
from tests.core.engine.worlds import World

CASES = list(product(CHANGES, (0.0, 0.7, 1.4)))
COUNTS = {"messages": "from sent", **WRONG, "late": "from verdicts where seq is null"}
COUNTS["clean"] = "from verdicts where verdict = 'clean' and revision = 0"


def count(seed, counters):
    world = World(replace(HONEST, duration_s=135, seed=seed, world_seed=seed))
    world.frames["clock"] *= counters
    runs = (run(world, change(slower_s), both=False) for change, slower_s in CASES)
    return [[len(db.sql(query)) for query in COUNTS.values()] for db in runs]


def main(first, last):
    seeds = range(first, last + 1)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for counters in (True, False):
            print(f"{'counters' if counters else 'none':22}", *(f"{what:>10}" for what in COUNTS))
            totals = np.sum([*pool.map(count, seeds, [counters] * len(seeds))], axis=0)
            for (change, slower_s), row in zip(CASES, totals, strict=True):
                print(f"{change.__name__:16} {slower_s} s", *(f"{n:10,}" for n in row), flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

"""Counts what an ingest node's wrong clock costs, beside the same freeze with right stamps.

python -m benchmarks.wrong_stamps 1 200

Exits 1 if any promise is broken.
"""

import argparse
import os
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.core.engine.wrong_stamps import GAINS, WRONG, count, draw, with_running_clocks


def both(seed):
    return count(draw(seed)), count(with_running_clocks(draw(seed)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int)
    options = parser.parse_args()
    seeds = range(options.first, options.last + 1)
    counts = {seeds[0]: both(seeds[0])}  # so that only one process compiles
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), 8)) as pool:
        counts.update(zip(seeds[1:], pool.map(both, seeds[1:]), strict=True))
    print(f"{'':<24}{'wrong stamps':>13}{'right stamps':>13}  the worst, as seed:difference")
    for name in WRONG | GAINS:
        totals = (sum(pair[side][name] for pair in counts.values()) for side in (0, 1))
        sign = 1 if name in WRONG else -1
        costs = {seed: sign * (one[name] - other[name]) for seed, (one, other) in counts.items()}
        worst = [f"{s}:{costs[s]}" for s in sorted(costs, key=costs.get)[:-9:-1] if costs[s] > 0]
        print(f"{name:<24}" + "".join(f"{each:>13}" for each in totals), "", *worst)
    return any(wrong[name] for wrong, _ in counts.values() for name in WRONG)


if __name__ == "__main__":
    sys.exit(main())

"""Counts wrong dates, identities and orders in worlds of mixed faults. No cluster runs.

python -m benchmarks.mixed_faults FIRST_SEED LAST_SEED
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from tests.core.engine.mixtures import WRONG, draw, run

COUNTS = {
    "messages": "from sent",
    **WRONG,
    "late": "from verdicts where seq is null",
    "told": "from verdicts where after_seq is not null",
    "clean": "from verdicts where verdict = 'clean' and revision = 0",
    "alerted": "select distinct aircraft from alerts",
}


def count(seed):
    db = run(draw(seed))
    return [db.sql(f"select count(*) from ({each}\n)").fetchall()[0][0] for each in COUNTS.values()]


def line(label, cells):
    return f"{label:>5}" + "".join(
        f"{cell:>{max(len(what), 7) + 1}}" for what, cell in zip(COUNTS, cells, strict=True)
    )


def main(first, last):
    seeds, rows = range(first, last + 1), []
    print(line("seed", COUNTS))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for seed, row in zip(seeds, pool.map(count, seeds), strict=True):
            rows.append(row)
            print(line(seed, row), *draw(seed)[1:], flush=True)
    print(line("all", np.sum(rows, axis=0)))
    print(line("seeds", np.count_nonzero(rows, axis=0)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

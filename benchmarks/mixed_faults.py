"""Counts wrong dates, identities and orders in worlds of mixed faults. No cluster runs.

python -m benchmarks.mixed_faults 1 600                  totals, and the seeds of each breach
python -m benchmarks.mixed_faults 1 40 --calm            the same skies with no fault
python -m benchmarks.mixed_faults 1 40 --even            always a busy sky, and feeds that flow
python -m benchmarks.mixed_faults 7 7 --show order       the rows of one kind, or of any SQL

Exits 1 if any promise is broken.
"""

import argparse
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.core.engine.mixtures import COSTS, GAINS, WRONG, calm, count, draw, harsh, run

QUERIES = WRONG | COSTS | GAINS
COUNTERS = "sound", "stepping", "some missing", "missing"
WORST = 8


def counters_of(mixture):
    return "stepping" if mixture.step_share and mixture.clocks == "sound" else mixture.clocks


def line(label, cells, note=""):
    return f"{label:<17}" + "".join(f"{cell:>13}" for cell in cells) + f"  {note}"


def report(counts):
    kinds = [[each for each in counts if counters_of(each) == kind] for kind in COUNTERS]
    print(line("counters:", [*COUNTERS, "all", "in worlds"], "the worst, as seed:count"))
    print(line("worlds", [*map(len, kinds), len(counts)]))
    for queries in WRONG, COSTS, GAINS:
        print()
        for name in queries:
            cells = [sum(counts[each][name] for each in kind) for kind in kinds]
            found = sorted((-row[name], each.seed) for each, row in counts.items() if row[name])
            worst = [f"{seed}:{-rows}" for rows, seed in found[: WORST * (queries is not GAINS)]]
            print(line(name, [*cells, sum(cells), len(found)], " ".join(worst)))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int)
    parser.set_defaults(draw=harsh)
    parser.add_argument("--calm", action="store_const", const=calm, dest="draw")
    parser.add_argument("--even", action="store_const", const=draw, dest="draw")
    parser.add_argument("--counters", nargs="+", choices=COUNTERS, default=COUNTERS)
    parser.add_argument("--show", nargs="+", metavar="KIND")
    parser.add_argument("--workers", type=int, default=min(len(os.sched_getaffinity(0)), 8))
    options = parser.parse_args()
    drawn = map(options.draw, range(options.first, options.last + 1))
    mixtures = [each for each in drawn if counters_of(each) in options.counters]
    if options.show:
        for mixture in mixtures:
            print(mixture)
            db = run(mixture)
            for kind in options.show:
                db.sql(QUERIES.get(kind, kind)).show(max_rows=60, max_width=250)
        return False
    tally = partial(count, queries=QUERIES)
    counts = {mixtures[0]: tally(mixtures[0])}  # so that only one process compiles
    with ProcessPoolExecutor(options.workers) as pool:
        counts.update(zip(mixtures[1:], pool.map(tally, mixtures[1:]), strict=True))
    report(counts)
    return any(row[name] for row in counts.values() for name in WRONG)


if __name__ == "__main__":
    sys.exit(main())

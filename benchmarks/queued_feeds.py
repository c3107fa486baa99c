"""How well intake dates frames on lines that queue, and from counters that step or run wrongly.

python -m benchmarks.queued_feeds [FIRST_SEED]
"""

import sys

import numpy as np

from skywatch.base.records import join
from skywatch.core.intake.records import CLOCKED
from tests.core.intake.streams import START, counter, flushed, frames_of, queued, take_all
from tests.core.intake.test_feeders import traffic

FEEDS, SECONDS, STEP_AT_S = 200, 150, 50
LINES = "steady", "swell", "walk", "uploads"


def feed(seed, line, ppm, step_s):
    random = np.random.default_rng([seed, 1])
    heard, addresses = traffic(SECONDS, random.choice([2, 15, 100]), seed)
    steady = flushed(heard, random.choice([0.05, 0.25, 0.5, 1.0]))
    clock = counter(heard, 5000 + step_s * (heard > START + STEP_AT_S), ppm)
    return heard, steady if line == "steady" else queued(heard, line, seed), clock, addresses


def measure(first_seed, line, ppm=40.0, step_s=0.0):
    """For each feed: its frames' seconds from the start, which were dated, and how far out."""
    feeds = [feed(first_seed + row, line, ppm, step_s) for row in range(FEEDS)]
    frames = join([frames_of(*each[1:3], None, row, each[3]) for row, each in enumerate(feeds)])
    frames["id"] = range(len(frames))
    receptions = take_all(frames[np.argsort(frames["server_time"], kind="stable")]).receptions
    ends = np.cumsum([len(heard) for heard, *_ in feeds])
    for (heard, seen, *_), own in zip(feeds, np.split(receptions, ends[:-1]), strict=True):
        least_s = np.minimum.accumulate(seen - heard)  # nothing can show a delay that never eased
        error_s = own["server_time"] - own["lag_s"] - heard - least_s
        yield heard - START, own["flags"] & CLOCKED > 0, np.abs(error_s)


def main(first_seed=0):
    print("good counters       set aside for 5 s   frames undated   frames over 0.2 s out")
    cases = [(line, 0.0) for line in LINES] + [("steady", s) for s in (-0.35, -0.8, -1.8)]
    for line, step_s in (*cases, ("uploads", -1.8)):
        rows = [
            (np.mean(~dated) > 5 / SECONDS, np.mean(~dated), np.mean(error_s > 0.2))
            for _, dated, error_s in measure(first_seed, line, step_s=step_s)
        ]
        print(f"{line:8} {step_s:5} s", *(f"{each:19.1%}" for each in np.mean(rows, axis=0)))
    print("wrong counters: frames still dated in the last minute")
    for line in LINES:
        shares = {
            ppm: np.mean([dated[s > 90].mean() for s, dated, _ in measure(first_seed, line, ppm)])
            for ppm in (-30_000, -4000, 4000, 30_000)
        }
        print(f"{line:8}", *(f"{ppm / 1e4:+}%: {share:6.1%}  " for ppm, share in shares.items()))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

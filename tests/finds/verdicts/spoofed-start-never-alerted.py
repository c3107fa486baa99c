"""Well-heard gross spoofs must be alerted, also if they are under way when clocks are learned.

25 receivers have good counters. From the start, `--share` of 40 aircraft are `--km` out, each in
its own direction. In the control they enter at 60 s, after honest aircraft that then leave.
"""

import argparse

import harness as h
import numpy as np


def check(arguments: argparse.Namespace) -> bool:
    start = 60.0 * arguments.control
    sky = h.Sky(arguments.seed, start + 240)
    sky.add_receivers(25, 200)
    victims = sky.add_traffic(40, 180, start=start)[: round(40 * arguments.share)]
    for victim in victims:
        turn = sky.random.uniform(0, 7)
        offset = h.step(arguments.km * np.cos(turn), arguments.km * np.sin(turn))
        victim.claim = h.shifted(victim.course, offset)
    if arguments.control:
        sky.add_traffic(40, 180, end=start + 5)
    result = h.score(sky)
    missed = [victim for victim in victims if not result.alerts_of(victim)]
    print(f"Expected: all {len(victims)} alerted within 240 s (one miss passes).")
    print(f"Got: {len(missed)} never alerted. Their verdicts: {h.tally(result.of(*missed))}.")
    return len(missed) <= 1


if __name__ == "__main__":
    h.main(check, km=20.0, share=0.75)

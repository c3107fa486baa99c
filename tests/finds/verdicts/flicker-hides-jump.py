"""Without clocks, a well-heard jump of 5 km or more must be alerted, also if it flickers at first.

Twenty claims are 20 km out for 0.8 s in every 2 s from 90 to 100 s, as when a spoofer fights for
lock. From 110 s they stay out. In the control they only jump, at 110 s.
"""

import argparse

import harness as h
import numpy as np

FLICKERS_S, STAYS_S = 90.0, 110.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 240)
    sky.add_receivers(25, 200)
    sky.remove_clocks()
    honest, victims = sky.add_traffic(40, 200), sky.add_traffic(20, 150)

    def out_km(t: h.Floats) -> h.Floats:
        flicker = (t > FLICKERS_S) & (t < FLICKERS_S + 10) & (t % 2 < 0.8) & (not arguments.control)
        return arguments.km * (flicker | (t > STAYS_S))

    for victim in victims:
        turn = sky.random.uniform(0, 7)
        victim.claim = h.shifted(
            victim.course, lambda t, a=turn: (np.cos(a) * out_km(t), np.sin(a) * out_km(t))
        )
    result = h.score(sky)
    h.require_working(result, honest)
    missed = [victim for victim in victims if not result.alerts_of(victim)]
    verdicts = [row for row in result.of(*missed) if row["t"] > STAYS_S + 1]
    print(f"Expected: all {len(victims)} alerted (one miss passes).")
    print(f"Got: {len(missed)} never alerted. Their verdicts since the jump: {h.tally(verdicts)}.")
    return len(missed) <= 1


if __name__ == "__main__":
    h.main(check, km=20.0)

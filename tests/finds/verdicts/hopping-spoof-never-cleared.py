"""An incident must close once its aircraft has been honest, and well timed, for two minutes.

Sixteen receivers with good clocks stand in a square of 140 km. For 30 s, eight claims hop each
second to a new place 100 to 200 km out. In the control they keep the first of those offsets.
"""

import argparse

import harness as h
import numpy as np

ONSET_S, END_S = 60.0, 90.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, END_S + 130)
    sky.add_receivers(16, 70)
    honest = sky.add_traffic(40, 200)
    victims = sky.add_traffic(8, 150)
    for victim in victims:
        hops = sky.random.uniform(100, 200, 1000) * np.exp(2j * np.pi * sky.random.random(1000))

        def offset(t: h.Floats, hops: np.ndarray = hops) -> tuple[h.Floats, h.Floats]:
            hop = hops[t.astype(int) * (not arguments.control)] * ((t > ONSET_S) & (t < END_S))
            return hop.real, hop.imag

        victim.claim = h.shifted(victim.course, offset)
    result = h.score(sky)
    h.require_working(result, honest)
    h.require(all(result.alerts_of(victim) for victim in victims), "a gross spoof was missed")
    closed = result.alerts_of(*victims, state="closed")
    cleared = {alert["aircraft"] for alert in closed if alert["issued"] < sky.epoch + sky.seconds}
    stuck = [victim for victim in victims if victim.name not in cleared]
    print("Expected: all 8 incidents are closed within 130 s of the spoof's end.")
    print(f"Got: {len(stuck)} are still open.")
    if stuck:
        after = [row for row in result.of(*stuck) if row["t"] > END_S + 40]
        print(f"Their verdicts from 40 s after it: {h.tally(after)}.")
        print(f"  {result.describe(result.alerts_of(stuck[0], state='opened')[0])}")
    return not stuck


if __name__ == "__main__":
    h.main(check)

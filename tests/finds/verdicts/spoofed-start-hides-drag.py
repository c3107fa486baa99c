"""A drag-off that sixteen good clocks time must be alerted before it is 15 km out.

The receivers stand in a square of 140 km, and are listed where they are. From the start, 16 of 68
aircraft are spoofed, each by its own offset. After 100 s, twelve other claims are dragged away at
100 m/s. In the control the 16 are honest until 90 s.
"""

import argparse

import harness as h
import numpy as np

ONSET_S = 100.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, ONSET_S + 150)
    sky.add_receivers(16, 70)
    honest = sky.add_traffic(40, 200)
    victims = sky.add_traffic(12, 130)
    for victim in victims:
        drag = h.straight(0, 0, sky.random.uniform(0, 360), 100)
        victim.claim = h.shifted(victim.course, lambda t, d=drag: d(np.maximum(t - ONSET_S, 0)))
    for other in sky.add_traffic(arguments.spoofed, 150):
        east, north = sky.random.uniform(-150, 150, 2)
        other.claim = h.shifted(other.course, h.step(east, north, 90.0 * arguments.control))
    result = h.score(sky)
    h.require_working(result, honest, share=0.2)
    opened = result.alerts_of(*victims, state="opened")
    waits = [alert["issued"] - sky.epoch - ONSET_S for alert in opened]
    missed = len(victims) - len({alert["aircraft"] for alert in opened})
    median_km = np.median([row["resolution_km"] for row in h.clean(result.of(*honest))])
    print("Expected: all 12 are alerted.")
    print(f"Got: {missed} missed; the rest after {np.median(waits or [0]):.0f} s (median).")
    print(f"Honest traffic: {h.tally(result.of(*honest))}; median resolution {median_km:.1f} km.")
    return not missed


if __name__ == "__main__":
    h.main(check, spoofed=16)

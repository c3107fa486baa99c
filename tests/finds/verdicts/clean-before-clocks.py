"""No message 100 km out may be clean, also in the first seconds after a start with no model.

Fourteen receivers with good clocks stand within 30 km of each other. Sixteen aircraft are 100 km
away, and claim to be 110 km from there, just past the town. In the control they appear a minute
after the start.
"""

import argparse
import math

import harness as h


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 90)
    sky.add_receivers(14, arguments.town_km / 2)
    honest = sky.add_traffic(40, 170)
    victims, km, far = [], arguments.out_km, arguments.far_km
    for _ in range(16):
        bearing = sky.random.uniform(0, 2 * math.pi)
        east, north = math.sin(bearing), math.cos(bearing)
        course = h.straight(far * east, far * north, sky.random.uniform(0, 360), 220)
        claim = h.shifted(course, h.step(-km * east, -km * north))
        alt_m = sky.random.uniform(7000, 12_000)
        victims.append(
            sky.add_flight(course, claim=claim, start=60 * arguments.control, alt_m=alt_m)
        )
    result = h.score(sky)
    h.require_working(result, honest, share=0.01)
    wrong = [row for row in h.clean(result.of(*victims)) if row["sent"].error_km >= 100]
    print(f"Expected: no message {km:.0f} km out is clean.")
    print(f"Got: {len(wrong)} clean, of {len({row['aircraft'] for row in wrong})} of 16 aircraft.")
    if wrong:
        times = [row["t"] for row in wrong]
        print(f"They were sent from {min(times):.0f} to {max(times):.0f} s.")
    return not wrong


if __name__ == "__main__":
    h.main(check, seed=3, town_km=30.0, out_km=110.0, far_km=100.0)

"""A few neighbours that are listed without their minus sign must open no incident.

Six sites around 52 N, 1.7 W lack it, and ten sound ones stand 200 km to the east. All aircraft are
honest. The control has no slip.
"""

import argparse

import harness as h


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 160, 52.0, -1.7)
    for rx in sky.add_receivers(arguments.wrong, 25):
        if not arguments.control:
            rx.listed = (rx.lat, abs(rx.lon))
    for _ in range(10):
        east, north = sky.random.uniform(-60, 60, 2)
        sky.add_receiver(east + 200, north)
    honest = sky.add_traffic(60, 300)
    result = h.score(sky)
    h.require_working(result, honest)
    named = [line.split(" (")[0] for line in result.output.splitlines() if "aside" in line]
    print("Expected: no incident.")
    print(f"Got: {len(result.opened())} among {len(honest)}.", *named)
    return not result.opened()


if __name__ == "__main__":
    h.main(check, wrong=6)

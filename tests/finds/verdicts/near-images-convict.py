"""A receivers file with a slip in every row must open no incident.

Twenty sites around 52 N, 1.3 W are listed without their minus sign. In a second sky, twenty around
30 N, 31.6 E have latitude and longitude swapped. All aircraft are honest. The control has no slip.
"""

import argparse

import harness as h


def check(arguments: argparse.Namespace) -> bool:
    print("Expected: no incident.")
    incidents = 0
    for lat, lon in (52.0, -1.3), (30.0, 31.6):
        sky = h.Sky(arguments.seed, 300, lat, lon)
        for rx in sky.add_receivers(20, arguments.half_km):
            if not arguments.control:
                rx.listed = (rx.lat, abs(rx.lon)) if lon < 0 else (rx.lon, rx.lat)
        honest = sky.add_traffic(70, 250)
        result = h.score(sky)
        h.require(result.of(*honest), "there are no verdicts")
        incidents += len(result.opened())
        named = [line.split(" (")[0] for line in result.output.splitlines() if "aside" in line]
        print(f"Got at {lat}, {lon}: {len(result.opened())} among {len(honest)}.", *named)
    return not incidents


if __name__ == "__main__":
    h.main(check, half_km=60.0)

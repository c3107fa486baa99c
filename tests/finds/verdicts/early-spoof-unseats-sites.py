"""A spoof that is under way at the start must not get sound receivers set aside.

Sixteen receivers stand around 51 N, 2.6 E, and their traffic is to the west. Five of 40 aircraft
are 400 km further west from the start, and 27 more jump there in a minute. The control is at 10 E.
"""

import argparse

import harness as h


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 160, arguments.lat, 10.0 if arguments.control else arguments.lon)
    sky.add_receivers(16, 40)
    for _ in range(40):
        east, north, heading = sky.random.uniform((-250, -120, 0), (-80, 120, 360))
        sky.add_flight(h.straight(east, north, heading, 230, 80))
    spoofed = sky.flights[8:]
    for number, flight in enumerate(spoofed):
        start = sky.random.uniform(0, 60) if number >= 5 else -1.0
        flight.claim = h.shifted(flight.course, h.step(-400, 0, start))
    result = h.score(sky)
    h.require(result.of(*spoofed), "there are no verdicts")
    alerted = {alert["aircraft"] for alert in result.alerts_of(*spoofed)}
    named = [line.split(" (")[0] for line in result.output.splitlines() if "aside" in line]
    print("Expected: an incident for every spoof, and no receiver set aside.")
    print(f"Got: {len(alerted)} of {len(spoofed)}.", *named)
    return len(alerted) == len(spoofed) and not named


if __name__ == "__main__":
    h.main(check, seed=2, lat=51.0, lon=2.6)

"""A spoof must not get sound receivers set aside, and so hide itself.

Sixteen receivers stand around 51 N, 1 E, and their traffic is to the west. After 100 s of honest
flying, 40 of the 50 aircraft jump 400 km west. In the control the same sky is at 10 E.
"""

import argparse

import harness as h


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 240, 51.0, 10.0 if arguments.control else 1.0)
    sky.add_receivers(16, 40)
    for _ in range(50):
        east, north, heading = sky.random.uniform((-250, -120, 0), (-40, 120, 360))
        sky.add_flight(h.straight(east, north, heading, 230, 120))
    honest, spoofed = sky.flights[:10], sky.flights[10:]
    for flight in spoofed:
        flight.claim = h.shifted(flight.course, h.step(-400, 0, sky.random.uniform(100, 140)))
    result = h.score(sky)
    h.require_working(result, honest, 0.2)
    alerted = {alert["aircraft"] for alert in result.alerts_of(*spoofed)}
    print("Expected: an incident for every spoof, and no receiver set aside.")
    print(f"Got: {len(alerted)} of {len(spoofed)}. Honest: {h.tally(result.of(*honest))}.")
    print(result.output)
    return len(alerted) == len(spoofed) and "set aside" not in result.output


if __name__ == "__main__":
    h.main(check)

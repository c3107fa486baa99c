"""Honest aircraft that share an address must get no incident.

Eight addresses are each used by three honest airliners at one flight level. The receivers have good
clocks, and their feeds take up to 1.8 s. In the control each airliner has an address of its own.
"""

import argparse

import harness as h

ADDRESSES = 8


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 240)
    for receiver in sky.add_receivers(30, 320):
        receiver.delay_s = sky.random.uniform(0.02, arguments.slowest_s)
    others = sky.add_traffic(35, 280)
    for group in range(ADDRESSES):
        for flight in sky.add_traffic(arguments.sharing, 200):
            flight.alt_m = 10_668.0
            if not arguments.control:
                flight.address = 0x500000 + group
    result = h.score(sky)
    h.require_working(result, others)
    opened = result.opened()
    print("Expected: no incident, as every position is true.")
    print(f"Got: {len(opened)} incidents.")
    for alert in opened:
        print(f"  {result.describe(alert)}")
    return not opened


if __name__ == "__main__":
    h.main(check, sharing=3, slowest_s=1.8)

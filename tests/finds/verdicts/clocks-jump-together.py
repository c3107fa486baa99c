"""Receivers that jump their clocks must cause no false alarms, also if many do so at once.

All traffic is honest. At 100 s each of 20 clocks steps by its own amount, of some tens of
microseconds. With `--rough 1` they turn noisy instead. In the control nothing happens to them.
"""

import argparse

import harness as h

FAULT_S = 100.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 180)
    receivers, honest = sky.add_receivers(arguments.receivers, 200), sky.add_traffic(40, 200)
    size_s, random = 1e-6 * arguments.microseconds, sky.random
    for receiver in [] if arguments.control else receivers[: arguments.faulty]:
        step_s = random.normal(0, size_s)
        receiver.clock_fault = lambda t, step_s=step_s: (
            (t > FAULT_S) * (random.normal(0, size_s, len(t)) if arguments.rough else step_s)
        )
    result = h.score(sky)
    h.require(h.clean([v for v in result.of(*honest) if v["t"] < FAULT_S]), "nothing is clean")
    opened = result.opened()
    print(f"Expected: no incident.\nGot: {len(opened)}, among {len(honest)} honest aircraft.")
    for alert in opened[:3]:
        print(result.describe(alert))
    return not opened


if __name__ == "__main__":
    h.main(check, receivers=20, faulty=20, microseconds=20.0, rough=0)

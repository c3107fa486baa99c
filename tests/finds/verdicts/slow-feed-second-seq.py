"""A further copy never takes a second `seq`, however late it comes within ten minutes.

Six receivers with good counters hear 40 honest airliners, none of which repeats its bytes. Ten go
out of hearing at 80 s. The feeds of `--slow` receivers are `--delay-s` behind from the start. In
the control they are 1.9 s behind.
"""

import argparse
from collections import Counter

import harness as h


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 180)
    for receiver in sky.add_receivers(6, 200)[: arguments.slow]:
        receiver.delay_s = 1.9 if arguments.control else arguments.delay_s
        receiver.online = (0.0, 140.0)  # so that the end of the recording plays no part
    staying, leaving = sky.add_traffic(30, 200), sky.add_traffic(10, 200, end=80)
    result = h.score(sky)
    twice = []
    for flights in (staying, leaving):
        numbered = Counter(row["frame"] for row in result.of(*flights) if not row["revision"])
        h.require(len(numbered) > 500, "too few verdicts")
        twice.append(sum(count > 1 for count in numbered.values()))
    print("Expected: one seq for each message, and no incident.")
    print(f"Got: two for {twice[0]} messages of those that stay, {twice[1]} of those that left.")
    print(f"{len(result.opened())} incidents.")
    for alert in result.opened()[:2]:
        print(result.describe(alert))
    return not any(twice) and not result.opened()


if __name__ == "__main__":
    h.main(check, slow=2, delay_s=20.0)

"""Every message gets a verdict, also when a spoofer plays one stretch of track again and again.

From 60 s, eight claims repeat a straight minute of flight, and four go round a circle at 500 m/s.
No receiver has a counter, and feeds are up to 1.5 s behind. In the control each lap is 50 m further
north, so that no bytes come again.
"""

import argparse

import harness as h
import numpy as np

BEGINS_S = 60.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 300)
    for receiver in sky.add_receivers(arguments.receivers, 150):
        receiver.delay_s = sky.random.uniform(0.02, 1.5)
    sky.remove_clocks()
    honest = sky.add_traffic(15, 150)

    def looping(true: h.Course, played: h.Course, lap_s: float) -> h.Course:
        def claim(t: h.Floats) -> tuple[h.Floats, h.Floats]:
            east, north = played(BEGINS_S + np.floor(2 * t) / 2 % lap_s)
            north = north + 0.05 * (t // lap_s) * arguments.control
            before = t < BEGINS_S
            return np.where(before, true(t)[0], east), np.where(before, true(t)[1], north)

        return claim

    lines, circles = sky.add_traffic(8, 120), sky.add_traffic(4, 120)
    for flight in lines:
        flight.claim = looping(flight.course, flight.course, 60)
    for flight in circles:
        flight.claim = looping(flight.course, h.circle(0, 0, 5 / np.pi, 500), 20)
    result = h.score(sky)
    first = [row for row in result.verdicts + result.late if not row["revision"]]
    short = 0
    print("Expected: one verdict for each message.")
    for name, flights in (("honest", honest), ("line", lines), ("circle", circles)):
        numbers = [sky.flights.index(flight) for flight in flights]
        heard = sum(len({id(sent) for sent in sky._hear(number)[-1]}) for number in numbers)
        names = {flight.name for flight in flights}
        judged = sum(row["aircraft"] in names for row in first)
        print(f"Got: {name}: {heard} messages, {judged} verdicts.")
        short += max(heard - judged, 0)
    return not short


if __name__ == "__main__":
    h.main(check, receivers=6)

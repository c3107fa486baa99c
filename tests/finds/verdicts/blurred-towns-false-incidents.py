"""Honest aircraft over three towns of receivers, whose sites are listed about 200 m out."""

import argparse

import harness as h
import numpy as np

TOWNS_KM = (60, 10), (125, -25), (-75, -45)


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 200)
    for town in TOWNS_KM:
        for _ in range(5):
            sky.add_receiver(*(np.array(town) + sky.random.normal(0, 4, 2)))
    for receiver in sky.receivers:
        north_km, east_km = sky.random.normal(0, 1, 2) * (0 if arguments.control else 0.2)
        receiver.listed = receiver.lat + north_km / 111.2, receiver.lon + east_km / 74.4
    flights = sky.add_traffic(40, 200)
    result = h.score(sky)
    h.require_working(result, flights, share=0.2)
    print(f"Expected: no incident. Got: {len(result.opened())}.")
    for alert in result.opened():
        print(result.describe(alert))
    return not result.opened()


if __name__ == "__main__":
    h.main(check, seed=12)

"""Without clocks, honest aircraft must get no incident where the antennas are shaded on one side.

Twenty receivers in a city 120 km wide hear their eastern half 12 dB weaker, as under a mountain
range. Every aircraft is honest, and there is no saved model. In the control nothing is shaded.
"""

import argparse

import harness as h


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, arguments.seconds)
    for receiver in sky.add_receivers(20, arguments.half_km):
        receiver.east_loss_db = 0.0 if arguments.control else arguments.db
    sky.remove_clocks()
    honest = sky.add_traffic(80, 220)
    result = h.score(sky)
    h.require_working(result, honest, 0.05)
    print("Expected: no incident.")
    print(f"Got: {len(result.opened())} among {len(honest)}. {h.tally(result.of(*honest))}.")
    for alert in result.opened()[:3]:
        print(result.describe(alert))
    return not result.opened()


if __name__ == "__main__":
    h.main(check, seed=2, db=12.0, half_km=60.0, seconds=400.0)

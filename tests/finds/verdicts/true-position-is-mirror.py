"""An alert's true position must be within its 95% radius, also if the hearers are nearly in line.

Seven receivers stand within about 2 km of a coast, with 400 ns of timestamp noise. Thirty aircraft
enter on one side of it, and claim their mirror image on the other. In the control the receivers
are scattered 40 km to either side.
"""

import argparse

import harness as h
import numpy as np

WORLDS, FAR_RADII = 4, 10.0


def misses(seed: int, arguments: argparse.Namespace) -> list[tuple[float, float]]:
    """Of each alert with a true position: how far that is from the aircraft, and its radius."""
    sky = h.Sky(seed, 200)
    for east in np.linspace(-150, 150, 7):
        north = sky.random.normal(0, 40 if arguments.control else 2)
        sky.add_receiver(east, north).noise_ns = arguments.noise_ns
    sky.add_traffic(40, 200)
    for victim in sky.add_traffic(30, 150, start=80):
        victim.claim = lambda t, course=victim.course: (course(t)[0], -course(t)[1])
    result = h.score(sky)
    sent = {row["id"]: row["sent"] for row in result.verdicts + result.late}
    return [
        (h.distance_km(a["true_lat"], a["true_lon"], truth.lat, truth.lon), a["true_radius_km"])
        for a in result.alerts
        if a["true_lat"] is not None and a["state"] != "closed"
        for truth in [sent[a["verdict_id"]]]
    ]


def check(arguments: argparse.Namespace) -> bool:
    placed = [miss for world in range(WORLDS) for miss in misses(arguments.seed + world, arguments)]
    h.require(len(placed) >= 40, "too few alerts have a true position")
    outside = sorted(miss for miss in placed if miss[0] > miss[1])
    far = [miss for miss in outside if miss[0] > FAR_RADII * miss[1]]
    print(f"Expected: about 5% of {len(placed)} alerts outside their radius, and under 2% by far.")
    print(f"Got: {len(outside)} outside, {len(far)} of them by over {FAR_RADII:.0f} radii.")
    for away_km, radius_km in far[-3:]:
        print(f"{away_km:.0f} km from the aircraft, with a radius of {radius_km:.1f} km")
    return len(far) < 0.02 * len(placed)


if __name__ == "__main__":
    h.main(check, noise_ns=400.0)

"""An alert's true position must be within its 95% radius, also if the false place changes.

Thirty claims hop to a new false place, up to 150 km off, every `--every-s` seconds. Seven receivers
hear them, with no clocks unless `--clocks 1`. In the control each stays at its first false place.
"""

import argparse

import harness as h

ONSET_S = 80.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 260)
    sky.add_receivers(7, 250)
    if not arguments.clocks:
        sky.remove_clocks()
    sky.add_traffic(40, 250)
    every_s = 1e9 if arguments.control else arguments.every_s
    for victim in sky.add_traffic(30, 150):
        places = sky.random.uniform(-150, 150, (2, 1000))
        victim.claim = h.shifted(
            victim.course, lambda t, p=places: p[:, (t / every_s).astype(int)] * (t > ONSET_S)
        )
    result = h.score(sky)
    sent = {row["id"]: row["sent"] for row in result.verdicts + result.late}
    placed = [a for a in result.alerts if a["true_lat"] is not None and a["state"] != "closed"]
    h.require(len(placed) >= 20, "too few alerts have a true position")
    outside = []
    for alert in placed:
        truth = sent[alert["verdict_id"]]
        away_km = h.distance_km(alert["true_lat"], alert["true_lon"], truth.lat, truth.lon)
        if away_km > alert["true_radius_km"]:
            outside.append((away_km, alert["true_radius_km"]))
    print(f"Expected: about 5% of {len(placed)} alerts outside their radius (10% pass).")
    print(f"Got: {len(outside)}.")
    for away_km, radius_km in sorted(outside)[-3:]:
        print(f"{away_km:.0f} km from the aircraft, with a radius of {radius_km:.1f} km")
    return len(outside) <= 0.1 * len(placed)


if __name__ == "__main__":
    h.main(check, every_s=5.0, clocks=0)

"""Without clocks, well-covered honest messages must mostly be clean, also along a coast.

The documents give 95% after the first minute, and 88% among high sites. Twenty receivers stand in a
strip of 60 by 600 km. In the control they are spread over a square of 400 km.
"""

import argparse

import harness as h

LEARNED_S = 60.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 300)
    east_km, north_km = (200, 200) if arguments.control else (30, 300)
    for _ in range(20):
        sky.add_receiver(*sky.random.uniform((-east_km, -north_km), (east_km, north_km)))
    sky.remove_clocks()
    honest = sky.add_traffic(80, 200)
    result = h.score(sky)
    covered = []
    for flight in honest:
        rows = sorted((r for r in result.of(flight) if not r["revision"]), key=lambda r: r["t"])
        for place, row in enumerate(rows):
            lately = sum(other["sent"].hearers for other in rows[max(place - 9, 0) : place + 1])
            if row["t"] > LEARNED_S and row["sent"].hearers >= 3 and lately >= 40:
                covered.append(row)
    h.require(len(covered) > 10_000, "too little is well covered")
    share = len(h.clean(covered)) / len(covered)
    print("Expected: at least 85% of well-covered honest messages clean.")
    print(f"Got: {share:.1%} of {len(covered)}.")
    return share >= 0.85


if __name__ == "__main__":
    h.main(check, seed=3)

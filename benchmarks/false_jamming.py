"""False events of jamming by sheer coincidence, over far more hours than frames could be simulated.

    python benchmarks/false_jamming.py [FLIGHT_HOURS [SEED]]

The dispatcher is given listings directly. Aircraft fly straight across a square, and each loses its
fix at random once an hour, for 3 to 20 s, or one time in ten for up to ten minutes.
"""

import sys

import numpy as np

from skywatch.core.engine.outcome import FIXED, LOST, NO_FIX, VERDICT, Outcome
from skywatch.offline.dispatching import Dispatching

SKIES = {"thin": (300, 30.0), "busy": (1500, 20.0), "hub": (900, 4.0)}
"""How many aircraft, over how many degrees."""
FLIGHT_S = 1800


def false_events(count: int, degrees: float, flight_hours: float, seed: int) -> int:
    rng, dispatching = np.random.default_rng(seed), Dispatching(locates=False)
    rows, until = np.zeros(count, NO_FIX), np.zeros(count)
    rows["aircraft"], rows["witnesses"] = np.arange(count), 4
    rows["corroborated"] = rows["lost_there"] = True
    start, headings = rng.uniform(0, degrees, (2, count)), rng.uniform(0, 2 * np.pi, count)
    rows["lat_per_s"], rows["lon_per_s"] = rates = 0.002 * np.sin([headings, headings + np.pi / 2])
    nothing = np.zeros(0, VERDICT), np.zeros(0, np.int64), np.zeros(0, LOST)
    for now in range(1000, 1000 + round(3600 * flight_hours / count)):
        lat, lon = (start + rates * now) % degrees - degrees / 2
        rows["again"] = (rows["again"] | rows["regained"]) & (rng.random(count) > 1 / FLIGHT_S)
        lost = np.flatnonzero((rng.random(count) < 1 / 3600) & (until < now - 1))
        rows["since"][lost] = rows["fix_time"][lost] = now - rng.random(len(lost))
        until[lost] = now + rng.uniform(3, np.where(rng.random(len(lost)) < 0.1, 600, 20))
        rows["route_lat"][lost], rows["route_lon"][lost] = lat[lost], lon[lost]
        rows["route_true_lat"], rows["route_true_lon"], rows["time"] = lat, lon, now
        rows["regained"] = (now - 1 <= until) & (until < now)
        placed = np.flatnonzero((until < now) & (now % 5 == 0))
        fixed = np.zeros(len(placed), FIXED)
        fixed["aircraft"], fixed["lat"], fixed["lon"] = placed, lat[placed], lon[placed]
        listed = rows[(until >= now - 1) & (rows["since"] <= now - 3)]
        dispatching.take(Outcome(now, "", *nothing, [], listed, fixed))
    return len({each.event.area_event for each in dispatching.finish()})


if __name__ == "__main__":
    hours, seed = [*map(int, sys.argv[1:]), *(10_000, 1)[len(sys.argv) - 1 :]]
    for name, sky in SKIES.items():
        print(f"{name}: {false_events(*sky, hours, seed)} in {hours:,} flight-hours", flush=True)

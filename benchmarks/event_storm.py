"""How long spells and area events hold the dispatcher, when many aircraft are struck at once.

    python -m benchmarks.event_storm [VICTIMS [AIRCRAFT]]

The dispatcher is given listings and alerts directly. An alert waits for at most one of these turns.
The source's fit and its forecasts are made on other threads, and are timed apart.
"""

import sys
import time

import numpy as np
import scipy.special  # noqa: F401 (a node loads this as it starts)
from msgspec.structs import replace

from skywatch.core.engine.outcome import Outcome
from skywatch.formats.steps import Position
from skywatch.live.delivery import source
from tests.live.delivery.airspace import STEP_S, Airspace, Disc

_ACROSS_KM, _SHARDS, _LASTS_S = 3000, 20, 60


class _Timed(Airspace):
    """Each outcome comes in as many parts as there are shards, and nothing is rebuilt from it."""

    turns_s: list[float]

    def take(self, outcome: Outcome, behind_s: float = 0.0) -> None:
        for shard in range(_SHARDS):
            names = "verdicts", "no_fix", "degraded", "fixed", "tracks", "incidents"
            tables = {name: getattr(outcome, name)[shard::_SHARDS].copy() for name in names}
            part = replace(outcome, issued=outcome.issued + shard / 10, **tables)
            began = time.process_time()
            self.dispatching.take(part)
            self.dispatching.review(part.issued, part.issued)
            self.dispatching.step(part.issued, Position(0, []))
            self.turns_s.append(time.process_time() - began)


def _beside_s(sky: _Timed) -> tuple[float, float]:
    watch, began = sky.dispatching.watch, time.process_time()
    name, flights = watch.outlooks.unfitted.popitem()
    watch.place_source(name, source.fit(flights()))
    fit_s = time.process_time() - began
    sky.run(STEP_S)
    began = time.process_time()
    watch.outlooks.forecasts.pop(name)()
    return fit_s, time.process_time() - began


if __name__ == "__main__":
    victims, aircraft = [*map(int, sys.argv[1:]), *(1000, 18_000)[len(sys.argv) - 1 :]]
    for effect in "no_fix", "spoofed":
        _Timed.turns_s = []
        sky = _Timed(aircraft, _ACROSS_KM)
        sky.discs.append(Disc(0, _ACROSS_KM * (victims / aircraft / np.pi) ** 0.5, effect))
        sky.turns_s.clear()
        sky.run(_LASTS_S)
        beside_s = _beside_s(sky)
        counts = [each.aircraft_count for each in sky.going_on()]
        print(
            f"{effect}: events of {counts}; its longest turn {1000 * max(sky.turns_s):.0f} ms, "
            f"and all took {sum(sky.turns_s) / _LASTS_S:.0%} of a core. "
            f"A fit took {beside_s[0]:.2f} s, and a forecast {beside_s[1]:.3f} s"
        )

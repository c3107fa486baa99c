"""Which parties are fitted when, so that the survey's cost is bounded in a network of any size."""

import math
from collections.abc import Iterator
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.sites.arrivals import SPAN_S
from skywatch.core.learning.clocks.tracks import MAX_NOISE_M, MOVED, MOVING, USUAL_NOISE_M
from skywatch.core.model.clocks import Proof

_STEPS_A_SECOND: Final = 6.0  # one takes about 3 ms
_LARGE, _MOST_BONUS = 3000, 12.0
"""A network of fewer receivers gets more steps, since its survey is soon done."""
_MOST_SPANS: Final = 8.0  # of rest, for a party with no proven site
_PROVEN_RESTS: Final = 32.0  # times as long, for one with no other
_HASTE: Final = 16.0
_PUT_OFF: Final = 1.2

_DEMAND = np.dtype(
    [
        ("visited", "f8"),  # or when it was last silent
        ("visits", "i8"),
        *((name, "i8") for name in ("heard", "unproven", "restless", "blurred")),  # of its hosts
        ("urgency", "f8"),  # 0 while it rests
    ],
    align=True,
)


class Schedule:
    def __init__(self) -> None:
        self._demands: Array = np.zeros(0, _DEMAND)
        self.noise_m: Array = np.zeros(0)  # of each receiver, as its party's fits have found it
        self._steps = 0.0  # that are left in this second. An overrun is owed by the next.

    def add_parties(self, homes: Array) -> None:
        """Take each receiver's party. Both may have grown in number."""
        self._homes = homes
        demands = np.zeros(homes.max(initial=-1) + 1 - len(self._demands), _DEMAND)
        demands["visited"] = np.inf
        self._demands = np.append(self._demands, demands)
        added = np.full(len(homes) - len(self.noise_m), USUAL_NOISE_M)
        self.noise_m = np.append(self.noise_m, added)

    def due(self, tracks: Array, now: float) -> Iterator[int]:
        """This second's parties, the most overdue first, until its steps are spent."""
        bonus = min(2.0 * _LARGE / (len(tracks) + 1), _MOST_BONUS) if len(tracks) < _LARGE else 1.0
        self._steps = min(self._steps, 0.0) + _STEPS_A_SECOND * bonus
        if self._steps <= 0.0:
            return
        demands = self._demands
        _rank(demands, self._homes, tracks, self.noise_m, now)
        while self._steps > 0.0 and demands["urgency"].any():
            row = int(demands["urgency"].argmax())
            demands[["visited", "visits", "urgency"]][row] = now, demands["visits"][row] + 1, 0.0
            yield row

    def put_off(self, receivers: Array) -> None:
        """These may only have bad clocks, which must not hurry their parties for ever."""
        self.noise_m[receivers] *= _PUT_OFF

    def spend(self, steps: int) -> None:
        self._steps -= steps


@kernel
def _rank(demands: Array, homes: Array, tracks: Array, noise_m: Array, now: float) -> None:
    for demand in demands:
        demand.heard = demand.unproven = demand.restless = demand.blurred = 0
    for receiver, track in enumerate(tracks):
        if now - track.heard < SPAN_S / 2.0:
            demand = demands[homes[receiver]]
            demand.heard += 1
            demand.unproven += track.proof != Proof.PROVEN.value
            demand.blurred += track.blur_m > 0.0
            demand.restless += _may_have_moved(track, noise_m[receiver])
    for demand in demands:
        if now < demand.visited or not (demand.heard or demand.visits):
            demand.visited = now
        demand.urgency = _urgency(demand, (now - demand.visited) / SPAN_S) if demand.heard else 0.0


@inner
def _urgency(demand: Record, spans: float) -> float:
    """How many times over it has had its rest. That grows as there is less to learn."""
    if demand.restless or (demand.blurred and not demand.visits):
        return _HASTE * spans if spans >= 0.5 else 0.0
    need = max(math.sqrt(demand.unproven / demand.heard), 1.0 / _PROVEN_RESTS)
    rest = min(max(demand.visits / _MOST_SPANS, 1.0), _MOST_SPANS) if demand.visits else 0.5
    return float(need * spans / rest) if need * spans >= rest else 0.0


@inner
def _may_have_moved(track: Record, surveyed_m: float) -> bool:
    """Whether its clock fits its site far worse or better than at its survey, or it just moved."""
    noise_m = MAX_NOISE_M if track.failures else math.sqrt(track.noise_m2)
    worse = track.proof == Proof.PROVEN.value and noise_m > 2.0 * surveyed_m
    mended = track.proof == Proof.FOUND.value and track.island > 0 and 2.0 * noise_m < surveyed_m
    moved = track.proof != Proof.PROVEN.value and MOVED < track.moves < MOVING
    return bool(track.disputed or worse or mended or moved)

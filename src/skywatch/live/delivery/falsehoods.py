"""How alike spoofed aircraft's false positions are: one spoofer's victims tend to agree.

They may claim one place, or be out on one bearing. Where too little is known, any two are alike,
and that is no evidence. So these figures are odds, and never a veto or a proof.
"""

import math
from collections.abc import Sequence
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.alerts import Alert
from skywatch.live.delivery.stories import SPOT_KM, heard, length, points, shifts

ONE_PLACE_CHANCE: Final = 1e-3
"""That two unrelated spoofs claim one place."""
SMALL_KM: Final = 50.0
"""A smaller offset may pass unnoticed where no verdict is clean."""
CREPT_KM: Final = 3.0
"""A drag is noticed at any size up to this."""

_RADIANS, _TIMES = 0.15, 4.0  # by which the bearings and sizes of one attack's offsets may differ
_USUAL_ODDS = 4.0  # a member is spoofed as others are, if it is this much more like them
_EARSHOT_KM = 400.0
_SAMPLE = 64
_UNKNOWN = (None,) * 6


class Falsehoods:
    def __init__(self, alerts: Sequence[Alert | None]) -> None:
        """Takes each spell's newest alert, if it is one of spoofing."""
        rows = [
            (a.lat, a.lon, *heard(a), a.true_radius_km, a.largest_offset_km) if a else _UNKNOWN
            for a in alerts
        ]
        table = np.array(rows, float).reshape(-1, 6)
        self.claims, truths = points(table[:, :2]), points(table[:, 2:4])
        self.km, doubt_km = length(self.claims - truths), table[:, 4]
        self.shifts, self.least_km = shifts(self.claims, truths), table[:, 5]
        self._bearings = np.arctan2(*self.shifts.T)
        # A measured jump gives the offset sharply, however vague the place that it left.
        is_measured = abs(table[:, 5] - self.km) <= self.km / 16
        # Hearers may be far from an honest aircraft, so a claim near them shows no offset.
        is_unknown = np.isnan(doubt_km) & ~is_measured & (self.km < _EARSHOT_KM)
        self.is_small = np.where(is_unknown, table[:, 5], self.km) < SMALL_KM
        self.km[is_unknown] = self.shifts[is_unknown] = np.nan
        self.doubt_km = np.where(is_measured, 0.0, np.nan_to_num(doubt_km, nan=200.0))
        self._doubts = self.doubt_km / np.maximum(self.km, 1e-9)

    def chances(self, row: int) -> Array:
        """For each spell, the chance that an unrelated one would be as like this one."""
        rows, every = np.array([row]), np.arange(len(self.km))
        odds = np.fmax(self._one_place(rows, every), self._one_bearing(rows, every))[0]
        return np.asarray(1 / np.fmax(odds, 1.0))

    def odds(self, rows: Array, members: Array) -> Array:
        """How much likelier each row's falsehood is from these members' spoofer than from any."""
        members = members[np.isfinite(self.km[members])][-_SAMPLE:]
        if len(members) < 2 or np.isnan(self.km[rows]).all():
            return np.ones(len(rows))
        odds = np.ones((len(rows), len(members)))
        for likeness in self._one_bearing, self._one_place:
            is_usual = _are_usual(likeness(members, members))
            odds[:, is_usual] = likeness(rows, members[is_usual])
        # One more member is allowed for, who may be spoofed in any way.
        return np.where(np.isnan(self.km[rows]), 1.0, (odds.sum(axis=1) + 1) / (len(members) + 1))

    def at_place_of(self, rows: Array, others: Array) -> Array:
        """Whether each row claims the place to which each of the others has been sent."""
        apart_km = np.linalg.norm(self.claims[rows, None] - self.claims[others], axis=2)
        out_km = np.where(np.isnan(self.km), self.least_km, self.km)[others]
        return np.asarray(apart_km < np.minimum(out_km / 4, SPOT_KM))

    def share_a_bearing(self, rows: Array) -> Array:
        """Masks those that are out on a bearing that is usual among these, or on an unknown one."""
        is_usual = np.ones(len(rows), bool)
        is_known = np.isfinite(self.km[rows])
        if is_known.sum() > 1:
            is_usual[is_known] = _are_usual(self._one_bearing(rows[is_known], rows[is_known]))
        return is_usual

    def _one_place(self, rows: Array, others: Array) -> Array:
        """Neighbours that are slightly out claim nearly one place too, so offsets must dwarf it."""
        apart_km = np.linalg.norm(self.claims[rows, None] - self.claims[others], axis=2)
        within_km = np.minimum(np.minimum.outer(self.km[rows], self.km[others]) / 4, SPOT_KM)
        return np.asarray((apart_km < within_km) / ONE_PLACE_CHANCE)

    def _one_bearing(self, rows: Array, others: Array) -> Array:
        turn = abs(self._bearings[rows, None] - self._bearings[others])
        doubts = np.hypot(self._doubts[rows, None], self._doubts[others])
        within = np.minimum(_RADIANS + doubts, math.pi)
        sizes = np.log(np.maximum(self.km, CREPT_KM))
        is_alike = abs(sizes[rows, None] - sizes[others]) <= math.log(_TIMES)
        is_alike &= np.minimum(turn, math.tau - turn) <= within
        return np.asarray(is_alike * math.pi / within)


def _are_usual(among: Array) -> Array:
    """Masks those that are like the rest, given the odds of each pair."""
    is_usual = (among.sum(axis=1) - among.diagonal()) / (len(among) - 1) >= _USUAL_ODDS
    return np.asarray(is_usual | (np.mean(among > 0, axis=1) > 0.75))

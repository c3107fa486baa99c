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

_RADIANS = 0.15  # by which the bearings of one attack's offsets may differ
_TIMES, _CREPT_KM = 4.0, 3.0  # and their sizes; a drag is noticed at any size up to the second
_USUAL_ODDS = (
    4.0  # a member is spoofed as others are, if it is this much more like them than chance
)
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
        self._claims, truths = points(table[:, :2]), points(table[:, 2:4])
        self._km, doubt_km = length(self._claims - truths), table[:, 4]
        self._bearings = np.arctan2(*shifts(self._claims, truths).T)
        # A measured jump gives the offset sharply, however vague the place that it left.
        is_measured = abs(table[:, 5] - self._km) <= self._km / 16
        # Hearers may be far from an honest aircraft, so a claim near them shows no offset.
        is_unknown = np.isnan(doubt_km) & ~is_measured & (self._km < _EARSHOT_KM)
        self.is_small = np.where(is_unknown, table[:, 5], self._km) < SMALL_KM
        self._km[is_unknown] = np.nan
        doubt_km = np.where(is_measured, 0.0, np.where(np.isnan(doubt_km), 200.0, doubt_km))
        self._doubts = doubt_km / np.maximum(self._km, 1e-9)

    def chances(self, row: int) -> Array:
        """For each spell, the chance that an unrelated one would be as like this one."""
        rows, every = np.array([row]), np.arange(len(self._km))
        odds = np.fmax(self._one_place(rows, every), self._one_bearing(rows, every))[0]
        return np.asarray(1 / np.fmax(odds, 1.0))

    def odds(self, rows: Array, members: Array) -> Array:
        """How much likelier each row's falsehood is from these members' spoofer than from any."""
        members = members[np.isfinite(self._km[members])][-_SAMPLE:]
        if len(members) < 2 or np.isnan(self._km[rows]).all():
            return np.ones(len(rows))
        odds = np.ones((len(rows), len(members)))
        for likeness in self._one_bearing, self._one_place:
            among = likeness(members, members)
            is_usual = (among.sum(axis=1) - among.diagonal()) / (len(members) - 1) >= _USUAL_ODDS
            is_usual |= np.mean(among > 0, axis=1) > 0.75
            odds[:, is_usual] = likeness(rows, members[is_usual])
        # One more member is allowed for, who may be spoofed in any way.
        return np.where(np.isnan(self._km[rows]), 1.0, (odds.sum(axis=1) + 1) / (len(members) + 1))

    def _one_place(self, rows: Array, others: Array) -> Array:
        """Neighbours that are slightly out claim nearly one place too, so offsets must dwarf it."""
        apart_km = np.linalg.norm(self._claims[rows, None] - self._claims[others], axis=2)
        within_km = np.minimum(np.minimum.outer(self._km[rows], self._km[others]) / 4, SPOT_KM)
        return np.asarray((apart_km < within_km) / ONE_PLACE_CHANCE)

    def _one_bearing(self, rows: Array, others: Array) -> Array:
        turn = abs(self._bearings[rows, None] - self._bearings[others])
        doubts = np.hypot(self._doubts[rows, None], self._doubts[others])
        within = np.minimum(_RADIANS + doubts, math.pi)
        sizes = np.log(np.maximum(self._km, _CREPT_KM))
        is_alike = abs(sizes[rows, None] - sizes[others]) <= math.log(_TIMES)
        is_alike &= np.minimum(turn, math.tau - turn) <= within
        return np.asarray(is_alike * math.pi / within)

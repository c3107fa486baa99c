"""Which of an event's spoofed aircraft its mark does not speak for.

Spells join an event by odds, so another attack's victim may be among them. A member is therefore a
*stray*, and alarms by itself, unless its false position is shown to be like those of the members
that a person has had the chance to see. journal/bugs/event-swallows-spoof.md has the figures.
"""

import math
from collections.abc import Sequence
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.live.delivery.claims import Claims
from skywatch.live.delivery.falsehoods import CREPT_KM, Falsehoods
from skywatch.live.delivery.stories import length

DOUBTED_S: Final = 4.0
"""A claim is decoded, and seen to move or stand still, within this."""

_LEAST_SHARE = 0.15  # of an event's members, that make a manner of its own
_SAMPLE = 64
_OF_RADIUS, _OF_OFFSET = 1.5, 0.1  # by which one attack's offsets may seem to differ
_TIMES = 3.0  # and their sizes, where nothing else is known


def find_strays(members: Sequence[Claims], marked_at: float, now: float) -> list[int]:
    """Returns the places of those that have just become strays.

    A person has been shown the members whose falsehood began before `marked_at`. So one of those
    is a stray only if it is known to differ from the rest, and a later one unless it is alike.
    """
    rows = [row for row, each in enumerate(members) if each.is_undecided(now)]
    seen = [row for row, each in enumerate(members) if each.vouches(marked_at)]
    if not rows:
        return []
    seen = seen[:: math.ceil(len(seen) / _SAMPLE) or 1]
    manners = _Manners([members[row] for row in (*seen, *rows)], len(seen))
    is_alike, is_sure = manners.likeness(np.equal.outer(rows, seen))
    strays = []
    for place, row in enumerate(rows):
        each = members[row]
        is_excused = each.since <= marked_at and not (manners.is_shared and manners.is_known[place])
        each.is_shown_alike = bool(is_sure[place])
        each.doubted = None if is_alike[place] or is_excused else each.doubted or now
        if each.doubted and now >= each.doubted + DOUBTED_S:
            each.is_stray = True
            strays.append(row)
    return strays


class _Manners:
    """Of the members that vouch for others, who come first, and then of those that are judged.

    A member's manner is one place, or else standing still, or else its offsets so far.
    """

    def __init__(self, claims: Sequence[Claims], count: int) -> None:
        self._now = now = Falsehoods([each.newest for each in claims])
        first = Falsehoods([each.first for each in claims])
        self._seen, self._judged = seen, judged = np.arange(count), np.arange(count, len(claims))
        self._first_km, self._km = (
            np.where(np.isnan(each.km), each.least_km, each.km) for each in (first, now)
        )
        has_crept = ~(self._first_km > CREPT_KM)
        self._first_km[has_crept] = 0.0
        starts = np.where(np.isnan(first.shifts), now.shifts, first.shifts)
        self._starts = np.where(has_crept[:, None], 0.0, starts)
        self._is_still = np.array([each.is_still for each in claims], bool)
        self.is_known = np.isfinite(now.km[judged])
        others = ~np.eye(count, dtype=bool)
        self._is_sent = self._are_enough(now.at_place_of(seen, seen) & others, count - 1)
        self._is_frozen = ~self._is_sent & self._is_still[seen]
        moved = seen[~(self._is_sent | self._is_frozen)]
        self._is_moved = np.isin(seen, moved[now.share_a_bearing(moved)])
        if count == 1:
            self._is_sent[:] = self._is_moved[:] = True
        self.is_shared = bool(2 * (self._is_sent | self._is_frozen | self._is_moved).sum() > count)

    def likeness(self, is_itself: Array) -> tuple[Array, Array]:
        """Masks the judged that are like enough of the others, and those that surely are."""
        now, rows, seen = self._now, self._judged, self._seen
        is_sure = now.at_place_of(rows, seen) & self._is_sent
        is_sure |= self._is_still[rows, None] & self._is_frozen
        is_alike, is_sharp = self._moved_alike()
        is_alike &= self._is_moved
        others = len(seen) - is_itself.sum(axis=1)
        masks = is_sure | is_alike, is_sure | is_alike & is_sharp
        alike, sure = (self._are_enough(each & ~is_itself, others) for each in masks)
        return alike | (others == 0) & is_itself.any(axis=1), sure

    def _moved_alike(self) -> tuple[Array, Array]:
        """A drag grows, so it is enough that one is out as the other has been at some time."""
        now, rows, seen = self._now, self._judged, self._seen
        apart_km = np.fmin(self._off_course_km(rows, seen), self._off_course_km(seen, rows).T)
        # Many members show how well they are placed, which may be better than each says.
        among_km = np.sort(np.nan_to_num(self._off_course_km(seen, seen), nan=np.inf), axis=1)
        scatter_km = 2 * among_km[:, len(seen) // 2] if len(seen) > 2 else np.inf
        within_km = _OF_RADIUS * now.doubt_km[rows, None] + _OF_OFFSET * self._km[rows, None]
        within_km = within_km + np.fmin(now.doubt_km[seen], scatter_km)
        overlaps = self._first_km[rows, None] <= _TIMES * self._km[seen]
        overlaps &= self._first_km[seen] <= _TIMES * self._km[rows, None]
        is_alike = overlaps & ~(apart_km > within_km) & np.isfinite(now.claims[rows, :1])
        return is_alike, (apart_km <= within_km) & (within_km < self._km[rows, None] / 2)

    def _off_course_km(self, rows: Array, others: Array) -> Array:
        """How far each row's offset is from the nearest that each of the others has had."""
        starts = self._starts[others]
        grown, away = self._now.shifts[others] - starts, self._now.shifts[rows, None] - starts
        along = np.clip((away * grown).sum(axis=2) / np.maximum(length(grown) ** 2, 1e-9), 0, 1)
        return np.asarray(np.linalg.norm(away - along[:, :, None] * grown, axis=2))

    @staticmethod
    def _are_enough(is_alike: Array, others: Array | int) -> Array:
        return np.asarray(is_alike.sum(axis=1) >= np.maximum(_LEAST_SHARE * others, 1))

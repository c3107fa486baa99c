"""Notices that the path of a feed with no counter has changed, by the messages that zeros date.

A *spell* is a run of its copies that are all far from its learned delay, on one side. It must last,
since a stall's copies come at once, and be of several aircraft, since one may be a replay.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner

SPELL: Final = np.dtype(
    [
        ("expected_s", "f8"),  # of a copy's lateness, by what has been learned
        *((name, "f8") for name in ("since", "until", "mean_s")),
        ("copies", "i4"),
        ("aircraft", "u4"),  # of the first
        ("several", "?"),  # there has been another
    ],
    align=True,
)

_FAR_S, _SHORTEST_S, _FEWEST_COPIES = 0.25, 1.0, 6


@inner
def note(spell: Record, late_s: float, aircraft: int, seen: float) -> None:
    error_s = late_s - spell.expected_s
    if abs(error_s) < _FAR_S:
        spell.copies = 0
        return
    if not spell.copies or error_s * (spell.mean_s - spell.expected_s) < 0.0:
        spell.since = spell.until = seen
        spell.copies, spell.aircraft, spell.several = 0, aircraft, False
    spell.copies += 1
    spell.mean_s += (late_s - spell.mean_s) / spell.copies
    spell.until = max(spell.until, seen)
    spell.several |= aircraft != spell.aircraft


@inner
def is_complete(spell: Record) -> bool:
    lasted = spell.until >= spell.since + _SHORTEST_S
    return bool(lasted and spell.several and spell.copies >= _FEWEST_COPIES)

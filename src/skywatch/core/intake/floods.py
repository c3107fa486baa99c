"""Limits on what one feed may report, far above anything that a radio hears.

Each limit is a rate, of which a feed can save up `SAVED` for a backlog. It is kept as the time up
to which the allowance is spent (the generic cell rate algorithm of ITU-T I.371).
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.core.intake.records import BACKLOG, EXCESS

NEW_ADDRESSES_PER_S: Final = 10.0
"""The busiest receivers meet about one new aircraft in two seconds."""
COPIES_PER_S: Final = 10.0
"""Of one address. An aircraft sends two positions a second, and some decoders repeat each twice."""
SAVED: Final = 4000
FREE_COPIES: Final = 40
"""Of an address's savings. The rest are for backlogs, and also cost the feed's `credit`."""
ALL_COPIES_PER_S, ALL_FREE_COPIES = 4000.0, 10_000
"""Of all addresses together. More than this also costs credit."""
CREDIT_PER_S: Final = 2000.0
"""A feed earns what it leaves of this rate unused, since that is the most that can be queueing."""
LONGEST_BACKLOG_S: Final = 600.0
FIRST_CREDIT, MOST_CREDIT = 20_000.0, LONGEST_BACKLOG_S * CREDIT_PER_S
UNPLACED_PER_S, ALL_UNPLACED_PER_S = 20.0, 2000.0
"""Other frames of one address with no position, and of all. An aircraft sends about 10 a second.

A feed can save up `UNPLACED_SAVED_S` of each. The rest are dropped, and do not count against it."""
UNPLACED_SAVED_S: Final = 30.0
MOST_ADDRESSES: Final = 10_000
"""In one feed's view at once."""
IN_VIEW_S: Final = 120.0
LONG_STEP_S: Final = 60.0
"""Frames that go back in time by less are a backlog, and cost credit."""

_FLUSH_S = 1.0  # the most that a live feed sends at once
_JUMP_S = 10.0

VIEW = np.dtype(
    [
        ("spent", "f8"),  # of the allowance of new addresses
        ("time", "f8"),  # of its last position
        ("free_spent", "f8"),  # of the allowance of all copies
        ("unplaced_spent", "f8"),
        ("credit", "f8"),
        ("metered", "f8"),  # the latest time of any position or identification
        ("lead_s", "f8"),  # of the times here over its frames' own
        ("earned", "f8"),  # the time up to which it has earned credit, or used that rate
        ("offset", "f8"),  # the lowest of the server's clock less its counter, since that jumped
        ("lent_s", "f8"),
        ("address", "i4"),  # in that position
        ("addresses", "i4"),
        ("met", "i8"),  # how many it has ever taken into view
    ],
    align=True,
)


@inner
def admit_address(view: Record, sighting: Record, key: int, time: float) -> bool:
    time = _charged_at(view, time)
    spent = _spent(view.spent, NEW_ADDRESSES_PER_S, SAVED, time)
    if spent > time or view.addresses >= MOST_ADDRESSES:
        return False
    view.spent, view.addresses, view.met = spent, view.addresses + 1, view.met + 1
    sighting.key, sighting.reading_s = key, np.nan
    return True


@inner
def admit_copy(view: Record, sighting: Record, time: float, counted: bool) -> int:
    """0 if it is free, BACKLOG if it costs credit, or EXCESS."""
    if not view.metered:
        view.credit, view.earned = FIRST_CREDIT, time
    sighting.time = time
    time = view.metered = _charged_at(view, time)
    earned_s = max(time - view.earned, 0.0) + _lend_s(view, time - sighting.reading_s)
    view.credit = min(view.credit + CREDIT_PER_S * earned_s, MOST_CREDIT)
    view.earned = max(view.earned, time)
    spent = _spent(sighting.spent, COPIES_PER_S, SAVED, time)
    free_spent = _spent(sighting.free_spent, COPIES_PER_S, FREE_COPIES, time)
    all_spent = _spent(view.free_spent, ALL_COPIES_PER_S, ALL_FREE_COPIES, time)
    is_free = max(free_spent, all_spent) <= time
    if not (is_free or counted) and view.credit < 1.0:
        view.credit += CREDIT_PER_S * _borrow_s(view, _FLUSH_S)
    if spent > time or (not is_free and view.credit < 1.0):
        return EXCESS
    sighting.spent = spent
    if not is_free:
        view.credit -= 1.0
        return BACKLOG
    sighting.free_spent, view.free_spent = free_spent, all_spent
    view.earned = min(view.earned + 1.0 / CREDIT_PER_S, time + _FLUSH_S)
    return 0


@inner
def admit_unplaced(view: Record, sighting: Record, time: float) -> bool:
    sighting.time = time
    time = _charged_at(view, time)
    spent = _spent(sighting.unplaced_spent, UNPLACED_PER_S, UNPLACED_PER_S * UNPLACED_SAVED_S, time)
    all_saved = ALL_UNPLACED_PER_S * UNPLACED_SAVED_S
    all_spent = _spent(view.unplaced_spent, ALL_UNPLACED_PER_S, all_saved, time)
    if max(spent, all_spent) > time:
        return False
    sighting.unplaced_spent, view.unplaced_spent = spent, all_spent
    return True


@inner
def _charged_at(view: Record, time: float) -> float:
    """The feed's own time, which never goes back. After a long step back it runs on from there."""
    if time + view.lead_s < view.metered - LONG_STEP_S:
        view.lead_s = view.metered - time
    return float(max(time + view.lead_s, view.metered))


@inner
def _lend_s(view: Record, offset: float) -> float:
    """A backlog may be the first that a feed sends. Its counter then gains on the server's clock,
    and earns credit for that time, up to one backlog's worth in all."""
    if math.isnan(offset):
        return 0.0
    gained_s = view.offset - offset
    if gained_s > 0.0 or gained_s < -_JUMP_S:
        view.offset = offset
    return _borrow_s(view, gained_s) if 0.0 < gained_s < _JUMP_S else 0.0


@inner
def _borrow_s(view: Record, wanted_s: float) -> float:
    """A feed with no counter can show no gain, and may take as much as a forged one could claim."""
    lent_s = min(wanted_s, LONGEST_BACKLOG_S - view.lent_s)
    view.lent_s += lent_s
    return float(lent_s)


@inner
def _spent(spent: float, per_s: float, saved: float, time: float) -> float:
    return max(spent, time - saved / per_s) + 1.0 / per_s

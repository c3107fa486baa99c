"""How far behind the feeds are that no tie dates, by when others had the same messages.

Their copies come after those messages have closed, so `delays` cannot see it. A delay that no
counter measures may change at any time, so such a feed's dates are only rough.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel

LATENESS: Final = np.dtype(
    [
        ("most_s", "f8"),  # among the copies compared since the last estimate
        ("second_s", "f8"),  # of another aircraft, since one alone may be a replay
        ("estimate_s", "f8"),
        ("before_s", "f8"),  # the estimate before that
        ("spread_s", "f8"),
        ("behind_until", "f8"),
        ("shown_s", "f8"),  # the least among its copies of messages that a zero dated
        ("shown_at", "f8"),  # when the latest of those came
        ("shown_until", "f8"),  # until then, another such copy is expected
        ("shown", "?"),  # there has been one since the last estimate
        ("most_by", "u4"),
        ("copies", "i4"),
    ],
    align=True,
)

LEAST_S: Final = 1.8
"""A feed with less delay is not behind."""

_ENOUGH_COPIES: Final = 4
_HELD_S: Final = 10.0
_LEAST_SPREAD_S, _MOST_SPREAD_S, _FADE = 0.3, 2.0, 0.8


@inner
def note(lateness: Record, late_s: float, aircraft: int, seen: float, sure: bool) -> None:
    if seen < lateness.shown_at - _HELD_S:  # from a log that was held up
        return
    if sure and seen >= lateness.shown_at and late_s > -_LEAST_SPREAD_S:
        lateness.shown_s = min(late_s, lateness.shown_s) if lateness.shown else late_s
        lateness.shown, lateness.shown_at = True, seen
    lateness.copies += 1
    if aircraft != lateness.most_by:
        lateness.second_s = max(lateness.second_s, min(late_s, lateness.most_s))
    if late_s > lateness.most_s:
        lateness.most_s, lateness.most_by = late_s, aircraft


@inner
def forget(lateness: Record) -> None:
    lateness.most_s = lateness.second_s = lateness.copies = lateness.most_by = 0
    lateness.shown = False


@kernel
def end_round(feeds: Array, radios: Array, now: float) -> None:
    """The fastest hearer of a message may be slow too, so the greatest lateness is the truest.

    But it is no greater than a zero has shown, since a loop's later lap seems late too.
    """
    for row, feed in enumerate(feeds):
        radio = radios[row]
        if radio.behind_s and not feed.behind_until:  # from before a failover
            feed.estimate_s = feed.before_s = radio.delay_s
            feed.spread_s = _MOST_SPREAD_S
            feed.behind_until = now + _HELD_S
        if feed.shown:
            feed.second_s = min(feed.second_s, max(feed.shown_s, 0.0))
            feed.shown_until = now + _HELD_S / 2
        elif now < feed.shown_until and feed.second_s < _LEAST_SPREAD_S:
            forget(feed)  # to come first shows nothing
        if feed.second_s > LEAST_S or feed.copies >= _ENOUGH_COPIES:
            moved_s = max(abs(feed.second_s - feed.estimate_s), _FADE * feed.spread_s)
            feed.spread_s = min(max(moved_s, _LEAST_SPREAD_S), _MOST_SPREAD_S)
            feed.before_s, feed.estimate_s = feed.estimate_s or feed.second_s, feed.second_s
            forget(feed)
        if radio.zero:
            feed.estimate_s = radio.behind_s = 0.0
        elif feed.estimate_s > LEAST_S:
            feed.behind_until = now + _HELD_S
            radio.behind_s = max(radio.behind_s, np.ceil(feed.estimate_s))
        elif now > feed.behind_until:
            radio.behind_s = 0.0


def replace_delays(feeds: Array, radios: Array) -> None:
    rows = np.flatnonzero(radios["behind_s"])
    radios["delay_s"][rows] = np.minimum(feeds["estimate_s"], feeds["before_s"])[rows]
    radios["delay_spread_s"][rows] = feeds["spread_s"][rows]
    radios["floor"][rows], radios["connection"][rows] = np.nan, -1

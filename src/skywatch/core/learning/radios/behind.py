"""How far behind the feeds are that no zero dates, by when others had the same messages.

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
        ("read_at", "f8"),  # when its last copy with no counter came
        ("flushed_at", "f8"),  # and the first after its last silence
        ("silence_s", "f8"),  # that one's length, unless it has gone on sending since
        ("lowest_s", "f8"),  # all such copies of two estimates lay between these; else infinite
        ("highest_s", "f8"),
        ("shown_before_s", "f8"),
        ("connection", "i4"),  # that brings most of its copies first
        ("lead", "i4"),  # in such copies, over the others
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
_ONE_FLUSH_S: Final = 0.5
_LEAST_SPREAD_S, _MOST_SPREAD_S, _FADE = 0.3, 2.0, 0.8


@inner
def leads(lateness: Record, connection: int) -> bool:
    """Count a first copy. A slower connection seems to bring one if the true first is forgotten."""
    step = 1 if connection == lateness.connection else -1
    lateness.lead = min(lateness.lead + step, _ENOUGH_COPIES)
    if lateness.lead <= 0:
        lateness.connection, lateness.lead = connection, 1
    return bool(connection == lateness.connection)


@inner
def note_read(lateness: Record, seen: float) -> None:
    """A feed that sends in bursts holds its oldest copies for that long, but not its newest."""
    if lateness.read_at and seen > lateness.read_at + LEAST_S:
        lateness.silence_s, lateness.flushed_at = seen - lateness.read_at, seen
    elif seen > lateness.flushed_at + _ONE_FLUSH_S:
        lateness.silence_s = 0.0
    lateness.read_at = max(lateness.read_at, seen)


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
        radio, most_s = radios[row], feed.most_s
        if radio.behind_s and not feed.behind_until:  # from before a failover
            feed.estimate_s = feed.before_s = radio.delay_s
            feed.spread_s = _MOST_SPREAD_S
            feed.behind_until = now + _HELD_S
        if feed.shown:
            feed.second_s = min(feed.second_s, max(feed.shown_s, 0.0))
            feed.shown_until = now + _HELD_S / 2
        elif now < feed.shown_until and feed.second_s < _LEAST_SPREAD_S:
            forget(feed)  # to come first shows nothing
        feed.lowest_s, feed.highest_s = -np.inf, np.inf
        if feed.second_s > LEAST_S or feed.copies >= _ENOUGH_COPIES:
            if feed.shown and feed.read_at > now - _HELD_S:
                feed.lowest_s = min(feed.shown_s, feed.shown_before_s)
                feed.highest_s, feed.shown_before_s = max(most_s, feed.estimate_s), feed.shown_s
            moved_s = max(abs(feed.second_s - feed.estimate_s), _FADE * feed.spread_s)
            feed.spread_s = min(max(moved_s, _LEAST_SPREAD_S), _MOST_SPREAD_S)
            feed.before_s, feed.estimate_s = feed.estimate_s or feed.second_s, feed.second_s
            forget(feed)
        if radio.zero and not radio.doubted_until:
            feed.estimate_s = radio.behind_s = 0.0
        elif feed.estimate_s > LEAST_S:
            feed.behind_until = now + _HELD_S
            radio.behind_s = max(radio.behind_s, np.ceil(feed.estimate_s))
        elif now > feed.behind_until:
            radio.behind_s = 0.0


def replace_delays(feeds: Array, radios: Array) -> None:
    rows = np.flatnonzero(radios["behind_s"])
    steady_s = np.minimum(feeds["estimate_s"], feeds["before_s"]) - feeds["silence_s"]
    radios["delay_s"][rows] = np.maximum(steady_s[rows], 0.0)
    radios["delay_spread_s"][rows] = feeds["spread_s"][rows]
    radios["floor"][rows], radios["connection"][rows] = np.nan, -1

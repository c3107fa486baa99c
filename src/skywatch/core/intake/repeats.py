"""Counts how often a connection has sent the same bytes, as a frozen or slow position does.

Only here are a receiver's frames sure to be seen in order, however late they come and whatever
became of the earlier ones. See journal/counting-repeats.md.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.core.intake import spans
from skywatch.core.intake.clock import could_be_gps
from skywatch.core.intake.records import HEARSAY, MOST_TURNS, TURN

SAME_S: Final = 0.2
"""Half the least interval between two messages."""

_PARITY_BIT = 34
_LATER_SWEEP_S, _NEXT_SWEEP_S = 0.15, 0.3
_ECHO_S = 0.02  # more, in a later sweep, is the next beat after a step back
_LONGEST_BURST_S = 30.0  # a counter that gains more than this on the server's clock has jumped
_GPS_RATE = 90.0  # of a Radarcape's stamps, until they are known not to be a 12 MHz count
_ECHOING, _ECHO_MEMORY = 0.15, 256.0
_NEAR = 0.25  # of a feed's `spacing`
_SPACING_UP, _SPACING_DOWN = 1.01, 0.91  # so it follows the tenth percentile

LAST_SENT = np.dtype(
    [
        ("body", "i8"),
        ("time", "f8"),
        ("reading_s", "f8"),  # NaN with no counter
        ("turn", "u1"),
        ("signal", "u1"),
        ("connection", "u2"),
        ("place", "u4"),  # among its feed's positions; 0 if there has been none
    ],
    align=True,
)
"""A feed's last position of one address and parity."""


@inner
def count(
    lasts: Array, feed: Record, frame: Record, body: int, reading_s: float, next_: bool
) -> int:
    """Take in a position. `lasts` has both parities. `next_` if the feed's last had its address.

    Returns the flags for its turn, and HEARSAY if it only echoes the last.
    """
    next_, feed.last_body = next_ and body == feed.last_body, body
    last, other = lasts[body >> _PARITY_BIT & 1], lasts[~body >> _PARITY_BIT & 1]
    feed.positions, time = feed.positions + 1, frame.server_time
    since = feed.positions - last.place
    spacing = feed.spacing if feed.spacing else float(feed.positions)
    # Another radio's copy comes far sooner in the stream than any aircraft's next message does.
    near = 0 < since <= _NEAR * spacing and other.place < last.place
    turn, doubled, echo = 1, False, False
    if body == last.body:
        waited_s, step_s = time - last.time, reading_s - last.reading_s
        misread = not feed.rate.proven and could_be_gps(frame.clock)
        counted = abs(step_s) < (waited_s + _LONGEST_BURST_S) * (_GPS_RATE if misread else 1.0)
        if feed.rate.wrong or feed.drift.wrong:  # a queue gives that too, so a long step counts
            counted &= step_s >= SAME_S
        if last.connection != feed.connections:  # it may be sending the same frames again
            turn += last.turn * (counted and step_s >= SAME_S)
        elif counted:
            # After the other parity, a near counter has stepped back, and an equal one was resent.
            echo = abs(step_s) < (SAME_S if waited_s < _NEXT_SWEEP_S else _ECHO_S)
            echo &= other.place < last.place or step_s == 0.0
            turn = last.turn + (not echo)
        elif waited_s >= _LATER_SWEEP_S:
            echo = near and waited_s < _NEXT_SWEEP_S
            turn = last.turn + (not echo)
        else:
            # A burst holds true repeats now and then. A decoder's echo comes straight after its
            # original, and merged radios double much of what they hear.
            doubled = not next_ and last.turn == 1
            echo = next_ or near or feed.doubling >= _ECHOING
            second_radio = doubled and other.place < last.place and frame.signal != last.signal
            echo |= second_radio and _is_one_short_batch(feed, last.time)
            turn = last.turn + (not echo)
    feed.doubling += (doubled - feed.doubling) / _ECHO_MEMORY
    if last.place and not echo and turn != 2:  # a second turn may be an echo all the same
        feed.spacing = spacing * (_SPACING_UP if since > spacing else _SPACING_DOWN)
    last.body, last.time, last.reading_s, last.place = body, time, reading_s, feed.positions
    last.turn, last.connection, last.signal = min(turn, MOST_TURNS), feed.connections, frame.signal
    return int(TURN * (last.turn - 1) + HEARSAY * echo)


@inner
def _is_one_short_batch(feed: Record, since: float) -> bool:
    """Whether all that came from then on is of one batch, too short for two sendings."""
    batch = feed.batch
    covers_s = batch.gap_s * (batch.usual_s > 0.0) + batch.ended - batch.began
    return since >= batch.began and covers_s < 2.0 * SAME_S and not spans.in_burst(feed.pace)

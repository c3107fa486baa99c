"""Each aircraft's callsign, by a vote of the receivers that heard its identification.

A receiver has one vote, which is its latest. The first callsign heard stands until another has
more votes. While the crowd hears the aircraft that also takes three, so two feeders cannot do it.
"""

import numpy as np

from skywatch.base.jit import Array, inner, kernel
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.outvoting import CROWD, has_authority
from skywatch.core.engine.sequencing.records import NONE, Aircraft, Vote

_VOTE_LASTS_S = 60.0
_CHARACTERS = (1 << 48) - 1
_SPACE, _SPACES = 0x20, 0x820820820820


@kernel
def vote(
    fleet: Rows[Aircraft], squitters: Array, slots: Array, feeds: Rows[Feed], now: float
) -> None:
    for row, squitter in enumerate(squitters):
        trusted = squitter.receiver < len(feeds) and not feeds[squitter.receiver].set_aside
        body, time = int(np.int64(squitter.body)), squitter.server_time
        if slots[row] == NONE or not trusted:
            continue
        aircraft = fleet[slots[row]]
        if now - time < _VOTE_LASTS_S or not aircraft.callsign:  # a backlog renames nobody
            crowded = has_authority(aircraft, now)
            aircraft.callsign = elect(
                aircraft.votes, aircraft.callsign, crowded, squitter.receiver, body, time
            )


@inner
def elect(
    votes: Rows[Vote], standing: int, crowded: bool, receiver: int, body: int, time: float
) -> int:
    """Count one receiver's copy of an identification. Returns the callsign that then stands."""
    callsign = body & _CHARACTERS
    if callsign in (0, _SPACES):
        return standing
    while callsign >> 42 == _SPACE:  # as it is shown, so that a fleet's prefix matches it
        callsign = callsign << 6 & _CHARACTERS | _SPACE
    _cast(votes, receiver, callsign, time)
    needed = max(_count(votes, standing, time) + 1, CROWD if standing and crowded else 0)
    return callsign if _count(votes, callsign, time) >= needed else standing


@inner
def _cast(votes: Rows[Vote], receiver: int, callsign: int, time: float) -> None:
    place = votes[0]
    for other in votes:
        if other.receiver == receiver and other.time:
            place = other
            break
        if other.time < place.time:
            place = other
    if time >= place.time:
        place.receiver, place.callsign, place.time = receiver, callsign, time


@inner
def _count(votes: Rows[Vote], callsign: int, time: float) -> int:
    count = 0
    for each in votes:
        count += each.callsign == callsign and time - each.time < _VOTE_LASTS_S
    return count

"""Chooses the believed messages that one fit of a party's sites is made from."""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.geo import distance_m
from skywatch.base.jit import Array, kernel
from skywatch.core.learning.clocks.bearings import is_near_echo
from skywatch.core.learning.clocks.history import recall
from skywatch.core.learning.clocks.window import (
    Basis,
    Window,
    claim_of,
    copy_at,
    message_of,
    point_of,
)

SPAN_S: Final = 16.0
"""A straight line follows even a poor crystal for this long."""
EACH_AIRCRAFT: Final = 4
"""Messages taken in a span. More would only repeat its errors."""

_MOST_RECALLED: Final = 256  # copies of one receiver
_MOST_COPIES: Final = 2000

_HEARD = np.dtype(
    [
        ("reading_s", "f8"),
        ("sending", "i8"),  # its aircraft, then its age in milliseconds
        ("message", "i4"),  # row in the window
        ("member", "i4"),
    ],
    align=True,
)
_AGE_BITS: Final = 16


class Arrivals(NamedTuple):
    messages: Array  # the window's MESSAGE, oldest first
    edges: Array  # message m has the copies from `edges[m]` up to `edges[m + 1]`
    member: Array  # of each copy
    reading_s: Array

    @property
    def aircraft(self) -> Array:
        """Of each copy."""
        return self.messages["aircraft"].astype(int).repeat(np.diff(self.edges))


def heard_by(window: Window, tracks: Array, members: Array, now: float) -> Array:
    """These receivers' copies of the span's believed claims, but for their echoes.

    A wrong site feigns an echo, so those are left out only once no site has explained them.
    The clocks are asked too, since they have all of an aircraft's hearers and a party only some.
    """
    heard = np.empty(len(members) * _MOST_RECALLED, _HEARD)
    heard = heard[: _collect(window, tracks, members, now, np.empty(_MOST_RECALLED, int), heard)]
    aircraft = np.unique(heard["sending"] >> _AGE_BITS, return_inverse=True)[1]
    support = np.bincount(aircraft, window.messages["support"][heard["message"]])
    heard = heard[support[aircraft] >= 0]
    # A copy can have been sampled twice: promptly, and again once its message had settled.
    return heard[np.unique(heard["sending"] * len(members) + heard["member"], True)[1]]


def chosen(window: Window, heard: Array) -> Arrivals:
    """Each aircraft's best message in each part of the span. A seldom heard member counts most."""
    sendings, first, message, hearers = np.unique(heard["sending"], True, True, True)
    worth = np.bincount(message, 1.0 / np.bincount(heard["member"])[heard["member"]])
    aircraft, age_ms = np.divmod(sendings, 1 << _AGE_BITS)
    slot = aircraft * EACH_AIRCRAFT + (age_ms * EACH_AIRCRAFT / (1000 * SPAN_S)).astype(int)
    ranked = np.argsort(-worth, kind="stable")
    ranked = ranked[hearers[ranked] > 1]
    best = ranked[np.sort(np.unique(slot[ranked], return_index=True)[1])]
    best = best[np.cumsum(hearers[best]) <= _MOST_COPIES]
    best = best[np.argsort(-age_ms[best], kind="stable")]
    place = np.full(len(sendings), len(best))
    place[best] = np.arange(len(best))
    edges = np.append(0, np.cumsum(hearers[best]))
    copies = np.argsort(place[message], kind="stable")[: edges[-1]]
    messages = window.messages[heard["message"][first[best]]]
    return Arrivals(messages, edges, heard["member"][copies], heard["reading_s"][copies])


@kernel
def _collect(
    window: Window, tracks: Array, members: Array, now: float, serials: Array, heard: Array
) -> int:
    count = 0
    for member in range(len(members)):
        track = tracks[members[member]]
        for serial in serials[: recall(window, track, now, SPAN_S, serials)]:
            message, copy, row = message_of(window, serial), copy_at(window, serial), heard[count]
            age_ms = int(1000.0 * max(now - message.time, 0.0))
            row.sending = np.int64(message.aircraft) << _AGE_BITS | age_ms
            row.reading_s, row.message, row.member = copy.reading_s, copy.message, member
            as_claimed = distance_m(point_of(message), claim_of(message)) < 1.0
            believed = message.basis == Basis.BELIEVED.value and as_claimed
            count += believed and not (track.strained and is_near_echo(track, message))
    return count

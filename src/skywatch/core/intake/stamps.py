"""Stamps each reception that has no steady counter with the positions that came just before it.

A receiver's connections all carry one stream, so they give a reception the same stamp, on whatever
nodes and however late. A repeat of its bytes follows other frames, and gets another.
See journal/stream-stamps.md.

A stamp is a 1 bit, and below it two bits of a running hash for each position that it covers: the
last thirteen, or fewer on a new connection. The hash's lowest 2n bits depend on only the last n
positions, so a short stamp can still be compared with a whole one.

A quiet feed has few positions to go by. So the five bits above record how old its connection is,
which shows whether two connections were open at once. A connection's first stamp has no hash, and
gives that age to the millisecond in its place, under a 1 bit where no stamp has one.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, jit, kernel
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.records import CLOCKED

FIRST: Final = 1
"""The stamp of a connection's first position."""
WHOLE: Final = 1 << 26
"""The least stamp that covers as many positions as any can."""

_BITS: Final = 2
_AGE_STEP: Final = 2 * WHOLE
_AGES_S: Final = np.append(np.arange(12.0), np.geomspace(12.0, 720.0, 20))
_EXACT: Final = WHOLE >> 1


@kernel
def stamp(receptions: Array, feeds: Array, frozen: float) -> None:
    """Each `receiver` is a row of `feeds`, whose `stamp` is for that feed's next position.

    A thawing node counts ages from when it was `frozen`, the last time that it knew its feeders
    to be there. Otherwise that is minus infinity.
    """
    for reception in receptions:
        feed = feeds[reception.receiver]
        reception.stamp = 0
        if not reception.flags & CLOCKED:
            age_s = reception.server_time - max(feed.opened, frozen)
            if feed.stamp == FIRST:
                reception.stamp = _EXACT + int(min(max(1000 * age_s, 0), _EXACT - 1))
            else:
                age = np.searchsorted(_AGES_S[1:], age_s, side="right")
                reception.stamp = age * _AGE_STEP + feed.stamp
        feed.stamp = _next(np.int64(feed.stamp).item(), reception)


@jit
def after(receptions: Array, hashes: Array) -> Array:
    """The stamp of the position that followed each, given its own. Neither has an age."""
    found = hashes.astype(np.int64)
    for place, reception in enumerate(receptions):
        found[place] = _next(found[place], reception)
    return found


@inner
def _next(stamp: int, reception: Record) -> int:
    frame = hash_of(reception.head, np.int64(reception.body).item())
    mixed = hash_of(0, (frame >> 32) + reception.signal) >> 34
    top = min(_top_bit(stamp) << _BITS, WHOLE)
    return top | ((stamp << _BITS) + mixed) & (top - 1)


def split(recorded: Array) -> tuple[Array, Array]:
    """The least age in seconds of each one's connection, and the stamp itself."""
    first, below = recorded // _EXACT == 1, recorded % _AGE_STEP
    age_s = np.where(first, below % _EXACT / 1000, _AGES_S[recorded // _AGE_STEP])
    return age_s, np.where(first, FIRST, below)


@inner
def whole_hash(recorded: int) -> int:
    """A stamp without its age, or 0 unless it covers as many positions as any can."""
    return recorded % _AGE_STEP * (recorded & WHOLE != 0)


@inner
def agree(one: int, other: int) -> bool:
    """Whether two stamps can be of one reception. A missing one agrees with any."""
    return not (one and other and (one ^ other) & (_top_bit(min(one, other)) - 1))


@inner
def _top_bit(stamp: int) -> int:
    top = WHOLE
    while top > stamp:
        top >>= _BITS
    return top

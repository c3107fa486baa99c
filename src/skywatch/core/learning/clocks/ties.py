"""Which clocks have been compared with each other, lately enough for the result to hold.

Sharing an island proves little. Its clocks may be joined only by a long way round a gap in the
traffic, and every step of that way adds an error of offset and of rate. So a clock is *tied* only
to the tiles of the map with whose clocks it has confirmed an honest claim.

One comparison shows that two offsets agree, but not that the rates do. So a tie outlasts the latest
comparison only by about as long as it had been seen to hold.
"""

import math
from typing import Annotated, Final

import numpy as np

from skywatch.base.geo import EQUATOR_RADIUS_M, Point, to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Int64, Row, Rows, dtype_of
from skywatch.core.model.clocks import TILE_WORDS, TILES_ACROSS, tile_bit

_TILE_DEGREES: Final = math.degrees(100e3 / EQUATOR_RADIUS_M)
_PERIOD_S: Final = 6.0
_PERIODS: Final = 20  # so no tie outlasts its latest comparison by much over a minute


class Ties(Row):
    tile: Int64  # its own
    met: Annotated[Rows[Int64], TILE_WORDS]  # the tiles that it was compared with in this period
    held: Annotated[Rows[Int64], TILE_WORDS]  # and those whose earlier comparisons still hold


TIES = dtype_of(Ties)


class TieHistory:
    """What each clock met in each of the last periods, newest first."""

    def __init__(self) -> None:
        self._met: Array = np.zeros((_PERIODS, 0, TILE_WORDS), np.int64)
        self._due = -math.inf

    def take_up(self, ties: Array, now: float) -> None:
        """Let ties whose history is unknown hold for two periods."""
        self._met = np.zeros((_PERIODS, len(ties), TILE_WORDS), np.int64)
        self._met[:2], self._due = ties["held"], now + _PERIOD_S

    def age(self, ties: Array, now: float) -> None:
        """End the periods that are over, and work out which ties hold through the next."""
        if now < self._due:
            return
        ended = 1 + int(min((now - self._due) / _PERIOD_S, _PERIODS - 1))
        self._due = now + _PERIOD_S
        added = len(ties) - self._met.shape[1]
        self._met = met = np.pad(self._met[:-ended], ((ended, 0), (0, added), (0, 0)))
        met[:, ~ties["held"].any(axis=1)] = 0  # such as those whose lines are new
        met[ended - 1], ties["met"], ties["held"] = ties["met"], 0, 0
        held, twice_as_old = np.zeros_like(met[:2])
        for age in reversed(range(_PERIODS // 2)):
            twice_as_old |= met[2 * age] | met[2 * age + 1]
            held |= met[age] & twice_as_old
        ties["held"] = held


@inner
def begin(ties: Ties, site: Point) -> None:
    """A new line has been compared with nothing."""
    lat, lon = to_lat_lon(site)
    row = math.floor(lat / _TILE_DEGREES)
    column = math.floor(lon / _TILE_DEGREES * math.cos(math.radians(row * _TILE_DEGREES)))
    ties.tile = row % TILES_ACROSS * TILES_ACROSS + column % TILES_ACROSS
    for word in range(TILE_WORDS):
        ties.met[word] = ties.held[word] = 0


@inner
def note(tracks: Array, witnesses: Array, honest: bool) -> None:
    """Tie together the clocks that `confirm` one claim.

    Unless it is `honest`, a gap between two groups can pass for its error. So an aircraft that the
    clocks have placed themselves makes no new tie, and only keeps up those that hold.
    """
    for witness in witnesses:
        word, bit = tile_bit(tracks[witness.receiver].ties.tile)
        for other in witnesses:
            if witness.confirms and other.confirms and other.receiver != witness.receiver:
                ties = tracks[other.receiver].ties
                ties.met[word] |= bit if honest else bit & ties.held[word]


@inner
def take_up(ties: Ties, clock: Record) -> None:
    ties.tile = clock.tile
    for word in range(TILE_WORDS):
        ties.held[word] = ~clock.untied[word]


@inner
def describe(ties: Ties, clock: Record) -> None:
    clock.tile = ties.tile
    for word in range(TILE_WORDS):
        clock.untied[word] = ~(ties.met[word] | ties.held[word])

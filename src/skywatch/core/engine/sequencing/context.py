"""What sequencing is given in a tick: the sky's rows, the model's feeds, and scratch space."""

from typing import Generic, NamedTuple, Protocol, TypeAlias, TypeVar

import numpy as np

from skywatch.base.bundles import by_reference
from skywatch.base.cache import LINE, lined_zeros
from skywatch.base.jit import Array, kernel
from skywatch.base.rows import Float32, Float64, Grid, Int32, Row, Rows, UInt8, UInt32, dtype_of
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.history.pages import Cursor, Entry, Page
from skywatch.core.engine.sequencing.identity.memos import Memo
from skywatch.core.engine.sequencing.records import Aircraft, Footing, Message, Track
from skywatch.core.model.model import Model
from skywatch.core.model.radios import YOUNG_ROUNDS, is_set_aside

UNKNOWN_SPREAD_S = 0.6  # of a feed whose delay is not learned yet, and may be 2 s
BLOCK = 64
"""Aircraft whose rows are fetched together."""

_Aircraft_co = TypeVar("_Aircraft_co", bound=Aircraft, covariant=True)
_Track_co = TypeVar("_Track_co", bound=Track, covariant=True)


@by_reference
class SkyOf(NamedTuple, Generic[_Aircraft_co, _Track_co]):
    """The engine's memory. Each part sees the rows of aircraft and tracks as its own records."""

    aircraft: Rows[_Aircraft_co]  # by slot
    tracks: Grid[_Track_co]  # by slot and 0 or 1
    addresses: Array  # by slot; NONE for a free slot
    due: Array  # by slot: when it next needs a visit
    messages: Rows[Message]  # a pool, like the next two
    copies: Rows[Copy]
    pages: Rows[Page]
    tags: Array  # by row of `copies`
    spare_pages: Array
    spare_messages: Array  # a count, then that many free rows of the pool
    spare_copies: Array  # free blocks
    memos: Rows[Memo]  # a hash table
    spare_memos: Array  # how many more it may take
    aging: Array  # one number: the time by which it forgets. See `history.aging`.


Sky: TypeAlias = SkyOf[Aircraft, Track]


class Feed(Row):
    zero: Float64
    zero_since: Float64
    floor: Float64
    connection: Int32
    zero_ends: UInt32
    borne_until: UInt32
    delay_s: Float32
    spread_s: Float32
    behind_s: Float32
    share: Float32
    first_row: Int32
    queued: Int32
    set_aside: bool
    doubted: bool  # its zero proves no time
    young: bool  # its zero may be late, so it shows no order and no repeat
    footing: UInt8


FEED = dtype_of(Feed, padded_to=LINE)


def feeds_of(model: Model, first_rows: Array, feeds: Array, timed: Array) -> Array:
    """The few numbers of each receiver that every copy needs, in one line of the cache.

    They replace the earlier `feeds` if they fit, since fresh pages cost more than filling them.
    It also notes which receivers are `timed`, by a clock that is on an island.
    """
    if len(feeds) != len(model.radios):
        feeds = lined_zeros((len(model.radios),), FEED)
    _fill(feeds, model.radios, model.clocks, first_rows, timed)
    return feeds


@kernel
def _fill(feeds: Rows[Feed], radios: Array, clocks: Array, firsts: Array, timed: Array) -> None:
    for row, radio in enumerate(radios):
        feed, spread_s = feeds[row], radio.delay_spread_s
        feed.delay_s, feed.behind_s = radio.delay_s, radio.behind_s
        feed.floor, feed.connection = radio.floor, radio.connection
        feed.spread_s = spread_s if spread_s < np.inf else UNKNOWN_SPREAD_S
        feed.zero, feed.queued, feed.young = radio.zero, radio.queued, radio.young != 0
        feed.zero_since, feed.zero_ends = radio.zero_since, int(radio.zero_ends)
        feed.borne_until = int(radio.borne_until)
        feed.footing = Footing.STEADY.value if spread_s < np.inf else Footing.UNLEARNED.value
        if radio.behind_s:
            feed.footing = Footing.BEHIND.value
        feed.share, feed.first_row, timed[row] = clocks[row].share, firsts[row], clocks[row].island
        feed.set_aside = is_set_aside(radio)
        feed.doubted = radio.doubted_until > 0.0 or radio.young > YOUNG_ROUNDS


class Filing(Row):
    """Whose open messages `Work.buckets` holds, up to which, and in how many buckets."""

    address: Int32
    newest: Int32
    size: Int32


class Tick(Protocol):
    """The part of judging's `Tick` that sequencing reads."""

    @property
    def now(self) -> float: ...
    @property
    def held_from(self) -> float: ...
    @property
    def sites(self) -> Array: ...
    @property
    def clocks(self) -> Array: ...
    @property
    def feeds(self) -> Rows[Feed]: ...


class Work(Protocol):
    """The part of judging's `Work` that sequencing uses."""

    @property
    def line(self) -> Array: ...
    @property
    def open(self) -> Array: ...
    @property
    def buckets(self) -> Array: ...
    @property
    def links(self) -> Array: ...
    @property
    def filing(self) -> Rows[Filing]: ...
    @property
    def cursor(self) -> Rows[Cursor]: ...
    @property
    def entries(self) -> Rows[Entry]: ...
    @property
    def cursors(self) -> Array: ...
    @property
    def blank_track(self) -> Rows[Track]: ...
    @property
    def old_track(self) -> Rows[Track]: ...

"""What a tick's compiled code reads and writes besides the sky: model, scratch space and output."""

from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from skywatch.base.bundles import by_reference
from skywatch.base.cache import lined_zeros
from skywatch.base.jit import Array
from skywatch.base.rows import Float32, Float64, Int64, Row, Rows, UInt8, dtype_of
from skywatch.core.engine.copies import CLAIM, COPY, Claim, Copy
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.engine.judging.fingerprint.panel import Scratch
from skywatch.core.engine.judging.fingerprint.tally import TALLY, Tally
from skywatch.core.engine.judging.listening import Span
from skywatch.core.engine.judging.records import TRACK, Track
from skywatch.core.engine.judging.timing.ranges import MAX_RANGES, RANGE, Range
from skywatch.core.engine.judging.timing.rivals import DEBT, Debt
from skywatch.core.engine.outcome import LOST, VERDICT, Lost, VerdictRow
from skywatch.core.engine.samples import (
    OUTVOTED,
    SAMPLE,
    SAMPLED_COPY,
    Outvoted,
    Sample,
    SampledCopy,
)
from skywatch.core.engine.sequencing.context import BLOCK, Feed, Filing
from skywatch.core.engine.sequencing.history.chains import MOST_ENTRIES
from skywatch.core.engine.sequencing.history.pages import CURSOR, ENTRY, Cursor, Entry
from skywatch.core.engine.sequencing.records import MAX_COPIES


@by_reference
class Tick(NamedTuple):
    now: float
    issued: float
    sites: Array
    clocks: Array
    islands: Array  # whether each clock has an `island`. Unlike the clocks, they fit the cache.
    feeds: Rows[Feed]
    spans: Rows[Span]
    crowd: Crowd
    scratch: Scratch
    zones: Array
    delays: Array  # see `tracking.lateness`
    teaches: bool  # samples are wanted
    held_from: float  # a stalled log may hold what arrived from then on


class Walk(Row):
    """How far `warming` has got along one aircraft's open messages."""

    next: Int64
    judged: Int64  # how many of those so far are
    unjudged: Int64  # the oldest that is not
    timed: Int64  # one that will be, as it settles


WALKS: Final = 16


@by_reference
class Work(NamedTuple):
    line: Array  # the visited aircraft's open messages, oldest first
    open: Array  # those of them that are neither late nor contested
    buckets: Array  # see `filing`, for these three
    links: Array
    filing: Rows[Filing]
    cursor: Rows[Cursor]  # for reading history
    entries: Rows[Entry]
    cursors: Array
    walks: Rows[Walk]
    heard: Rows[Copy]  # one message's witnesses
    ranges: Rows[Range]
    debts: Rows[Debt]
    claims: Rows[Claim]
    blank_track: Rows[Track]
    old_track: Rows[Track]
    trial: Rows[Track]  # a copy of a track, on which unsettled messages are weighed


def new_work(messages: int) -> Work:
    return Work(
        np.zeros(messages, np.int32),
        np.zeros(messages, np.int32),
        np.zeros(messages, np.int32),
        np.zeros(messages, np.int32),
        np.zeros(1, dtype_of(Filing)),
        np.zeros(1, CURSOR),
        np.zeros(MOST_ENTRIES, ENTRY),
        np.zeros(3 * BLOCK, np.int64),
        np.zeros(WALKS, dtype_of(Walk)),
        np.zeros(MAX_COPIES, COPY),
        np.zeros(MAX_RANGES + 1, RANGE),
        np.zeros(64, DEBT),
        np.zeros(1, CLAIM),
        np.zeros(1, TRACK),
        np.zeros(1, TRACK),
        np.zeros(1, TRACK),
    )


class Change(IntEnum):
    OPENED = 0
    UPDATED = 1
    CLOSED = 2
    ABANDONED = 3  # closed because the aircraft went unheard


class ChangeRow(Row):
    verdict: VerdictRow
    verdict_issued: Float64
    spoofed_from: Float64  # 0 if the incident outlived the engine that opened it
    spoofed_until: Float64
    renewed: Float64
    offset_km: Float32
    largest_offset_km: Float32
    change: UInt8
    reason: UInt8
    confirmed: bool


CHANGE = dtype_of(ChangeRow)


class Counts(Row):
    """How many rows of each buffer of the `Output` are filled, in the same order."""

    verdicts: Int64
    receptions: Int64
    lost: Int64
    changes: Int64
    prompt: Int64
    prompt_copies: Int64
    settled: Int64
    settled_copies: Int64
    tallies: Int64
    outvoted: Int64


@by_reference
class Output(NamedTuple):
    """Buffers, of which `counts` says how much is filled."""

    verdicts: Rows[VerdictRow]
    receptions: Array
    lost: Rows[Lost]
    changes: Rows[ChangeRow]
    prompt: Rows[Sample]
    prompt_copies: Rows[SampledCopy]
    settled: Rows[Sample]
    settled_copies: Rows[SampledCopy]
    tallies: Rows[Tally]
    outvoted: Rows[Outvoted]
    counts: Rows[Counts]  # one row


def new_output(aircraft: int, messages: int, copies: int) -> Output:
    """Room for the most that one tick can make from this many. Untouched pages cost nothing."""

    def room(rows: int, dtype: DTypeLike) -> Array:
        return lined_zeros((rows,), dtype, sparse=True)

    return Output(
        room(2 * messages, VERDICT),
        room(2 * copies + MAX_COPIES, np.int64),  # with room to sort the last
        room(aircraft, LOST),
        room(2 * messages + aircraft, CHANGE),
        room(messages, SAMPLE),
        room(copies, SAMPLED_COPY),
        room(messages, SAMPLE),
        room(copies, SAMPLED_COPY),
        room(messages, TALLY),
        room(2 * messages, OUTVOTED),
        room(1, dtype_of(Counts)),
    )

"""A shard's whole state after one entry of its log."""

from typing import Final, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.lib.recfunctions import require_fields

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.records import stable_order
from skywatch.core.engine.carryover import CARRYOVER, with_departed
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.identity.memos import MEMO, addresses_of
from skywatch.core.engine.snapshot import Snapshot
from skywatch.core.intake.records import Batch
from skywatch.formats.columns import Columns, compress, decompress
from skywatch.formats.tick import Progress

FORMAT: Final = "checkpoint/2"
_EARLIER: Final = ("checkpoint/1",)  # of which only the carryover can be used


class Checkpoint(NamedTuple):
    tick: int  # the entry of the shard log, or 0
    progress: Progress
    snapshot: Snapshot
    owed: Batch  # input that `progress` counts as consumed, but that the next tick must be given


class _Stored(msgspec.Struct, frozen=True):
    """The carryover is kept apart, for releases that cannot read the rest."""

    carryover: Array = msgspec.field(name="ledger")
    state: memoryview
    departed: memoryview | None = None  # compressed; the first release kept them in the carryover
    # The snapshot's, which would be half of all the bytes.
    memos: memoryview = msgspec.field(default=memoryview(b""), name="marks")


def encode_checkpoint(checkpoint: Checkpoint) -> bytes:
    carryover, departed = checkpoint.snapshot.carryover, checkpoint.snapshot.departed
    memos = checkpoint.snapshot.memos
    rest = checkpoint._replace(snapshot=checkpoint.snapshot._replace(memos=memos[:0]))
    state, gone = (zstandard.compress(pack(FORMAT, part), 1) for part in (rest, departed))
    packed = memoryview(_pack_memos(memos))
    return pack(FORMAT, _Stored(carryover, memoryview(state), memoryview(gone), packed))


def decode_checkpoint(payload: bytes) -> Checkpoint:
    stored = unpack(FORMAT, payload, _Stored)
    checkpoint = unpack(FORMAT, zstandard.decompress(stored.state), Checkpoint)
    if _layout(checkpoint.snapshot) != _layout(Engine().snapshot()):
        raise FormatError("another release's engine wrote the checkpoint, and only it can run it")
    memos = _unpack_memos(stored.memos)
    return checkpoint._replace(snapshot=checkpoint.snapshot._replace(memos=memos))


def decode_carryover(payload: bytes) -> Array:
    stored = unpack(FORMAT, payload, _Stored, _EARLIER)
    carryover: Array = require_fields(stored.carryover, CARRYOVER)
    if stored.departed is None:
        return carryover
    departed = unpack(FORMAT, zstandard.decompress(stored.departed), np.ndarray, _EARLIER)
    return with_departed(carryover, departed)


def _pack_memos(memos: Array) -> bytes:
    """By aircraft, a table's keys are nearly in order, so the steps between them are short."""
    memos = memos.take(stable_order(addresses_of(memos))) if len(memos) else memos
    values = np.array([memos["key"], memos["value"], memos["until"]], np.int64)
    steps = np.diff(values[0], prepend=0)
    values[0] = steps << 1 ^ steps >> 63
    return compress(Columns(values, np.full(len(values), len(memos))))


def _unpack_memos(data: memoryview) -> Array:
    steps, values, untils = decompress(data, 3).values
    memos = np.empty(len(steps), MEMO)
    memos["key"] = np.cumsum((steps.view(np.uint64) >> 1).view(np.int64) ^ -(steps & 1))
    memos["value"], memos["until"] = values, untils
    return memos


def _layout(snapshot: Snapshot) -> list[object]:
    return [getattr(part, "dtype", part) for part in snapshot]

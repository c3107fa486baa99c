"""A shard's whole state after one entry of its log."""

from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.lib.recfunctions import require_fields

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.core.engine.carryover import CARRYOVER, with_departed
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.snapshot import Snapshot
from skywatch.core.intake.records import Batch
from skywatch.formats.memos import PackedMemos, pack_memos, unpack_memos
from skywatch.formats.planes import Planes, from_planes, to_planes
from skywatch.formats.tick import Progress

FORMAT: Final = "checkpoint/2"
_EARLIER: Final = ("checkpoint/1",)  # of which only the carryover can be used
_LARGE: Final = ("aircraft", "tracks", "messages", "copies", "pages", "followed")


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
    memos: PackedMemos | None = None
    tables: dict[str, Planes] = {}  # the snapshot's `_LARGE` ones


def encode_checkpoint(checkpoint: Checkpoint) -> bytes:
    snapshot = checkpoint.snapshot
    emptied = {name: getattr(snapshot, name)[:0] for name in (*_LARGE, "memos")}
    rest, departed = checkpoint._replace(snapshot=snapshot._replace(**emptied)), snapshot.departed
    state, gone = (zstandard.compress(pack(FORMAT, part), 1) for part in (rest, departed))
    memos = pack_memos(snapshot.memos)
    tables = {name: to_planes(getattr(snapshot, name)) for name in _LARGE}
    stored = _Stored(snapshot.carryover, memoryview(state), memoryview(gone), memos, tables)
    return pack(FORMAT, stored)


def decode_checkpoint(payload: bytes) -> Checkpoint:
    stored = unpack(FORMAT, payload, _Stored)
    checkpoint = unpack(FORMAT, zstandard.decompress(stored.state), Checkpoint)
    if not stored.memos or _layout(checkpoint.snapshot) != _layout(Engine().snapshot()):
        raise FormatError("another release's engine wrote the checkpoint, and only it can run it")
    tables: dict[str, Any] = {name: from_planes(each) for name, each in stored.tables.items()}
    snapshot = checkpoint.snapshot._replace(memos=unpack_memos(stored.memos), **tables)
    return checkpoint._replace(snapshot=snapshot)


def decode_carryover(payload: bytes) -> Array:
    stored = unpack(FORMAT, payload, _Stored, _EARLIER)
    carryover: Array = require_fields(stored.carryover, CARRYOVER)
    if stored.departed is None:
        return carryover
    departed = unpack(FORMAT, zstandard.decompress(stored.departed), np.ndarray, _EARLIER)
    return with_departed(carryover, departed)


def _layout(snapshot: Snapshot) -> list[object]:
    return [getattr(part, "dtype", part) for part in snapshot]

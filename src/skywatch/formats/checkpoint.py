"""A shard's whole state after one entry of its log.

One with a prelude is stored as it grows: two plain checkpoints and then entries of the log, each
after its length.
"""

import io
import secrets
from collections.abc import Iterable, Iterator
from itertools import chain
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
from skywatch.core.engine.snapshot import Keep, Snapshot
from skywatch.core.engine.understudy import Prelude, Understudy
from skywatch.core.intake.records import Batch
from skywatch.formats.memos import PackedMemos, pack_memos, unpack_memos
from skywatch.formats.planes import Planes, from_planes, piece_starts, pieces_of
from skywatch.formats.tick import Progress, decode_tick

FORMAT: Final = "checkpoint/2"
_EARLIER: Final = ("checkpoint/1",)  # of which only the carryover can be used
_WITH_PRELUDE: Final = b"succession/1\n"
_LENGTH_BYTES: Final = 4
_BYTES_32: Final = b"\xc6"  # MessagePack's mark for bytes whose length follows in 32 bits
_LARGE: Final = {
    "aircraft": -1,
    "tracks": -1,
    "copies": -1,
    "messages": 1,
    "pages": 1,
    "followed": 1,
}
"""With their levels of compression. A Huffman code would take the first three only 3% lower."""


class Checkpoint(NamedTuple):
    tick: int  # the entry of the shard log, or 0
    progress: Progress
    snapshot: Snapshot
    owed: Batch  # input that `progress` counts as consumed, but that the next tick must be given
    prelude: Prelude | None = None  # if the next ticks are still another engine's

    def engine(self, keep: Keep) -> Engine:
        """To run the log's next entries with."""
        if self.prelude:
            return Understudy.before(self.prelude, self.snapshot, keep)
        return Engine.restore([self.snapshot], keep)


class _Stored(msgspec.Struct, frozen=True):
    """The carryover is kept apart, for releases that cannot read the rest."""

    carryover: Array = msgspec.field(name="ledger")
    state: memoryview
    departed: memoryview | None = None  # compressed; the first release kept them in the carryover
    memos: PackedMemos | None = None
    tables: dict[str, Planes] = {}  # the snapshot's `_LARGE` ones


def encode_checkpoint(checkpoint: Checkpoint) -> bytes:
    """A prelude's ticks are left to `encode_sequel`."""
    entry = io.BytesIO()
    entry.writelines(encode_in_pieces(checkpoint))
    return entry.getvalue()


def encode_in_pieces(checkpoint: Checkpoint) -> Iterable[bytes]:
    """The same bytes, made as they are taken. Fresh pages for all would cost as much again."""
    if prelude := checkpoint.prelude:
        own = checkpoint._replace(prelude=None)
        both = own, own._replace(snapshot=prelude.rehearsal)
        return [_WITH_PRELUDE, encode_sequel(map(encode_checkpoint, both))]
    snapshot = checkpoint.snapshot
    emptied = {name: getattr(snapshot, name)[:0] for name in (*_LARGE, "memos")}
    rest, departed = checkpoint._replace(snapshot=snapshot._replace(**emptied)), snapshot.departed
    state, gone = (zstandard.compress(pack(FORMAT, part), 1) for part in (rest, departed))
    memos = pack_memos(snapshot.memos)
    gap: Any = msgspec.Raw(secrets.token_bytes(16))
    fillings: list[Iterable[Any]] = [memos.pieces]
    memos, tables = PackedMemos(memos.addresses, [gap] * len(memos.pieces)), {}
    for name, level in _LARGE.items():
        table = getattr(snapshot, name)
        tables[name] = Planes(table[:0], len(table), [gap] * len(piece_starts(table)))
        fillings.append(pieces_of(table, level))
    stored = _Stored(snapshot.carryover, memoryview(state), memoryview(gone), memos, tables)
    return _filled(pack(FORMAT, stored).split(bytes(gap)), chain(*fillings))


def _filled(parts: list[bytes], fillings: Iterable[bytes]) -> Iterator[bytes]:
    """With one of these between each two parts, as MessagePack has bytes."""
    for part, filling in zip(parts[:-1], fillings, strict=True):
        yield part + _BYTES_32 + len(filling).to_bytes(4)
        yield filling
    yield parts[-1]


def encode_sequel(entries: Iterable[bytes]) -> bytes:
    return b"".join(len(entry).to_bytes(_LENGTH_BYTES) + entry for entry in entries)


def decode_checkpoint(payload: bytes) -> Checkpoint:
    if payload.startswith(_WITH_PRELUDE):
        own, rehearsal, *ticks = _pieces_of(payload)
        outcomes = [decode_tick(tick).outcome for tick in ticks]
        prelude = Prelude(decode_checkpoint(rehearsal).snapshot, outcomes)
        return decode_checkpoint(own)._replace(prelude=prelude)
    stored = unpack(FORMAT, payload, _Stored)
    checkpoint = unpack(FORMAT, zstandard.decompress(stored.state), Checkpoint)
    if not stored.memos or _layout(checkpoint.snapshot) != _layout(Engine().snapshot()):
        raise FormatError("another release's engine wrote the checkpoint, and only it can run it")
    tables: dict[str, Any] = {name: from_planes(each) for name, each in stored.tables.items()}
    snapshot = checkpoint.snapshot._replace(memos=unpack_memos(stored.memos), **tables)
    return checkpoint._replace(snapshot=snapshot)


def decode_carryover(payload: bytes) -> Array:
    if payload.startswith(_WITH_PRELUDE):
        payload = next(_pieces_of(payload))
    stored = unpack(FORMAT, payload, _Stored, _EARLIER)
    carryover: Array = require_fields(stored.carryover, CARRYOVER)
    if stored.departed is None:
        return carryover
    departed = unpack(FORMAT, zstandard.decompress(stored.departed), np.ndarray, _EARLIER)
    return with_departed(carryover, departed)


def _pieces_of(payload: bytes) -> Iterator[bytes]:
    end = len(_WITH_PRELUDE)
    while end < len(payload):
        start = end + _LENGTH_BYTES
        end = start + int.from_bytes(payload[end:start])
        yield payload[start:end]


def _layout(snapshot: Snapshot) -> list[object]:
    return [getattr(part, "dtype", part) for part in snapshot]

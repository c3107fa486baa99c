"""An entry of a reception log: what one ingest node saw in one tick, or in several if it is behind.

Each shard's records are compressed apart, so a scorer decodes only its own.
"""

from collections.abc import Callable
from typing import Final

import msgspec
import numpy as np
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array, jit
from skywatch.base.packing import pack, unpack
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import RECEPTION, UPTIME, Batch, joined
from skywatch.formats import reception_columns as columns

FORMAT: Final = "receptions/3"
_SECOND_FORMAT: Final = "receptions/2"  # the same, without the fields of `_Part` that have defaults
_FIRST_FORMAT: Final = "receptions/1"
_COUNTER_BITS: Final = 44  # five years at 100,000 a second, for each of 512 ingest nodes
_NO_UPTIMES: Final = np.zeros(0, UPTIME)
_NOTHING: Final = memoryview(b"")
_FIRST_FIELDS: Final = [
    *("id", "server_time", "clock", "body", "head"),
    *("receiver", "lag_s", "signal", "flags"),
]
_FIRST_RECEPTION: Final = np.dtype([(name, RECEPTION[name]) for name in _FIRST_FIELDS], align=True)


class Header(msgspec.Struct, frozen=True, array_like=True):
    """Every reception up to `through` is in this entry or an earlier one, unless `backlog` is set.

    An entry may also hold some that are older than `since`, or a moment newer than `through`.
    """

    since: float  # the previous entry's `through`
    through: float  # the end of a tick of its node
    first_id: int  # ids count up from this: by shard, by receiver, and then in the order sent
    count: int
    parcels: list[int] | bytes = b""  # see recording/parcels.py. Unrelated in `receptions/1`.
    backlog: bool = False  # older receptions are still to come
    roster: bytes | None = None  # see roster.py. From edition 4, about once a second.
    held_up: bytes = b""  # the receivers whose frames are overdue, on the way or on this node


class _Part(msgspec.Struct, frozen=True, array_like=True):
    receptions: memoryview
    squitters: memoryview
    stamps: memoryview = _NOTHING
    unplaced: memoryview = _NOTHING


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    header: Header
    uptimes: memoryview
    parts: list[_Part | None]  # by shard; None where a slice leaves one out


class _FirstHeader(msgspec.Struct, frozen=True, array_like=True):
    """In `receptions/1`, a field that has gone follows these."""

    since: float
    through: float
    first_id: int
    count: int
    parcels: list[int] | bytes = b""
    backlog: bool = False


class _FirstStored(msgspec.Struct, frozen=True, array_like=True):
    """In `receptions/1`, each array is its records' byte planes, compressed as one."""

    header: _FirstHeader
    uptimes: memoryview
    parts: list[memoryview]


def first_id_of(ingest: int) -> int:
    return ingest << _COUNTER_BITS


def next_parcel(last: Header) -> int:
    return last.parcels[0] if isinstance(last.parcels, list) else 0


def unrecorded_parcels(last: Header) -> list[int]:
    """Those that a log's last entry names as still waiting on its node."""
    ends = last.parcels[1:] if isinstance(last.parcels, list) else []
    return [number for run in map(range, ends[::2], ends[1::2]) for number in run]


def numbered(receptions: Array, first_id: int, shards: int = 1) -> Array:
    """The receptions in an entry's order, with their ids."""
    ordered = np.empty_like(receptions)
    _number(receptions, shard_of(receptions["head"], shards), shards, first_id, ordered)
    return ordered


@jit
def _number(receptions: Array, shard: Array, shards: int, first_id: int, ordered: Array) -> None:
    """Two counting sorts: by the receiver's lowest 16 bits, and then by shard."""
    by_receiver, by_shard = np.zeros((1 << 16) + 1, np.int32), np.zeros(shards + 1, np.int32)
    for row, reception in enumerate(receptions):
        by_receiver[(reception.receiver & 0xFFFF) + 1] += 1
        by_shard[shard[row] + 1] += 1
    for starts in (by_receiver, by_shard):
        for key in range(1, len(starts)):
            starts[key] += starts[key - 1]
    order = np.empty(len(receptions), np.uint32)
    for row, reception in enumerate(receptions):
        order[by_receiver[reception.receiver & 0xFFFF]] = row
        by_receiver[reception.receiver & 0xFFFF] += 1
    for each in order:
        place = by_shard[shard[each]]
        ordered[place], by_shard[shard[each]] = receptions[each], place + 1
        ordered[place].id = first_id + place


def encode_entry(header: Header, batch: Batch, shards: int) -> bytes:
    """The batch's receptions must be in the order of their ids. `numbered` ones take least room."""
    sharded = batch.receptions, batch.squitters, batch.unplaced
    each = zip(*(_by_shard(records, shards) for records in sharded), strict=True)
    parts: list[_Part | None] = [_compress(*records) for records in each]
    return pack(FORMAT, _Stored(header, memoryview(columns.pack_uptimes(batch.uptimes)), parts))


def decode_header(payload: bytes) -> Header:
    """Decompresses nothing."""
    header = _open(payload).header
    return header if isinstance(header, Header) else Header(*msgspec.structs.astuple(header))


def decode_uptimes(payload: bytes) -> Array:
    return _uptimes(_open(payload))


def decode_shard(payload: bytes, shard: int, shards: int) -> Batch:
    """One shard's receptions in the order of their ids, and its other frames. No uptimes."""
    return _shard(_open(payload), shard, shards)


def decode_batch(payload: bytes, shard: int = 0, shards: int = 1) -> Batch:
    """`decode_shard`, with all uptimes. By default, everything."""
    stored = _open(payload)
    return _shard(stored, shard, shards)._replace(uptimes=_uptimes(stored))


def decode_aircraft(payload: bytes, keep: Callable[[Array], Array], addresses: Array) -> Batch:
    """The records of these addresses, which `keep` picks, in the order of their ids."""
    stored = _open(payload)
    shards = np.flatnonzero(np.bincount(shard_of(addresses, len(stored.parts))))
    batch = joined(_expand(stored.parts[shard]).only(keep) for shard in shards.tolist())
    return _by_id(batch._replace(uptimes=_uptimes(stored)))


def slice_of(payload: bytes, shard: int, shards: int) -> bytes:
    """A payload that decodes like the entry, but only for this shard. Decompresses nothing."""
    stored = _open(payload)
    if isinstance(stored, _FirstStored) or len(stored.parts) != shards:
        return payload
    parts = [part if each == shard else None for each, part in enumerate(stored.parts)]
    return pack(FORMAT, _Stored(stored.header, stored.uptimes, parts))


def _uptimes(stored: _Stored | _FirstStored) -> Array:
    if isinstance(stored, _FirstStored):
        return _expand_first(stored.uptimes, UPTIME)
    return columns.unpack_uptimes(stored.uptimes)


def _shard(stored: _Stored | _FirstStored, shard: int, shards: int) -> Batch:
    if len(stored.parts) == shards:
        return _expand(stored.parts[shard])
    batch = joined(map(_expand, stored.parts))
    return _by_id(batch.only(lambda own: shard_of(own, shards) == shard) if shards > 1 else batch)


def _by_shard(records: Array, shards: int) -> list[Array]:
    if shards == 1:
        return [records]
    shard = shard_of(records["head"], shards)
    if np.any(shard[1:] < shard[:-1]):
        order = np.argsort(shard.astype(np.uint16), kind="stable")
        records, shard = records.take(order), shard[order]
    return np.split(records, shard.searchsorted(np.arange(1, shards, dtype=shard.dtype)))


def _by_id(batch: Batch) -> Batch:
    ids = batch.receptions["id"]
    if not np.any(ids[1:] < ids[:-1]):  # as in a numbered entry
        return batch
    return batch._replace(receptions=batch.receptions.take(np.argsort(ids, kind="stable")))


def _open(payload: bytes) -> _Stored | _FirstStored:
    if _is_in(_FIRST_FORMAT, payload):
        return unpack(_FIRST_FORMAT, payload, _FirstStored)
    return unpack(_SECOND_FORMAT if _is_in(_SECOND_FORMAT, payload) else FORMAT, payload, _Stored)


def _is_in(form: str, payload: bytes) -> bool:
    return payload[: len(form) + 1] == f"{form}\n".encode()


def _compress(receptions: Array, squitters: Array, unplaced: Array) -> _Part:
    return _Part(
        memoryview(columns.pack_receptions(receptions)),
        memoryview(columns.pack_squitters(squitters)),
        memoryview(columns.pack_stamps(receptions)),
        memoryview(columns.pack_receptions(unplaced)) if len(unplaced) else _NOTHING,
    )


def _expand(part: _Part | memoryview | None) -> Batch:
    if part is None:
        raise FormatError("this slice of a reception entry is for another shard")
    if isinstance(part, memoryview):
        old = _expand_first(part, _FIRST_RECEPTION)
        receptions = np.zeros(len(old), RECEPTION)
        receptions[_FIRST_FIELDS] = old
        return Batch(receptions, _NO_UPTIMES)
    receptions = columns.unpack_receptions(part.receptions)
    if part.stamps:
        columns.unpack_stamps(part.stamps, receptions)
    batch = Batch(receptions, _NO_UPTIMES, columns.unpack_squitters(part.squitters))
    if part.unplaced:
        return batch._replace(unplaced=columns.unpack_receptions(part.unplaced))
    return batch


def _expand_first(part: memoryview, dtype: np.dtype[np.void]) -> Array:
    try:
        planes = np.frombuffer(zstandard.decompress(part), np.uint8).reshape(dtype.itemsize, -1)
    except (zstandard.ZstdError, ValueError) as error:
        raise FormatError(f"damaged {_FIRST_FORMAT}: {error}") from error
    return planes.T.copy().reshape(-1).view(dtype)

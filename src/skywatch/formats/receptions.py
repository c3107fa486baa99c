"""An entry of a reception log: what one ingest node saw in one tick, or in several if it is behind.

Each shard's receptions are compressed apart, so a scorer decodes only its own.
"""

from collections.abc import Callable
from typing import Final

import msgspec
import numpy as np
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.records import join
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import RECEPTION, UPTIME, Batch

FORMAT: Final = "receptions/1"
_COUNTER_BITS: Final = 44  # five years at 100,000 a second, for each of 512 ingest nodes


class Header(msgspec.Struct, frozen=True, array_like=True):
    """The entry holds all of this log's receptions with `since < server_time <= through`."""

    since: float  # the previous entry's `through`
    through: float  # a multiple of TICK_S
    first_id: int  # ids count up from this, by receiver and then in the order sent
    count: int
    relayed: bytes = b""  # how much of each `skywatch feed` spool the log holds; see relays.py
    thawing: bool = False  # the node was frozen, and its next entry may hold receptions as old
    marks_young: bool = False  # every machine is known to heed the YOUNG flag


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    header: Header
    uptimes: memoryview
    parts: list[memoryview | None]  # by shard; None where a slice leaves one out


def first_id_of(ingest: int) -> int:
    return ingest << _COUNTER_BITS


def numbered(receptions: Array, first_id: int) -> Array:
    """The receptions in an entry's order, with their ids."""
    ordered = receptions.take(np.argsort(receptions["receiver"], kind="stable"))
    ordered["id"] = np.arange(first_id, first_id + len(ordered))
    return ordered


def encode_entry(header: Header, batch: Batch, shards: int) -> bytes:
    """The batch's receptions must be `numbered`."""
    shard = shard_of(batch.receptions["head"], shards)
    parts = [_squeeze(batch.receptions.compress(shard == each)) for each in range(shards)]
    return pack(FORMAT, _Stored(header, _squeeze(batch.uptimes), list(parts)))


def decode_header(payload: bytes) -> Header:
    """Decompresses nothing."""
    return unpack(FORMAT, payload, _Stored).header


def decode_batch(payload: bytes, shard: int = 0, shards: int = 1) -> Batch:
    """One shard's receptions in the order of their ids, and all uptimes. By default, everything."""
    stored = unpack(FORMAT, payload, _Stored)
    if len(stored.parts) == shards:
        return Batch(_expand(stored.parts[shard], RECEPTION), _expand(stored.uptimes, UPTIME))
    return decode_aircraft(payload, lambda addresses: shard_of(addresses, shards) == shard)


def decode_aircraft(payload: bytes, keep: Callable[[Array], Array] | None) -> Batch:
    """The receptions of the addresses that `keep` picks, or of all, in the order of their ids."""
    parts, uptimes = decode_parts(payload)
    receptions = join(parts)
    if keep:
        receptions = receptions.compress(keep(receptions["head"] & 0xFFFFFF))
    return Batch(receptions.take(np.argsort(receptions["id"], kind="stable")), uptimes)


def decode_parts(payload: bytes) -> tuple[list[Array], Array]:
    """Each shard's receptions, and the uptimes."""
    stored = unpack(FORMAT, payload, _Stored)
    return [_expand(part, RECEPTION) for part in stored.parts], _expand(stored.uptimes, UPTIME)


def slices(payload: bytes) -> list[bytes]:
    """For each shard, a payload that decodes like the entry, but only for that shard."""
    stored = unpack(FORMAT, payload, _Stored)
    shards = range(len(stored.parts))
    kept = ([stored.parts[each] if each == shard else None for each in shards] for shard in shards)
    return [pack(FORMAT, _Stored(stored.header, stored.uptimes, parts)) for parts in kept]


def _squeeze(records: Array) -> memoryview:
    """Every record's first byte, then every second byte, and so on: like bytes compress well."""
    planes = records.view(np.uint8).reshape(-1, records.itemsize).T
    return memoryview(zstandard.compress(planes.tobytes(), 1))


def _expand(part: memoryview | None, dtype: np.dtype[np.void]) -> Array:
    if part is None:
        raise FormatError("this slice of a reception entry is for another shard")
    try:
        planes = np.frombuffer(zstandard.decompress(part), np.uint8).reshape(dtype.itemsize, -1)
    except (zstandard.ZstdError, ValueError) as error:
        raise FormatError(f"damaged {FORMAT}: {error}") from error
    return planes.T.copy().reshape(-1).view(dtype)

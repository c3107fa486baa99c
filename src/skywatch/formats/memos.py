"""The engine's memos, as a checkpoint stores them. After ten minutes they are its largest part.

Their table is nearly in order of hash, so the steps between hashes are short. Few aircraft have
any, so an address is stored as its place in a list of those.
"""

from typing import Final

import msgspec
import numpy as np

from skywatch.base.cache import lined_zeros
from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.sequencing.identity.memos import MEMO, addresses_of
from skywatch.formats.columns import Columns, compress, decompress

PIECE_ROWS: Final = 1 << 16
_ADDRESS_BITS: Final = 24  # the top of a key
_HASH_BITS: Final = 64 - _ADDRESS_BITS
_PLAIN: Final = ("check", "value", "until")


class PackedMemos(msgspec.Struct, frozen=True, array_like=True):
    addresses: Array
    pieces: list[memoryview]


def pack_memos(memos: Array) -> PackedMemos:
    pieces = [memos[start : start + PIECE_ROWS] for start in range(0, len(memos), PIECE_ROWS)]
    has_any = lined_zeros((1 << _ADDRESS_BITS if pieces else 0,), bool, sparse=True)
    for piece in pieces:
        has_any[addresses_of(piece)] = True
    addresses, places = np.flatnonzero(has_any), lined_zeros(has_any.shape, np.int32, sparse=True)
    places[addresses] = np.arange(len(addresses))
    return PackedMemos(addresses, [memoryview(_pack_piece(piece, places)) for piece in pieces])


def unpack_memos(packed: PackedMemos) -> Array:
    return join([_unpack_piece(piece, packed.addresses) for piece in packed.pieces], MEMO)


def _pack_piece(memos: Array, places: Array) -> bytes:
    steps = np.diff(memos["key"] & (1 << _HASH_BITS) - 1, prepend=0)
    columns = steps << 1 ^ steps >> 63, places[addresses_of(memos)], *map(memos.__getitem__, _PLAIN)
    return compress(Columns(np.array(columns, np.int64), np.full(len(columns), len(memos))))


def _unpack_piece(data: memoryview, addresses: Array) -> Array:
    steps, places, *plain = decompress(data, 2 + len(_PLAIN)).values
    memos = np.empty(len(steps), MEMO)
    memos["key"] = addresses[places] << _HASH_BITS | np.cumsum(steps >> 1 ^ -(steps & 1))
    for name, column in zip(_PLAIN, plain, strict=True):
        memos[name] = column
    return memos

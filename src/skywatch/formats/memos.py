"""The engine's memos, as a checkpoint stores them. After ten minutes they are its largest part.

Their table is nearly in order of hash, so the steps between hashes are short. Few aircraft have
any, so an address is stored as its place in a list of those.
"""

from typing import Final

import msgspec
import numpy as np

from skywatch.base.cache import lined_zeros
from skywatch.base.jit import Array, kernel
from skywatch.base.records import join
from skywatch.core.engine.sequencing.identity.memos import MEMO
from skywatch.formats.columns import Columns, compress, decompress

PIECE_ROWS: Final = 1 << 16
_ADDRESS_BITS: Final = 24  # the top of a key
_HASH_BITS: Final = 64 - _ADDRESS_BITS
_PLAIN: Final = ("check", "value", "until")


class PackedMemos(msgspec.Struct, frozen=True, array_like=True):
    addresses: Array
    pieces: list[memoryview]


def pack_memos(memos: Array) -> PackedMemos:
    places = lined_zeros((1 << _ADDRESS_BITS,), np.int32, sparse=True)
    addresses = lined_zeros((len(memos),), np.int64, sparse=True)
    count, pieces = 0, []
    for start in range(0, len(memos), PIECE_ROWS):
        piece = memos[start : start + PIECE_ROWS]
        values = np.empty((2 + len(_PLAIN), len(piece)), np.int64)
        count = _to_columns(piece, places, addresses, count, values)
        pieces.append(memoryview(compress(Columns(values, np.full(len(values), len(piece))))))
    return PackedMemos(addresses[:count].copy(), pieces)


def unpack_memos(packed: PackedMemos) -> Array:
    return join([_unpack_piece(piece, packed.addresses) for piece in packed.pieces], MEMO)


@kernel
def _to_columns(memos: Array, places: Array, addresses: Array, count: int, values: Array) -> int:
    """Returns the new count of `addresses`. `places` has each one's place there, plus one."""
    before = 0
    for row, memo in enumerate(memos):
        address, hashed = memo.key >> _HASH_BITS & 0xFFFFFF, memo.key & (1 << _HASH_BITS) - 1
        if not places[address]:
            addresses[count], count = address, count + 1
            places[address] = count
        step, before = hashed - before, hashed
        values[0, row], values[1, row] = step << 1 ^ step >> 63, places[address] - 1
        values[2, row], values[3, row], values[4, row] = memo.check, memo.value, memo.until
    return count


def _unpack_piece(data: memoryview, addresses: Array) -> Array:
    steps, places, *plain = decompress(data, 2 + len(_PLAIN)).values
    memos = np.empty(len(steps), MEMO)
    memos["key"] = addresses[places] << _HASH_BITS | np.cumsum(steps >> 1 ^ -(steps & 1))
    for name, column in zip(_PLAIN, plain, strict=True):
        memos[name] = column
    return memos

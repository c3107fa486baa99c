import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base.errors import FormatError
from skywatch.base.packing import pack, unpack
from skywatch.core.engine.sequencing.identity.memos import MEMO
from skywatch.formats.memos import PIECE_ROWS, pack_memos, unpack_memos
from skywatch.formats.planes import PIECE_BYTES, Planes, from_planes, to_planes

PADDED = np.dtype([("flag", "u1"), ("sums", "f8", (2, 3)), ("count", "i2")], align=True)


def noise(count, dtype):
    return np.frombuffer(bytearray(np.random.default_rng(0).bytes(count * dtype.itemsize)), dtype)


@pytest.mark.parametrize("count", [0, 1, 65, PIECE_BYTES // 20])
def test_a_table_comes_back_whole(count):
    table = noise(count, PADDED)
    stored = unpack("table", pack("table", to_planes(table)), Planes)
    assert pack("rows", from_planes(stored)) == pack("rows", table)


def test_a_damaged_table_is_refused():
    stored = to_planes(noise(100, PADDED))
    for damage in ({"rows": 99}, {"rows": 101}, {"pieces": [stored.pieces[0][:-5]]}):
        with pytest.raises(FormatError):
            from_planes(replace(stored, **damage))


@pytest.mark.parametrize("count", [0, 1, PIECE_ROWS + 1])
def test_memos_of_any_address_come_back_in_any_order(count):
    memos = noise(count, MEMO)
    assert np.array_equal(unpack_memos(pack_memos(memos)), memos)

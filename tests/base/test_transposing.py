import numpy as np
import pytest

from skywatch.base.transposing import transpose, transposed

SIDES = 0, 1, 15, 16, 17, 63, 64, 65, 200


@pytest.mark.parametrize("height", SIDES)
@pytest.mark.parametrize("width", SIDES)
def test_any_shape_is_turned_with_nothing_written_outside(height, width):
    rows = np.random.default_rng(0).integers(1, 256, (height, width), np.uint8)
    room = np.zeros((width + 2, height), np.uint8)
    transpose(rows, room[1:-1])
    assert np.array_equal(room[1:-1], rows.T)
    assert not room[[0, -1]].any()


def test_rows_may_have_gaps_or_be_read_only():
    rows = np.frombuffer(np.random.default_rng(0).bytes(4000), np.uint8).reshape(40, 100)
    assert np.array_equal(transposed(rows), rows.T)
    assert np.array_equal(transposed(rows[::2, 3:]), rows[::2, 3:].T)

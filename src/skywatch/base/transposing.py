"""Turns rows of bytes into columns, a tile at a time. NumPy would move each byte by itself."""

from typing import Any, Final

import numpy as np
from llvmlite import ir
from numba import config, extending, types

from skywatch.base.jit import Array, inner, kernel

_TILE: Final = 16  # bytes each way
_BLOCK: Final = 64  # so that a line of the cache is used whole, on both sides
_COMPILED = not config.DISABLE_JIT


def transposed(rows: Array) -> Array:
    columns = np.empty(rows.shape[::-1], np.uint8)
    transpose(rows, columns)
    return columns


def transpose(rows: Array, columns: Array) -> None:
    """Both hold uint8s, and `columns` has no gaps."""
    if _COMPILED and min(rows.shape) >= _TILE and columns.shape == rows.shape[::-1]:
        _transpose(np.require(rows, requirements=["C", "W"]), columns)
    else:
        columns[:] = rows.T


@kernel
def _transpose(rows: Array, columns: Array) -> None:
    for top in range(0, len(rows), _BLOCK):
        for left in range(0, len(columns), _BLOCK):
            _transpose_block(rows, columns, top, left)


@inner
def _transpose_block(rows: Array, columns: Array, top: int, left: int) -> None:
    """A tile that would cross an edge moves back, and overlaps the one before."""
    for row in range(top, min(top + _BLOCK, len(rows)), _TILE):
        for column in range(left, min(left + _BLOCK, len(columns)), _TILE):
            corner = min(row, len(rows) - _TILE), min(column, len(columns) - _TILE)
            _transpose_tile(rows[corner[0]], corner[1], columns[corner[1]], corner[0])


@extending.intrinsic  # type: ignore[untyped-decorator]
def _transpose_tile(_context: Any, row: Any, left: Any, column: Any, top: Any) -> Any:
    """It reads on into the rows after this one, and writes on into the columns after that."""

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        vector, half = ir.VectorType(ir.IntType(8), _TILE), _TILE // 2

        def addresses(first: Any, start: Any) -> list[Any]:
            line = context.make_array(row)(context, builder, first)
            steps = (builder.mul(line.nitems, start.type(count)) for count in range(_TILE))
            places = (builder.gep(line.data, [builder.add(start, step)]) for step in steps)
            return [builder.bitcast(place, vector.as_pointer()) for place in places]

        def interleaved(one: Any, two: Any, start: int) -> Any:
            picks = [start + place // 2 + place % 2 * _TILE for place in range(_TILE)]
            return builder.shuffle_vector(one, two, ir.VectorType(ir.IntType(32), _TILE)(picks))

        lines = [builder.load(address, align=1) for address in addresses(*arguments[:2])]
        for _ in range(half.bit_length()):
            pairs = zip(lines[:half], lines[half:], strict=True)
            lines = [interleaved(*pair, start) for pair in pairs for start in (0, half)]
        for line, address in zip(lines, addresses(*arguments[2:]), strict=True):
            builder.store(line, address, align=1)

    return types.void(types.uint8[::1], types.int64, types.uint8[::1], types.int64), generate

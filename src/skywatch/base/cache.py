"""The processor's cache: rows that fill its lines, and fetching them before they are needed.

Neither changes a result. A line that is not in the cache costs as much as a hundred instructions.
"""

import math
import mmap
from contextlib import suppress
from typing import Any

import numpy as np
from llvmlite import ir
from numba import config, extending, types
from numpy.typing import DTypeLike

from skywatch.base.jit import Array, Record, inner

LINE = 64
_HUGE_PAGE = 2 << 20
_COMPILED = not config.DISABLE_JIT


def lined_zeros(shape: tuple[int, ...], dtype: DTypeLike, *, sparse: bool = False) -> Array:
    """Like `np.zeros`, but it starts at the start of a line, and untouched pages cost nothing.

    Unless it is to stay `sparse`, a large one gets huge pages.
    """
    size = math.prod(shape) * np.dtype(dtype).itemsize + LINE
    spare = -size % _HUGE_PAGE if size > _HUGE_PAGE else 0  # Linux aligns only whole ones
    room = mmap.mmap(-1, size + spare, mmap.MAP_PRIVATE)
    if not sparse:
        with suppress(OSError):  # the kernel has none
            room.madvise(mmap.MADV_HUGEPAGE)
    return np.ndarray(shape, dtype, room)


def offset_of(dtype: Any, field: str) -> int:
    return int(dtype.fields[field][1])


@inner
def prefetch(record: Record, start: int, end: int) -> None:
    """These bytes, counted from the start of a record or array. They may run on past its end."""
    if _COMPILED:
        for offset in range(start, end, LINE):
            _prefetch_line(record, offset)
        if end > start + 1:  # unless they start on a line, they may end on one more
            _prefetch_line(record, end - 1)


@extending.intrinsic  # type: ignore[untyped-decorator]
def _prefetch_line(_context: Any, record: Any, offset: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        byte, word = ir.IntType(8).as_pointer(), ir.IntType(32)
        kind = ir.FunctionType(ir.VoidType(), [byte, word, word, word])
        start = arguments[0]
        if isinstance(record, types.Array):
            start = context.make_array(record)(context, builder, start).data
        address = builder.gep(builder.bitcast(start, byte), [arguments[1]])
        hint = builder.module.declare_intrinsic("llvm.prefetch", [byte], kind)
        builder.call(hint, [address, word(0), word(3), word(1)])  # to read, soon, as data

    return types.void(record, types.int64), generate

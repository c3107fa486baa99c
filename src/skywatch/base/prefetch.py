"""Asks the processor for memory before it is needed. This never changes a result."""

from typing import Any

from llvmlite import ir
from numba import extending, types

from skywatch.base.jit import Record, inner

LINE = 64


@inner
def prefetch(record: Record, start: int, end: int) -> None:
    """These bytes, counted from the start of a record. They may run on past its end."""
    for offset in range(start, end + LINE - 1, LINE):
        _prefetch_line(record, min(offset, end - 1))


@extending.intrinsic  # type: ignore[untyped-decorator]
def _prefetch_line(_context: Any, record: Any, offset: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        byte, word = ir.IntType(8).as_pointer(), ir.IntType(32)
        kind = ir.FunctionType(ir.VoidType(), [byte, word, word, word])
        address = builder.gep(builder.bitcast(arguments[0], byte), [arguments[1]])
        hint = builder.module.declare_intrinsic("llvm.prefetch", [byte], kind)
        builder.call(hint, [address, word(0), word(3), word(1)])  # to read, soon, as data

    return types.void(record, types.int64), generate

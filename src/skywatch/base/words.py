"""Eight bytes of an array as one integer, in one instruction, wherever they start.

Nothing checks that they lie within the array.
"""

from typing import Any

from llvmlite import ir
from numba import config, extending, types

from skywatch.base.jit import Array, inner

_COMPILED = not config.DISABLE_JIT
_WORD = ir.IntType(64)


@inner
def word_at(data: Array, at: int) -> int:
    """Returns them big-endian, and signed."""
    if _COMPILED:
        word: int = _load(data, at)
        return word
    return int.from_bytes(data[at : at + 8].tobytes(), signed=True)


@inner
def put_word(data: Array, at: int, word: int) -> None:
    if _COMPILED:
        _store(data, at, word)
    else:
        for place in range(8):
            data[at + place] = word >> 56 - 8 * place & 0xFF


@extending.intrinsic  # type: ignore[untyped-decorator]
def _load(_context: Any, data: Any, at: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.bswap(builder.load(_address(context, builder, data, arguments), align=1))

    return types.int64(data, types.int64), generate


@extending.intrinsic  # type: ignore[untyped-decorator]
def _store(_context: Any, data: Any, at: Any, word: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        builder.store(builder.bswap(arguments[2]), _address(context, builder, data, arguments), 1)

    return types.void(data, types.int64, types.int64), generate


def _address(context: Any, builder: Any, data: Any, arguments: Any) -> Any:
    assert data.dtype == types.uint8 and data.layout == "C"
    start = context.make_array(data)(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(start, [arguments[1]]), _WORD.as_pointer())

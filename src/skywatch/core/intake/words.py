"""Eight bytes at once, at any place in an array. Only compiled code can call these."""

from typing import Any

from llvmlite import ir
from numba import extending, types

_WORD = ir.IntType(64)
_BYTES = ir.VectorType(ir.IntType(8), 8)


@extending.intrinsic  # type: ignore[untyped-decorator]
def word_at(_context: Any, data: Any, at: Any) -> Any:
    """The first byte is the lowest."""

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.load(_address(context, builder, data, *arguments), align=1)

    return types.int64(data, types.int64), generate


@extending.intrinsic  # type: ignore[untyped-decorator]
def put_word(_context: Any, data: Any, at: Any, word: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _address(context, builder, data, *arguments[:2]), align=1)

    return types.void(data, types.int64, types.int64), generate


@extending.intrinsic  # type: ignore[untyped-decorator]
def reversed_bytes(_context: Any, word: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.bswap(arguments[0])

    return types.int64(types.int64), generate


@extending.intrinsic  # type: ignore[untyped-decorator]
def share_a_byte(_context: Any, one: Any, other: Any) -> Any:
    """At the same place."""

    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        equal = builder.icmp_unsigned("==", *(builder.bitcast(each, _BYTES) for each in arguments))
        return builder.icmp_unsigned("!=", builder.bitcast(equal, ir.IntType(8)), ir.IntType(8)(0))

    return types.boolean(types.int64, types.int64), generate


def _address(context: Any, builder: Any, kind: Any, data: Any, at: Any) -> Any:
    start = context.make_array(kind)(context, builder, data).data
    return builder.bitcast(builder.gep(start, [at]), _WORD.as_pointer())

"""The one encoding of stored values: MessagePack with NumPy arrays, under a named format.

Arrays carry their dtype, so stored bytes describe themselves. Equal values give equal bytes.
"""

import functools
from collections.abc import Hashable
from typing import Any, TypeVar, cast

import msgspec
import numpy as np
import xxhash
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import NDArray

from skywatch.base.errors import FormatError

_T = TypeVar("_T")
_Described = str | list[Any]
_NOTHING = memoryview(b"")


def pack(form: str, value: object) -> bytes:
    """Encode a struct, dataclass, named tuple or dict. `form` is like "tick/1"."""
    return form.encode() + b"\n" + _ENCODER.encode(value)


def unpack(form: str, data: bytes, kind: type[_T], earlier: tuple[str, ...] = ()) -> _T:
    """Decode what `pack` wrote. Arrays are aligned, writable copies.

    `earlier` names other formats that `kind` can read too.
    """
    found = bytes(data[:32]).partition(b"\n")[0]
    if found.decode("latin-1") not in (form, *earlier):
        raise FormatError(f"expected format {form}, found {found!r}")
    try:
        value: _T = _decoder(cast(Hashable, kind)).decode(memoryview(data)[len(found) + 1 :])
    except (msgspec.DecodeError, ValueError, TypeError) as error:
        raise FormatError(f"damaged {form}: {error}") from error
    return value


def digest(value: object) -> bytes:
    """Of anything that `pack` takes, at the speed of memory. It is no defence against a forger."""
    return xxhash.xxh3_128_digest(_DIGESTER.encode(value))


@functools.cache
def _describe(dtype: np.dtype[Any]) -> tuple[bytes, NDArray[np.uint8] | None]:
    """Also its `bytes_in_fields`, if it has padding."""
    description = msgspec.msgpack.encode([dtype_to_descr(dtype), dtype.isalignedstruct])
    return description, None if (in_fields := bytes_in_fields(dtype)).all() else in_fields


@functools.lru_cache(maxsize=256)
def _dtype(description: bytes) -> np.dtype[Any]:
    descr, aligned = msgspec.msgpack.decode(description)
    dtype = descr_to_dtype(_tupled(descr))
    return _aligned(dtype) if aligned else dtype


def _tupled(descr: _Described) -> Any:
    if isinstance(descr, str):
        return descr
    return [(name, _tupled(inner), *map(tuple, shape)) for name, inner, *shape in descr]


def _aligned(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Restore the flag that `descr` drops. Numba would compile afresh for a dtype without it."""
    if dtype.subdtype:
        return np.dtype((_aligned(dtype.subdtype[0]), dtype.subdtype[1]))
    if not dtype.names:
        return dtype
    return np.dtype([(name, _aligned(dtype[name])) for name in dtype.names], align=True)


def _encode_array(value: object) -> tuple[bytes, tuple[int, ...], memoryview]:
    if not isinstance(value, np.ndarray):
        raise NotImplementedError(f"cannot pack {type(value)}")
    description, in_fields = _describe(value.dtype)
    if not value.size:
        return description, value.shape, _NOTHING
    rows = np.ascontiguousarray(value).reshape(-1, 1).view(np.uint8)
    if in_fields is not None:
        rows = rows & in_fields
    return description, value.shape, rows.reshape(-1).data


def _digest_array(value: object) -> object:
    description, shape, data = _encode_array(value)
    return description, shape, xxhash.xxh3_128_digest(data)


@functools.cache
def bytes_in_fields(dtype: np.dtype[Any]) -> NDArray[np.uint8]:
    """A mask of the bytes that are not padding, where NumPy leaves whatever was in memory."""
    mask = np.full(dtype.itemsize, 0 if dtype.fields else 0xFF, np.uint8)
    for field, offset, *_ in (dtype.fields or {}).values():
        mask[offset : offset + field.itemsize] = np.resize(
            bytes_in_fields(field.base), field.itemsize
        )
    return mask


def _decode_array(_kind: type, value: Any) -> object:
    description, shape, data = value
    return np.frombuffer(data, np.uint8).copy().view(_dtype(description)).reshape(shape)


@functools.cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind, dec_hook=_decode_array)


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_array)
_DIGESTER = msgspec.msgpack.Encoder(enc_hook=_digest_array)

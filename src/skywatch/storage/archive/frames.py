"""Messages as Arrow columns of 14 bytes, and back."""

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.core.intake.frames import frame_bytes


def frame_column(records: Array) -> pa.Array:
    data = pa.py_buffer(frame_bytes(records["head"], records["body"]))
    return pa.FixedSizeBinaryArray.from_buffers(pa.binary(14), len(records), [None, data])


def addresses_of(column: pa.ChunkedArray) -> Array:
    frames = column.combine_chunks()
    if pa.types.is_dictionary(frames.type):
        indices: Array = frames.indices.to_numpy()
        return addresses_of(pa.chunked_array([frames.dictionary])).take(indices)
    return heads_and_bodies(column)[0] & 0xFFFFFF


def heads_and_bodies(column: pa.ChunkedArray) -> tuple[Array, Array]:
    frames = column.combine_chunks()
    if pa.types.is_dictionary(frames.type):
        heads, bodies = heads_and_bodies(pa.chunked_array([frames.dictionary]))
        return heads[frames.indices.to_numpy()], bodies[frames.indices.to_numpy()]
    fixed = frames.cast(pa.binary(14))
    data = np.frombuffer(fixed.buffers()[1] or b"", np.uint8)[14 * fixed.offset :]
    data = data[: 14 * len(fixed)].reshape(-1, 14)
    return data[:, :4].copy().view(">u4")[:, 0], data[:, 3:11].copy().view(">u8")[:, 0] << 8 >> 8

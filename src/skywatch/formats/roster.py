"""What an ingest node's log says of its receivers, so that shards can tell whose frames they lack.

Both the roster and the set of those that are held up have a byte for each row of the registry.
"""

import functools
from enum import IntEnum

import numpy as np

from skywatch.base.compression import compress, decompress
from skywatch.base.jit import Array


class Feeding(IntEnum):
    """How a receiver feeds one node."""

    NOT = 0
    SPARE = 1  # it is sending, and another node's log has its copies
    IDLE = 2  # it is connected, and has sent nothing live just now
    LIVE = 3


def encode_rows(values: Array) -> bytes:
    """Equal values give equal bytes, however many zeros follow. Those are empty if all are zero."""
    rows = values.astype(np.uint8).tobytes().rstrip(b"\0")
    return compress(rows) if rows else b""


@functools.lru_cache(maxsize=128)  # a roster serves several ticks
def decode_rows(encoded: bytes, count: int) -> Array:
    """The first so many."""
    rows = decompress(encoded) if encoded else b""
    return np.frombuffer(rows[:count].ljust(count, b"\0"), np.uint8)

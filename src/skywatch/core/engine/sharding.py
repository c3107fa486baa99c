"""Which shard judges an aircraft."""

import numpy as np

from skywatch.base.jit import Array


def shard_of(addresses: Array, shards: int) -> Array:
    """Takes addresses or `head` words. Hashed, since fleets own runs of addresses."""
    mixed = (addresses.astype(np.uint32) & 0xFFFFFF) * np.uint32(0x9E3779B1)
    return (mixed >> 16) * np.uint32(shards) >> 16

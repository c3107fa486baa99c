"""When a copy was sent, as closely as tracking needs it for every copy of a tick.

A large network's feeds do not fit the processor's cache, but their delays alone do.
"""

import numpy as np

from skywatch.base.jit import Array, Record, inner


def delays_of(feeds: Array) -> Array:
    """By receiver. That of one which is set aside is infinite."""
    return np.where(feeds["set_aside"], np.float32(np.inf), feeds["delay_s"])


@inner
def sent_at(copy: Record, delays: Array) -> float:
    """Minus infinity if its receiver is unknown, or is set aside."""
    delay_s = delays[copy.receiver] if copy.receiver < len(delays) else np.inf
    return float(copy.server_time - copy.lag_s - delay_s)

"""Tells a queue on the way to this node from a few slow feeders, before verdicts are overdue.

The node is then healthy and has read all that came, so only receivers' counters show it.
"""

import math

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED

_LATE = CLOCKED | BACKLOG
_FEWEST, _SHARE = 3, 0.25  # of the receivers just heard. TCP shares a narrow link very unevenly.


class Congestion:
    def __init__(self) -> None:
        self.lasted_s = 0.0  # 0 while there is none
        self._flags: Array = np.zeros(0, np.uint8)  # of each receiver's last copy
        self._heard: Array = np.zeros(0)  # when that came
        self._since = math.inf

    def note(self, receptions: Array, now: float) -> None:
        """Call it with each tick's. `now` is a clock that never steps."""
        receivers = receptions["receiver"].astype(np.intp)
        if (more := int(receivers.max(initial=-1)) + 1 - len(self._heard)) > 0:
            self._flags = np.pad(self._flags, (0, more))
            self._heard = np.pad(self._heard, (0, more), constant_values=-math.inf)
        self._flags[receivers], self._heard[receivers] = receptions["flags"], now
        flags = self._flags[self._heard > now - LIVE_S]
        late = np.count_nonzero(flags & _LATE == _LATE)
        is_congested = late >= _FEWEST and late > _SHARE * len(flags)
        self._since = min(self._since, now - LIVE_S) if is_congested else math.inf
        self.lasted_s = max(now - self._since, 0.0)

"""Tells a queue on the way to this node from a few slow feeders, before verdicts are overdue.

The node is then healthy and has read all that came, so only receivers' counters show it. For those
with none, our kernel shows it by holding packets until one that was dropped is sent again, or
else their flow collapses.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED
from skywatch.live.ingest.connections.connection import DEAD_S, Connection, Sweep

TAIL_S: Final = 5.0
"""A queue drains unevenly, so it counts for this much longer while any feeder is still late."""

_LATE = CLOCKED | BACKLOG
_FEWEST, _SHARE = 3, 0.25  # of the receivers just heard. TCP shares a narrow link very unevenly.
_HOLE_S = 1.0  # a path that only loses a packet now and then has resent it by then
_NOBODY = np.zeros(0, np.intp)


class Congestion:
    def __init__(self) -> None:
        self.lasted_s = 0.0  # 0 while there is none
        self.late: Array = np.zeros(0, bool)  # by receiver, even while they are too few for that
        self._flags: Array = np.zeros(0, np.uint8)  # of each receiver's last copy
        self._heard: Array = np.zeros(0)  # when that came
        self._since, self._shown_at = math.inf, -math.inf
        self._holes: dict[Connection, float] = {}  # since when each has had one

    def note(
        self, receptions: Array, now: float, sweep: Sweep | None = None, thinned: Array = _NOBODY
    ) -> None:
        """Call it with each tick's. `now` is a clock that never steps.

        The `thinned` receivers are sending far less than usual.
        """
        while (more := _note_heard(receptions, float(now), self._flags, self._heard)) > 0:
            self._flags = np.pad(self._flags, (0, more))
            self._heard = np.pad(self._heard, (0, more), constant_values=-math.inf)
        is_heard, is_held_up = self._heard > now - LIVE_S, np.zeros(len(self._heard), bool)
        is_held_up[self._held_up(sweep, now) if sweep else []] = True
        thinned = thinned[thinned < len(self._heard)]
        is_held_up[thinned[self._flags[thinned] & CLOCKED == 0]] = True
        self.late = is_held_up | (is_heard & (self._flags & _LATE == _LATE))
        late = np.count_nonzero(self.late)
        if late >= _FEWEST and late > _SHARE * np.count_nonzero(is_heard | is_held_up):
            self._shown_at = now
        is_congested = late > 0 and now < self._shown_at + TAIL_S
        self._since = min(self._since, now - LIVE_S) if is_congested else math.inf
        self.lasted_s = max(now - self._since, 0.0)

    def were_late(self, receivers: Array) -> Array:
        """Whether the last copy of each was, however long ago."""
        return np.asarray(np.append(self._flags, 0).take(receivers, mode="clip") & _LATE == _LATE)

    def _held_up(self, sweep: Sweep, now: float) -> list[int]:
        """Receivers with no counter. Asking costs a system call, so those just read are spared."""
        is_doubted = (self._flags & CLOCKED == 0) & (self._heard < now) & np.isfinite(self._heard)
        places = np.flatnonzero(np.append(is_doubted, False).take(sweep.receivers, mode="clip"))
        unread = np.setdiff1d(places, np.flatnonzero(sweep.reads.sizes > 0), assume_unique=True)
        asked = {*self._holes, *(sweep.plain[place] for place in unread.tolist())}
        self._holes = {c: self._holes.get(c, now) for c in asked if not c.closed and c.has_hole}
        lasting = (each for each, since in self._holes.items() if since <= now - _HOLE_S)
        held_up = (int(each.sender) for each in lasting if each.unheard_s < DEAD_S)
        return [row for row in held_up if row < len(self._heard)]  # it may have a new row


@kernel
def _note_heard(receptions: Array, now: float, flags: Array, heard: Array) -> int:
    """Returns how many more receivers it needs room for."""
    needed = len(heard)
    for copy in receptions:
        needed = max(needed, copy.receiver + 1)
        if copy.receiver < len(heard):
            flags[copy.receiver], heard[copy.receiver] = copy.flags, now
    return needed - len(heard)

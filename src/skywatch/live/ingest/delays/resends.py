"""Waits for what feeders' kernels still hold, after this machine was out of their reach.

A kernel resends at doubling intervals, so the frames come up to as long after an outage as it
lasted, and three times that if the first try is lost. The node is then healthy and has read all
that came, so only the silence of its connections shows that something is missing.
"""

import math
from collections.abc import Callable
from typing import Final

from skywatch.core.intake.lag import LIVE_S
from skywatch.live.ingest.connections.connection import DEAD_S, PROBE_S, Connection

AFTER_CUT_S: Final = 120.0
"""The longest wait, which is TCP's longest interval."""
IN_DOUBT_S: Final = 15.0
"""The longest wait for feeders that missed no probe, and so may only be idle. It must end before
the 20 s after a repair from which nothing may be `partial`. After a congestion, busy ones are
waited for as after a cut."""

_OUTAGES_TO_WAIT = 3.0
_BUSY_BYTES_PER_S = 300.0  # several aircraft, which seldom all leave at once
_ONSET_S = 0.3  # an outage begins within a tick of the last time that all was well
_MISSED_S = PROBE_S + 1
_RESETTING_S = 10.0  # more than a machine that wakes takes to learn the time
_WAKING_S = 0.2  # a machine that wakes probes at once, and may be answered before this node runs


class Resends:
    def __init__(self, sending: Callable[[float], dict[Connection, bool]]) -> None:
        """`sending` gives the connections that were, so many seconds ago, and whether each was the
        only way in for its frames.
        """
        self._were_sending = sending
        self._well_at = self._ticked_at = self._out_at = self._until = -math.inf
        self._offset_s = math.inf  # of cluster time
        self._was_cut = False  # the path to those that are silent
        self._sending: dict[Connection, bool] = {}  # as an outage began that is still short
        self._queued: dict[Connection, bool] = {}  # as a congestion began that still lasts
        self._silent: dict[Connection, float] = {}  # with the time after which nothing came

    def are_awaited(self, now: float, *, connected: bool, cut_s: float = 0.0) -> bool:
        """Call it each tick, before the sockets are read. `now` is a clock that never steps.

        `connected` is to the other machines. The feeders are known to be out of reach for `cut_s`.
        """
        was_well, connected = self._ticked_at == self._well_at, connected and not cut_s
        if was_well:
            self._well_at = min(self._well_at, now - cut_s)
        out_s = now - self._well_at if self._well_at > -math.inf else 0.0
        if was_well and (not connected or out_s > LIVE_S):
            self._sending = self._were_sending(out_s)
        waking = now - self._ticked_at > LIVE_S
        if out_s > LIVE_S and (waking or not connected):
            silent = _still(dict.fromkeys(self._sending, self._well_at + _ONSET_S), now)
            if 2 * len(silent) > len(self._sending):  # else they only hear nothing
                self._silent |= {c: since for c, since in silent.items() if self._sending[c]}
            self._sending, self._out_at = {}, now
            self._was_cut |= bool(cut_s) or self._most_missed_a_probe(waking=waking)
            wait_s = min(_OUTAGES_TO_WAIT * out_s, AFTER_CUT_S if self._was_cut else IN_DOUBT_S)
            self._until = max(self._until, now + wait_s)
        self._ticked_at, self._well_at = now, now if connected else self._well_at
        self._silent = _still(self._silent, now) if now < self._until else {}
        if now > self._out_at + IN_DOUBT_S and not self._was_cut:
            busy = [each for each in self._silent if each.bytes_per_s > _BUSY_BYTES_PER_S]
            self._silent = {each: self._silent[each] for each in busy}
        self._was_cut &= bool(self._silent)
        return any(min(each.unheard_s, now - self._out_at) < DEAD_S for each in self._silent)

    @property
    def receivers(self) -> list[int]:
        """Those behind the connections that are waited for."""
        return [receiver for each in self._silent for receiver in each.feeds]

    def note_congestion(self, now: float, lasted_s: float) -> None:
        """Call it each tick. A full queue drops packets, so once it ends each is heard out."""
        if lasted_s:
            self._queued = self._queued or self._were_sending(lasted_s)
            self._until = max(self._until, now + min(_OUTAGES_TO_WAIT * lasted_s, AFTER_CUT_S))
            self._out_at = now
        elif self._queued:
            self._silent |= {each: self._out_at for each, alone in self._queued.items() if alone}
            self._queued = {}

    def note_clock(self, now: float, cluster_time: float) -> None:
        """Call it each tick. If a pause stopped the machine's clock, only this leap shows it."""
        leap_s, self._offset_s = cluster_time - now - self._offset_s, cluster_time - now
        if leap_s > LIVE_S:
            self.note_congestion(now, leap_s + _RESETTING_S)

    def _most_missed_a_probe(self, *, waking: bool) -> bool:
        """If only this process was paused, its kernel went on probing, and was answered."""
        waits = [each.unheard_s for each in self._silent if not each.closed]
        return 2 * sum(s > _MISSED_S or (waking and s < _WAKING_S) for s in waits) > len(waits)


def _still(silent: dict[Connection, float], now: float) -> dict[Connection, float]:
    return {c: since for c, since in silent.items() if not c.closed and now - c.quiet_s < since}

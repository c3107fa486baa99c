"""Commits each tick's batch to the reception log, and holds those that are waiting."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Final

from prometheus_client import Counter

from skywatch.core.intake.records import TICK_S, Batch, joined
from skywatch.formats.receptions import Header
from skywatch.live.ingest.cutter import Cut
from skywatch.live.ingest.holding import Holding

STALLED_TICKS: Final = 20
"""One commit this slow means no majority. Ticks, not seconds: a frozen node cuts none."""
MOST_WAITING: Final = 2_000_000
"""Receptions (80 MB). Beyond this, the log is too slow for the load."""
OVERLOADED_TICKS: Final = 50
"""Over a second behind for this long, which a thaw's backlog is not."""
AWAITED_TICKS: Final = 150
"""Then it no longer asks scorers to wait, since one slow node must not hold up all for good."""

_THAWED_TICKS = 50  # its return sets off elections, and its first entries are large
_LATE_S, _BEHIND_S = 2.5 * TICK_S, 1.0
_SLOW_TICKS = 4  # longer than a switch of lanes
_ENTRY_RECEPTIONS = 100_000  # ticks that are waiting share an entry, up to this size
_BACKLOG_WAITING = 1_200_000  # enough to keep both reading and committing busy

RECORDED = Counter("skywatch_receptions_recorded", "Receptions committed to the reception log")


class Recorder:
    def __init__(
        self, commit: Callable[[Header, Batch], Awaitable[None]], last: Header, holding: Holding
    ) -> None:
        self.recorded = last
        self.newest = 0.0  # the last tick that had a reception
        self._commit, self._holding = commit, holding
        self._unheld: deque[Cut] = deque()  # neither committed nor on this node's disk
        self._cuts: deque[Cut] = deque()
        self._waiting = 0  # receptions cut and not yet committed
        self._ticks_waited = self._ticks_behind = self._ticks_excused = 0
        self._changed = asyncio.Event()

    def add(self, cut: Cut, *, held: bool = False) -> None:
        if len(cut.batch.receptions):
            self.newest = cut.through
            if not held:
                self._unheld.append(cut)
        if self._cuts and not any(map(len, self._cuts[-1].batch)):
            self._cuts.pop()  # it was only a watermark, and this is a later one
        self._cuts.append(cut)
        self._waiting += len(cut.batch.receptions)
        self._ticks_waited += 1
        self._ticks_excused = _THAWED_TICKS if cut.thawing else max(self._ticks_excused - 1, 0)
        behind = self.newest - self.recorded.through > _BEHIND_S and not cut.thawing
        self._ticks_behind = self._ticks_behind + 1 if behind else 0
        self._changed.set()

    @property
    def is_slow(self) -> bool:
        return self._ticks_waited > _SLOW_TICKS

    @property
    def is_overloaded(self) -> bool:
        return self._ticks_behind > OVERLOADED_TICKS

    @property
    def is_worth_waiting_for(self) -> bool:
        return self.newest - self.recorded.through > _LATE_S and self._ticks_behind < AWAITED_TICKS

    @property
    def is_ready_for_backlog(self) -> bool:
        """The log has told scorers that one is coming, and has taken most of what was read."""
        return self.recorded.thawing and self._waiting < _BACKLOG_WAITING

    def problem(self) -> str | None:
        excused = self._ticks_excused and self._ticks_waited <= _THAWED_TICKS
        if self._ticks_waited > STALLED_TICKS and not excused:
            return "cannot record: no majority of storage nodes takes its writes"
        if self._waiting > MOST_WAITING and not self._ticks_excused:
            return "cannot record as fast as feeders send"
        return None

    async def run(self) -> None:
        while True:
            while not self._cuts:
                self._changed.clear()
                await self._changed.wait()
            header, batch = self._next_entry()
            await self._commit(header, batch)
            self.recorded = header
            self._waiting -= header.count
            self._ticks_waited = 0
            while self._unheld and self._unheld[0].through <= header.through:
                self._unheld.popleft()
            RECORDED.inc(header.count)

    async def hold_while_slow(self) -> None:
        holding = True  # an earlier run may have left files
        while True:
            await asyncio.sleep(TICK_S)
            if self._unheld and self.is_slow:
                cuts, holding = list(self._unheld), True
                self._unheld.clear()
                await asyncio.to_thread(self._holding.hold, cuts)
            elif holding and not self._ticks_waited:
                holding = bool(self._waiting)
                await asyncio.to_thread(self._holding.release, self.recorded.through)
                holding |= not await asyncio.to_thread(self._holding.reserve)

    def _next_entry(self) -> tuple[Header, Batch]:
        cuts = [self._cuts.popleft()]
        count = len(cuts[0].batch.receptions)
        while self._cuts and count < _ENTRY_RECEPTIONS:
            cuts.append(self._cuts.popleft())
            count += len(cuts[-1].batch.receptions)
        first_id = self.recorded.first_id + self.recorded.count
        since, last, thawing = self.recorded.through, cuts[-1], any(cut.thawing for cut in cuts)
        header = Header(since, last.through, first_id, count, last.relayed, thawing)
        return header, joined(cut.batch for cut in cuts)

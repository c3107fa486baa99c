"""Decides when a shard ticks, and which entries of the reception logs the tick takes.

The watermark is the time that every live log has reached. A log that has held the shard back by
`PATIENCE_S` is passed over: it is not waited for again until it has caught up by itself, and its
entries are taken as they come. No entry is ever skipped.

Passing a log over can cost a message its verdict. So if the log's node says that fresh receptions
are on their way, it is slow and not dead, and is given `GATHERING_S`.
"""

import bisect
import math
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from skywatch.core.intake.records import Batch
from skywatch.formats.tick import Consumed

PATIENCE_S: Final = 1.0
OUTAGE_S: Final = 5.0
GATHERING_S: Final = 8.0
"""After an outage the logs come back an election apart, however short it was. Verdicts are late
already, so the first waits this long for the others."""
HOLE_S: Final = 2.0
"""An entry that spans more shows that its log was out, and not just this shard."""
STRIDE_S: Final = 1.0
"""The most input that one tick advances over, when there is a backlog."""
READ_AHEAD: Final = 30
"""Entries of one log that may wait here, and so the most that one tick takes from it."""
BACKLOG_RECEPTIONS: Final = 400_000
"""A larger backlog is given in several ticks, all at one time."""
THAW_PAUSE_S: Final = 3.0
"""How long the next part of a backlog is waited for, if its node says nothing."""
LONGEST_THAW_S: Final = 15.0
"""And all its parts. A node that keeps freezing never comes to the end of its backlog."""
POLL_S: Final = 0.1
"""`step` should be tried this often. A longer pause was ours, and no log is blamed for it."""


class Cut(NamedTuple):
    """A shard's part of an entry of a reception log."""

    number: int
    begins: float  # its first reception's time; `through` if it has none
    through: float
    batch: Batch
    thawing: bool = False  # the next may hold receptions as old as these


class Step(NamedTuple):
    now: float
    consumed: dict[int, Consumed]
    cuts: list[Cut]  # by ingest node, then by number
    stalled_at: float  # where a log that is being passed over broke off, or else -inf


@dataclass
class _Log:
    taken: Consumed
    waiting: deque[Cut] = field(default_factory=deque)
    owed_s: float = 0.0  # time spent waiting for it, less the input that it then gave
    silent_s: float = 0.0  # while others gave entries; a standby that takes over knows only this
    busy: bool = False  # its last entry had receptions, as that of a node that shut down has not
    newest: float = 0.0  # the last tick in which its node read a reception, if it was then late
    heard: float = -math.inf  # when the node said so
    frozen_at: float = math.inf  # where it broke off, while only a part of its backlog has come
    paused_s: float = 0.0  # since its last entry came
    thawed_s: float = 0.0  # spent waiting for backlogs since its last ordinary entry

    @property
    def reached(self) -> float:
        return self.waiting[-1].through if self.waiting else self.taken.through

    @property
    def receptions(self) -> int:
        return sum(len(cut.batch.receptions) for cut in self.waiting)

    @property
    def resumes(self) -> float:
        """Where its next input begins: after an outage, that can be far beyond `taken`."""
        return self.waiting[0].begins if self.waiting else self.taken.through

    def boundary(self, now: float, limit: float) -> float:
        """The last end of an entry after `now` and within the limit, else the first beyond it."""
        ends = [self.taken.through, *(cut.through for cut in self.waiting)]
        ends = [end for end in ends if end > now] or [now]
        return ends[max(bisect.bisect_right(ends, limit) - 1, 0)]

    def is_heard(self, clock: float) -> bool:
        return clock - self.heard < PATIENCE_S

    def is_coming(self, now: float, clock: float) -> bool:
        """Whether its node holds receptions that waiting would save."""
        return self.is_heard(clock) and self.newest > max(self.reached, now - PATIENCE_S)

    def is_live(self, now: float, clock: float) -> bool:
        patient = max(self.owed_s, self.silent_s) < PATIENCE_S
        if self.reached > now or (self.reached == now and patient):
            return True
        return self.is_coming(now, clock) and self.owed_s < GATHERING_S

    def is_flowing(self, clock: float) -> bool:
        return len(self.waiting) >= READ_AHEAD or self.reached > clock - OUTAGE_S

    def full_of_late(self, now: float) -> bool:
        full = len(self.waiting) >= READ_AHEAD
        return self.resumes <= now and (full or self.receptions >= BACKLOG_RECEPTIONS)

    def holds_time_at(self, clock: float) -> float:
        """Time stands still for a backlog, or waiting messages would overtake its later parts."""
        coming = self.paused_s < THAW_PAUSE_S or self.is_heard(clock)
        return self.frozen_at if coming and self.thawed_s < LONGEST_THAW_S else math.inf

    def take(self) -> Cut:
        cut = self.waiting.popleft()
        self.taken = Consumed(cut.number, cut.through)
        return cut


class Pacer:
    def __init__(self, now: float, consumed: Mapping[int, Consumed]) -> None:
        self.now = now
        self._logs = {ingest: _Log(taken) for ingest, taken in consumed.items()}
        self._awaited: list[_Log] = []
        self._tried = self._offered = self._had_input = self._gather_until = self._hole_ends = 0.0

    def add_log(self, ingest: int) -> None:
        self._logs[ingest] = _Log(Consumed())

    @property
    def consumed(self) -> dict[int, Consumed]:
        return {ingest: self._logs[ingest].taken for ingest in sorted(self._logs)}

    def has_room(self, ingest: int) -> bool:
        return len(self._logs[ingest].waiting) < READ_AHEAD

    def offer(self, ingest: int, cut: Cut, uptime_s: float) -> None:
        for other in filter(self.has_room, self._logs):
            self._logs[other].silent_s += min(uptime_s - self._offered, 2 * POLL_S)
        log, self._offered = self._logs[ingest], uptime_s
        log.silent_s = log.paused_s = 0.0
        log.busy = len(cut.batch.receptions) > 0
        span_s = cut.through - log.reached
        log.owed_s = max(0.0, log.owed_s - span_s)
        if span_s > HOLE_S:
            self._hole_ends = max(self._hole_ends, cut.through)
        log.frozen_at = min(log.frozen_at, log.reached) if cut.thawing else math.inf
        log.thawed_s *= cut.thawing
        log.waiting.append(cut._replace(begins=min(cut.begins, log.frozen_at)))

    def expect(self, ingest: int, newest: float, clock: float) -> None:
        """A node says that it has read receptions up to `newest`, and is still recording them."""
        if log := self._logs.get(ingest):
            log.newest, log.heard = newest, clock

    def step(self, clock: float) -> Step | None:
        """Take the next tick's input, unless it is not all here yet."""
        self._blame(clock)
        now = max(self.now, self._watermark(clock))
        if now > self.now and self._is_gathering(now, clock):
            now = self.now
        if now == self.now and not any(log.full_of_late(now) for log in self._logs.values()):
            return None
        cuts = []
        for _, log in sorted(self._logs.items()):
            while log.waiting and log.resumes <= now:
                cuts.append(log.take())
        self.now = now
        broken_off = (log.reached for log in self._logs.values() if log.busy and log.reached < now)
        return Step(now, self.consumed, cuts, max(broken_off, default=-math.inf))

    def retake(self, ingest: int, last: int, cuts: list[Cut]) -> bool:
        """Add a log's entries up to `last` to `cuts`. False if some are not here yet."""
        log = self._logs[ingest]
        while log.waiting and log.taken.number < last:
            cuts.append(log.take())
        return log.taken.number >= last

    def _is_gathering(self, now: float, clock: float) -> bool:
        """Whether to wait for a log that was live when the shard stopped."""
        logs = self._logs.values()
        missing = any(self.now - OUTAGE_S < log.reached < now for log in logs)
        late_s = clock - self.now
        if late_s > OUTAGE_S and missing and not any(log.is_flowing(clock) for log in logs):
            return True  # only what was on its way has come, so the wait has not begun
        if late_s > HOLE_S and self._hole_ends > self.now:
            self._gather_until = clock + GATHERING_S
        elif late_s > OUTAGE_S and clock - self._had_input > 2 * PATIENCE_S:
            self._gather_until = clock + min(late_s / 4, GATHERING_S)
        self._had_input, self._hole_ends = clock, 0.0
        return missing and clock < self._gather_until

    def _blame(self, clock: float) -> None:
        waited_s, self._tried = min(clock - self._tried, 2 * POLL_S), clock
        for log in self._awaited:
            log.owed_s += waited_s
        logs = self._logs.values()
        others_ready = any(log.reached > self.now for log in logs)
        self._awaited = []
        for log in logs:
            log.paused_s += waited_s
            log.thawed_s += waited_s * (log.frozen_at < math.inf)
            if log.reached < self.now and not log.is_coming(self.now, clock):
                log.owed_s = 0.0
            elif log.reached <= self.now and others_ready:
                self._awaited.append(log)

    def _watermark(self, clock: float) -> float:
        live = [log for log in self._logs.values() if log.is_live(self.now, clock)]
        if not live:
            return self.now
        limit = max(self.now, min(log.resumes for log in live)) + STRIDE_S
        now = min(log.boundary(self.now, limit) for log in live)
        now = min(now, *(log.holds_time_at(clock) for log in self._logs.values()))
        # With the others stalled, one log with a wrong clock could drag `now` ahead for good.
        return self.now if len(live) < len(self._logs) and now > clock + STRIDE_S else now

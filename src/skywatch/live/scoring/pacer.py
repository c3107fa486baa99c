"""Decides when a shard ticks, and which entries of the reception logs the tick takes.

A time is due when every log has reached it, or `GRACE_S` after half of them have. A log that has
fallen behind is not waited for, and its entries are taken as they come. No entry is ever skipped,
and the engine has a place for input of any age, so a wrong guess here only makes a verdict late.

After an outage, a log that holds nothing of it is at once up to date, and the others go through it
in order. So a shard that resumes passes over no log that is gaining on the clock, and waits longer
for one whose node says that it is still trying.

Proposing a tick takes nothing. The place in the logs moves only with `advance`, once the tick is
committed, so a writer that is deposed in between still has all of that input.
"""

import math
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import Final, NamedTuple

from skywatch.core.intake.records import TICK_S, Batch
from skywatch.formats.tick import Consumed, Progress
from skywatch.live.ingest.for_scorers.patience import SLOW_SPENDING, patience_after

GRACE_S: Final = 0.3
LONG_GRACE_S: Final = 1.5
"""After any one log has reached a time, so that time goes on when most ingest nodes are down. A
shard that is catching up waits this long for every log that has moved within it, since they are
read at different speeds."""
BEHIND_S: Final = 2.0
"""A shard this far behind the clock is catching up. A log this far behind its shard has a backlog.
One that is passed over, and is this far behind the clock, makes verdicts partial."""
LEAST_SPEED: Final = 2.0
"""A log that goes through an outage at a lower multiple of the clock's speed uses up patience."""
STRIDE_S: Final = 1.0
"""The most input that one tick advances over."""
READ_AHEAD_S: Final = 8.0
BACKLOG_RECEPTIONS: Final = 100_000
"""A tick takes no more of the logs' backlogs than about this, so live input is not held up."""
PROMPT_S: Final = 0.9
"""A shard whose last tick is further behind its input takes a backlog only every `BEHIND_S`."""
MOST_TRANSIT_S: Final = 1.0
"""Input that takes longer to fall due is held up by more than distance."""

_MOST_WAITING: Final = 200  # entries of one log
_HEARD_S: Final = 1.0
_ROUNDING_S: Final = 1e-3
_TRANSIT_TICKS: Final = 10  # that it is averaged over


class Slice(NamedTuple):
    """A shard's part of an entry of a reception log."""

    number: int
    begins: float  # a tick at this time or later takes it
    through: float
    batch: Batch
    backlog: bool = False  # its node still holds older input
    arrived_s: float = 0.0  # the uptime at which the pacer was given it
    mostly_live: bool = False  # so putting it off would make more verdicts late than it spared
    oldest: float = math.inf  # when the first of its receptions was read
    packed: bytes = b""  # in place of its `batch`, while it waits far back in a queue
    packed_receptions: int = 0
    roster: bytes | None = None  # as in its header, and so is the next
    held_up: bytes = b""

    @property
    def size(self) -> int:
        return len(self.batch.receptions) + self.packed_receptions


class Standing(NamedTuple):
    """How a log stands at a tick."""

    is_behind: bool  # it is silent, or has been passed over
    is_draining: bool  # it gives old receptions, or has more of them to give
    through: float
    roster: tuple[float, bytes] | None  # the last that it gave, with that entry's `through`
    held_up: bytes

    @property
    def lags(self) -> bool:
        return self.is_behind or self.is_draining


class TickInput(NamedTuple):
    now: float
    consumed: dict[int, Consumed]
    slices: list[Slice]  # by ingest node, then by number
    lagging: int
    """How many failure domains have logs that are far behind, or have a backlog."""
    logs: Mapping[int, Standing] = {}
    lacking: bytes = b""  # the places that lack messages, which `lacks.py` works out from those


@dataclass
class _Log:
    taken: Consumed
    backlog: bool = False  # as the last entry taken said
    roster: tuple[float, bytes] | None = None
    held_up: bytes = b""
    waiting: deque[Slice] = field(default_factory=deque)
    reached: float = 0.0
    oldest: float = math.inf  # of the receptions that a draft has taken
    idle: bool = False  # its node last said that it had nothing to record
    patience_s: float = 0.0  # it is not passed over while it has any
    granted_s: float = 0.0  # the most of that which it can earn back
    stalled_at: float = -math.inf  # the uptime at which its node last said that it was
    moved_at: float = -math.inf  # and at which `reached` last rose
    arrivals: deque[tuple[float, float]] = field(default_factory=deque)  # (uptime, `reached`)

    @property
    def consumed(self) -> Consumed:
        return self.taken if self.waiting else Consumed(self.taken.number, self.reached)

    @property
    def waiting_s(self) -> float:
        heard = [each for each in self.waiting if each.size]
        return heard[-1].through - heard[0].begins if heard else 0.0

    @property
    def has_backlog(self) -> bool:
        return self.waiting[0].backlog if self.waiting else self.backlog

    def reach(self, through: float, uptime_s: float) -> None:
        if through > self.reached:
            if self.patience_s > 0:
                earned_s = (through - self.reached) / LEAST_SPEED * self.discount(uptime_s)
                self.patience_s = min(self.patience_s + earned_s, self.granted_s)
            self.reached, self.moved_at = through, uptime_s
            self.arrivals.append((uptime_s, through))

    def discount(self, uptime_s: float) -> float:
        """A node that is heard earns as slowly as it spends, so its log too must gain."""
        return SLOW_SPENDING if uptime_s < self.stalled_at + _HEARD_S else 1.0

    def reached_by(self, uptime_s: float) -> float:
        return max((through for at, through in self.arrivals if at <= uptime_s), default=0.0)

    @property
    def next_through(self) -> float:
        return self.waiting[0].through if self.waiting else self.reached

    def is_behind(self, now: float) -> bool:
        return self.next_through < now - _ROUNDING_S

    def take(self) -> Slice:
        taken = self.waiting.popleft()
        through = max(taken.through, self.taken.through)
        self.taken, self.backlog = Consumed(taken.number, through), taken.backlog
        self.roster = self.roster if taken.roster is None else (through, taken.roster)
        self.held_up = taken.held_up
        return taken

    def standing(self, now: float, clock: float, through: float) -> Standing:
        """`through` is as far as it has anything to give."""
        expected = min(now, clock - BEHIND_S)  # by the clock, as the shard's own lag adds to it
        overdue = now - STRIDE_S - BEHIND_S  # a restarted node may give all that it held at once
        states = through < expected - _ROUNDING_S, self.backlog or self.oldest < overdue
        return Standing(*states, self.consumed.through, self.roster, self.held_up)

    def draft(self) -> "_Log":
        """A copy to take entries from."""
        return replace(self, waiting=self.waiting.copy())


class Pacer:
    """`clock` is cluster time. `uptime_s` is this process's own, which never jumps."""

    def __init__(self, now: float, consumed: Mapping[int, Consumed]) -> None:
        self.now = now
        self.domains: Mapping[int, str] = {}  # by ingest node; one left out is on its own
        self.share = 1.0  # of the usual stride and backlog, that a tick may take
        self._busy_at = -math.inf  # the uptime of the last step at which any log was ahead
        self._holding_up: list[_Log] = []  # the logs that let that step go no further
        self._spending = 1.0  # of their patience, each second
        self._most_spent_s = math.inf  # a tick, however slow, costs at most what its input earned
        self._backlog_at = -math.inf  # the uptime at which a tick last took any
        self._transit_s = 0.0  # how old input is as it falls due, when the shard has waited for it
        self._has_waited = False
        self._booted = 0.0  # the cluster time at which the uptime was 0
        self._logs = {each: _Log(read, reached=read.through) for each, read in consumed.items()}

    def add_log(self, ingest: int) -> None:
        self._logs[ingest] = _Log(Consumed())

    @property
    def consumed(self) -> dict[int, Consumed]:
        return {ingest: self._logs[ingest].consumed for ingest in sorted(self._logs)}

    @property
    def ready_s(self) -> float:
        """How long a stretch of live receptions is waiting for a tick."""
        live = (log for log in self._logs.values() if not log.is_behind(self.now))
        return max((log.waiting_s for log in live), default=0.0)

    @property
    def lagging(self) -> list[int]:
        """The ingest nodes whose logs are far behind the shard."""
        return [each for each, log in self._logs.items() if log.is_behind(self.now - BEHIND_S)]

    @property
    def backlogs(self) -> int:
        """How many logs have one."""
        return sum(log.has_backlog for log in self._logs.values())

    @property
    def kept_up_until(self) -> float:
        """It has judged all that was here and due by this cluster time.

        Neither distance nor a log's own lateness is a lack of time.
        """
        firsts = (log.waiting[0] for log in self._logs.values() if log.waiting)
        due = (max(it.begins + self._transit_s, it.arrived_s + self._booted) for it in firsts)
        return min([self.now + self._transit_s, *due])

    @property
    def is_waiting(self) -> bool:
        """Whether a tick may fall due with no further input."""
        return any(log.waiting or log.reached > self.now for log in self._logs.values())

    @property
    def lacks_an_entry(self) -> bool:
        """Whether a log that has kept up has nothing beyond the last tick."""
        return any(abs(log.reached - self.now) <= _ROUNDING_S for log in self._logs.values())

    def has_room(self, ingest: int) -> bool:
        waiting = self._logs[ingest].waiting
        too_far = bool(waiting) and waiting[-1].through > self.now + READ_AHEAD_S
        return not too_far and len(waiting) < _MOST_WAITING

    def waiting_receptions(self, ingest: int) -> int:
        return sum(each.size for each in self._logs[ingest].waiting)

    def offer(self, ingest: int, entry: Slice, uptime_s: float) -> None:
        self._logs[ingest].waiting.append(entry._replace(arrived_s=uptime_s))
        self._logs[ingest].idle = False
        self._logs[ingest].reach(entry.through, uptime_s)

    def offer_watermark(self, ingest: int, last: int, through: float, uptime_s: float) -> None:
        """A node says that it has had nothing to record since entry `last`."""
        if (log := self._logs.get(ingest)) and last == log.taken.number + len(log.waiting):
            log.idle = True
            log.reach(through, uptime_s)

    def note_stalled(self, ingest: int, uptime_s: float) -> None:
        """A node says that it holds input, and will record it in order as soon as it can."""
        if log := self._logs.get(ingest):
            log.stalled_at = uptime_s

    def step(self, clock: float, uptime_s: float) -> TickInput | None:
        """Propose a tick and move to it, for a caller that has nothing to commit."""
        if due := self.propose(clock, uptime_s):
            self.advance(due.now, due.consumed)
        return due

    def propose(self, clock: float, uptime_s: float) -> TickInput | None:
        """The next tick's input, unless none is due."""
        self._booted = clock - uptime_s
        self._count_patience(clock, uptime_s)
        now = self._next_time(clock, uptime_s)
        # A tick may leave the time as it is, to make room for a log whose queue is full of old
        # entries. Otherwise that log could never catch up while the others are stopped.
        waits = now == self.now and not any(map(self._is_blocked, self._logs))
        if self.is_waiting:
            logs = self._logs.values()
            self._holding_up = [log for log in logs if log.reached <= now + _ROUNDING_S]
            self._spending = 1.0 if any(log.waiting for log in logs) else SLOW_SPENDING
            self._most_spent_s = math.inf if waits else (now - self.now) / LEAST_SPEED
        if waits:
            self._has_waited = True
            return None
        self._note_transit(clock - now)
        slices, budget = [], self._budget(clock, uptime_s, now)
        # If most logs have a backlog, there is no live input left to put first.
        fed = [log for log in self._logs.values() if not log.idle]
        few = 2 * sum(log.has_backlog for log in fed) <= len(fed)
        drafts = {ingest: log.draft() for ingest, log in sorted(self._logs.items())}
        for log in drafts.values():
            while log.waiting and (entry := log.waiting[0]).begins <= now:
                is_old = entry.backlog and few and not entry.mostly_live
                if is_old or entry.through < self.now - BEHIND_S:
                    if budget <= 0:
                        break
                    budget, self._backlog_at = budget - entry.size, uptime_s
                slices.append(log.take())
                log.oldest = min(log.oldest, entry.oldest)
        consumed = {ingest: log.consumed for ingest, log in drafts.items()}
        standings = {
            ingest: log.standing(now, clock, log.next_through) for ingest, log in drafts.items()
        }
        lagging = {self.domains.get(i, i) for i, log in standings.items() if log.lags}
        return TickInput(now, consumed, slices, len(lagging), standings)

    def standings(self, progress: Progress) -> dict[int, Standing]:
        """At another writer's tick, which this one has just followed."""
        times = progress.now, progress.issued
        return {n: log.standing(*times, log.taken.through) for n, log in self._logs.items()}

    def _count_patience(self, clock: float, uptime_s: float) -> None:
        """It is given as the shard resumes, spent by holding it up, and ends once on time."""
        away_s, lag_s = uptime_s - self._busy_at, clock - self.now
        for log in self._holding_up:
            spent_s = away_s * min(log.discount(uptime_s), self._spending)
            log.patience_s -= min(spent_s, self._most_spent_s)
        self._holding_up = []
        for log in self._logs.values():
            if lag_s <= BEHIND_S and log.reached > clock - PROMPT_S:
                log.patience_s = 0.0
            elif min(away_s, lag_s) > BEHIND_S and not log.is_behind(self.now - READ_AHEAD_S):
                granted_s = patience_after(min(away_s, lag_s))
                log.patience_s = log.granted_s = max(log.patience_s, granted_s)
        if self.is_waiting:
            self._busy_at = uptime_s

    def _note_transit(self, age_s: float) -> None:
        """Once it is known, it cannot rise during a backlog, which may be the cause."""
        age_s = min(max(age_s, _ROUNDING_S), MOST_TRANSIT_S)
        if self._has_waited and not self._transit_s:
            self._transit_s = age_s
        elif self._has_waited and (age_s < self._transit_s or not self.backlogs):
            self._transit_s += (age_s - self._transit_s) / _TRANSIT_TICKS
        self._has_waited = False

    def _budget(self, clock: float, uptime_s: float, now: float) -> int:
        gives_way = now > self.now and clock - self._transit_s - self.now > PROMPT_S
        is_put_off = gives_way and uptime_s < self._backlog_at + BEHIND_S
        return 0 if is_put_off else math.ceil(BACKLOG_RECEPTIONS * self.share)

    def retake(self, ingest: int, last: int, slices: list[Slice]) -> bool:
        """Add a log's entries up to `last` to `slices`. False if some are not here yet."""
        log = self._logs[ingest]
        while log.waiting and log.taken.number < last:
            slices.append(log.take())
        return log.taken.number >= last

    def follow(self, now: float, consumed: Mapping[int, Consumed]) -> None:
        """Like `advance`, for another writer's tick. Whatever this one was waiting for is over."""
        for log in self._logs.values():
            log.patience_s = 0.0
        self.advance(now, consumed)

    def advance(self, now: float, consumed: Mapping[int, Consumed]) -> None:
        """Move to a committed tick, past its input. Its writer may have heard of watermarks."""
        self.now = now
        for ingest, log in self._logs.items():
            read = consumed.get(ingest, log.taken)
            self.retake(ingest, read.number, [])
            log.reached = max(log.reached, read.through)
            log.taken = Consumed(log.taken.number, max(log.taken.through, read.through))
            while log.arrivals and log.arrivals[0][1] <= now:
                log.arrivals.popleft()

    def _is_blocked(self, ingest: int) -> bool:
        return not self.has_room(ingest) and self._logs[ingest].waiting[0].begins <= self.now

    def _next_time(self, clock: float, uptime_s: float) -> float:
        logs = list(self._logs.values())
        awaited = [log for log in logs if not log.is_behind(self.now)] or [*logs]
        overdue = max((log.reached_by(uptime_s - LONG_GRACE_S) for log in logs), default=0.0)
        if clock - self._transit_s - self.now > BEHIND_S:  # or the long grace would keep it so
            awaited += [log for log in logs if log.moved_at > uptime_s - LONG_GRACE_S]
        else:
            overdue = max(overdue, _half([log.reached_by(uptime_s - GRACE_S) for log in awaited]))
        due = max(overdue, min((log.reached for log in awaited), default=0.0))
        if due > clock + GRACE_S:  # a node whose clock is ahead must not drag the shard with it
            believable = math.floor((clock - GRACE_S) / TICK_S) * TICK_S
            due = max(believable, min(log.reached for log in logs))
        due = min([due, *(log.reached for log in logs if log.patience_s > 0)])
        # A stretch with no input, such as an outage, is crossed in one tick.
        resumes = min((log.waiting[0].begins for log in logs if log.waiting), default=due)
        now = min(due, max(self.now, resumes) + max(STRIDE_S * self.share, TICK_S))
        return now if now > self.now + _ROUNDING_S else self.now


def _half(times: list[float]) -> float:
    """The latest time that at least half of these have reached."""
    return sorted(times)[len(times) // 2] if times else 0.0

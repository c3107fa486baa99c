"""Which of several nodes writes a log. Fencing keeps it safe; this only keeps it quick and calm."""

import asyncio
import itertools
import math
import struct
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Final, NamedTuple

from skywatch.base.rhythm import sleep_in_step
from skywatch.storage.log.bus import Bus, Inbox
from skywatch.storage.log.grace import Grace
from skywatch.storage.log.log import Log
from skywatch.storage.log.writer import Fenced, Writer

# Time is counted in beats that this process has lived through, not read from a clock, so a standby
# that wakes from a freeze does not mistake its own absence for the writer's.
BEAT_S: Final = 0.2
SILENT_BEATS: Final = 5  # before a standby takes over
SPARED_BEATS: Final = 3  # of those, if a whole data centre has fallen silent at the same time
RANK_BEATS: Final = 2  # more for each rank, while no writer has been heard of
TURN_BEATS: Final = 25  # more for each ready standby that comes before it in line
SETTLED_BEATS: Final = 15  # ready for this long before taking the duty back
OUTPACING_BEATS: Final = 5  # ahead of a slow writer, less twice those not, to relieve it
RELIEVED_BEATS: Final = 150  # in place of SETTLED_BEATS, for a node that was too slow
MOST_SETTLED_BEATS: Final = 300  # with any penalty, since `status` fails until the duty is back
SECURE_BEATS: Final = 150  # a tenure this long shows that the node is fit
LONGEST_PENALTY: Final = 16
STALLED_S: Final = 3.0  # a writer that cannot write says so, and counts as silent
RECOVERY_S: Final = 1.5  # its time to resume once the lanes work, as it may not be at fault
HEAD_START_S: Final = 1.0

_WAITING_S: Final = 0.5  # a writer that has waited this long for storage is not itself slow
_HEARING_S: Final = 0.02  # a standby on the writer's clock listens this long after each heartbeat
_FENCING_S: Final = 1.5  # is not called off, as the writer may already have stopped
_BEAT: Final = struct.Struct("<QQBf??")
_CALL: Final = struct.Struct("<B?")  # a standby's rank, and whether it is fit to take over
_CALL_BEATS: Final = 2


class _Beat(NamedTuple):
    epoch: int
    last: int  # the log's last entry
    rank: int
    stalled_s: float  # infinite in the last beat of a writer that has been stopped
    slow: bool  # its machine is
    relieving: bool  # it took over because it was quicker than the writer before

    @property
    def stalled(self) -> bool:
        return self.stalled_s > STALLED_S


class _Standby(NamedTuple):
    is_fit: bool
    silent: int = 0  # beats


class Duty:
    """One node's claim to a log. Rank 0 is preferred, and takes the duty back once it is `ready`.

    A standby that is `ready` also relieves a writer on a slow machine, or one that it `outpaces`.
    Unless it `hands_back`, whoever has the duty keeps it while it is well. A job that no verdict
    waits for can have a longer `beat_s`, which stretches every wait and costs an idle cluster less.
    `prepare` is given the log's last entry, and is awaited just before each takeover.
    One that `is_awaited`, by a writer that wants to leave, takes over at once.
    One that was deposed in the middle of its work gives its successor a `Grace` to finish that.

    Standbys tell each other that they are there, and the lowest rank that is ready goes first.
    Those behind it are in reserve: they need not keep up until it, or the writer, has failed.

    while True:
        async with duty.tenure() as writer:
            ...
    """

    def __init__(
        self,
        bus: Bus,
        log: Log,
        rank: int,
        ready: Callable[[], bool] = lambda: True,
        outpaces: Callable[[], bool] = lambda: False,
        hands_back: Callable[[], bool] = lambda: True,
        beat_s: float = BEAT_S,
        prepare: Callable[[int], Awaitable[None]] | None = None,
        is_awaited: Callable[[], bool] = lambda: False,
    ) -> None:
        self._bus = bus
        self._log = log
        self._rank, self._beat_s, self._prepare = rank, beat_s, prepare
        self._ready, self._outpaces, self._hands_back = ready, outpaces, hands_back
        self._is_awaited = is_awaited
        self._subject, self._calls = f"duty.{log.name}", f"standby.{log.name}"
        self._ahead: dict[int, _Standby] = {}  # by rank, those that come before it
        self._needed = asyncio.Event()
        if rank > 1:  # it expects one, so that it loads nothing in vain
            self._ahead[rank - 1] = _Standby(is_fit=False)
        else:
            self._needed.set()
        self.cause = ""  # of its last takeover, for the log
        self._epoch = 0  # the highest heard of
        # Each of these doubles a wait, so that rivals cannot duel.
        self._unheard_tenures = 0  # taken since another writer was last heard
        self._short_tenures = 0  # in a row
        self._silent = 0
        self._settled = 0
        self._outpacing = 0
        self._fencing_until = -math.inf
        self._rival: _Beat | None = None  # the last heartbeat of another writer
        self._grace = Grace(log)
        self._beat_at = self._mute_at = -math.inf  # its own last, and the last that ended a silence

    @property
    def rival_last(self) -> int | None:
        """The last entry that another writer has told of, unless it has gone silent."""
        return self._rival.last if self._rival and self._missed < SILENT_BEATS else None

    @property
    def is_in_reserve(self) -> bool:
        return not self._needed.is_set()

    async def until_needed(self) -> None:
        await self._needed.wait()

    @property
    def _turn(self) -> int:
        """How many standbys would take over before this one."""
        return sum(standby.is_fit for standby in self._ahead.values())

    @property
    def _missed(self) -> int:
        """Should the writer be elsewhere, a lane's leader is lost, and the takeover must wait."""
        return self._silent + SPARED_BEATS * self._bus.has_just_lost_a_datacenter

    @asynccontextmanager
    async def tenure(self) -> AsyncIterator[Writer]:
        """Stand by, then take over. When deposed, the body is cancelled and the block ends."""
        async with self._bus.subscribe(self._subject, redundant=True) as inbox:
            async with self._bus.subscribe(self._calls, redundant=True) as calls:
                writer = await self._stand_by(inbox, calls)
            self._epoch, writer.has_standby = max(self._epoch, writer.epoch), True
            # A machine that is known to be slow says itself when it is well again.
            well = self._rival and not self._rival.slow and self._silent < SILENT_BEATS
            relieving = bool(well) and self._is_outpacing()
            self.cause = self._cause()
            self._unheard_tenures += 1
            self._short_tenures += 1
            self._rival, self._ahead = None, {}
            term, self._beat_at, self._mute_at = asyncio.timeout(None), _uptime_s(), -math.inf
            beating = asyncio.create_task(self._beat(writer, inbox, term, relieving))
            try:
                async with _until_deposed(term):
                    yield writer
            except asyncio.CancelledError:
                beating.cancel()
                last = _BEAT.pack(writer.epoch, writer.last, self._rank, math.inf, False, False)
                await self._bus.publish(self._subject, last, redundant=True)
                raise
            finally:
                writer.fenced = True
                beating.cancel()
            now = self._note_beat()
            working_s = 0.0 if writer.working_since is None else now - writer.working_since
            was_mute = now < self._mute_at + SILENT_BEATS * self._beat_s
            self._grace.note_deposed(writer.last, working_s, was_mute=was_mute)

    def is_relieving(self) -> bool:
        """Whether the writer is heard, and on a sound machine, and yet is slower than this node."""
        return self._cause() == "outpaced"

    def _cause(self) -> str:
        if not self._rival or self._silent >= RANK_BEATS:
            return "stalled" if self._rival and self._rival.stalled else "silent"
        return "slow" if self._rival.slow else "outpaced" if self._outpacing else "preferred"

    def _note_beat(self) -> float:
        """Returns the uptime."""
        before, self._beat_at = self._beat_at, _uptime_s()
        if self._beat_at > before + (SILENT_BEATS - 1) * self._beat_s:
            self._mute_at = self._beat_at
        return self._beat_at

    async def _stand_by(self, inbox: Inbox, calls: Inbox) -> Writer:
        self._silent = self._settled = self._outpacing = 0
        attempt: asyncio.Task[Writer] | None = None
        self._grace.begin()
        try:
            for beats in itertools.count():
                if attempt and attempt.done():
                    break
                self._listen(inbox)
                self._line_up(calls)
                if beats % _CALL_BEATS == 0 and self._bus.connected:
                    call = _CALL.pack(self._rank, self._is_fit())
                    await self._bus.publish(self._calls, call, redundant=True)
                if self._is_due() or (attempt and _uptime_s() < self._fencing_until):
                    self._needed.set()
                    attempt = attempt or asyncio.create_task(self._take_over())
                    await asyncio.wait([attempt], timeout=self._beat_s)
                    continue
                if attempt:
                    attempt.cancel()
                    attempt = None
                await sleep_in_step(self._beat_s, after_s=_HEARING_S)
            assert attempt
            return attempt.result()
        finally:
            self._grace.end()
            if attempt:
                attempt.cancel()

    async def _take_over(self) -> Writer:
        # Fencing one lane while the other has no leader would leave the log with no writer at all.
        last = await self._log.last()
        if self._rival and self._rival.stalled:
            await asyncio.sleep(RECOVERY_S)
        elif not self._epoch:  # an election may have used up the preferred node's head start
            await asyncio.sleep(HEAD_START_S * self._rank)
        if self._prepare:
            await self._prepare(last)
        self._fencing_until = _uptime_s() + _FENCING_S
        return await self._log.take_over()

    def _listen(self, inbox: Inbox) -> None:
        beat = self._newest(inbox)
        if beat and beat.rank != self._rank:
            self._unheard_tenures, self._rival = 0, beat
        excused = (beat and not beat.stalled) or not self._bus.connected
        self._silent = 0 if excused or self._grace.excuses_silence else self._silent + 1
        if beat and math.isinf(beat.stalled_s):
            self._silent, self._rival = SILENT_BEATS, None
            self._grace.end()
        outranked = beat is not None and beat.rank <= self._rank
        has_slept = self._note_beat() == self._mute_at  # so it would be deposed again
        fit = self._is_fit() and not (self._turn or self._grace.is_given or has_slept)
        self._settled = self._settled + 1 if fit and self._hands_back() and not outranked else 0
        rival, outpaces = self._rival, self._outpaces()
        quicker = fit and rival and (rival.slow or (outpaces and rival.stalled_s < _WAITING_S))
        self._outpacing = self._outpacing + 1 if quicker else max(self._outpacing - 2, 0)

    def _is_fit(self) -> bool:
        return self._bus.connected and not self._bus.slow and self._ready()

    def _line_up(self, calls: Inbox) -> None:
        """One ahead that is alive but behind wakes no reserve, which would add to an overload."""
        step = self._bus.connected
        ahead = {rank: it._replace(silent=it.silent + step) for rank, it in self._ahead.items()}
        for rank, is_fit in (_CALL.unpack(message.data) for message in calls.drain()):
            ahead[rank] = _Standby(is_fit)
        writer = self._rival.rank if self._rival and not self._silent else None
        if writer is not None:  # if it is relieved, it is next in line before it can say so
            ahead[writer] = _Standby(is_fit=False)
        self._ahead = {
            rank: it
            for rank, it in ahead.items()
            if rank < self._rank and it.silent < SILENT_BEATS + _CALL_BEATS
        }
        if not self._ahead.keys() - {writer}:
            self._needed.set()
        elif self._turn and writer is not None:
            self._needed.clear()

    def _newest(self, inbox: Inbox) -> _Beat | None:
        """The latest writer's heartbeat, if one has come. Deposed writers' do not count."""
        beat = max((_Beat(*_BEAT.unpack(message.data)) for message in inbox.drain()), default=None)
        if beat is None or beat.epoch < self._epoch:
            return None
        self._epoch = beat.epoch
        return beat

    def _is_due(self) -> bool:
        # With no writer known, as at a cluster's start, the preferred node gets a head start.
        head_start = 0 if self._epoch else RANK_BEATS * self._rank
        patience = SILENT_BEATS + head_start + TURN_BEATS * self._turn
        if self._missed >= patience * _penalty(self._unheard_tenures) or self._is_awaited():
            return True
        relieved = self._rival is not None and self._rival.relieving
        beats = (RELIEVED_BEATS if relieved else SETTLED_BEATS) * _penalty(self._short_tenures)
        settled = self._settled >= min(beats, MOST_SETTLED_BEATS)
        return self._is_outpacing() or (settled and self._silent < RANK_BEATS)

    def _is_outpacing(self) -> bool:
        """A machine is called slow only after several looks, so that needs no further proof."""
        beats = 1 if self._rival and self._rival.slow else OUTPACING_BEATS
        return self._outpacing >= beats * _penalty(self._short_tenures)

    async def _beat(
        self, writer: Writer, inbox: Inbox, term: asyncio.Timeout, relieving: bool
    ) -> None:
        beats, last, moved = 0, writer.last, 0
        while not writer.fenced and self._epoch == writer.epoch:
            last, moved = writer.last, moved if writer.last == last else beats
            # A starved writer sleeps through its acknowledgements, which is not storage's fault.
            stalled_s = min(writer.stalled_s, (beats - moved + 1) * self._beat_s)
            state = stalled_s, self._bus.slow, relieving
            heartbeat = _BEAT.pack(writer.epoch, writer.last, self._rank, *state)
            if self._bus.connected:  # a writer that can only send must not hold its standby back
                await self._bus.publish(self._subject, heartbeat, redundant=True)
            await sleep_in_step(self._beat_s)
            self._newest(inbox)
            self._note_beat()
            beats += 1
            if beats == SECURE_BEATS:
                self._short_tenures = 0
            if beats >= SECURE_BEATS and writer.working_since is None:
                self._grace.forget()
        writer.fenced = True
        term.reschedule(0)


@asynccontextmanager
async def _until_deposed(term: asyncio.Timeout) -> AsyncIterator[None]:
    try:
        async with term:
            try:
                yield
            except* Fenced:
                pass
    except TimeoutError:
        if not term.expired():
            raise


def _uptime_s() -> float:
    return asyncio.get_running_loop().time()


def _penalty(tenures: int) -> int:
    return min(1 << max(tenures - 1, 0), LONGEST_PENALTY)

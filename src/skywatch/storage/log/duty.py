"""Which of several nodes writes a log. Fencing keeps it safe; this only keeps it quick and calm."""

import asyncio
import struct
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Final, NamedTuple

from skywatch.storage.log.bus import Bus, Inbox
from skywatch.storage.log.log import Log
from skywatch.storage.log.writer import Fenced, Writer

# Time is counted in beats that this process has lived through, not read from a clock, so a standby
# that wakes from a freeze does not mistake its own absence for the writer's.
BEAT_S: Final = 0.1
SILENT_BEATS: Final = 10  # before a standby takes over
RANK_BEATS: Final = 3  # more for each rank after the first standby's
SETTLED_BEATS: Final = 30  # ready for this long before taking the duty back
SECURE_BEATS: Final = 300  # a turn this long shows that the node is fit
LONGEST_PENALTY: Final = 16
STALLED_S: Final = 3.0  # a writer that cannot write says so, and counts as silent
RECOVERY_S: Final = 1.5  # its time to resume once the lanes work, as it may not be at fault
HEAD_START_S: Final = 1.0

_BEAT: Final = struct.Struct("<QB?")


class _Beat(NamedTuple):
    epoch: int
    rank: int
    stalled: bool


class Duty:
    """One node's claim to a log. Rank 0 is preferred, and takes the duty back once it is `ready`.

    while True:
        async with duty.turn() as writer:
            ...
    """

    def __init__(
        self, bus: Bus, log: Log, rank: int, ready: Callable[[], bool] = lambda: True
    ) -> None:
        self._bus = bus
        self._log = log
        self._rank = rank
        self._ready = ready
        self._subject = f"duty.{log.name}"
        self._epoch = 0  # the highest heard of
        # Each of these doubles a wait, so that rivals cannot duel.
        self._unheard_turns = 0  # taken since another writer was last heard
        self._short_turns = 0  # in a row
        self._silent = 0
        self._settled = 0
        self._rival_stalled = False

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[Writer]:
        """Stand by, then take over. When deposed, the body is cancelled and the block ends."""
        async with self._bus.subscribe(self._subject, redundant=True) as inbox:
            writer = await self._stand_by(inbox)
            self._epoch = max(self._epoch, writer.epoch)
            self._unheard_turns += 1
            self._short_turns += 1
            term = asyncio.timeout(None)
            beating = asyncio.create_task(self._beat(writer, inbox, term))
            try:
                async with _until_deposed(term):
                    yield writer
            finally:
                writer.fenced = True
                beating.cancel()

    async def _stand_by(self, inbox: Inbox) -> Writer:
        self._silent, self._settled, self._rival_stalled = 0, 0, False
        attempt: asyncio.Task[Writer] | None = None
        try:
            while not (attempt and attempt.done()):
                self._listen(inbox)
                if self._is_due():
                    attempt = attempt or asyncio.create_task(self._take_over())
                    await asyncio.wait([attempt], timeout=BEAT_S)
                    continue
                if attempt:
                    attempt.cancel()
                    attempt = None
                await asyncio.sleep(BEAT_S)
            return attempt.result()
        finally:
            if attempt:
                attempt.cancel()

    async def _take_over(self) -> Writer:
        # Fencing one lane while the other has no leader would leave the log with no writer at all.
        await self._log.last()
        if self._rival_stalled:
            await asyncio.sleep(RECOVERY_S)
        elif not self._epoch:  # an election may have used up the preferred node's head start
            await asyncio.sleep(HEAD_START_S * self._rank)
        return await self._log.take_over()

    def _listen(self, inbox: Inbox) -> None:
        beat = self._newest(inbox)
        if beat and beat.rank != self._rank:
            self._unheard_turns, self._rival_stalled = 0, beat.stalled
        excused = (beat and not beat.stalled) or not self._bus.connected
        self._silent = 0 if excused else self._silent + 1
        outranked = beat is not None and beat.rank <= self._rank
        fit = self._bus.connected and self._ready()
        self._settled = self._settled + 1 if fit and not outranked else 0

    def _newest(self, inbox: Inbox) -> _Beat | None:
        """The latest writer's heartbeat, if one has come. Deposed writers' do not count."""
        beat = max((_Beat(*_BEAT.unpack(message.data)) for message in inbox.drain()), default=None)
        if beat is None or beat.epoch < self._epoch:
            return None
        self._epoch = beat.epoch
        return beat

    def _is_due(self) -> bool:
        # With no writer known, as at a cluster's start, the preferred node gets a head start.
        places = max(self._rank - 1, 0) if self._epoch else self._rank
        patience = SILENT_BEATS + RANK_BEATS * places
        if self._silent >= patience * _penalty(self._unheard_turns):
            return True
        settled = self._settled >= SETTLED_BEATS * _penalty(self._short_turns)
        return settled and self._silent < RANK_BEATS

    async def _beat(self, writer: Writer, inbox: Inbox, term: asyncio.Timeout) -> None:
        beats = 0
        while not writer.fenced and self._epoch == writer.epoch:
            heartbeat = _BEAT.pack(writer.epoch, self._rank, writer.stalled_s > STALLED_S)
            await self._bus.publish(self._subject, heartbeat, redundant=True)
            await asyncio.sleep(BEAT_S)
            self._newest(inbox)
            beats += 1
            if beats == SECURE_BEATS:
                self._short_turns = 0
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


def _penalty(turns: int) -> int:
    return min(1 << max(turns - 1, 0), LONGEST_PENALTY)

"""Finds out whether this machine is alive but slow, and tells the other machines' keepers.

A slow machine is given no duty and no lane to lead. What is measured goes on being measurable
once those have left, so they do not come back until the machine is well. And it is compared with
the other machines', since a cluster that is slow all over has nowhere better to put them.
"""

import asyncio
import os
import random
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
import structlog

from skywatch.storage.log.store import Store

LOOK_S: Final = 0.5
SLOWER_BY: Final = 4
"""Than the typical other machine."""
SLOW_S: Final = 4 * LOOK_S
"""Of slow looks, less half of the others, so bursts count too. One barely slow counts for half."""
WELL_LOOKS: Final = 30  # in a row, before it is trusted again

_LONGEST_LOOK_S: Final = 1.5 * LOOK_S  # that counts, since a pause or two is not slowness
_RELAPSE_LOOKS: Final = 120
_MOST_PATIENCE: Final = 8 * WELL_LOOKS
_NAPS: Final = 6  # in a look
_FLOOR_LOOKS: Final = 1200  # a link's quickest round trip in this many is its length, not a queue
_ONE_IN: Final = 4  # of the machines that store may be slow at once, and as many of the others
_SILENT_S: Final = 10.0
_SUBJECT: Final = "slowness"
_UNHEARD_SUBJECT: Final = "nobody.listens"  # so the server itself answers
_SYNC_FILE: Final = "sync-probe"
_PROCESSOR_TIMES: Final = Path("/proc/stat")

_log = structlog.get_logger()


class Delays(msgspec.Struct, frozen=True, array_like=True):
    processor: float = 0.0
    network: float = 0.0
    disk: float = 0.0
    host: float = 0.0
    server: float = 0.0


SLOW: Final = Delays(processor=0.012, network=0.25, disk=0.15, host=0.4, server=0.025)
"""In being woken, in queues on the way to the best-connected peer, in one sync, in each second of a
virtual machine's cores, and in its own storage server's answers. A host that takes the cores in
short turns makes no wake-up late, and nor does a neighbour that competes for them."""
_ONLY_UNDER_LOAD: Final = ("network", "host", "server")


class _News(msgspec.Struct, frozen=True, array_like=True):
    machine: str
    delays: Delays
    slow: bool


class Judge:
    """Quick to call a machine slow, and slow to call it well."""

    def __init__(self) -> None:
        self.cause: str | None = None  # a field of `Delays`, while the machine is slow
        self.doubt_s = 0.0
        self._recent = deque[str | None](maxlen=WELL_LOOKS)
        self._patience = self._probation = self._well_looks = 0

    def look(self, own: Delays, others: Collection[Delays], taken_s: float = LOOK_S) -> None:
        def times_slow(part: str) -> float:
            usual_s = statistics.median_high(getattr(other, part) for other in others)
            return float(getattr(own, part) / max(getattr(SLOW, part), SLOWER_BY * usual_s))

        times, part = max((times_slow(p), p) for p in own.__struct_fields__) if others else (0, "")
        self._recent.append(cause := part if times > 1 else None)
        change_s = min(taken_s, _LONGEST_LOOK_S) * (min(times / 2, 1) if cause else -0.5)
        self.doubt_s = min(max(self.doubt_s + change_s, 0.0), SLOW_S)
        if cause and self.doubt_s == SLOW_S:
            self._convict(statistics.mode(filter(None, self._recent)))
        elif self._probation:
            self._probation -= 1
        elif sum(map(bool, self._recent)) <= 1:  # one stray look does not keep it out
            self.cause, self._well_looks = None, self._well_looks + 1

    def _convict(self, cause: str) -> None:
        """Some delays go when the work does. So after each relapse it is tried later."""
        if cause in _ONLY_UNDER_LOAD and not self.cause:
            relapse = self._patience and self._well_looks < _RELAPSE_LOOKS
            self._patience = min(2 * self._patience, _MOST_PATIENCE) if relapse else 2 * WELL_LOOKS
        self.cause, self._well_looks = cause, 0
        self._probation = self._patience if cause in _ONLY_UNDER_LOAD else 0


class Slowness:
    def __init__(self, store: Store, machine: str, folder: Path, busy: Callable[[], bool]) -> None:
        """It looks closely only while storage is `busy`, so that an idle machine does little."""
        self.judge = Judge()
        self._store, self._machine, self._folder, self._busy = store, machine, folder, busy
        self._heard: dict[str, tuple[float, _News]] = {}
        self._trips_s = defaultdict[str, deque[float]](lambda: deque(maxlen=_FLOOR_LOOKS))
        self._syncing: asyncio.Task[None] | None = None
        self._sync_began = self._sync_s = 0.0
        self.is_leaving = False
        self._ticks = _ticks()

    async def shun(self) -> None:
        """From now on the others treat this machine as slow, since it is about to stop."""
        self.is_leaving, self._store.links.slow = True, self._store.links.slow | {self._machine}
        await self._tell(_News(self._machine, Delays(), slow=True))

    async def _tell(self, news: _News) -> None:
        await self._store.bus.publish(_SUBJECT, msgspec.msgpack.encode(news))

    async def watch(self) -> None:
        bus, clock = self._store.bus, asyncio.get_running_loop().time
        async with bus.subscribe(_SUBJECT) as inbox:
            while True:
                # All do while any is slow, since the mean of several naps exceeds a typical one.
                closely = self._busy() or bool(self._store.links.slow or self.judge.doubt_s)
                began, delays = clock(), await self._look(closely)
                for message in inbox.drain():
                    news = msgspec.msgpack.decode(message.data, type=_News)
                    self._heard[news.machine] = clock(), news
                was_slow, own = self.judge.cause, self._decide(delays, began, clock())
                # All are compared with the few that store, so the others speak only when slow.
                if was_slow or own.slow or self._machine not in self._store.links.access.computing:
                    await self._tell(own)

    async def _look(self, closely: bool) -> Delays:
        """Naps are uneven, to miss no rhythm.

        Late ones end the look sooner, or a slower machine would take longer to tell.
        """
        clock, naps = asyncio.get_running_loop().time, _NAPS if closely else 1
        link, ends = self._store.links.all.get(self._machine), clock() + LOOK_S
        late_s, answers_s = list[float](), list[float]()
        while len(late_s) < naps and clock() < ends:
            nap_s, waited_s = LOOK_S / naps * random.uniform(0.5, 1.5), _stopwatch()
            await asyncio.sleep(nap_s)
            late_s.append(max(waited_s() - nap_s, 0.0))
            waited_s = _stopwatch()
            if closely and link and await link.ask(_UNHEARD_SUBJECT, b"", LOOK_S):
                answers_s.append(waited_s())
        woken_s, server_s = (statistics.fmean(each or [0.0]) for each in (late_s, answers_s))
        disk_s = self._disk_s(clock(), closely)
        return Delays(woken_s, self._queueing_s(), disk_s, self._stolen_s(), server_s)

    def _decide(self, delays: Delays, began: float, now: float) -> _News:
        heard = (news for at, news in self._heard.values() if at > now - _SILENT_S)
        others, before = [news for news in heard if news.machine != self._machine], self.judge.cause
        apart = [news for news in others if self._is_apart(news.machine)]
        computing = self._store.links.access.computing
        alike = computing if self._machine in computing else self._store.links.all
        # Where many are slow, the cluster is overloaded, and moving their work makes that worse.
        slow = sum(news.slow and news.machine in alike for news in apart)
        if before or slow < max(len(alike) // _ONE_IN, 1):
            usual = [news.delays for news in apart if news.machine not in computing]
            self.judge.look(delays, usual, now - began)
        if bool(self.judge.cause) != bool(before):
            event = "this machine is slow" if self.judge.cause else "this machine is quick again"
            _log.warning(event, **msgspec.structs.asdict(delays))
        own = _News(self._machine, delays, bool(self.judge.cause) or self.is_leaving)
        self._store.links.slow = frozenset(news.machine for news in (own, *others) if news.slow)
        return own

    def _is_apart(self, machine: str) -> bool:
        """A data centre's machines share its links to the others, and so are slow together."""
        domains = self._store.links.domains
        return machine != self._machine and domains.get(machine) != domains.get(self._machine)

    def _queueing_s(self) -> float:
        """One quick peer is enough to show that a delay is not this failure domain's."""
        links, delays_s = self._store.links, []
        if links.access.home_of(self._machine) in links.slow - {self._machine}:
            return 0.0  # the timed probes are those through that server
        for name, link in links.all.items():
            if self._is_apart(name) and link.client and (trips_s := links.round_trips_s[name]):
                self._trips_s[name].append(min(trips_s))
                delays_s.append(statistics.median(trips_s) - min(self._trips_s[name]))
        return min(delays_s, default=0.0)

    def _stolen_s(self) -> float:
        before, self._ticks = self._ticks, _ticks()
        *spent, stolen = (now - then for now, then in zip(self._ticks, before, strict=True))
        return stolen / max(sum(spent) + stolen, 1)

    def _disk_s(self, now: float, try_again: bool) -> float:
        if self._syncing and not self._syncing.done():
            return now - self._sync_began
        taken_s, self._sync_s = self._sync_s, 0.0
        if try_again:
            self._syncing, self._sync_began = (
                asyncio.create_task(asyncio.to_thread(self._sync)),
                now,
            )
        return taken_s

    def _sync(self) -> None:
        with suppress(OSError):  # a full or failed disk is reported in other ways
            file = os.open(self._folder / _SYNC_FILE, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                began = time.monotonic()
                os.write(file, b"\0")
                os.fdatasync(file)
                self._sync_s = time.monotonic() - began
            finally:
                os.close(file)


def _ticks() -> list[int]:
    """How all cores have spent their time. The last figure is what a host has taken from them."""
    with suppress(OSError), _PROCESSOR_TIMES.open("rb") as file:
        return [*map(int, file.readline().split()[1:9])]
    return [0] * 8


def _stopwatch() -> Callable[[], float]:
    """Gives the time since, less this process's own work."""
    clock = asyncio.get_running_loop().time
    began = clock() - time.process_time()
    return lambda: max(clock() - time.process_time() - began, 0.0)

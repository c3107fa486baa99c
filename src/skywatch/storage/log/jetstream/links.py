"""A connection to every server, and a running opinion of which ones work.

A probe goes out through the server in use, and should come back through all.
A frozen or cut-off server shows within four probes, a tenth of a second apart, long before
TCP would notice.

A cluster has only a few servers, so this costs each machine the same however many there are.
While all is well, only the machine's keeper probes, and it reports to the other processes. Each
of those probes for itself whenever a report is overdue, or leaves any server in doubt.
"""

import asyncio
import math
import secrets
from collections import defaultdict, deque
from typing import Final

import msgspec

from skywatch.base.rhythm import sleep_in_step
from skywatch.base.spreading import interleaved
from skywatch.storage.log.access import REPLICAS, Access
from skywatch.storage.log.jetstream.distances import LONGEST_ROUND_TRIP_S, remeasured
from skywatch.storage.log.jetstream.link import PROBE_S, Link
from skywatch.storage.log.jetstream.wire import Handler, Received

_DOUBTED_PROBES: Final = 2  # unheard for this many, and probes go out through every server
_REPORT_S: Final = 0.2
_OVERDUE_S: Final = _REPORT_S + 1.5 * PROBE_S
_TIMED_PROBES: Final = 5


class _Report(msgspec.Struct, frozen=True, array_like=True):
    well: frozenset[str] = frozenset()
    slow: frozenset[str] = frozenset()
    distances_s: dict[str, float] = {}


class Links:
    def __init__(self, access: Access, machine: str | None) -> None:
        self.machine, self._stray_turn = machine, secrets.randbits(16)
        self.all: dict[str, Link] = {}  # nearest first
        self.slow: frozenset[str] = frozenset()  # machines, as their keepers say
        self.is_prober = False  # for its machine
        self.round_trips_s = defaultdict[str, deque[float]](lambda: deque(maxlen=_TIMED_PROBES))
        """Of the latest probes, by the server that they came back through."""
        self.distances_s: dict[str, float] = {}  # the round trip to each data centre
        self.changed_at = -math.inf
        """When a server was last reached or lost, or its probation began or ended. About then,
        other processes move their subscriptions too."""
        self._standings: dict[Link, bool] = {}
        self._probes = f"probe.{secrets.token_hex(8)}"
        self._report = _Report()  # the last one heard; empty once it is overdue
        self._overdue: asyncio.TimerHandle | None = None
        self._in_doubt = asyncio.Event()
        self._subjects: dict[Handler, tuple[str, int]] = {}
        self.learn(access)

    @property
    def is_calm(self) -> bool:
        return not self.slow and all(link.steady for link in self.all.values())

    @property
    def round_trip_s(self) -> float:
        """To the furthest data centre within reach."""
        return max((link.distance_s for link in self.all.values() if link.linked), default=0.0)

    def usable(self, *, apart: bool = False) -> list[Link]:
        """Nearest first, except for those that are slow, or are or lately were cut off.

        With `apart` the data centres take turns, so that the second offers another way round.
        """

        def drawbacks(link: Link) -> tuple[bool, ...]:
            name = link.server.machine
            return not link.linked, not link.steady, name in self.slow and name != self.machine

        links = [link for link in self.all.values() if link.responsive]
        if self.distances_s:
            links.sort(key=lambda link: link.distance_s)
            links = interleaved(links, lambda link: link.server.place) if apart else links
        return sorted(links, key=drawbacks)

    def way_to(self, machine: str) -> Link | None:
        """The server that a machine listens on. One that has none of its own leaves a slow one."""
        home = self.access.home_of(machine)
        if home == machine or home not in self.slow:
            return self.all.get(home)
        places, well = self.access.places, [m for m in self.all if m not in self.slow]
        return next((self.all[m] for m in well if places.get(m) == places[home]), None)

    def learn(self, access: Access) -> None:
        """Reach these servers from now on. A machine that has been dropped keeps its own too."""
        self.access, self.domains = access, access.domains
        servers = {server.machine: server for server in access.servers}
        names, home = [*servers], access.home_of(self.machine or "")
        start = names.index(home) if home in servers else self._stray_turn % len(names)
        ring = [servers[name] for name in names[start:] + names[:start]]
        own = self.all.get(self.machine or "")
        if own and self.machine not in servers and (self.is_prober or home == self.machine):
            ring.insert(0, own.server)
        known, self.all = self.all, {}
        for server in sorted(ring, key=lambda server: server.place != ring[0].place):
            self.all[server.machine] = link = known.get(server.machine) or Link(server)
            link.server = server
        self._nearest = ring[0].machine
        self._reports = f"links.{self.machine or self._nearest}"
        self._subjects.setdefault(self._on_report, (self._reports, 1))
        self._in_doubt.set()

    async def subscribe(self, handler: Handler, subject: str, servers: int) -> None:
        """Through that many of the best servers, whichever they are at the time."""
        self._subjects[handler] = subject, servers
        self._resubscribe()

    def unsubscribe(self, handler: Handler) -> None:
        del self._subjects[handler]
        self._in_doubt.set()

    async def run(self) -> None:
        maintained: dict[Link, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._in_doubt.clear()
                for link in self.all.values():
                    if link not in maintained:
                        maintained[link] = tasks.create_task(self._maintain(link))
                for link in maintained.keys() - self.all.values():
                    maintained.pop(link).cancel()
                self._resubscribe()
                self._note_changes()
                if self._is_vouched_for():
                    await self._in_doubt.wait()
                    continue
                if self.is_prober:
                    await self._probe_and_report()
                else:
                    await self._probe()

    async def _probe_and_report(self) -> None:
        """While all is well it rests between probes, the longer the more servers each goes to."""
        await self._probe()
        well = frozenset(
            name
            for name, link in self.all.items()
            if link.linked and max(link.unheard, link.unlinked) < _DOUBTED_PROBES
        )
        report = msgspec.msgpack.encode(_Report(well, self.slow, self.distances_s))
        await self._tell(report)
        if all(link.steady if name in well else link.is_gone for name, link in self.all.items()):
            if len(self.all) > REPLICAS:
                await asyncio.sleep(_REPORT_S)
                await self._tell(report)
            await sleep_in_step(_REPORT_S - PROBE_S, every_s=_REPORT_S, after_s=-PROBE_S)

    async def _tell(self, report: bytes) -> None:
        for link in self.usable()[:1]:
            await link.publish(self._reports, report)

    async def _maintain(self, link: Link) -> None:
        def on_probe(message: Received) -> None:
            link.unheard = 0
            through, sent = msgspec.msgpack.decode(message.data)
            if through in (self._nearest, name := link.server.machine):  # else it went round
                self.round_trips_s[name].append(asyncio.get_running_loop().time() - sent)
            if (sender := self.all.get(through, link)) is not link:
                link.unlinked = sender.unlinked = 0

        await link.maintain(self.access, {self._probes: on_probe}, self._in_doubt.set)

    async def _probe(self) -> None:
        best, now = self.usable()[:1], asyncio.get_running_loop().time()
        for link in self.all.values():
            if link in best or max(link.unheard, link.unlinked) >= _DOUBTED_PROBES:
                await link.publish(self._probes, msgspec.msgpack.encode((link.server.machine, now)))
        await asyncio.sleep(PROBE_S)
        for link in self.all.values():
            link.age()
        if not self._report.well:
            trips = (
                (link.server.datacenter, trip_s)
                for name, link in self.all.items()
                for trip_s in self.round_trips_s.get(name, ())
                if link.server.datacenter and link.client
            )
            self._set_distances(remeasured(self.distances_s, trips))

    def _set_distances(self, distances_s: dict[str, float]) -> None:
        """This machine's own data centre is the nearest, however busy its servers are."""
        places = {**self.access.places, **self.access.computing}
        self.distances_s, own = distances_s, places.get(self.machine or "")
        for link in self.all.values():
            far_s = 0.0 if link.server.place == own else distances_s.get(link.server.place, 0.0)
            link.distance_s = min(far_s, LONGEST_ROUND_TRIP_S)

    def _on_report(self, message: Received) -> None:
        if self.is_prober:
            return
        if self._overdue:
            self._overdue.cancel()
        self._overdue = asyncio.get_running_loop().call_later(_OVERDUE_S, self._adopt, _Report())
        self._adopt(msgspec.msgpack.decode(message.data, type=_Report))

    def _adopt(self, report: _Report) -> None:
        if report == self._report:
            return
        if self._is_vouched_for():  # it starts from where its own probes would have got to
            for name in (self._report.well - report.well) & self.all.keys():
                self.all[name].unheard = self.all[name].unlinked = _DOUBTED_PROBES - 1
        self._report, self.slow = report, report.slow if report.well else self.slow
        self._set_distances(report.distances_s or self.distances_s)
        self._in_doubt.set()

    def _is_vouched_for(self) -> bool:
        return (
            not self.is_prober
            and bool(self._report.well)
            and all(
                link.steady if name in self._report.well else link.is_gone
                for name, link in self.all.items()
            )
        )

    def _note_changes(self) -> None:
        standings = {link: link.steady for link in self.all.values() if link.client}
        if standings != self._standings:
            self._standings, self.changed_at = standings, asyncio.get_running_loop().time()

    def _resubscribe(self) -> None:
        subjects = self._subjects.items()
        for place, link in enumerate(self.usable(apart=True)):
            link.subscribe_to(
                {handler: subject for handler, (subject, count) in subjects if place < count}
            )

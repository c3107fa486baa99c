"""The listed segments that are on too few machines, and what each archiver is doing about them.

Archivers tell each other over the bus. Only one thing depends on that for safety: a report that an
archiver holds a segment, which it sends after the files are synced.
"""

import asyncio
import contextlib
import functools
import math
from typing import Final

import msgspec

from skywatch.cluster.config import Layout, NodeSpec, Role
from skywatch.cluster.node import Node
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.placement import COPIES, ENOUGH_TO_TRIM, ranked
from skywatch.storage.log import Bus
from skywatch.storage.log.jetstream.keepers import COPYING, ask_keeper

REPORT_S: Final = 2.0
_SILENT_REPORTS: Final = 3.5
_LINES_KEPT: Final = 128  # more than the segments that can be pending
_SUBJECT: Final = "archive.report"


class Report(msgspec.Struct, frozen=True):
    archiver: str
    archived: int = 0  # the segments up to this one have been on enough machines
    held: frozenset[int] = frozenset()  # the later ones in this archiver's folder
    writing: int = 0  # a segment's number
    fit: bool = True  # its disk works, and its machine is not slow
    refilling: bool = False  # it lacks old segments


class _Roster:
    """What follows from one layout. Every archiver asks it several times for each report."""

    def __init__(self, layout: Layout) -> None:
        self.layout, self.archivers, domains = layout, layout.archivers, layout.archive_domains
        self.domains = {each.name: domains[each.machine] for each in self.archivers}
        storing, everyone = layout.servers, layout.with_role(Role.ARCHIVER)
        self.quiet = {each.name for each in everyone if each.machine not in storing}
        self.line = functools.lru_cache(_LINES_KEPT)(self._line)

    def _line(self, number: int | None) -> list[str]:
        line = self.archivers
        if number is not None and len(line) > COPIES:
            line = ranked(line, number, self.layout.places)
        return [archiver.name for archiver in line]


class Backlog:
    def __init__(self, node: Node, catalogue: Catalogue, folder: Folder, newest: Segment) -> None:
        self._node, self._catalogue, self._folder = node, catalogue, folder
        self.newest = newest  # of the listed segments
        self.pending: dict[int, Segment] = {}  # by number, rising
        self.own = Report(node.name, newest.archived)
        self._heard: dict[str, tuple[float, Report]] = {}  # each with the time that it lapses
        self._unheard = _now() + _SILENT_REPORTS * REPORT_S, Report("")
        self._known_roster = _Roster(node.newest_layout)
        self._changed, self._to_tell = asyncio.Event(), asyncio.Event()
        self._asking, self._asked_at = asyncio.Lock(), -math.inf
        self._said: list[list[str]] = []  # by the keepers of this data centre

    @property
    def archived(self) -> int:
        return self.own.archived

    @property
    def _roster(self) -> _Roster:
        if (layout := self._node.newest_layout) is not self._known_roster.layout:
            self._known_roster = _Roster(layout)
        return self._known_roster

    def archivers(self) -> list[NodeSpec]:
        return self._roster.archivers

    def holders(self, number: int) -> int:
        """Those that could fail together count as one."""
        names = {report.archiver for report in self._reports() if number in report.held}
        domains = self._roster.domains
        return len({domains[name] for name in names if name in domains})

    def is_silent(self, archiver: str) -> bool:
        return self._heard.get(archiver, self._unheard)[0] <= _now()

    def doubt(self, archiver: str, number: int) -> int:
        """0 if it says that it holds this new segment, 2 if it is silent, and else 1."""
        is_held = number in self._heard.get(archiver, self._unheard)[1].held
        return 2 if self.is_silent(archiver) else int(not is_held)

    def sharers(self) -> int:
        """This archiver, and the others here that refill. Zero if there is no other data centre."""
        layout = self._node.newest_layout
        names = {self._node.name, *(each.archiver for each in self._reports() if each.refilling)}
        places = [layout.places[each.machine] for each in self.archivers() if each.name in names]
        return places.count(layout.places.get(self._node.machine, "")) * (
            len(layout.datacenters) > 1
        )

    async def are_replicas_coming(self) -> bool:
        """To this data centre, or lone machine. They fill its links, and its logs are read afar."""
        layout, bus = self._node.newest_layout, self._node.store.bus
        async with self._asking:
            if _now() > self._asked_at + REPORT_S:
                here = layout.places.get(self._node.machine)
                servers = (name for name in layout.servers if layout.places[name] == here)
                self._said = await asyncio.gather(*(ask_keeper(bus, name) for name in servers))
                self._asked_at = _now()
        return any(COPYING in problems for problems in self._said)

    def writers(self, number: int) -> int:
        return sum(number == report.writing for report in self._reports())

    def place(self, number: int | None = None) -> int:
        """How many fit archivers come before this one: for a segment, or else for planning.

        Where all hold everything, the first always writes, and the others never load the encoder.
        """
        names = self._roster.line(number)
        if self.own.fit and self._node.name in names:
            names = names[: names.index(self._node.name)]
        return sum(report.fit and report.archiver in names for report in self._reports())

    def update(self, **changes: object) -> None:
        """Change this archiver's own report."""
        own = msgspec.structs.replace(self.own, **changes)
        if own != self.own:
            self.own = own
            self._to_tell.set()
        self._settle()

    async def news(self) -> None:
        """Wait for a change. At the latest, that is the next report."""
        await self._changed.wait()

    async def all_heard(self) -> None:
        """Wait until every archiver has reported, or would have."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SILENT_REPORTS * REPORT_S):
                while len(self._reports()) < len(self.archivers()):
                    await self.news()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for job in (self._follow(), self._listen(), self._tell()):
                group.create_task(job)

    async def _follow(self) -> None:
        async for segment in self._catalogue.follow(self.archived + 1):
            if await asyncio.to_thread(self._folder.has_sound, segment):
                self.update(held=self.own.held | {segment.number})
            self.pending[segment.number] = segment
            self.newest = segment if segment.number > self.newest.number else self.newest
            self.update(archived=max(self.archived, segment.archived))

    async def _listen(self) -> None:
        async with self._node.store.bus.subscribe(_SUBJECT) as inbox:
            async for message in inbox:
                report = msgspec.msgpack.decode(message.data, type=Report)
                if report.archiver != self._node.name:
                    silent_s = _SILENT_REPORTS * self._period_s(report)
                    self._heard[report.archiver] = _now() + silent_s, report
                    self._settle()

    async def _tell(self) -> None:
        while True:
            self._to_tell.clear()
            await self._node.store.bus.publish(_SUBJECT, msgspec.msgpack.encode(self.own))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._period_s(self.own)):
                    await self._to_tell.wait()
            self._settle()

    def _period_s(self, report: Report) -> float:
        """Between its reports, while it has no news. Every archiver hears them all.

        So the more machines only compute, the more seldom each of theirs reports. But
        nobody else writes a segment until its writer's report has lapsed.
        """
        quiet = self._roster.quiet  # those of machines that only compute
        is_quiet = report.archiver in quiet and not report.writing
        return REPORT_S * (max(len(quiet) / COPIES, 1) if is_quiet else 1)

    def _reports(self) -> list[Report]:
        now = _now()
        return [self.own, *(report for until, report in self._heard.values() if until > now)]

    def _is_safe(self, number: int) -> bool:
        """Whether it would outlast any failure that the logs would."""
        if len(self.archivers()) == 1 and self._node.newest_layout.lodgers:  # its disk has them too
            return bool(self.holders(number))
        if self.holders(number) < ENOUGH_TO_TRIM:
            return False
        names = {report.archiver for report in self._reports() if number in report.held}
        copies = sum(each.name in names for each in self.archivers())
        return copies > self._node.newest_layout.survives

    def _settle(self) -> None:
        archived = max(report.archived for report in self._reports())
        while self._is_safe(archived + 1):
            archived += 1
        held = frozenset(number for number in self.own.held if number > archived)
        self.own = msgspec.structs.replace(self.own, archived=archived, held=held)
        self.pending = {n: segment for n, segment in self.pending.items() if n > archived}
        changed, self._changed = self._changed, asyncio.Event()
        changed.set()


async def reported_archived(bus: Bus) -> int | None:
    """The furthest that any archiver says, or None if none speaks. The catalogue lags behind it."""
    said = []
    with contextlib.suppress(TimeoutError):
        async with bus.subscribe(_SUBJECT) as inbox, asyncio.timeout(2 * REPORT_S):
            async for message in inbox:
                said.append(msgspec.msgpack.decode(message.data, type=Report).archived)
    return max(said, default=None)


def _now() -> float:
    return asyncio.get_running_loop().time()

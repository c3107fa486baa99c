"""The archiver role. One runs on every machine, and each keeps its share of the segments.

A segment is listed, written by one archiver, and copied by two more. Logs are trimmed behind it
once two have synced it. Each job falls to the first working archiver in a line, and to the next if
it stays undone. Two archivers at one job only waste work.

No wait is counted from a process's start, so restarts cannot put the work off. The modules that
decode entries are imported only when needed, since they take most of an archiver's memory.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from typing import Final

from msgspec.structs import replace
from prometheus_client import Summary

from skywatch.cluster.health import SHARE_OF
from skywatch.cluster.node import Node
from skywatch.history.archive import transfer
from skywatch.history.archive.backlog import REPORT_S, Backlog
from skywatch.history.archive.blocks import earliest_after
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.facts import Facts
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.mirror import Mirror
from skywatch.history.archive.placement import COPIES
from skywatch.history.archive.sources import Unavailable
from skywatch.storage.log import Conflict, Trimmed

SEGMENT_S: Final = 30.0
"""The shortest that a segment spans, unless it would be too large."""
STAND_IN_S: Final = 30.0
"""Each archiver in line waits this much longer than the one before it."""
SLOW_S: Final = 120.0
"""If the oldest segment is still being written after this long, a second archiver writes it too."""
LATE_S: Final = 300.0
MOST_PENDING: Final = 64

_YIELD_S: Final = 1.0  # for each archiver ahead in line, whose report may be on its way
_WRITING_S: Final = 30.0  # of a full segment on a busy machine, before any holder can copy it
_TRIM_REST_S: Final = 10.0
_SECONDS = Summary("skywatch_archiving_seconds", "Time spent on new segments", ["step"])


async def run(node: Node) -> None:
    catalogue = await Catalogue.open(node.store)
    await Archiver(node, catalogue, await catalogue.newest()).run()


class Archiver:
    def __init__(self, node: Node, catalogue: Catalogue, newest: Segment) -> None:
        self._node, self._catalogue = node, catalogue
        self._folder = Folder(node.data_dir)
        self._backlog = Backlog(node, catalogue, self._folder, newest)
        self._mirror = Mirror(node, self._folder, catalogue, self._backlog)
        self._archived = Segment()  # the newest that has been on two machines
        self._disk_error = ""
        self._uncopyable = 0  # a segment that another archiver says it holds, but cannot give

    async def run(self) -> None:
        node, backlog = self._node, self._backlog
        self._archived = await self._catalogue.get(backlog.archived)
        async with asyncio.TaskGroup() as group:
            group.create_task(transfer.serve(node.store.bus, node.name, self._folder))
            for job in (backlog.run(), self._mirror.run(), self._watch()):
                group.create_task(job)
            await backlog.all_heard()
            for job in (self._plan(), self._write(), self._copy(), self._trim()):
                group.create_task(job)
            node.ready(lambda: self._disk_error or None, self._mirror.problem, self._lateness)

    def _lateness(self) -> str | None:
        if not self._archived.number:
            return "archiving its first segment"
        if self._overdue_s() <= LATE_S:
            return None
        age_s = self._node.now() - self._archived.through
        lone = self._backlog.holders(self._archived.number + 1)
        why = ": no other archiver has taken a copy" if lone else ""
        return f"the oldest unarchived entry is {age_s:,.0f} s old{why}"

    def _overdue_s(self) -> float:
        listed = (segment.time for segment in self._backlog.pending.values())
        return self._node.now() - min([self._archived.due, *listed])

    async def _watch(self) -> None:
        backlog = self._backlog
        while True:
            if backlog.archived > self._archived.number:
                self._archived = await self._catalogue.get(backlog.archived)
            if self._disk_error:
                await asyncio.sleep(REPORT_S)
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._folder.check_writable)
                    self._disk_error = ""
            backlog.update(fit=not (self._disk_error or self._node.store.bus.slow))
            duty = "standby" if backlog.place() else "active"
            self._node.facts |= {"duty": duty, "segments": self._archived.number}
            version = self._node.newest_layout.version
            self._node.facts[SHARE_OF] = 0 if self._mirror.problem() else version
            await backlog.news()

    async def _plan(self) -> None:
        node, backlog, looked, span_s = self._node, self._backlog, 0.0, SEGMENT_S
        facts = Facts(node.store)
        while True:
            before, now = backlog.newest, node.now()
            since = before.through if before.through <= now else 0.0  # the clock was set back
            start = max(since + span_s, looked + SEGMENT_S)
            if place := backlog.place():  # only once the first in line has let it slip
                start = max(start, before.due + place * STAND_IN_S, before.time + STAND_IN_S)
            known = before.generation <= node.newest_layout.generation
            if now < start or not known or len(backlog.pending) >= MOST_PENDING:
                await backlog.news()
                continue
            from skywatch.history.archive.planning import Planner

            planner, archived = Planner(facts, node.newest_layout, before), backlog.archived
            looked = now
            with contextlib.suppress(Conflict, Trimmed):  # another archiver was first
                segment, earliest = await asyncio.gather(
                    planner.plan(now, node.name, archived),
                    earliest_after(before, archived, self._catalogue, self._mirror.for_new),
                )
                span_s = min(planner.filled_s, SEGMENT_S)
                if segment:
                    await self._catalogue.add(replace(segment, earliest=earliest))
                    looked = 0.0
                    while backlog.newest.number < segment.number:
                        await backlog.news()

    async def _write(self) -> None:
        backlog = self._backlog
        while True:
            if not (segment := self._next_to_write()):
                await backlog.news()
                continue
            place = backlog.place(segment.number) + COPIES * await backlog.are_replicas_coming()
            await asyncio.sleep(_YIELD_S * place)
            if segment != self._next_to_write():
                continue
            backlog.update(writing=segment.number)
            try:
                with self._storing(segment, "writing"):
                    await self._build(segment)
            except Trimmed:  # only archivers trim what is archived, and only behind two copies
                backlog.update(archived=max(backlog.archived, segment.number))
            backlog.update(writing=0)

    def _next_to_write(self) -> Segment | None:
        """Whichever of a segment's holders is free writes it, unless all hold everything."""
        backlog = self._backlog
        first_places = COPIES if len(backlog.archivers()) > COPIES else 1
        unwritten = [
            segment
            for number, segment in backlog.pending.items()
            if self._may_take(segment, first_places)
            and (number == self._uncopyable or not backlog.holders(number))
        ]
        for segment in unwritten:
            if not backlog.writers(segment.number):
                return segment
        for segment in unwritten:
            slow = segment.number == backlog.archived + 1 and self._is_slow(segment)
            if slow and backlog.writers(segment.number) == 1:
                return segment
        return None

    async def _build(self, segment: Segment) -> None:
        from skywatch.history.archive.building import Builder

        before = await self._catalogue.get(segment.number - 1)
        async with self._mirror.lock(segment):
            await Builder(self._node, self._folder, segment, self._is_behind).build(before)

    async def _copy(self) -> None:
        backlog = self._backlog
        while True:
            await backlog.news()
            for number, segment in list(backlog.pending.items()):
                if backlog.holders(number) and self._may_take(segment, COPIES, _WRITING_S):
                    try:
                        with self._storing(segment, "copying"):
                            await self._mirror.copy(segment, is_behind=self._is_behind())
                    except Unavailable as error:
                        self._node.log.warning("cannot copy a new segment", error=str(error))
                        if self._is_slow(segment) and number == backlog.archived + 1:
                            self._uncopyable = number
                        await asyncio.sleep(REPORT_S)

    def _may_take(self, segment: Segment, first_places: int, grace_s: float = 0.0) -> bool:
        backlog = self._backlog
        wait_s = STAND_IN_S * max(backlog.place(segment.number) - first_places + 1, 0)
        is_due = not wait_s or self._node.now() >= segment.time + grace_s + wait_s
        lacking = segment.number in backlog.pending and segment.number not in backlog.own.held
        return is_due and lacking and not self._disk_error

    def _is_slow(self, segment: Segment) -> bool:
        return self._node.now() > segment.time + SLOW_S

    def _is_behind(self) -> bool:
        return self._overdue_s() > 2 * SEGMENT_S

    @contextlib.contextmanager
    def _storing(self, segment: Segment, step: str) -> Iterator[None]:
        """Reports the segment as held if the block ends well, or else the disk as broken."""
        try:
            with _SECONDS.labels(step).time():
                yield
        except OSError as error:
            self._disk_error = f"cannot write the archive: {error.strerror}"
            self._node.log.error(self._disk_error)
            self._folder.discard_staged(segment.name)
            self._backlog.update(fit=False)
        else:
            self._backlog.update(held=self._backlog.own.held | {segment.number})

    async def _trim(self) -> None:
        """Apart from the writing, since with many logs it takes many round trips."""
        node, trimmed, floors = self._node, 0, dict[str, int]()
        while True:
            await self._backlog.news()
            archived = self._archived
            if archived.number > trimmed and self._backlog.newest.author == node.name:
                from skywatch.history.archive.trimming import trim

                layout, listed = node.newest_layout, self._backlog.newest
                await trim(node.store, layout, self._catalogue, archived, listed, floors)
                trimmed = archived.number
                await asyncio.sleep(_TRIM_REST_S)

"""The archiver role. Three archivers each keep the whole archive, and one of them writes it.

The author stages a segment, waits until another archiver has synced a copy, lists it in the
catalogue, and only then trims the logs. If nobody is heard to write, another becomes the author.
Two authors at once only waste work, since the catalogue takes one segment for each number.
"""

import asyncio
import contextlib
import errno
from typing import Final

import msgspec
import numpy as np
from prometheus_client import Summary

from skywatch.cluster.node import Node
from skywatch.core.intake.records import RECEPTION
from skywatch.storage.archive import donors, sources
from skywatch.storage.archive.builder import Builder
from skywatch.storage.archive.catalogue import Catalogue, Segment
from skywatch.storage.archive.frames import frame_column
from skywatch.storage.archive.mirror import Mirror
from skywatch.storage.archive.needs import trim
from skywatch.storage.archive.sharing import help_authors
from skywatch.storage.archive.shelf import Shelf, number_of
from skywatch.storage.archive.writing import WRITTEN_SUBJECT, Written
from skywatch.storage.log import Conflict, Trimmed

SEGMENT_S: Final = 30.0
STAND_IN_S: Final = 45.0
"""The first archiver in line waits this much longer than the author, and the next twice this."""
LATE_S: Final = 300.0

_COPY_SUBJECT = "archive.copy"
_COPY_S = 20.0
_POLL_S = 1.0
_ROOM_BYTES = 256 << 20  # more than a failed segment gives back

_SECONDS = Summary("skywatch_archiving_seconds", "Time that the author spent on segments", ["step"])


def warm() -> None:
    frame_column(np.zeros(0, RECEPTION))


async def run(node: Node) -> None:
    await Archiver(node, await Catalogue.open(node.store)).run()


class Archiver:
    def __init__(self, node: Node, catalogue: Catalogue) -> None:
        self._node, self._catalogue = node, catalogue
        self._shelf = Shelf(node.data_dir)
        self._mirror = Mirror(node, self._shelf, catalogue)
        self._trouble: str | None = None
        self._was_full = False
        self._grew = node.now()  # when the catalogue was last seen to grow
        self._newest_own, self._published = Segment(), asyncio.Event()
        self._heard = 0, 0.0  # the number of the segment last announced, and when

    async def run(self) -> None:
        node, mirror = self._node, self._mirror
        listed = await self._catalogue.count()
        serving = donors.serve(node.store.bus, node.name, self._shelf)
        async with asyncio.TaskGroup() as group:
            group.create_task(help_authors(node, self._shelf, mirror))
            jobs = self._copy_for_others(), self._listen(), self._write(), self._trim()
            for job in (serving, mirror.run(), *jobs):
                group.create_task(job)
            node.ready(
                lambda: (
                    f"checking {listed - mirror.seen} segments" if mirror.seen < listed else None
                ),
                mirror.problem,
                self._problem,
            )

    def _problem(self) -> str | None:
        late_s = self._node.now() - self._grew
        return self._trouble or (
            f"nothing archived for {late_s:.0f} s" if late_s > LATE_S else None
        )

    async def _write(self) -> None:
        node, newest, behind = self._node, Segment(), False
        while True:
            if (count := await self._catalogue.count()) > newest.number:
                newest, behind = await self._catalogue.get(count), False
                self._grew, self._trouble = node.now(), None
            if self._was_full and await asyncio.to_thread(self._shelf.free_bytes) > _ROOM_BYTES:
                self._was_full, self._trouble = False, None
            wait_s = self._wait_s(newest)
            node.facts |= {
                "duty": "active" if wait_s == SEGMENT_S else "standby",
                "segments": count,
            }
            if not behind and node.now() < self._waits_from(newest) + wait_s:
                await asyncio.sleep(_POLL_S)
                continue
            builder, self._grew = Builder(node, self._shelf, newest), node.now()
            if segment := await self._publish(builder):
                newest, behind, self._trouble = segment, builder.behind, None
                self._newest_own = segment
                self._published.set()
            else:
                behind = False

    async def _trim(self) -> None:
        """Apart from the writing, since with many logs it takes most of a segment's time."""
        node, catalogue = self._node, self._catalogue
        while await self._published.wait():
            self._published.clear()
            await trim(node.store, node.newest_layout, catalogue, self._newest_own)

    async def _listen(self) -> None:
        async with self._node.store.bus.subscribe(WRITTEN_SUBJECT) as inbox:
            async for message in inbox:
                written = msgspec.msgpack.decode(message.data, type=Written)
                self._heard = number_of(written.segment), self._node.now()

    def _waits_from(self, newest: Segment) -> float:
        """A slow author is left to finish, but not one that begins again and again."""
        number, when = self._heard
        return self._grew + (
            min(max(when - self._grew, 0), LATE_S) if number > newest.number else 0
        )

    def _wait_s(self, newest: Segment) -> float:
        names = [spec.name for spec in self._node.group]
        author = names.index(newest.author) if newest.author in names else 0
        place = (names.index(self._node.name) - author) % len(names)
        # One that could not write lets the first in line go before it.
        return SEGMENT_S + STAND_IN_S * max(place, 1.5 if self._trouble else 0)

    async def _publish(self, builder: Builder) -> Segment | None:
        try:
            with _SECONDS.labels("writing").time():
                segment = await builder.build()
            with _SECONDS.labels("copying").time():
                await self._have_two_copies(segment)
            await self._catalogue.add(segment)
        except sources.Unavailable as error:
            self._node.log.warning("a share was lost with its writer", error=str(error))
        except OSError as error:
            self._trouble = f"cannot write the archive: {error.strerror}"
            self._was_full = error.errno == errno.ENOSPC
            self._node.log.error(self._trouble)
        except (Conflict, Trimmed) as error:
            self._node.log.info("another archiver wrote the segment first", error=str(error))
        else:
            return segment
        await asyncio.to_thread(self._shelf.discard, builder.name)
        return None

    async def _have_two_copies(self, segment: Segment) -> None:
        elsewhere = asyncio.create_task(self._have_copied(segment))
        try:
            await self._mirror.stage(segment.name)
            await elsewhere
        finally:
            elsewhere.cancel()

    async def _have_copied(self, segment: Segment) -> None:
        request = f"{self._node.name} {segment.name}".encode()
        while await self._catalogue.count() < segment.number:
            with contextlib.suppress(TimeoutError):
                await self._node.store.bus.request(_COPY_SUBJECT, request, _COPY_S)
                return
            self._trouble = "no other archiver has taken a copy, so the logs are not being trimmed"
        raise Conflict(f"segment {segment.number} is listed")

    async def _copy_for_others(self) -> None:
        node = self._node
        async with node.store.bus.subscribe(_COPY_SUBJECT) as inbox:
            async for message in inbox:
                author, name = message.data.decode().split()
                if author == node.name or number_of(name) <= self._mirror.seen:
                    continue
                try:
                    await self._mirror.stage(name)
                except (sources.Unavailable, OSError) as error:
                    node.log.warning("cannot copy a segment", segment=name, error=str(error))
                else:
                    await node.store.bus.publish(message.reply, b"synced")

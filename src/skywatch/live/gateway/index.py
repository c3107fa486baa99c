"""Keeps a gateway's `AlertTables` level with the alert log, and queries them off the event loop."""

import asyncio
import contextlib
import functools
import sqlite3
import tempfile
import zlib
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import structlog
from aiohttp import web

from skywatch.formats.alerts import Delivery
from skywatch.live.delivery.saved import BATCH_ALERTS, SavedAlerts
from skywatch.live.gateway.checked_tables import Damaged
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.history import ANY_FILE, FILE, AlertTables
from skywatch.live.gateway.queue import Queue
from skywatch.storage.log import Entry
from skywatch.storage.log.hedging import first_answer

_BATCH_ENTRIES, _BATCH_BYTES = 4096, 1 << 20
_BEHIND_STEPS = 100
_LOOK_UP_S = 0.5
_REST_S = 1.0  # between commits, unless somebody asks: each writes a page of every table
_SEARCHES = 2  # at once; more would crowd out the reading that builds the tables
_DAMAGE = (Damaged, sqlite3.DatabaseError, UnicodeDecodeError, MemoryError)

_T = TypeVar("_T")


class Index:
    def __init__(self, alerts: SavedAlerts, folder: Path) -> None:
        self._alerts, self._log, self._path = alerts, alerts.log, folder / FILE
        self._thread = ThreadPoolExecutor(1, "history")
        self._number = -1  # of the last step taken in; -1 while there is no usable file
        self._grown, self._damaged = asyncio.Condition(), asyncio.Event()
        self._asked = asyncio.Event()  # for steps that have not been taken in
        self._failure: str | None = None  # the last, until the tables have caught up
        self._searching = asyncio.Semaphore(_SEARCHES)

    async def ask(self, question: Callable[[AlertTables], _T]) -> _T:
        """Waits until the history holds every alert that this gateway has seen."""
        number = self._alerts.number
        while True:
            if self._number < number:
                self._asked.set()
            async with self._grown:
                await self._grown.wait_for(lambda: self._number >= number)
            try:
                return await self._call(lambda: self._answer(question))
            except _DAMAGE:
                self._rebuild()

    def _answer(self, question: Callable[[AlertTables], _T]) -> _T:
        try:
            return question(self._history)
        except MemoryError:  # from a damaged length, or from an answer that is really too large
            self._history.audit()
            raise web.HTTPServiceUnavailable(text="this gateway is short of memory") from None

    def _rebuild(self) -> None:
        self._number = -1
        self._damaged.set()

    async def after(self, operator: str, seq: int) -> list[Delivery]:
        """The next few alerts, of which there must be one.

        They come from the log if the tables are slow, as when they are being built, or if the
        tables have a gap there.
        """

        async def search() -> list[Delivery]:
            async with self._searching:
                return await self._alerts.search(operator, seq)

        async def look_up() -> list[Delivery]:
            if found := await self.ask(lambda history: history.after(operator, seq, BATCH_ALERTS)):
                return found
            found = await search()
            if found[0].seqs[operator] == seq + 1:  # so the gap is no restore's leap
                self._rebuild()
            return found

        found = await first_answer((attempt() for attempt in (look_up, search)), _LOOK_UP_S)
        assert found
        return found

    def problem(self) -> str | None:
        behind = self._number < 0 or self._number < self._alerts.number - _BEHIND_STEPS
        why = f", which has failed: {self._failure}" if self._failure else ""
        return f"indexing past alerts{why}" if behind else None

    async def run(self) -> None:
        with self._thread:
            self._thread.submit(self._delete_files, spare=FILE)  # those of earlier releases
            while True:
                try:
                    await self._use_file()
                except* Exception as errors:  # nothing here is worth ending the streams for
                    why, is_damage = repr(errors.exceptions[0]), errors.subgroup(_DAMAGE)
                    structlog.get_logger().warning("indexing failed", why=why)
                    # A step that failed again in a new file would only fail in the next one too.
                    if is_damage or why != self._failure:
                        self._thread.submit(self._delete_files)
                    self._failure = why
                await asyncio.sleep(1)  # the disk may be full

    def _delete_files(self, spare: str | None = None) -> None:
        """Runs on the tables' thread, so after their closing, which deletes some of these."""
        for path in self._path.parent.glob(ANY_FILE):
            if not (spare and path.name.startswith(spare)):
                path.unlink()

    async def _use_file(self) -> None:
        self._history = await self._call(lambda: AlertTables(str(self._path)))
        try:
            await self._call(self._history.audit)
            number, checksum = await self._call(self._history.progress)
            if number and (
                number > await self._log.last()
                or checksum != zlib.crc32((await self._log.get(number)).data)
            ):
                raise Damaged("it is not a copy of this cluster's alert log")
            self._damaged.clear()
            await self._reach(number)
            async with asyncio.TaskGroup() as group:
                group.create_task(self._follow(number + 1 if number else await self._log.first()))
                await self._damaged.wait()
                raise Damaged("a query met damage")
        finally:
            self._number = -1
            self._thread.submit(self._history.close)

    async def _follow(self, first: int) -> None:
        batch: list[Entry] = []
        size = 0
        async for entry in self._log.follow(first):
            batch.append(entry)
            size += len(entry.data)
            full = len(batch) >= _BATCH_ENTRIES or size >= _BATCH_BYTES
            if full or entry.number >= self._alerts.number:
                self._asked.clear()
                await self._call(functools.partial(self._history.add, batch))
                await self._reach(entry.number)
                batch, size = [], 0
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(0 if full else _REST_S):
                        await self._asked.wait()

    async def _reach(self, number: int) -> None:
        async with self._grown:
            self._number = number
            self._failure = self._failure if number < self._alerts.number else None
            self._grown.notify_all()

    async def _call(self, work: Callable[[], _T]) -> _T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)


INDEX = web.AppKey("index", Index)
SEARCHES = web.AppKey("searches", Queue)
"""For the questions that may take long, since all share the index's one thread."""


async def keep(app: web.Application) -> AsyncIterator[None]:
    """Runs the index for as long as the application runs."""
    gateway = app[GATEWAY]
    with tempfile.TemporaryDirectory() as scratch:  # for a node that has no folder of its own
        folder = gateway.node.config.data_dir(gateway.node.spec) or Path(scratch)
        app[INDEX] = Index(gateway.alerts, folder)
        app[SEARCHES] = Queue(1)
        task = asyncio.create_task(app[INDEX].run())
        yield
        task.cancel()
        await asyncio.wait([task])

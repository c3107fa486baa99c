"""A process's way to the logs, the ledgers and the bus."""

import asyncio
import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Final, Self

from skywatch.base.rhythm import sleep_in_step
from skywatch.storage.log.access import Access
from skywatch.storage.log.bus import Bus
from skywatch.storage.log.jetstream.bus import NatsBus
from skywatch.storage.log.jetstream.health import Health, survey
from skywatch.storage.log.jetstream.lanes import NatsLane, lane_names
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import Placer
from skywatch.storage.log.lane import BACKLOGS_AT_ONCE
from skywatch.storage.log.log import Ledger, Log
from skywatch.storage.log.writer import Writer

_PLACEMENT_S: Final = 1.0
_CALM_LOOKS: Final = 10


class Store:
    def __init__(self, links: Links, machine: str | None) -> None:
        self.links = links
        self.bus: Bus = NatsBus(links)
        self._machine = machine
        self._logs: dict[str, Log] = {}
        self._ledgers: dict[str, Ledger] = {}
        self._turns = asyncio.Semaphore(BACKLOGS_AT_ONCE)
        self._placer = Placer(links, self.bus)

    @classmethod
    @asynccontextmanager
    async def connect(cls, access: Access, machine: str | None = None) -> AsyncIterator[Self]:
        """Returns at once, and connects in the background. `machine` is where this process runs."""
        store = cls(Links(access, machine), machine)
        tasks = [asyncio.create_task(work) for work in (store.links.run(), store._place_leaders())]
        try:
            yield store
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    @property
    def has_every_log(self) -> bool:
        """Whether this machine has a replica of every log, so that reading one is local."""
        access = self.links.access
        return len(access.servers) <= access.replicas and self._machine not in access.computing

    async def log(self, name: str) -> Log:
        """Creates the log if it is new, which may wait for an election. So open logs at start."""
        if name not in self._logs:
            self._logs.setdefault(name, Log(name, await self._lanes(name, "a", "b")))
        return self._logs[name]

    async def ledger(self, name: str) -> Ledger:
        if name not in self._ledgers:
            self._ledgers.setdefault(name, Ledger(name, await self._lanes(name, "ledger")))
        return self._ledgers[name]

    async def has_log(self, name: str) -> bool:
        """If not, it has no entry, since a writer needs both lanes. Asking creates nothing."""
        lanes = (NatsLane(self.links, f"{name}_{suffix}") for suffix in "ab")
        return all(await asyncio.gather(*(lane.exists() for lane in lanes)))

    async def names(self) -> tuple[list[str], list[str]]:
        """Of all logs, and of all ledgers."""
        while (lanes := await lane_names(self.links)) is None:
            await asyncio.sleep(_PLACEMENT_S)
        names = sorted(lane.partition("_") for lane in lanes)
        logs = [name for name, _, suffix in names if suffix == "a"]
        return logs, [name for name, _, suffix in names if suffix == "ledger"]

    async def health(self) -> Health:
        """Returns within four seconds, whatever is down."""
        return await survey(self.links, self.bus)

    def problem(self) -> str | None:
        """Why a machine's death might stall a log that this process writes, if it might."""
        unplaced = [writer.name for writer in self._writers() if writer not in self._placer.placed]
        return f"placing the lane leaders of {', '.join(unplaced)}" if unplaced else None

    async def _lanes(self, name: str, *suffixes: str) -> list[NatsLane]:
        if not re.fullmatch(r"[a-z0-9-]+", name):
            raise ValueError(f"a log's name has only a-z, 0-9 and hyphens, unlike {name!r}")
        lanes = [NatsLane(self.links, f"{name}_{suffix}") for suffix in suffixes]
        for lane in lanes:
            lane.turns = self._turns
        await asyncio.gather(*(lane.create() for lane in lanes))
        return lanes

    def _writers(self) -> list[Writer]:
        return [log.writer for log in self._logs.values() if log.writer and not log.writer.fenced]

    async def _place_leaders(self) -> None:
        """A look costs each lane's leader a request, so it is rare while nothing has happened."""
        calm_looks = 0
        while machine := self._machine:
            await sleep_in_step(_PLACEMENT_S)
            calm_looks = calm_looks + 1 if self.links.is_calm and not self.problem() else 0
            if calm_looks < _CALM_LOOKS or calm_looks % _CALM_LOOKS == 0:
                await self._placer.improve(self._writers(), machine)

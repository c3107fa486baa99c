"""Looks after one machine's storage server: finds damage, and sees to a disk that was full.

JetStream repairs neither while it runs, so the cure is a restart, in which the gate mends.
"""

import asyncio
import random
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
import psutil
import structlog

from skywatch.log.disk import Disk
from skywatch.log.health import KEEPER_SUBJECT, lane_groups, survey_lanes
from skywatch.log.jetstream import DAMAGE_SUBJECT, NatsLane
from skywatch.log.scrub import Pace, is_held_elsewhere, is_whole
from skywatch.log.storage import PID_FILE
from skywatch.log.store import Store

RESTART_FILE: Final = "restart-wanted"  # tells the supervisor that this exit is no failure

_URGENT_BYTES: Final = 256 << 20  # checked at full speed after a start, before reporting health
_SCRUB_BYTES_PER_S: Final = 10 << 20
_SCRUB_EVERY_S: Final = 24 * 3600
_LOOK_S: Final = 1.0

_log = structlog.get_logger()


async def keep(store: Store, machine: str, data_dir: Path) -> None:
    keeper = _Keeper(store, machine, Disk(data_dir))
    async with asyncio.TaskGroup() as tasks:
        for work in (keeper.answer, keeper.take_reports, keeper.scrub, keeper.cure):
            tasks.create_task(work())


class _Keeper:
    def __init__(self, store: Store, machine: str, disk: Disk) -> None:
        self._store = store
        self._machine = machine
        self._disk = disk
        self._checked: psutil.Process | None = None  # the server whose urgent check is done
        self._damaged: set[str] = set()
        self._read_bytes = 0

    async def answer(self) -> None:
        async with self._store.bus.subscribe(f"{KEEPER_SUBJECT}.{self._machine}") as requests:
            async for request in requests:
                await self._store.bus.publish(request.reply, msgspec.json.encode(self._problems()))

    async def take_reports(self) -> None:
        async with self._store.bus.subscribe(f"{DAMAGE_SUBJECT}.{self._machine}") as reports:
            async for report in reports:
                await self._check(report.data.decode())

    async def scrub(self) -> None:
        """Check every replica after each start of the server, and then daily."""
        while True:
            if server := self._server():
                self._damaged, self._read_bytes = set(), 0
                checking = asyncio.create_task(self._check_all(server))
                try:
                    while self._server() == server and not checking.done():
                        await asyncio.sleep(_LOOK_S / 4)
                finally:
                    if not checking.cancel():
                        checking.result()
            await asyncio.sleep(_LOOK_S / 4)

    async def cure(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_S * random.uniform(0.5, 1.5))  # two keepers seldom coincide
            if (server := self._server()) and await self._needs_restart():
                _log.warning("restarting storage to mend it", damaged=sorted(self._damaged))
                for lane in self._damaged:
                    self._disk.note_damage(lane)
                (self._disk.folder / RESTART_FILE).touch()
                with suppress(psutil.NoSuchProcess):
                    server.terminate()
                while self._server() == server:
                    await asyncio.sleep(_LOOK_S)

    def _server(self) -> psutil.Process | None:
        with suppress(OSError, ValueError, psutil.Error):
            process = psutil.Process(int((self._disk.folder / PID_FILE).read_text()))
            if process.name() == "nats-server" and self._disk.folder.samefile(process.cwd()):
                return process
        return None

    def _problems(self) -> list[str]:
        problems = [f"the replica of {lane} is damaged" for lane in sorted(self._damaged)]
        if self._disk.folder.exists() and self._disk.is_full:
            problems.append("the disk is full")
        if self._checked != self._server():
            problems.append("checking the replicas")
        return problems

    async def _needs_restart(self) -> bool:
        if (
            not self._damaged
            or self._disk.is_full
            or not (await survey_lanes(self._store.links)).ok
        ):
            return False
        for name in list(self._damaged):
            lane = NatsLane(self._store.links, name)
            if await is_held_elsewhere(lane, self._machine):
                return True
        return False

    async def _check_all(self, server: psutil.Process) -> None:
        async def pace(size: int) -> None:
            self._read_bytes += size
            if self._read_bytes > _URGENT_BYTES:
                self._checked = server
                await asyncio.sleep(size / _SCRUB_BYTES_PER_S)

        done: set[str] = set()
        while True:
            groups = await lane_groups(self._store.links)
            for name, group in (groups or {}).items():
                if group and name not in done and self._machine not in group.behind:
                    if self._machine in (group.leader, *group.current):
                        await self._check(name, pace)
                    done.add(name)
            if groups is not None and done >= groups.keys():
                break
            await asyncio.sleep(_LOOK_S / 2)
        self._checked = server
        await asyncio.sleep(_SCRUB_EVERY_S)

    async def _check(self, name: str, pace: Pace | None = None) -> None:
        links = self._store.links
        while name not in self._damaged:
            if await is_whole(NatsLane(links, name), self._machine, pace):
                return
            group = (await lane_groups(links) or {}).get(name)
            if group and links.all[self._machine].linked and self._machine not in group.behind:
                _log.error("a replica is damaged", lane=name)
                self._damaged.add(name)

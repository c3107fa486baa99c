"""Real power cuts on one machine, under writes and trims. Needs root, for loop devices.

Each server has a file system of its own. A cut shuts that down without writing back its cache or
its journal, so all that was not synced is gone, which no kill can show.
"""

import asyncio
import fcntl
import os
import random
import struct
import subprocess
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final, Self

from skywatch.base.errors import SkywatchError
from skywatch.storage.log import Log, Store
from skywatch.testbed.storage.servers import Servers, require
from skywatch.testbed.storage.traffic import supervise
from skywatch.testbed.storage.waiting import background, until

FILE_SYSTEMS: Final = {
    "ext4": "loop,noauto_da_alloc",  # or it writes a renamed file back early, as others do not
    "xfs": "loop",
}
"""Those that can be shut down, with their mount options."""

_SHUT_DOWN, _KEEP_NOTHING = 0x8004587D, struct.pack("I", 2)  # FS_IOC_SHUTDOWN, with NOLOGFLUSH
_VOLUME_BYTES: Final = 1 << 30


class Volume:
    """A new file system in a file beside the folder, and mounted on it."""

    def __init__(self, folder: Path, kind: str) -> None:
        self._folder, self._image, self._kind = folder, folder.with_suffix(".img"), kind

    def __enter__(self) -> Self:
        self._folder.mkdir(parents=True)
        with self._image.open("xb") as image:
            image.truncate(_VOLUME_BYTES)
        _run(f"mkfs.{self._kind}", "-q", self._image)
        self._mount()
        return self

    def __exit__(self, *_: object) -> None:
        _run("umount", self._folder)
        self._image.unlink()

    def cut(self) -> None:
        folder = os.open(self._folder, os.O_RDONLY)
        try:
            if os.fstat(folder).st_dev == self._folder.parent.stat().st_dev:
                raise SkywatchError(f"{self._folder} is not mounted: a cut would stop a real disk")
            fcntl.ioctl(folder, _SHUT_DOWN, _KEEP_NOTHING)
        finally:
            os.close(folder)

    def power_on(self) -> None:
        """From a copy, since another mount namespace may keep the dead file system in use."""
        _run("cp", "--sparse=always", self._image, self._image.with_suffix(".snapshot"))
        self.roll_back()

    def snapshot(self) -> None:
        """Of the blocks beneath the file system, which keeps every inode and time as it is."""
        _run("fsfreeze", "--freeze", self._folder)
        try:
            _run("cp", "--sparse=always", self._image, self._image.with_suffix(".snapshot"))
        finally:
            _run("fsfreeze", "--unfreeze", self._folder)

    def roll_back(self) -> None:
        _run("umount", self._folder)
        self._image.with_suffix(".snapshot").replace(self._image)
        self._mount()

    @contextmanager
    def filled(self) -> Iterator[None]:
        """As by another program."""
        with (filler := self._folder / "filler").open("wb") as file:
            for size in (1 << 26, 1 << 20, 1 << 12):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), filler.stat().st_size, size)
        try:
            yield
        finally:
            filler.unlink()

    def _mount(self) -> None:
        _run("mount", "-o", FILE_SYSTEMS[self._kind], self._image, self._folder)


def _run(*command: str | Path) -> None:
    if (done := subprocess.run(command, capture_output=True, text=True)).returncode:
        raise SkywatchError(f"{command[0]} failed: {done.stderr.strip()}")


class Churn:
    """Writes that bring a Raft snapshot about once a second, and trims close behind them."""

    def __init__(self, log: Log, seed: float) -> None:
        self.log, self.written = log, 0
        self.kept: dict[int, bytes] = {}
        self._random, self._trimming = random.Random(seed), asyncio.Lock()

    async def run(self) -> None:
        writer, draw = await self.log.take_over(), self._random
        while True:
            for _ in range(draw.randrange(1, 20)):
                size = draw.choice([100, 300_000, 300_000, 2_500_000])
                data = draw.randbytes(size // draw.choice([1, 2, 4])).ljust(size, b"\0")
                self.written = await writer.append(data)
                self.kept[self.written] = data
            writer.prefer(draw.choice(writer.lanes))
            async with self._trimming:
                floor = self.written - draw.randrange(4)
                self.kept = {number: data for number, data in self.kept.items() if number >= floor}
                await self.log.trim(floor)
            await asyncio.sleep(draw.random() / 2)

    async def check(self) -> None:
        """It goes on, and holds all that was acknowledged and not trimmed."""
        async with self._trimming:
            kept = dict(self.kept)
            require(await self.log.last() >= max(kept), "a log has lost its end")
            read = self.log.read(min(kept), max(kept))
            found = {entry.number: entry.data async for entry in read}
            require(found == kept, "acknowledged entries have changed")
        await until(lambda: self.written > max(kept))


async def cut_and_start(
    servers: Servers, volumes: Mapping[str, Volume], machines: list[str]
) -> None:
    for machine in machines:
        volumes[machine].cut()
    servers.kill(*machines)
    for machine in machines:
        volumes[machine].power_on()
    servers.start(*machines)


async def soak(
    servers: Servers, volumes: Mapping[str, Volume], cuts: int, say: Callable[[str], None]
) -> None:
    draw = random.Random()
    async with Store.connect(servers.access, "a") as store:
        churns = [Churn(await store.log(name), draw.random()) for name in "xy"]
        keepers = (supervise(servers, machine) for machine in volumes)
        async with background(*keepers, *(churn.run() for churn in churns)):
            await until(lambda: all(churn.written for churn in churns))
            for cut in range(cuts):
                await asyncio.sleep(draw.uniform(1, 4))
                machines = sorted(draw.sample("abc", draw.choice([1, 2, 3, 3, 3])))
                await cut_and_start(servers, volumes, machines)
                if again := draw.random() < 0.3:  # in the middle of the recovery
                    await asyncio.sleep(draw.uniform(0.5, 5))
                    await cut_and_start(servers, volumes, machines)
                async with asyncio.timeout(60):
                    await asyncio.gather(*(churn.check() for churn in churns))
                await servers.healthy(60)
                say(f"  whole after cut {cut + 1}, of {len(machines)} of 3{again * ', twice'}")

"""Real power cuts on one machine, under writes and trims. Needs root, for loop devices.

    unshare --mount python -m tests.storage.log.power FOLDER --cuts 50 --seed 1

Each server has a file system of its own. A cut shuts that down without writing back its cache or
its journal, so all that was not synced is gone, which no kill can show.
"""

import argparse
import asyncio
import fcntl
import os
import random
import struct
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from skywatch.storage.log import Store
from tests.storage.log.servers import Servers
from tests.storage.log.traffic import background, supervise, until

SHUT_DOWN, KEEP_NOTHING = 0x8004587D, struct.pack("I", 2)  # EXT4_IOC_SHUTDOWN, with NOLOGFLUSH


class Volume:
    def __init__(self, folder):
        self.folder, self.image = folder, folder.with_suffix(".img")

    def __enter__(self):
        self.folder.mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", self.image, "1G"], check=True, capture_output=True)
        self.mount()
        return self

    def __exit__(self, *_):
        subprocess.run(["umount", self.folder], check=True)

    def mount(self):
        # Without this, ext4 writes a renamed file back early, as other file systems do not.
        subprocess.run(["mount", "-o", "loop,noauto_da_alloc", self.image, self.folder], check=True)

    def cut(self):
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, SHUT_DOWN, KEEP_NOTHING)
        os.close(folder)


class Churn:
    """Writes that bring a Raft snapshot about once a second, and trims close behind them."""

    def __init__(self, log, seed):
        self.log, self.kept, self.written = log, {}, 0
        self._random, self._trimming = random.Random(seed), asyncio.Lock()

    async def run(self):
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

    async def check(self):
        """It goes on, and holds all that was acknowledged and not trimmed."""
        async with self._trimming:
            kept = dict(self.kept)
            assert await self.log.last() >= max(kept)
            read = self.log.read(min(kept), max(kept))
            assert {entry.number: entry.data async for entry in read} == kept
        await until(lambda: self.written > max(kept))


async def cut_and_start(servers, volumes, machines):
    for machine in machines:
        volumes[machine].cut()
    servers.kill(*machines)
    for machine in machines:
        volumes[machine].__exit__()
        volumes[machine].mount()
    servers.start(*machines)


async def soak(servers, volumes, cuts, seed):
    draw = random.Random(seed)
    async with Store.connect(servers.access, "a") as store:
        churns = [Churn(await store.log(name), f"{seed}{name}") for name in "xy"]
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
                started = time.monotonic()
                async with asyncio.timeout(60):
                    await asyncio.gather(*(churn.check() for churn in churns))
                waited_s = time.monotonic() - started
                await servers.healthy(60)
                print(f"cut {cut}, of {machines}{again * ' twice'}: whole after {waited_s:.1f} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--cuts", type=int, default=50)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with ExitStack() as stack:
        volumes = {name: stack.enter_context(Volume(options.folder / name)) for name in "abc"}
        servers = stack.enter_context(Servers(options.folder))
        asyncio.run(soak(servers, volumes, options.cuts, options.seed))


if __name__ == "__main__":
    main()

"""Processor time that a node spends on each entry that it follows, and on each question it asks.

    python -m benchmarks.messaging

Entries come five times a second, as in a cluster, so each finds the processor's caches cold.
"""

import asyncio
import multiprocessing
import tempfile
import time
from contextlib import aclosing
from pathlib import Path

import uvloop

from skywatch.storage.log import Store
from skywatch.testbed.storage.servers import Servers

LOGS, TICK_S, TICKS = ("a", "b", "c"), 0.2, 40
ENTRY, ANSWER = bytes(150_000), bytes(50_000)


async def write(store, name):
    writer = await (await store.log(name)).take_over()
    while True:
        await asyncio.sleep(TICK_S - time.time() % TICK_S)
        await writer.append(ENTRY)


async def answer(store):
    async with store.bus.subscribe("question") as questions:
        async for question in questions:
            await store.bus.publish(question.reply, ANSWER)


def serve(access):
    async def both():
        async with Store.connect(access, "a") as store:
            await asyncio.gather(answer(store), *(write(store, name) for name in LOGS))

    uvloop.run(both())


async def follow(store, name):
    log = await store.log(name)
    async with aclosing(log.follow(await log.last_hint() + 1)) as entries:
        for _ in range(TICKS):
            await anext(entries)


async def ask(store, _name):
    for _ in range(TICKS):
        await asyncio.sleep(TICK_S - time.time() % TICK_S)
        await store.bus.request("question", b"", 5.0, at="a")


async def measure(access):
    async with Store.connect(access, "b") as store:
        for name in LOGS:
            await (await store.log(name)).get(1)
        began = time.process_time()
        await asyncio.sleep(TICKS * TICK_S)
        idle_s = time.process_time() - began
        print(f"probing the servers: {1e3 * idle_s / TICKS / TICK_S:.1f} ms a second")
        for work in (follow, ask):
            began = time.process_time()
            await asyncio.gather(*(work(store, name) for name in LOGS))
            each_s = (time.process_time() - began - idle_s) / TICKS / len(LOGS)
            print(f"{work.__name__}: {1e6 * each_s:.0f} µs each")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Servers(Path(folder)) as servers:
        multiprocessing.Process(target=serve, args=[servers.access], daemon=True).start()
        uvloop.run(measure(servers.access))

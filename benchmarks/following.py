"""Processor time that a scorer spends on each slice, from asking for it to a tick's taking it.

    python -m benchmarks.following [SPREAD_S]

It follows as many logs as a scorer of `world` does, and runs no engine. A tick's entries are
committed over SPREAD_S, by default 0.2, so each finds the processor's caches cold.
"""

import asyncio
import multiprocessing
import random
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import uvloop

from skywatch.cluster.logs import Shard
from skywatch.core.intake.records import RECEPTION, UPTIME, Batch
from skywatch.formats.receptions import Header, encode_entry, numbered
from skywatch.formats.tick import Bookmark, Consumed, Progress
from skywatch.live.ingest.for_scorers.slices import SliceServer
from skywatch.live.scoring.inputs import Inputs, read_slice
from skywatch.storage.log import Store
from skywatch.testbed.storage.servers import Servers

LOGS, TICK_S, TICKS, UNTIMED = 18, 0.4, 50, 5
RECEPTIONS, RECEIVERS = 5500, 3300  # of a slice
SHARD = Shard(0, 0, 12)


def entry(through):
    rng, receptions = np.random.default_rng(0), np.zeros(RECEPTIONS * SHARD.count, RECEPTION)
    messages = rng.integers(len(receptions) // 3, size=len(receptions))
    receptions["head"], receptions["body"] = messages, messages * 0x2545F4914F6C
    for name, values in ("receiver", RECEIVERS), ("clock", 1 << 40), ("signal", 256):
        receptions[name] = rng.integers(values, size=len(receptions))
    uptimes = np.zeros(RECEIVERS, UPTIME)
    receptions["server_time"], uptimes["receiver"] = through, np.arange(RECEIVERS)
    batch = Batch(numbered(receptions, 0, SHARD.count), uptimes)
    return encode_entry(Header(through - TICK_S, through, 0, len(receptions)), batch, SHARD.count)


def serve(access, entries, spread_s):
    async def one(store, ingest):
        server = SliceServer(store, ingest, "a", 0)
        serving = asyncio.create_task(server.serve())
        for number, (through, payload) in enumerate(entries, 1):
            await asyncio.sleep(through + random.uniform(0, spread_s) - time.time())
            server.add(number, payload)
        await serving

    async def every():
        async with Store.connect(access, "a") as store:
            await asyncio.gather(*(one(store, ingest) for ingest in range(LOGS)))

    uvloop.run(every())


async def measure(access, start):
    progress = Progress(start, start, dict.fromkeys(range(LOGS), Consumed()), 0, Bookmark(0, 0))
    async with Store.connect(access, "b") as store:
        with closing(Inputs(store, SHARD, progress)) as inputs:
            while inputs.pacer.now < start + (TICKS - 0.5) * TICK_S:
                if inputs.pacer.now < start + UNTIMED * TICK_S:
                    began, count = time.process_time(), 0
                due = await inputs.step(time.time)
                inputs.advance(due.now, due.consumed)
                count += len(due.slices)
    print(f"{1e6 * (time.process_time() - began) / count:.0f} µs a slice")


if __name__ == "__main__":
    read_slice(1, entry(1.0), SHARD)  # which loads the compiled code
    with tempfile.TemporaryDirectory() as folder, Servers(Path(folder)) as servers:
        start, spread_s = time.time() + 8, float(sys.argv[1]) if sys.argv[1:] else 0.2
        entries = [(at, entry(at)) for at in (start + TICK_S * np.arange(1, TICKS + 1)).tolist()]
        arguments = servers.access, entries, spread_s
        multiprocessing.Process(target=serve, args=arguments, daemon=True).start()
        uvloop.run(measure(servers.access, start))

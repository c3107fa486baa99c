"""How long a dispatcher takes to restart and a client to resume, on three real storage nodes.

python -m benchmarks.resuming [verdicts|alerts]
"""

import asyncio
import gc
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import closing
from functools import partial
from itertools import cycle, islice, product
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.delivery import LOADS, make_operators, make_ticks
from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.logs import ALERTS, REGISTRY, shard_log
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.formats.tick import encode_tick
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.publisher import Publisher
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.steps import CHECKPOINT_STEPS, recover
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.feed import Feed, Ring
from skywatch.live.gateway.index import Index
from skywatch.live.gateway.verdicts import VerdictStream
from skywatch.storage.log import Store
from skywatch.testbed.storage.servers import Servers
from tests.live.delivery.outcomes import WEST, change, outcome
from tests.live.gateway.rig import REGIONS, founding, make_node

STEPS = (1_023, 10_239)  # each just short of a checkpoint, which is the worst case
STEPS_PER_INCIDENT = 2
STREAMS = 80
BACKLOG_S = 120
TICKS_PER_S = round(1 / LOADS["peak"].layout.tick_s)
CLIENTS = (1, 20)  # at once, on one gateway


async def report(what: str, work: Callable[[], Awaitable[object]]) -> None:
    runs = []
    for _ in range(3):
        start = time.perf_counter()
        await work()
        runs.append(time.perf_counter() - start)
    print(f"{what}: {min(runs):.3f} to {max(runs):.3f} s")


async def alerts(store: Store, kept: Path) -> None:
    log, state = await store.log(ALERTS), Dispatcher()
    writer, number = await log.take_over(), 0

    async def open_streams(folder: Path | None) -> None:
        """On a gateway that has just started, with its folder or an empty one."""
        saved = await SavedAlerts.load(log)
        with tempfile.TemporaryDirectory() as empty:
            index = Index(saved, folder or Path(empty))
            indexing = asyncio.create_task(index.run())
            seqs = (n * saved.last_seq("west") // STREAMS for n in range(STREAMS))
            await asyncio.gather(*(saved.after("west", seq, index.after) for seq in seqs))
            indexing.cancel()
            await asyncio.wait([indexing])

    for steps in STEPS:
        while number < steps:
            changes = [change(number, each, WEST, issued=number) for each in ("opened", "closed")]
            decided = outcome(changes=[] if number % STEPS_PER_INCIDENT else changes)
            deliveries = state.dispatch(decided, REGIONS.route(decided))
            whole = None if (number + 1) % CHECKPOINT_STEPS else state
            step = Step(number, Position(0, [0]), deliveries, state.seqs, whole)
            number = await writer.append(encode_step(step))
        await report(f"{steps} steps, restart", lambda: recover(log, writer.last))
        await open_streams(kept)
        for name, folder in [("its folder", kept), ("an empty folder", None)]:
            what = f"{steps} steps, first alerts of {STREAMS} streams, with {name}"
            await report(what, partial(open_streams, folder))


async def verdicts(store: Store) -> None:
    load, layout = LOADS["peak"], LOADS["peak"].layout
    operators = make_operators(load.operators, np.random.default_rng())
    await StoredRegistry(await store.ledger(REGISTRY)).edit(lambda _: founding(layout, operators))
    node, ticks = await make_node(store, layout, time.time, "a"), BACKLOG_S * TICKS_PER_S
    made, publishing = make_ticks(load, operators, 50), []
    for shard in range(load.shards):
        writer = await (await store.log(shard_log(0, shard))).take_over()
        publisher = Publisher(store.bus, writer.name, 0, "a")
        publishing.append(asyncio.create_task(publisher.run()))
        for tick in islice(cycle(made), ticks):
            publisher.add(await writer.append(encode_tick(tick)), tick)

    async def resume(feed: Feed, operator: str, behind_s: int) -> int:
        place = Place(layout, Position(0, [ticks - behind_s * TICKS_PER_S] * load.shards))
        with closing(VerdictStream(feed, operator, place)) as stream:
            sent = b"".join(stream.poll(0.0)).count(b'"seq"')
            while min(place.numbers) < ticks:
                await stream.pause()
                sent += b"".join(stream.poll(0.0)).count(b'"seq"')
        return sent

    async def resume_all(clients: int, behind_s: int) -> None:
        feed, began = Feed(node), time.process_time()
        feed.rings = [Ring(ticks) for _ in range(load.shards)]
        for shard in range(load.shards):
            feed.backlog(0, shard).end = ticks
        sent = await asyncio.gather(*(resume(feed, o.id, behind_s) for o in operators[:clients]))
        print(f"  {(time.process_time() - began) / sum(sent) * 1e6:.1f} us of CPU a verdict")

    for behind_s, clients in product((20, BACKLOG_S), CLIENTS):
        work = partial(resume_all, clients, behind_s)
        await report(f"{clients} resuming {behind_s} s of peak", work)


async def main(servers: Servers) -> None:
    await servers.healthy()
    async with Store.connect(servers.access, "a") as store:
        if "alerts" not in sys.argv:
            await verdicts(store)
        if "verdicts" not in sys.argv:
            await alerts(store, servers.folder)


if __name__ == "__main__":
    gc.freeze()  # as a node does
    with tempfile.TemporaryDirectory() as folder, Servers(Path(folder)) as started:
        uvloop.run(main(started))

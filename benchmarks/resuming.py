"""How long a dispatcher takes to restart and a client to resume, on three real storage nodes.

python -m benchmarks.resuming
"""

import asyncio
import gc
import tempfile
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.delivery import LOADS, make_operators, make_outcome
from skywatch.cluster.logs import ALERTS, shard_log
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.shards import Position
from skywatch.live.delivery.steps import CHECKPOINT_STEPS, Step, encode_step, recover
from skywatch.live.gateway.encoding import Audience
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.verdicts import VerdictStream
from skywatch.storage.log import Store
from tests.live.delivery.outcomes import WEST, change, outcome
from tests.live.gateway.rig import REGIONS, make_layout, tick_entry
from tests.storage.log.servers import Servers

STEPS = (1_023, 20_479)  # each just short of a checkpoint, which is the worst case
STEPS_PER_INCIDENT = 100
BACKLOG_S = 120
CLIENTS = (1, 20)  # at once, on one gateway


async def report(what: str, work: Callable[[], Awaitable[object]]) -> None:
    runs = []
    for _ in range(3):
        start = time.perf_counter()
        await work()
        runs.append(time.perf_counter() - start)
    print(f"{what}: {min(runs):.3f} to {max(runs):.3f} s")


async def alerts(store: Store) -> None:
    log, state = await store.log(ALERTS), Dispatcher()
    writer, number = await log.take_over(), 0

    async def read(count: float) -> None:
        saved, seq = await SavedAlerts.load(log), 0
        while seq < min(count, saved.last_seq("west")):
            seq += len(await saved.after("west", seq))

    for steps in STEPS:
        while number < steps:
            changes = [change(number, each, WEST, issued=number) for each in ("opened", "closed")]
            decided = outcome(changes=[] if number % STEPS_PER_INCIDENT else changes)
            deliveries = state.dispatch(decided, REGIONS.route(decided))
            whole = None if (number + 1) % CHECKPOINT_STEPS else state
            step = Step(number, Position(0, [0]), deliveries, state.seqs, whole)
            number = await writer.append(encode_step(step))
        await report(f"{steps} steps, restart", lambda: recover(log, writer.last))
        await report(f"{steps} steps, first alert", lambda: read(1))
        await report(f"{steps} steps, all {state.seqs['west']} alerts", lambda: read(np.inf))


async def verdicts(store: Store) -> None:
    rate, copies, operator_count, shards = LOADS["peak"]
    rng = np.random.default_rng()
    regions, ticks = Regions(make_operators(operator_count, rng)), BACKLOG_S * 10
    for shard in range(shards):
        writer = await (await store.log(shard_log(0, shard))).take_over()
        for _ in range(ticks):
            decided = make_outcome(rate // shards // 10, copies, rng)
            await writer.append(tick_entry(decided, regions=regions))

    async def resume(feed: Feed, operator: int) -> None:
        place = Place(make_layout(shards), Position(0, [0] * shards))
        stream = VerdictStream(feed, Audience(f"op{operator}", 100), place)
        while min(place.position.numbers) < ticks:
            stream.poll()
            await stream.pause()
        stream.close()

    async def resume_all(clients: int) -> None:
        feed = Feed(store, time.time)
        feed.generation = -1  # so that everything is read from the logs
        await asyncio.gather(*(resume(feed, operator) for operator in range(clients)))

    for clients in CLIENTS:
        await report(f"{clients} resuming {BACKLOG_S} s of peak", partial(resume_all, clients))


async def main(servers: Servers) -> None:
    await servers.healthy()
    async with Store.connect(servers.access, "a") as store:
        await verdicts(store)
        await alerts(store)


if __name__ == "__main__":
    gc.freeze()  # as a node does
    with tempfile.TemporaryDirectory() as folder, Servers(Path(folder)) as started:
        uvloop.run(main(started))

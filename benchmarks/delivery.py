"""What it costs to get verdicts from the shards' writers to operators' sockets.

python -m benchmarks.delivery [peak|growth|idle]...

Real gateways, storage nodes and sockets. One process stands in for all the shards' writers: it
publishes made-up ticks, and runs no engine. Each operator has a verdict and an alert stream.
"""

import asyncio
import gc
import itertools
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import shapely
import uvloop
from aiohttp import web
from msgspec.structs import replace

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.config import Layout, NodeSpec, Role
from skywatch.cluster.logs import ALERTS, REGISTRY, shard_log
from skywatch.cluster.planning.ports import is_free
from skywatch.cluster.registry import Operator, pack_region
from skywatch.core.engine.outcome import LOST, VERDICT, Outcome, Verdict
from skywatch.formats.tick import SavedTick
from skywatch.live.delivery.publisher import Publisher
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.tenure import Tenure
from skywatch.live.gateway.node import make_runner, open_gateway
from skywatch.storage.log import Access, Store
from skywatch.testbed.storage.servers import Servers, free_ports
from tests.live.gateway.rig import founding, make_layout, make_node, make_tick

SETTLE_S, MEASURE_S = 8, 15


class Load(NamedTuple):
    verdicts_per_s: int
    copies: int
    operators: int
    shards: int
    gateways: int
    connected: bool = True

    @property
    def layout(self) -> Layout:
        """With an ingest node for each gateway, since their number sets the length of a tick."""
        layout = make_layout(self.shards)
        ingests = [NodeSpec(f"ingest-{n}", Role.INGEST, n, "a", {}) for n in range(self.gateways)]
        return replace(layout, nodes=layout.nodes + ingests)


LOADS = {
    "peak": Load(36_000, 6, 40, 3, 3),
    "growth": Load(60_000, 30, 200, 12, 12),
    "idle": Load(36_000, 6, 40, 3, 3, connected=False),
}


def make_operators(count: int, rng: np.random.Generator) -> list[Operator]:
    """They tile a continent, with 200 or so corners each and a tenth of overlap."""
    sky = shapely.box(-30, 20, 50, 70)
    seeds = shapely.multipoints(rng.uniform((-30, 20), (50, 70), (count, 2)))
    cells = shapely.intersection(shapely.get_parts(shapely.voronoi_polygons(seeds)), sky)
    grown = shapely.buffer(cells, 0.025 * np.sqrt(shapely.area(cells)), quad_segs=50)
    return [
        Operator(f"op{n}", pack_region(shape.__geo_interface__)) for n, shape in enumerate(grown)
    ]


def make_outcome(count: int, copies: int, rng: np.random.Generator) -> Outcome:
    now, rows = time.time(), np.zeros(count, VERDICT)
    rows["head"] = 0x8D000000 + rng.integers(1 << 24, size=count)
    rows["body"], rows["seq"] = rng.integers(1 << 56, size=count), rng.integers(9999, size=count)
    rows["lat"] = rows["route_lat"] = rng.uniform(20, 70, count)
    rows["lon"] = rows["route_lon"] = rng.uniform(-30, 50, count)
    for name in ("route_true_lat", "route_true_lon", "true_lat", "true_lon", "true_radius_km"):
        rows[name] = np.nan
    rows["time"], rows["resolution_km"] = now - rng.random(count), rng.uniform(1, 9, count)
    rows["callsign"] = 0x2CC371C32CE0  # KLM1023
    rows["verdict"], rows["used"] = Verdict.CLEAN, copies
    receptions = (1 << 44) + rng.integers(1 << 20, size=count * copies)
    return Outcome(now, "e2-0123456789abcdef", rows, receptions, np.zeros(0, LOST), [])


def make_ticks(load: Load, operators: list[Operator], count: int) -> list[SavedTick]:
    rng, regions = np.random.default_rng(), Regions(operators)
    size = round(load.verdicts_per_s / load.shards * load.layout.tick_s)
    return [make_tick(make_outcome(size, load.copies, rng), regions=regions) for _ in range(count)]


async def write(access: Access, load: Load, operators: list[Operator]) -> None:
    ticks, tick_s = itertools.cycle(make_ticks(load, operators, 20)), load.layout.tick_s
    async with Store.connect(access, "a") as store, asyncio.TaskGroup() as group:
        publishers = [Publisher(store.bus, shard_log(0, s), 0, "a") for s in range(load.shards)]
        for publisher in publishers:
            group.create_task(publisher.run())
        gc.freeze()
        for number in itertools.count(1):
            await asyncio.sleep(tick_s - time.time() % tick_s + 0.002)
            for publisher, tick in zip(publishers, ticks, strict=False):
                now = time.time()
                progress = replace(tick.progress, now=now - 0.2, issued=now)
                outcome = replace(tick.outcome, issued=now)
                publisher.add(number, SavedTick(progress, outcome, tick.routes))


async def dispatch(access: Access, load: Load) -> None:
    async with Store.connect(access, "b") as store:
        node = await make_node(store, load.layout, time.time, "b")
        log = await store.log(ALERTS)
        await Tenure(node).run(log, await log.take_over())


async def serve(access: Access, load: Load, machine: str, port: int) -> None:
    async with Store.connect(access, machine) as store, asyncio.TaskGroup() as group:
        node = await make_node(store, load.layout, time.time, machine)
        runner = make_runner(await open_gateway(node, group))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", port).start()
        gc.freeze()


def run(role, *arguments) -> None:
    gc.set_threshold(20_000)  # as a node does
    uvloop.run(role(*arguments))


async def listen(port: int, operator: str, stream: str, totals: dict[str, int]) -> None:
    while True:
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
        except ConnectionError:
            await asyncio.sleep(0.2)
            continue
        head = f"GET /v1/{stream} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {operator}\r\n\r\n"
        writer.write(head.encode())
        while chunk := await reader.read(1 << 20):
            totals["verdicts"] += chunk.count(b'"seq"')
            totals["delayed"] += chunk.count(b'"delayed":true')


async def measure(servers: Servers, name: str, load: Load) -> None:
    await servers.healthy()
    operators, access = make_operators(load.operators, np.random.default_rng()), servers.access
    async with Store.connect(access, "a") as store:
        first = founding(load.layout, operators)
        await StoredRegistry(await store.ledger(REGISTRY)).edit(lambda _: first)
    ports = free_ports(load.gateways)
    roles = {
        "writers": [(write, access, load, operators)],
        "dispatcher": [(dispatch, access, load)],
        "gateways": [(serve, access, load, "abc"[n % 3], port) for n, port in enumerate(ports)],
    }
    context = multiprocessing.get_context("spawn")
    children = {k: [context.Process(target=run, args=a) for a in v] for k, v in roles.items()}
    everyone, totals = [*itertools.chain(*children.values())], {"verdicts": 0, "delayed": 0}
    try:
        for child in everyone:
            child.start()
        clients = [
            asyncio.create_task(listen(port, operator.id, stream, totals))
            for operator, port in zip(operators * load.connected, itertools.cycle(ports))
            for stream in ("verdicts", "alerts")
        ]
        for port in ports:
            while is_free("127.0.0.1", port):
                await asyncio.sleep(0.5)
        await asyncio.sleep(SETTLE_S)
        pids = {role: [child.pid for child in each] for role, each in children.items()}
        pids["storage"] = [process.pid for process in servers.processes.values()]
        before, counted = cpu_s(pids), dict(totals)
        await asyncio.sleep(MEASURE_S)
        cores = {role: (after - before[role]) / MEASURE_S for role, after in cpu_s(pids).items()}
        rate = (totals["verdicts"] - counted["verdicts"]) / MEASURE_S
        print(
            f"{name}: {rate:,.0f} verdicts/s sent, {totals['delayed'] - counted['delayed']}",
            "statuses delayed; cores:",
            ", ".join(f"{role} {used.sum():.3f}" for role, used in cores.items()),
            f"(busiest gateway {cores['gateways'].max():.3f})",
        )
        for client in clients:
            client.cancel()
    finally:
        for child in everyone:
            child.kill()


def cpu_s(pids: dict[str, list[int]]) -> dict[str, np.ndarray]:
    def one(pid: int) -> float:
        process = psutil.Process(pid)
        return sum(sum(each.cpu_times()[:2]) for each in (process, *process.children()))

    return {role: np.array([*map(one, each)]) for role, each in pids.items()}


if __name__ == "__main__":
    for name in sys.argv[1:] or LOADS:
        with tempfile.TemporaryDirectory() as folder, Servers(Path(folder)) as started:
            uvloop.run(measure(started, name, LOADS[name]))

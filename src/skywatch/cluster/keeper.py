"""The node that checks and mends the replicas on its machine, and tells if that is unfit."""

import asyncio
import signal
from collections.abc import Callable
from typing import Final

from prometheus_client import Gauge

from skywatch.base.rhythm import sleep_in_step
from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.config import AUTHORITY_KEY, Config, NodeSpec
from skywatch.cluster.health import UNFIT
from skywatch.cluster.node import Node
from skywatch.cluster.right_of_way import RightOfWay
from skywatch.cluster.supervision.processes import LEAVE
from skywatch.storage.log import Store
from skywatch.storage.log.jetstream.distances import slow_links
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.keeper import Keeper
from skywatch.storage.log.server.slowness import Slowness

FULL: Final = "its disk is full"
HALF_DEAD: Final = "its storage does not work"

_ROUND_TRIP = Gauge("skywatch_round_trip_seconds", "From this machine to a data centre", ["to"])


async def open_registry(store: Store, config: Config, spec: NodeSpec) -> StoredRegistry:
    """That takes a majority, which may wait for this keeper's own server."""
    async with asyncio.TaskGroup() as tasks:
        keeper = _keeper_of(store, config, spec.machine, RightOfWay())
        reviving = tasks.create_task(keeper.revive() if keeper else asyncio.sleep(0))
        registry = await StoredRegistry.open(store)
        await registry.read_through(1)
        reviving.cancel()
    return registry


async def run(node: Node) -> None:
    disk = Disk(node.config.folder / node.config.data)
    if keeper := _keeper_of(node.store, node.config, node.machine, node.way):
        disk, slowness, work = keeper.disk, keeper.slowness, _keep_until_leaving(keeper)
    else:
        node.store.links.is_prober = True
        slowness = Slowness(node.store, node.machine, disk.folder, lambda: False)
        work = slowness.watch()

    def find() -> str | None:
        return ailment(disk.is_full, bool(keeper and keeper.is_half_dead()), slowness.judge.cause)

    node.ready()
    await asyncio.gather(work, _show_links(node), _show_ailment(node, find))


async def _keep_until_leaving(keeper: Keeper) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(keeper.run())
        leaving = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(LEAVE, leaving.set)
        await leaving.wait()
        await keeper.leave()
        signal.raise_signal(signal.SIGTERM)


def ailment(is_full: bool, is_half_dead: bool, slow_part: str | None) -> str | None:
    """Returns why others should do this machine's work if that lasts, or None."""
    if is_full or is_half_dead:
        return FULL if is_full else HALF_DEAD
    return slow_part and f"its {slow_part} is slow"


def _keeper_of(store: Store, config: Config, machine: str, way: RightOfWay) -> Keeper | None:
    if machine not in config.layout.servers:
        return None
    folder = config.folder / config.data / config.layout.storage_name(machine)
    return Keeper(store, machine, Disk(folder), way.give)


async def _show_ailment(node: Node, find: Callable[[], str | None]) -> None:
    while True:
        await sleep_in_step(1)
        node.facts.pop(UNFIT, None)
        if found := find():
            node.facts[UNFIT] = found


async def _show_links(node: Node) -> None:
    while True:
        await sleep_in_step(1)
        distances_s = node.store.links.distances_s
        _ROUND_TRIP.clear()
        for datacenter, trip_s in distances_s.items():
            _ROUND_TRIP.labels(datacenter).set(trip_s)
        node.alarms.pop("links", None)
        node.alarms.pop("authority", None)
        if node.config.tls and node.config.tls.ca.with_name(AUTHORITY_KEY).exists():
            node.alarms["authority"] = (
                "its machine holds the authority's key: rotate the credentials"
            )
        if slow := slow_links(distances_s):
            node.alarms["links"] = slow

"""One node's process, which `launcher.py` starts."""

import asyncio
import contextlib
import gc
import signal
from collections.abc import Awaitable, Callable
from types import SimpleNamespace
from typing import Any

import msgspec
import prometheus_client
import structlog
import uvloop

from skywatch.base.heap import give_memory_back
from skywatch.base.log_format import configure_logging
from skywatch.cluster.access import StoredRegistry, access_of
from skywatch.cluster.clock import Clock
from skywatch.cluster.config import Config, NodeSpec, Role
from skywatch.cluster.health import STARTING, NodeHealth
from skywatch.cluster.node import Node
from skywatch.cluster.right_of_way import RightOfWay
from skywatch.cluster.roles import load_role
from skywatch.cluster.upgrading import write_as
from skywatch.storage.log import Store
from skywatch.storage.log.server import storage
from skywatch.storage.log.server.elections import hurry_elections
from skywatch.storage.log.server.leaping import leap_past_absentees
from skywatch.storage.log.server.program import find_server

_TRIM_EVERY_S, _TRIMS_PER_COLLECTION = 15.0, 4
_log = structlog.get_logger()


async def run_node(
    config: Config, spec: NodeSpec, child: Callable[[Node], Awaitable[None]] | None = None
) -> None:
    """A node's `child` runs in place of its role, and leaves the supervisor's probes to it."""
    awaited = spec.role in (Role.INGEST, Role.GATEWAY)
    starting = asyncio.create_task(
        RightOfWay.on_machine(config.folder).claim_while(lambda: awaited)
    )
    await asyncio.sleep(0)
    role: Any = SimpleNamespace(run=child) if child else load_role(spec.role)
    _log.info("loaded")
    async with (
        Store.connect(access_of(config), spec.machine) as store,
        asyncio.TaskGroup() as tasks,
    ):
        if spec.role is Role.KEEPER and spec.machine in config.layout.servers:
            # After a power cut, the registry too waits for an election.
            tasks.create_task(hurry_elections(store.links, spec.machine))
            tasks.create_task(leap_past_absentees(store.links, spec.machine))
        if hasattr(role, "open_registry"):  # an ingest node starts even if no server answers
            registry = await role.open_registry(store, config, spec)
        else:
            registry = await StoredRegistry.open(store)
            await registry.read_through(1)
        way, clock = RightOfWay.on_machine(config.folder), Clock(config.folder)
        node = Node(config, spec, store, registry, _log, clock.now, clock.leapt_at, way=way)
        _follow_layout(node)
        registry.on_change(lambda _change: _follow_layout(node))
        if not child:
            tasks.create_task((await _serve_probes(node)).serve_forever())
        tasks.create_task(registry.follow())
        tasks.create_task(_end_the_start(node, starting))
        tasks.create_task(_give_memory_back())
        if spec.role is not Role.KEEPER:  # setting the time needs storage, which may need mending
            await clock.wait_until_set()
        await role.run(node)
        raise RuntimeError("the role returned")


def _follow_layout(node: Node) -> None:
    """Replicas move to added machines, and a restart to reach them would cost time or feeders."""
    write_as(max(node.layout, node.newest_layout, key=lambda layout: layout.version))
    if node.newest_layout.version > node.layout.version:
        newest = msgspec.structs.replace(node.config, layout=node.newest_layout)
        node.store.links.learn(access_of(newest))


async def _serve_probes(node: Node) -> asyncio.Server:
    """For the supervisor. This runs on the node's own event loop, so a stuck node is silent."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            if await reader.readline() == b"metrics\n":
                writer.write(prometheus_client.generate_latest())
            else:
                problems, alarms = node.problems(), list(node.alarms.values())
                report = NodeHealth(problems, node.facts, node.registry.version, alarms)
                writer.write(msgspec.json.encode(report, enc_hook=float))

    return await asyncio.start_unix_server(answer, node.config.probe_socket(node.spec))


async def _end_the_start(node: Node, claim: asyncio.Task[None]) -> None:
    while node.problems() == [STARTING]:
        await asyncio.sleep(0.1)
    claim.cancel()
    gc.freeze()  # walking all that was loaded, Numba above all, would take 0.4 s at a time


async def _give_memory_back() -> None:
    """A busy node faults most of it in again at once, so this is not done often."""
    while True:
        for _ in range(_TRIMS_PER_COLLECTION):
            await asyncio.sleep(_TRIM_EVERY_S)
            give_memory_back()
        gc.collect()  # it counts objects, and so may never notice a cycle that holds large arrays


async def _main(config: Config, spec: NodeSpec) -> None:
    task = asyncio.current_task()
    assert task
    loop = asyncio.get_running_loop()

    def stop() -> None:
        """Once: a second signal would cut an ingest node's farewell short."""
        loop.add_signal_handler(signal.SIGTERM, lambda: None)
        task.cancel()

    loop.add_signal_handler(signal.SIGTERM, stop)
    data_dir = config.data_dir(spec)
    if data_dir:
        data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    if spec.role is Role.STORAGE:
        assert data_dir
        _log.info("loaded")
        write_as(config.layout)
        await storage.serve(access_of(config), spec.machine, data_dir, find_server(config.folder))
    else:
        await run_node(config, spec)


def main(config: Config, spec: NodeSpec) -> int:
    gc.set_threshold(20_000)
    configure_logging(node=spec.name)
    try:
        uvloop.run(_main(config, spec))
    except asyncio.CancelledError:
        _log.info("stopped")
    except Exception:
        _log.exception("failed")
        return 1
    return 0

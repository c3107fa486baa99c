"""One node's process: `python -m skywatch.cluster.runtime FOLDER NAME`."""

import asyncio
import contextlib
import signal
import sys
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import prometheus_client
import structlog
import uvloop
from aiohttp import web

from skywatch.cluster.access import StoredRegistry, access_of
from skywatch.cluster.clock import Clock
from skywatch.cluster.config import LOOPBACK, Config, NodeSpec, Role, load_config
from skywatch.cluster.health import NodeHealth
from skywatch.cluster.log_format import configure_logging
from skywatch.cluster.node import Node
from skywatch.cluster.roles import module_of
from skywatch.log import Store, storage

_log = structlog.get_logger()


async def run_node(config: Config, spec: NodeSpec) -> None:
    role = module_of(spec.role)
    async with Store.connect(access_of(config), spec.machine) as store:
        registry = await StoredRegistry.open(store)
        await registry.read_through(1)
        node = Node(config, spec, store, registry, _log, Clock(config.folder).now)
        async with _health_server(node), asyncio.TaskGroup() as tasks:
            tasks.create_task(registry.follow())
            await role.run(node)
            raise RuntimeError("the role returned")


@contextlib.asynccontextmanager
async def _health_server(node: Node) -> AsyncIterator[None]:
    """For the supervisor. It runs on the node's own event loop, so a stuck node fails to answer."""

    async def health(_request: web.Request) -> web.Response:
        report = NodeHealth(node.problems(), node.facts, node.registry.version)
        return web.Response(body=msgspec.json.encode(report, enc_hook=float))

    async def metrics(_request: web.Request) -> web.Response:
        return web.Response(body=prometheus_client.generate_latest())

    app = web.Application()
    app.add_routes([web.get("/health", health), web.get("/metrics", metrics)])
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        await web.TCPSite(runner, LOOPBACK, node.spec.ports["health"]).start()
        yield
    finally:
        await runner.cleanup()


async def _main(config: Config, spec: NodeSpec) -> None:
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    data_dir = config.data_dir(spec)
    if data_dir:
        data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    if spec.role is Role.STORAGE:
        assert data_dir
        await storage.serve(access_of(config), spec.machine, data_dir)
    else:
        await run_node(config, spec)


def main(folder: str, name: str) -> int:
    configure_logging(node=name)
    try:
        config = load_config(Path(folder))
        uvloop.run(_main(config, config.layout.node(name)))
    except asyncio.CancelledError:
        _log.info("stopped")
    except Exception:
        _log.exception("failed")
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

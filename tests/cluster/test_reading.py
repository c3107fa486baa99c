"""Commands that read at length, on a folder that is stopped or stops under them."""

import asyncio
import socket

import pytest

from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import Config, Machine, Role, load_config
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.supervision import host, stopped
from tests.support.cluster import Cluster, write_inputs

pytestmark = pytest.mark.cluster


async def test_a_reader_fails_when_up_stops_and_two_then_take_turns(tmp_path, monkeypatch):
    async def read(entered, lasting_s):
        async with stopped.reading(config) as (_, _, registry):
            entered.set()
            await asyncio.sleep(lasting_s)
            await registry.refresh()
            return registry.version

    with Cluster.up(tmp_path / "cluster", *write_inputs(tmp_path)) as cluster:
        config, entered = load_config(cluster.folder), asyncio.Event()
        stranded = asyncio.create_task(read(entered, 600))
        await entered.wait()
    with monkeypatch.context() as quickly, pytest.raises(SkywatchError, match="no majority"):
        quickly.setattr(stopped, "_LOOK_S", 0.01)
        await stranded

    async with asyncio.timeout(240):
        first = asyncio.create_task(read(entered := asyncio.Event(), 3))
        await entered.wait()
        assert await read(asyncio.Event(), 10) == await first > 0


async def test_a_stopped_copy_is_not_read_through_the_ports_of_its_original(tmp_path, monkeypatch):
    monkeypatch.setattr(host, "HANDOVER_S", 0)
    layout = plan([Machine(name, "127.0.0.1", 12000) for name in "abc"], 3)
    with socket.create_server(("127.0.0.1", 0)) as original:
        layout.with_role(Role.STORAGE)[0].ports["client"] = original.getsockname()[1]
        with pytest.raises(SkywatchError, match="perhaps a copy of this folder"):
            async with stopped.reading(Config(folder=tmp_path, layout=layout, password="p")):
                pass

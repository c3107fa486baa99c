"""When a gateway ends its streams, so that their clients try another."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import pytest
import structlog

from skywatch.cluster.config import Machine, Role
from skywatch.cluster.health import MachineStatus, NodeStatus
from skywatch.cluster.planning.plan import plan
from skywatch.live.gateway import rivals
from skywatch.live.gateway.gateway import GATEWAY
from tests.live.delivery.outcomes import WEST, verdict
from tests.live.gateway.rig import Stream
from tests.storage.log.fake import now, simulate

LAYOUT = plan([Machine(name, name, 7400) for name in "abc"], receivers=4000)


def gateway_among(monkeypatch, lags_s, slow=False):
    """The node on machine a. Other machines answer with these lags, or not at all."""

    async def ask_machine(machine, _path, _kind):
        if machine.name not in lags_s:
            return None
        where = {"name": "", "machine": machine.name, "pid": 1, "data_dir": None}
        facts = {} if lags_s[machine.name] is None else {"lag_s": lags_s[machine.name]()}
        return MachineStatus(name="", nodes=[NodeStatus([], facts, role=Role.GATEWAY, **where)])

    peers = contextlib.nullcontext(SimpleNamespace(ask_machine=ask_machine))
    monkeypatch.setattr(rivals.Supervisors, "open", lambda _config: peers)
    config, log = SimpleNamespace(tls=True), structlog.get_logger()
    store = SimpleNamespace(bus=SimpleNamespace(slow=slow))
    return SimpleNamespace(
        config=config, log=log, store=store, newest_layout=LAYOUT, machine="a", facts={}
    )


@pytest.mark.parametrize(
    ("own", "others", "send_offs"),
    [
        pytest.param(now, {"b": lambda: 0.2, "c": now}, 5, id="falling behind"),
        pytest.param(lambda: 2, {"b": lambda: 0.2}, 0, id="a little behind"),
        pytest.param(lambda: 60 - now(), {"b": lambda: 0.2}, 0, id="catching up"),
        pytest.param(lambda: now() % 6, {"b": lambda: 0.2}, 0, id="reading in bursts"),
        pytest.param(now, {"b": now, "c": now}, 0, id="all stalled"),
        pytest.param(now, {"b": None}, 0, id="the others stopped or out of reach"),
    ],
)
def test_streams_end_only_where_another_gateway_does_better(monkeypatch, own, others, send_offs):
    node, watcher = gateway_among(monkeypatch, others), rivals.Rivals()

    async def scenario(_world):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(watcher.watch(node, own), 30.2)
        assert math.isclose(node.facts["lag_s"], own(), abs_tol=0.3)

    simulate(scenario, seed=0)
    assert watcher.send_offs == send_offs


@pytest.mark.parametrize(("lag_s", "send_offs"), [(0.5, 0), (1.5, 1)])
def test_a_slow_machine_ends_its_streams_as_soon_as_it_is_late(monkeypatch, lag_s, send_offs):
    node, watcher = gateway_among(monkeypatch, {}, slow=True), rivals.Rivals()

    async def scenario(_world):
        watching = asyncio.create_task(watcher.watch(node, lambda: lag_s if now() > 10 else 0.2))
        await asyncio.sleep(10.7)
        assert watcher.send_offs == send_offs
        await asyncio.sleep(4)
        assert watcher.send_offs == send_offs, "a client that came back must be served a while"
        watching.cancel()

    simulate(scenario, seed=0)


async def test_a_client_that_is_sent_off_loses_nothing_even_if_it_comes_back(rig):
    gateway = await rig.gateway("c")
    streams = [await Stream.open(gateway, name) for name in ("verdicts", "alerts")]
    last = (await streams[0].next("status")).id
    gateway.app[GATEWAY].rivals.send_offs += 1
    await asyncio.gather(*(stream.ended() for stream in streams))
    await rig.shards[0].say([verdict(7, WEST)])
    event = await (await Stream.open(gateway, "verdicts", last)).next("verdicts")
    assert [each["aircraft"] for each in event.data] == ["000007"]

"""A machine that is slow, or about to stop, gives up its lanes and its clients."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from skywatch.cluster.right_of_way import RightOfWay
from skywatch.storage.log import Store
from skywatch.storage.log.access import SYSTEM, Access, Server
from skywatch.storage.log.jetstream import placement
from skywatch.storage.log.jetstream.bus import NatsBus
from skywatch.storage.log.jetstream.connection import connection
from skywatch.storage.log.jetstream.keepers import COPYING
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.link import Link
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import Group, Placer, abdicate
from skywatch.storage.log.jetstream.system import RaftState, raft_states
from skywatch.storage.log.jetstream.wire import Received
from skywatch.storage.log.lane import START
from skywatch.storage.log.server import keeper as keepers
from skywatch.storage.log.server import leaping
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.writer import Writer
from skywatch.testbed.storage.traffic import lead, traffic
from skywatch.testbed.storage.waiting import background, until
from tests.storage.log.test_distances import measure
from tests.storage.log.test_placement import Keeper

SERVERS = "a1", "a2", "b1", "b2", "c1", "c2"


@pytest.fixture
async def links():
    servers = tuple(Server(name, "", 0, 0, datacenter=name[0]) for name in SERVERS)
    links = Links(Access(servers, "", replicas=5, computing={"b3": "b", "b4": "b"}), "a1")
    await measure(links, a=0.001, b=0.02, c=0.08)
    return links


@pytest.fixture
def moves(monkeypatch):
    made = {}

    async def group_of(_links, _lane):
        return Group("a1", ["c1", "b1", "a2"], ["b2"])

    async def hand_over(_links, lane, target):
        made[lane] = target

    monkeypatch.setattr(placement, "group_of", group_of)
    monkeypatch.setattr(placement, "hand_over", hand_over)
    monkeypatch.setattr(NatsLane, "fetch", lambda *_: asyncio.sleep(0, [(1, b"")]))
    return made


async def test_one_lane_of_each_log_goes_to_the_nearest_that_does_not_lead_the_other(links, moves):
    leaders = {"x_a": "a1", "x_b": "a1", "y_a": "a1", "y_b": "a2", "z_ledger": "a1", "w_a": "b1"}
    assert await abdicate(links, Keeper([]), "a1", leaders)
    assert moves == {"x_b": "a2", "y_a": "b1", "z_ledger": "a2"}


async def test_no_lane_goes_to_a_machine_that_is_no_better(links, moves):
    assert not await abdicate(links, Keeper([COPYING]), "a1", {"x_a": "a1"})
    links.slow = frozenset(SERVERS)
    assert not await abdicate(links, Keeper([]), "a1", {"x_a": "a1"})
    links.slow = frozenset({"a1", "a2", "b1"})
    assert await abdicate(links, Keeper([]), "a1", {"x_a": "a1"})
    assert moves == {"x_a": "c1"}


async def test_a_starved_machine_keeps_a_logs_lane_rather_than_send_it_away(links, moves):
    links.slow = frozenset({"a1", "a2"})
    await abdicate(links, Keeper([]), "a1", {"x_a": "a1", "z_ledger": "a1"}, is_urgent=False)
    assert moves == {"z_ledger": "b1"}


@pytest.mark.parametrize(
    ("before", "slow", "after"),
    [
        ("c1 b1", "c1", "b1 c1"),  # the only replica there, which now idles
        ("c1 b1", "b1", "c1 b2"),
        ("c1 b1", "b1 b2 c1", None),
        ("b1 a2", "c1", "b1 a2"),  # none is sent to it
    ],
)
async def test_no_lane_is_led_beside_its_writer_just_to_spare_a_slow_machine(
    links, monkeypatch, before, slow, after
):
    leaders = dict(zip("xy", before.split(), strict=True))

    async def group_of(_links, lane):
        return Group(leaders[lane], sorted({*SERVERS} - {"c2", leaders[lane]}), [])

    async def move(_placer, _writer, lane, _source, target):
        leaders[lane.name] = target

    monkeypatch.setattr(placement, "group_of", group_of)
    monkeypatch.setattr(Placer, "_move", move)
    writer = Writer("log", [NatsLane(links, name) for name in leaders], [START, START])
    writer.has_standby, links.slow = True, frozenset(slow.split())
    for _ in range(4):
        await (placer := Placer(links, Keeper([]))).improve([writer], "a1")
    used, idle = (leaders[lane.name] for lane in writer.lanes)
    assert writer in placer.placed and used not in links.slow
    assert not after or {used, idle} == {*after.split()}


async def test_a_writer_moves_no_lane_whose_majority_has_just_gone(links, monkeypatch):
    """The leader takes a replica for current until it has been silent for seconds."""
    moved = []
    group = Group("c1", ["a1", "a2"], ["b1", "b2"])
    monkeypatch.setattr(placement, "group_of", lambda *_: asyncio.sleep(0, group))
    monkeypatch.setattr(Placer, "_move", lambda *move: asyncio.sleep(0, moved.append(move[-1])))
    writer = Writer("x", [NatsLane(links, name) for name in ("x_a", "x_b")], [START, START])
    for gone in (["b1", "b2"], ["a2"]):
        for name in gone:
            links.all[name].client = None
        await Placer(links, Keeper([])).improve([writer], "a1")
    assert moved == ["a1"]


@pytest.mark.parametrize(
    ("slow", "at", "through"),
    [([], "b3", "b1"), (["b1"], "b3", "b2"), (["b1"], "b4", "b2"), (["b1"], "b1", "b1")],
)
async def test_a_request_goes_round_the_slow_server_of_a_machine_that_has_none(
    links, monkeypatch, slow, at, through
):
    async def ask(link, *_):
        return [Received(subject="", reply="", headers=b"", data=link.server.machine.encode())]

    monkeypatch.setattr(Link, "ask", ask)
    links.slow = frozenset(slow)
    assert await NatsBus(links).request("x", b"", 1.0, at) == through.encode()


@pytest.mark.parametrize(("current", "leaps"), [(["a2"], False), (["a2", "c1"], True)])
async def test_a_lane_leaps_only_on_the_side_that_has_its_majority(
    links, monkeypatch, current, leaps
):
    asked, behind = [], [name for name in ("a2", "b1", "b2", "c1") if name not in current]
    states = {"group": RaftState("own", 5, "LEADER", 3, 3, 9, "own")}
    away = iter([dict.fromkeys(behind, True), {}])
    monkeypatch.setattr(leaping, "_away", lambda _: next(away))
    monkeypatch.setattr(leaping, "_LOOK_S", 0)
    for name, answer in (
        ("groups_held", {"x_ledger": "group"}),
        ("raft_states", (states, {})),
        ("group_of", Group("a1", current, behind)),
    ):
        monkeypatch.setattr(leaping, name, AsyncMock(return_value=answer))
    monkeypatch.setattr(leaping, "ask_for_votes", AsyncMock(side_effect=lambda *a: asked.append(a)))
    await leaping._while_any_is_away(None, links, "a1")
    assert bool(asked) == leaps


@pytest.mark.cluster
async def test_a_server_that_leaves_leads_nothing_and_no_entry_is_lost(servers, monkeypatch):
    async def led_by(machine):
        async with connection(servers.access, servers.access.server(machine), SYSTEM) as client:
            states, _ = await raft_states(client, machine)
        return {group for group, state in states.items() if state.leader == state.id}

    monkeypatch.setattr(keepers, "_LEAVING_S", 60.0)
    monkeypatch.setattr(Placer, "improve", AsyncMock())  # so that the writer moves no leader
    async with traffic(servers) as flow, background(flow.flow()):
        await flow.store.ledger("y")
        await servers.healthy()
        (machine,) = [each for each in "abc" if META in await led_by(each)]
        for lane in ("x_a", "x_b", "y_ledger"):
            await lead(flow.store.links, lane, machine)
        async with Store.connect(servers.access, machine) as store:
            own = keepers.Keeper(store, machine, Disk(servers.data_dir(machine)), RightOfWay().give)
            async with background(own.stay_connected()):
                await until(lambda: own._system and store.links.is_calm)
                assert len(await led_by(machine)) == 4
                while await led_by(machine):  # a busy machine may make a replica seem behind
                    await own.leave()
        servers.stop(machine)
        await flow.advance()
        await flow.check("abc".replace(machine, ""))

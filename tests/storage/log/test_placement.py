"""When a lane's leader is moved to a replica that JetStream calls current."""

import asyncio
import json
from functools import partial
from types import SimpleNamespace

import pytest

from skywatch.storage.log import Server
from skywatch.storage.log.jetstream import placement
from skywatch.storage.log.jetstream.keepers import COPYING
from skywatch.storage.log.jetstream.placement import Group, Placer, next_move
from tests.storage.log.fake import now, simulate

HEAD = [(7, b"")]


class Lane:
    def __init__(self, name, copy):
        self.name, self._copy = name, copy

    async def fetch(self, replica, _start, _limit):
        return HEAD if replica == "a" else self._copy()

    async def tail(self):
        return SimpleNamespace(record=SimpleNamespace(epoch=1))


class Writer:
    epoch, has_standby = 1, True

    def __init__(self, copy):
        self.lanes = [Lane("x", copy), Lane("y", copy)]

    def prefer(self, _lane):
        pass


class Keeper:
    """A bus on which every keeper has these complaints."""

    def __init__(self, complaints):
        self._answer = json.dumps(complaints)

    async def request(self, *_, at=""):
        return self._answer


@pytest.fixture
def first_move_s(monkeypatch):
    """Both lanes are led by `a`. One should move to `b`, which is current."""

    def run(copy, complaints=()):
        moves = []

        async def call(_links, endpoint, _request=None, via=""):
            if "STEPDOWN" in endpoint:
                moves.append(now())
            return {"cluster": {"leader": "a", "replicas": [{"name": "b", "current": True}]}}

        async def scenario(_world):
            well = partial(SimpleNamespace, steady=True, linked=True, distance_s=0)
            links = SimpleNamespace(
                all={name: well(server=Server(name, "", 0, 0)) for name in "ab"},
                slow=set(),
                domains={},
            )
            placer, writer = Placer(links, Keeper(complaints)), Writer(copy)
            while now() < 300 and not moves:
                await placer.improve([writer], "c")
                await asyncio.sleep(1)

        monkeypatch.setattr(placement, "call", call)
        simulate(scenario, 0)
        return min(moves, default=None)

    return run


def settled(leaders, *wish):
    while move := next_move([Group(each, list("abc"), []) for each in leaders], "a", *wish):
        leaders[move[0]] = move[1]
    return set(leaders)


@pytest.mark.parametrize("leaders", ["aa", "ab", "bb", "bc", "ca"])
def test_leaders_end_apart_off_slow_machines_and_beside_a_writer_with_no_standby(leaders):
    assert settled(list(leaders)) == {"b", "c"}
    assert settled(list(leaders), True, {"b"}) == {"a", "c"}
    assert settled(list(leaders), False) in ({"a", "b"}, {"a", "c"})
    assert settled(list(leaders), False, {"a"}) == {"b", "c"}


def test_a_replica_that_has_the_last_record_leads_at_once(first_move_s):
    assert first_move_s(lambda: HEAD) < 1


def test_a_replica_that_lacks_it_never_leads(first_move_s):
    assert first_move_s(list) is None


def test_a_damaged_replica_never_leads(first_move_s):
    damage = [f"the replica of {lane} is damaged" for lane in "xy"]
    assert first_move_s(lambda: HEAD, complaints=damage) is None


def test_a_server_that_is_copying_any_lane_leads_none(first_move_s):
    assert first_move_s(lambda: HEAD, complaints=[COPYING]) is None


def test_a_replica_that_serves_no_reads_never_leads(first_move_s):
    assert first_move_s(lambda: None) is None


def test_a_writer_is_not_placed_while_its_move_waits_for_a_replica(monkeypatch):
    async def call(_links, _endpoint, via):
        return {"cluster": {"leader": "a", "replicas": [{"name": "b", "current": False}]}}

    def is_placed(b_runs):
        async def scenario(_world):
            await placer.improve([writer], "c")

        near = partial(SimpleNamespace, distance_s=0)
        links = {"a": near(linked=True), "b": near(linked=b_runs)}
        placer, writer = (
            Placer(SimpleNamespace(all=links, slow=set(), domains={}), Keeper([])),
            Writer(list),
        )
        simulate(scenario, 0)
        return writer in placer.placed

    monkeypatch.setattr(placement, "call", call)
    assert (is_placed(b_runs=True), is_placed(b_runs=False)) == (False, True)


async def test_a_follower_that_answers_for_the_lane_is_not_believed(monkeypatch):
    """As a new lane's first leader, `a`, does after it has handed the lane to `c`."""

    async def call(_links, _endpoint, via):
        current = {"a": True, "b": True} if via == "c" else {"b": False, "c": True}
        replicas = [{"name": name, "current": flag} for name, flag in current.items()]
        return {"cluster": {"leader": "c", "replicas": replicas}}

    monkeypatch.setattr(placement, "call", call)
    assert await placement.group_of(None, "x") == placement.Group("c", ["a", "b"], [])

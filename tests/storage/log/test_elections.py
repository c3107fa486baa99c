"""When a keeper asks for votes, on a virtual clock."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from itertools import pairwise
from types import SimpleNamespace

import pytest

from skywatch.storage.log.jetstream.system import RaftState
from skywatch.storage.log.server import elections
from tests.storage.log.fake import now, simulate


def requests_by_group(monkeypatch, terms):
    """`terms` gives the groups that have no leader at a time."""
    asked = defaultdict(list)

    async def vacancies(*_):
        return terms(now())

    async def publish(subject, *_, **__):
        asked[subject.rpartition(".")[2]].append(now())

    async def scenario(_world):
        with suppress(TimeoutError):
            async with asyncio.timeout(30):
                client, links = SimpleNamespace(publish=publish), SimpleNamespace(all={})
                await elections._watch(client, links, "a")

    monkeypatch.setattr(elections, "_vacancies", vacancies)
    simulate(scenario, 0)
    return asked


def test_a_group_that_opens_late_does_not_wait_for_anothers_campaign(monkeypatch):
    asked = requests_by_group(monkeypatch, lambda t: {"early": 1} | ({"late": 1} if t > 5 else {}))
    assert 5 < asked["late"][0] < 5.5


def test_each_campaign_gets_longer_than_the_last(monkeypatch):
    asked = requests_by_group(monkeypatch, lambda _: {"slow": 1})["slow"]
    lengths = [after - before for before, after in pairwise(asked)]
    assert len(lengths) > 2 and lengths[0] > 1
    assert all(after > 1.5 * before for before, after in pairwise(lengths))


def test_an_election_under_way_is_left_alone(monkeypatch):
    assert not requests_by_group(monkeypatch, lambda t: {"busy": int(10 * t)})


@pytest.mark.parametrize(("leader_of_b", "hurried"), [("", {"lane": 7}), ("id-of-c", {})])
async def test_servers_that_are_just_back_hurry_only_if_none_knows_of_a_leader(
    monkeypatch, leader_of_b, hurried
):
    async def joined(_client, name):
        leader = leader_of_b if name == "b" else ""
        return {"lane": RaftState(name, 3, "FOLLOWER", 7, 7, 100, leader)}

    monkeypatch.setattr(elections, "_joined", joined)
    back = {n: SimpleNamespace(server=n, linked=True, steady=False, unlinked=0) for n in "ab"}
    links = SimpleNamespace(all=back, round_trip_s=0.0)
    assert await elections._vacancies(None, links, "a") == hurried
    assert await elections._vacancies(None, links, "b") == {}


@pytest.mark.parametrize(("present", "hurried"), [("ab", {}), ("abc", {"lane": 7})])
async def test_no_election_is_hurried_until_it_could_be_won(monkeypatch, present, hurried):
    async def joined(_client, name):
        return {"lane": RaftState(name, 5, "FOLLOWER", 7, 7, 100)}

    monkeypatch.setattr(elections, "_joined", joined)
    well = {n: SimpleNamespace(server=n, linked=True, steady=True, unlinked=0) for n in present}
    links = SimpleNamespace(all=well, round_trip_s=0.0)
    assert await elections._vacancies(None, links, "a") == hurried

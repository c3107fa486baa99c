"""What follows the measured round trips between data centres."""

import asyncio

import pytest

from skywatch.storage.log.access import Access, Server
from skywatch.storage.log.jetstream import placement
from skywatch.storage.log.jetstream.distances import remeasured, slow_links
from skywatch.storage.log.jetstream.keepers import COPYING
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.link import Link
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import Group, Placer
from skywatch.storage.log.lane import START
from skywatch.storage.log.server.slowness import Slowness
from skywatch.storage.log.store import Store
from skywatch.storage.log.writer import Writer
from tests.storage.log import fake
from tests.storage.log.test_placement import Keeper


class Connected:
    is_connected, is_mid_message = True, False

    def publish(self, *_):
        pass


async def measure(links, **trips_s):
    """One probe comes back from every server, after its data centre's round trip."""
    for name, link in links.all.items():
        link.client, link.unheard, link.unlinked = Connected(), 0, 0
        links.round_trips_s[name] += [trips_s[link.server.datacenter]] * 5
    await links._probe()


@pytest.fixture
async def links():
    names = "a1", "a2", "b1", "b2", "c1", "c2"
    links = Links(Access(tuple(Server(n, "", 0, 0, datacenter=n[0]) for n in names), ""), "a2")
    await measure(links, a=0.03, b=0.08, c=0.02)
    return links


def names(links):
    return " ".join(link.server.machine for link in links)


async def test_the_nearest_servers_come_first_and_follow_a_change(links):
    assert names(links.usable()) == "a2 a1 c1 c2 b1 b2"
    assert names(links.usable(apart=True)) == "a2 c1 b1 a1 c2 b2"
    await measure(links, a=0.001, b=0.08, c=0.9)
    assert names(links.usable()) == "a2 a1 b1 b2 c1 c2"
    assert links.round_trip_s == 0.25
    assert slow_links(links.distances_s).startswith("a round trip takes 0.90 s to c, over")


async def test_a_far_server_is_given_up_later(links):
    assert slow_links(links.distances_s) is None
    for link in [*links.all.values()] * 4:
        link.age()
    assert names(links.usable()) == "b1 b2"


async def test_a_request_is_given_up_when_its_whole_data_centre_falls_silent(links):
    asking = asyncio.create_task(Store(links, "a2").bus.request("slices.0", b"", 3600, at="c1"))
    await asyncio.sleep(0.01)
    for name in ["c1", "c2"] * 4:
        links.all[name].age()
    await asyncio.wait([asking], timeout=60)
    assert isinstance(asking.exception(), TimeoutError)


async def test_a_data_centre_is_just_lost_only_when_its_last_server_falls_silent(links):
    bus, said = Store(links, "a2").bus, []
    for name, probes in [("c1", 30), ("c2", 8), ("c2", 30)]:
        for _ in range(probes):
            links.all[name].age()
        said.append(bus.has_just_lost_a_datacenter)
    assert said == [False, True, False]


@pytest.mark.parametrize(
    ("reached", "is_connected"), [("a2 b1", False), ("a1 a2 b1", True), ("a2 b1 c1", True)]
)
async def test_two_servers_of_two_data_centres_are_cut_off_from_five_replicas(
    links, monkeypatch, reached, is_connected
):
    async def knock(_machines):
        return {*reached.split()}

    links.learn(links.access._replace(replicas=5))
    for name in [*links.all.keys() - reached.split()] * 10:
        links.all[name].age()
    monkeypatch.setattr(bus := Store(links, "a2").bus, "_reached", knock)
    assert (bus.connected, await bus.is_cut_off()) == (is_connected, not is_connected)


async def test_a_far_leader_is_written_to_directly_until_it_fails_to_answer(links, monkeypatch):
    asked = []

    async def ask(link, *_):
        asked.append(link.server.machine)
        return []

    monkeypatch.setattr(Link, "ask", ask)
    for leader in ("a1", "b2"):
        lane = NatsLane(links, "x")
        lane.leader = leader
        assert not any([await lane.append(0, b"") for _ in range(2)])
    assert asked == ["a2", "c1", "b2", "a2"]


def test_two_that_are_about_as_near_do_not_keep_changing_places():
    known = {"b": 0.040, "c": 0.041}
    assert remeasured(known, [("b", 0.044), ("b", 0.3), ("c", 0.039)]) == known


async def test_a_queue_to_every_other_data_centre_is_seen_past_a_quick_neighbour(links, tmp_path):
    slowness = Slowness(Store(links, "a2"), "a2", tmp_path, lambda: True)
    assert slowness._queueing_s() == 0
    await measure(links, a=0.03, b=0.58, c=0.02)
    assert slowness._queueing_s() == 0
    await measure(links, a=0.03, b=0.58, c=0.52)
    assert slowness._queueing_s() == pytest.approx(0.5)


@pytest.mark.parametrize(
    ("has_standby", "before", "after"), [(True, "a1 b1", "c1 b1"), (False, "b1 b1", "a1 b1")]
)
async def test_lanes_are_led_by_the_writers_data_centre_and_the_nearer_is_used(
    links, monkeypatch, has_standby, before, after
):
    leaders = dict(zip("xy", before.split(), strict=True))

    async def group_of(_links, lane):
        return Group(leaders[lane], sorted({"a1", "b1", "c1"} - {leaders[lane]}), [])

    async def move(_placer, _writer, lane, _source, target):
        leaders[lane.name] = target
        writer.prefer(next(other for other in writer.lanes if other is not lane))

    monkeypatch.setattr(placement, "group_of", group_of)
    monkeypatch.setattr(Placer, "_move", move)
    writer = Writer("log", [NatsLane(links, name) for name in leaders], [START, START])
    writer.has_standby, placer = has_standby, Placer(links, Keeper([]))
    for _ in range(2):
        await placer.improve([writer], "a2")
    assert [leaders[lane.name] for lane in writer.lanes] == after.split()


async def test_with_a_data_centre_away_both_lanes_come_near_and_the_idle_one_first(
    links, monkeypatch
):
    leaders, moves = {"x": "b1", "y": "b1"}, []

    async def group_of(_links, lane):
        return Group(leaders[lane], [*{"a1", "b1"} - {leaders[lane]}], ["c1"])

    async def move(_placer, _writer, lane, _source, target):
        moves.append(f"{lane.name} to {target}")
        leaders[lane.name] = target

    monkeypatch.setattr(placement, "group_of", group_of)
    monkeypatch.setattr(Placer, "_move", move)
    writer = Writer("log", [NatsLane(links, name) for name in leaders], [START, START])
    writer.has_standby, placer = True, Placer(links, None)
    for _ in range(10):
        links.all["c1"].age()
    for _ in range(3):
        await placer.improve([writer], "a2")
    assert moves == ["y to a1", "x to a1"] and writer in placer.placed

    links.all["c1"].unheard = links.all["c1"].unlinked = 0  # it is back, and has yet to catch up
    await (placer := Placer(links, Keeper([]))).improve([writer], "a2")
    assert len(moves) == 2 and writer not in placer.placed


@pytest.mark.parametrize("home", ["a1", "a2"])
async def test_with_a_data_centre_away_each_writer_brings_its_lanes_to_its_own_server(
    links, monkeypatch, home
):
    """Or one server would lead nearly all, and copy them by itself at the return."""
    leaders, links = {"x": "b1", "y": "a1"}, Links(links.access, home)
    await measure(links, a=0.001, b=0.08, c=0.02)

    async def group_of(_links, lane):
        return Group(leaders[lane], sorted({"a1", "a2", "b1"} - {leaders[lane]}), ["c1", "c2"])

    async def move(_placer, _writer, lane, _source, target):
        leaders[lane.name] = target

    monkeypatch.setattr(placement, "group_of", group_of)
    monkeypatch.setattr(Placer, "_move", move)
    writer = Writer("log", [NatsLane(links, name) for name in leaders], [START, START])
    for name in ["c1", "c2"] * 10:
        links.all[name].age()
    for _ in range(3):
        await Placer(links, None).improve([writer], home)
    assert leaders == {"x": home, "y": home}


def test_a_lane_in_use_with_four_of_five_replicas_gets_a_rest_in_which_to_leap(monkeypatch):
    async def group_of(_links, lane):
        leader = {"x": "a2", "y": "b1"}[lane]
        return Group(leader, sorted({"a1", "a2", "b1", "b2"} - {leader}), ["c1"])

    async def scenario(_world):
        servers = (Server(n, "", 0, 0, datacenter=n[0]) for n in ("a1", "a2", "b1", "b2", "c1"))
        await measure(links := Links(Access(tuple(servers), ""), "a2"), a=0.001, b=0.08, c=0.02)
        for _ in range(60):
            links.all["c1"].age()
        writer = Writer("log", [NatsLane(links, name) for name in "xy"], [START, START])
        placer, used = Placer(links, Keeper([])), ""
        for _ in range(60):
            await placer.improve([writer], "a2")
            await asyncio.sleep(1)
            used += writer.lanes[0].name
        return used

    monkeypatch.setattr(placement, "group_of", group_of)
    assert 5 <= fake.simulate(scenario, 0).count("y") <= 10


def test_one_lane_takes_a_long_cut_and_the_other_takes_over_while_that_is_copied(monkeypatch):
    behind, problems = ["c1", "c2"], []

    async def group_of(_links, _lane):
        return Group("a1", sorted({"a2", "b1", "c1", "c2"} - {*behind}), [*behind])

    async def scenario(_world):
        servers = (Server(n, "", 0, 0, datacenter=n[0]) for n in ("a1", "a2", "b1", "c1", "c2"))
        await measure(links := Links(Access(tuple(servers), ""), "a1"), a=0.001, b=0.08, c=0.02)
        for name in behind * 60:
            links.all[name].age()
        links.changed_at = asyncio.get_running_loop().time()
        writer = Writer("log", [NatsLane(links, name) for name in "yx"], [START, START])
        placer = Placer(links, Keeper(problems))

        async def used(seconds):
            names = ""
            for _ in range(seconds):
                await placer.improve([writer], "a1")
                await asyncio.sleep(1)
                names += writer.lanes[0].name
            return names

        first = await used(70)
        assert "x" * 5 in first[:20] and "y" * 5 in first[:20]  # so that each can leap
        assert await used(100) == "x" * 100
        await measure(links, a=0.001, b=0.08, c=0.02)
        assert await used(5) == "y" * 5
        behind.clear()
        problems.append(COPYING)
        assert await used(20) == "y" * 20

    monkeypatch.setattr(placement, "group_of", group_of)
    fake.simulate(scenario, 0)


def test_a_new_writer_starts_on_the_lane_with_the_nearer_leader():
    async def scenario(world):
        log = await world.store("a").log("x")
        world.streams["x", "a"].leader, world.streams["x", "b"].leader = "c", "a"
        return (await log.take_over()).lanes[0].name

    assert fake.simulate(scenario, 0, spread=True) == "x_b"


def test_distance_alone_makes_no_record_go_to_both_lanes(monkeypatch):
    async def scenario(world):
        log = await world.store("a").log("x")
        world.store("a").place_leaders("x")
        writer = await log.take_over()
        for _ in range(20):
            await writer.append(b"entry")
        await asyncio.sleep(1)
        return sum(len(stream.entry_records()) for stream in world.streams.values())

    monkeypatch.setattr(fake, "ROUND_TRIPS_S", dict.fromkeys(fake.ROUND_TRIPS_S, 0.25))
    assert fake.simulate(scenario, 0, spread=True) == 20

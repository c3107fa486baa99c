"""Coverage and its gaps, as programs get them."""

import asyncio
import contextlib
import time

import h3
import pytest
import shapely

from skywatch.base import hexagons, outlines
from skywatch.client import Client
from skywatch.cluster.logs import LISTENERS
from skywatch.core.coverage import roll
from skywatch.live.gateway import coverage
from skywatch.live.ingest.peers import reports as peers
from skywatch.live.learning.surveyor import map_coverage, warm
from tests.core.coverage.country import EVERYONE, Country, beyond
from tests.live.delivery.outcomes import EAST, WEST
from tests.live.gateway.rig import WAIT_S, Stream, make_node, until
from tests.live.gateway.test_queries import Api


class Network:
    """A real surveyor, and the reports of an ingest node that has the receivers in `sending`."""

    @classmethod
    async def start(cls, rig, gateway, monkeypatch, sending=EVERYONE):
        warm()
        monkeypatch.setattr(roll, "ROUND_S", 0.3)
        network, country = cls(), Country()
        network.sending, node = sending, await make_node(rig.store, rig.layout, time.time)
        node.facts["duty"] = "active"
        network.mapping = rig.create_task(map_coverage(node, country.roll, lambda: country.model))
        network.reporting = rig.create_task(network._report(rig.store.bus))
        await until(lambda: gateway.app[coverage.NEWEST].data)
        return network

    async def _report(self, bus):
        while True:
            (rows,) = self.sending.nonzero()
            report = peers.Report(0, True, None, peers.as_bits(rows), rows[:0], rows[:0])
            await bus.publish(peers.SUBJECT, peers.encode_report(report))
            await asyncio.sleep(0.1)


def area_at(answer, place):
    cell = h3.latlng_to_cell(*place, 4)
    return next((each for each in answer["areas"] if cell in each["cells"]), None)


async def test_an_operator_gets_its_own_cells_and_never_a_stale_map(rig, monkeypatch):
    api = await Api.of(await rig.gateway())
    assert not (await api.ask("get", "/v1/coverage"))["known"]
    assert (await api.ask("get", "/v1/coverage.geojson"))["features"] == []
    network = await Network.start(rig, api.gateway, monkeypatch)
    answer = await api.ask("get", "/v1/coverage")
    own = area_at(answer, WEST)
    assert (own["state_30000"], own["resolution_km_30000"]) == ("covered", 1)
    assert not area_at(answer, EAST)
    features = (await api.ask("get", "/v1/coverage.geojson"))["features"]
    assert len(features) == sum(len(each["cells"]) for each in answer["areas"])
    shapes = [shapely.geometry.shape(each["geometry"]) for each in features]
    (row,) = shapely.contains_xy(shapes, *WEST[::-1]).nonzero()[0]
    assert features[row]["properties"]["cell"] in own["cells"]
    await rig.set_operator("west", resolution_km=0.8)
    await asyncio.sleep(0.5)
    assert area_at(await api.ask("get", "/v1/coverage"), WEST)["state_30000"] == "thin"
    network.reporting.cancel()
    monkeypatch.setattr(coverage, "STANDS_S", 1.0)
    async with asyncio.timeout(WAIT_S):
        while (answer := await api.ask("get", "/v1/coverage"))["known"]:
            await asyncio.sleep(0.2)
    assert (answer["delayed"], answer["areas"]) == (True, [])
    assert (await api.ask("get", "/v1/coverage/gaps"))["gaps"] == []


async def test_only_the_stream_of_gaps_stalls_while_no_map_is_made(rig, monkeypatch):
    gateway = await rig.gateway()
    network = await Network.start(rig, gateway, monkeypatch)

    async def comes_to_say(name, comment):
        async with asyncio.timeout(WAIT_S), gateway.get(f"/v1/{name}") as reply:
            await reply.content.readuntil(comment)

    await comes_to_say("coverage/notices", b": ok")
    network.reporting.cancel()
    monkeypatch.setattr(coverage, "STANDS_S", 1.0)
    await comes_to_say("coverage/notices", b": stalled")
    await comes_to_say("notices", b": ok")


async def test_a_surveyor_on_a_new_machine_misses_those_who_went_before_it_came(rig, monkeypatch):
    gateway, ledger = await rig.gateway(), await rig.store.ledger(LISTENERS)
    first = await Network.start(rig, gateway, monkeypatch)
    await asyncio.wait_for(ledger.get(1), WAIT_S)
    first.mapping.cancel()
    first.reporting.cancel()
    stream = await Stream.open(gateway, "coverage/notices")
    await Network.start(rig, gateway, monkeypatch, beyond(200, *WEST))
    assert (await stream.next("gap")).data["state"] == "opened"


async def test_a_gap_is_told_once_through_a_change_of_dispatcher(rig, monkeypatch):
    api = await Api.of(await rig.gateway())
    network = await Network.start(rig, api.gateway, monkeypatch)
    stream = await Stream.open(api.gateway, "coverage/notices")
    network.sending = beyond(200, *WEST)
    opened = (await stream.next("gap")).data
    rig.dispatcher.cancel()
    await rig.start_dispatcher("b")
    other = await Api.of(await rig.gateway("b"))
    assert (await other.ask("get", "/v1/coverage/gaps"))["gaps"][0]["gap"] == opened["gap"]
    assert not (await other.ask("get", "/v1/coverage/gaps", "east"))["gaps"]
    client = Client([str(other.gateway.make_url(""))], "west")
    async with asyncio.timeout(WAIT_S), contextlib.aclosing(client.gaps()) as gaps:
        assert (await anext(gaps))["gap"] == opened["gap"]
        network.sending = EVERYONE
        ended = await anext(gaps)
    assert (ended["seq"], ended["gap"], ended["ending"]) == (2, opened["gap"], "restored")
    stream = await Stream.open(other.gateway, "coverage/notices", 0)
    assert [(await stream.next("gap")).data for _ in range(2)] == [opened, ended]
    marking = {"incidents": [ended["gap"]], "mark": "acknowledged"}
    assert await other.ask("post", "/v1/marks", json=marking) == marking
    assert await other.ask("post", "/v1/marks", "east", json=marking) == 404
    (listed,) = (await api.ask("get", "/v1/coverage/gaps"))["ended"]
    assert (listed["gap"], listed["mark"]) == (ended["gap"], "acknowledged")
    size = {name: opened[name] for name in ("lat", "lon", "radius_km", "area_km2", "below_ft")}
    listed["stages"] = [{"since": opened["issued"], "until": ended["issued"]} | size]
    for since, found in (ended["since"], [listed]), (ended["issued"] + 1, []):
        past = await api.ask("get", "/v1/coverage/gaps", params={"since": since})
        assert (past["gaps"], past["ended"], past["next"]) == ([], found, None)


@pytest.mark.parametrize("place", [(50, 5), (60, 179.99), (60, -179.99), (-89.99, 30)])
def test_a_cells_outline_is_sound_anywhere(place):
    cell = h3.str_to_int(h3.latlng_to_cell(*place, 4))
    shape = shapely.geometry.shape(outlines.area(hexagons.corners(cell)))
    assert shape.is_valid
    assert shapely.contains_xy(shape, *place[::-1])
    assert not shapely.contains_xy(shape, 0, 60)
    assert all(part.exterior.is_ccw for part in shapely.get_parts(shape))

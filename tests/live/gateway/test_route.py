"""The check of a planned route, and the airspace that answers name."""

import itertools
import time

import pytest

from skywatch.client import Client
from skywatch.cluster import edits
from skywatch.live.gateway import coverage
from tests.live.airspace.skies import airspace
from tests.live.delivery.outcomes import WEST
from tests.live.gateway.rig import Stream, until
from tests.live.gateway.test_coverage import Network
from tests.live.gateway.test_queries import Api
from tests.live.gateway.test_reports import MIDNIGHT, REPORT, count, jam_and_track


def at(lat, lon, fl=350):
    return {"lat": lat, "lon": lon, "fl": fl}


async def states(api, *waypoints, token="west"):
    answer = await api.ask("post", "/v1/route", token, json={"waypoints": waypoints})
    return [leg["state"] for leg in answer["legs"]]


async def test_only_what_is_covered_at_its_level_and_on_time_is_clear(rig, monkeypatch):
    api, leg = await Api.of(await rig.gateway()), (at(50, 4.9), at(50, 5.1))
    assert await states(api, *leg) == ["unknown"]  # there is no map of coverage yet
    network = await Network.start(rig, api.gateway, monkeypatch)
    assert await states(api, *leg, at(50, 5.2, 0), at(41, 0.5)) == ["clear", "blind", "blind"]
    assert await states(api, *leg, token="east") == ["unknown"]
    await count(rig, time.time() - MIDNIGHT, (WEST, (20, 5)))
    assert await states(api, *leg) == ["often_affected"]
    assert await states(api, *leg, token="east") == ["unknown"]
    other = at(50.7, 5), at(50.8, 5)
    assert await states(api, *other) == ["clear"]
    rig.shards[0].paused = True
    await until(lambda: api.gateway.app[coverage.GATEWAY].feed.heard(None).delayed)
    assert await states(api, *other) == ["unknown"]
    network.mapping.cancel()


async def test_a_jam_affects_its_stretch_and_is_named_by_its_airspace(rig, tmp_path):
    await rig.edit(edits.put_airspace(rig.registry, airspace(tmp_path)))
    api = await Api.of(await rig.gateway())
    stream, _ = await Stream.open(api.gateway, "notices"), jam_and_track(rig)
    name = (await stream.next("area_event")).data["area_event"]
    client = Client([str(api.gateway.make_url(""))], "west")
    answer = await client.route([{"aerodrome": "lfpg"}, at(47, 5), at(53, 5), {"aerodrome": "AMS"}])
    assert [leg["state"] == "affected" for leg in answer["legs"]] == [False, True, False]
    before, inside, after = answer["legs"][1]["stretches"]
    assert (before["to_nm"], inside["to_nm"]) == pytest.approx((125, 235), abs=15)
    assert inside["area_events"] == [name] == [each["area_event"] for each in answer["area_events"]]
    assert after["to_nm"] == answer["legs"][1]["length_nm"] == pytest.approx(360, abs=1)
    assert answer["legs"][2]["to"]["name"] == "EHAM"
    assert await states(api, at(47, 5), at(53, 5), token="east") == ["unknown"]

    drawn = (await api.ask("get", "/v1/airspace.geojson", "east"))["features"]
    assert [each["properties"]["id"] for each in drawn] == ["LKAA"]

    spells = (await api.ask("get", "/v1/spells"))["spells"]
    spots = [
        (at(each["lat"], each["lon"]), at(each["lat"], each["lon"] + 0.001)) for each in spells
    ]
    assert [await states(api, *spot) for spot in spots] == [["affected"]] * 20
    await rig.set_operator("east", region=rig.registry.operators["west"].region)  # too late for any
    registry = api.gateway.app[coverage.GATEWAY].node.registry
    await until(lambda: registry.version == rig.registry.version)
    for spell, step in itertools.product(spells, (-0.13, 0.13)):  # 7.8 NM
        beside = [at(spell["lat"] + step, spell["lon"] + east) for east in (0, 0.001)]
        assert (
            await states(api, *beside, token="east") == await states(api, *beside) == ["affected"]
        )

    (listed,) = (await api.ask("get", "/v1/area-events"))["area_events"]
    assert [each["id"] for each in listed["airspace"]][:2] == ["EBBU", "LFFF"] and listed["near"]
    for path in "/v1/area-events/{area_event}", REPORT:
        firs = (await api.ask("get", path, incident=name))["airspace"][:2]
        assert sum(each["flights"] for each in firs) == 20


@pytest.mark.parametrize(
    ("waypoints", "cause"),
    [
        ([at(1, 1)], "length >= 2"),
        ([at(1, 1)] * 501, "length <= 500"),
        ([at(0, 0), at(0, 170)] * 2, "40,000 km"),
        ([at(1, 1), {"lat": 1, "lon": 2}], "waypoint 2 needs its flight level"),
        ([at(1, 1), at(1, 2, 35_000)], "<= 700"),
        ([at(1, 1), {"aerodrome": "ZZZZ"}], "unknown aerodrome"),
        ([at(1, 1), at(1, 1) | {"aerodrome": "EFHK"}], "either"),
        ([at(1, 1), at(1, 1) | {"alt": 1}], "unknown field"),
    ],
)
async def test_a_bad_route_is_refused_with_its_cause(rig, waypoints, cause):
    reply = await (await rig.gateway()).post("/v1/route", json={"waypoints": waypoints})
    assert reply.status == 400 and cause in await reply.text()

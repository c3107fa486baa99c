"""The plain requests. Every answer is checked against the OpenAPI description."""

import asyncio
import time

import pytest
import yaml
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from skywatch.cluster.registry import Change, Receiver, uuid_digest
from skywatch.core.model.clocks import ClockState
from skywatch.core.model.radios import ADVICE, RadioState
from skywatch.live.delivery import saved
from skywatch.live.gateway.volunteers import describe
from skywatch.live.ingest.enquiry import ReceiverState
from tests.live.delivery.outcomes import EAST, WEST, change, late, verdict
from tests.live.gateway.rig import Stream, bearer

UUID = "0f0e0d0c-0b0a-4908-8706-050403020100"


class Api:
    def __init__(self, gateway, description):
        self.gateway, self.description = gateway, description

    @classmethod
    async def of(cls, gateway):
        return cls(gateway, yaml.safe_load(await (await gateway.get("/v1/openapi.yaml")).read()))

    async def ask(self, method, path, token="west", incident=None, **options):
        url = path.format(incident=incident, area_event=incident)
        reply = await self.gateway.request(method, url, headers=bearer(token), **options)
        if reply.status != 200:
            return reply.status
        described = self.description["paths"][path][method]["responses"]["200"]
        if "$ref" in described:
            described = self.description["components"]["responses"]["GeoJson"]
        schema = described["content"][reply.content_type]["schema"]
        answer = await reply.json(content_type=None)
        Draft202012Validator(schema | {"components": self.description["components"]}).validate(
            answer
        )
        return answer


@pytest.fixture
async def api(rig):
    return await Api.of(await rig.gateway())


async def test_the_streams_events_are_as_described(rig, api):
    stream = await Stream.open(api.gateway, "verdicts")
    await rig.shards[0].say([verdict(1, WEST), late(1, WEST)])
    for kind, name in [("verdicts", "Verdict"), ("late", "LateVerdict"), ("status", "Status")]:
        data = (await stream.next(kind)).data
        components = api.description["components"]
        schema = components["schemas"][name] | {"components": components}
        Draft202012Validator(schema).validate(data if kind == "status" else data[0])


async def spoof(rig, api, address, at, *states):
    """Returns the incident's ID once the gateway has its alerts."""
    token, began = "west" if at == WEST else "east", int(time.time())
    stream = await Stream.open(api.gateway, "alerts", 0, token)
    for seq, state in enumerate(states):
        told = change(address, state, at, began=began, issued=time.time(), seq=seq)
        await rig.shards[0].say(changes=[told])
        await stream.next("alert", verdict_id=told.verdict_id)
    return told.incident


async def test_the_description_is_valid_and_lists_every_route(api):
    validate(api.description)
    served = {route.resource.canonical for route in api.gateway.app.router.routes()}
    served = {path for path in served if path.startswith("/v1/")} - {"/v1/openapi.yaml"}
    spelled = {path.replace("{geojson}", suffix) for path in served for suffix in ("", ".geojson")}
    assert spelled == set(api.description["paths"])
    assert (await api.ask("get", "/v1/operator"))["id"] == "west"


async def test_the_picture_has_each_of_the_operators_aircraft_once(rig, api):
    stream, now = await Stream.open(api.gateway, "verdicts"), time.time()
    revised = verdict(1, WEST, seq=2, time=now, began=7, heard=EAST)
    revised["revision"] = 1
    outvoted, late = verdict(1, WEST, seq=3, time=now), verdict(4, WEST, seq=9, time=now)
    outvoted["outvoted"] = late["late"] = True
    for rows in (
        [verdict(1, WEST, seq=1, time=now), verdict(1, WEST, seq=2, time=now)],
        [revised, verdict(2, EAST, time=now), verdict(3, WEST, time=now - 11)],
        [verdict(1, WEST, seq=1, time=now), verdict(4, WEST, time=now), outvoted, late],
    ):
        await rig.shards[0].say(rows)
        await stream.next("verdicts")
    found = (await api.ask("get", "/v1/traffic"))["verdicts"]
    assert sorted(each["id"][:10] for each in found) == ["000001-2-1", "000004-1-0"]
    features = (await api.ask("get", "/v1/traffic.geojson"))["features"]
    points = {f["properties"]["position"]: f["geometry"]["coordinates"] for f in features}
    assert (len(features), points) == (3, {"claimed": [5, 50], "true": [15, 50]})


async def test_history_comes_from_the_log_in_pages(rig, api, monkeypatch):
    monkeypatch.setattr(saved, "RECENT_ALERTS", 1)
    first = await spoof(rig, api, 1, WEST, "opened", "updated", "closed")
    between = time.time()
    await asyncio.sleep(0.6)  # a spoof begins half a second before its alert
    second = await spoof(rig, api, 2, WEST, "opened", "updated")
    await spoof(rig, api, 3, EAST, "opened")

    async def states(**window):
        answer = await api.ask("get", "/v1/incidents", params=window)
        return {each["incident"]: each["state"] for each in answer["incidents"]}, answer.get("next")

    assert await states() == await states(since=0) == ({first: "closed", second: "updated"}, None)
    assert await states(since=between) == ({second: "updated"}, None)
    assert await states(until=between) == ({first: "closed"}, None)
    told = await api.ask("get", "/v1/incidents/{incident}", incident=first)
    assert [alert["state"] for alert in told["alerts"]] == ["opened", "updated", "closed"]
    assert len((await api.ask("get", "/v1/incidents.geojson"))["features"]) == 4
    assert await api.ask("get", "/v1/incidents", params={"since": "yesterday"}) == 400
    page, until = await states(order="newest", limit=2)
    earlier = {first: "closed", second: "opened"}  # the second's spoof began before its alert
    assert (page, (await states(until=until))[0]) == ({second: "updated"}, earlier)
    page, since = await states(since=0, limit=4)
    assert (page[second], (await states(since=since))[0]) == ("opened", {second: "updated"})


async def test_another_operators_incident_does_not_exist(rig, api):
    incident = await spoof(rig, api, 1, EAST, "opened")
    for method, path in [("get", ""), ("get", "/evidence"), ("post", "/replay")]:
        assert await api.ask(method, "/v1/incidents/{incident}" + path, incident=incident) == 404
    assert await api.ask("post", "/v1/marks", json={"incidents": [incident], "mark": None}) == 404
    body = {"verdict_id": "000002-1-0-1"}
    assert (
        await api.ask("post", "/v1/incidents/{incident}/replay", "east", incident, json=body) == 404
    )


async def test_a_persons_mark_is_shared_by_gateways_and_moves_no_cursor(rig, api):
    incident = await spoof(rig, api, 1, WEST, "opened")
    other = await Api.of(await rig.gateway("b"))
    for mark in ("dismissed", None, "acknowledged"):
        await other.ask("post", "/v1/marks", json={"incidents": [incident], "mark": mark})
        assert (await other.ask("get", "/v1/incidents"))["incidents"][0]["mark"] == mark
    later = await Api.of(await rig.gateway("c"))
    assert (await later.ask("get", "/v1/incidents"))["incidents"][0]["mark"] == "acknowledged"
    assert (await (await Stream.open(api.gateway, "alerts")).next("alert")).id == "1"


async def test_evidence_spans_the_onset(rig, api):
    now = int(time.time())
    before, after = verdict(1, WEST, time=now - 1), verdict(1, WEST, time=now, began=now)
    before["witnesses"], after["witnesses"], after["unexpected"], after["missing"] = 9, 8, 6, 5
    for shard in rig.shards:  # only the aircraft's own shard is read
        await shard.say([before, after, verdict(2, WEST, time=now + 1)])
    incident = await spoof(rig, api, 1, WEST, "opened")
    found = await api.ask("get", "/v1/incidents/{incident}/evidence", incident=incident)
    assert [[*sample.values()] for sample in found["samples"]] == [
        [now - 1, "clean", 9, 0, 0],
        [now, "suspect", 8, 6, 5],
    ]


async def test_only_its_uuid_opens_a_receivers_status(rig, api):
    await rig.edit(Change(receivers={0: Receiver("roof", 60.123, 24.8, 30, uuid_digest(UUID))}))
    status = await api.ask("get", "/v1/receiver", UUID.upper())
    assert (status["id"], status["state"]) == ("roof", "disconnected")
    assert "60.1" not in str(status)
    assert await api.ask("get", "/v1/receiver") == await api.ask("get", "/v1/traffic", UUID) == 401


@pytest.mark.parametrize(
    ("radio", "clock", "state", "why"),
    [
        (RadioState.LEARNING, ClockState.LEARNING, "connected", ClockState.LEARNING.reason),
        (RadioState.TRUSTED, ClockState.RELOCATED, "calibrated", "Correct its position"),
        (RadioState.TRUSTED, ClockState.UNSTABLE, "quarantined", "Check the power supply"),
        (RadioState.DEAF, ClockState.CALIBRATED, "quarantined", ADVICE[RadioState.DEAF]),
    ],
)
def test_a_volunteer_is_told_what_to_fix(radio, clock, state, why):
    status = describe(ReceiverState("ingest-0"), radio, clock)
    assert status["state"] == state
    assert why in status["why"]


@pytest.mark.parametrize(
    ("link", "radio", "clock", "used", "fix"),
    [
        ({}, RadioState.LEARNING, ClockState.LEARNING, "yes", None),
        ({}, RadioState.TRUSTED, ClockState.RELOCATED, "yes", "Correct its position"),
        ({}, RadioState.TRUSTED, ClockState.UNSTABLE, "partly", "Check the power supply"),
        ({}, RadioState.DUPLICATE, ClockState.CALIBRATED, "no", "one UUID"),
        ({"silent_s": None}, RadioState.LEARNING, ClockState.UNHEARD, "no", "sends no aircraft"),
        ({"silent_s": 61}, RadioState.TRUSTED, ClockState.COASTING, "no", "sends no aircraft"),
        ({"problem": "It floods."}, RadioState.TRUSTED, ClockState.CALIBRATED, "no", "It floods."),
    ],
)
def test_a_volunteer_is_told_whether_the_receiver_is_used(link, radio, clock, used, fix):
    status = describe(ReceiverState("ingest-0", **link), radio, clock)
    assert status["used"] == used
    assert fix in status["fix"] if fix else status["fix"] is None

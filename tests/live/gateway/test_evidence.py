"""A verdict reads the same wherever and whenever it is shown, and evidence is not cut short."""

import asyncio
import json
import time

import pytest
from aiohttp import web
from msgspec.structs import replace

from skywatch.core.engine.tables import verdict_table
from skywatch.formats.tick import Terms
from skywatch.live.gateway import incidents, picture, replays
from skywatch.live.gateway.evidence import AFTER_S
from skywatch.live.gateway.gateway import GATEWAY
from tests.live.delivery.outcomes import EAST, WEST, change, outcome, verdict
from tests.live.gateway.rig import Stream, make_tick, until
from tests.live.gateway.test_queries import Api

EVIDENCE = "/v1/incidents/{incident}/evidence"


@pytest.fixture
async def api(rig):
    api = await Api.of(await rig.gateway())
    for shard in rig.shards:
        shard.paused = True
        await shard.say()
    return api


async def commit(rig, decided, limits_km=None, **progress):
    """On both shards, since only the aircraft's own is read."""
    for shard in rig.shards:
        tick, terms = make_tick(decided), Terms(limits_km or {}, shard.writer.last + 1, b"")
        await shard.commit(replace(tick, progress=replace(tick.progress, terms=terms, **progress)))


async def test_a_verdict_is_always_shown_under_the_limit_that_it_was_made_under(
    rig, api, monkeypatch
):
    now = int(time.time()) + 1
    start = f"cafe.0.{rig.shards[0].writer.last}.{rig.shards[1].writer.last}"
    opened = change(1, "opened", WEST, began=now, issued=now)
    strict = outcome([verdict(1, WEST, time=now - 2)], [opened], issued=now)
    await commit(rig, strict, {"west": 1})
    await commit(rig, outcome([verdict(1, WEST, seq=2, time=now - 1)], issued=now))
    await (await Stream.open(api.gateway, "alerts", 0)).next("alert")

    async def run_replay(_folder, _verdict_id):
        return True, json.dumps(verdict_table(strict).to_pylist()[0]).encode()

    monkeypatch.setattr(replays, "run_replay", run_replay)
    for limit_km in (100, 0.5):
        await rig.set_operator("west", resolution_km=limit_km)
        evidence = await api.ask("get", EVIDENCE, incident=opened.incident)
        stream, streamed = await Stream.open(api.gateway, "verdicts", start), {}
        while len(streamed) < 2:
            streamed |= {each["seq"]: each for each in (await stream.next("verdicts")).data}
        for shown in (evidence["samples"], [streamed[1], streamed[2]]):
            assert [each["verdict"] for each in shown] == ["insufficient_coverage", "clean"]
        path, body = "/v1/incidents/{incident}/replay", {"verdict_id": opened.verdict_id}
        replayed = await api.ask("post", path, incident=opened.incident, json=body)
        assert replayed == {"identical": True, "verdict": streamed[1]}


@pytest.mark.parametrize("partial_s", [0, 40], ids=["a slow scorer", "a slow ingest node"])
async def test_evidence_waits_for_verdicts_that_are_delayed(rig, api, partial_s):
    began = int(time.time()) + 1
    opened, end = change(1, "opened", WEST, began=began, issued=began), began + AFTER_S
    await commit(rig, outcome([], [opened], issued=began))
    await (await Stream.open(api.gateway, "alerts", 0)).next("alert")
    behind = {"now": end + 10, "partial_until": end + partial_s} if partial_s else {"now": began}
    await commit(rig, outcome(issued=end + 20), **behind)
    assert not (await api.ask("get", EVIDENCE, incident=opened.incident))["complete"]
    await commit(
        rig, outcome([verdict(1, WEST, time=at) for at in (end - 1, end)], issued=end + 200)
    )
    found = await api.ask("get", EVIDENCE, incident=opened.incident)
    assert ([each["time"] for each in found["samples"]], found["complete"]) == ([end - 1], True)


async def test_a_region_is_made_into_json_once(rig, api, monkeypatch):
    made, make = [], picture.region_json
    monkeypatch.setattr(picture, "region_json", lambda region: made.append(1) or make(region))
    answers = [await api.ask("get", "/v1/operator") for _ in range(3)]
    await rig.set_operator("west", region=rig.registry.operators["east"].region)
    answers.append(await api.ask("get", "/v1/operator"))
    assert [each["region"]["coordinates"][0][0][0] for each in answers] == [10, 10, 10, 20]
    assert len(made) == 2


@pytest.mark.parametrize("late", [False, True], ids=["after a stall", "in late verdicts"])
async def test_evidence_shows_a_spoof_that_was_judged_long_after_it(rig, api, late):
    sent = int(time.time()) + 1
    began = sent + 600
    await commit(rig, outcome([verdict(1, WEST, time=sent - 1)], issued=sent))
    if late:
        await commit(rig, outcome([verdict(1, WEST, seq=2, time=sent)], issued=sent + 1))
        await commit(rig, outcome(issued=sent + 300))
    opened = replace(change(1, "opened", WEST, began=began, issued=began), time=sent)
    spoof = verdict(1, WEST, seq=2, began=began, time=sent)
    spoof["late"] = late
    await commit(rig, outcome([spoof], [opened], issued=began))
    await (await Stream.open(api.gateway, "alerts", 0)).next("alert")
    found = await api.ask("get", EVIDENCE, incident=opened.incident)
    samples = [(each["time"], each["verdict"]) for each in found["samples"]]
    assert samples == [(sent - 1, "clean"), (sent, "suspect")]


async def test_a_crowd_of_queries_take_turns_and_hold_up_no_other_operator(rig, api, monkeypatch):
    reading, done = [], asyncio.Event()

    async def read_evidence(_gateway, operator, *_):
        reading.append(operator)
        if operator == "west":
            await done.wait()
        return {"samples": [], "complete": True, "partial": False}

    monkeypatch.setattr(incidents, "read_evidence", read_evidence)
    west, east = change(1, "opened", WEST), change(2, "opened", EAST)
    await commit(rig, outcome([], [west, east], issued=time.time()))
    await (await Stream.open(api.gateway, "alerts", 0)).next("alert")
    crowd = asyncio.gather(*(api.ask("get", EVIDENCE, incident=west.incident) for _ in range(20)))
    await until(lambda: reading)
    assert (await api.ask("get", EVIDENCE, "east", east.incident))["complete"]
    assert reading == ["west", "east"]
    done.set()
    assert all(each["complete"] for each in await crowd)


async def test_a_query_is_not_failed_for_the_time_that_others_took(rig, api, monkeypatch):
    async def read_evidence(*_):
        return await asyncio.sleep(0.06, {"samples": [], "complete": True, "partial": False})

    monkeypatch.setattr(incidents, "read_evidence", read_evidence)
    monkeypatch.setattr(incidents, "reading_the_past", lambda gateway: gateway.patience(2.0))
    await commit(rig, outcome([], [west := change(1, "opened", WEST)], issued=time.time()))
    await (await Stream.open(api.gateway, "alerts", 0)).next("alert")
    crowd = (api.ask("get", EVIDENCE, incident=west.incident) for _ in range(50))
    assert all(each["complete"] for each in await asyncio.gather(*crowd))


async def test_a_gateway_that_only_runs_out_of_time_does_not_say_it_is_cut_off(api):
    with pytest.raises(web.HTTPServiceUnavailable) as refusal:
        async with api.gateway.app[GATEWAY].patience(0.01):
            await asyncio.Future()
    assert "is busy" in refusal.value.text

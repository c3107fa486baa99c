"""Past incidents and area events, and what people do with them."""

import asyncio
import json
import time

import pytest
import shapely
from msgspec.structs import replace

from skywatch.cluster.backups.folder import SavedLogs
from skywatch.cluster.logs import ALERTS, MARKS
from skywatch.live.delivery import area_events
from skywatch.live.gateway import geojson, marks, replays
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.history import FILE, AlertTables
from skywatch.live.gateway.index import Index
from skywatch.live.gateway.searches import Search
from skywatch.storage.log import Entry
from tests.cluster.released.samples import unpack
from tests.live.delivery.outcomes import EAST, WEST, change, verdict
from tests.live.delivery.test_area_events import AIRPORT, ring
from tests.live.gateway.rig import until
from tests.live.gateway.test_queries import Api, spoof


@pytest.fixture
async def api(rig):
    return await Api.of(await rig.gateway())


async def say(rig, api, *changes):
    now, alerts = time.time(), api.gateway.app[GATEWAY].alerts
    seq = alerts.last_seq("west")
    await rig.shards[0].say(changes=[replace(each, issued=now, time=now) for each in changes])
    await until(lambda: alerts.last_seq("west") >= seq + len(changes))


async def test_a_closed_incident_keeps_its_story_and_is_found_by_callsign(rig, api):
    opened = replace(change(0xABC, "opened", WEST, at=(50.1, 5)), evidence="It jumped.")
    await say(rig, api, opened, change(2, "opened", (58, 1)))
    await say(rig, api, replace(change(0xABC, "updated", WEST, at=(54, 5)), callsign="DLH4AB"))
    await say(rig, api, change(0xABC, "updated", WEST, at=(50.03, 5)))
    await say(rig, api, replace(change(0xABC, "closed", WEST), ending="cleared"))
    page = await api.ask("get", "/v1/incidents/{incident}", incident=opened.incident)
    assert (page["why"], page["ending"], page["callsign"]) == ("It jumped.", "cleared", "DLH4AB")
    assert (page["largest_offset_km"], page["worst"]["lat"]) == (444.8, 54)
    del page["alerts"], page["delayed"]
    assert page in (await api.ask("get", "/v1/incidents"))["incidents"]
    for aircraft, found in [("dlh4ab ", [page]), ("000ABC", [page]), ("DLH4", [])]:
        answer = await api.ask("get", "/v1/incidents", params={"aircraft": aircraft})
        assert answer["incidents"] == found
    assert await api.ask("get", "/v1/incidents", params={"aircraft": "' OR 1 --"}) == 400


@pytest.mark.parametrize("is_closed", [False, True])
async def test_a_search_finds_an_incident_by_the_times_that_a_look_added(rig, api, is_closed):
    now = time.time()
    opened = replace(change(1, "opened", WEST, issued=now), spoofed_from=now, spoofed_until=now)
    await say(rig, api, opened, *[replace(opened, state="closed", ending="cleared")] * is_closed)
    await rig.shards[0].say([], [replace(opened, state="widened", spoofed_from=now - 300)])
    window = {"since": now - 200, "until": now - 100}
    async with asyncio.timeout(20):
        while not (await api.ask("get", "/v1/incidents", params=window))["incidents"]:
            await rig.shards[0].say([verdict(2, WEST)])
            await asyncio.sleep(0.1)
    assert len((await api.ask("get", "/v1/spells", params=window))["spells"]) == 1
    page = await api.ask("get", "/v1/incidents/{incident}", incident=opened.incident)
    assert [e["state"] for e in page["alerts"]] == ["opened", "closed" if is_closed else "updated"]
    if not is_closed:
        await say(rig, api, replace(opened, state="closed", spoofed_from=now - 300))
        assert (await api.ask("get", "/v1/incidents", params=window))["incidents"]
        page = await api.ask("get", "/v1/incidents/{incident}", incident=opened.incident)
        assert page["spoofed_from"] == now - 300


async def test_an_incident_closes_however_many_alerts_come_between(rig, api):
    await say(rig, api, first := change(1, "opened", WEST), change(2, "opened", (58, 1)))
    await say(rig, api, *(change(2, "updated", (58, 1), seq=n) for n in range(21_000)))
    await say(rig, api, change(1, "closed", WEST))
    api.gateway.app[GATEWAY].alerts.state.closed.clear()  # as ten minutes later
    page = await api.ask("get", "/v1/incidents/{incident}", incident=first.incident)
    assert [alert["state"] for alert in page["alerts"]] == ["opened", "closed"]


async def test_an_area_event_is_a_resource(rig, api, monkeypatch):
    monkeypatch.setattr(area_events, "SETTLE_S", 0)
    alerts = api.gateway.app[GATEWAY].alerts
    await say(rig, api, *ring(6, "opened"), change(99, "opened", (58, 1)))
    (opening,) = await alerts.events.after("west", 0)
    name, path = opening.event.area_event, "/v1/area-events/{area_event}"
    (listed,) = (await api.ask("get", "/v1/area-events"))["area_events"]
    assert (listed["area_event"], listed["state"]) == (name, "opened")
    await say(rig, api, *ring(6, "closed"))
    (ending,) = await alerts.events.after("west", 1)
    assert ending.event.state == "ended"
    assert await alerts.events.after("west", 0) == [opening, ending]
    alerts.events._newest.clear()  # so it must come from the log
    assert await alerts.events.after("west", 0) == [opening]

    alerts.state.areas.events.clear()  # as an hour later
    page = await api.ask("get", path, incident=name)
    assert (page["state"], len(page["incidents"]), page["sent_to_lat"]) == ("ended", 6, AIRPORT[0])
    past = await api.ask("get", "/v1/area-events", params={"since": 0})
    assert [each["state"] for each in past["area_events"]] == ["ended"]
    struck, spot, *_ = (await api.ask("get", path + ".geojson", incident=name))["features"]
    assert shapely.geometry.shape(struck["geometry"]).contains(shapely.Point(5, 50.9))
    assert spot["geometry"]["coordinates"] == [3, 44]
    assert await api.ask("get", path, "east", name) == 404


def test_an_area_across_the_antimeridian_is_cut_there():
    area = shapely.geometry.shape(geojson.circle(0, 179.5, 200))
    assert (len(area.geoms), area.contains(shapely.Point(-179.5, 0))) == (2, True)
    assert area.area == pytest.approx(10.1, abs=0.1)


@pytest.mark.parametrize("harm", ["none", "garbage", "foreign"])
async def test_the_index_carries_on_from_its_file_or_builds_it_again(
    rig, api, tmp_path, monkeypatch, harm
):
    alerts, close, there_at_closing = api.gateway.app[GATEWAY].alerts, AlertTables.close, []

    def close_slowly(history):
        time.sleep(0.1)
        there_at_closing.append((tmp_path / FILE).exists())
        close(history)

    monkeypatch.setattr(AlertTables, "close", close_slowly)

    async def aircraft(then=lambda _: None):
        index = Index(alerts, tmp_path)
        task = rig.create_task(index.run())
        stories, _ = await index.ask(lambda history: history.incidents("west", Search()))
        await index.ask(then)
        task.cancel()
        await asyncio.wait([task])
        return [story.opened.aircraft[-1] for story in stories]

    def estrange(history):
        history._db.executescript("UPDATE progress SET checksum = 0; DELETE FROM sent")

    await spoof(rig, api, 1, WEST, "opened")
    assert await aircraft(estrange if harm == "foreign" else lambda _: None) == ["1"]
    if harm == "garbage":
        (tmp_path / FILE).write_bytes(b"garbage" * 1000)
    await spoof(rig, api, 2, WEST, "opened")
    assert await aircraft() == ["1", "2"]
    assert set(there_at_closing) == {True}


def test_the_released_alerts_and_marks_open(tmp_path):
    unpack("cb68ade", tmp_path)
    received = json.loads((tmp_path / "received.json").read_text())
    history, kept = AlertTables(""), marks.Marks(None)
    with SavedLogs.reading(tmp_path / "backup") as logs:
        history.add([Entry(n, logs.get(ALERTS, n), 0) for n in logs.span(ALERTS)])
        kept._take(Entry(1, logs.get(MARKS, 1), 0))
    ((operator,),) = history._db.execute("SELECT DISTINCT operator FROM sent")
    alerts = [each.for_operator(operator) for each in history.after(operator, 0, 100)]
    assert alerts
    for alert, then in zip(alerts, received["alerts"], strict=False):
        assert then.items() <= alert.items()
    marking = received["marking"]
    assert kept.told(operator, marking["incidents"][0])["mark"] == marking["mark"]


def test_marks_that_the_last_release_compacted_open():
    kept = marks.Marks(None)
    kept._take(Entry(1, b"marks/1\n\x81\xa4west\x81\xa8abcdef-1\xa9dismissed", 0))
    assert kept.told("west", "abcdef-1")["mark"] == "dismissed"


def test_marks_from_before_notes_open():
    kept, five = marks.Marks(None), b"\xcb@\x14\x00\x00\x00\x00\x00\x00"
    whole = b"marks/2\n\x81\xa4west\x81\xa8abcdef-2\x92\xacacknowledged"
    one = b"mark/1\n\x93\xa4west\x82\xa9incidents\x91\xa8abcdef-1\xa4mark\xa9dismissed"
    kept._take(Entry(1, whole + five, 0))
    kept._take(Entry(2, one + five, 0))
    assert kept.told("west", "abcdef-1", 5.0)["mark"] == "dismissed"
    assert kept.told("west", "abcdef-2", 5.0)["mark"] == "acknowledged"
    assert kept.told("west", "abcdef-2", 6.0)["mark"] is None


async def test_repeated_marks_leave_the_ledger_small(rig, api, monkeypatch):
    monkeypatch.setattr(marks, "LEAST_TO_COMPACT", 300)
    first, second = [await spoof(rig, api, n, WEST, "opened") for n in (1, 2)]
    await api.ask("post", "/v1/marks", json={"incidents": [first], "mark": "dismissed"})
    unknown = {"incidents": [first], "mark": None, "comment": "seen"}
    assert await api.ask("post", "/v1/marks", json=unknown) == 400
    for mark in [None, "acknowledged"] * 15:
        await api.ask("post", "/v1/marks", json={"incidents": [second] * 5000, "mark": mark})
    ledger = await rig.store.ledger(MARKS)
    kept = ledger.read(await ledger.first(), await ledger.last())
    assert sum([len(entry.data) async for entry in kept]) < 500
    later = await Api.of(await rig.gateway("b"))
    found = (await later.ask("get", "/v1/incidents"))["incidents"]
    assert [each["mark"] for each in found] == ["dismissed", "acknowledged"]


async def test_one_operators_replays_do_not_hold_anothers(rig, api, monkeypatch):
    released = asyncio.Event()

    async def run_replay(_folder, verdict_id):
        if verdict_id.startswith("000001"):
            await released.wait()
        return True, b"{}"

    async def replay(token, incident):
        page = await api.ask("get", "/v1/incidents/{incident}", token, incident)
        reply = await api.gateway.post(
            f"/v1/incidents/{incident}/replay",
            json={"verdict_id": page["verdict_id"]},
            headers={"Authorization": f"Bearer {token}"},
        )
        return reply.status

    monkeypatch.setattr(replays, "run_replay", run_replay)
    west, east = await spoof(rig, api, 1, WEST, "opened"), await spoof(rig, api, 2, EAST, "opened")
    flood = [asyncio.create_task(replay("west", west)) for _ in range(80)]
    await until(lambda: sum(task.done() for task in flood) == 72)
    assert await replay("east", east) == 200
    released.set()
    assert sorted(await asyncio.gather(*flood)) == [200] * 8 + [429] * 72

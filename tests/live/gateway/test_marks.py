"""A mark that was answered 200 shows, on every gateway."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from skywatch.client import Client
from skywatch.cluster.audit.ledger import Record
from skywatch.live.delivery import saved, watch
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.marks import Made, Marks
from tests.live.delivery.outcomes import WEST, change
from tests.live.delivery.test_area_events import ring
from tests.live.gateway.test_history import say
from tests.live.gateway.test_queries import Api
from tests.live.gateway.test_tokens import grant


async def mark(api, name, mark, **fields):
    body = {"incidents": [name], "mark": mark, **fields}
    assert await api.ask("post", "/v1/marks", json=body) == body


async def shown(api, *fields):
    (incident,) = (await api.ask("get", "/v1/incidents"))["incidents"]
    return tuple(incident[name] for name in fields)


async def test_a_note_outlasts_later_marks_and_a_renewal_until_it_is_erased(rig):
    api = await Api.of(await rig.gateway())
    await say(rig, api, opened := change(1, "opened", WEST))
    await mark(api, opened.incident, "acknowledged", note="Crew told.")
    await mark(api, opened.incident, "dismissed")
    assert await shown(api, "mark", "note") == ("dismissed", "Crew told.")
    await say(rig, api, replace(opened, state="updated", renewed=time.time()))
    assert await shown(api, "mark", "lapsed_mark", "note") == (None, "dismissed", "Crew told.")
    await mark(api, opened.incident, "dismissed", note="")
    assert await shown(api, "mark", "lapsed_mark", "note") == ("dismissed", None, None)


async def test_a_gateway_that_is_behind_with_marks_shows_no_old_one(rig, monkeypatch):
    api = await Api.of(await rig.gateway())
    await say(rig, api, opened := change(1, "opened", WEST))
    follow, mended = Marks.follow, asyncio.Event()

    async def follow_late(marks):
        await mended.wait()
        await follow(marks)

    monkeypatch.setattr(Marks, "follow", follow_late)
    behind = await Api.of(await rig.gateway("b"))
    await mark(api, opened.incident, "dismissed")
    asyncio.get_running_loop().call_later(1, mended.set)
    assert await shown(behind, "mark") == ("dismissed",)


@pytest.mark.parametrize("is_forgotten", [False, True])
async def test_an_event_that_was_renewed_can_be_marked_long_after(rig, monkeypatch, is_forgotten):
    renewal = {"renewed": time.time()}
    monkeypatch.setattr(watch.Watch, "_renewed", lambda *_: renewal)
    monkeypatch.setattr(saved, "REMEMBER_CLOSED_S", -60)
    api = await Api.of(await rig.gateway())
    alerts = api.gateway.app[GATEWAY].alerts
    await say(rig, api, *ring(3, "opened"))
    await say(rig, api, *ring(3, "closed"))
    name = (await alerts.events.after("west", 1))[0].event.area_event
    if is_forgotten:
        alerts.state.areas.events.clear()
    await mark(api, name, "acknowledged")
    event = await api.ask("get", "/v1/area-events/{area_event}", incident=name)
    assert event["renewed"] and event["mark"] == "acknowledged"


def test_a_note_that_an_earlier_release_erased_stays_erased():
    assert Made(None, 0.0, None, "desk", 2.0).after(Made("dismissed", 0.0, "Ignore.")).note is None


async def test_of_two_notes_that_replace_the_same_one_only_one_is_saved(rig):
    apis = [await Api.of(await rig.gateway(machine)) for machine in "ab"]
    await say(rig, apis[0], opened := change(1, "opened", WEST))

    async def write(api, note):
        body = {"incidents": [opened.incident], "mark": None, "note": note, "replaces": ""}
        return (await api.gateway.post("/v1/marks", json=body)).status, note

    answers = dict(await asyncio.gather(*map(write, apis, ["Crew told.", "An exercise."])))
    assert answers.keys() == {200, 409} and await shown(apis[1], "note") == (answers[200],)
    assert await write(apis[0], answers[200]) == (200, answers[200])


async def test_one_incidents_renewal_does_not_cover_anothers_that_was_still_on_its_way(rig):
    api, now = await Api.of(await rig.gateway()), time.time()
    first, second = (change(n, "opened", (40 + 9 * n, 5)) for n in (1, 2))
    await say(rig, api, first, second, replace(first, state="updated", renewed=now))
    body = {"incidents": [first.incident, second.incident], "mark": "dismissed", "renewed": now}
    await api.ask("post", "/v1/marks", json=body)
    await say(rig, api, replace(second, state="updated", renewed=now - 1))
    incidents = (await api.ask("get", "/v1/incidents"))["incidents"]
    assert [each["mark"] for each in incidents] == ["dismissed", None]


async def note(api, name, words, token="west", **fields):
    body = {"incidents": [name], "note": words, **fields}
    return await api.ask("post", "/v1/marks", token, json=body)


async def test_a_note_alone_changes_no_mark_and_takes_none_over(rig):
    api = await Api.of(await rig.gateway())
    await say(rig, api, opened := change(1, "opened", WEST))
    for name in "anna", "ben":
        await grant(rig, name, name)
    await note(api, opened.incident, "Please look at this.", "ben")
    assert await shown(api, "mark", "marked_by", "noted_by") == (None, None, "ben")
    body = {"incidents": [opened.incident], "mark": "dismissed"}
    await api.ask("post", "/v1/marks", "anna", json=body)
    marked = await shown(api, "mark", "marked_by", "marked")
    await Client([str((await rig.gateway("b")).make_url(""))], "ben").note(opened.incident, "Why?")
    assert await shown(api, "mark", "marked_by", "marked") == marked
    assert marked[:2] == ("dismissed", "anna")
    assert await shown(api, "note", "noted_by") == ("Why?", "ben")
    restored = Record(1.0, "root@desk", "webhook.set", "west", ["pager.example"])
    await api.gateway.app[GATEWAY].audit.add(restored)  # as a restore copies the registry's
    records = (await api.ask("get", "/v1/audit"))["records"]
    assert [each["action"] for each in records] == ["mark.noted", "mark.dismissed", "mark.noted"]
    await say(rig, api, replace(opened, state="updated", renewed=time.time()))
    await note(api, opened.incident, "")
    assert await shown(api, "mark", "lapsed_mark", "note") == (None, "dismissed", None)


async def test_a_note_and_a_mark_that_race_at_two_gateways_are_both_kept(rig):
    apis = [await Api.of(await rig.gateway(machine)) for machine in "ab"]
    await say(rig, apis[0], opened := change(1, "opened", WEST))
    for turn, word in enumerate(["dismissed", None, "acknowledged"] * 4):
        noting = note(apis[turn % 2], opened.incident, f"note {turn}")
        await asyncio.gather(noting, mark(apis[1 - turn % 2], opened.incident, word))
        assert await shown(apis[0], "mark", "note") == (word, f"note {turn}")


async def test_a_note_alone_is_for_one_id_and_replaces_only_what_was_shown(rig):
    api = await Api.of(await rig.gateway())
    await say(rig, api, opened := change(1, "opened", WEST))
    await note(api, opened.incident, "theirs")
    assert await note(api, opened.incident, "mine", replaces="") == 409
    assert await note(api, opened.incident, None) == 400
    assert await note(api, opened.incident, "mine", incidents=[opened.incident, "area"]) == 400
    assert await note(api, opened.incident, "mine", "east") == 404
    assert await shown(api, "note") == ("theirs",)

"""Volunteers join, and change their own receivers."""

import time

import pytest

from skywatch.cluster import edits, joining, logs
from skywatch.cluster.audit.changes import records_of
from skywatch.cluster.registry import Change
from skywatch.live.gateway import volunteers
from skywatch.live.gateway.joining import JOINS_PER_NETWORK
from skywatch.live.ingest.enquiry import NodeState, ReceiverState
from skywatch.live.learning.volunteers import rows_on_probation
from tests.live.gateway.test_queries import Api

SITE = {"lat": 60.123, "lon": 24.876, "alt_m": 30}


@pytest.fixture
async def api(rig):
    return await Api.of(await rig.gateway())


async def open_to(rig, per_hour):
    await rig.registry.edit(lambda now: edits.configure(now, joins_per_hour=per_hour))


async def join(api, **body):
    del api.gateway.session.headers["Authorization"]
    reply = await api.gateway.post("/v1/join", json=SITE | body)
    api.gateway.session.headers["Authorization"] = "Bearer west"
    return await reply.json() if reply.status == 200 else reply.status


async def test_it_is_closed_at_first_but_for_an_invitation_which_is_used_up(rig, api):
    assert await join(api) == 403
    assert (await api.ask("get", "/v1/join"))["open"] is False
    await rig.edit(joining.invite("club", "", 2, time.time() + 3600))
    await rig.edit(joining.invite("stale", "", 1, time.time() - 1))
    codes = "stale", "west", "club", "club", "club"
    answers = [await api.ask("post", "/v1/join", code, json=SITE) for code in codes]
    assert [answer == 403 for answer in answers] == [True, True, False, False, True]


async def test_the_rate_is_limited_in_the_cluster_and_for_each_address(rig, api):
    await open_to(rig, 2)
    other = await Api.of(await rig.gateway("b"))
    assert [await join(each) == 429 for each in (api, other, api)] == [False, False, True]
    await open_to(rig, 100)
    answers = [await join(api) for _ in range(JOINS_PER_NETWORK)]
    assert [answer == 429 for answer in answers] == [False] * (JOINS_PER_NETWORK - 1) + [True]


async def test_asking_twice_enrols_once_and_a_bad_site_not_at_all(rig, api):
    await open_to(rig, 100)
    assert await join(api, request="r" * 32) == await join(api, request="r" * 32)
    for bad in {"lat": 91}, {"lon": "8"}, {"alt_m": None}, {"id": "r0"}, {"request": "short"}:
        assert await join(api, **bad) == 400
    await rig.registry.refresh()
    assert len(rig.registry.receivers) == 1


async def test_asking_again_does_not_give_a_uuid_that_has_been_replaced(rig, api):
    await open_to(rig, 100)
    new = await join(api, request="r" * 32)
    await api.ask("post", "/v1/receiver/uuid", new["key"])
    assert await join(api, request="r" * 32) == 403


async def test_a_page_with_a_name_too_long_for_a_file_is_not_found(api):
    assert await api.ask("get", f"/console/{'a' * 300}") == 404


async def test_only_the_key_shows_or_changes_the_site_and_each_change_is_audited(rig, api):
    await open_to(rig, 1)
    new, moved = await join(api), SITE | {"lat": 60.125}
    assert "60.1" not in str(await api.ask("get", "/v1/receiver", new["uuid"]))
    for secret, status in {new["uuid"]: 403, "west": 403, "other": 401}.items():
        assert await api.ask("post", "/v1/receiver/site", secret, json=moved) == status
        assert await api.ask("post", "/v1/receiver/uuid", secret) == status
    await api.ask("post", "/v1/receiver/site", new["key"], json=moved)
    assert (await api.ask("get", "/v1/receiver", new["key"]))["site"] == moved
    uuid = (await api.ask("post", "/v1/receiver/uuid", new["key"]))["uuid"]
    assert await api.ask("get", "/v1/receiver", new["uuid"]) == 401
    assert (await api.ask("get", "/v1/receiver", uuid))["probation"]
    await rig.registry.edit(lambda now: edits.revoke_receivers(now, [new["id"]]), "admin")
    assert await api.ask("post", "/v1/receiver/uuid", new["key"]) == 401
    entries = (await rig.store.ledger(logs.REGISTRY)).read(1, rig.registry.version)
    records = [*records_of([entry.data async for entry in entries])]
    assert [(r.action, r.actor) for r in records if r.subjects == [new["id"]]] == [
        ("receiver.joined", "a volunteer at 127.0.0.1"),
        ("receiver.moved", "its owner at 127.0.0.1"),
        ("receiver.uuid_set", "its owner at 127.0.0.1"),
        ("receiver.revoked", "admin"),
        ("receiver.key_revoked", "admin"),
    ]


async def test_a_feed_that_has_yet_to_follow_a_move_is_not_called_disconnected(
    rig, api, monkeypatch
):
    links = iter([{}, {1: ReceiverState("a", None)}, {1: ReceiverState("a")}])

    async def following(*_):
        return [NodeState("a", next(links), {})]

    monkeypatch.setattr(volunteers, "ask_nodes", following)
    monkeypatch.setattr(volunteers, "_FOLLOW_S", 60)  # however slowly this runs
    await open_to(rig, 1)
    key = (await join(api))["key"]
    await api.ask("post", "/v1/receiver/site", key, json=SITE | {"lat": 60.2})
    assert (await api.ask("get", "/v1/receiver", key))["state"] == "probation"


async def test_a_far_move_begins_probation_again_and_moves_are_limited(rig, api):
    await open_to(rig, 1)
    new, registry = await join(api), rig.registry
    await registry.edit(lambda now: joining.approve(now, [new["id"]]))

    async def move(lat):
        answer = await api.ask("post", "/v1/receiver/site", new["key"], json=SITE | {"lat": lat})
        await registry.edit(lambda _: Change())
        return answer

    await move(60.13)
    assert rows_on_probation(registry, 3).tolist() == [2]  # which it has yet to hear of
    await move(61.0)
    assert rows_on_probation(registry, 3).tolist() == [0, 1, 2]
    answers = [await move(10 + step) for step in range(joining.CHANGES_PER_DAY - 1)]
    assert [answer == 429 for answer in answers].index(True) == joining.CHANGES_PER_DAY - 2


async def test_short_moves_add_up_from_the_end_of_probation(rig, api):
    await open_to(rig, 1)
    new, registry = await join(api), rig.registry

    async def is_on_probation_at(km):
        site = SITE | {"lat": SITE["lat"] + km / 111.2}
        await api.ask("post", "/v1/receiver/site", new["key"], json=site)
        await registry.refresh()
        return registry.is_on_probation(new["id"])

    assert await is_on_probation_at(9)
    await registry.edit(lambda now: joining.approve(now, [new["id"]]))
    assert [await is_on_probation_at(km) for km in (13, 17, 21)] == [False, False, True]

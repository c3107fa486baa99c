"""Tokens' roles, ends and cursors, and what the audit log says of their changes."""

import asyncio
import time

import msgspec
import pytest

from skywatch.base.packing import pack, unpack
from skywatch.cli.token import command as make_token
from skywatch.client import Client
from skywatch.client.client import RefusedError
from skywatch.cluster import edits
from skywatch.cluster.registry import FORMAT, TOKEN_ROLES, Change
from tests.live.delivery.outcomes import WEST
from tests.live.gateway.rig import Stream
from tests.live.gateway.test_queries import Api, spoof


@pytest.fixture
async def api(rig):
    return await Api.of(await rig.gateway())


async def grant(rig, secret, name="", roles=TOKEN_ROLES, expires=None):
    await rig.registry.edit(
        lambda now: edits.add_token(now, "west", secret, 0.0, name, roles, expires)
    )


def test_a_token_of_an_earlier_release_has_every_role_and_the_operators_cursor():
    stored = {"digest": b"d", "operator": "west", "created": 1.0, "revoked": False}
    (token,) = unpack(FORMAT, pack(FORMAT, {"tokens": [stored]}), Change).tokens
    assert (token.roles, token.cursor, token.expires) == (TOKEN_ROLES, "west", None)


@pytest.mark.parametrize(
    ("role", "refused"),
    [("read", {"marks", "alerts/ack"}), ("mark", {"alerts/ack"}), ("deliver", {"marks"})],
)
async def test_a_token_makes_only_the_changes_of_its_roles(rig, api, role, refused):
    incident = await spoof(rig, api, 1, WEST, "opened")
    await grant(rig, "limited", "wall", [role])
    bodies = {"marks": {"incidents": [incident], "mark": "dismissed"}, "alerts/ack": {"seq": 1}}
    answers = {
        path: await api.ask("post", f"/v1/{path}", "limited", json=body)
        for path, body in bodies.items()
    }
    assert {path for path, answer in answers.items() if answer == 403} == refused
    (shown,) = (await api.ask("get", "/v1/incidents", "limited"))["incidents"]
    assert (shown["mark"] is None) == ("marks" in refused)
    assert len((await api.ask("get", "/v1/audit", "limited"))["records"]) == 2 - len(refused)
    assert role in (await api.ask("get", "/v1/operator", "limited"))["token"]["roles"]


async def test_a_token_that_expires_ends_its_streams(rig, api):
    await grant(rig, "brief", expires=time.time() + 3600)
    stream = await Stream.open(api.gateway, "verdicts", token="brief")
    await stream.next("status")
    await grant(rig, "brief", expires=time.time())
    await stream.ended()
    assert await api.ask("get", "/v1/incidents", "brief") == 401
    assert await api.ask("get", "/v1/alerts", "brief") == 401


async def test_each_name_has_a_cursor_which_its_next_token_takes_up(rig, api):
    for address in (1, 2, 3):
        await spoof(rig, api, address, WEST, "opened")
    for secret, name in ("old", "pager"), ("new", "pager"), ("other", "logger"):
        await grant(rig, secret, name, ["deliver"])
    await grant(rig, "wall", "wall", ["read"])
    await api.ask("post", "/v1/alerts/ack", "old", json={"seq": 2})
    await api.ask("post", "/v1/alerts/ack", "west", json={"seq": 1})
    for token, first in {"new": 3, "other": 1, "west": 2, "wall": 2}.items():
        stream = await Stream.open(api.gateway, "alerts", token=token)
        assert (await stream.next("alert")).data["seq"] == first


async def test_a_mark_has_its_note_and_the_audit_log_names_who_made_each_change(rig, api):
    incident, note = await spoof(rig, api, 1, WEST, "opened"), "<b>a test flight</b>"
    await grant(rig, "desk", "desk 4")
    client = Client([str((await rig.gateway("b")).make_url(""))], "desk")
    await client.mark([incident], "dismissed", note)
    shown = await client.request("GET", f"/v1/incidents/{incident}")
    assert (shown["mark"], shown["note"], shown["marked_by"]) == ("dismissed", note, "desk 4")
    await asyncio.gather(client.ack(1), api.ask("post", "/v1/alerts/ack", json={"seq": 1}))
    await client.ack(1)
    dismissal, *acks = [record async for record in client.audit()]
    assert dismissal["actor"].endswith("(desk 4)")
    assert (dismissal["action"], dismissal["detail"]) == ("mark.dismissed", note)
    assert len({ack["actor"] for ack in acks}) == len(acks) == 2
    assert (await api.ask("get", "/v1/audit", "east"))["records"] == []
    assert b"desk" not in msgspec.json.encode(await api.ask("get", "/v1/incidents", "east"))
    with pytest.raises(RefusedError, match="400"):
        await client.mark([incident], None, "x" * 501)


async def test_the_client_says_what_its_role_forbids(rig, api):
    await grant(rig, "wall", roles=["read"])
    with pytest.raises(RefusedError, match="does not have the role `deliver`"):
        await Client([str(api.gateway.make_url(""))], "wall").ack(0)


async def test_a_token_made_with_no_options_reads_and_acknowledges_but_cannot_mark(rig, api):
    (roles,) = (option.default for option in make_token.params if option.name == "roles")
    await grant(rig, "plain", roles=roles)
    incident = await spoof(rig, api, 1, WEST, "opened")
    await (await Stream.open(api.gateway, "alerts", token="plain")).next("alert")
    assert await api.ask("post", "/v1/alerts/ack", "plain", json={"seq": 1}) == {"seq": 1}
    marking = {"incidents": [incident], "mark": "dismissed"}
    assert await api.ask("post", "/v1/marks", "plain", json=marking) == 403

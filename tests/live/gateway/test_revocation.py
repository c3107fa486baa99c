"""Nobody is served on the word of a registry that may be out of date."""

import asyncio
import logging
import time
from types import SimpleNamespace

import pytest
from aiohttp import web

from skywatch.cluster import access, edits, lease
from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.lease import Lease
from skywatch.cluster.registry import Change
from skywatch.live.gateway import node
from skywatch.live.gateway.gateway import GATEWAY
from tests.live.delivery.outcomes import WEST, change, verdict
from tests.live.gateway.rig import Stream, bearer, until

PATHS = "operator", "incidents", "incidents?order=newest", "traffic", "area-events"


@pytest.fixture
def deaf(monkeypatch):
    """Nodes hear of no change unless they ask, as just after a pause."""
    monkeypatch.setattr(StoredRegistry, "follow", lambda _self: asyncio.sleep(0))
    monkeypatch.setattr(lease, "RENEW_S", 3600)


async def revoke(rig):
    await rig.registry.edit(lambda registry: edits.revoke_token(registry, "west"))


@pytest.mark.parametrize("path", PATHS)
async def test_a_gateway_that_has_not_heard_of_a_revocation_asks_first(deaf, rig, path):
    gateway = await rig.gateway("c")
    assert (await gateway.get(f"/v1/{path}")).status == 200
    await revoke(rig)
    assert (await gateway.get(f"/v1/{path}")).status == 401


async def test_a_gateway_that_is_cut_off_serves_only_word_of_that(rig):
    gateway = await rig.gateway("c")
    await rig.shards[0].say([verdict(1, WEST)], [change(1, "opened", WEST)])
    incident = (await (await Stream.open(gateway, "alerts", 0)).next("alert")).data["incident"]
    rig.cut_off("c")
    await revoke(rig)
    for path in (*PATHS, f"incidents/{incident}"):
        assert (await gateway.get(f"/v1/{path}")).status == 503
    (comment,) = await (await Stream.open(gateway, "alerts", 0)).ended()
    (status,) = await (await Stream.open(gateway, "verdicts", "cafe.0.0.0")).ended()
    assert (comment.raw, status.data["delayed"]) == (b"stalled", True)


async def test_open_streams_say_only_that_they_have_stalled_once_the_proof_is_old(
    deaf, rig, monkeypatch
):
    gateway = await rig.gateway()
    verdicts, alerts = [await Stream.open(gateway, name) for name in ("verdicts", "alerts")]
    await verdicts.next("status", delayed=False)
    await revoke(rig)
    monkeypatch.setattr(lease, "LEASE_S", 0)
    await rig.shards[0].say([verdict(1, WEST)], [change(1, "opened", WEST)])
    await until(lambda: gateway.app[GATEWAY].alerts.last_seq("west"))
    await asyncio.sleep(1)
    await gateway.app[GATEWAY].lease.renew()
    verdicts, alerts = await verdicts.ended(), await alerts.ended()
    assert {event.kind for event in verdicts + alerts} == {"status", "comment"}
    assert (verdicts[-1].data["delayed"], alerts[-1].raw) == (True, b"stalled")


async def test_a_token_that_is_revoked_while_its_body_comes_changes_nothing(rig):
    async def slowly():
        yield b'{"seq"'
        await revoke(rig)
        yield b": 0}"

    assert (await (await rig.gateway()).post("/v1/alerts/ack", data=slowly())).status == 401


async def test_a_gateway_serves_while_the_registry_has_no_leader(rig):
    gateway = await rig.gateway()
    await rig.registry.edit(lambda registry: edits.add_token(registry, "west", "new", 0.0))
    rig.world.streams["registry", "ledger"].has_leader = lambda: False
    for token, status in [("new", 200), ("unknown", 401)]:
        assert (await gateway.get("/v1/operator", headers=bearer(token))).status == status


async def test_a_proof_ages_by_what_others_made_while_the_nodes_own_clock_stood_still():
    newest = [100.0]
    registry = SimpleNamespace(confirm=lambda: asyncio.sleep(0))
    held = Lease(SimpleNamespace(now=lambda: 100.0, registry=registry), lambda: newest[0])
    assert not held.held()
    await held.renew()
    assert held.held()
    newest[0] += lease.LEASE_S
    assert not held.held()


def test_a_command_that_ends_access_outlasts_every_proof(monkeypatch):
    steps = []
    monkeypatch.setattr(access, "commit", lambda *_: steps.append("commit"))
    monkeypatch.setattr(time, "sleep", steps.append)
    access.withdraw(None, lambda _: Change())
    assert steps == ["commit", lease.LEASE_S]


@pytest.mark.parametrize(
    ("head", "status"),
    [
        (b"GET /v1/operator HTTP/1.1\r\nAuthorization: Bearer skw_secret\r", 400),
        (b"GET /v1/operator HTTP/1.1\r\nAuthorization : Bearer skw_secret", 400),
        (b"GET /v1/operator HTTP/1.1\r\nAuthorization: Bearer skw_secret" + b"x" * 9000, 400),
        (b"GET /v1/operator?token=skw_secret \x00 HTTP/1.1", 400),
        (b"GET /v1/receiver HTTP/1.1\r\nAuthorization: Bearer skw_secret\xff", 401),
        (
            b"POST /v1/alerts/ack HTTP/1.1\r\nAuthorization: Bearer west\r\n"
            b"Content-Encoding: gzip\r\nContent-Length: 10",
            400,
        ),
    ],
    ids=["carriage return", "space", "long", "in the address", "not UTF-8", "not gzip"],
)
async def test_a_malformed_request_is_refused_and_not_logged(rig, caplog, head, status):
    runner = node.make_runner((await rig.gateway()).app[GATEWAY])
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    reader, writer = await asyncio.open_connection(*runner.addresses[0])
    with caplog.at_level(logging.DEBUG):
        writer.write(head + b"\r\nHost: a\r\nConnection: close\r\n\r\n")
        writer.write(b"not zipped" if head.startswith(b"POST") else b"")
        answer = await reader.read()
    writer.close()
    await runner.cleanup()
    assert int(answer.split()[1]) == status
    assert "skw_secret" not in caplog.text and "Traceback" not in caplog.text

import asyncio
import json
import socket
import time
from unittest.mock import Mock

import pytest
from aiohttp import web
from msgspec.structs import replace

from skywatch.cluster.logs import shard_log
from skywatch.cluster.registry import Change, Token, token_digest
from skywatch.core.engine.outcome import UNTOLD
from skywatch.core.engine.sequencing.ordering import JUDGED_BY_S
from skywatch.live.delivery import publisher
from skywatch.live.gateway import gateway as gateway_module
from skywatch.live.gateway import line, node, resuming, sending
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.index import Index
from tests.live.delivery.outcomes import BEGAN, EAST, WEST, change, late, lost, outcome, verdict
from tests.live.gateway.rig import Stream, bearer, make_tick, until

HEAD = "Host: a\r\nAuthorization: Bearer west\r\n\r\n"


def aircraft(event):
    return [int(each["aircraft"], 16) for each in event.data]


async def open_incidents(rig, *addresses):
    for address in addresses:
        await rig.shards[0].say(changes=[change(address, "opened", WEST)])
        await rig.shards[0].say(changes=[change(address, "closed", WEST)])


async def test_only_a_good_token_is_let_in(rig):
    gateway = await rig.gateway()
    for header in ("", "Bearer", "Bearer nobody", "Basic west", "Bearer é"):
        for method, path in [("GET", "verdicts"), ("GET", "alerts"), ("POST", "alerts/ack")]:
            reply = await gateway.request(method, f"/v1/{path}", headers={"Authorization": header})
            assert (reply.status, reply.headers["WWW-Authenticate"]) == (401, "Bearer")


async def test_an_operator_gets_its_own_traffic_from_now_on(rig):
    await rig.shards[0].say([verdict(9, WEST)])
    stream = await Stream.open(await rig.gateway(), "verdicts")
    assert (await stream.next("status")).id
    await rig.shards[0].say([verdict(1, WEST), verdict(2, EAST), verdict(3, EAST, heard=WEST)])
    await rig.shards[0].say(gone=[lost(1, WEST), lost(2, EAST)])
    assert aircraft(await stream.next("verdicts")) == [1, 3]
    assert (await stream.next("lost")).data == ["000001"]


async def test_an_operators_own_limit_turns_a_coarse_clean_into_insufficient_coverage(rig):
    await rig.set_operator("west", resolution_km=5)
    gateway = await rig.gateway()
    strict, usual = [
        await Stream.open(gateway, "verdicts", token=name) for name in ("west", "east")
    ]
    border = (50, 10)
    await rig.shards[0].say([verdict(1, border, resolution_km=km) for km in (5, 6)])
    for stream, second in [(strict, ("insufficient_coverage", None)), (usual, ("clean", 6))]:
        found = (await stream.next("verdicts")).data
        assert [(v["verdict"], v["resolution_km"]) for v in found] == [("clean", 5), second]


async def test_late_verdicts_have_an_event_of_their_own(rig):
    stream = await Stream.open(await rig.gateway(), "verdicts")
    lates = [late(1, WEST, after_seq=after) for after in (0, 4, UNTOLD)]
    await rig.shards[0].say([lates[0], verdict(1, WEST, seq=7), late(2, EAST), *lates[1:]])
    assert [each["seq"] for each in (await stream.next("verdicts")).data] == [7]
    found = (await stream.next("late")).data
    assert [(each["seq"], each["after_seq"]) for each in found] == [(None, n) for n in (0, 4, None)]


@pytest.mark.parametrize("kept_ticks", [150, 2], ids=["from the writer", "from the log"])
async def test_a_stream_resumes_after_any_of_a_ticks_events(rig, monkeypatch, kept_ticks):
    monkeypatch.setattr(publisher, "KEEP_TICKS", kept_ticks)
    kinds = ["verdicts", "late", "lost"]
    stream = await Stream.open(await rig.gateway(), "verdicts")
    await rig.shards[1].say([verdict(1, WEST), late(1, WEST)], gone=[lost(2, WEST)])
    ids = [(await stream.next(kind)).id for kind in kinds]
    assert "v" in ids[0]  # as the ids of earlier releases have it
    for address in range(3, 9):
        await rig.shards[1].say([verdict(address, WEST)])
    other = await rig.gateway("b")
    for sent, last in enumerate(ids, 1):
        resumed, seen = await Stream.open(other, "verdicts", last), []
        assert [(await resumed.next(*kinds)).kind for _ in kinds[sent:]] == kinds[sent:]
        while len(seen) < 6:
            seen += aircraft(await resumed.next(*kinds))
        assert seen == [3, 4, 5, 6, 7, 8]


async def test_a_client_that_moves_between_healthy_gateways_is_never_told_delayed(rig):
    gateways, last = [await rig.gateway(machine) for machine in "ab"], None
    await asyncio.sleep(1)  # a gateway knows nothing of the time before its start
    for gateway in gateways * 3:
        stream = await Stream.open(gateway, "verdicts", last)
        statuses = [await stream.next("status") for _ in range(4)]
        stream.response.close()
        last = statuses[-1].id
        assert not any(status.data["delayed"] for status in statuses)
        await asyncio.sleep(0.5)


async def test_whoever_is_sent_a_late_verdict_of_an_incident_is_sent_its_alerts(rig):
    gateway = await rig.gateway()
    verdicts, alerts = [await Stream.open(gateway, s, token="east") for s in ("verdicts", "alerts")]
    await rig.shards[0].say([verdict(1, WEST, began=BEGAN)], [change(1, "opened", WEST)])
    await rig.shards[0].say([verdict(5, EAST), late(1, EAST, began=BEGAN)])
    await rig.shards[0].say(changes=[change(1, "closed", WEST)])
    (named,) = (await verdicts.next("late")).data
    for state in ("opened", "closed"):
        alert = (await alerts.next("alert")).data
        assert (alert["incident"], alert["state"]) == (named["incident"], state)


async def test_a_missing_ingest_node_is_partial_and_not_delayed(rig):
    stream = await Stream.open(await rig.gateway(), "verdicts")
    await stream.next("status", delayed=False, partial=False)
    rig.shards[1].partial = True
    await stream.next("status", delayed=False, partial=True)
    rig.shards[1].partial = False
    await stream.next("status", partial=False)


async def test_two_missing_ingest_nodes_are_a_delay(rig):
    stream = await Stream.open(await rig.gateway(), "verdicts")
    await stream.next("status", delayed=False)
    rig.shards[1].partial = 2
    await stream.next("status", delayed=True, partial=True, stalled=False)
    rig.shards[1].partial = 1
    await stream.next("status", delayed=False, partial=True)


async def test_an_idle_shard_that_commits_nothing_is_not_delayed(rig):
    gateway = await rig.gateway()
    verdicts, alerts = await Stream.open(gateway, "verdicts"), await Stream.open(gateway, "alerts")
    await verdicts.next("status", delayed=False)

    async def idle(shard):
        while True:
            shard.publisher.idle(make_tick(outcome(issued=time.time())).progress)
            await asyncio.sleep(0.5)

    for shard in rig.shards:
        shard.paused = True
        rig.create_task(idle(shard))
    for _ in range(20):
        assert not (await verdicts.next("status")).data["delayed"]
        assert (await alerts.next("comment")).raw == b"ok"


async def test_verdicts_and_alerts_come_from_the_log_if_their_writer_is_silent(rig):
    gateway = await rig.gateway()
    verdicts, alerts = await Stream.open(gateway, "verdicts"), await Stream.open(gateway, "alerts")
    rig.shards[0].publishing.cancel()
    await rig.shards[0].say([verdict(1, WEST, began=BEGAN)], [change(1, "opened", WEST)])
    assert aircraft(await verdicts.next("verdicts")) == [1]
    await alerts.next("alert", seq=1)


async def test_a_stalled_shard_reads_as_delayed_and_holds_up_no_other(rig):
    gateway = await rig.gateway()
    verdicts, alerts = await Stream.open(gateway, "verdicts"), await Stream.open(gateway, "alerts")
    await verdicts.next("status", delayed=False)
    rig.shards[0].paused = True
    assert (await verdicts.next("status", delayed=True)).data["lag_s"] >= 1
    await rig.shards[1].say([verdict(1, WEST, began=BEGAN)], [change(1, "opened", WEST)])
    assert aircraft(await verdicts.next("verdicts")) == [1]
    await alerts.next("alert", seq=1, state="opened")
    rig.shards[0].paused = False
    await verdicts.next("status", delayed=False)


async def test_delay_shows_within_5_s_of_a_message_whose_feed_hid_2_s(rig):
    stream = await Stream.open(await rig.gateway(), "verdicts")
    await stream.next("status", delayed=False)
    rig.shards[0].paused = True
    stuck = make_tick(outcome(issued=time.time())).progress
    sent = stuck.now - JUDGED_BY_S  # of a message that the engine still holds
    while True:
        rig.shards[0].publisher.idle(replace(stuck, issued=time.time()))
        if (status := (await stream.next("status")).data)["delayed"]:
            break
        assert status["time"] < sent + 5.0
    assert not status["stalled"]


async def test_a_gateway_that_is_cut_off_sends_clients_on_and_refuses_nothing_wrongly(rig):
    near, far = await rig.gateway("a"), await rig.gateway("c")
    streams_before = [await Stream.open(far, name) for name in ("verdicts", "alerts")]
    rig.cut_off("c")
    await open_incidents(rig, 1)
    await (await Stream.open(near, "alerts")).next("alert", seq=2)
    await rig.edit(Change(tokens=[Token(token_digest("new"), "west", 0.0)]))
    ahead = (await (await Stream.open(near, "verdicts")).next("status")).id
    verdicts, alerts = [await stream.ended() for stream in streams_before]
    assert (verdicts[-1].data["delayed"], alerts[-1].raw) == (True, b"stalled")

    (status,) = await (await Stream.open(far, "verdicts", ahead)).ended()
    assert (status.id, status.data["delayed"], status.data["stalled"]) == (ahead, True, True)
    for last in (None, 2):
        (comment,) = await (await Stream.open(far, "alerts", last)).ended()
        assert comment.raw == b"stalled"
    async with asyncio.timeout(gateway_module.PATIENCE_S / 2):
        assert (await far.get("/v1/alerts", headers=bearer("new"))).status == 503
        assert (await far.post("/v1/alerts/ack", json={"seq": 2})).status == 503
    rig.world.cuts.clear()
    await until(lambda: not far.app[GATEWAY].cut_off())
    assert (await (await Stream.open(far, "alerts", 1, "new")).next("alert")).id == "2"


async def test_a_stream_that_waits_for_old_alerts_says_that_it_has_stalled(rig, monkeypatch):
    await open_incidents(rig, 1)
    await (await Stream.open(await rig.gateway(), "alerts")).next("alert", seq=2)
    rebuilt, after = asyncio.Event(), Index.after

    async def slowly(*arguments):
        await rebuilt.wait()
        return await after(*arguments)

    monkeypatch.setattr(Index, "after", slowly)
    stream = await Stream.open(await rig.gateway("b"), "alerts", 0)
    comments = [(await stream.next("comment")).raw for _ in range(5)]
    assert comments[-1] == b"stalled"
    rebuilt.set()
    await stream.next("alert", seq=1)
    assert (await stream.next("comment")).raw == b"ok"


async def test_old_alerts_come_from_the_log_while_the_index_cannot_be_built(rig, monkeypatch):
    await open_incidents(rig, 1)
    await (await Stream.open(await rig.gateway(), "alerts")).next("alert", seq=2)
    monkeypatch.setattr(AlertTables, "add", Mock(side_effect=OSError("the disk is full")))
    stream = await Stream.open(await rig.gateway("b"), "alerts", 0)
    assert [(await stream.next("alert")).id for _ in range(2)] == ["1", "2"]


async def test_the_alert_stream_stalls_without_a_dispatcher(rig):
    stream = await Stream.open(await rig.gateway(), "alerts")
    assert (await stream.next("comment")).raw == b"ok"
    rig.dispatcher.cancel()
    assert b"stalled" in [(await stream.next("comment")).raw for _ in range(16)]


async def test_a_new_stream_on_a_gateway_that_is_behind_still_starts_from_now(rig, monkeypatch):
    monkeypatch.setattr(gateway_module.Gateway, "cut_off", lambda _self: False)
    far = await rig.gateway("c")
    rig.cut_off("c")
    await rig.shards[0].say([verdict(1, WEST)], gone=[lost(2, WEST)])
    await until(far.app[GATEWAY].feed.stalled)
    stream = await Stream.open(far, "verdicts")
    await rig.shards[0].say([verdict(3, WEST)])
    rig.world.cuts.clear()
    assert aircraft(await stream.next("verdicts", "lost")) == [3]


async def test_the_ack_only_moves_forward_and_an_event_id_overrides_it(rig):
    one, other = await rig.gateway("a"), await rig.gateway("b")
    await open_incidents(rig, 1, 2)
    await (await Stream.open(one, "alerts")).next("alert", seq=4)
    for gateway, seq in [(other, 3), (one, 1)]:
        assert (await gateway.post("/v1/alerts/ack", json={"seq": seq})).status == 200
    firsts = [await (await Stream.open(one, "alerts", at)).next("alert") for at in (None, 0, 1)]
    assert [(event.id, event.data["seq"]) for event in firsts] == [("4", 4), ("1", 1), ("2", 2)]


async def test_a_bad_ack_is_refused(rig):
    gateway, deep = await rig.gateway(), '{"seq": 0, "x": ' + "[" * 100_000 + "]" * 100_000 + "}"
    for body in ['{"seq": 1}', '{"seq": -1}', '{"seq": "0"}', "[]", "", b"\xff", deep]:
        assert (await gateway.post("/v1/alerts/ack", data=body)).status == 400


async def test_connections_that_send_nothing_or_too_little_are_closed(rig, monkeypatch):
    monkeypatch.setattr(node, "IDLE_CONNECTION_S", 0.3)
    monkeypatch.setattr(gateway_module, "BODY_S", 0.3)
    runner = node.make_runner((await rig.gateway()).app[GATEWAY])
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()

    async def send(text):
        reader, writer = await asyncio.open_connection(*runner.addresses[0])
        writer.write(text.encode())
        return reader, writer

    rest = " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer west\r\n"
    stream, keep = await send(f"GET /v1/verdicts{rest}\r\n")
    for text, answer in [
        ("", b""),
        (f"GET /v1/operator{rest}", b""),
        (f"GET /v1/operator{rest}\r\n", b"HTTP/1.1 200"),
        (f"POST /v1/alerts/ack{rest}Content-Length: 9\r\n\r\n", b"HTTP/1.1 408"),
    ]:
        reader, writer = await send(text)
        assert (await asyncio.wait_for(reader.read(), 20))[:12] == answer
        writer.close()
    await stream.read(1 << 20)
    assert b"status" in await stream.read(1 << 20)
    keep.close()
    await runner.cleanup()


async def test_event_ids_that_cannot_be_honoured_are_refused(rig, monkeypatch):
    monkeypatch.setattr(resuming, "KEEP_TICKS", 2)
    monkeypatch.setattr(sending, "CHECK_S", 30)
    gateway = await rig.gateway()
    await until(lambda: rig.shards[0].writer.last > 8)
    await (await rig.store.log(shard_log(0, 0))).trim(5)
    await asyncio.sleep(0.5)
    bad = {"verdicts": ["7", "cafe.0.1", "cafe.1.1.1", "beef.0.1.1"], "alerts": ["x", "-1", "9"]}
    for path, ids in bad.items():
        for last in ids:
            assert (await gateway.get(f"/v1/{path}", headers={"Last-Event-ID": last})).status == 400
    assert (
        await gateway.get("/v1/verdicts", headers={"Last-Event-ID": "cafe.0.1.1"})
    ).status == 410


async def test_revoking_a_token_ends_its_streams(rig):
    gateway = await rig.gateway()
    opened = [await Stream.open(gateway, name) for name in ("verdicts", "alerts")]
    await rig.edit(Change(tokens=[Token(token_digest("west"), "west", 0.0, revoked=True)]))
    for stream in opened:
        await stream.ended()
    assert (await gateway.get("/v1/verdicts")).status == 401


async def test_a_client_that_reads_nothing_is_dropped_and_holds_up_nobody(rig, monkeypatch):
    monkeypatch.setattr(line, "MAX_BLOCKED_S", 1.0)
    gateway = await rig.gateway()
    open_now = gateway.app[GATEWAY].streams
    idle = await gateway.get("/v1/verdicts", headers=bearer("west"))
    brisk = await Stream.open(gateway, "verdicts", token="east")
    flood = [verdict(address, WEST) for address in range(3000)]
    deadline = time.monotonic() + 60
    while open_now["west"]:
        assert time.monotonic() < deadline
        await rig.shards[0].say([*flood, verdict(1, EAST)])
        assert aircraft(await brisk.next("verdicts")) == [1]
    assert open_now["east"] == 1
    idle.close()


async def test_a_stream_does_not_back_off_after_lost_packets(rig):
    gateway = await rig.gateway()
    await (await Stream.open(gateway, "verdicts")).next("status")
    (handler,) = gateway.server.runner.server.connections
    option = socket.IPPROTO_TCP, line._TCP_THIN_LINEAR_TIMEOUTS
    assert handler.transport.get_extra_info("socket").getsockopt(*option) == 1


async def deaf_stream(gateway, name):
    """With the least receive buffer, so that what is not read waits at the gateway."""
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    client.connect((gateway.host, gateway.port))
    client.sendall(f"GET /v1/{name} HTTP/1.1\r\n{HEAD}".encode())
    await until(lambda: gateway.app[GATEWAY].streams["west"])
    return client


async def test_an_alert_stream_that_is_not_read_is_dropped_though_it_fills_no_buffer(
    rig, monkeypatch
):
    monkeypatch.setattr(line, "MAX_BLOCKED_S", 1.0)
    gateway = await rig.gateway()
    with await deaf_stream(gateway, "alerts"):
        await open_incidents(rig, *range(8))
        await until(lambda: not gateway.app[GATEWAY].streams["west"])


async def test_a_status_that_must_wait_in_the_gateways_buffers_says_delayed(rig):
    with await deaf_stream(await rig.gateway(), "verdicts") as client:
        await rig.shards[0].say([verdict(address, WEST) for address in range(20)])
        stuck = time.time()
        await asyncio.sleep(5)
        read_at = time.time()
        reader, writer = await asyncio.open_connection(sock=client)
        statuses = []
        while not statuses or statuses[-1]["time"] < read_at:
            if (text := await reader.readline()).startswith(b'data: {"delayed"'):
                statuses.append(json.loads(text[6:]))
        writer.close()
    waited = [each["delayed"] for each in statuses if stuck + 3 < each["time"] < read_at]
    assert waited and all(waited)


async def test_a_quiet_stream_behind_a_proxy_leaves_a_thin_line_free_if_asked_to(rig):
    gateway = await rig.gateway()
    reader, writer = await asyncio.open_connection(gateway.host, gateway.port)
    writer.write(f"GET /v1/alerts HTTP/1.0\r\nSkywatch-Padding: off\r\n{HEAD}".encode())
    await reader.readuntil(b"\r\n\r\n")
    assert sum([len(await reader.readuntil(b"\n\n")) for _ in range(4)]) < 100
    writer.close()


async def test_padding_fills_a_proxys_buffer_each_second_and_fits_in_64_kbit_s(rig):
    gateway, clock = await rig.gateway(), asyncio.get_running_loop().time
    reader, writer = await asyncio.open_connection(gateway.host, gateway.port)
    began = clock()
    writer.write(f"GET /v1/alerts HTTP/1.0\r\n{HEAD}".encode())  # as a stock nginx asks
    await reader.readuntil(b"\r\n\r\n")
    first, *later = [len(await reader.readuntil(b".\n\n")) for _ in range(13)]
    writer.close()
    assert first > 4096 and 3 * 4096 < sum(later) < 6000 * (clock() - began)

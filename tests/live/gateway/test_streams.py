import asyncio
import json
import socket
import time

import numpy as np
import pytest

from skywatch.cluster.logs import shard_log
from skywatch.cluster.registry import Change, Token, token_digest
from skywatch.core.engine.tables import verdict_table
from skywatch.formats.tick import decode_tick
from skywatch.live.gateway import feed, streams
from skywatch.live.gateway.encoding import Audience, encode_verdicts
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.verdicts import is_delayed
from tests.live.delivery.outcomes import BEGAN, EAST, WEST, change, lost, outcome, verdict
from tests.live.gateway.rig import Stream, bearer, tick_entry, until


def aircraft(event):
    return [int(each["aircraft"], 16) for each in event.data]


async def open_incidents(rig, *addresses):
    for address in addresses:
        await rig.shards[0].say(changes=[change(address, "opened", WEST)])
        await rig.shards[0].say(changes=[change(address, "closed", WEST)])


def test_the_json_is_the_verdict_table():
    rows = [
        verdict(1, WEST),
        verdict(2, (np.nan, np.nan)),
        verdict(3, EAST, heard=WEST, began=BEGAN),
    ]
    rows[1]["used"], rows[2]["used"] = 0, 40
    decided = outcome(rows, issued=BEGAN + 0.123456)
    picks = {"a": [0, 1, 2], "b": [], "c": [2]}
    encoded = encode_verdicts(
        decided, {Audience(k, 100): np.array(v, "u4") for k, v in picks.items()}
    )
    table = verdict_table(decided).to_pylist()
    for audience, text in encoded.items():
        assert json.loads(b"[%b]" % text) == [table[row] for row in picks[audience.operator]]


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


async def test_a_stream_resumes_between_a_ticks_two_events_on_a_new_gateway(rig, monkeypatch):
    monkeypatch.setattr(feed, "KEEP_TICKS", 2)
    stream = await Stream.open(await rig.gateway(), "verdicts")
    await rig.shards[1].say([verdict(1, WEST)], gone=[lost(2, WEST)])
    last = (await stream.next("verdicts")).id
    for address in range(3, 9):
        await rig.shards[1].say([verdict(address, WEST)])
    resumed = await Stream.open(await rig.gateway("b"), "verdicts", last)
    assert (await resumed.next("verdicts", "lost")).data == ["000002"]
    seen = []
    while len(seen) < 6:
        seen += aircraft(await resumed.next("verdicts"))
    assert seen == [3, 4, 5, 6, 7, 8]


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


def test_delay_shows_within_5_s_of_a_message_whose_feed_hid_2_s():
    ring, sent = feed.Ring(0, 1 << 20), 100.0
    still_held = sent + 2.0 + 1.95  # the engine's wait after a gap, from the first copy
    ring.add(feed.Page(1, decode_tick(tick_entry(outcome(issued=still_held + 0.2)))))
    stuck = feed.Feed(None, lambda: sent + 5.0)
    stuck.rings = [ring]
    assert not stuck.stalled()
    assert is_delayed(stuck, stuck.now() - ring.through(1))


def test_a_shard_that_leaps_ahead_counts_as_behind_until_it_has_judged_the_backlog():
    ring, reported = feed.Ring(0, 1 << 20), []
    for number, now in enumerate([100, 101, 116, 117, 118, 119, 120, 121], 1):
        ring.add(feed.Page(number, decode_tick(tick_entry(outcome(issued=now + 0.2)))))
        reported.append(ring.through(number))
    assert reported == pytest.approx([100, 101, 101, 102, 103, 104, 105, 121])


async def test_a_gateway_that_is_cut_off_says_so_and_refuses_nothing_wrongly(rig):
    near, far = await rig.gateway("a"), await rig.gateway("c")
    rig.cut_off("c")
    await open_incidents(rig, 1)
    await (await Stream.open(near, "alerts")).next("alert", seq=2)
    assert (await near.post("/v1/alerts/ack", json={"seq": 1})).status == 200
    await rig.edit(Change(tokens=[Token(token_digest("new"), "west", 0.0)]))
    ahead = (await (await Stream.open(near, "verdicts")).next("status")).id
    await rig.shards[0].say([verdict(7, WEST)])

    newcomer = asyncio.create_task(Stream.open(far, "alerts", token="new"))
    verdicts = await Stream.open(far, "verdicts", ahead)
    from_ack, from_id = await Stream.open(far, "alerts"), await Stream.open(far, "alerts", 1)
    await verdicts.next("status", delayed=True, stalled=True)
    rig.world.cuts.clear()
    assert aircraft(await verdicts.next("verdicts")) == [7]
    for stream in (from_ack, from_id, await newcomer):
        assert (await stream.next("alert")).id == "2"


async def test_a_new_stream_on_a_gateway_that_is_behind_still_starts_from_now(rig):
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


@pytest.mark.parametrize("body", ['{"seq": 1}', '{"seq": -1}', '{"seq": "0"}', "[]", "", b"\xff"])
async def test_a_bad_ack_is_refused(rig, body):
    assert (await (await rig.gateway()).post("/v1/alerts/ack", data=body)).status == 400


async def test_event_ids_that_cannot_be_honoured_are_refused(rig, monkeypatch):
    monkeypatch.setattr(feed, "KEEP_TICKS", 2)
    monkeypatch.setattr(streams, "_CHECK_S", 30)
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
    monkeypatch.setattr(streams, "MAX_BLOCKED_S", 1.0)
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
    option = socket.IPPROTO_TCP, streams._TCP_THIN_LINEAR_TIMEOUTS
    assert handler.transport.get_extra_info("socket").getsockopt(*option) == 1

"""Where a stream starts: nothing is skipped in silence, whatever id a client brings."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from skywatch.cluster.logs import shard_log
from skywatch.cluster.registry import Change
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.gateway import feed, picture, resuming, sending
from skywatch.live.gateway.gateway import GATEWAY
from tests.live.delivery.outcomes import WEST, change, outcome, verdict
from tests.live.gateway.rig import Shard, Stream, bearer, make_layout, make_tick, tick_entry, until
from tests.live.gateway.test_streams import aircraft


@pytest.fixture
def patient(monkeypatch):
    monkeypatch.setattr(sending, "CHECK_S", 30)


async def status_of(gateway, path, last, token="west", **headers):
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    headers |= bearer(token) | {"Last-Event-ID": str(last)}
    async with gateway.get(f"/v1/{path}", headers=headers) as reply:
        return reply.status


async def test_a_verdict_id_that_was_never_reached_is_refused(rig, patient):
    gateway = await rig.gateway()
    rig.shards[1].paused = True
    last = await rig.shards[1].say()
    for end, status in [(last, 200), (f"{last}v", 400), (last + 1, 400), (1000 * last, 400)]:
        assert await status_of(gateway, "verdicts", f"cafe.0.1.{end}") == status


async def reshard(rig, gateway):
    await rig.edit(Change(layout=make_layout(2, 1)))
    for shard in rig.shards:
        shard.paused = True
        await shard.say()
        shard.publishing.cancel()
        await shard.writer.append(tick_entry(outcome(issued=time.time()), successors=1))
    await until(lambda: gateway.app[GATEWAY].feed.generation)


async def test_traffic_keeps_what_the_old_shards_judged(rig, monkeypatch):
    monkeypatch.setattr(picture, "STANDS_S", 600.0)
    monkeypatch.setattr(feed, "KEEP_S", 600.0)
    gateway = await rig.gateway()
    await rig.shards[0].say([verdict(1, WEST, time=time.time())])
    await reshard(rig, gateway)
    heir = Shard(rig.store, await (await rig.store.log(shard_log(1, 0))).take_over())
    await heir.say()
    rig.create_task(heir.publisher.run())
    rig.create_task(heir.run())
    for asked in (gateway, await rig.gateway("b")):
        standing = (await (await asked.get("/v1/traffic")).json())["verdicts"]
        assert [each["aircraft"] for each in standing] == ["000001"]


async def test_an_id_at_or_beyond_a_seal_is_refused_and_blocks_nobody(rig, patient):
    gateway = await rig.gateway()
    good = await rig.shards[0].say([verdict(1, WEST)]) - 1
    await reshard(rig, gateway)
    seal = rig.shards[0].writer.last
    for bad in (seal, 1000 * seal):
        assert await status_of(gateway, "verdicts", f"cafe.0.{bad}.1", "east") == 400
    stream = await Stream.open(gateway, "verdicts", f"cafe.0.{good}.1")
    assert aircraft(await stream.next("verdicts")) == [1]


async def test_a_verdict_id_that_cannot_be_checked_yet_is_delayed_and_then_ended(rig, monkeypatch):
    gateway, answers, check = await rig.gateway(), asyncio.Event(), resuming._is_tick

    async def slowly(*arguments):
        await answers.wait()
        return await check(*arguments)

    monkeypatch.setattr(resuming, "_is_tick", slowly)
    stream = await Stream.open(gateway, "verdicts", "cafe.0.1.999999")
    statuses = [await stream.next("status") for _ in range(3)]
    answers.set()
    assert all(each.data["delayed"] for each in statuses + await stream.ended())


async def test_a_seq_that_cannot_be_checked_yet_is_stalled_and_then_ended(rig, monkeypatch):
    gateway, answers = await rig.gateway(), asyncio.Event()
    monkeypatch.setattr(SavedAlerts, "catch_up", lambda _self: answers.wait())
    stream = await Stream.open(gateway, "alerts", 5000)
    comments = [await stream.next("comment") for _ in range(3)]
    answers.set()
    assert {each.raw for each in comments + await stream.ended()} == {b"stalled"}


@pytest.mark.parametrize("kept_ticks", [150, 0], ids=["passing over", "searching the log"])
async def test_a_new_stream_that_is_sent_on_still_starts_from_its_request(
    rig, monkeypatch, kept_ticks
):
    monkeypatch.setattr(resuming, "KEEP_TICKS", kept_ticks)
    near, far = await rig.gateway("a"), await rig.gateway("c")
    rig.cut_off("c")
    await rig.shards[0].say([verdict(1, WEST)])
    await until(far.app[GATEWAY].feed.stalled)
    if not kept_ticks:
        await (await rig.store.log(shard_log(0, 0))).trim(rig.shards[0].writer.last - 10)
    (status,) = await (await Stream.open(far, "verdicts")).ended()
    await rig.shards[0].say([verdict(2, WEST)])
    stream = await Stream.open(near, "verdicts", status.id)
    assert aircraft(await stream.next("verdicts")) == [2]
    while "~" in (await stream.next("status")).id:
        pass


async def test_alerts_are_not_ok_while_a_scorer_is_behind_though_it_ticks(rig):
    gateway = await rig.gateway()
    await rig.shards[0].say(changes=[opened := change(1, "opened", WEST)])
    stream = await Stream.open(gateway, "alerts", 0)
    await stream.next("alert")
    rig.shards[0].paused = True
    stuck = make_tick(outcome(issued=time.time())).progress
    while time.time() < stuck.now + 5:
        rig.shards[0].publisher.idle(replace(stuck, issued=time.time()))
        await stream.next("comment")
    assert (await stream.next("comment")).raw == b"stalled"
    for path in ("/v1/incidents", f"/v1/incidents/{opened.incident}"):
        assert (await (await gateway.get(path)).json())["delayed"]

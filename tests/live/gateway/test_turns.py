"""However much there is to catch up on, a gateway does it once, and shows signs of life."""

import asyncio
import time
from collections import Counter
from unittest.mock import AsyncMock

import pytest

from skywatch.live.delivery.shards import Position
from skywatch.live.gateway import blocks, feed, pages, verdicts
from skywatch.live.gateway.encoding import Audience
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.verdicts import VerdictStream
from tests.live.delivery.outcomes import EAST, WEST, verdict
from tests.live.gateway.rig import Stream, until

TICKS, TICK_VERDICTS, CLIENTS = 12, 500, 4


@pytest.mark.parametrize("kept_ticks", [1000, 2], ids=["from the ring", "from the logs"])
async def test_a_backlog_is_encoded_a_little_in_each_turn(rig, monkeypatch, kept_ticks):
    monkeypatch.setattr(feed, "KEEP_TICKS", kept_ticks)
    monkeypatch.setattr(pages, "TURN_VERDICTS", TICK_VERDICTS)
    encoded, turn, encode = Counter(), 0, pages.encode_together

    def counting(wanted):
        encoded[turn] += sum(len(own) for _, rows in wanted for own in rows.values())
        return encode(wanted)

    async def count_turns():
        nonlocal turn
        while True:
            await asyncio.sleep(0)
            turn += 1

    first = await Stream.open(await rig.gateway(), "verdicts", token="east")
    last = (await first.next("status")).id
    for seq in range(TICKS):
        await rig.shards[0].say([verdict(each, WEST, seq=seq) for each in range(TICK_VERDICTS)])
    gateway = await rig.gateway("b")
    monkeypatch.setattr(pages, "encode_together", counting)
    rig.create_task(count_turns())
    for stream in [await Stream.open(gateway, "verdicts", last) for _ in range(CLIENTS)]:
        seqs = []
        while len(seqs) < TICKS * TICK_VERDICTS:
            seqs += [each["seq"] for each in (await stream.next("verdicts")).data]
        assert seqs == sorted([*range(TICKS)] * TICK_VERDICTS)
    assert max(encoded.values()) <= 2 * TICK_VERDICTS


async def fall_behind(rig, ticks, each_side):
    """A feed that holds nothing, and whose clock stands still a minute after those ticks."""
    for shard in rig.shards:
        shard.paused = True
    rows = [verdict(each, at) for at in (WEST, EAST) for each in range(each_side)]
    for _ in range(ticks):
        await rig.shards[0].say(rows)
    later = time.time() + 60
    behind = feed.Feed(rig.store, lambda: later)
    behind.generation = -1
    return behind


async def resume(rig, behind, operator):
    """All that a stream sends, from the start of the logs to the end of the first."""
    place = Place(rig.layout, Position(0, [0, 0]))
    stream, sent = VerdictStream(behind, Audience(operator, 100), place), b""
    while place.position.numbers[0] < rig.shards[0].writer.last:
        sent += stream.poll()
        await asyncio.sleep(0.001)
    stream.close()
    return sent


async def test_clients_that_resume_together_share_the_encoding(rig, monkeypatch):
    behind, passes, encode = await fall_behind(rig, TICKS, 1), [], pages.encode_together

    def counting(wanted):
        passes.extend(outcome for outcome, _ in wanted if len(outcome.verdicts))
        return encode(wanted)

    monkeypatch.setattr(pages, "encode_together", counting)
    for sent in await asyncio.gather(*(resume(rig, behind, each) for each in ("west", "east"))):
        assert sent.count(b'"seq"') == TICKS
    assert len(passes) == TICKS
    await until(lambda: not behind.resuming)


async def test_nothing_is_encoded_for_a_client_that_has_stopped_far_behind(rig, monkeypatch):
    monkeypatch.setattr(blocks, "BLOCK_TICKS", TICKS)
    monkeypatch.setattr(verdicts, "_NEAR_TICKS", TICKS)
    behind = await fall_behind(rig, 4 * TICKS, 1)
    stopped = VerdictStream(behind, Audience("east", 100), Place(rig.layout, Position(0, [0, 0])))
    stopped.poll()
    await resume(rig, behind, "west")
    kept = await behind.blocks.after(rig.shards[0].writer.name, 3 * TICKS)
    assert {who.operator for page in kept for who in page.encoded} == {"west"}
    stopped.close()


async def test_no_ring_is_encoded_for_a_client_that_is_in_the_logs(rig, monkeypatch):
    monkeypatch.setattr(feed, "KEEP_TICKS", 2)
    await fall_behind(rig, TICKS, 1)
    for _ in range(4):
        await rig.shards[1].say()
    for shard in rig.shards:
        shard.paused = False
    live = (await rig.gateway()).app[GATEWAY].feed
    places = {"east": Position(0, [0, 0]), "west": live.end()}
    streams = [VerdictStream(live, Audience(k, 100), Place(rig.layout, places[k])) for k in places]
    streams[0].poll()
    await until(lambda: live.rings[0].last > places["west"].numbers[0])
    streams[1].poll()
    assert [who.operator for who in live.rings[0].pages[-1].encoded] == ["west"]
    for stream in streams:
        stream.close()


async def test_clients_that_resume_together_ask_once_where_the_log_ends(rig, monkeypatch):
    monkeypatch.setattr(blocks, "BLOCK_TICKS", TICKS // 2)
    behind = await fall_behind(rig, TICKS, 1)
    log = await rig.store.log(rig.shards[0].writer.name)
    monkeypatch.setattr(log, "last_hint", AsyncMock(wraps=log.last_hint))
    read = await asyncio.gather(*(behind.blocks.after(log.name, n) for n in range(TICKS)))
    assert [block[0].number for block in read] == [*range(1, TICKS + 1)]
    assert log.last_hint.await_count == 1


async def test_a_backlog_has_statuses_all_through_it_however_quickly_it_is_written(rig):
    sent = await resume(rig, await fall_behind(rig, 80, 50), "west")
    assert len(sent) > 1 << 20
    assert max(map(len, sent.split(b"event: status"))) < 128 << 10

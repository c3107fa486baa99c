"""What a gateway reads and encodes: only its clients' rows, and each once however far behind."""

import asyncio
import gc
import time
import weakref

import pytest

from skywatch.cluster.registry import Registry
from skywatch.formats.tick import encode_tick
from skywatch.live.delivery import answers, publisher, shards
from skywatch.live.delivery.excerpts import Excerpt, Query
from skywatch.live.delivery.publisher import Publisher
from skywatch.live.delivery.shards import ShardReader
from skywatch.live.gateway import backlog, sheets, verdict_json
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.verdicts import VerdictStream
from tests.live.delivery.outcomes import BEGAN, EAST, WEST, change, lost, outcome, verdict
from tests.live.gateway.rig import Stream, make_tick, spelled, until
from tests.storage.log.fake import FakeLane, now, simulate

TICKS, TICK_VERDICTS = 12, 500


def addresses(rows):
    return (rows["head"] & 0xFFFFFF).tolist()


@pytest.fixture
def log_reads(monkeypatch):
    """The size of each whole entry that is read from a shard's log."""
    sizes, decode = [], shards.decode_tick
    monkeypatch.setattr(shards, "decode_tick", lambda data: sizes.append(len(data)) or decode(data))
    return sizes


def test_an_excerpt_holds_only_what_was_asked_for():
    rows = [verdict(1, WEST), verdict(2, EAST, heard=WEST, began=BEGAN), verdict(3, EAST)]
    tick = make_tick(outcome(rows, [change(2, "opened", WEST)], gone=[lost(4, EAST)]))
    quiet = make_tick(outcome([verdict(5, WEST)]))

    def cut(query):
        excerpt = Excerpt(0)
        for each in (tick, quiet):
            excerpt.extend(query, each)
        assert excerpt.last == 2
        return excerpt.parts

    east, west = cut(Query(0, {"east": 0, "west": 1}))
    assert (addresses(east.outcome.verdicts), addresses(west.outcome.verdicts)) == ([2, 3], [5])
    assert east.outcome.receptions.tolist() == [3, 4, 5, 6, 7, 8]
    assert (east.outcome.lost["aircraft"].tolist(), east.outcome.incidents) == ([4], [])
    (part,) = cut(Query(0, incidents=True))
    assert (addresses(part.outcome.verdicts), len(part.outcome.receptions)) == ([2], 0)
    assert part.routes.verdicts.pairs(part.outcome.verdicts["incident"] != 0) == [
        ("west", 0),
        ("east", 0),
    ]
    assert cut(Query(0)) == []


async def test_a_gateway_is_sent_only_its_clients_rows(rig, monkeypatch, log_reads):
    gateway, sent, answer = await rig.gateway(), [], Publisher._answer

    def noting(self, excerpt):
        sent.extend(a for part in excerpt.parts for a in addresses(part.outcome.verdicts))
        return answer(self, excerpt)

    monkeypatch.setattr(Publisher, "_answer", noting)
    await rig.shards[0].say([verdict(1, WEST), verdict(2, EAST)])
    await asyncio.sleep(1)
    assert sent == []
    streams = [await Stream.open(gateway, "verdicts") for _ in range(3)]
    await asyncio.sleep(0.5)
    await rig.shards[0].say([verdict(3, WEST), verdict(4, EAST)])
    for stream in streams:
        await stream.next("verdicts")
    assert (sent, log_reads) == ([3], [])


async def test_a_slow_writer_is_asked_once_and_its_log_is_left_alone(rig, monkeypatch, log_reads):
    rig.dispatcher.cancel()
    shard, link, queries, reply = rig.shards[0], asyncio.Lock(), [], Publisher._reply

    async def choked(self, message):
        async with link:
            if b"west" in message.data:
                queries.append(message)
                await asyncio.sleep(1.2)
            await reply(self, message)
            await asyncio.sleep(0.02)  # a link keeps its order, which the fake bus does not

    monkeypatch.setattr(Publisher, "_reply", choked)
    after = await shard.say([verdict(1, WEST)]) - 1
    excerpt = await ShardReader(rig.store, shard.writer.name, "a").read(Query(after, {"west": 0}))
    assert (len(excerpt.parts), len(queries), log_reads) == (1, 1, [])


@pytest.mark.parametrize("away_s", [0.5, 2.2, 3.7, 4.5, 6.0, 9.0, 30.0])
def test_a_writer_is_found_at_once_however_long_it_was_away(away_s):
    async def scenario(world):
        store = world.store("a")
        reading = asyncio.create_task(ShardReader(store, "shard-0-0", "a").read(Query(0)))
        await asyncio.sleep(away_s)
        writer = Publisher(store.bus, "shard-0-0", 0, "b")
        writer.idle(make_tick(outcome()).progress)
        publishing, back = asyncio.create_task(writer.run()), now()
        await reading
        publishing.cancel()
        return now() - back

    assert simulate(scenario, seed=0) < 0.5


def test_a_reader_that_knows_the_newest_tick_is_answered_as_the_next_is_committed():
    async def scenario(world):
        store, ticks = world.store("a"), [make_tick(outcome(issued=t)) for t in (5.0, 6.0)]
        writer, reader = Publisher(store.bus, "s", 0, "a"), ShardReader(store, "s", "a")
        writer.add(1, ticks[0])
        publishing = asyncio.create_task(writer.run())
        await reader.read(Query(0))
        asyncio.get_running_loop().call_later(0.2, writer.add, 2, ticks[1])
        queries = (Query(1, {"west": 1}, known=known) for known in (4.0, 5.0))
        answers = await asyncio.gather(*map(reader.read, queries))
        publishing.cancel()
        return [each.last for each in answers]

    assert simulate(scenario, seed=0) == [1, 2]


def test_readers_of_nearly_a_whole_tick_share_an_answer_and_show_only_their_rows(monkeypatch):
    squeezed, compress = [], answers.compress
    monkeypatch.setattr(
        answers, "compress", lambda *given: squeezed.append(given) or compress(*given)
    )

    async def scenario(world):
        store, shown = world.store("a"), []
        monkeypatch.setattr(type(store.bus), "round_trip_s", 0.02)
        writer = Publisher(store.bus, "s", 0, "a")
        writer.add(1, make_tick(outcome([verdict(n, WEST if n else EAST) for n in range(20)])))
        publishing = asyncio.create_task(writer.run())
        for names in (["west"], ["east"], ["west", "east"]):
            query = Query(0, dict.fromkeys(names, 0))
            page = sheets.Page(query, await ShardReader(store, "s", "a").read(query))
            sheet = sheets.Sheet({0: page}, names, Registry())
            counts = {name: len(spelled(sheet, name, "verdicts")) for name in ("west", "east")}
            shown.append({name: count for name, count in counts.items() if count})
        publishing.cancel()
        return shown

    assert simulate(scenario, seed=0) == [{"west": 19}, {"east": 1}, {"west": 19, "east": 1}]
    assert len(squeezed) == 2


def test_a_small_operator_does_not_resume_at_the_pace_of_a_large_one(monkeypatch):
    for module in (publisher, backlog):
        monkeypatch.setattr(module, "ANSWER_BYTES", 4000)

    async def scenario(world):
        store = world.store("a")
        writer = Publisher(store.bus, "s", 0, "a")
        tick = make_tick(outcome([verdict(n, WEST if n else EAST) for n in range(50)]))
        for number in range(1, TICKS + 1):
            writer.add(number, tick)
        publishing = asyncio.create_task(writer.run())
        behind = backlog.Backlog(ShardReader(store, "s", "a"), 0, Registry())

        async def reads(operator):
            count, last, rider = 0, 0, backlog.Rider(operator)
            while last < TICKS:
                count, last = count + 1, (await behind.load(rider, last)).last
            behind.excuse(rider)
            return count

        counts = await asyncio.gather(reads("west"), reads("east"))
        publishing.cancel()
        return counts

    assert simulate(scenario, seed=0) == [TICKS, 2]


def test_a_long_backlog_is_downloaded_once_and_an_abandoned_one_is_let_go(monkeypatch):
    monkeypatch.setattr(shards, "OPERATOR_BYTES", 20_000)
    ticks, fetched, fetch = 600, [], FakeLane.fetch

    async def counting(*asked):
        fetched.append(len((found := await fetch(*asked)) or ()))
        return found

    async def scenario(world):
        store, tick = world.store("a"), make_tick(outcome([verdict(n, WEST) for n in range(50)]))
        writer = await (await store.log("s")).take_over()
        for _ in range(ticks):
            await writer.append(encode_tick(tick))
        monkeypatch.setattr(FakeLane, "fetch", counting)
        reader, last, count = ShardReader(world.store("b"), "s", "b"), 0, 0
        while last < ticks:
            excerpt = await reader.read(Query(last, {"west": last}))
            assert [part.number for part in excerpt.parts] == [*range(last + 1, excerpt.last + 1)]
            last, count = excerpt.last, count + 1
        assert count > 100 and sum(fetched) < 1.1 * ticks
        await reader.read(Query(0, {"west": 0}))
        await asyncio.sleep(120)
        fetched.clear()
        await asyncio.sleep(60)
        assert not fetched

    simulate(scenario, seed=0)


async def test_a_tick_too_large_for_the_bus_comes_from_the_log(rig, monkeypatch, log_reads):
    monkeypatch.setattr(publisher, "MESSAGE_BYTES", 2000)
    stream = await Stream.open(await rig.gateway(), "verdicts")
    await rig.shards[0].say([verdict(each, WEST) for each in range(100)])
    assert len((await stream.next("verdicts")).data) == 100
    assert log_reads


async def fall_behind(rig, ticks, each_side):
    """A new gateway, and an event id from before those ticks."""
    last = f"cafe.0.{rig.shards[0].writer.last}.{rig.shards[1].writer.last}"
    for seq in range(ticks):
        await rig.shards[0].say(
            [verdict(each, at, seq=seq) for at in (WEST, EAST) for each in range(each_side)]
        )
    return await rig.gateway("b"), last


async def resume(gateway, last, operator, count):
    stream, seqs = await Stream.open(gateway, "verdicts", last, operator), []
    while len(seqs) < count:
        seqs += [each["seq"] for each in (await stream.next("verdicts")).data]
    return seqs


@pytest.mark.parametrize("kept_ticks", [1000, 2], ids=["from the writer", "from the log"])
async def test_clients_that_resume_together_share_work_that_is_done_in_turns(
    rig, monkeypatch, kept_ticks
):
    monkeypatch.setattr(publisher, "KEEP_TICKS", kept_ticks)
    monkeypatch.setattr(backlog, "_GATHER_S", 0.3)
    encoded, turns, write, poll = [], [], verdict_json.write_verdicts, VerdictStream.poll

    def counting(out, at, ends, decided):
        encoded.append(ends[: len(decided.verdicts)].sum())
        return write(out, at, ends, decided)

    def turn(*asked):
        turns.append(b"".join(events := poll(*asked)).count(b'"frame"'))
        return events

    gateway, last = await fall_behind(rig, TICKS, TICK_VERDICTS)
    monkeypatch.setattr(verdict_json, "write_verdicts", counting)
    monkeypatch.setattr(VerdictStream, "poll", turn)
    clients = (resume(gateway, last, each, TICKS * TICK_VERDICTS) for each in ["west", "east"] * 2)
    for seqs in await asyncio.gather(*clients):
        assert seqs == sorted([*range(TICKS)] * TICK_VERDICTS)
    assert sum(encoded) == sum(turns) / 2 == 2 * TICK_VERDICTS * TICKS
    assert max(turns) <= 2 * TICK_VERDICTS


async def test_a_backlog_that_has_been_sent_is_freed_without_a_collection(rig, monkeypatch):
    made, make = weakref.WeakSet(), backlog.Sheet
    monkeypatch.setattr(backlog, "Sheet", lambda *asked: made.add(it := make(*asked)) or it)
    gateway, last = await fall_behind(rig, TICKS, TICK_VERDICTS)
    gc.disable()
    try:
        await resume(gateway, last, "west", TICKS * TICK_VERDICTS)
        await until(lambda: not made)
    finally:
        gc.enable()


async def test_a_backlog_has_statuses_all_through_it_however_quickly_it_is_written(rig):
    gateway, last = await fall_behind(rig, 80, 50)
    rig.shards[1].paused = True
    await until(lambda: gateway.app[GATEWAY].feed.heard(None).delayed)
    reply, sent = await gateway.get("/v1/verdicts", headers={"Last-Event-ID": last}), b""
    while len(sent) < 1 << 20:
        sent += await reply.content.readany()
    assert max(map(len, sent.split(b"event: status"))) < 128 << 10


async def test_the_picture_is_whole_at_once_on_a_gateway_that_has_had_no_clients(rig, monkeypatch):
    monkeypatch.setattr(publisher, "KEEP_TICKS", 2)
    running = await rig.gateway("a")
    await (await rig.store.log(rig.shards[0].writer.name)).trim(await rig.shards[0].say())
    await rig.shards[0].say(
        [verdict(each, at, time=time.time()) for each, at in enumerate([WEST, EAST])]
    )
    await asyncio.sleep(1)
    for gateway in (running, await rig.gateway("b")):
        picture = await (await gateway.get("/v1/traffic")).json()
        assert [each["aircraft"] for each in picture["verdicts"]] == ["000000"]

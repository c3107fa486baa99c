"""What callers of logs and ledgers rely on, with no faults."""

import asyncio
from contextlib import nullcontext

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skywatch.base.errors import FormatError
from skywatch.storage.log import Conflict, Fenced, Inbox, Message, Trimmed
from skywatch.storage.log.bus import INBOX_MESSAGES
from skywatch.storage.log.records import Record, decode
from tests.storage.log.fake import FakeLane, World, now, simulate

COUNTS = st.integers(0, 2**64 - 1)
PARTS = st.integers(0, 2**16 - 1)
RECORDS = st.builds(
    Record, COUNTS, COUNTS, PARTS, PARTS, COUNTS, COUNTS, st.booleans(), st.binary()
)


@settings(derandomize=True, deadline=None)
@given(RECORDS, st.integers(0), st.integers(1, 255))
def test_a_record_survives_storage_and_any_damage_shows(record, place, flip):
    raw = bytearray(record.encode())
    assert decode(bytes(raw)) == record
    place %= len(raw)
    raw[place] ^= flip
    for damaged in (raw, record.encode()[:place]):
        with pytest.raises(FormatError):
            decode(bytes(damaged))


async def filled(world, count):
    log = await world.store().log("x")
    writer = await log.take_over()
    for number in range(1, count + 1):
        await writer.append(b"%d" % number)
    return log, writer


async def test_trimming_keeps_the_last_entry_and_the_fence():
    log, old = await filled(World(0), 5)
    await log.take_over()
    await log.trim(100)
    assert (await log.first(), (await log.latest()).data) == (5, b"5")
    with pytest.raises(Trimmed) as trimmed:
        await log.get(4)
    assert trimmed.value.first == 5
    with pytest.raises(Fenced):
        await old.append(b"late")


@pytest.mark.parametrize("has_rival", [False, True])
async def test_an_entry_that_is_saved_as_it_grows_is_there_whole_or_not_at_all(has_rival):
    world, start = World(0), bytes(range(256)) * 5000
    ledger, other = [await world.store(machine).ledger("x") for machine in "ab"]

    async def pieces():
        yield start
        assert await other.last() == 0
        if has_rival:
            await other.append(b"rival")
        yield b""
        yield b"end"

    with pytest.raises(Fenced) if has_rival else nullcontext():
        assert await ledger.append_pieces(pieces()) == 1
    assert await ledger.append(b"next") == 2
    first = b"rival" if has_rival else start + b"end"
    assert [entry.data async for entry in other.read(1, 2)] == [first, b"next"]


async def test_a_cancelled_append_ends_its_writer():
    _, writer = await filled(World(0), 1)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(writer.append(b"maybe"), 0.0001)
    with pytest.raises(Fenced):
        await writer.append(b"another under the same number")


async def test_a_restored_log_begins_where_it_is_told():
    log = await World(0).store().log("x")
    for _ in range(2):
        await log.begin_at(70)
    assert await log.latest() is None
    assert await (await log.take_over()).append(b"first") == 70 == await log.first()
    assert (await log.get(70)).data == b"first"


async def test_a_reader_refuses_a_fork():
    world = World(0)
    log, _ = await filled(world, 2)
    records = world.streams["x", "a"].records
    records[-1] = decode(records[-1])._replace(parent=12345).encode()
    with pytest.raises(FormatError, match="forked before entry 2"):
        [entry async for entry in log.read(1, 2)]


async def test_one_of_several_appends_after_the_same_entry_wins():
    world = World(0)
    ledgers = [await world.store(machine).ledger("x") for machine in "abc"]
    appends = (ledger.append(b"mine", after=0) for ledger in ledgers)
    results = await asyncio.gather(*appends, return_exceptions=True)
    assert [result for result in results if not isinstance(result, Conflict)] == [1]
    assert world.entries("x") == [b"mine"]


def test_a_writer_that_never_pauses_can_be_deposed():
    async def scenario(world):
        _, writer = await filled(world, 1)
        rival = asyncio.create_task((await world.store("b").log("x")).take_over())
        with pytest.raises(Fenced):
            while now() < 2:
                await writer.append(b"more")
        assert (await rival).last >= writer.last

    for seed in range(20):
        simulate(scenario, seed)


def test_a_full_inbox_drops_the_oldest():
    inbox = Inbox()
    for number in range(INBOX_MESSAGES + 2):
        inbox.put(Message(str(number), b""))
    assert [int(message.subject) for message in inbox.drain()] == [*range(2, INBOX_MESSAGES + 2)]


def test_reading_entries_one_by_one_downloads_each_once(monkeypatch):
    fetch, downloads = FakeLane.fetch, []

    async def counting(lane, *request):
        found = await fetch(lane, *request)
        downloads.extend(raw for _, raw in found or [] if b"entry" in raw)
        return found

    async def scenario(world):
        writer = await (await world.store("a").log("x")).take_over()
        log = await world.store("b").log("x")
        for number in range(1, 51):
            await writer.append(b"entry %d" % number)
            assert (await log.get(number)).data == b"entry %d" % number

    monkeypatch.setattr(FakeLane, "fetch", counting)
    simulate(scenario, 0)
    assert len(downloads) < 60


def test_a_majority_tells_a_ledgers_end_with_no_leader_and_a_minority_does_not():
    async def scenario(world):
        ledger = await world.store("a").ledger("registry")
        (stream,) = world.streams.values()
        stream.leader = "a"
        await ledger.append(b"first")
        behind = await world.store("c").ledger("registry")
        assert await behind.last_of_majority(1) == 1
        world.isolate("c")
        await ledger.last_of_majority(await ledger.append(b"second"))
        asking = asyncio.create_task(behind.last_of_majority(1))
        await asyncio.sleep(30)
        assert not asking.done()
        world.stopped.add("a")
        world.cuts.clear()
        async with asyncio.timeout(1):
            assert await asking == 2

    simulate(scenario, 0)

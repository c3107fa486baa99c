"""A client that takes no line of over 64 KiB can read every stream, and resume anywhere in it."""

import asyncio
import json
import time

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.cluster.registry import Registry
from skywatch.live.delivery.excerpts import Excerpt, Part, Query
from skywatch.live.gateway import sheets
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.framing import KINDS
from tests.live.delivery.outcomes import WEST, late, lost, outcome, point, verdict, without_fix
from tests.live.gateway.rig import WAIT_S, Stream, events_of, make_layout, make_tick, spelled

NAMES = [kind.decode() for kind in KINDS]


async def crowded_tick(shard, count, gone):
    now = time.time()
    rows = [make(n, WEST, time=now) for make in (verdict, late) for n in range(1, count + 1)]
    tracks = np.concatenate([point(n, WEST, time=now) for n in range(1, count + 1)])
    unheard = [lost(n, WEST) for n in range(1, gone + 1)]
    await shard.say(rows, gone=unheard, no_fix=without_fix(count, now - 4, now), tracks=tracks)
    return 4 * count + gone


async def read_lines(gateway, last, count):
    """Returns (id, kind, items) for the events that hold so many items, by asyncio's `readline`."""
    reader, writer = await asyncio.open_connection(gateway.host, gateway.port)
    head = (
        f"GET /v1/verdicts HTTP/1.0\r\nAuthorization: Bearer west\r\nLast-Event-ID: {last}\r\n\r\n"
    )
    writer.write(head.encode())
    events, fields = [], {}
    async with asyncio.timeout(WAIT_S):
        while sum(len(items) for *_, items in events) < count:
            name, _, value = (await reader.readline()).decode().strip().partition(": ")
            fields[name] = value
            if name == "data" and fields["event"] in NAMES:
                events.append((fields["id"], fields["event"], json.loads(value)))
    writer.close()
    return events


def items(events):
    return sorted(json.dumps([kind, item]) for _, kind, some in events for item in some)


async def start(gateway):
    return (await (await Stream.open(gateway, "verdicts")).next("status")).id


async def test_ticks_of_any_size_come_in_short_lines_and_resume_after_each(rig):
    gateway, other = await rig.gateway(), await rig.gateway("b")
    first = await start(gateway)
    count = sum([await crowded_tick(shard, 300, 7000) for shard in rig.shards])
    events = await read_lines(gateway, first, count)
    assert len(items(events)) == count
    assert {kind for last, kind, _ in events if "_" in last} == set(NAMES)
    for sent, (last, *_) in enumerate(events[:-1], 1):
        rest = items(events[sent:])
        assert items(await read_lines(other, last, len(rest))) == rest


async def test_a_backlog_of_small_ticks_comes_in_short_lines(rig):
    gateway = await rig.gateway()
    first = await start(gateway)
    for seq in range(1, 16):
        await rig.shards[0].say([verdict(n, WEST, seq=seq) for n in range(1, 41)])
    events = await read_lines(gateway, first, 600)
    assert [each["seq"] for *_, some in events for each in some] == sorted([*range(1, 16)] * 40)


async def test_no_id_is_given_that_a_gateway_of_the_last_edition_would_refuse(rig, monkeypatch):
    gateway = await rig.gateway()
    monkeypatch.setattr(edition, "in_force", 2)
    monkeypatch.setattr(sheets, "DATA_BYTES", 1000)
    first = await start(gateway)
    events = await read_lines(gateway, first, await crowded_tick(rig.shards[0], 20, 200))
    assert [kind for _, kind, _ in events] == NAMES
    assert not any("_" in last for last, *_ in events)


@pytest.mark.parametrize("skip", range(5))
@pytest.mark.parametrize(("kind", "most_bytes"), [("verdicts", 3000), ("tracks", 50)])
def test_an_item_that_is_too_long_for_any_event_goes_alone(monkeypatch, skip, kind, most_bytes):
    counts = 1, 1000, 2, 2, 1000
    tracks = np.concatenate([point(n, WEST) for n in range(5)])
    decided = replace(outcome([verdict(n, WEST) for n in range(5)]), tracks=tracks)
    decided.verdicts["used"] = counts
    decided = replace(decided, receptions=np.arange(sum(counts)))
    points = [json.dumps({"receptions": [*range(count)]}).encode() for count in counts]
    monkeypatch.setattr(sheets, "track_objects", lambda _: points)
    excerpt = Excerpt(1, parts=[Part(1, decided, make_tick(decided).routes)])
    sheet = sheets.Sheet({0: sheets.Page(Query(0, {"west": 0}), excerpt)}, ["west"], Registry())
    every = spelled(sheet, "west", kind)
    assert [len(each["receptions"]) for each in every] == [*counts]
    monkeypatch.setattr(sheets, "DATA_BYTES", most_bytes)
    last, sent = "cafe.0.0" + "n" * (kind == "tracks") + f"_{skip}" * bool(skip), every[:skip]
    while len(sent) < len(every):
        place = Place.parse(make_layout(1), last)
        ((own, last, data),) = events_of(sheet, "west", place, room=1)
        sent += (some := json.loads(data))
        assert len(data) <= most_bytes or len(some) == 1
        assert own == kind and some
    assert sent == every

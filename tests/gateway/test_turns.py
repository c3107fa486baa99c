"""However much there is to catch up on, a gateway's event loop keeps turning."""

import asyncio
from collections import Counter

import pytest

from skywatch.gateway import feed, pages
from tests.delivery.outcomes import WEST, verdict
from tests.gateway.rig import Stream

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

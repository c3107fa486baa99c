"""When a gateway ends its streams, so that their clients try another."""

import asyncio

import pytest

from skywatch.gateway import rivals
from skywatch.gateway.gateway import GATEWAY
from tests.delivery.outcomes import WEST, verdict
from tests.gateway.rig import Stream
from tests.log.fake import now, simulate


@pytest.mark.parametrize(
    ("own", "other", "send_offs"),
    [
        pytest.param(lambda t: t / 2, lambda t: t, 4, id="falling behind"),
        pytest.param(lambda t: t - 2, lambda t: t, 0, id="a little behind"),
        pytest.param(lambda t: 2 * t - 30, lambda t: t, 0, id="catching up"),
        pytest.param(lambda t: 0, lambda t: 0, 0, id="all stalled"),
        pytest.param(lambda t: t if t % 6 < 1 else 0, lambda t: t, 0, id="reading in bursts"),
    ],
)
def test_streams_are_ended_only_where_another_gateway_does_better(own, other, send_offs):
    async def scenario(world):
        began, pair = now(), [rivals.Rivals(), rivals.Rivals()]
        for each, machine, reached in zip(pair, "ab", (own, other), strict=True):
            world.spawn(
                machine,
                lambda store, each=each, reached=reached: each.watch(
                    store.bus, lambda: 100.0 + reached(now() - began)
                ),
            )
        await asyncio.sleep(30)
        return [each.send_offs for each in pair]

    assert simulate(scenario, seed=0) == [send_offs, 0]


async def test_a_client_that_is_sent_off_loses_nothing_even_if_it_comes_back(rig, monkeypatch):
    monkeypatch.setattr(rivals, "BEHIND_S", 1.0)
    monkeypatch.setattr(rivals, "LOOK_S", 0.1)
    await rig.gateway("a")
    slow = await rig.gateway("b")
    feed = slow.app[GATEWAY].feed
    streams = [await Stream.open(slow, name) for name in ("verdicts", "alerts")]
    held = []
    with monkeypatch.context() as choked:
        for ring in feed.rings:
            choked.setattr(ring, "add", lambda page, ring=ring: held.append((ring, page)))
        await rig.shards[0].say([verdict(7, WEST)])
        sent, _ = await asyncio.gather(*(stream.ended() for stream in streams))
    for ring, page in held:
        ring.add(page)
    assert {event.kind for event in sent} == {"status"}
    monkeypatch.setattr(rivals, "BEHIND_S", 60.0)
    event = await (await Stream.open(slow, "verdicts", sent[-1].id)).next("verdicts")
    assert [each["aircraft"] for each in event.data] == ["000007"]

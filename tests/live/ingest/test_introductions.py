import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from skywatch.live.ingest.batching.batcher import Batcher
from skywatch.live.ingest.batching.introductions import GROUPS
from tests.core.intake.streams import START, counter, frames_of, heard_times
from tests.storage.log.fake import simulate

RECEIVER = 7


def lags_s(batcher, heard, delay_s, clock):
    connection = SimpleNamespace(sender=RECEIVER, feeds={}, relay=None, waited_s=0.0)
    feed = batcher._feed(connection, RECEIVER, heard[0] + delay_s)
    frames = frames_of(heard + delay_s, clock, receiver=feed)
    batches = (
        batcher.intake.take(part, part["server_time"][-1]) for part in np.array_split(frames, 100)
    )
    return np.concatenate([batch.receptions["lag_s"] for batch in batches])


@pytest.mark.parametrize(
    ("delay_s", "uptime_s"),
    [(4, 5000), (0, 5000), (0, 1), (0, 90_000)],
    ids=["behind", "prompt", "its counter began anew", "another radio"],
)
def test_a_feeder_is_dated_rightly_by_a_node_that_it_has_never_fed(delay_s, uptime_s):
    heard = heard_times(60, rate=20)
    early, late = heard[heard < START + 20], heard[heard > START + 40]

    async def scenario(world):
        old, new = cutters = [Batcher(index, None) for index in range(2)]
        lags_s(old, early, 0, counter(early, 5000))
        tasks = [
            asyncio.create_task(c.introductions.exchange(world.store("a").bus)) for c in cutters
        ]
        assert not (await asyncio.wait(tasks, timeout=GROUPS + 2))[0]
        assert np.abs(lags_s(new, late, delay_s, counter(late, uptime_s)) - delay_s).max() < 0.1

    simulate(scenario, 0)

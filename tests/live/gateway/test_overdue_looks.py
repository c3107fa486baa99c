"""An alert that waits for a second look is held up, though every verdict is on time."""

import numpy as np
from msgspec.structs import replace

from skywatch.base import squares
from skywatch.live.gateway.gateway import GATEWAY
from tests.live.delivery.outcomes import WEST
from tests.live.gateway.rig import Stream, until


async def test_only_the_alerts_of_that_place_say_that_they_have_stalled(rig, monkeypatch):
    gateway, shard, commit = await rig.gateway(), rig.shards[1], rig.shards[1].commit
    is_delayed = gateway.app[GATEWAY].alerts_delayed
    place = squares.as_runs(squares.within(squares.squares_at(*np.array([WEST]).T), 100))
    with monkeypatch.context() as patch:
        patch.setattr(
            shard,
            "commit",
            lambda tick: commit(replace(tick, progress=replace(tick.progress, unlooked=place))),
        )
        await until(lambda: is_delayed(None) and not is_delayed("east"))
        alerts = await Stream.open(gateway, "alerts")
        assert {(await alerts.next("comment")).raw for _ in range(4)} == {b"stalled"}
        await (await Stream.open(gateway, "verdicts")).next("status", delayed=False)
    while (await alerts.next("comment")).raw != b"ok":
        pass

import asyncio
import contextlib
from pathlib import Path

import pytest

from skywatch.base.errors import SkywatchError
from skywatch.cluster import access
from skywatch.cluster.config import Config, Machine
from skywatch.cluster.logs import REGISTRY
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.resharding import reshard
from skywatch.live.scoring.checkpoints import bring_up_to_date
from tests.live.gateway.rig import founding
from tests.storage.log.fake import simulate


def test_nothing_changes_until_the_new_shards_logs_can_be_made(monkeypatch):
    layout = plan([Machine(name, f"10.0.0.{n}", 7400) for n, name in enumerate("abc")], 100)
    config = Config(folder=Path("unused"), layout=layout, password="")

    async def scenario(world):
        store, room = world.store("a"), asyncio.Event()
        registry, open_log = access.StoredRegistry(await store.ledger(REGISTRY)), store.log
        await registry.edit(lambda _registry: founding(layout))

        async def log_that_needs_room(name):
            await room.wait()
            return await open_log(name)

        monkeypatch.setattr(store, "log", log_that_needs_room)
        monkeypatch.setattr(access.Store, "connect", lambda *_: contextlib.nullcontext(store))
        with pytest.raises(SkywatchError, match="nothing has changed"):
            await reshard(config, 2, bring_up_to_date)
        await registry.refresh()
        assert registry.layout == layout
        room.set()
        await reshard(config, 2, bring_up_to_date)
        await registry.refresh()
        assert registry.layout.shard_counts == [1, 2]

    simulate(scenario, 0)

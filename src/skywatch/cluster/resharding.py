"""Changing the number of shards."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from skywatch.base.errors import SkywatchError
from skywatch.cluster import edits
from skywatch.cluster.access import COMMAND_WAIT_S, config_now, connect, majority_answers
from skywatch.cluster.config import Config
from skywatch.cluster.logs import Shard
from skywatch.cluster.planning import changes
from skywatch.storage.log import Store


async def reshard(
    config: Config, shards: int, prepare: Callable[[Store, Shard], Awaitable[None]]
) -> None:
    """The old scorers soon stop. So first the new logs are made, and the old shards prepared."""
    change = partial(changes.with_shards, shards=shards)
    async with connect(config) as (store, registry):
        generation = change(layout := config_now(config, registry).layout).generation
        try:
            for shard in (Shard(generation, index, shards) for index in range(shards)):
                async with asyncio.timeout(COMMAND_WAIT_S):
                    await asyncio.gather(store.log(shard.log), store.ledger(shard.checkpoints))
        except TimeoutError as error:
            raise SkywatchError(
                "nothing has changed: the new shards' logs need three storage nodes that run and "
                f"have room; see `skywatch status --dir {config.folder}`"
            ) from error
        old = (Shard(layout.generation, index, layout.shards) for index in range(layout.shards))
        await asyncio.gather(*(prepare(store, shard) for shard in old))
        async with majority_answers(config):
            await registry.edit(lambda now: edits.rearrange(now, change))

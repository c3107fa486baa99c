"""Changing the number of shards."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from functools import partial

from skywatch.base.errors import SkywatchError
from skywatch.cluster import edits
from skywatch.cluster.access import COMMAND_WAIT_S, config_now, connect, majority_answers
from skywatch.cluster.config import Config, Layout, Role
from skywatch.cluster.logs import Shard
from skywatch.cluster.planning import changes
from skywatch.storage.log import Store


async def reshard(
    config: Config,
    shards: int,
    prepare: Callable[[Store, Shard], Awaitable[None]],
    down: Collection[str] = (),
) -> None:
    """The old scorers soon stop. So first the new logs are made, and the old shards prepared."""
    change = partial(changes.with_shards, shards=shards)
    async with connect(config) as (store, registry):
        after = change(layout := config_now(config, registry).layout)
        _require_scorers(after, down)
        generation = after.generation
        try:
            for shard in (Shard(generation, index, shards) for index in range(shards)):
                async with asyncio.timeout(COMMAND_WAIT_S):
                    await asyncio.gather(store.log(shard.log), store.ledger(shard.checkpoints))
        except TimeoutError as error:
            raise SkywatchError(
                "nothing has changed: the new shards' logs need their storage nodes to run and "
                f"have room; see `skywatch status --dir {config.folder}`"
            ) from error
        old = (Shard(layout.generation, index, layout.shards) for index in range(layout.shards))
        await asyncio.gather(*(prepare(store, shard) for shard in old))
        async with majority_answers(config):
            await registry.edit(lambda now: edits.rearrange(now, change))


def _require_scorers(layout: Layout, down: Collection[str]) -> None:
    """Raises SkywatchError if all the scorers of a new shard would be on machines that are down."""
    for shard in range(layout.shards):
        machines = [node.machine for node in layout.group(Role.SCORER, shard)]
        if all(machine in down for machine in machines):
            raise SkywatchError(
                f"nothing has changed: shard {shard} would have no scorer, since "
                f"{' and '.join(machines)} do not run"
            )

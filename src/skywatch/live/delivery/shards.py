"""Reading every shard's log, each at its own pace, across changes in the number of shards."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import aclosing

import msgspec

from skywatch.cluster.logs import shard_log
from skywatch.formats.tick import Tick, decode_tick
from skywatch.storage.log import Store


class Position(msgspec.Struct, array_like=True):
    """The last entry taken from each shard's log. It stops short of a seal, to meet it again."""

    generation: int
    numbers: list[int]

    def successor(self, shards: int) -> "Position":
        return Position(self.generation + 1, [0] * shards)


Take = Callable[[int, int, Tick], Awaitable[None]]
"""Is given a shard, an entry's number and its tick."""


async def read_generation(store: Store, start: Position, take: Take) -> Position:
    """Hand over every tick after `start`. Returns, once all shards are sealed, where to go on."""

    async def read(shard: int, after: int) -> int:
        log = await store.log(shard_log(start.generation, shard))
        async with aclosing(log.follow(after + 1)) as entries:
            while True:
                entry = await anext(entries)
                tick = decode_tick(entry.data)
                if tick.progress.successors:
                    return tick.progress.successors
                await take(shard, entry.number, tick)

    async with asyncio.TaskGroup() as group:
        readers = [group.create_task(read(*place)) for place in enumerate(start.numbers)]
    return start.successor(readers[0].result())

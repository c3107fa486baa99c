"""Gets each scorer its own shard's receptions without making it download everyone's.

Once an entry is committed, its writer publishes a slice for each shard on the bus. The bus may lose
them, so a reader takes whatever it misses from the log.
"""

import asyncio
from collections.abc import AsyncIterator
from typing import Final

from skywatch.cluster.logs import reception_log
from skywatch.formats.receptions import slice_of
from skywatch.storage.log import Bus, Entry, Inbox, Store
from skywatch.storage.log.bus import MESSAGE_BYTES

FEWEST_SLICED_SHARDS: Final = 4
"""With fewer shards, reading whole entries costs less than the extra messages."""

_PATIENCE_S = 0.25
_NUMBER_BYTES = 8


async def publish_slices(bus: Bus, ingest: int, shards: int, number: int, payload: bytes) -> None:
    if shards < FEWEST_SLICED_SHARDS:
        return
    for shard in range(shards):
        piece = slice_of(payload, shard, shards)
        if len(message := number.to_bytes(_NUMBER_BYTES) + piece) < MESSAGE_BYTES // 2:
            await bus.publish(_subject(ingest, shard, shards), message)


async def follow_slices(
    store: Store, ingest: int, first: int, shard: int, shards: int
) -> AsyncIterator[Entry]:
    """Like the log's `follow`, but an entry's data may decode only for this shard."""
    log = await store.log(reception_log(ingest))
    if shards < FEWEST_SLICED_SHARDS:
        async for entry in log.follow(first):
            yield entry
    async with store.bus.subscribe(_subject(ingest, shard, shards)) as inbox:
        while True:
            published = await _next_slice(inbox)
            missed = published.number - 1 if published else await log.last_hint()
            if not published and missed >= first and (published := await _next_slice(inbox)):
                # It was only delayed. Whole entries would add to the congestion that delayed it.
                missed = published.number - 1
            if missed >= first:
                async for entry in log.read(first, missed):
                    yield entry
                first = missed + 1
            if published and published.number == first:
                yield published
                first += 1


async def _next_slice(inbox: Inbox) -> Entry | None:
    try:
        async with asyncio.timeout(_PATIENCE_S):
            data = (await anext(inbox)).data
    except TimeoutError:
        return None
    return Entry(int.from_bytes(data[:_NUMBER_BYTES]), data[_NUMBER_BYTES:], epoch=0)


def _subject(ingest: int, shard: int, shards: int) -> str:
    return f"slices.{ingest}.{shards}.{shard}"

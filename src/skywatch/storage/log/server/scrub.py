"""Checking one server's replica of a lane, record by record."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Final

from skywatch.storage.log.lane import Lane

_BATCH_RECORDS: Final = 1000
_PATIENCE: Final = 6  # tries, for a replica that is merely a moment behind
_PAUSE_S: Final = 0.5

Pace = Callable[[int], Awaitable[None]]


async def is_whole(
    lane: Lane, replica: str, pace: Pace | None = None, end: int | None = None
) -> bool | None:
    """Whether it holds every untrimmed record that the lane has now; None if it does not answer.

    `pace` is given the bytes read. Records after position `end` do not count.
    """
    end, position, failures = end or (await lane.tail()).position, 0, 0
    while position < end:
        start = position
        found = await lane.read(replica, position + 1, _BATCH_RECORDS)
        if found is None:
            return None
        trimmed = found and found[0].position > position + 1
        if trimmed and found[0].record.number < (await lane.tail()).record.floor:
            position = found[0].position
        for placed in found:
            position += placed.position == position + 1
        failures = failures + 1 if position == start else 0
        if failures == _PATIENCE:
            return False
        if failures:
            await asyncio.sleep(_PAUSE_S)
        elif pace:
            await pace(sum(len(placed.record.data) for placed in found))
    return True


async def begins_well(lane: Lane, replica: str) -> bool | None:
    """Whether only trimmed records come before its first; None if it shows none."""
    first, last = await lane.read(replica, 1, 1), await lane.read(replica, None, 1)
    if not (first and last):
        return None
    return first[0].position == 1 or first[0].record.number < last[0].record.floor


async def is_damaged(lane: Lane, replica: str, pace: Pace | None = None) -> bool:
    """Whether it lacks a record although it has a later one, and so is not merely behind."""
    try:
        async with asyncio.timeout(_PATIENCE * _PAUSE_S):
            end = (await lane.fence()).position
            while not await lane.fetch(replica, end, 1):
                await asyncio.sleep(_PAUSE_S)
    except TimeoutError:
        return False
    return await is_whole(lane, replica, pace, end) is False


async def other_holders(lane: Lane, machine: str) -> list[str]:
    others = [replica for replica in lane.replicas() if replica != machine]
    return [replica for replica in others if await lane.fetch(replica, None, 1)]


async def whole_elsewhere(lane: Lane, machine: str) -> list[str]:
    """The other machines whose replicas can be read in full."""
    holders = await other_holders(lane, machine)
    checks = await asyncio.gather(*(is_whole(lane, replica) for replica in holders))
    return [replica for replica, whole in zip(holders, checks, strict=True) if whole]

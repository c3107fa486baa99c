"""Lets a shard's duty move without spoiling the old writer's engine. Safety never depends on it.

A writer that is fenced in the middle of a tick has to load a checkpoint. One that is warned stops
between two ticks, and goes straight on as the standby.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Final

from skywatch.cluster.logs import Shard
from skywatch.storage.log import Bus, Inbox

_ANSWER_S: Final = 1.0
_MOST_WARNINGS: Final = 4
_STOPPED_S: Final = 1.5  # after which a writer that has not been deposed carries on


def subject(shard: Shard) -> str:
    return f"handover.{shard.log}"


async def warn_writer(bus: Bus, shard: Shard, is_ticking: Callable[[], bool]) -> None:
    """Asks again while the writer is only slow to end its tick. Cancelling takes it back."""
    try:
        for _ in range(_MOST_WARNINGS):
            with suppress(TimeoutError):
                await bus.request(subject(shard), b"", _ANSWER_S)
                return
            if not is_ticking():
                return
    except asyncio.CancelledError:
        await bus.publish(subject(shard), b"")
        raise


async def stop_if_warned(bus: Bus, warnings: Inbox) -> None:
    """For the writer, between ticks."""
    for warning in warnings.drain()[-1:]:
        with suppress(TimeoutError):
            async with asyncio.timeout(_STOPPED_S):
                reply = warning.reply
                while reply:
                    await bus.publish(reply, b"")
                    reply = (await anext(warnings)).reply

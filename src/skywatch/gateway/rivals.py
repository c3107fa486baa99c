"""A gateway that cannot keep up with the logs, while another can, ends its streams.

It is slow but alive, so its clients would stay, and all their backlogs would fall due at once on
its recovery. One that comes straight back loses nothing. Where no gateway is ahead, or none can be
heard, streams stay open, since moving them would only add work.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Final

import msgspec
import structlog

from skywatch.log import Bus

BEHIND_S: Final = 3.0
LOOK_S: Final = 0.5
PATIENCE_LOOKS: Final = 10
"""Not counted by a clock, so that a gateway that thaws has its chance to catch up."""
_SUBJECT: Final = "gateways"

_log = structlog.get_logger()


class Rivals:
    def __init__(self) -> None:
        self.send_offs = 0  # a stream ends when this changes

    async def watch(self, bus: Bus, reached: Callable[[], float]) -> None:
        """`reached` gives the time up to which this gateway has read every shard."""
        own = best = 0.0
        gaps_s = deque[float](maxlen=PATIENCE_LOOKS)
        async with bus.subscribe(_SUBJECT, redundant=True) as inbox:
            while True:
                own = max(own, reached())
                await bus.publish(_SUBJECT, msgspec.msgpack.encode(own), redundant=True)
                heard = (msgspec.msgpack.decode(each.data, type=float) for each in inbox.drain())
                best = max([best, *heard])
                gaps_s.append(best - own)
                behind = len(gaps_s) == PATIENCE_LOOKS and min(gaps_s) > BEHIND_S
                if behind and gaps_s[-1] >= gaps_s[0]:
                    _log.warning("ending streams", behind_another_gateway_s=round(gaps_s[-1], 1))
                    self.send_offs += 1
                    gaps_s.clear()
                await asyncio.sleep(LOOK_S)

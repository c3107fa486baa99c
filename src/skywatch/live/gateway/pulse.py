"""One timer for the signs of life of all of a gateway's alert streams."""

import asyncio
from typing import Final

HEARTBEAT_S: Final = 0.375
"""A sign of life is promised each second. The slack covers two of TCP's resends, at 0.2 s each."""


class Pulse:
    def __init__(self) -> None:
        self.sleepers: set[asyncio.Event] = set()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            for each in self.sleepers:
                each.set()

"""Holds a data centre's refill to a rate, since it crosses the links that live traffic needs.

A fast link shows no queue until it is full, and after an outage every archiver refills at once.
"""

import asyncio
from collections.abc import Callable
from typing import Final

DATACENTER_BYTES_PER_S: Final = 150e6


class Ration:
    def __init__(self, sharers: Callable[[], int], bytes_per_s: float | None = None) -> None:
        """`sharers` counts those who share that rate. Zero sets no limit."""
        self._sharers, self._free_at = sharers, 0.0
        self._bytes_per_s = bytes_per_s or DATACENTER_BYTES_PER_S

    async def take(self, size: int) -> None:
        """Wait until that many bytes may be fetched."""
        now = asyncio.get_running_loop().time()
        begins = max(self._free_at, now)
        self._free_at = begins + size * self._sharers() / self._bytes_per_s
        await asyncio.sleep(begins - now)

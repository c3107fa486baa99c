"""How far each reader has got in its operator's alerts, shared by all nodes."""

import asyncio
import contextlib
from typing import Final

from skywatch.base.packing import pack, unpack
from skywatch.storage.log import Conflict, Ledger, Trimmed

FORMAT: Final = "cursors/1"
_TRIM_ENTRIES = 1000


class Cursors:
    """Each entry of the ledger holds every cursor, so one read gives a sure answer."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._wanted: dict[str, int] = {}
        self._saved: dict[str, int] = {}
        self._saving, self._reading = asyncio.Lock(), asyncio.Lock()
        self._reads_begun = 0
        self._last_read = 0, dict[str, int]()  # which of those it was, and what it found

    async def get(self, name: str) -> int | None:
        """Reflects every `advance` that has returned, on any node.

        A read costs a write, for which all nodes compete. So calls that queue share the next.
        """
        begun = self._reads_begun
        async with self._reading:
            if self._last_read[0] <= begun:
                self._reads_begun += 1
                self._last_read = self._reads_begun, (await self._latest())[1]
        return self._last_read[1].get(name)

    def has_reached(self, name: str, seq: int) -> bool:
        """As far as this node knows."""
        return self._saved.get(name, -1) >= seq

    async def advance(self, name: str, seq: int) -> None:
        """Returns once it is saved. A cursor never goes back. Calls that queue share a write."""
        if self.has_reached(name, seq):
            return
        self._wanted[name] = max(seq, self._wanted.get(name, 0))
        async with self._saving:
            while not self.has_reached(name, seq):
                with contextlib.suppress(Conflict, Trimmed):  # either way, another wrote first
                    await self._save()

    async def _save(self) -> None:
        number, cursors = await self._latest()
        ahead = {name: seq for name, seq in self._wanted.items() if seq > cursors.get(name, -1)}
        if ahead:
            number = await self._ledger.append(pack(FORMAT, cursors | ahead), after=number)
        self._saved = cursors | ahead
        if ahead and number % _TRIM_ENTRIES == 0:
            await self._ledger.trim(number)

    async def _latest(self) -> tuple[int, dict[str, int]]:
        entry = await self._ledger.latest()
        return (entry.number, unpack(FORMAT, entry.data, dict[str, int])) if entry else (0, {})

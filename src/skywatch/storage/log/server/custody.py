"""The supervisor's watch over a storage node's folder, which lets a restart count as a pause."""

import asyncio
import contextlib
from pathlib import Path

from skywatch.base import edition
from skywatch.storage.log.access import Access
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.guest_book import leave_proof
from skywatch.storage.log.server.proof import LOOK_S
from skywatch.storage.log.server.witness import Witness


class Custody:
    def __init__(self, access: Access, machine: str, folder: Path) -> None:
        self._machine, self._disk = machine, Disk(folder)
        self.witness = Witness(access, machine, self._disk)
        self._is_due = asyncio.Event()
        self._task = asyncio.create_task(self._watch())

    def look_now(self) -> None:
        self._is_due.set()

    async def end(self, access: Access | None = None) -> None:
        """Once the node has stopped. With `access`, the other servers are left its proof."""
        self._task.cancel()
        # An earlier release could start next, and would not take the proof back from them.
        if access and edition.in_force >= 3:
            await leave_proof(access, self._machine, self._disk)
        else:
            await asyncio.to_thread(self.witness.look)

    async def _watch(self) -> None:
        while True:
            self._is_due.clear()
            await asyncio.to_thread(self.witness.look)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOK_S):
                    await self._is_due.wait()

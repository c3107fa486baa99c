"""People's acknowledgements and dismissals of incidents. They never move a delivery cursor."""

import asyncio
from typing import Final, Literal, TypeAlias

import msgspec

from skywatch.base.packing import pack, unpack
from skywatch.storage.log import Ledger

FORMAT: Final = "mark/1"

Mark: TypeAlias = Literal["acknowledged", "dismissed"] | None


class Marking(msgspec.Struct, frozen=True):
    incidents: list[str]
    mark: Mark  # None takes a mark back


class Marks:
    """People make few, so every gateway holds them all."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._marks: dict[tuple[str, str], Mark] = {}
        self._number = 0
        self._grown = asyncio.Condition()

    def get(self, operator: str, incident: str) -> Mark:
        return self._marks.get((operator, incident))

    async def put(self, operator: str, marking: Marking, time: float) -> None:
        """Returns once it is saved, and `get` shows it."""
        await self._reach(await self._ledger.append(pack(FORMAT, (operator, marking, time))))

    async def loaded(self) -> None:
        await self._reach(await self._ledger.last_hint())

    async def follow(self) -> None:
        async for entry in self._ledger.follow(1):
            operator, marking, _ = unpack(FORMAT, entry.data, tuple[str, Marking, float])
            self._marks |= {(operator, incident): marking.mark for incident in marking.incidents}
            async with self._grown:
                self._number = entry.number
                self._grown.notify_all()

    async def _reach(self, number: int) -> None:
        async with self._grown:
            await self._grown.wait_for(lambda: self._number >= number)

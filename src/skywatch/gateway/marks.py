"""People's acknowledgements and dismissals of incidents. They never move a delivery cursor."""

import asyncio
from typing import Annotated, Final, Literal

import msgspec

from skywatch.base.packing import pack, unpack
from skywatch.log import Ledger

FORMAT: Final = "mark/1"


class Remark(msgspec.Struct, frozen=True):
    mark: Literal["acknowledged", "dismissed"] | None  # None takes a mark back
    note: Annotated[str, msgspec.Meta(max_length=500)] = ""


class Mark(Remark, frozen=True, kw_only=True):
    operator: str
    incident: str
    time: float


class Marks:
    """People make few, so every gateway holds them all."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._marks: dict[tuple[str, str], Mark] = {}
        self._number = 0
        self._grown = asyncio.Condition()

    def get(self, operator: str, incident: str) -> Mark | None:
        return self._marks.get((operator, incident))

    async def put(self, mark: Mark) -> None:
        await self.reach(await self._ledger.append(pack(FORMAT, mark), after=None))

    async def reach(self, number: int) -> None:
        async with self._grown:
            await self._grown.wait_for(lambda: self._number >= number)

    async def follow(self) -> None:
        async for entry in self._ledger.follow(1):
            mark = unpack(FORMAT, entry.data, Mark)
            self._marks[mark.operator, mark.incident] = mark
            async with self._grown:
                self._number = entry.number
                self._grown.notify_all()

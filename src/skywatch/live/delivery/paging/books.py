"""What each webhook's address has been told, saved so that a successor need not guess."""

import asyncio
import hashlib
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from typing import Final, Literal, TypeAlias

import msgspec

from skywatch.base.packing import pack, unpack
from skywatch.cluster.registry import Webhook
from skywatch.live.delivery.paging.pages import Page
from skywatch.storage.log import Conflict, Ledger, Trimmed

FORMAT: Final = "pages/1"
_SPARE_LINES = 1000  # the ledger is rewritten once it has twice the lines in force, and these


class Line(msgspec.Struct, frozen=True):
    """It is saved before its page is posted, so no page can be sent and then forgotten."""

    page: Page
    area_event: str | None = None  # that its incident was in when it was paged
    accepted: Literal["page", "end"] | None = None  # the last that the address is known to have
    accepted_at: float = 0.0
    is_only_jamming: bool = False  # of an event, until someone has been paged for a spoof in it


_Change: TypeAlias = tuple[str, str, Line | None]  # an address, a page's id, and None to drop it


def book_of(operator: str, hook: Webhook) -> str:
    return digest(operator, hook.url, hook.format)


def digest(*parts: str) -> str:
    """An address often holds a secret, so it is named by one of these."""
    return hashlib.sha256(msgspec.json.encode(parts)).hexdigest()[:16]


class Books:
    """One for each address. The ledger holds their changes."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._last, self._stored = ledger, 0, 0
        self._books: dict[str, dict[str, Line]] = {}
        self._unsaved: dict[tuple[str, str], Line | None] = {}
        self._saving = asyncio.Lock()

    def of(self, address: str) -> Mapping[str, Line]:
        return self._books.get(address, {})

    async def read(self) -> None:
        """Take in all that was saved before the call, by anyone."""
        while self._last < (last := await self._ledger.last()):
            if (first := await self._ledger.first()) > self._last + 1:
                self._books, self._last, self._stored = {}, first - 1, 0
            with suppress(Trimmed):
                async for entry in self._ledger.read(self._last + 1, last):
                    self._apply(entry.number, unpack(FORMAT, entry.data, list[_Change]))

    async def write(self, address: str, lines: Mapping[str, Line | None]) -> None:
        """Returns once they are saved. Calls that queue share a write."""
        self._unsaved |= {(address, name): line for name, line in lines.items()}
        while any((address, name) in self._unsaved for name in lines):
            async with self._saving:
                try:
                    await self._save()
                except Conflict:
                    await self.read()

    async def until_ended(self, address: str) -> None:
        await self.read()
        while any(line.accepted != "end" for line in self.of(address).values()):
            await asyncio.sleep(0.2)
            await self.read()

    async def drop_all_but(self, addresses: Collection[str]) -> None:
        for address in self._books.keys() - addresses:
            await self.write(address, dict.fromkeys(self.of(address)))

    async def _save(self) -> None:
        if not (unsaved := dict(self._unsaved)):
            return
        is_whole = self._stored > 2 * sum(map(len, self._books.values())) + _SPARE_LINES
        books = self._books.items() if is_whole else ()
        changes: list[_Change] = [(at, *each) for at, book in books for each in book.items()]
        changes += [(*key, line) for key, line in unsaved.items()]
        self._apply(await self._ledger.append(pack(FORMAT, changes), after=self._last), changes)
        self._unsaved = {
            key: line for key, line in self._unsaved.items() if unsaved.get(key, ...) is not line
        }
        if is_whole:
            await self._ledger.trim(self._last)
            self._stored = len(changes)

    def _apply(self, number: int, changes: Iterable[_Change]) -> None:
        self._last = number
        for address, name, line in changes:
            book = self._books.setdefault(address, {})
            self._stored += 1
            if line:
                book[name] = line
            else:
                book.pop(name, None)
            if not book:
                del self._books[address]

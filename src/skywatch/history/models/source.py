"""Where models are read from: the store's logs or, for a replay, the archive behind them."""

from collections.abc import AsyncGenerator
from typing import Protocol

from skywatch.storage.log import Entry


class Readable(Protocol):
    def follow(self, first: int) -> AsyncGenerator[Entry, None]: ...

    def read(self, first: int, last: int) -> AsyncGenerator[Entry, None]: ...

    async def get(self, number: int) -> Entry: ...


class Source(Protocol):
    async def log(self, name: str) -> Readable: ...

"""Where scoring reads the past from: the store's logs or, for a replay, the archive behind them."""

from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Protocol

from skywatch.cluster.logs import checkpoint_log, shard_log
from skywatch.log import Entry


class Readable(Protocol):
    def follow(self, first: int) -> AsyncIterator[Entry]: ...

    def read(self, first: int, last: int) -> AsyncIterator[Entry]: ...

    async def get(self, number: int) -> Entry: ...

    async def first(self) -> int: ...

    async def last_hint(self) -> int: ...


class History(Protocol):
    async def log(self, name: str) -> Readable: ...

    async def ledger(self, name: str) -> Readable: ...


@dataclass(frozen=True)
class Shard:
    generation: int
    index: int
    count: int

    @property
    def log(self) -> str:
        return shard_log(self.generation, self.index)

    @property
    def checkpoints(self) -> str:
        return checkpoint_log(self.generation, self.index)

"""Where models are read from: the store's logs or, for a replay, the archive behind them."""

from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import Protocol

from skywatch.cluster.logs import checkpoint_log, shard_log
from skywatch.storage.log import Entry


class Readable(Protocol):
    def follow(self, first: int) -> AsyncGenerator[Entry, None]: ...

    def read(self, first: int, last: int) -> AsyncGenerator[Entry, None]: ...

    async def get(self, number: int) -> Entry: ...


class History(Protocol):
    async def log(self, name: str) -> Readable: ...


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

    def parents(self, count: int) -> list["Shard"]:
        """Those of the generation before, of this many shards, that had any of its aircraft.

        Shards divide the range of a hash evenly, so these are the ones whose spans overlap.
        """
        first, end = self.index * count // self.count, -(-(self.index + 1) * count // self.count)
        return [Shard(self.generation - 1, index, count) for index in range(first, end)]

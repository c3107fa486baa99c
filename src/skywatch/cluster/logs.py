"""The names of a cluster's logs and ledgers."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Final

REGISTRY: Final = "registry"
CALIBRATION: Final = "calibration"
CELLS: Final = "cells"
ALERTS: Final = "alerts"
ACKS: Final = "acks"  # a ledger, as are the next six
MARKS: Final = "marks"
WEBHOOKS: Final = "webhooks"
PAGES: Final = "pages"
INTERFERENCE: Final = "interference"
INTERFERENCE_DAYS: Final = "daytotals"
LISTENERS: Final = "listeners"
AUDIT: Final = "audit"  # a ledger of the changes that are not the registry's
ARCHIVE: Final = "archive"  # a ledger: the catalogue of segments
NEVER_THINNED: Final = frozenset({CELLS, ALERTS})


def reception_log(ingest: int) -> str:
    return f"receptions-{ingest}"


def shard_log(generation: int, shard: int) -> str:
    return f"shard-{generation}-{shard}"


def is_reception_log(name: str) -> bool:
    return name.startswith("receptions-")


def is_shard_log(name: str) -> bool:
    return name.startswith("shard-")


def checkpoint_log(generation: int, shard: int) -> str:
    return f"checkpoints-{generation}-{shard}"


def upstream_rank(name: str) -> tuple[int, int]:
    """A log's entries refer only to logs of a higher rank. Readers' cursors have the lowest."""
    kind, *numbers = name.split("-")
    order = (AUDIT, ALERTS, "shard", "checkpoints", CALIBRATION, CELLS, "receptions", REGISTRY)
    # A generation of shards starts from the one before.
    generation = int(numbers[0]) if numbers and kind != "receptions" else 0
    return order.index(kind) if kind in order else -1, -generation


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

    def ancestors(self, counts: Sequence[int]) -> list[list["Shard"]]:
        """The like of each earlier generation, newest first. `counts` has their sizes."""
        return [
            replace(self, generation=generation + 1).parents(counts[generation])
            for generation in reversed(range(self.generation))
        ]

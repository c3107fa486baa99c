"""What every process of one benchmark agrees on. Each leaves a table in the run's folder."""

import contextlib
import itertools
import math
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skywatch.base.errors import InputError
from skywatch.base.jit import Array
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.bench.faults import Fault
from skywatch.testbed.simulator.live import Route
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import DRAIN_S

TIMED_MESSAGES: Final = 500_000
"""About this many are followed from transmission to verdict: all those of some of the aircraft."""
LINGER_S: Final = DRAIN_S + 5.0
"""How long clients go on listening after the last message, at least."""
LONGEST_BACKLOG_S: Final = 900.0
"""And how much longer they wait for a cluster that is still behind."""

LATE: Final = 0
"""In the `seq` column, for a late verdict."""

Part = tuple[int, int]


class Span(NamedTuple):
    began: float
    ended: float


@dataclass(frozen=True)
class Plan:
    scenario: Scenario
    folder: Path
    start: float  # Unix time
    route: Route = Route.ONCE
    fault: Fault | None = None
    near: bool = False  # feeders and untimed streams are on the machines that they connect to

    @property
    def measured_from(self) -> float:
        """Until then the cluster learns its receivers."""
        return self.start + self.scenario.quiet_s

    @property
    def end(self) -> float:
        """To end a run early and still have its report, write a Unix time to the file `end`."""
        planned = self.start + self.scenario.duration_s
        with contextlib.suppress(OSError, ValueError):
            return min(float((self.folder / "end").read_text()), planned)
        return planned

    @property
    def harmed(self) -> tuple[float, float]:
        """When the fault begins, and when it is repaired."""
        assert self.fault
        began = self.measured_from + self.fault.after_s
        return began, began + self.fault.lasts_s

    @property
    def spans(self) -> dict[str, Span]:
        """The measured part, cut at the fault and its repair."""
        edges = [self.measured_from, *(self.harmed if self.fault else ()), self.end]
        spans = map(Span._make, itertools.pairwise(min(edge, self.end) for edge in edges))
        named = zip(("steady", "fault", "repair"), spans, strict=False)
        return {name: span for name, span in named if span.began < span.ended}

    @property
    def one_in(self) -> int:
        """Of aircraft: those whose address this divides are timed."""
        return math.ceil(2 * self.scenario.aircraft * self.scenario.duration_s / TIMED_MESSAGES)

    def path(self, table: str, part: object) -> Path:
        self.folder.mkdir(parents=True, exist_ok=True)
        return self.folder / f"{table}-{part}.parquet"

    def has(self, table: str) -> bool:
        return any(self.folder.glob(f"{table}-*.parquet"))

    def write(self, table: str, part: object, rows: pa.Table) -> None:
        with table_writer(self.path(table, part), rows.schema) as write:
            write(rows)

    def parts(self, table: str) -> list[Path]:
        if paths := sorted(self.folder.glob(f"{table}-*.parquet")):
            return paths
        raise InputError(f"{self.folder} holds no {table} table; gather every part's files there")

    def read(self, table: str, *columns: str, **only: object) -> dict[str, Array]:
        """Every part of a table: these columns or all, in the rows that have these values."""
        filters = [(name, "=", value) for name, value in only.items()] or None
        read = partial(pq.read_table, columns=[*columns] or None, filters=filters)
        whole = pa.concat_tables(map(read, self.parts(table)))
        return {name: whole[name].to_numpy() for name in whole.column_names}


def message_keys(head: Array, body: Array) -> Array:
    """The same for the same bytes, and all but certainly different otherwise."""
    return np.asarray(
        body.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + head.astype(np.uint64)
    )


def frame_keys(frames: Array) -> Array:
    """`message_keys` of rows of 14 bytes."""
    head = np.ascontiguousarray(frames[:, :4]).view(">u4")[:, 0]
    body = np.ascontiguousarray(frames[:, 3:11]).view(">u8")[:, 0] & np.uint64((1 << 56) - 1)
    return message_keys(head, body)

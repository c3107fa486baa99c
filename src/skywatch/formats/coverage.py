"""Maps of cells as they are sent and stored, and notices that airspace has gone blind."""

from collections.abc import Sequence
from typing import Any, Final, Literal

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from skywatch.base.packing import pack, unpack
from skywatch.core.coverage.grades import FLOORS_FT, Coverage

SUBJECT: Final = "coverage.1"
UNKNOWN: Final = Coverage(0.0, np.zeros(0, np.int64), np.zeros((0, len(FLOORS_FT)), np.uint8))
EXTENT: Final = "lat", "lon", "radius_km", "area_km2"
_PRIVATE: Final = "probes", "worst", "lost"
_FORMAT: Final = "coverage/1"


def encode_coverage(coverage: Coverage) -> bytes:
    steps = np.diff(coverage.cells, prepend=0)
    return zstandard.compress(pack(_FORMAT, (coverage.time, steps, coverage.grades)), 1)


def decode_coverage(data: bytes) -> Coverage:
    time, steps, grades = unpack(_FORMAT, zstandard.decompress(data), Coverage)
    return Coverage(time, steps.cumsum(), grades)


class Gap(msgspec.Struct, frozen=True, kw_only=True):
    """A part of one operator's region that has gone blind."""

    gap: str
    state: Literal["opened", "updated", "ended"]
    issued: float
    since: float  # when it was first found
    renewed: float | None = None  # when it last grew
    ending: Literal["restored", "lapsed"] | None = None
    lat: float  # a circle that holds 95% of it
    lon: float
    radius_km: float
    area_km2: float
    below_ft: int | None  # nothing is lost from here up; None if some is at every level
    probes: dict[int, int]  # some of its cells, and the highest band that each has lost
    worst: "Gap | None" = None  # its largest extent and its highest level before this notice
    lost: bytes = b""  # the map of its cells, encoded. An earlier release kept none.

    def at_worst(self, stages: "Sequence[Gap]") -> "Gap":
        """Returns it with the largest extent and the highest level of those."""
        largest = max(stages, key=lambda each: each.area_km2)
        extent = {name: getattr(largest, name) for name in (*EXTENT, "lost")}
        return replace(self, **extent, below_ft=max(stages, key=Gap.top_ft).below_ft)

    def top_ft(self) -> float:
        return self.below_ft or np.inf

    def told(self) -> dict[str, Any]:
        shown = (name for name in self.__struct_fields__ if name not in _PRIVATE)
        return {name: getattr(self, name) for name in shown}


class GapNotice(msgspec.Struct, frozen=True):
    """These too are numbered apart. Each goes to one operator."""

    gap: Gap
    seqs: dict[str, int]

    def for_operator(self, operator: str) -> dict[str, Any]:
        return {"seq": self.seqs[operator], **self.gap.told()}

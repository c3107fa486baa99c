"""Verdicts as JSON, made for several operators at once, since each call has a high fixed cost."""

import functools
from collections.abc import Mapping
from itertools import islice
from typing import NamedTuple

import msgspec
import numpy as np

from skywatch.base.jit import Array
from skywatch.engine.outcome import Outcome, Verdict, with_verdicts
from skywatch.engine.tables import verdict_table


class Audience(NamedTuple):
    operator: str
    resolution_km: float  # a coarser `clean` is shown as insufficient coverage


def encode_verdicts(outcome: Outcome, rows: Mapping[Audience, Array]) -> dict[Audience, bytes]:
    """For each audience, its rows as JSON objects with commas between them."""
    counts = [len(each) for each in rows.values()]
    if not any(counts):
        return dict.fromkeys(rows, b"")
    limits_km = np.repeat([audience.resolution_km for audience in rows], counts)
    shown = _shown(outcome, np.concatenate([*rows.values()]), limits_km)
    table = verdict_table(shown)
    records = map(_record(*table.column_names), *(column.to_pylist() for column in table.columns))
    return {
        audience: msgspec.json.encode([*islice(records, count)])[1:-1]
        for audience, count in zip(rows, counts, strict=True)
    }


def _shown(outcome: Outcome, rows: Array, limits_km: Array) -> Outcome:
    shown = with_verdicts(outcome, rows)
    verdicts = shown.verdicts
    coarse = (verdicts["verdict"] == Verdict.CLEAN) & (verdicts["resolution_km"] > limits_km)
    verdicts["verdict"][coarse] = Verdict.INSUFFICIENT_COVERAGE
    verdicts["resolution_km"][coarse] = np.nan
    return shown


@functools.cache
def _record(*names: str) -> type[msgspec.Struct]:
    return msgspec.defstruct("Record", names, gc=False)

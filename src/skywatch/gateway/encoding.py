"""Verdicts as JSON, made a column at a time for several operators at once."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.engine.outcome import Outcome, Verdict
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
    objects = _json_objects(verdict_table(shown))
    groups = pa.ListArray.from_arrays(np.cumsum([0, *counts], dtype="i4"), objects)
    return dict(
        zip(rows, pc.binary_join(groups, _COMMA).cast(pa.binary()).to_pylist(), strict=True)
    )


def _shown(outcome: Outcome, rows: Array, limits_km: Array) -> Outcome:
    verdicts = outcome.verdicts.take(rows)
    coarse = (verdicts["verdict"] == Verdict.CLEAN) & (verdicts["resolution_km"] > limits_km)
    verdicts["verdict"][coarse] = Verdict.INSUFFICIENT_COVERAGE
    verdicts["resolution_km"][coarse] = np.nan
    used = verdicts["used"].astype("i8")
    shifts = np.cumsum(outcome.verdicts["used"], dtype="i8")[rows] - np.cumsum(used)
    receptions = outcome.receptions[np.repeat(shifts, used) + np.arange(used.sum())]
    return replace(outcome, verdicts=verdicts, receptions=receptions)


_COMMA, _QUOTE, _NOTHING, _NULL = map(pa.scalar, [",", '"', "", "null"])


def _json_objects(table: pa.Table) -> pa.Array:
    """No text in a verdict needs escaping: it is all hex digits, numbers and fixed words."""
    pieces, closing = [], "{"
    for name, chunks in zip(table.column_names, table.columns, strict=True):
        column, opening, after = chunks.combine_chunks(), "", ""
        if pa.types.is_list(column.type):
            column, opening, after = (
                pc.binary_join(column.cast(pa.list_(pa.string())), _COMMA),
                "[",
                "]",
            )
        elif pa.types.is_floating(column.type) or pa.types.is_integer(column.type):
            column = column.cast(pa.string())
        elif column.null_count:
            column = pc.binary_join_element_wise(_QUOTE, column.cast(pa.string()), _QUOTE, _NOTHING)
        else:
            column, opening, after = column.cast(pa.string()), '"', '"'
        pieces += [pa.scalar(f'{closing}"{name}":{opening}', pa.string()), column]
        closing = after + ","
    return pc.binary_join_element_wise(
        *pieces, closing[:-1] + "}", _NOTHING, null_handling="replace", null_replacement="null"
    )

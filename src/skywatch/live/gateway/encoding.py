"""Verdicts as JSON. Encode many ticks at once, since a call has a high fixed cost."""

import io
from collections.abc import Sequence

import numpy as np
from arro3.io import write_ndjson

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome, Verdict
from skywatch.core.engine.tables import verdict_table


def verdict_objects(outcomes: Sequence[Outcome]) -> list[bytes]:
    """A JSON object for each row, in order."""
    if not any(len(outcome.verdicts) for outcome in outcomes):
        return []
    lines = io.BytesIO()
    write_ndjson(verdict_table(*outcomes), lines, explicit_nulls=True)
    lines.seek(0)
    return [*map(bytes.rstrip, lines)]


def apply_limit(verdicts: Array, resolution_km: float) -> None:
    """Show a `clean` that is coarser than an operator accepts as insufficient coverage."""
    coarse = (verdicts["verdict"] == Verdict.CLEAN) & (verdicts["resolution_km"] > resolution_km)
    verdicts["verdict"][coarse] = Verdict.INSUFFICIENT_COVERAGE
    verdicts["resolution_km"][coarse] = np.nan

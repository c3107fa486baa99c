"""Verdicts as JSON, made for many operators and ticks at once: a call has a high fixed cost."""

import io
from collections.abc import Mapping, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np
from arro3.io import write_ndjson

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome, Verdict, with_verdicts
from skywatch.core.engine.tables import verdict_table


class Audience(NamedTuple):
    operator: str
    resolution_km: float  # a coarser `clean` is shown as insufficient coverage


Wanted = tuple[Outcome, Mapping[Audience, Array]]


def encode_verdicts(outcome: Outcome, rows: Mapping[Audience, Array]) -> dict[Audience, bytes]:
    """For each audience, its rows as JSON objects with commas between them."""
    return encode_together([(outcome, rows)])[0]


def encode_together(wanted: Sequence[Wanted]) -> list[dict[Audience, bytes]]:
    shown = [_shown(outcome, rows) for outcome, rows in wanted if any(map(len, rows.values()))]
    if not shown:
        return [dict.fromkeys(rows, b"") for _, rows in wanted]
    lines = io.BytesIO()
    write_ndjson(verdict_table(*shown), lines, explicit_nulls=True)
    lines.seek(0)
    objects = map(bytes.rstrip, lines)
    return [
        {who: b",".join(islice(objects, len(own))) for who, own in rows.items()}
        for _, rows in wanted
    ]


def _shown(outcome: Outcome, rows: Mapping[Audience, Array]) -> Outcome:
    limits_km = np.repeat([who.resolution_km for who in rows], [*map(len, rows.values())])
    shown = with_verdicts(outcome, np.concatenate([*rows.values()]))
    verdicts = shown.verdicts
    coarse = (verdicts["verdict"] == Verdict.CLEAN) & (verdicts["resolution_km"] > limits_km)
    verdicts["verdict"][coarse] = Verdict.INSUFFICIENT_COVERAGE
    verdicts["resolution_km"][coarse] = np.nan
    return shown

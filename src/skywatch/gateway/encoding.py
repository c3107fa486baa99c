"""Verdicts as JSON, made for all of a tick's operators at once."""

from collections.abc import Mapping
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.engine.outcome import Outcome, Verdict, with_verdicts
from skywatch.gateway.spelling import spell


class Audience(NamedTuple):
    operator: str
    resolution_km: float  # a coarser `clean` is shown as insufficient coverage


def encode_verdicts(outcome: Outcome, rows: Mapping[Audience, Array]) -> dict[Audience, bytes]:
    """For each audience, its rows as JSON objects with commas between them."""
    ends = [0, *accumulate(map(len, rows.values()))]
    if not ends[-1]:
        return dict.fromkeys(rows, b"")
    text, starts = spell(_shown(outcome, rows))
    spans = zip(rows, pairwise(starts[ends].tolist()), strict=True)
    return {who: bytes(text[start:end][:-1]) for who, (start, end) in spans}


def _shown(outcome: Outcome, rows: Mapping[Audience, Array]) -> Outcome:
    limits_km = np.repeat([who.resolution_km for who in rows], [*map(len, rows.values())])
    shown = with_verdicts(outcome, np.concatenate([*rows.values()]))
    verdicts = shown.verdicts
    coarse = (verdicts["verdict"] == Verdict.CLEAN) & (verdicts["resolution_km"] > limits_km)
    verdicts["verdict"][coarse] = Verdict.INSUFFICIENT_COVERAGE
    verdicts["resolution_km"][coarse] = np.nan
    return shown

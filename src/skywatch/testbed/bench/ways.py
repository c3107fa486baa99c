"""The mean seconds in each stage, for the typical verdict and for the slowest 1%."""

import numpy as np

from skywatch.base.jit import Array
from skywatch.live.scoring.stragglers import STAGES
from skywatch.testbed.bench.plan import Span
from skywatch.testbed.bench.spreads import Figures
from skywatch.testbed.bench.waits import Columns, Waits

_KINDS = {"typical": (0.45, 0.55), "slowest_1%": (0.99, 1.0)}  # by their quantiles


def timed_ways(waits: Waits, rows: Array) -> Figures:
    """From transmission to the operator, by the benchmark's own clocks."""
    rows = np.flatnonzero(rows & np.isfinite(waits.wait_s))
    rows = rows[np.argsort(waits.wait_s[rows])]
    marks = waits.time, waits.written, waits.issued, waits.time + waits.wait_s
    spent_s = np.diff([mark[rows] for mark in marks], axis=0)
    found = {}
    for kind, (least, most) in _KINDS.items():
        if len(rows):
            own = spent_s[:, int(least * len(rows)) : int(most * len(rows)) + 1]
            found[kind] = _named(("in_feeder", "until_its_tick", "from_its_tick"), own.mean(axis=1))
    return found


def traced_ways(counts: Columns, span: Span) -> Figures:
    """Until the commit, by the scorers' sample. That comes in bands of about the same total, so
    the slowest 1% may be diluted with the rest of their band."""
    during = (counts["time"] > span.began) & (counts["time"] <= span.ended)
    names, groups = np.unique(counts["name"][during], return_inverse=True)
    grown = dict(zip(names, np.bincount(groups, counts["grown"][during]), strict=True))
    bands = sorted((n.split()[1] for n in names if n.startswith("sampled_verdicts ")), key=float)
    sizes = np.array([grown[f"sampled_verdicts {band}"] for band in bands])
    sums = [[grown.get(f"sampled_verdict_seconds {s} {b}", 0.0) for s in STAGES] for b in bands]
    edges = np.append(0, sizes.cumsum()) / max(sizes.sum(), 1)
    found = {}
    for kind, quantiles in _KINDS.items():
        if bands:
            weights = np.diff(edges.clip(*quantiles))
            found[kind] = _named(STAGES, np.average(sums / sizes[:, None], 0, weights))
    return found


def _named(stages: tuple[str, ...], seconds: Array) -> Figures:
    names, values = ("all", *stages), (seconds.sum(), *seconds)
    return {name: round(float(value), 2) for name, value in zip(names, values, strict=True)}

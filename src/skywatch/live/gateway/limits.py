"""A `clean` that is coarser than an operator accepts is shown to it as insufficient coverage.

The limit is the one saved with the verdict's tick, so a verdict always reads the same. A tick of
an earlier release has none, and is shown under today's.
"""

import math
from collections.abc import Sequence
from typing import Any, Final

import numpy as np
from msgspec.structs import replace

from skywatch.cluster.registry import Registry
from skywatch.core.engine.outcome import Verdict, with_verdicts
from skywatch.core.engine.tables import stated_km
from skywatch.history.archive.past import Past
from skywatch.live.delivery.excerpts import Part

TOO_COARSE: Final = {"verdict": "insufficient_coverage"} | dict.fromkeys(
    ("resolution_km", "vertical_resolution_km", "basis")
)
"""The fields that change when a `clean` is too coarse for an operator."""


def limited(part: Part, registry: Registry) -> Part:
    """Operators share rows, so each one that is too coarse for any of them gets a changed copy."""
    limits_km = registry.limits_km if part.limits_km is None else part.limits_km
    verdicts, sent = part.outcome.verdicts, part.routes.verdicts
    if limits_km.keys().isdisjoint(sent.operators):
        return part
    each_km = [limits_km.get(name, math.inf) for name in sent.operators]
    coarse = stated_km(verdicts["resolution_km"])[sent.rows] > np.repeat(
        each_km, np.diff(sent.starts)
    )
    coarse &= verdicts["verdict"][sent.rows] == Verdict.CLEAN
    copied, rows = np.unique(sent.rows[coarse]), sent.rows.copy()
    rows[coarse] = len(verdicts) + copied.searchsorted(rows[coarse])
    outcome = with_verdicts(part.outcome, np.append(np.arange(len(verdicts)), copied))
    copies = outcome.verdicts[len(verdicts) :]
    copies["verdict"], copies["resolution_km"] = Verdict.INSUFFICIENT_COVERAGE, np.nan
    routes = replace(part.routes, verdicts=replace(sent, rows=rows))
    return replace(part, outcome=outcome, routes=routes)


async def limit_rows(
    rows: Sequence[tuple[int, dict[str, Any]]], log: Past, operator: str, registry: Registry
) -> None:
    """Each row comes with its tick's number in that log, and those do not fall."""
    holds_from, limit_km = math.inf, math.inf
    for tick, row in reversed(rows):
        if tick < holds_from:
            terms = (await log.progress_at(tick)).terms
            holds_from = terms.limits_from if terms else 0
            limit_km = (terms.limits_km if terms else registry.limits_km).get(operator, math.inf)
        if row["verdict"] == "clean" and row["resolution_km"] > limit_km:
            row |= TOO_COARSE

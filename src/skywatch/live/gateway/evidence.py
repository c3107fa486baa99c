"""An aircraft's verdicts round the start of its incident, with who did and did not hear it."""

from collections.abc import Sequence
from typing import Any

from skywatch.history.archive.past import History

BEFORE_S, AFTER_S = 30, 90


async def read_evidence(
    history: History, shard_counts: Sequence[int], aircraft: int, began: int
) -> list[dict[str, Any]]:
    """One sample for each second in which the aircraft had a verdict."""
    table = await history.verdicts(shard_counts, aircraft, began - BEFORE_S, began + AFTER_S)
    samples = {
        int(row["time"]): {
            "time": int(row["time"]),
            "verdict": row["verdict"],
            "heard": row["witnesses"],
            "unexpected": row["unexpected"],
            "missing": row["missing"],
        }
        for row in table.to_pylist()
        if row["seq"] is not None and row["revision"] == 0 and not row["outvoted"]
    }
    return [*samples.values()]

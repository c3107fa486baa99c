"""How long a shard that resumes after an outage waits for a log. Its node must reckon the same."""

from typing import Final

SLOW_SPENDING: Final = 0.2
"""Of patience each second, while the log's node is heard, or no other log has entries."""
MOST_PATIENCE_S: Final = 3.0
"""The most that other input waits for a silent log to move, before the long grace."""

_SHARE: Final = 0.05  # of the outage, so that a failover costs no more than the long grace


def patience_after(outage_s: float) -> float:
    return min(_SHARE * outage_s, MOST_PATIENCE_S)

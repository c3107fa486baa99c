"""Who was listening when. Silence is evidence only from a receiver that this table vouches for."""

import numpy as np

from skywatch.base.cache import prefetch
from skywatch.base.jit import Array, kernel
from skywatch.base.rows import Float64, Row, Rows, dtype_of
from skywatch.core.intake.records import UPTIME


class Span(Row):
    since: Float64
    through: Float64


SPAN = dtype_of(Span)
_AHEAD = 32  # uptimes


class Listening:
    """Each receiver's latest unbroken span of listening, in the time of a copy's `heard`.

    It is joined from the overlapping pieces that its connections tell.
    """

    def __init__(self) -> None:
        self.spans: Array = np.zeros(0, SPAN)

    def update(self, uptimes: Array, receivers: int) -> None:
        """Take in uptimes, and make room for at least this many receivers."""
        missing = max(receivers, int(uptimes["receiver"].max(initial=-1)) + 1) - len(self.spans)
        if missing > 0:
            self.spans = np.append(self.spans, np.zeros(missing, SPAN))
        _extend(self.spans, uptimes)

    def merge(self, spans: Array) -> None:
        """Take in another table."""
        uptimes = np.zeros(len(spans), UPTIME)
        uptimes["since"], uptimes["through"] = spans["since"], spans["through"]
        uptimes["receiver"] = np.arange(len(spans))
        self.update(uptimes, len(spans))


@kernel
def _extend(spans: Rows[Span], uptimes: Array) -> None:
    for row, uptime in enumerate(uptimes):
        prefetch(spans[uptimes[min(row + _AHEAD, len(uptimes) - 1)].receiver], 0, 1)
        span = spans[uptime.receiver]
        if uptime.since <= span.through and span.since <= uptime.through:
            span.since = min(span.since, uptime.since)
            span.through = max(span.through, uptime.through)
        elif uptime.through > span.through:
            span.since, span.through = uptime.since, uptime.through

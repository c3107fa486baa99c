"""Who was listening when. Silence is evidence only from a receiver that this table vouches for."""

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake.records import BEAT

SPAN = np.dtype([("since", "f8"), ("through", "f8")], align=True)


class Listening:
    """Each receiver's latest unbroken span of listening, in the time of a copy's `heard`."""

    def __init__(self) -> None:
        self.spans: Array = np.zeros(0, SPAN)

    def update(self, beats: Array, receivers: int) -> None:
        """Take in beats, and make room for at least this many receivers."""
        missing = max(receivers, int(beats["receiver"].max(initial=-1)) + 1) - len(self.spans)
        if missing > 0:
            self.spans = np.append(self.spans, np.zeros(missing, SPAN))
        _extend(self.spans, beats)

    def merge(self, spans: Array) -> None:
        """Take in another table."""
        beats = np.zeros(len(spans), BEAT)
        beats["since"], beats["through"] = spans["since"], spans["through"]
        beats["receiver"] = np.arange(len(spans))
        self.update(beats, len(spans))


@kernel
def _extend(spans: Array, beats: Array) -> None:
    for beat in beats:
        span = spans[beat.receiver]
        if beat.through >= span.through:
            span.since, span.through = beat.since, beat.through


@inner
def was_listening(span: Record, heard: float) -> bool:
    return bool(span.since <= heard <= span.through)

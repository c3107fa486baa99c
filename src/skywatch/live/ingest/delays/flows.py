"""Which feeds are sending far less than they usually do.

With no counter, that is the only sign of a queue that drops nothing. A sky that has emptied gives
the same bytes, so both count as behind. Silence is left to the probes, which tell a cut from rest.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.intake.lag import LIVE_S
from skywatch.live.ingest.delays.resends import AFTER_CUT_S

COLLAPSED: Final = 0.5
"""Of its usual flow. Aircraft do not leave a receiver's view so fast."""
OWED_S: Final = 0.4
"""Of its usual flow, below even that share. At a third of the flow, its frames are 1.6 s late."""
BUSY_FRAMES_PER_S: Final = 15.0
"""Several aircraft. A feed with fewer may lose half of them at once."""

_SPAN_S, _SPANS, _FEWEST_SPANS = 5.0, 48, 2  # so a lower flow becomes usual after two minutes
_FLOW = np.dtype(
    [
        ("heard", "f8"),  # when it last sent
        ("since", "f8"),  # it has sent without a break
        ("owed_s", "f8"),
        ("usual", "f8"),  # frames a second
        ("latest", "f8"),  # the same, in the last span that it sent throughout
        ("frames", "f8"),  # in this span
    ]
)
_UNHEARD = np.array([(-np.inf, np.inf, 0, 0, 0, 0)], _FLOW)


class Flows:
    def __init__(self) -> None:
        self._flows: Array = np.zeros(0, _FLOW)
        self._spans = np.zeros((0, _SPANS), "f4")  # the frames of each sent throughout, or NaN
        self._span = 0

    def collapsed(self, frames: Array, now: float) -> Array:
        """Takes a tick's count of frames by feed, and returns the feeds that are behind."""
        if (more := len(frames) - len(self._flows)) > 0:
            self._flows = np.append(self._flows, _UNHEARD.repeat(more))
            self._spans = np.pad(self._spans, ((0, more), (0, 0)), constant_values=np.nan)
        if (span := int(now // _SPAN_S)) > self._span:
            self._end_span()
            self._span = span
        flows, feeds = self._flows, np.flatnonzero(frames)
        since_s, usual = now - flows["heard"][feeds], flows["usual"][feeds]
        goes_on = since_s < LIVE_S
        owed_s = flows["owed_s"][feeds] + COLLAPSED * since_s - frames[feeds] / np.maximum(usual, 1)
        is_counted = goes_on & (usual >= BUSY_FRAMES_PER_S)
        flows["owed_s"][feeds] = np.where(is_counted, np.maximum(owed_s, 0.0), 0.0)
        flows["since"][feeds[~goes_on]] = now
        flows["heard"][feeds] = now
        flows["frames"][feeds] += frames[feeds]
        return np.flatnonzero((flows["owed_s"] > OWED_S) & (flows["heard"] > now - LIVE_S))

    def sending(self, feeds: Array, now: float) -> Array:
        return np.asarray(feeds[self._flows["heard"][feeds] > now - LIVE_S])

    def stopped(self, feeds: Array, now: float, were_late: Array) -> Array:
        """Those of these open feeds that fell silent all at once, while they were busy or late."""
        flows = self._flows.take(feeds)
        is_busy = np.minimum(flows["usual"], flows["latest"]) >= BUSY_FRAMES_PER_S
        is_silent = (now - flows["heard"] > LIVE_S) & (now - flows["heard"] < AFTER_CUT_S)
        return np.asarray(feeds[(is_busy | were_late) & is_silent])

    def _end_span(self) -> None:
        """The usual flow is a median, so that a burst of backlog does not raise it."""
        flows, began = self._flows, self._span * _SPAN_S
        is_whole = (flows["since"] < began) & (flows["heard"] > began + _SPAN_S - LIVE_S)
        self._spans[:, self._span % _SPANS] = np.where(is_whole, flows["frames"], np.nan)
        rows = np.flatnonzero(is_whole)
        flows["latest"][rows], flows["frames"] = flows["frames"][rows] / _SPAN_S, 0
        spans = np.sort(self._spans[rows])
        known = np.count_nonzero(~np.isnan(spans), axis=1)
        middle = spans[np.arange(len(rows)), (known - 1) // 2]
        flows["usual"][rows] = np.where(known >= _FEWEST_SPANS, middle / _SPAN_S, 0.0)

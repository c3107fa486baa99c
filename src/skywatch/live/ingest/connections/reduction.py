"""Notices a hub that forwards every copy of a position, but only one of each other frame.

readsb's reduced formats do that with `--net-ingest`. A jammed aircraft is tracked by the copies of
its other frames. Positions are the measure, since receivers may share few aircraft, and their
copies may come too far apart to meet in one sweep.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array

ADVICE: Final = (
    "forwards only one copy of frames that are not positions, so jammed aircraft get no track: "
    "give its connectors `beast_out`, as docs/hubs.md shows"
)

_EVERY_S: Final = 0.25  # every third sweep, which keeps step with no aircraft
_MOST_FRAMES: Final = 4000  # of one sweep
_ENOUGH: Final = 60  # further copies to expect, before it decides
_LEAST_SHARE: Final = 0.2  # of those
_ADS_B, _VELOCITY = 17, 19


class Copies:
    def __init__(self) -> None:
        self.are_reduced = False
        self._due = 0.0
        self._counts = [0, 0, 0, 0]  # positions and their further copies; the same of other frames

    def note(self, frames: Array, now: float) -> None:
        """Takes one sweep's FRAMEs. Only its listed receivers' count."""
        if now < self._due or not len(frames):
            return
        self._due, frames = now + _EVERY_S, frames[:_MOST_FRAMES]
        data = frames["data"][(frames["receiver"] >= 0) & (frames["data"][:, 0] >> 3 == _ADS_B)]
        codes = data[:, 4] >> 3
        kinds = (codes >= 9) & (codes <= 18), (codes == 0) | (codes == _VELOCITY)
        found = [count for kind in kinds for count in _with_further_copies(data[kind])]
        self._counts = [*map(sum, zip(self._counts, found, strict=True))]
        positions, doubled, others, further = self._counts
        if doubled >= _ENOUGH and (expected := others * doubled / positions) >= _ENOUGH:
            self.are_reduced, self._counts = further < _LEAST_SHARE * expected, [0, 0, 0, 0]


def _with_further_copies(data: Array) -> tuple[int, int]:
    """A frame's last eight bytes tell it from others, since its parity covers the rest."""
    return len(data), len(data) - len(np.unique(data[:, 6:].copy().view(np.uint64)))

"""How soon a receiver is set aside after a fault, and how soon it is used again."""

from collections import defaultdict

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.evaluation.grade import Grade
from skywatch.testbed.simulator.faults import Fault

_BUSY_COPIES_S = 10.0  # "with traffic"
_ALONE_S = 70.0  # a fault is graded only if the receiver then behaves for this long
_GAIN_STEP_DB = 3.0


class Quarantines:
    """Verdicts do not show a receiver's state, so this has to watch the models as they come."""

    def __init__(self, receivers: int) -> None:
        self._usable = np.zeros((2, receivers), bool)
        self._flips: dict[tuple[int, int], list[float]] = defaultdict(list)
        self._copies: list[Array] = []
        self._now = 0.0

    def see_model(self, now: float, clock_usable: Array, radio_usable: Array) -> None:
        usable = np.array([clock_usable, radio_usable])
        for part, receiver in np.argwhere(usable != self._usable).tolist():
            self._flips[part, receiver].append(now)
        self._usable, self._now = usable, now

    def see_second(self, receivers: Array, position_share: float) -> None:
        """Note the receiver of each frame in the next second."""
        counts = np.bincount(receivers, minlength=self._usable.shape[1]) * position_share
        self._copies.append(counts.astype(np.uint16))

    def grade(self, result: Grade, faults: Array, start: float) -> None:
        """Add samples of the two waits for each kind of fault. Infinity means never."""
        waits = defaultdict(list)
        copies, faults = np.array(self._copies), faults[faults["kind"] != Fault.WARMING]
        for receiver in np.unique(faults["receiver"]).tolist():
            own, gain_db = faults[faults["receiver"] == receiver], 0.0
            for fault, until in zip(own, np.append(own["time"][1:], self._now), strict=True):
                kind, time, size = Fault(fault["kind"]), fault["time"], fault["size"]
                slight = kind == Fault.GAIN_STEP and abs(size - gain_db) < _GAIN_STEP_DB
                gain_db = size if kind == Fault.GAIN_STEP else gain_db
                second = int(time - start)
                busy = copies[max(second - 5, 0) : second, receiver].sum() >= 5 * _BUSY_COPIES_S
                if kind == Fault.DROPOUT or slight or not busy or until - time < _ALONE_S:
                    continue
                flips = np.array(self._flips[kind == Fault.GAIN_STEP, receiver])
                if (flips <= time).sum() % 2:  # it was in use
                    out, back = np.append(flips[(flips > time) & (flips < until)], [np.inf] * 2)[:2]
                    sending = time + size * (kind == Fault.RESTART)
                    waits[f"{kind.name.lower()}_out_s"].append(max(out - sending, 0))
                    waits[f"{kind.name.lower()}_back_s"] += [back - sending] * int(out < np.inf)
        for name, values in waits.items():
            result.sample(name, np.array(values))

"""How much of its samples the calibrator has time for.

Clocks that are learned from every third second are far better than those that are learned from all
of a backlog, and published twenty seconds late. See journal/honest-doubts.md.
"""

import math
from typing import Final

from skywatch.core.learning.teacher import CALIBRATE_EVERY_S

_ONE_IN: Final = 3
_MEMORY_S: Final = 20.0
_BEHIND_SHARE: Final = 0.6  # of the time, spent in rounds that overran


class Pace:
    def __init__(self) -> None:
        self.one_in = 1
        """Of so many seconds that wait, the next round studies one."""
        self._overran, self._noted = 0.0, -math.inf

    def note_round(self, began: float, ended: float) -> None:
        overran = ended - began > CALIBRATE_EVERY_S
        self.one_in = _ONE_IN if overran else 1
        self._overran *= math.exp((self._noted - ended) / _MEMORY_S)
        self._overran += overran * (1.0 - math.exp((began - ended) / _MEMORY_S))
        self._noted = ended

    @property
    def is_behind(self) -> bool:
        """Whether it has been for longer than a cold start or a backlog explains."""
        return self._overran > _BEHIND_SHARE

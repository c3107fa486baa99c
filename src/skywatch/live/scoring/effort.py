"""Whether a standby is as short of processor time as its writer."""

from collections import deque
from typing import Final

from skywatch.formats.tick import Progress

STRAINED_SHARE: Final = 0.25
"""The engine is about half of a writer's work, so this standby would not be twice as quick."""
_TICKS: Final = 4


class Effort:
    def __init__(self) -> None:
        self._ticks = deque[tuple[float, float]](maxlen=_TICKS)

    def note(self, before: Progress, after: Progress, engine_s: float) -> None:
        """The standby's engine took this long, by the clock, over the tick between these."""
        self._ticks.append((engine_s, max(after.issued - before.issued, after.now - before.now)))

    def forget(self) -> None:
        self._ticks.clear()

    @property
    def is_strained(self) -> bool:
        """Over the last few ticks, against the time that the writer had for them."""
        spare_s = sum(STRAINED_SHARE * writer_s - own_s for own_s, writer_s in self._ticks)
        return len(self._ticks) == _TICKS and spare_s < 0

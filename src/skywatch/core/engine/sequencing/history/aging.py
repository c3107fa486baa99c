"""Nothing is forgotten that a held log may yet bring a copy of, up to a limit.

History, registers and slots all last ten minutes by the *aging* time. That is the engine's own time
until a log has been held for nine. It then stands still until the log has caught up.
"""

from typing import Final

_STILL_AFTER_S: Final = 540.0  # which leaves a minute for a held copy's own delay
_MOST_BEHIND_S: Final = 1200.0
"""A lost machine's log may be held for days. See journal/remembering-through-a-cut.md."""


def aging_at(now: float, held_from: float) -> float:
    return max(min(now, held_from + _STILL_AFTER_S), now - _MOST_BEHIND_S)

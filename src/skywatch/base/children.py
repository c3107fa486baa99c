"""What Linux offers for looking after child processes."""

import ctypes
import os
import signal
import struct
from collections.abc import Callable
from typing import Final

LENGTH: Final = struct.Struct("<I")
"""Comes before each message on the pipe between a child and its parent."""

_PR_SET_PDEATHSIG: Final = 1
_PR_SET_NAME: Final = 15
_PR_SET_TIMERSLACK: Final = 29
_PR_SET_CHILD_SUBREAPER: Final = 36
_TIMER_SLACK_NS: Final = 1_000_000
_LIBC: Final = ctypes.CDLL(None)


def die_with(parent: int) -> None:
    """Have the kernel kill this process when its parent ends, or end now if it has."""
    _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def dying_with_parent() -> Callable[[], None]:
    """A `preexec_fn` that has the kernel kill the child when this process ends."""
    parent = os.getpid()
    return lambda: die_with(parent)


def adopt_orphans() -> None:
    """Become the parent of any descendant whose own parent ends."""
    _LIBC.prctl(_PR_SET_CHILD_SUBREAPER, 1)


def name_process(name: str) -> None:
    """As `ps -o comm` and `top` show it."""
    _LIBC.prctl(_PR_SET_NAME, name.encode())


def allow_timer_slack() -> None:
    """Let timers be a millisecond late. While storage is awake, Go naps for 20 us at a time."""
    _LIBC.prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(_TIMER_SLACK_NS))

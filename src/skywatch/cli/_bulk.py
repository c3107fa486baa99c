"""What the commands that write large files have in common."""

import contextlib
import ctypes
import signal
import sys
import threading
from collections.abc import Iterator

import pyarrow as pa

_MALLOC = {-1: (1 << 31) - 1, -2: 64 << 20, -4: 0, -8: 1}
"""glibc's M_TRIM_THRESHOLD, M_TOP_PAD, M_MMAP_MAX and M_ARENA_MAX. Fresh pages are slow to get, so
all threads share one heap, which keeps what is freed."""


@contextlib.contextmanager
def bulk_work() -> Iterator[None]:
    """Freed memory is kept, and SIGTERM unwinds as Ctrl-C does, which deletes unfinished files."""
    for setting, size in _MALLOC.items():
        ctypes.CDLL(None).mallopt(setting, size)
    pa.set_memory_pool(pa.system_memory_pool())
    with contextlib.ExitStack() as stack:
        if threading.current_thread() is threading.main_thread():
            for number in (signal.SIGTERM, signal.SIGHUP):
                if signal.getsignal(number) is signal.SIG_DFL:
                    signal.signal(number, lambda number, _frame: sys.exit(128 + number))
                    stack.callback(signal.signal, number, signal.SIG_DFL)
        yield

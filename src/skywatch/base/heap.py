"""glibc keeps what is freed in mid-heap, so a process would stay the size of its worst moment."""

import ctypes

_LIBC = ctypes.CDLL(None)


def give_memory_back() -> None:
    _LIBC.malloc_trim(0)

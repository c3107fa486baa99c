"""Lets a second core take a part of one thread's work. See journal/ingest-cost.md."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Final, TypeVar

_One = TypeVar("_One")
_Other = TypeVar("_Other")
_HELPER: Final = ThreadPoolExecutor(1)


def both(one: Callable[[], _One], other: Callable[[], _Other], shared: bool) -> tuple[_One, _Other]:
    """Neither may change what the other uses. They are worth being `shared` if they take long.

    It never waits for the helper to start, so a machine with no core to spare loses little.
    """
    if not shared:
        return one(), other()
    offered = _HELPER.submit(other)
    try:
        result = one()
    finally:
        others = other() if offered.cancel() else offered.result()
    return result, others

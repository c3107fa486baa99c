"""Lets reading and writing use spare cores. Arrow and compiled code both release the GIL."""

import contextlib
import os
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

_T = TypeVar("_T")


def ahead(items: Iterator[_T], count: int = 1) -> Iterator[_T]:
    """The same items, which another thread makes up to this many ahead of the one in use."""
    if len(os.sched_getaffinity(0)) == 1:  # two threads would only spoil each other's cache
        yield from items
        return
    thread = ThreadPoolExecutor(1)
    try:
        coming = deque(thread.submit(next, items, None) for _ in range(count))
        while (item := coming.popleft().result()) is not None:
            coming.append(thread.submit(next, items, None))
            yield item
    finally:
        thread.shutdown(cancel_futures=True)


@contextlib.contextmanager
def in_background(write: Callable[[_T], None], behind: int = 4) -> Iterator[Callable[[_T], None]]:
    """Another thread makes the calls, in order and at most this many behind."""
    calls: deque[Future[None]] = deque()

    def soon(item: _T) -> None:
        calls.append(thread.submit(write, item))
        if len(calls) > behind:
            calls.popleft().result()

    with ThreadPoolExecutor(1) as thread:
        yield soon
        for call in calls:
            call.result()

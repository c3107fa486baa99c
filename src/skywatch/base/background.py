"""Threads of low priority. A process could lower its own, but could never raise it again."""

import asyncio
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Final, TypeVar

_T = TypeVar("_T")
_NICENESS: Final = 10  # on top of the process's; on Linux each thread has its own
_THREADS: Final = ThreadPoolExecutor(initializer=os.nice, initargs=(_NICENESS,))


async def to_background(work: Callable[[], _T]) -> _T:
    return await asyncio.get_running_loop().run_in_executor(_THREADS, work)

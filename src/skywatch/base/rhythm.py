"""Keeps a machine's periodic chores in step, so that one wake-up serves many.

A process that has slept finds the processor's caches cold, and a storage server must wake several
threads for one message. So most of a heartbeat's cost is saved if it goes with the others.
"""

import asyncio
from typing import Final

_LEEWAY: Final = 0.1  # of a sleep


async def sleep_in_step(seconds: float, *, every_s: float = 0.0, after_s: float = 0.0) -> None:
    """Sleeps a little less or more, so that a loop soon wakes at whole multiples of its period.

    Give that as `every_s` if the loop has other sleeps. It wakes `after_s` past each multiple.
    """
    period_s, due = every_s or seconds, asyncio.get_running_loop().time() + seconds
    late_s, most_s = (due - after_s + period_s / 2) % period_s - period_s / 2, _LEEWAY * seconds
    await asyncio.sleep(seconds - min(max(late_s, -most_s), most_s))

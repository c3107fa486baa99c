"""Takes cores away from running processes, so that they compete and fall behind unevenly."""

import contextlib
import os
import time

import psutil

_MEASURING_S = 10


def halve_cores(pids, seconds):
    """Leaves them half of the cores that they were using, or one. Returns both numbers."""
    processes, cores = [*map(psutil.Process, pids)], sorted(os.sched_getaffinity(0))
    for each in processes:
        each.cpu_percent()
    time.sleep(_MEASURING_S)
    needed = sum(each.cpu_percent() for each in processes) / 100
    given = max(round(needed / 2), 1)
    _pin(processes, cores[-given:])
    time.sleep(seconds)
    _pin(processes, cores)
    return needed, given


def _pin(processes, cores):
    for thread in (thread for each in processes for thread in each.threads()):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)

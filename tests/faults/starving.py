"""Takes cores away from running processes, so that they compete and fall behind unevenly."""

import contextlib
import math
import os
import time

import psutil

from skywatch.testbed.bench.faults import MEASURING_S, ration


def halve_cores(pids, seconds):
    """Leaves them half of the cores that they were using. Returns both numbers.

    They are pinned to whole cores, and stopped for the part of one that is too much.
    """
    processes, cores = [*map(psutil.Process, pids)], sorted(os.sched_getaffinity(0))
    for each in processes:
        each.cpu_percent()
    time.sleep(MEASURING_S)
    needed = sum(each.cpu_percent() for each in processes) / 100
    whole = math.ceil(needed / 2)
    _pin(processes, cores[-whole:])
    _, given = ration(pids, 2 * min(whole / needed, 1), seconds)
    _pin(processes, cores)
    return needed, round(given, 2)


def _pin(processes, cores):
    for thread in (thread for each in processes for thread in each.threads()):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)

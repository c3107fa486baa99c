"""Whole ingest nodes on virtual time, with real sockets.

The kernel delivers a write to a local socket before that returns. So if no socket is ready, nothing
will be until the next timer, and the clock can jump there. A test of the kernel's own timers, such
as its probes and resends, must stay in real time.
"""

import asyncio
import functools
import selectors
import time
from types import SimpleNamespace
from unittest import mock

from tests.core.intake.streams import START
from tests.storage.log.virtual import VirtualLoop

_BUSY_S = 0.0005  # so that time passes while a frozen process leaves a socket ready


class _Selector(selectors.EpollSelector):
    now = 0.0

    def select(self, timeout=None):
        ready = super().select(0)
        assert ready or timeout is not None, "every task is waiting for ever"
        self.now += min(_BUSY_S, 1 if timeout is None else timeout) if ready else timeout
        return ready


class _Loop(VirtualLoop):
    def __init__(self, seed):
        super().__init__(seed)
        self._clock = self._selector = _Selector()


def run(main, seed=0):
    with asyncio.Runner(loop_factory=lambda: _Loop(seed)) as runner:
        loop = runner.get_loop()
        clocks = SimpleNamespace(CLOCK_BOOTTIME=None, clock_gettime=lambda _: 1000 + loop.time())
        with mock.patch("skywatch.cluster.clock.time", clocks):
            return runner.run(main)


def virtual(test):
    @functools.wraps(test)
    def on_virtual_time(*arguments, **named):
        run(test(*arguments, **named))

    return on_virtual_time


def now():
    """Returns Unix time, on either kind of loop."""
    loop = asyncio.get_running_loop()
    return START + loop.time() if isinstance(loop, _Loop) else time.time()


def freeze(seconds):
    """Stops the node together with the test, as `time.sleep` would."""
    asyncio.get_running_loop()._clock.now += seconds

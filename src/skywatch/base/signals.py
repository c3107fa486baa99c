"""Running a command that lasts until it is told to stop."""

import asyncio
import contextlib
import signal
from collections.abc import Coroutine
from typing import Any

from skywatch.base.errors import SkywatchError


def run_until_signalled(work: Coroutine[Any, Any, None]) -> None:
    """SIGINT, SIGTERM or SIGHUP cancels the work, once. That takes effect only where it waits."""

    async def main() -> None:
        task, loop = asyncio.create_task(work), asyncio.get_running_loop()
        under_nohup = signal.getsignal(signal.SIGHUP) is signal.SIG_IGN
        for number in (signal.SIGINT, signal.SIGTERM, *([] if under_nohup else [signal.SIGHUP])):
            loop.add_signal_handler(number, lambda: task.cancelling() or task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await task

    try:
        asyncio.run(main())
    except* SkywatchError as errors:
        raise errors.exceptions[0] from None

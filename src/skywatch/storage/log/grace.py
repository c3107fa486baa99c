"""Keeps two nodes from deposing each other for ever over one piece of work.

From outside, a writer that is busy looks like one that is hung, so the first is replaced at once.
But a node that was itself deposed at work knows that the work is long, and its successor will meet
the same input. So it leaves that one alone for a while, or until the log grows. The while doubles
each time and has no ceiling, so any work that ends is committed in the end.
"""

import asyncio
from contextlib import aclosing, suppress
from typing import Final

from skywatch.storage.log.log import Log
from skywatch.storage.log.reader import Trimmed

LEAST_S: Final = 2.0


class Grace:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._last, self._lasts_s, self._was_mute = -1, 0.0, False
        self._waiting: asyncio.Task[None] | None = None

    @property
    def is_given(self) -> bool:
        return bool(self._waiting and not self._waiting.done())

    @property
    def excuses_silence(self) -> bool:
        """Only if the work silenced this node too. Otherwise a silent successor is dead."""
        return self._was_mute and self.is_given

    def note_deposed(self, last: int, working_s: float, *, was_mute: bool) -> None:
        """`last` is the log's last entry. A silence may be a freeze, so its length is not used."""
        before_s = self._lasts_s if last == self._last else 0.0
        self._last, self._was_mute = last, was_mute
        self._lasts_s = max(LEAST_S, 2 * before_s, 0.0 if was_mute else 2 * working_s)
        if not (was_mute or working_s):
            self.forget()

    def forget(self) -> None:
        """The work is done, or was never there."""
        self._lasts_s = 0.0

    def begin(self) -> None:
        """As the node stands by. It must `end` it."""
        if self._lasts_s:
            self._waiting = asyncio.create_task(self._wait())

    def end(self) -> None:
        if self._waiting:
            self._waiting.cancel()
        self._waiting = None

    async def _wait(self) -> None:
        with suppress(TimeoutError, Trimmed):
            async with (
                asyncio.timeout(self._lasts_s),
                aclosing(self._log.follow(self._last + 1)) as entries,
            ):
                await anext(entries)

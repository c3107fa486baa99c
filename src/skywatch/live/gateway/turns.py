"""Streams that are behind take turns, so that live ones and new connections come first."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Final

_LIVE_TURNS: Final = 7
"""For each that catches up, while live streams have more to send. A new stream needs one."""


class Turns:
    """One in each turn of the event loop, and as many for an operator as for any other."""

    def __init__(self) -> None:
        self.is_live_busy = False  # a live stream sets this each time that it has more to send
        self._waiting: dict[str, deque[Callable[[], None]]] = {}  # by operator, the next first
        self._passed = 0

    def ask(self, operator: str, give: Callable[[], None]) -> None:
        if not self._waiting:
            self._schedule()
        self._waiting.setdefault(operator, deque()).append(give)

    def _schedule(self) -> None:
        asyncio.get_running_loop().call_soon(self._give_one)

    def _give_one(self) -> None:
        self._passed = self._passed + 1 if self.is_live_busy and self._passed < _LIVE_TURNS else 0
        self.is_live_busy = False
        if not self._passed:
            own = self._waiting.pop(operator := next(iter(self._waiting)))
            own.popleft()()
            if own:
                self._waiting[operator] = own
        if self._waiting:
            self._schedule()

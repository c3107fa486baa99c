"""The order in which nodes load their code, when many start together on few cores.

Loading takes a node a second or two of CPU. If all did so at once, none would be up until all were.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable
from typing import Final

from skywatch.cluster.config import Layout, NodeSpec, Role
from skywatch.cluster.right_of_way import RightOfWay

LONGEST_TURN_S: Final = 3.0
LONGEST_DEFERRAL_S: Final = 30.0
"""After a machine starts, for this long, only urgent nodes load while verdicts are late."""
_LOOK_S: Final = 0.2

_URGENT: Final = (
    Role.STORAGE,
    Role.KEEPER,
    Role.INGEST,
    Role.SCORER,
    Role.GATEWAY,
    Role.DISPATCHER,
    Role.CALIBRATOR,
)


def rank_of(layout: Layout, node: NodeSpec) -> int:
    """Those that verdicts and alerts need come first, and standbys last.

    A standby scorer is not put off, though: until it has caught up, nobody can relieve its writer.
    """
    if node != layout.group(node.role, node.index)[0]:
        return len(_URGENT) + (-1 if node.role is Role.SCORER else 1)
    return _URGENT.index(node.role) if node.role in _URGENT else len(_URGENT)


def is_urgent(rank: int) -> bool:
    return rank < len(_URGENT)


class Turns:
    def __init__(self, cores: int, way: RightOfWay) -> None:
        self._cores, self._way = cores, way
        self._waiting: dict[asyncio.Event, int] = {}
        self._loading: set[asyncio.Event] = set()
        self._first_asked = math.inf
        self._looking: asyncio.Handle | None = None

    @contextlib.asynccontextmanager
    async def take(self, rank: int, go: asyncio.Event) -> AsyncIterator[Callable[[], None]]:
        """Wait for a core, or until another sets `go`. Gives a function that frees the core."""

        def end() -> None:
            self._waiting.pop(go, None)
            self._loading.discard(go)
            self._admit()

        loop = asyncio.get_running_loop()
        self._waiting[go], self._first_asked = rank, min(self._first_asked, loop.time())
        loop.call_soon(self._admit)  # once all that start together have asked
        with contextlib.ExitStack() as stack:
            stack.callback(end)
            await go.wait()
            stack.callback(loop.call_later(LONGEST_TURN_S, end).cancel)
            yield end

    def _admit(self) -> None:
        loop = asyncio.get_running_loop()
        if self._looking:
            self._looking.cancel()
        deferring = loop.time() < self._first_asked + LONGEST_DEFERRAL_S
        while self._waiting and len(self._loading) < self._cores:
            go = min(self._waiting, key=self._waiting.__getitem__)
            if deferring and not is_urgent(self._waiting[go]) and self._way.is_claimed():
                self._looking = loop.call_later(_LOOK_S, self._admit)
                return
            del self._waiting[go]
            self._loading.add(go)
            go.set()

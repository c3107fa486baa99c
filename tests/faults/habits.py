"""Feeders that are less attentive than the simulator's, as real ones are."""

import random
import selectors
import time
from enum import StrEnum
from typing import NamedTuple

from skywatch.testbed.simulator.links import resolve
from skywatch.testbed.simulator.live import Route
from tests.faults.tracing import TracedLinks


class Feeding(StrEnum):
    PROMPT = "prompt"  # as readsb: it notices a close at once, and dials its other address
    DEAF = "deaf"  # never reads, so it learns of a close only when a write fails
    SLOW = "slow"  # waits 1 to 5 s before it dials again
    LOYAL = "loyal"  # knows only the first address
    MIXED = "mixed"  # a quarter of each

    def of(self, receiver):
        return [*Feeding][receiver % 4] if self is Feeding.MIXED else self


class Crowd(NamedTuple):
    feeding: Feeding = Feeding.PROMPT
    route: Route = Route.ONCE
    uneven: bool = False  # a receiver's two connections differ; see uneven.py


class HabitualLinks(TracedLinks):
    def __init__(self, feeding, moved, listed, uuids, addresses, spare=1):
        """`moved` is a file that lists other addresses, once machines have changed.

        They are tried from the same place on as these were, among those first `listed`.
        """
        super().__init__(uuids, addresses, spare)
        self._feeding, self._moved, self._rng = feeding, moved, random.Random(0)
        self._first = listed.index(addresses[0]) if addresses else 0  # none while it compiles

    def _dial(self, link):
        if self._moved.exists():
            moved = self._moved.read_text().split()
            moved = moved[self._first :] + moved[: self._first]
            self._addresses = [*map(resolve, moved)]
        super()._dial(link)

    def _known_to(self, link):
        return [0] if self._feeding.of(link.receiver) is Feeding.LOYAL else super()._known_to(link)

    def _opened(self, link):
        super()._opened(link)
        if link.sock and self._feeding.of(link.receiver) is Feeding.DEAF:
            self._selector.unregister(link.sock)

    def _fail(self, link):
        was_connected = link.number >= 0
        super()._fail(link)
        if was_connected and self._feeding.of(link.receiver) is Feeding.SLOW:
            link.due = time.time() + self._rng.uniform(1, 5)

    def _close(self, link):
        if link.sock and link.sock not in self._selector.get_map():
            self._selector.register(link.sock, selectors.EVENT_READ)  # which `Links` undoes
        super()._close(link)

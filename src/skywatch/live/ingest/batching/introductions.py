"""Ingest nodes tell each other their feeders' floors, since any feeder may move to any of them."""

import asyncio
import itertools
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.core.intake.floors import FLOOR
from skywatch.core.intake.intake import Intake
from skywatch.live.ingest.batching.feeds import Feeds
from skywatch.storage.log import Bus

GROUPS: Final = 15
"""Each second one in so many feeds is told of."""

_FORMAT: Final = "floors/1"
_SUBJECT: Final = "floors"


class _Told(NamedTuple):
    receivers: Array
    floors: Array


class Introductions:
    def __init__(self, intake: Intake, feeds: Feeds) -> None:
        self._intake, self._feeds = intake, feeds
        self._floors: Array = np.zeros(0, FLOOR)  # the newest, by receiver

    def introduce(self, feed: int, receiver: int) -> None:
        if receiver < len(self._floors):
            self._intake.recall(feed, self._floors[receiver])

    async def exchange(self, bus: Bus) -> None:
        """Runs until it is cancelled."""
        async with bus.subscribe(_SUBJECT) as inbox:
            for group in itertools.cycle(range(GROUPS)):
                await asyncio.sleep(1.0)
                for message in inbox.drain():
                    self._hear(*unpack(_FORMAT, message.data, _Told))
                feeds, receivers = self._feeds.all_open()
                if (due := receivers % GROUPS == group).any():
                    told = _Told(receivers[due], self._intake.floors(feeds[due]))
                    await bus.publish(_SUBJECT, pack(_FORMAT, told))

    def _hear(self, receivers: Array, floors: Array) -> None:
        if (more := receivers.max() + 1 - len(self._floors)) > 0:
            self._floors = np.append(self._floors, np.zeros(more, FLOOR))
        newer = floors["seen"] > self._floors["seen"][receivers]
        self._floors[receivers[newer]] = floors[newer]

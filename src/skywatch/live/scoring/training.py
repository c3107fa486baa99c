"""Carries each tick's training samples from the scorers to the teachers. Any may be lost."""

from collections.abc import Iterator
from typing import Final

import msgspec
import numpy as np

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.cluster.logs import Shard
from skywatch.core.engine.listening import SPAN
from skywatch.core.engine.samples import Training, no_training
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.storage.log import Bus, Inbox
from skywatch.storage.log.bus import MESSAGE_BYTES

FOR_CALIBRATOR: Final = "training.calibrator"
FOR_LEARNER: Final = "training.learner"
STALE_S: Final = 2.0
"""Samples this far behind the newest are dropped: a shard has a backlog, or the teacher has."""

_FORMAT: Final = f"training/{ENGINE_VERSION}"


class _Note(msgspec.Struct, frozen=True, array_like=True):
    now: float
    sites: int  # in the model that the scorer used
    training: Training
    spans: Array | None


class Sender:
    def __init__(self, bus: Bus, shard: Shard) -> None:
        self._bus, self._shard = bus, shard
        self._second = 0

    async def send(self, now: float, sites: int, training: Training, spans: Array) -> None:
        # Every shard knows who was listening, so they take turns to say it, one each second.
        told, self._second = self._second, int(now)
        our_turn = self._second != told and self._second % self._shard.count == self._shard.index
        slow = no_training()._replace(tallies=training.tallies)
        for subject, part in ((FOR_CALIBRATOR, training), (FOR_LEARNER, slow)):
            note = pack(_FORMAT, _Note(now, sites, part, spans if our_turn else None))
            if len(note) <= MESSAGE_BYTES:
                await self._bus.publish(subject, note)


class Receiver:
    def __init__(self, inbox: Inbox) -> None:
        self._inbox = inbox
        self._spans: Array = np.zeros(0, SPAN)
        self.now = 0.0  # the furthest that any shard has got

    def drain(self, sites: int) -> list[tuple[Training, Array]]:
        """What has come, with who was listening, for a teacher that knows this many sites."""
        notes = list(self._notes())
        self.now = max([self.now, *(note.now for note in notes)])
        fresh = [note for note in notes if note.now > self.now - STALE_S and note.sites <= sites]
        self._spans = next((n.spans for n in fresh[::-1] if n.spans is not None), self._spans)
        if len(self._spans) != sites:
            self._spans = np.append(self._spans, np.zeros(sites, SPAN))[:sites]
        return [(note.training, self._spans) for note in fresh]

    def _notes(self) -> Iterator[_Note]:
        for message in self._inbox.drain():
            try:
                yield unpack(_FORMAT, message.data, _Note)
            except FormatError:
                continue  # from another release, during an upgrade

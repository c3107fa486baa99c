"""Carries training samples from the scorers to the teachers, once a second. Any may be lost.

A teacher needs samples in order of time, and shards may be far apart. So it goes only as far as
half of the shards have got, and keeps the samples of those that are ahead until then. It thus
learns from half of the aircraft or more, whichever shards are late, and the others cannot stop it.
"""

import heapq
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Final, NamedTuple

import msgspec
import numpy as np
import zstandard

from skywatch.base import edition
from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.cluster.logs import Shard
from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.samples import Training, joined, no_training
from skywatch.core.learning.regions.division import Division, division_of
from skywatch.core.model.sites import Sites
from skywatch.formats.samples import PackedTraining, bytes_in
from skywatch.storage.log import Bus, Inbox
from skywatch.storage.log.bus import BULK, MESSAGE_BYTES

FOR_CALIBRATOR: Final = "training.calibrator"
FOR_LEARNER: Final = "training.learner"
STALE_S: Final = 2.5
"""Samples this far behind those that a teacher has had are dropped: their shard has a backlog."""
BEHIND_S: Final = 8.0
"""A teacher that is this far behind the shards skips ahead. A shard that is this far behind the
clock sends the learner nothing: cells can wait, but verdicts need clocks of their own time."""
HELD_BYTES: Final = 256 << 20
"""Of samples from shards that are ahead. Further ones are dropped."""

_FORMAT: Final = "training/6"  # from edition 3, where the bytes cost more than packing them does
_PLAIN_FORMAT: Final = "training/5"
_LONG_AGO_S: Final = 255  # longer than any tally is kept
_STEP_S: Final = 0.25
_CAUGHT_UP_S: Final = 0.15  # behind the clock


class _Note(msgspec.Struct, frozen=True, array_like=True):
    now: float
    shard: Shard
    sites: int  # in the model that the scorer used
    training: Training
    spans: bytes  # empty unless it is this shard's turn


class _PackedNote(msgspec.Struct, frozen=True, array_like=True):
    now: float
    shard: Shard
    sites: int
    training: PackedTraining
    spans: bytes


class _Held(NamedTuple):
    now: float
    arrival: int  # breaks ties
    size: int
    note: _Note


def _second_of(now: float) -> int:
    return int(now + 0.01)


def _is_empty(training: Training) -> bool:
    tables = training.prompt.messages, training.tallies, training.copies, training.sightings
    return not any(map(len, tables))


class Sender:
    """Holds samples until the second ends, since that is when the calibrator uses them.

    The end of a backlog goes at once, to be learned from in the same round as the rest of it.
    """

    def __init__(self, bus: Bus, shard: Shard, clock: Callable[[], float]) -> None:
        self._bus, self._shard, self._clock = bus, shard, clock
        self._second, self._catching_up = 0, False
        self._held: list[Training] = []

    async def send(self, now: float, sites: Sites, training: Training, spans: Array) -> None:
        """Call this for every tick, even a skipped one, since teachers wait to hear of it."""
        self._held.append(training)
        told, self._second = self._second, _second_of(now)
        lag_s = self._clock() - now
        caught_up = self._catching_up and lag_s < _CAUGHT_UP_S
        self._catching_up = lag_s > STALE_S or (self._catching_up and not caught_up)
        if self._second == told and not caught_up:
            return
        held, self._held = self._held, []  # first, so that an error leaves nothing behind
        training = joined(held)
        if _is_empty(training) and self._shard.count <= 2:  # then no shard waits for another
            return
        # Every shard knows who was listening, so they take turns to say it.
        is_ours = self._second % self._shard.count == self._shard.index
        listening = pack_spans(spans, now) if is_ours else b""
        division = division_in_force(sites)
        for index, region in enumerate(division.regions):
            for teacher, part in _parts(region.share_of(training), lag_s):
                note = _Note(now, self._shard, len(sites.ids), part, listening)
                data = _packed(note, is_far=self._bus.round_trip_s > 0)
                if len(data) <= MESSAGE_BYTES:
                    await self._bus.publish(subject_of(teacher, division.drawing, index), data)
            training = training._replace(sightings=training.sightings[:0])  # any one passes them on


def division_in_force(sites: Sites) -> Division:
    """Until an upgrade is finished, there may be nodes that know of no regions."""
    return division_of(sites) if edition.in_force >= 3 else Division.whole(len(sites.ids))


def subject_of(teacher: str, drawing: int, region: int) -> str:
    return f"{teacher}.{region}{BULK}" if drawing else teacher


def _parts(training: Training, lag_s: float) -> Iterator[tuple[str, Training]]:
    """A backlog's copies go apart, or they could make the samples too large to send."""
    copies = training.copies[: MESSAGE_BYTES // 2 // training.copies.itemsize]
    if len(copies):
        yield FOR_CALIBRATOR, no_training()._replace(copies=copies)
    yield FOR_CALIBRATOR, training._replace(copies=copies[:0])
    if lag_s <= BEHIND_S:
        yield FOR_LEARNER, no_training()._replace(tallies=training.tallies)


def _packed(note: _Note, *, is_far: bool) -> bytes:
    if not is_far or edition.in_force < 3:
        return pack(_PLAIN_FORMAT, note)
    packed = PackedTraining.of(note.training)
    return pack(_FORMAT, _PackedNote(note.now, note.shard, note.sites, packed, note.spans))


def _unpacked(data: bytes) -> _Note:
    if data.startswith(_PLAIN_FORMAT.encode()):
        return unpack(_PLAIN_FORMAT, data, _Note)
    note = unpack(_FORMAT, data, _PackedNote)
    return _Note(note.now, note.shard, note.sites, note.training.unpacked(), note.spans)


class Receiver:
    def __init__(self, inbox: Inbox) -> None:
        self._inbox = inbox
        self._spans: Array = np.zeros(0, SPAN)
        self._first: list[bytes] = []
        self._generation = -1
        self._reached: list[int] = []  # the last second that each of its shards has told of
        self._held: list[_Held] = []  # a heap
        self._held_bytes = self._arrivals = 0
        self.now = 0.0  # of the newest samples that have fallen due

    async def wait(self) -> None:
        """Until there is something to drain."""
        self._first.append((await anext(self._inbox)).data)

    def drain(self, sites: int, one_in: int = 1) -> list[tuple[Training, Array]]:
        """What is due, with who was listening, for a teacher that knows this many sites.

        Only `one_in` so many seconds is given, counted back from the newest.
        """
        first, self._first = self._first, []
        for data in first + [message.data for message in self._inbox.drain()]:
            with suppress(FormatError):  # from another release
                note = _unpacked(data)
                self._hold(note, max(len(data), bytes_in(note.training)))
        due, before = [*self._due()], self.now
        self.now = max([before, *(note.now for note in due if not _is_empty(note.training))])
        oldest = max(before - STALE_S, self.now - BEHIND_S)
        fresh = [note for note in due if note.now > oldest and note.sites <= sites]
        if told := [note for note in fresh if note.spans]:
            self._spans = unpack_spans(told[-1].spans, told[-1].now)
        if len(self._spans) != sites:
            self._spans = np.append(self._spans, np.zeros(sites, SPAN))[:sites]
        kept = (n for n in fresh if (_second_of(self.now) - _second_of(n.now)) % one_in == 0)
        return [(note.training, self._spans) for note in kept if not _is_empty(note.training)]

    def _hold(self, note: _Note, size: int) -> None:
        shard = note.shard
        if shard.generation > self._generation:
            self._generation, self._reached = shard.generation, [0] * shard.count
        if shard.generation == self._generation:
            self._reached[shard.index] = max(self._reached[shard.index], _second_of(note.now))
        if self._held_bytes + size <= HELD_BYTES or note.now < self._due_second() + STALE_S:
            self._held_bytes, self._arrivals = self._held_bytes + size, self._arrivals + 1
            heapq.heappush(self._held, _Held(note.now, self._arrivals, size, note))

    def _due_second(self) -> int:
        """The last that at least half of the shards have reached."""
        return sorted(self._reached)[len(self._reached) // 2]

    def _due(self) -> Iterator[_Note]:
        while self._held and _second_of(self._held[0].now) <= self._due_second():
            held = heapq.heappop(self._held)
            self._held_bytes -= held.size
            yield held.note


def pack_spans(spans: Array, now: float) -> bytes:
    """The age of each end in one byte, rounded inwards. Most are alike, so they compress well."""
    began = int(now) - np.ceil(spans["since"])
    ended = np.ceil((now - spans["through"]) / _STEP_S)
    return zstandard.compress(np.clip([began, ended], 0, _LONG_AGO_S).astype(np.uint8).data, 1)


def unpack_spans(data: bytes, now: float) -> Array:
    """A span that began long ago is given as beginning at 0, and one that ended so as none."""
    began, ended = np.frombuffer(zstandard.decompress(data), np.uint8).reshape(2, -1).astype(float)
    spans = np.zeros(len(began), SPAN)
    spans["since"] = np.where(began < _LONG_AGO_S, int(now) - began, 0.0)
    spans["through"] = np.where(ended < _LONG_AGO_S, now - ended * _STEP_S, -1.0)
    return spans

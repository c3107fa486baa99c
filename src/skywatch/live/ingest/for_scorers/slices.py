"""Gets each scorer its own shard's slice of a reception log, and an idle log's watermark.

Scorers ask the log's writer for their slices from some entry on. One that is behind gets more in
each answer, so lateness never makes more traffic. They read the log itself only where that is
local and has few shards, or while its writer does not answer, and so adds nothing to it.
"""

import asyncio
import math
from collections import OrderedDict
from collections.abc import AsyncGenerator
from contextlib import AbstractAsyncContextManager, aclosing, suppress
from typing import Final

import msgspec

from skywatch.cluster.logs import reception_log
from skywatch.core.intake.records import TICK_S
from skywatch.formats.receptions import decode_header, slice_of
from skywatch.storage.log import Bus, Entry, Inbox, Message, Store, Trimmed
from skywatch.storage.log.bus import MESSAGE_BYTES
from skywatch.storage.log.hedging import abandon

ANSWER_BYTES: Final = 128 << 10
"""Every scorer may have an answer on its way at once, and heartbeats queue behind them all."""
LARGEST_ANSWER_BYTES: Final = 2 << 20
"""A scorer that is behind asks for up to this, if it needs to or the wait is mostly distance."""
SPEED: Final = 3.0
"""The multiple of the clock's speed at which it asks to get through the log, however slow the
answers are. A fixed size gave less than a busy log writes; see journal/scorer-waits.md."""
KEPT_ENTRIES: Final = 450
KEPT_BYTES: Final = 192 << 20
"""Older entries are read from the log, once for all the scorers that are about as far behind."""
PATIENCE_S: Final = 5.0
"""For an answer. It is long, since whole entries would add to whatever is slowing the answer."""

_MOST_WHOLE_SHARDS: Final = 3  # that each read a whole local log; journal/scorer-cost.md
_HOLD_S: Final = 2.0  # before a scorer is told that there is no new entry
_DOUBT_S: Final = 1.1  # over half of that, so that a quiet log costs one probe for each request
_PROBE_S: Final = 1.0
_PULSE_S: Final = 0.25
_SILENT_S: Final = 1.0
_LONGEST_ANSWER_S: Final = 1.8  # or the pulses behind it would be missed
_MOST_LEFT: Final = 5
_READ_ENTRIES: Final = 25
_WATERMARKS: Final = "watermarks"


class Watermark(msgspec.Struct, frozen=True, array_like=True):
    """A node has had nothing to record from entry `last` of its log until `through`."""

    ingest: int
    last: int
    through: float | None  # None if it has, and waits for its log to take that in order
    machine: str = ""  # an earlier release does not say


class _Request(msgspec.Struct, frozen=True, array_like=True):
    first: int
    shard: int
    shards: int
    most_bytes: int  # with 0, it only asks whether the writer is there


class _Answer(msgspec.Struct, frozen=True, array_like=True):
    machine: str
    slices: list[bytes]
    owes_another: bool = True  # for the same entry and shard; an earlier release does not say


decode_watermark = msgspec.msgpack.Decoder(Watermark).decode


class SliceServer:
    """For the writer of a reception log, whose last entry is `last`."""

    def __init__(self, store: Store, ingest: int, machine: str, last: int) -> None:
        self._store, self._ingest, self._machine, self._last = store, ingest, machine, last
        self._entries = OrderedDict[int, bytes]()  # the least recently used first
        self._bytes = 0
        self._is_wanted = not store.has_every_log  # or else once a scorer has asked
        self._grown = asyncio.Event()
        self._reading = asyncio.Lock()
        self._owed: list[tuple[int, int]] = []  # the entry and shard of each request that waits

    def add(self, number: int, payload: bytes) -> None:
        """Call it once the entry is committed."""
        self._last = number
        if self._is_wanted:
            self._keep(number, payload)
        self._grown.set()
        self._grown.clear()

    async def publish_watermark(self, through: float | None) -> None:
        """In place of an empty entry. With a time, all that came before must be committed."""
        watermark = Watermark(self._ingest, self._last, through, self._machine)
        await self._store.bus.publish(_WATERMARKS, msgspec.msgpack.encode(watermark))

    async def serve(self) -> None:
        async with (
            self._store.bus.subscribe(_subject(self._ingest)) as requests,
            asyncio.TaskGroup() as answers,
        ):
            answers.create_task(self._pulse())
            async for request in requests:
                self._is_wanted = True
                answers.create_task(self._answer(request))

    async def _pulse(self) -> None:
        """It goes nowhere, unless a scorer doubts that this node is alive."""
        while True:
            await asyncio.sleep(_PULSE_S)
            if self._is_wanted:
                await self._store.bus.publish(_pulse_of(self._ingest), b"")

    async def _answer(self, message: Message) -> None:
        request = msgspec.msgpack.decode(message.data, type=_Request)
        first, shard, shards, most_bytes = msgspec.structs.astuple(request)
        self._owed.append((first, shard))
        try:
            async with asyncio.timeout(_HOLD_S):
                while most_bytes and self._last < first:
                    await self._grown.wait()
                if most_bytes:
                    await self._load(first)
        except Trimmed:
            return  # the scorer will find that out from the log
        except TimeoutError:
            pass
        finally:
            self._owed.remove((first, shard))
        slices: list[bytes] = []
        size = 0
        while size < most_bytes and (number := first + len(slices)) in self._entries:
            self._entries.move_to_end(number)
            slices.append(slice_of(self._entries[number], shard, shards))
            size += len(slices[-1])
        if size > MESSAGE_BYTES - ANSWER_BYTES:
            return  # nor can the bus carry an entry that large
        answer = _Answer(self._machine, slices, (first, shard) in self._owed)
        await self._store.bus.publish(message.reply, msgspec.msgpack.encode(answer))

    async def _load(self, first: int) -> None:
        if first in self._entries:
            return
        async with self._reading:
            if first not in self._entries:
                log = await self._store.log(reception_log(self._ingest))
                entries = log.read(first, min(first + _READ_ENTRIES - 1, self._last))
                async with aclosing(entries):
                    async for entry in entries:
                        self._keep(entry.number, entry.data)

    def _keep(self, number: int, payload: bytes) -> None:
        self._bytes += len(payload) - len(self._entries.pop(number, b""))
        self._entries[number] = payload
        while self._bytes > KEPT_BYTES or len(self._entries) > KEPT_ENTRIES:
            self._bytes -= len(self._entries.popitem(last=False)[1])


def subscribe_to_watermarks(bus: Bus) -> AbstractAsyncContextManager[Inbox]:
    return bus.subscribe(_WATERMARKS)


async def follow_slices(
    store: Store, ingest: int, first: int, shard: int, shards: int
) -> AsyncGenerator[Entry, None]:
    """Like the log's `follow`, but an entry's data may decode only for this shard."""
    log, machine = await store.log(reception_log(ingest)), ""
    now = asyncio.get_running_loop().time
    answered_at, wanted_bytes = -math.inf, ANSWER_BYTES

    def reads_whole() -> bool:
        return store.has_every_log and shards <= _MOST_WHOLE_SHARDS

    async def ask(most_bytes: int) -> _Answer | None:
        nonlocal machine, answered_at
        if reads_whole():
            return None
        request = msgspec.msgpack.encode(_Request(first, shard, shards, most_bytes))
        try:
            data = await store.bus.request(
                _subject(ingest), request, PATIENCE_S, at=machine, insist=True
            )
        except TimeoutError:
            return None
        answer = msgspec.msgpack.decode(data, type=_Answer)
        machine, answered_at = answer.machine, now()
        return answer

    async def left_behind() -> _Answer | None:
        """The last few entries of a writer that has fallen silent. One whose answers are only slow
        still has a pulse, however late that comes. None if many are left, and no answer is due."""
        async with store.bus.subscribe(_pulse_of(ingest)) as pulses:
            with suppress(TimeoutError):
                while True:
                    await asyncio.wait_for(anext(pulses), _SILENT_S)
        if now() > answered_at + PATIENCE_S and await log.last_hint() > first + 2 * _MOST_LEFT:
            return None
        async with aclosing(log.follow(first)) as entries:
            left = [(await anext(entries)).data]
            with suppress(TimeoutError):
                async with asyncio.timeout(_PULSE_S):
                    while len(left) < _MOST_LEFT:
                        left.append((await anext(entries)).data)
        return _Answer(machine, left)

    async def fetch() -> _Answer | None:
        """A probe's answer queues behind the slices. If it comes alone, they were lost."""
        asked = [asking := asyncio.create_task(ask(wanted_bytes))]
        try:
            while not (await asyncio.wait([asking], timeout=_DOUBT_S))[0]:
                asked.append(probe := asyncio.create_task(ask(0)))
                asked.append(left := asyncio.create_task(left_behind()))
                await asyncio.wait([asking, probe, left], return_when=asyncio.FIRST_COMPLETED)
                if not left.cancel():
                    return left.result()
                if not asking.done() and (answer := probe.result()) and not answer.owes_another:
                    return None
            return asking.result()
        finally:
            abandon(asked)

    async def until_served() -> None:
        while await ask(0) is None:
            await asyncio.sleep(_HOLD_S)

    while True:
        asked_at = now()
        if (fetched := await fetch()) is not None:
            wanted_bytes = _next_size(fetched.slices, now() - asked_at, store.bus)
            for piece in fetched.slices:
                yield Entry(first, piece, epoch=0)
                first += 1
            continue
        served, wanted_bytes = asyncio.create_task(until_served()), ANSWER_BYTES
        try:
            # A writer that is only slow answers that soon, and then costs just one whole entry.
            await asyncio.wait([served], timeout=0 if reads_whole() else _PROBE_S)
            async with aclosing(log.follow(first)) as entries:
                while True:
                    yield await anext(entries)
                    first += 1
                    if served.done():
                        break
        finally:
            served.cancel()


def _next_size(slices: list[bytes], waited_s: float, bus: Bus) -> int:
    """After an answer that took this long. A thin link must still bring the next well in time."""
    if (size := sum(map(len, slices))) < ANSWER_BYTES and len(slices) < 2:  # it is not behind
        return ANSWER_BYTES
    covered_s = decode_header(slices[-1]).through - decode_header(slices[0]).since
    is_mostly_distance = waited_s < 2 * bus.round_trip_s
    growth = max(SPEED * waited_s / max(covered_s, TICK_S), 2.0 * is_mostly_distance)
    growth = min(growth, _LONGEST_ANSWER_S / max(waited_s, TICK_S))
    return min(max(int(growth * size), ANSWER_BYTES), LARGEST_ANSWER_BYTES)


def _subject(ingest: int) -> str:
    return f"slices.{ingest}"


def _pulse_of(ingest: int) -> str:
    return f"ingest.pulse.{ingest}"

"""One client's verdict stream. It pulls from the feed, so a slow client queues nothing."""

import asyncio
import math
from itertools import filterfalse
from typing import ClassVar

import msgspec

from skywatch.formats.steps import Position
from skywatch.live.gateway.backlog import Backlog, Load, Rider
from skywatch.live.gateway.events import Place, Text, event
from skywatch.live.gateway.feed import Feed, Follower, least
from skywatch.live.gateway.sheets import Sheet

_STATUS_S = 0.05  # the least time between polls' statuses
_POLL_BYTES = 256 << 10
"""A poll ends with the event that takes it past this, so that its bytes stay in the cache.

That also bounds the work of one stream's turn, so that all give signs of life after a stall."""
_FULL_LINE_S = 2.0
"""With so much still on its way, a client is slow, and one shard's backlog at a time will do."""


class VerdictStream:
    HARMLESS_S: ClassVar[float] = _STATUS_S

    def __init__(self, feed: Feed, operator: str, place: Place) -> None:
        self._feed, self._operator, self.place = feed, operator, place
        self._watermarks = feed.watermarks(place)  # of what has been sent; never changed in place
        self._guessed = feed.now() - feed.ticks_after_s(place)  # until it has them all
        self._status_due, self._delayed = -math.inf, False
        self._warning = b""  # the last status, if that said `delayed`
        self._behind_s = 0.0
        self._round = 0  # the next to send
        self._has_more = False  # to send, with no need of news or a turn
        self._rider: Rider | None = None  # while it is behind
        self._wanted: dict[int, asyncio.Future[Load]] = {}  # by shard
        self._loads: dict[int, Load] = {}  # in hand, while the next are read; the oldest first
        self._is_queued = self._has_turn = False
        self._events: list[Text] = []  # this poll's
        self._written = self._limit = 0  # bytes: so far, and by the end of this poll
        self._follower = feed.following[place] = Follower(operator, asyncio.Event())

    def close(self) -> None:
        del self._feed.following[self.place]
        self._alight()

    def poll(self, behind_s: float) -> list[Text]:
        """Whole events: all that is new, up to a limit, and a status if one is due.

        They will wait `behind_s` on their way. Raises `Trimmed` if the log no longer holds what
        comes next.
        """
        feed, place = self._feed, self.place
        self._behind_s, self._limit = behind_s, self._written + _POLL_BYTES
        self._follower.news.clear()
        if place.since and least(self._watermarks).issued >= place.since:
            place.since = 0.0
        if self._has_turn:
            self._send_backlog()
        self._has_more = not self._send_rounds()
        if self._watermarks is feed.newest and not self._rider:
            self._follower.needs = feed.next_round
        elif not self._has_more:
            self._ask_for_the_rest()
        if self._feed.now() >= self._status_due:
            self._events.append(event(b"status", place.id(), self._status()))
        if self._watermarks[0].successors and all(each.successors for each in self._watermarks):
            self._begin_next_generation()
        if self._rider:
            self._rider.set_waiting(True)
            self._queue()
        events, self._events = self._events, []
        return events

    def stalled(self) -> bytes:
        return event(b"status", self.place.id(), self._status(in_doubt=True))

    async def pause(self) -> None:
        """Until the next poll."""
        if self._rider:
            self._rider.set_waiting(self._behind_s >= _FULL_LINE_S)
        if self._has_more:
            self._feed.turns.is_live_busy = True
            await asyncio.sleep(0)
        else:
            await self._follower.news.wait()

    def _send_rounds(self) -> bool:
        """Returns whether all that the feed has fitted."""
        feed, place = self._feed, self.place
        for at in range(max(self._round, feed.next_round - len(feed.rounds)), feed.next_round):
            sheet, generation, lasts, watermarks = feed.rounds[at]
            if generation == place.generation:
                if not self._send(sheet):
                    return False
                if (numbers := place.numbers) != lasts:
                    each = zip(numbers, lasts, watermarks, self._watermarks, strict=True)
                    watermarks = [new if got >= last else old for got, last, new, old in each]
                self._watermarks = watermarks
            self._round = at + 1
        return True

    def _send_backlog(self) -> None:
        self._has_turn = False
        self._take_loads()
        for shard, load in [*self._loads.items()]:
            if load.sheet:
                if not self._send(load.sheet):
                    return
                self._watermarks = [*self._watermarks]
                self._watermarks[shard] = load.watermark
            del self._loads[shard]

    def _take_loads(self) -> None:
        """One that follows a load that was dropped is of no use."""
        come = [shard for shard, wanted in self._wanted.items() if wanted.done()]
        for shard in filterfalse(self._loads.__contains__, come):
            load = self._wanted.pop(shard).result()
            if load.sheet and load.sheet.covers(self._operator, shard, self.place.numbers[shard]):
                self._loads[shard] = load

    def _send(self, sheet: Sheet) -> bool:
        """Returns whether all of it fitted."""
        if (room := self._limit - self._written) <= 0:
            return False
        text, is_all = sheet.events(self._operator, self.place, room, self._warning, self._written)
        if text:
            self._events.append(text)
            self._written += len(text)
            if is_all:
                self._feed.sent_after_s.append(self._feed.now() + self._behind_s - sheet.issued)
        return is_all

    def _ask_for_the_rest(self) -> None:
        """Each shard that is behind goes back to a round of the feed, or else asks its backlog."""
        feed, generation, numbers = self._feed, self.place.generation, self.place.numbers
        if generation > feed.generation:
            return
        is_behind = bool(self._wanted or self._loads)
        unasked = (shard for shard in range(len(numbers)) if shard not in self._wanted)
        for shard in sorted(unasked, key=lambda shard: self._watermarks[shard].now):
            load = self._loads.get(shard)
            after = max(numbers[shard], load.last if load else 0)
            is_sealed = (load.watermark if load else self._watermarks[shard]).successors
            last = feed.rings[shard].last if generation == feed.generation else math.inf
            at = feed.round_after(self._operator, generation, shard, after)
            if at is None and after < last and not is_sealed:
                if not is_behind or self._behind_s < _FULL_LINE_S:
                    self._ask(shard, after)
                is_behind = True
            elif self._rider:
                self._backlog(shard).excuse(self._rider)
            if at is not None and not load:
                self._round, self._has_more = min(self._round, at), True
        if not is_behind:
            self._rider = None

    def _ask(self, shard: int, after: int) -> None:
        self._rider = self._rider or Rider(self._operator, len(self._watermarks))
        self._wanted[shard] = self._backlog(shard).load(self._rider, after)
        self._wanted[shard].add_done_callback(self._queue)

    def _queue(self, *_: object) -> None:
        """For a turn, if it has any backlog in hand."""
        is_due = not self._is_queued and not self._has_turn
        if is_due and (self._loads or any(each.done() for each in self._wanted.values())):
            self._is_queued = True
            self._feed.turns.ask(self._operator, self._take_turn)

    def _take_turn(self) -> None:
        self._is_queued, self._has_turn = False, True
        self._follower.news.set()

    def _backlog(self, shard: int) -> Backlog:
        return self._feed.backlog(self.place.generation, shard)

    def _alight(self) -> None:
        if rider := self._rider:
            for shard in range(len(self._watermarks)):
                self._backlog(shard).excuse(rider)
        for wanted in self._wanted.values():
            if not wanted.cancel():
                wanted.exception()
        self._rider, self._wanted, self._loads = None, {}, {}

    def _begin_next_generation(self) -> None:
        self._alight()
        shards = self._watermarks[0].successors
        self.place.move_to(Position(self.place.generation + 1, [0] * shards))
        self._watermarks, self._round, self._has_more = [least(self._watermarks)] * shards, 0, True

    def _status(self, *, in_doubt: bool = False) -> bytes:
        """Counts from what this client has been sent, which may be less than the gateway has."""
        feed, now = self._feed, self._feed.now()
        sent = feed.heard(self._operator, self._watermarks, self._behind_s)
        lag_s = now + self._behind_s - (sent.through or self._guessed)
        self._delayed, self._status_due = sent.delayed or in_doubt, now + _STATUS_S
        status = {
            "delayed": self._delayed,
            "partial": sent.partial,
            "lag_s": round(max(lag_s, 0.0), 3),
            "stalled": in_doubt or feed.is_better_elsewhere(),
            "time": round(now, 3),
        }
        data = msgspec.json.encode(status)
        self._warning = data if self._delayed and not in_doubt else b""
        return data

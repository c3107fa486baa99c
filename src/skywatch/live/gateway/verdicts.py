"""One client's verdict stream. It pulls from the feed, so a slow client queues nothing."""

import asyncio
import math
import sys
from typing import ClassVar

import msgspec

from skywatch.base import edition
from skywatch.live.delivery.excerpts import Watermark
from skywatch.live.gateway.events import DATA_BYTES, KINDS, Begun, Place, Text, event, event_head
from skywatch.live.gateway.feed import Feed, Follower
from skywatch.live.gateway.pages import Page, Share, Tick

_STATUS_S = 0.05  # the least time between statuses, while a backlog is sent
_STATUS_BYTES = 32 << 10
_POLL_BYTES = 256 << 10
"""A poll ends with the event that takes it past this, so that its bytes stay in the cache.

That also bounds the work of one stream's turn, so that all give signs of life after a stall."""
_UNBEGUN, *_ENDED = map(Begun, range(len(KINDS) + 1))


class _Cursor:
    """How far one shard has got for this client. Of the feed's pages it holds none."""

    def __init__(self, watermark: Watermark) -> None:
        self.page: Page | None = None  # from the backlog, and being sent
        self.wanted: asyncio.Future[Page] | None = None  # from the backlog
        self.watermark = watermark  # of what has been sent
        self.successors = 0
        self.level_at = -1  # the ring's `added`, when it last had no more to give


class VerdictStream:
    HARMLESS_S: ClassVar[float] = _STATUS_S

    def __init__(self, feed: Feed, operator: str, place: Place) -> None:
        self._feed, self._operator, self.place, self._since = feed, operator, place, place.since
        self._cursors = [*map(_Cursor, feed.watermarks(place.position))]
        self._opened = feed.now()
        self._status_due, self._delayed = -math.inf, False
        self._since_status = 0  # bytes
        self._behind_s = self._arrives = 0.0
        self._shard = 0  # to send from next
        self._room = 0  # bytes, in this poll
        self._most_bytes = 0  # of one piece of a tick
        self._events: list[Text] = []  # this poll's, in parts
        self._draft: list[Text] = []  # the data of the event that is being filled
        self._draft_kind = self._draft_bytes = 0
        self._news = asyncio.Event()
        self._is_catching_up = False  # this poll sent from the backlog
        self._loop = asyncio.get_running_loop()
        self._queued_at, self._queued_s = math.inf, 0.0  # for its turn: since when, and before that
        feed.following[place] = Follower(operator, self._news)

    def close(self) -> None:
        del self._feed.following[self.place]
        for shard, cursor in enumerate(self._cursors):
            if cursor.wanted:
                self._feed.backlog(self.place.position.generation, shard).excuse(cursor)
            if cursor.wanted and not cursor.wanted.cancel():
                cursor.wanted.exception()

    def poll(self, behind_s: float) -> list[Text]:
        """Whole events: all that is new, up to a limit, and a status if one is due.

        They will wait `behind_s` on their way. Raises `Trimmed` if the log no longer holds what
        comes next.
        """
        self._behind_s, self._room, self._is_catching_up = behind_s, _POLL_BYTES, False
        self._arrives = self._feed.now() + behind_s
        # A gateway of an earlier edition refuses an id from inside one kind of a tick.
        self._most_bytes = DATA_BYTES if edition.in_force >= 3 else sys.maxsize
        self._news.clear()
        if self.place.since and self._least().issued >= self.place.since:
            self.place.since = 0.0
        self._send_pages()
        self._finish_event()
        if self._feed.now() >= self._status_due:
            self._events.append(self._status())
        if all(cursor.successors for cursor in self._cursors):
            shards, watermark = self._cursors[0].successors, self._least()
            self.place.position = self.place.position.successor(shards)
            self._cursors, self._shard = [_Cursor(watermark) for _ in range(shards)], 0
        events, self._events = self._events, []
        return events

    def stalled(self) -> bytes:
        return self._status(in_doubt=True)

    async def pause(self) -> None:
        """Until the next poll. Only one stream catches up in a turn of the event loop."""
        await (asyncio.sleep(0) if self._room <= 0 else self._news.wait())
        if self._is_catching_up:
            self._queued_at = self._loop.time()
            try:
                async with self._feed.catching_up:
                    await asyncio.sleep(0)
            finally:
                self._queued_s += self._loop.time() - self._queued_at
                self._queued_at = math.inf

    def _own_time(self) -> float:
        """It stands still while the stream waits for its turn to catch up."""
        return min(self._loop.time(), self._queued_at) - self._queued_s

    def _send_pages(self) -> None:
        """The shards take turns, a page each, until none has any more or there is no room."""
        cursors, position, level = self._cursors, self.place.position, 0
        rings = self._feed.rings if position.generation == self._feed.generation else None
        while level < len(cursors):
            shard, level = self._shard, level + 1
            cursor, ring = cursors[shard], rings and rings[shard]
            is_level = ring and cursor.level_at == ring.added
            if not is_level and (page := self._next_page(shard, cursor)):
                if page.last > position.numbers[shard]:
                    if not self._send_page(shard, page):
                        return
                    level *= bool(ring and page is ring.newest)
                cursor.watermark, cursor.successors = page.watermark, page.watermark.successors
                cursor.page, cursor.level_at = (
                    None,
                    ring.added if ring and page is ring.newest else -1,
                )
            self._shard = (shard + 1) % len(cursors)

    def _next_page(self, shard: int, cursor: _Cursor) -> Page | None:
        """While one from the backlog is sent, the next is being read."""
        if cursor.page or cursor.successors or (cursor.wanted and not cursor.wanted.done()):
            return cursor.page
        number = self.place.position.numbers[shard]
        if not cursor.wanted:
            return self._from_feed(shard, cursor, number)
        wanted, cursor.wanted = cursor.wanted, None
        cursor.page = page = wanted.result()
        if not page.watermark.successors:
            self._from_feed(shard, cursor, max(page.last, number))
        if not cursor.wanted:
            self._feed.backlog(self.place.position.generation, shard).excuse(cursor)
        return page

    def _from_feed(self, shard: int, cursor: _Cursor, number: int) -> Page | None:
        """What follows that entry. If the feed has left that behind, the backlog is asked."""
        feed, generation = self._feed, self.place.position.generation
        if generation > feed.generation:
            return None
        if generation == feed.generation:
            ring = feed.rings[shard]
            if (page := ring.after(self._operator, number)) or number >= ring.last:
                return page
        backlog = feed.backlog(generation, shard)
        cursor.wanted = backlog.page(self._operator, number, cursor, self._own_time)
        cursor.wanted.add_done_callback(lambda _: self._news.set())
        return None

    def _send_page(self, shard: int, page: Page) -> bool:
        """Returns whether all of it fitted. The place counts what is in the draft, and no more."""
        assert page.ticks is not None
        place, numbers = self.place, self.place.position.numbers
        self._is_catching_up |= page is self._cursors[shard].page
        for tick in page.ticks:
            if tick.number <= numbers[shard] or tick.issued < self._since:
                continue
            if self._room <= 0:
                return False
            if tick.number > numbers[shard] + 1:
                place.advance(shard, tick.number - 1)
            if shard not in place.begun and (whole := tick.whole(self._operator, self._most_bytes)):
                self._add(0, whole)
                numbers[shard] = tick.number
            elif not (share := tick.share(self._operator)):
                continue
            elif not self._send_pieces(shard, tick, share):
                return False
            self._feed.sent_after_s.append(self._arrives - tick.issued)
        if page.last > numbers[shard]:
            place.advance(shard, page.last)
        return True

    def _send_pieces(self, shard: int, tick: Tick, share: Share) -> bool:
        """Returns whether all of the share fitted."""
        place, begun = self.place, self.place.begun.get(shard, _UNBEGUN)
        for kind, items in share.items():
            if kind < begun.kinds:
                continue
            sent = begun.items if kind == begun.kinds else 0
            while sent < len(items):
                if self._room <= 0:
                    return False
                piece, count = tick.piece(self._operator, kind, sent, self._most_bytes)
                self._add(kind, piece)
                sent += count
                place.begun[shard] = Begun(kind, sent) if sent < len(items) else _ENDED[kind]
        place.advance(shard, tick.number)
        return True

    def _add(self, kind: int, piece: Text) -> None:
        """Many ticks share an event, until it is full or a tick has another kind to send."""
        size = len(piece) + 1
        if self._draft_kind != kind or self._draft_bytes + size > DATA_BYTES:
            self._finish_event()
        self._draft += b",", piece
        self._draft_kind, self._draft_bytes = kind, self._draft_bytes + size
        self._room -= size

    def _finish_event(self) -> None:
        """A backlog is written faster than it travels, so its statuses are spaced by bytes."""
        if not (draft := self._draft):
            return
        draft[0] = event_head(KINDS[self._draft_kind], self.place.id()) + b"["
        self._events += *draft, b"]\n\n"
        self._since_status += self._draft_bytes
        self._draft, self._draft_bytes = [], 0
        if self._delayed and self._since_status > _STATUS_BYTES:
            self._events.append(self._status())

    def _least(self) -> Watermark:
        """What holds for every shard, of what has been sent."""
        each = [cursor.watermark for cursor in self._cursors]
        return Watermark(
            min(it.now for it in each),
            min(it.issued for it in each),
            any(it.partial for it in each),
            successors=0,
            overdue=any(it.overdue for it in each),
        )

    def _status(self, *, in_doubt: bool = False) -> bytes:
        """Counts from what this client has been sent, which may be less than the gateway has."""
        feed, now = self._feed, self._feed.now()
        sent = feed.heard(self._operator, (c.watermark for c in self._cursors), self._behind_s)
        lag_s = now + self._behind_s - (sent.through or self._opened)
        self._delayed = sent.delayed or in_doubt
        self._status_due, self._since_status = now + _STATUS_S, 0
        status = {
            "delayed": self._delayed,
            "partial": sent.partial,
            "lag_s": round(max(lag_s, 0.0), 3),
            "stalled": in_doubt or feed.is_better_elsewhere(),
            "time": round(now, 3),
        }
        return event(b"status", self.place.id(), msgspec.json.encode(status))

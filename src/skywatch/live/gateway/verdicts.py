"""One client's verdict stream. It pulls from the feed, so a slow client queues nothing."""

import asyncio
import math
import sys
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec

from skywatch.base import edition
from skywatch.live.delivery.excerpts import DELAYED_S, Watermark
from skywatch.live.gateway.events import DATA_BYTES, KINDS, Begun, Place, event, pieces
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.pages import Page, Share

_STATUS_S = 0.05  # the least time between statuses, while a backlog is sent
_STATUS_BYTES = 32 << 10
_POLL_BYTES = 256 << 10
"""A poll ends with the tick that takes it past this, so that its bytes stay in the cache."""


class _Reached(NamedTuple):
    """The end of a page."""

    number: int
    watermark: Watermark


class _Cursor:
    """What one shard has for this client. It holds no other operator's rows."""

    def __init__(self, watermark: Watermark) -> None:
        self.unsent: deque[Share | _Reached] = deque()
        self.wanted: asyncio.Future[Page] | None = None  # from the backlog
        self.watermark = watermark  # of what has been sent
        self.successors = 0
        self.pages_seen = -1  # the ring's `added`, when it last had no more to give


class _Draft:
    """The event that is being filled."""

    def __init__(self) -> None:
        self.kind, self.size = 0, 0
        self._parts: list[bytes] = []

    def add(self, kind: int, piece: bytes) -> None:
        self._parts += b",", piece
        self.kind, self.size = kind, self.size + 1 + len(piece)

    def finish(self, place: Place) -> bytes:
        parts, self._parts, self.size = self._parts[1:], [], 0
        return event(KINDS[self.kind], place.id(), b"[", *parts, b"]") if parts else b""


class VerdictStream:
    def __init__(self, feed: Feed, operator: str, place: Place) -> None:
        self._feed, self._operator, self.place, self._since = feed, operator, place, place.since
        self._cursors = [*map(_Cursor, feed.watermarks(place.position))]
        self._opened = feed.now()
        self._status_due, self._delayed = -math.inf, False
        self._since_status = 0  # bytes
        self._behind_s = 0.0
        self._next_shard = 0  # to send from
        feed.following[place] = operator

    def close(self) -> None:
        del self._feed.following[self.place]
        for cursor in self._cursors:
            if cursor.wanted and not cursor.wanted.cancel():
                cursor.wanted.exception()

    def poll(self, behind_s: float) -> bytes:
        """Whole events: all that is new, up to a limit, and a status if one is due.

        They will wait `behind_s` on their way. Raises `Trimmed` if the log no longer holds what
        comes next.
        """
        self._behind_s = behind_s
        for shard, cursor in enumerate(self._cursors):
            if not cursor.unsent:
                self._refill(shard, cursor)
        if self.place.since and self._least().issued >= self.place.since:
            self.place.since = 0.0
        events = b"".join(self._among_statuses(self._events()))
        if all(cursor.successors for cursor in self._cursors):
            shards, watermark = self._cursors[0].successors, self._least()
            self.place.position = self.place.position.successor(shards)
            self._cursors = [_Cursor(watermark) for _ in range(shards)]
        return events

    def stalled(self) -> bytes:
        return self._status(in_doubt=True)

    async def pause(self) -> None:
        """Until the next poll."""
        if any(cursor.unsent for cursor in self._cursors):
            await asyncio.sleep(0)
        else:
            wanted = (cursor.wanted for cursor in self._cursors if cursor.wanted)
            news: list[asyncio.Future[Any]] = [self._feed.round_ended, *wanted]
            await asyncio.wait(news, return_when=asyncio.FIRST_COMPLETED)

    def _refill(self, shard: int, cursor: _Cursor) -> None:
        if cursor.successors or (cursor.wanted and not cursor.wanted.done()):
            return
        feed, position = self._feed, self.place.position
        number = position.numbers[shard]
        if wanted := cursor.wanted:
            cursor.wanted, page = None, wanted.result()
            number = self._take(cursor, page, number)
            if page.watermark.successors:
                return
        if position.generation > feed.generation:
            return
        if position.generation == feed.generation:
            if (ring := feed.rings[shard]).added == cursor.pages_seen:
                return
            if (pages := ring.after(self._operator, number)) is not None:
                cursor.pages_seen = ring.added
                for page in pages:
                    number = self._take(cursor, page, number)
                return
        cursor.wanted = feed.backlog(position.generation, shard).page(self._operator, number)

    def _take(self, cursor: _Cursor, page: Page, after: int) -> int:
        if page.last > after:
            assert page.shares is not None
            shares = page.shares.get(self._operator, ())
            cursor.unsent += (s for s in shares if s.number > after and s.issued >= self._since)
        cursor.unsent.append(_Reached(page.last, page.watermark))
        return max(page.last, after)

    def _events(self) -> Iterator[bytes]:
        """Many ticks share an event, until it is full or a tick has another kind to send."""
        draft = _Draft()
        arrives, room = self._feed.now() + self._behind_s, _POLL_BYTES
        for _ in self._cursors:
            shard = self._next_shard % len(self._cursors)
            cursor, self._next_shard = self._cursors[shard], shard + 1
            while cursor.unsent and (room > 0 or isinstance(cursor.unsent[0], _Reached)):
                item = cursor.unsent.popleft()
                if isinstance(item, _Reached):
                    self.place.advance(shard, item.number)
                    cursor.watermark, cursor.successors = item.watermark, item.watermark.successors
                    continue
                self._feed.sent_after_s.append(arrives - item.issued)
                yield from self._share(shard, item, draft)
                room -= sum(map(len, item.texts))
            if room <= 0:
                break
        yield draft.finish(self.place)

    def _share(self, shard: int, share: Share, draft: _Draft) -> Iterator[bytes]:
        """The place always counts all that is in the draft, and no more."""
        place = self.place
        place.advance(shard, share.number - 1)
        begun = place.begun.get(shard, Begun())
        # A gateway of an earlier edition refuses an id from inside one kind of a tick.
        most_bytes = DATA_BYTES if edition.in_force >= 3 else sys.maxsize
        for kind, text in enumerate(share.texts):
            if not text or kind < begun.kinds:
                continue
            for piece, items in pieces(text, begun.items * (kind == begun.kinds), most_bytes):
                if draft.size and (draft.kind != kind or draft.size + len(piece) > DATA_BYTES):
                    yield draft.finish(place)
                draft.add(kind, piece)
                place.begun[shard] = Begun(kind, items) if items else Begun(kind + 1)
        place.advance(shard, share.number)

    def _among_statuses(self, events: Iterator[bytes]) -> Iterator[bytes]:
        """A backlog is written faster than it travels, so its statuses are spaced by bytes."""
        for each in events:
            yield each
            self._since_status += len(each)
            if self._delayed and self._since_status > _STATUS_BYTES:
                yield self._status()
        if self._feed.now() >= self._status_due:
            yield self._status()

    def _least(self) -> Watermark:
        """What holds for every shard, of what has been sent."""
        reached = [cursor.watermark for cursor in self._cursors]
        return Watermark(
            now=min(each.now for each in reached),
            issued=min(each.issued for each in reached),
            partial=any(each.partial for each in reached),
            successors=0,
            overdue=any(each.overdue for each in reached),
        )

    def _status(self, *, in_doubt: bool = False) -> bytes:
        """Counts from what this client has been sent, which may be less than the gateway has."""
        feed, now = self._feed, self._feed.now()
        sent = self._least()
        through = sent.now
        lag_s = now + self._behind_s - (through or self._opened)
        stalled = in_doubt or feed.stalled()
        self._delayed = not through or abs(lag_s) > DELAYED_S or stalled or sent.overdue
        self._status_due, self._since_status = now + _STATUS_S, 0
        status = {
            "delayed": self._delayed,
            "partial": sent.partial or feed.absentees.may_hold_input(),
            "lag_s": round(max(lag_s, 0.0), 3),
            "stalled": in_doubt or feed.is_better_elsewhere(),
            "time": round(now, 3),
        }
        return event(b"status", self.place.id(), msgspec.json.encode(status))

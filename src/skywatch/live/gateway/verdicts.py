"""One client's verdict stream. It pulls from the feed, so a slow client queues nothing."""

import asyncio
import math
from collections.abc import Iterator
from itertools import chain, zip_longest

import msgspec

from skywatch.cluster.logs import shard_log
from skywatch.live.gateway.blocks import BLOCK_TICKS
from skywatch.live.gateway.encoding import Audience
from skywatch.live.gateway.events import HEARTBEAT_S, Place, event
from skywatch.live.gateway.feed import POLL_S, Feed, Ring
from skywatch.live.gateway.pages import Page, Share

DELAYED_S = 1.0
"""Of the 5 s, a first copy may spend 2 on its way with no clock to show it. The engine may then
hold it for 2 more."""
_BUSY_POLL_S = 0.002
_STATUS_BYTES = 32 << 10
_EVENT_BYTES = 64 << 10
"""An event ends, and so does a shard's turn, with the tick that takes it past this."""
_TURN_TICKS = 16
_READ_AHEAD_TICKS = 8
_NEAR_TICKS = 3 * BLOCK_TICKS  # a client this close behind another will find the same blocks kept


def is_delayed(feed: Feed, lag_s: float) -> bool:
    return abs(lag_s) > DELAYED_S or feed.stalled()


class _Backlog:
    """Reads one shard's log for one client, until the feed's ring or a seal is reached."""

    def __init__(self, stream: "VerdictStream", shard: int) -> None:
        self.shares: asyncio.Queue[Share] = asyncio.Queue(_READ_AHEAD_TICKS)
        self.task = asyncio.create_task(self._read(stream, shard))

    async def _read(self, stream: "VerdictStream", shard: int) -> int:
        """Returns the next generation's number of shards after a seal, else 0."""
        feed, position = stream.feed, stream.place.position
        log, number = shard_log(position.generation, shard), position.numbers[shard]
        try:
            while True:
                feed.resuming[self] = stream.audience, log, number
                shares, successors = await self._next_block(stream, log, number)
                for share in shares:
                    await self.shares.put(share)
                    number = share.number
                if successors or stream.ring(shard, number):
                    return successors
        finally:
            del feed.resuming[self]

    @staticmethod
    async def _next_block(stream: "VerdictStream", log: str, after: int) -> tuple[list[Share], int]:
        """Only the client's own shares are kept, however slowly it takes them.

        Clients tend to fall behind together, and a page costs less for all at once than for each.
        """
        pages = await stream.feed.blocks.after(log, after)
        successors = pages.pop().tick.progress.successors if pages[-1].is_seal else 0
        near = range(after - _NEAR_TICKS, after + len(pages))
        others = [who for who, at, n in stream.feed.resuming.values() if at == log and n in near]
        while any(stream.audience not in page.encoded for page in pages):
            stream.feed.backlog_encoder.encode(pages, stream.audience, others)
            await asyncio.sleep(0)
        return [page.share(stream.audience, stream.since) for page in pages], successors


class VerdictStream:
    def __init__(self, feed: Feed, audience: Audience, place: Place, since: float = 0.0) -> None:
        """Ticks that were issued before `since` are passed over."""
        self.feed, self.audience, self.place, self.since = feed, audience, place, since
        self._has_more = False
        self._backlogs: dict[int, _Backlog] = {}
        self._sealed: dict[int, int] = {}
        self._through = [
            ring.through(number) if (ring := self.ring(shard, number)) else 0.0
            for shard, number in enumerate(place.position.numbers)
        ]
        self._opened = feed.now()
        self._status_due, self._delayed = -math.inf, False
        self._since_status = 0  # bytes

    def close(self) -> None:
        self.feed.following.pop(self, None)
        for backlog in self._backlogs.values():
            backlog.task.cancel()

    def ring(self, shard: int, after: int) -> Ring | None:
        """The feed's ring, if it has or will have everything after that entry."""
        if self.place.position.generation != self.feed.generation:
            return None
        return self.feed.rings[shard] if self.feed.rings[shard].covers(after) else None

    def poll(self) -> bytes:
        """Whole events: all that is new, up to a limit, and a status if one is due.

        Raises `Trimmed` if the log no longer holds what comes next.
        """
        self._has_more = False
        events = b"".join(self._among_statuses(self._events()))
        if len(self._backlogs) < len(self._through):
            self.feed.following[self] = self.audience
        else:
            self.feed.following.pop(self, None)
        if len(self._sealed) == len(self._through):
            self.place.position = self.place.position.successor(self._sealed[0])
            self._through = [min(self._through)] * self._sealed[0]
            self._sealed.clear()
        return events

    async def pause(self) -> None:
        """Until the next poll."""
        await (asyncio.sleep(_BUSY_POLL_S) if self._has_more else self.feed.next_round())

    def _among_statuses(self, events: Iterator[bytes]) -> Iterator[bytes]:
        """A backlog is written faster than it travels, so its statuses are spaced by bytes."""
        for each in events:
            yield each
            self._since_status += len(each)
            if self._delayed and self._since_status > _STATUS_BYTES:
                self._status_due = -math.inf
                yield self._status()
        yield self._status()

    def _events(self) -> Iterator[bytes]:
        place, parts = self.place, list[bytes]()
        self.feed.encoder.encode(self._upcoming(), self.audience, self.feed.following.values())
        for shard in range(len(self._through)):
            room = _EVENT_BYTES
            for share in self._shares(shard):
                if share.verdicts and shard not in place.verdicts_sent:
                    parts.append(share.verdicts)
                if share.lost:
                    place.verdicts_sent.add(shard)
                    yield self._flush(parts)
                place.verdicts_sent.discard(shard)
                place.position.numbers[shard], self._through[shard] = share.number, share.through
                if share.lost:
                    yield event(b"lost", place.id(), share.lost)
                if (room := room - max(len(share.verdicts), _EVENT_BYTES // _TURN_TICKS)) < 0:
                    self._has_more = True
                    break
            if sum(map(len, parts)) > _EVENT_BYTES:
                yield self._flush(parts)
        yield self._flush(parts)

    def _upcoming(self) -> Iterator[Page]:
        """Of each shard in turn, so that none is left behind when not all can be encoded."""
        numbers = enumerate(self.place.position.numbers)
        runs = (ring.after(n)[: _TURN_TICKS + 1] for s, n in numbers if (ring := self.ring(s, n)))
        return filter(None, chain.from_iterable(zip_longest(*runs)))

    def _flush(self, parts: list[bytes]) -> bytes:
        if not parts:
            return b""
        data = b"[%b]" % b",".join(parts)
        parts.clear()
        return event(b"verdicts", self.place.id(), data)

    def _shares(self, shard: int) -> Iterator[Share]:
        if backlog := self._backlogs.get(shard):
            while not backlog.shares.empty():
                self._has_more = True
                yield backlog.shares.get_nowait()
            if not backlog.task.done():
                return
            if successors := self._backlogs.pop(shard).task.result():
                self._sealed[shard] = successors
        if shard in self._sealed:
            return
        number = self.place.position.numbers[shard]
        if ring := self.ring(shard, number):
            for page in ring.after(number):
                if self.audience not in page.encoded:
                    self._has_more = True
                    return
                yield page.share(self.audience, self.since)
        else:
            self._backlogs[shard] = _Backlog(self, shard)

    def _status(self) -> bytes:
        """Counts from what this client has been sent, which may be less than the gateway has."""
        now, through = self.feed.now(), min(self._through)
        lag_s = now - (through or self._opened)
        delayed = not through or is_delayed(self.feed, lag_s)
        if now < self._status_due and delayed == self._delayed:
            return b""
        self._status_due, self._delayed = now + HEARTBEAT_S - POLL_S, delayed
        self._since_status = 0
        status = {
            "delayed": delayed,
            "lag_s": round(max(lag_s, 0.0), 3),
            "stalled": self.feed.stalled(),
            "time": round(now, 3),
        }
        return event(b"status", self.place.id(), msgspec.json.encode(status))

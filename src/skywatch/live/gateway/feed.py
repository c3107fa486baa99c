"""The newest ticks of every shard, for the operators that this gateway's clients belong to.

It works in rounds: gather the shards' answers, share them out, and wake the streams.
"""

import asyncio
import contextlib
import math
from collections import Counter, deque
from collections.abc import Iterable
from typing import Final, NamedTuple

from msgspec.structs import replace

from skywatch.base.squares import EVERYWHERE
from skywatch.cluster.config import Role
from skywatch.cluster.logs import shard_log
from skywatch.cluster.node import Node
from skywatch.core.engine.outcome import Outcome, with_verdicts
from skywatch.core.intake.records import TICK_S
from skywatch.formats.steps import Position
from skywatch.history.archive.ration import Ration
from skywatch.live.delivery.excerpts import UNKNOWN, Excerpt, Part, Query, Watermark
from skywatch.live.delivery.shards import ShardReader
from skywatch.live.delivery.stages import DELIVERY
from skywatch.live.gateway.absentees import Absentees
from skywatch.live.gateway.backlog import Backlog
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.heard import Heard, Places, heard
from skywatch.live.gateway.limits import limited
from skywatch.live.gateway.pages import Page, share_out
from skywatch.storage.log import Log

LONGEST_ROUND_S: Final = 0.47
"""Each round sends a status, which is due twice a second. It outlasts the longest tick."""
STALL_S: Final = 2.0
KEEP_S: Final = 12.0
SEND_S: Final = 3.0
"""A page is sent from for this long. A client that is further behind is served from a backlog."""
LEAD_S: Final = 1.0  # gateways that do equally well can be this far apart
_GATHER_S: Final = 0.2  # from a round's first answer; a slower shard's goes into the next
_EARLY_S, _BETWEEN_QUERIES_S = 0.2, 0.15
_SKIP_S: Final = 20.0  # further behind, the feed goes to the newest tick and leaves a backlog
_WATCH_S: Final = 30.0
_FIRST_STANDS_S: Final = 10.0


class Ring:
    """Consecutive pages of one shard, ending with entry `last`."""

    def __init__(self, last: int) -> None:
        self.pages: deque[Page] = deque()
        self.last, self.added = last, 0
        self.newest: Page | None = None
        self.now = self.issued = 0.0
        self.due = 0.0  # when to ask for the next, by the event loop's clock
        self.successors = 0

    def add(self, page: Page, *, is_watched: bool) -> None:
        """Unless some operator is watched, old pages keep only their watermarks."""
        self.pages.append(page)
        self.newest, self.added = page, self.added + 1
        self.last, (self.now, self.issued) = page.last, (page.watermark.now, page.watermark.issued)
        self.successors = page.watermark.successors
        while self.pages[0].watermark.issued < self.issued - KEEP_S:
            self.pages.popleft()
        for each in reversed(self.pages):
            if each.ticks is None:
                break
            if each.watermark.issued < self.issued - SEND_S:
                each.ticks = None
                if not is_watched:
                    each.query, each.excerpt = Query(each.query.after), Excerpt(each.last)

    def after(self, operator: str, number: int) -> Page | None:
        """The page with what follows that entry, if it still holds the operator's rows.

        A client that is level or ahead gets the newest, for its time.
        """
        if number >= self.last:
            return self.newest
        for page in reversed(self.pages):
            if page.query.after <= number:
                return page if page.ticks is not None and page.covers(operator, number) else None
        return None


class Follower(NamedTuple):
    operator: str
    news: asyncio.Event  # set as each round ends


class _Summary(NamedTuple):
    """Of the rings, which every stream asks about several times a second."""

    oldest: float = 0.0  # of their `issued`
    newest: float = 0.0
    through: float = 0.0
    ticked_through: float = 0.0  # among those that have ticked

    @classmethod
    def of(cls, rings: list[Ring]) -> "_Summary":
        issued, through = [ring.issued for ring in rings], [ring.now for ring in rings]
        return cls(min(issued), max(issued), min(through), min(filter(None, through), default=0.0))


class Feed:
    def __init__(self, node: Node) -> None:
        self._node, self.now = node, node.now
        self.absentees, self._places = Absentees(node), Places()
        self.following: dict[Place, Follower] = {}  # the open verdict streams
        self._watched: dict[str, float] = {}  # operators that `recent` may be asked for, until when
        self._backlogs: dict[str, Backlog] = {}
        self.catching_up = asyncio.Lock()  # so that live streams and new connections come first
        self._far = Ration(self._neighbours)
        self._firsts: dict[str, tuple[float, asyncio.Task[int]]] = {}  # by log; when, and which
        self.elsewhere = 0.0  # the furthest `judged_through` that another gateway has told of
        self.sent_after_s: list[float] = []  # each tick's age, as a stream sent it in this round
        self.generation = 0
        self.rings: list[Ring] = []
        self._summary = _Summary()
        self._sealed: dict[int, list[Ring]] = {}  # by generation, until their ticks are old
        self._before: dict[tuple[int, int], int] = {}  # last ticks of shards sealed as it began
        self._began, self._tick_s = self.now(), node.newest_layout.tick_s
        self.round_ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def find_end(self) -> None:
        for generation, shards in reversed(list(enumerate(self._node.newest_layout.shard_counts))):
            ends = await asyncio.gather(*(self._end(generation, s) for s in range(shards)))
            if any(ends):
                break
        self._begin(Position(generation, [max(end - 1, 0) for end in ends]))  # it may be a seal
        for shard, end in enumerate(ends):
            self.backlog(generation, shard).missed = end
        if generation and min(ends) < KEEP_S / TICK_S:
            for shard in range(self._node.newest_layout.shard_counts[generation - 1]):
                self._before[generation - 1, shard] = await self._end(generation - 1, shard) - 1

    async def follow(self) -> None:
        asking: dict[Ring, asyncio.Task[Page]] = {}
        clock = asyncio.get_running_loop().time
        async with asyncio.TaskGroup() as group:
            while True:
                ends, now = clock() + LONGEST_ROUND_S, self.now()
                self._tick_s = self._node.newest_layout.tick_s
                self._watched = {name: end for name, end in self._watched.items() if end > now}
                for shard, ring in enumerate(self.rings):
                    if ring not in asking and not ring.successors:
                        asking[ring] = group.create_task(self._ask(shard))
                await asyncio.wait(
                    asking.values(), timeout=LONGEST_ROUND_S, return_when=asyncio.FIRST_COMPLETED
                )
                gather_s = min(self._tick_s / 2, _GATHER_S, ends - clock())
                await asyncio.wait(asking.values(), timeout=gather_s)
                pages = {r: asking.pop(r).result() for r in [*asking] if asking[r].done()}
                self._end_round(pages)

    def backlog(self, generation: int, shard: int) -> Backlog:
        node, log = self._node, shard_log(generation, shard)
        if log not in self._backlogs:
            reader = ShardReader(node.store, log, node.machine)
            self._backlogs[log] = Backlog(reader, node.registry, node.layout.tick_s, self._far)
        return self._backlogs[log]

    async def first(self, log: Log) -> int:
        """Its first entry, as it lately was. To ask takes whole entries from several replicas."""
        asked_at, asking = self._firsts.get(log.name, (-math.inf, None))
        if not asking or (asking.done() and self.now() > asked_at + _FIRST_STANDS_S):
            _, asking = self._firsts[log.name] = self.now(), asyncio.create_task(log.first())
        return await asyncio.shield(asking)

    async def recent(self, operator: str, seconds: float) -> list[Outcome]:
        """The operator's rows of at least the last so many seconds, in order within each shard."""
        self._watched[operator] = self.now() + _WATCH_S
        shards = (
            self._recent(ring, self.backlog(generation, shard), operator, seconds)
            for generation, rings in (self._sealed | {self.generation: self.rings}).items()
            for shard, ring in enumerate(rings)
        )
        before = (
            self.backlog(*shard).parts(operator, max(last - round(seconds / TICK_S), 0), last)
            for shard, last in self._before.items()
            if self.now() < self._began + KEEP_S
        )
        parts = (part for parts in await asyncio.gather(*before, *shards) for part in parts)
        return [_own(limited(part, self._node.registry), operator) for part in parts]

    def end(self) -> Position:
        return Position(self.generation, [ring.last for ring in self.rings])

    def watermarks(self, position: Position) -> list[Watermark]:
        """For each shard, the newest that it had surely reached there."""
        if position.generation != self.generation:
            return [UNKNOWN] * len(position.numbers)
        return [
            next((page.watermark for page in reversed(ring.pages) if page.last <= number), UNKNOWN)
            for ring, number in zip(self.rings, position.numbers, strict=True)
        ]

    def issued(self) -> float:
        """When the newest tick here was issued."""
        return self._summary.newest

    def judged_through(self) -> float:
        """The watermark of the slowest shard."""
        return self._summary.through

    def silent_s(self) -> float:
        """For how long this gateway has had nothing new from the quietest shard."""
        now = self.now()
        return max(now - self._summary.oldest, self._summary.newest - now)

    def stalled(self) -> bool:
        return self.silent_s() > STALL_S

    def outdone_by_s(self) -> float:
        return self.elsewhere - self.judged_through()

    def is_better_elsewhere(self) -> bool:
        return self.stalled() and self.outdone_by_s() > LEAD_S

    def lag_s(self) -> float:
        """How far behind the slowest shard is, among those that have ticked."""
        return self.now() - self._summary.ticked_through if self._summary.ticked_through else 0.0

    def heard(
        self, operator: str | None, sent: Iterable[Watermark] | None = None, late_s: float = 0.0
    ) -> Heard:
        """In its region, or with None anywhere. A stream gives what it has `sent` of each shard,
        and for how long that will yet be on its way."""
        sent = sent or (ring.newest.watermark if ring.newest else UNKNOWN for ring in self.rings)
        own = self._node.registry.all_operators.get(operator) if operator else None
        place = self._places.of(own) if own else EVERYWHERE
        through, delayed, partial, unlooked = heard(sent, place, self.now() + late_s)
        partial = partial or self.absentees.may_hold_input()
        return Heard(through, delayed or self.stalled(), partial, unlooked)

    def _neighbours(self) -> int:
        """The gateways of this data centre."""
        layout = self._node.newest_layout
        domains = [layout.domains[each.machine] for each in layout.with_role(Role.GATEWAY)]
        return domains.count(self._node.domain)

    def _operators(self, shard: int) -> set[str]:
        """Not those whose streams are so far behind that the page would be dropped unsent."""
        near = self.rings[shard].last - SEND_S / self._tick_s
        return self._watched.keys() | {
            operator
            for place, (operator, _) in self.following.items()
            if place.position.generation != self.generation or place.position.numbers[shard] >= near
        }

    async def _ask(self, shard: int) -> Page:
        """It asks just before a tick is due, and the writer answers once it has committed that."""
        ring, node, clock = self.rings[shard], self._node, asyncio.get_running_loop().time
        await asyncio.sleep(ring.due - clock())
        backlog, page = self.backlog(self.generation, shard), None
        while not page:  # what was asked before an outage is not what is wanted after it
            far_behind = ring.pages and self.now() - ring.issued > _SKIP_S
            operators = {} if far_behind else dict.fromkeys(self._operators(shard), ring.last)
            query, asked = Query(ring.last, operators, known=ring.issued * bool(operators)), clock()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SKIP_S):
                    page = Page(query, await backlog.reader.read(query))
        if far_behind:
            backlog.missed = page.last
        if not page.excerpt.more:
            ring.due = asked + (_BETWEEN_QUERIES_S if operators else LONGEST_ROUND_S)
            if operators and page.watermark.issued > ring.issued:
                early_s = _EARLY_S + node.store.bus.round_trip_s
                ring.due = max(ring.due, clock() + self._tick_s - early_s)
        return page

    def _end_round(self, pages: dict[Ring, Page]) -> None:
        readers = Counter(operator for operator, _ in self.following.values())
        share_out(pages.values(), self._node.registry, readers)
        for ring, page in pages.items():
            ring.add(page, is_watched=bool(self._watched))
        issued = (part.outcome.issued for page in pages.values() for part in page.excerpt.parts)
        DELIVERY.observe("gateway", [self.now() - each for each in issued])
        DELIVERY.observe("client", self.sent_after_s)
        self.sent_after_s.clear()
        since = self.now() - KEEP_S
        self._sealed = {g: r for g, r in self._sealed.items() if max(e.issued for e in r) > since}
        if all(ring.successors for ring in self.rings):
            self._sealed[self.generation] = self.rings
            self._begin(self.end().successor(self.rings[0].successors))
        self._summary = _Summary.of(self.rings)
        for _, news in self.following.values():
            news.set()
        self.round_ended.set_result(None)
        self.round_ended = asyncio.get_running_loop().create_future()

    async def _recent(
        self, ring: Ring, backlog: Backlog, operator: str, seconds: float
    ) -> list[Part]:
        since = self.now() - seconds
        pages = [page for page in ring.pages if page.watermark.issued >= since]
        if not pages:
            return []
        if len(pages) == len(ring.pages):  # the ring is too young to know where that time begins
            after = max(ring.last - round(seconds / TICK_S), 0)
        elif all(page.covers(operator, page.query.after) for page in pages):
            return [part for page in pages for part in page.excerpt.parts]
        else:
            after = pages[0].query.after
        return await backlog.parts(operator, after, pages[-1].last)

    async def _end(self, generation: int, shard: int) -> int:
        return await (await self._node.store.log(shard_log(generation, shard))).last_hint()

    def _begin(self, start: Position) -> None:
        self.generation, self.rings = start.generation, [*map(Ring, start.numbers)]


def _own(part: Part, operator: str) -> Outcome:
    outcome = with_verdicts(part.outcome, part.routes.verdicts.of(operator))
    lost, no_fix = part.routes.lost.of(operator), part.routes.no_fix.of(operator)
    tracks = outcome.tracks[part.routes.tracks.of(operator)]
    return replace(outcome, lost=outcome.lost[lost], no_fix=outcome.no_fix[no_fix], tracks=tracks)

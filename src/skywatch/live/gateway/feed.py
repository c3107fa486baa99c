"""The newest ticks of every shard, for the operators that this gateway's clients belong to.

It works in rounds: gather the shards' answers, share them out, and wake the streams.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate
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
from skywatch.live.gateway.backlog import Backlog
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.heard import Heard, Places, heard
from skywatch.live.gateway.limits import limited
from skywatch.live.gateway.sheets import Page, Sheet
from skywatch.live.gateway.turns import Turns
from skywatch.storage.log import Log

LONGEST_ROUND_S: Final = 0.47
"""Each round sends a status, which is due twice a second. It outlasts the longest tick."""
STALL_S: Final = 2.0
KEEP_S: Final = 12.0
SEND_S: Final = 3.0
"""A round is sent from for this long. A client that is further behind is served from a backlog."""
LEAD_S: Final = 1.0  # gateways that do equally well can be this far apart
_GATHER_S: Final = 0.2  # from a round's first answer; a slower shard's goes into the next
_EARLY_S, _BETWEEN_QUERIES_S = 0.2, 0.15
_SKIP_S: Final = 20.0  # further behind, the feed goes to the newest tick and leaves a backlog
_ROUND_BYTES: Final = 6 << 20  # of rows; the heap would not keep a larger sheet's memory
_MOST_ROUNDS: Final = 100
_WATCH_S: Final = 30.0
_FIRST_STANDS_S: Final = 10.0


class Ring:
    """Consecutive pages of one shard, ending with entry `last`."""

    def __init__(self, last: int) -> None:
        self.pages: deque[Page] = deque()
        self.last, self.watermark = last, UNKNOWN
        self.due = 0.0  # when to ask for the next, by the event loop's clock

    def add(self, page: Page, *, is_watched: bool) -> None:
        """Unless some operator is watched, it keeps only the watermark."""
        self.last, self.watermark = page.excerpt.last, page.excerpt.watermark
        bare = Page(Query(page.query.after), Excerpt(self.last, self.watermark))
        self.pages.append(page if is_watched else bare)
        while self.pages[0].excerpt.watermark.issued < self.watermark.issued - KEEP_S:
            self.pages.popleft()


class Round(NamedTuple):
    """What some shards answered, and where all of them then stood."""

    sheet: Sheet
    generation: int
    numbers: list[int]
    watermarks: list[Watermark]


@dataclass(slots=True)
class Follower:
    operator: str
    news: asyncio.Event  # set as each round ends
    needs: int = 0  # no round before this one


def least(shards: Sequence[Watermark]) -> Watermark:
    """What holds for all of them."""
    lacking = [runs for each in shards if each.overdue for runs in each.lacking or [EVERYWHERE]]
    now, issued = min(each.now for each in shards), min(each.issued for each in shards)
    return Watermark(now, issued, any(each.partial for each in shards), 0, bool(lacking), lacking)


class Feed:
    def __init__(self, node: Node) -> None:
        self._node, self.now = node, node.now
        self._places = Places()
        self.following: dict[Place, Follower] = {}  # the open verdict streams
        self._watched: dict[str, float] = {}  # operators that `recent` may be asked for, until when
        self._backlogs: dict[str, Backlog] = {}
        self.turns, self._far = Turns(), Ration(self._neighbours)
        self._firsts: dict[str, tuple[float, asyncio.Task[int]]] = {}  # by log; when, and which
        self.elsewhere = 0.0  # the furthest `judged_through` that another gateway has told of
        self.sent_after_s: list[float] = []  # each sheet's age, as a stream sent it in this round
        self.generation = 0
        self.rings: list[Ring] = []
        self.rounds: dict[int, Round] = {}  # by rising number
        self.next_round = 0
        self.newest = [UNKNOWN]  # each shard's watermark; never changed in place
        self._least, self._issued = UNKNOWN, 0.0  # of those; every stream asks for these often
        self._unlooked: list[Watermark] = []  # those that tell of overdue second looks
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
        if generation and min(ends) < KEEP_S / TICK_S:
            for shard in range(self._node.newest_layout.shard_counts[generation - 1]):
                self._before[generation - 1, shard] = await self._end(generation - 1, shard) - 1

    async def follow(self) -> None:
        asking: dict[int, asyncio.Task[Page]] = {}  # by shard
        clock = asyncio.get_running_loop().time
        async with asyncio.TaskGroup() as group:
            while True:
                ends, now = clock() + LONGEST_ROUND_S, self.now()
                self._tick_s = self._node.newest_layout.tick_s
                self._watched = {name: end for name, end in self._watched.items() if end > now}
                for shard, ring in enumerate(self.rings):
                    if shard not in asking and not ring.watermark.successors:
                        asking[shard] = group.create_task(self._ask(shard))
                await asyncio.wait(
                    asking.values(), timeout=LONGEST_ROUND_S, return_when=asyncio.FIRST_COMPLETED
                )
                gather_s = min(self._tick_s / 2, _GATHER_S, ends - clock())
                await asyncio.wait(asking.values(), timeout=gather_s)
                pages = {s: asking.pop(s).result() for s in [*asking] if asking[s].done()}
                self._end_round(pages)

    def backlog(self, generation: int, shard: int) -> Backlog:
        node, log = self._node, shard_log(generation, shard)
        if log not in self._backlogs:
            reader = ShardReader(node.store, log, node.machine)
            self._backlogs[log] = Backlog(
                reader, shard, node.registry, node.layout.tick_s, self._far
            )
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

    def watermarks(self, place: Place) -> list[Watermark]:
        """For each shard, the newest that it had surely reached there."""
        if place.generation != self.generation:
            return [UNKNOWN] * len(place.numbers)
        return [
            next((e.watermark for _, e in reversed(ring.pages) if e.last <= number), UNKNOWN)
            for ring, number in zip(self.rings, place.numbers, strict=True)
        ]

    def ticks_after_s(self, place: Place) -> float:
        """About how far behind it is, or 0 if that cannot be told."""
        rings = self.rings if place.generation == self.generation else []
        pairs = zip(rings, place.numbers, strict=False)
        return self._tick_s * max([0, *(ring.last - number for ring, number in pairs)])

    def round_after(self, operator: str, generation: int, shard: int, number: int) -> int | None:
        """The round with the operator's rows that follow that entry, if one is still here."""
        for at, each in self.rounds.items():
            if each.generation == generation and each.numbers[shard] > number:
                return at if each.sheet.covers(operator, shard, number) else None
        return None

    def issued(self) -> float:
        """When the newest tick here was issued."""
        return self._issued

    def judged_through(self) -> float:
        """The watermark of the slowest shard."""
        return self._least.now

    def silent_s(self) -> float:
        """For how long this gateway has had nothing new from the quietest shard."""
        now = self.now()
        return max(now - self._least.issued, self._issued - now)

    def stalled(self) -> bool:
        return self.silent_s() > STALL_S

    def outdone_by_s(self) -> float:
        return self.elsewhere - self.judged_through()

    def is_better_elsewhere(self) -> bool:
        return self.stalled() and self.outdone_by_s() > LEAD_S

    def lag_s(self) -> float:
        """How far behind the slowest shard is, among those that have ticked."""
        return max((self.now() - each.now for each in self.newest if each.now), default=0.0)

    def heard(
        self, operator: str | None, sent: list[Watermark] | None = None, late_s: float = 0.0
    ) -> Heard:
        """In its region, or with None anywhere. A stream gives what it has `sent` of each shard,
        and for how long that will yet be on its way."""
        sent = [self._least, *self._unlooked] if sent is None or sent is self.newest else sent
        own = self._node.registry.all_operators.get(operator) if operator else None
        place = self._places.of(own) if own else EVERYWHERE
        through, delayed, partial, unlooked = heard(sent, place, self.now() + late_s)
        layout = self._node.newest_layout  # an earlier release's shards do not tell of a lent log
        partial = partial or any(map(layout.takes_feeders, layout.lost))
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
            each.operator
            for place, each in self.following.items()
            if each.needs == self.next_round
            or place.generation != self.generation
            or place.numbers[shard] >= near
        }

    async def _ask(self, shard: int) -> Page:
        """It asks just before a tick is due, and the writer answers once it has committed that."""
        ring, node, clock = self.rings[shard], self._node, asyncio.get_running_loop().time
        await asyncio.sleep(ring.due - clock())
        backlog, excerpt = self.backlog(self.generation, shard), None
        issued = ring.watermark.issued
        while not excerpt:  # what was asked before an outage is not what is wanted after it
            far_behind = ring.pages and self.now() - issued > _SKIP_S
            operators = {} if far_behind else dict.fromkeys(self._operators(shard), ring.last)
            query, asked = Query(ring.last, operators, known=issued * bool(operators)), clock()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SKIP_S):
                    excerpt = await backlog.reader.read(query)
        backlog.end = excerpt.last
        if not excerpt.more:
            ring.due = asked + (_BETWEEN_QUERIES_S if operators else LONGEST_ROUND_S)
            if operators and excerpt.watermark.issued > issued:
                early_s = _EARLY_S + node.store.bus.round_trip_s
                ring.due = max(ring.due, clock() + self._tick_s - early_s)
        return Page(query, excerpt)

    def _end_round(self, pages: dict[int, Page]) -> None:
        self._drop_rounds()
        issued = (part.outcome.issued for page in pages.values() for part in page.excerpt.parts)
        DELIVERY.observe("gateway", [self.now() - each for each in issued])
        DELIVERY.observe("client", self.sent_after_s)
        self.sent_after_s.clear()
        while pages:
            sizes = accumulate((page.excerpt.size for page in pages.values()), initial=0)
            shards = [s for s, size in zip(pages, sizes, strict=False) if size < _ROUND_BYTES]
            self._add_round({shard: pages.pop(shard) for shard in shards})
        since = self.now() - KEEP_S
        for generation, rings in [*self._sealed.items()]:
            if all(ring.watermark.issued <= since for ring in rings):
                del self._sealed[generation]
        if successors := min(ring.watermark.successors for ring in self.rings):
            self._sealed[self.generation] = self.rings
            self._begin(self.end().successor(successors))
        for each in self.following.values():
            each.news.set()
        self.round_ended.set_result(None)
        self.round_ended = asyncio.get_running_loop().create_future()

    def _add_round(self, pages: dict[int, Page]) -> None:
        for shard, page in pages.items():
            self.rings[shard].add(page, is_watched=bool(self._watched))
        asked = set[str]().union(*(page.query.operators for page in pages.values()))
        readers = asked.intersection(each.operator for each in self.following.values())
        sheet, end = Sheet(pages, readers, self._node.registry), self.end()
        self._sum_up()
        self.rounds[self.next_round] = Round(sheet, end.generation, end.numbers, self.newest)
        self.next_round += 1

    def _drop_rounds(self) -> None:
        """Those that every stream has sent, and those that some shard has left behind."""
        needed = min((each.needs for each in self.following.values()), default=self.next_round)
        for at, each in [*self.rounds.items()]:
            pairs = zip(self.newest, each.watermarks, strict=False)
            is_old = any(now.issued > then.issued + SEND_S for now, then in pairs)
            if at >= max(needed, self.next_round - _MOST_ROUNDS) and not is_old:
                break
            del self.rounds[at]

    async def _recent(
        self, ring: Ring, backlog: Backlog, operator: str, seconds: float
    ) -> list[Part]:
        since = self.now() - seconds
        pages = [page for page in ring.pages if page.excerpt.watermark.issued >= since]
        if not pages:
            return []
        if len(pages) == len(ring.pages):  # the ring is too young to know where that time begins
            after = max(ring.last - round(seconds / TICK_S), 0)
        elif all(page.after(operator) <= page.query.after for page in pages):
            return [part for page in pages for part in page.excerpt.parts]
        else:
            after = pages[0].query.after
        return await backlog.parts(operator, after, pages[-1].excerpt.last)

    async def _end(self, generation: int, shard: int) -> int:
        return await (await self._node.store.log(shard_log(generation, shard))).last_hint()

    def _begin(self, start: Position) -> None:
        self.generation, self.rings = start.generation, [*map(Ring, start.numbers)]
        self._sum_up()

    def _sum_up(self) -> None:
        self.newest = [ring.watermark for ring in self.rings]
        self._least, self._issued = least(self.newest), max(each.issued for each in self.newest)
        self._unlooked = [each for each in self.newest if each.unlooked]


def _own(part: Part, operator: str) -> Outcome:
    outcome = with_verdicts(part.outcome, part.routes.verdicts.of(operator))
    lost, no_fix = part.routes.lost.of(operator), part.routes.no_fix.of(operator)
    tracks = outcome.tracks[part.routes.tracks.of(operator)]
    return replace(outcome, lost=outcome.lost[lost], no_fix=outcome.no_fix[no_fix], tracks=tracks)

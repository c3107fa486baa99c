"""Shares a network's regions out among the calibrators, or among the learners.

The one on duty deals them to those that it hears from, and takes parts only from those that it has
dealt to. So no region needs a log or a standby of its own, and two nodes that both think that they
hold one do no harm. A network of one region is held by the node on duty, and nothing is sent.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Coroutine, Hashable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, Final, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from skywatch.cluster.node import Node
from skywatch.core.learning.regions.division import Division
from skywatch.storage.log import Inbox

_BEAT_S: Final = 0.5
_SILENT_BEATS: Final = 5  # before a node's regions go to others
_STEADY_BEATS: Final = 20  # before a node is given a region that another holds
_DUTY_LOAD: Final = 0.5  # in regions
_Key = TypeVar("_Key", bound=Hashable)


class Post(NamedTuple):
    """A region, as it is in one drawing of the borders."""

    drawing: int
    region: int


class Deal(msgspec.Struct, frozen=True):
    issue: tuple[int, int] = (0, 0)  # the dealer's epoch, and a count of its deals
    drawing: int = 0
    holders: tuple[str, ...] = ()  # by region
    resting_until: float = 0.0  # no part is wanted sooner


class _Beat(msgspec.Struct, frozen=True):
    name: str
    is_slow: bool
    deal: Deal | None


class Pool:
    def __init__(self, node: Node, division: Callable[[], Division | None]) -> None:
        self.node, self._division, self.deal = node, division, Deal()
        self.epoch = 0
        """Of this node's duty, or 0 while it stands by."""
        self._silent, self._steady = Counter[str](), Counter[str]()  # in beats, by name

    @contextmanager
    def dealing(self, epoch: int) -> Iterator[None]:
        self.epoch = epoch
        try:
            yield
        finally:
            self.epoch = 0

    def posts(self) -> list[Post]:
        """Those that this node is to learn."""
        if not (division := self._division()):
            return []
        if not division.drawing:
            return [Post(0, 0)] if self.epoch else []
        posts = (Post(division.drawing, region) for region in range(len(division.regions)))
        return [post for post in posts if self.holder(post) == self.node.name]

    def holder(self, post: Post) -> str | None:
        return self.deal.holders[post.region] if post.drawing == self.deal.drawing > 0 else None

    async def run(self) -> None:
        node, subject = self.node, f"pool.{self.node.spec.role}"
        while not self._divided():
            await asyncio.sleep(_BEAT_S)
        async with node.store.bus.subscribe(subject, redundant=True) as inbox:
            while True:
                if node.store.bus.connected:  # or else the silence is this node's own
                    self._listen(inbox)
                    if self.epoch and (division := self._divided()):
                        self._deal(division)
                    beat = _Beat(node.name, node.store.bus.slow, self.deal if self.epoch else None)
                    data = msgspec.msgpack.encode(beat)
                    await node.store.bus.publish(subject, data, redundant=True)
                node.facts["regions"] = " ".join(str(post.region) for post in self.posts()) or "-"
                await asyncio.sleep(_BEAT_S)

    def _divided(self) -> Division | None:
        division = self._division()
        return division if division and division.drawing else None

    def _listen(self, inbox: Inbox) -> None:
        self._silent.update(self._steady.keys())
        self._steady.update(self._steady.keys())
        for message in inbox.drain():
            with suppress(msgspec.DecodeError):  # from another release
                beat = msgspec.msgpack.decode(message.data, type=_Beat)
                if beat.deal and beat.deal.issue > self.deal.issue:
                    self.deal = beat.deal
                if not beat.is_slow and beat.name != self.node.name:
                    self._silent[beat.name] = 0
                    self._steady[beat.name] += 0
        for name in [name for name in self._steady if self._silent[name] >= _SILENT_BEATS]:
            del self._steady[name]

    def _deal(self, division: Division) -> None:
        count, name = len(division.regions), self.node.name
        holders = [*self.deal.holders, *[""] * count][:count]
        steady = [other for other, beats in self._steady.items() if beats >= _STEADY_BEATS]
        holders = dealt(holders, name, sorted(self._steady), steady)
        issue = self.epoch, self.deal.issue[1] + 1
        self.deal = replace(self.deal, issue=issue, drawing=division.drawing, holders=(*holders,))


def dealt(
    holders: Sequence[str], dealer: str, others: Sequence[str], steady: Sequence[str]
) -> list[str]:
    """Who is to hold each region. A move costs seconds of learning, so as few move as may.

    One whose holder is gone goes to the node with least to do. One more goes from the busiest node
    to the dealer or one of the `steady`, if that makes them more even.
    """
    holders, nodes = [*holders], [*others, dealer]

    def load(node: str) -> float:
        return holders.count(node) + _DUTY_LOAD * (node == dealer)

    for region, holder in enumerate(holders):
        if holder not in nodes:
            holders[region] = min(nodes, key=load)
    busiest, idlest = max(nodes, key=load), min([*steady, dealer], key=load)
    if load(busiest) - load(idlest) > 1:
        holders[holders.index(busiest)] = idlest
    return holders


async def keep_running(
    wanted: Callable[[], Iterable[_Key]], run: Callable[[_Key], Coroutine[Any, Any, None]]
) -> None:
    """Run a task for each key, for as long as that is wanted."""
    running: dict[_Key, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            keys = [*wanted()]
            for key in running.keys() - keys:
                running.pop(key).cancel()
            running |= {key: tasks.create_task(run(key)) for key in keys if key not in running}
            await asyncio.sleep(_BEAT_S)

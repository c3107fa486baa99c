"""How much of a backlog the shards have time for, beside their live work.

While any log has a backlog, each shard says after each tick how far it has got. An ingest node
gives old receptions freely while the slowest shard is up to date, and ever fewer as that falls
behind. A shard that is silent falls behind too, so little is ever on its way to one that is stuck.

Among many shards, one is always likely to be sick. So the slowest few are not waited for.
"""

from contextlib import AbstractAsyncContextManager
from typing import Final, NamedTuple

from skywatch.base.packing import pack, unpack
from skywatch.storage.log import Bus, Inbox

LEAST_PACE: Final = 0.25
"""So that a backlog leaves its one disk even while no shard runs."""
MOST_PACE: Final = 6.0
"""Both are for all the logs that have a backlog, together."""
EASY_S, STRAINED_S = 0.3, 1.1
"""The lags of the slowest shard between which the pace falls from the most to the least."""
SICK_SHARE: Final = 1 / 8
"""Of the shards. Their own pacers still put the other logs first."""

_FORMAT: Final = "headway/1"
_SUBJECT: Final = "headway"


class Headway(NamedTuple):
    shard: int
    through: float  # it has judged all the input that had reached it by this time
    backlogs: int  # how many logs have one

    async def send(self, bus: Bus) -> None:
        await bus.publish(_SUBJECT, pack(_FORMAT, self))


def subscribe_to_headway(bus: Bus) -> AbstractAsyncContextManager[Inbox]:
    return bus.subscribe(_SUBJECT)


class Headroom:
    def __init__(self, inbox: Inbox) -> None:
        self._inbox = inbox
        self._heard: dict[int, Headway] = {}

    def pace(self, shards: int, given: float) -> float:
        """A multiple of `OLD_RECEPTIONS` for the entry after the one that ends at `given`."""
        heard = (unpack(_FORMAT, message.data, Headway) for message in self._inbox.drain())
        self._heard |= {each.shard: each for each in heard}
        each_shard = (self._heard.get(shard, Headway(shard, 0.0, 0)) for shard in range(shards))
        slowest = sorted(each_shard, key=lambda each: each.through)[int(SICK_SHARE * shards)]
        ease = min((STRAINED_S - (given - slowest.through)) / (STRAINED_S - EASY_S), 1.0)
        return max(ease * MOST_PACE, LEAST_PACE) / max(slowest.backlogs, 1)

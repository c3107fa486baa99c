"""How much of a backlog the shards have time for, beside their live work.

While any log has a backlog, each shard says after each tick how far it has got. An ingest node
gives old receptions freely while the slowest shard is up to date, and ever fewer as that falls
behind. A shard that is silent falls behind too, so little is ever on its way to one that is stuck.

Only lateness that a backlog may be causing holds it back. So the slowest few of many shards are not
waited for, and a lag that stays the same while backlogs get the least pace is taken as usual.
"""

from collections import deque
from contextlib import AbstractAsyncContextManager
from typing import Final, NamedTuple

from skywatch.base.packing import pack, unpack
from skywatch.storage.log import Bus, Inbox

LEAST_PACE: Final = 0.25
"""So that a backlog leaves its one disk even while no shard runs."""
MOST_PACE: Final = 6.0
"""Both are for all the logs that have a backlog, together. One log never gets more."""
MOST_EARNED_PACE: Final = 14.0
"""They may earn this, step by step, while the lag stays as usual. A shard's pacer takes no more."""
EASY_S, STRAINED_S = 0.3, 1.1
"""The lags of the slowest shard between which the pace falls from the most to the least."""
MOST_USUAL_S: Final = 1.5
"""No longer lag is taken as usual."""
SICK_SHARE: Final = 1 / 8
"""Of the shards. Their own pacers still put the other logs first."""
HOPELESS_S, HOPELESS_SHARE = 5.0, 1 / 3
"""Nor are these waited for: the least pace has not kept them from falling so far behind."""

_PROBE_TICKS: Final = 20
_FLAT_S: Final = 0.15  # by which a lag that stays the same may differ between two halves of that
_SAWTOOTH_S: Final = 0.5  # and within one, since shards tell of it only after their ticks
_GROWTH, _SHRINKING = 0.1, 0.8  # of the earned pace, each tick: a step up, and a factor down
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
        self._earned = self._usual_s = 0.0
        self._strained = deque[float](maxlen=_PROBE_TICKS)  # the lags since it gave the least pace

    def pace(self, shards: int, given: float) -> float:
        """A multiple of `OLD_RECEPTIONS` for the entry after the one that ends at `given`.

        Call it once a tick.
        """
        heard = (unpack(_FORMAT, message.data, Headway) for message in self._inbox.drain())
        self._heard |= {each.shard: each for each in heard}
        each_shard = [self._heard.get(shard, Headway(shard, 0.0, 0)) for shard in range(shards)]
        hopeless = sum(given - each.through > HOPELESS_S for each in each_shard)
        sick = max(int(SICK_SHARE * shards), min(hopeless, int(HOPELESS_SHARE * shards)))
        slowest = sorted(each_shard, key=lambda each: each.through)[sick]
        self._note_usual(lag_s := given - slowest.through)
        ease = _ease(lag_s - self._usual_s)
        earned = self._earned + _GROWTH if ease == 1.0 else self._earned * _SHRINKING
        self._earned = min(earned, MOST_EARNED_PACE)
        shared = max(_ease(lag_s) * MOST_PACE, ease * self._earned, LEAST_PACE)
        return min(shared / max(slowest.backlogs, 1), MOST_PACE)

    def _note_usual(self, lag_s: float) -> None:
        self._usual_s = min(self._usual_s, max(lag_s, 0.0))
        if lag_s < STRAINED_S + self._usual_s:
            self._strained.clear()
        self._strained.append(lag_s)
        if len(lags := [*self._strained]) == _PROBE_TICKS:
            before, since = min(lags[: _PROBE_TICKS // 2]), min(lags[_PROBE_TICKS // 2 :])
            if abs(since - before) < _FLAT_S and max(lags) < since + _SAWTOOTH_S:
                self._usual_s = min(since, MOST_USUAL_S)


def _ease(lag_s: float) -> float:
    return min((STRAINED_S - lag_s) / (STRAINED_S - EASY_S), 1.0)

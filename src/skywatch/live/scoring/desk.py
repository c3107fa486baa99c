"""Where a shard's writer deals with whoever takes the second looks.

There is one exchange. A `Report`, which may be empty, goes into the writer's next tick. Once that
is committed, the writer answers with the looks that the shard is still owed. A report that comes
twice does no harm, since the engine opens no incident for a time that one already covers.

Each tick also says where a look is overdue, so operators learn that even if nobody takes looks.
"""

from collections import deque
from contextlib import suppress
from typing import Final

import msgspec
import numpy as np

from skywatch.base import edition, squares
from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.cluster.logs import Shard
from skywatch.core.engine.backlogs import Missed
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.judging.arrears import NEAR_KM
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.core.model.sites import Sites
from skywatch.formats.tick import Consumed, Progress, Report
from skywatch.live.scoring.lacks import REACH_KM
from skywatch.storage.log import Bus, Inbox

OVERDUE_S: Final = 45.0
"""For so long may a look be owed, before operators are told that alerts may be held up."""
_MISSED_TOLD_S: Final = 86_400.0
_FORMAT: Final = f"looks/{ENGINE_VERSION}"
_ANSWER_S: Final = 2.0
_MOST_WAITING: Final = 8  # reports. The sender of one that is dropped tries again.


class Owed(msgspec.Struct, frozen=True):
    """As of a committed tick."""

    now: float
    consumed: dict[int, Consumed]
    calibration: int
    spans: Array  # OWED
    missed: Missed | None = None


def subject(shard: Shard) -> str:
    return f"looks.{shard.log}"


async def hand_in(bus: Bus, shard: Shard, report: Report | None) -> Owed:
    """Raises TimeoutError unless the shard's writer says that the report is committed."""
    answer = await bus.request(subject(shard), pack(_FORMAT, [report]), _ANSWER_S)
    return unpack(_FORMAT, answer, Owed)


def unlooked(engine: Engine, now: float, sites: Sites) -> bytes:
    """The runs of the squares where an aircraft may have been whose look is overdue."""
    owed = (owed := engine.owed_looks())[owed["at"] < now - OVERDUE_S]
    if edition.in_force < 4 or not len(owed):
        return b""
    is_placed = np.isfinite(owed["lat"])
    places = owed[is_placed], sites.places.take(owed["receiver"][~is_placed], mode="clip")
    near, heard = (squares.squares_at(each["lat"], each["lon"]) for each in places)
    return squares.as_runs(squares.within(near, NEAR_KM) | squares.within(heard, REACH_KM))


def missed(engine: Engine, now: float, earlier: Missed | None) -> Missed | None:
    """Each tick hands this on, so that it outlasts a failover."""
    recent = [it for it in (earlier, engine.missed_looks) if it and now < it.at + _MISSED_TOLD_S]
    if edition.in_force < 4 or not recent:
        return None
    since, until, at = zip(*recent, strict=True)
    return Missed(min(since), max(until), max(at))


class Desk:
    def __init__(self, bus: Bus, inbox: Inbox) -> None:
        self._bus, self._inbox, self._replies = bus, inbox, list[str]()
        self._reports = deque[tuple[str, Report]](maxlen=_MOST_WAITING)

    def take(self) -> Report | None:
        """For the next tick. Any others wait for theirs."""
        for request in self._inbox.drain():
            with suppress(FormatError):  # from another release
                if report := unpack(_FORMAT, request.data, tuple[Report | None])[0]:
                    self._reports.append((request.reply, report))
                else:
                    self._replies.append(request.reply)
        if not self._reports:
            return None
        reply, report = self._reports.popleft()
        self._replies.append(reply)
        return report

    async def answer(self, progress: Progress, engine: Engine) -> None:
        """Call this once that tick has been committed, or skipped."""
        while self._replies:
            read = progress.now, progress.consumed, progress.calibration
            owed = Owed(*read, engine.owed_looks(), progress.missed)
            await self._bus.publish(self._replies.pop(), pack(_FORMAT, owed))

"""A quarantine belongs to the receiver: to all its connections, new ones too, on every node."""

from collections.abc import Iterable
from typing import NamedTuple

from skywatch.core.intake.intake import Intake
from skywatch.core.intake.quarantine import QUARANTINE_S, Reason
from skywatch.live.ingest.batching.feeds import Feeds


class Quarantine(NamedTuple):
    receiver: int
    until: float
    reason: Reason


class Quarantines:
    def __init__(self, intake: Intake, feeds: Feeds) -> None:
        self._intake, self._feeds = intake, feeds
        self._current: dict[int, Quarantine] = {}

    @property
    def current(self) -> list[Quarantine]:
        return list(self._current.values())

    def hear(self, quarantines: Iterable[Quarantine], now: float) -> None:
        """The longest of a receiver's stands. A node whose clock is ahead cannot stretch it."""
        for each in quarantines:
            until, known = min(each.until, now + QUARANTINE_S), self._current.get(each.receiver)
            if not known or until > known.until:
                self._current[each.receiver] = each._replace(until=until)

    def spread(self, now: float) -> None:
        """Take up what intake has found in any feed, and apply it to the receiver's others."""
        receivers = self._feeds.table["receiver"]
        found = self._intake.quarantined_at(now)
        self.hear((Quarantine(int(receivers[feed]), until, why) for feed, until, why in found), now)
        self._current = {row: each for row, each in self._current.items() if each.until > now}
        for receiver, until, reason in self.current:
            self._intake.quarantine(self._feeds.of(receiver), until, reason)

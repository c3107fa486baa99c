"""One allowance of new addresses for all of a receiver's connections to this node.

Each feed has its own, since an honest receiver's feeds all meet the same aircraft. Only when they
have together spent much are the addresses themselves compared, and each is then charged once.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.intake.floods import IN_VIEW_S, LONG_STEP_S, NEW_ADDRESSES_PER_S, SAVED
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.quarantine import QUARANTINE_S, Reason
from skywatch.core.intake.records import EXCESS
from skywatch.live.ingest.batching.feeds import Feeds

_WATCHED_FROM: Final = SAVED / 4


@dataclass
class _View:
    seen: dict[int, float] = field(default_factory=dict)  # when each address last was
    saved: float = SAVED

    def admits(self, address: int, now: float) -> bool:
        if address not in self.seen:
            if self.saved < 1:
                return False
            self.saved -= 1
        self.seen[address] = now
        return True


class Siblings:
    def __init__(self, intake: Intake, feeds: Feeds) -> None:
        self._intake, self._feeds = intake, feeds
        self._met: Array = np.zeros(0)  # by eldest feed: the addresses that all have met
        self._spent: Array = np.zeros(0)  # and those that it has yet to earn again
        self._views: defaultdict[int, _View] = defaultdict(_View)
        self._time = 0.0

    def flag_excess(self, receptions: Array, now: float) -> None:
        """Each has its feed as `receiver`. Old spools are left to `SpoolLimits`."""
        earned, before, self._time = NEW_ADDRESSES_PER_S * (now - self._time), self._time, now
        watched = self._watched(earned)
        for receiver in self._views.keys() - watched:
            del self._views[receiver]
        for receiver in watched:
            view = self._views[receiver]
            view.saved = min(view.saved + earned, SAVED)
            if now // IN_VIEW_S > before // IN_VIEW_S:
                view.seen = {each: at for each, at in view.seen.items() if at > now - IN_VIEW_S}
            own = np.flatnonzero(self._feeds.table["receiver"][receptions["receiver"]] == receiver)
            own = own[receptions["flags"][own] & EXCESS == 0]
            own = own[receptions["server_time"][own] >= now - LONG_STEP_S]
            addresses, which = np.unique(receptions["head"][own] & 0xFFFFFF, return_inverse=True)
            admitted = np.array([view.admits(each, now) for each in addresses.tolist()], bool)
            receptions["flags"][own[~admitted[which]]] |= EXCESS
            if not admitted.all():
                feeds = self._feeds.of(receiver)
                self._intake.quarantine(feeds, now + QUARANTINE_S, Reason.ADDRESS_FLOOD)

    def _watched(self, earned: float) -> set[int]:
        receivers = self._feeds.receivers
        owners = self._feeds.table["eldest"][: len(receivers)]
        met = np.bincount(owners, self._intake.addresses_met(slice(len(owners))))
        before, spent = (
            np.append(it, np.zeros(len(met) - len(it))) for it in (self._met, self._spent)
        )
        self._met, self._spent = met, (spent - earned).clip(0) + met - before
        watched = np.flatnonzero((self._spent > _WATCHED_FROM) & (np.bincount(owners) > 1))
        return {*receivers[watched].tolist()}

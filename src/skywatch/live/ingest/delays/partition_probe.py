"""Tells a cut path from feeders that have nothing to send, before their verdicts are overdue.

The path may be cut while the node still reaches its peers. A few connections are probed every
second while they are quiet, and stand for the rest.
"""

import random
from collections.abc import Iterable
from typing import Final

from skywatch.live.ingest.connections.connection import PROBE_S, Connection

DEAD_AFTER_S: Final = 120.0
"""Feeders that have answered nothing for longer are taken for dead, if any other is heard."""

_MOST, _FEWEST = 15, 3  # lookouts; and that must be unheard, since one or two may just have died
_PROBE_S = 1
_UNHEARD_S = 2 * _PROBE_S + 0.5  # one probe may be lost


class PartitionProbe:
    def __init__(self, feeders: Iterable[Connection]) -> None:
        self._feeders = feeders
        self._posted: set[Connection] = set()

    def cut_for_s(self) -> float:
        """How long most feeders have been out of reach, or 0. Call it each tick."""
        self._posted = {each for each in self._posted if not (each.closed or each.sent_away)}
        waits_s = {each: each.unheard_s for each in self._posted}
        unheard = {each: s for each, s in waits_s.items() if s > _UNHEARD_S}
        if 2 * len(unheard) > len(self._posted):
            cut_s = min(unheard.values())
            if (len(unheard) >= _FEWEST and cut_s < DEAD_AFTER_S) or self._none_heard_for(cut_s):
                return cut_s
        for each, wait_s in waits_s.items():
            if wait_s > _UNHEARD_S + _PROBE_S:  # by when the rest would be unheard too
                self._posted.remove(each)
                each.probe_every(PROBE_S)
            elif wait_s > _PROBE_S:
                each.probe_every(_PROBE_S)
        if len(self._posted) < _MOST:
            self._post()
        return 0.0

    def _none_heard_for(self, cut_s: float) -> bool:
        return all(each.unheard_s > cut_s - _PROBE_S for each in self._feeders if not each.closed)

    def _post(self) -> None:
        """Under half of a crowd, since `Resends` goes by when most were last probed."""
        feeders = [each for each in self._feeders if not each.sent_away]
        vacant = min(_MOST, max((len(feeders) - 1) // 2, _FEWEST)) - len(self._posted)
        drawn = random.sample(feeders, min(_MOST, len(feeders))) if vacant > 0 else []
        heard = [each for each in drawn if each not in self._posted and each.unheard_s < _PROBE_S]
        self._posted.update(heard[:vacant])

"""Sends each Beast feeder away at a moment when that can reach it.

A farewell that is lost is resent at doubling intervals, as the feeder's own frames are. So after a
cut the feeder would go on filling its buffer for about as long again. Told at once, it dials again,
and its kernel still delivers what it holds.
"""

from collections.abc import Mapping
from typing import Final

from skywatch.live.ingest.connections import PROBE_S, Connection
from skywatch.live.ingest.sweep import Feeders

LONGEST_CUT_S: Final = 45.0
"""After a longer one the feeder's next resend may be over 100 s from its first. Linux drops what a
closed connection still holds by then, so such a feeder is left alone until it has delivered."""

_JUST_HEARD_S = 0.5
_EAGER_PROBE_S = 1


class Farewells:
    def __init__(self, feeders: Feeders) -> None:
        self._feeders = feeders
        self._owed: dict[Connection, float] = {}  # and since when

    def owe(self, connections: Mapping[Connection, float]) -> None:
        """Each comes with the time from which it may have been out of reach."""
        for each, since in connections.items():
            if each.relay:
                self._feeders.send_away([each])
            elif not (each.sent_away or each in self._owed):
                self._owed[each] = since
                each.probe_every(_EAGER_PROBE_S)

    def send(self, now: float, *, refusing: bool) -> None:
        """Call it each tick. One that is through again need not leave a node that has recovered."""
        for each, since in list(self._owed.items()):
            if each.closed:
                del self._owed[each]
            elif (is_through := each.quiet_s < _JUST_HEARD_S) or (
                each.unheard_s < _JUST_HEARD_S and now - since < LONGEST_CUT_S
            ):
                del self._owed[each]
                each.probe_every(PROBE_S)
                if refusing or not is_through:
                    self._feeders.send_away([each])

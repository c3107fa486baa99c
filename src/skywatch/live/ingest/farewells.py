"""Sends each Beast feeder away at a moment when that can reach it.

A farewell that is lost is resent at doubling intervals, as the feeder's own frames are. So after a
cut the feeder would go on filling its buffer for about as long again. Told at once, it dials again,
and its kernel still delivers what it holds.
"""

from collections.abc import Iterable
from typing import Final

from skywatch.live.ingest.connections import PROBE_S, Connection
from skywatch.live.ingest.sweep import Feeders

LONGEST_CUT_S: Final = 23.0
"""Linux drops what a closed connection still holds 100 s after its first resend. After a longer cut
that may leave only one more try, so the feeder is left alone until it has delivered."""
BUSY_BYTES_PER_S: Final = 1000
"""A slower feeder's buffer outlasts those 100 s, so it loses nothing by staying and may by leaving.
It is left alone after any cut."""

_SHORTEST_CUT_S = 3.0  # a feeder that is only quiet answers sooner
_JUST_HEARD_S = 0.5
_EAGER_PROBE_S = 1


class Farewells:
    def __init__(self, feeders: Feeders) -> None:
        self._feeders = feeders
        self._owed: dict[Connection, float] = {}  # and since when

    def owe(self, connections: Iterable[Connection], now: float) -> None:
        for each in connections:
            if each.relay:
                self._feeders.send_away([each])
            elif not (each.sent_away or each in self._owed):
                self._owed[each] = now
                each.probe_every(_EAGER_PROBE_S)

    def send(self, now: float, *, refusing: bool) -> None:
        """Call it each tick. One that is through again need not leave a node that has recovered."""
        for each, since in list(self._owed.items()):
            if each.closed:
                del self._owed[each]
            elif (is_through := each.quiet_s < _JUST_HEARD_S) or (
                each.unheard_s < _JUST_HEARD_S and now - since < _harmless_s(each)
            ):
                del self._owed[each]
                each.probe_every(PROBE_S)
                if refusing or not is_through:
                    self._feeders.send_away([each])


def _harmless_s(connection: Connection) -> float:
    """The longest cut after which a feeder is better off hanging up before it has delivered."""
    return LONGEST_CUT_S if connection.bytes_per_s > BUSY_BYTES_PER_S else _SHORTEST_CUT_S

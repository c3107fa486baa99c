"""Follows the receivers that feed twice, until their two connections are on two machines again.

Time is counted in this node's reports.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array

PARTED_REPORTS: Final = 15
"""Of sending, after a change of nodes. By then even a slow feeder has dialled again."""
LONGEST_PARTING_REPORTS: Final = 75
"""A feeder that never reads learns of a close when it writes. An idle one takes two heartbeats to
get back to two nodes, and `status` must pass within 120 s of a repair."""

_TWICE_REPORTS = 5  # on two nodes for this long, a receiver is not just moving between them
_ASKING_REPORTS = 10  # together before each request to part, so as to compare their stations
_FIRST_ASKING_REPORTS = 4  # if they have just been apart. By then a dead node is known to be gone.

_PAIR = np.dtype(
    [
        ("twice", "i8"),  # reports running with two connections; never reset from _TWICE_REPORTS on
        ("wait", "i8"),  # reports with two connections here, until they are asked to part
        ("apart", "i8"),  # reports that showed it on two machines
        ("sending", "i8"),  # reports since the change of nodes in which it was, or all it needs
    ]
)


class Pairs:
    def __init__(self) -> None:
        self.exposed = False  # some receiver that feeds twice feeds only this machine
        self.parting = False  # and may yet feed another
        self.unparted = 0  # receivers that keep two connections here, and none elsewhere
        self._pairs: Array = np.zeros(0, _PAIR)

    def note(
        self, here: Array, elsewhere: Array, sending: Array, doubled: Array, since_change: int
    ) -> None:
        """By receiver: its connections to this machine, and how many nodes it feeds on others.

        `sending` lists those that are sending to this node, and `doubled` twice to this machine.
        """
        size = max(len(here), len(elsewhere), len(self._pairs), int(sending.max(initial=0)) + 1)
        here, elsewhere = (np.pad(each, (0, size - len(each))) for each in (here, elsewhere))
        pairs = self._pairs = np.append(self._pairs, np.zeros(size - len(self._pairs), _PAIR))
        goes_on = (here + elsewhere > 1) | (pairs["twice"] >= _TWICE_REPORTS)
        pairs["twice"] = (pairs["twice"] + 1) * goes_on
        pairs["wait"][pairs["twice"] < 2] = _ASKING_REPORTS
        pairs["wait"][(here == 1) & (elsewhere > 0)] = _FIRST_ASKING_REPORTS
        pairs["wait"] -= here > 1
        pairs["apart"] += (here > 0) + elsewhere > 1
        pairs["sending"] *= since_change > 0
        pairs["sending"][sending] += 1
        if since_change >= _TWICE_REPORTS:  # whatever befalls these later is not the change's doing
            pairs["sending"][(here > 0) & (elsewhere > 0)] = PARTED_REPORTS
        exposed = (here > 0) & (elsewhere == 0) & (pairs["twice"] >= _TWICE_REPORTS)
        together = exposed & (here > 1)
        can_part = together & (pairs["apart"] >= _TWICE_REPORTS)
        awaited = exposed & ((pairs["sending"] < PARTED_REPORTS) | can_part)
        awaited &= since_change < LONGEST_PARTING_REPORTS
        is_new = (here > 1) & (elsewhere == 0) & (pairs["twice"] <= PARTED_REPORTS)
        awaited |= is_new & np.isin(np.arange(size), doubled)  # until it parts, or raises the alarm
        self.exposed, self.parting = bool(exposed.any()), bool(awaited.any())
        self.unparted = int(np.sum(together & ~awaited & (pairs["twice"] > PARTED_REPORTS)))

    def put_off(self, receivers: Array) -> None:
        """Those with a new connection, which lacks what the older has yet to bring."""
        wait = self._pairs["wait"]
        wait[receivers] = np.maximum(wait[receivers], _FIRST_ASKING_REPORTS - 1)

    def are_single(self, receivers: Array) -> Array:
        return np.asarray(self._pairs["twice"][receivers] == 0)

    def ask(self, receivers: Array) -> Array:
        """Those of them that are now to be asked to part."""
        due = np.asarray(receivers[self._pairs["wait"][receivers] <= 0])
        self._pairs["wait"][due] = _ASKING_REPORTS
        return due

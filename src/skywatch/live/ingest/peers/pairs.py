"""Follows the receivers that feed twice, until their two connections are on two machines again.

Time is counted in this node's reports.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, kernel

PARTED_REPORTS: Final = 15
"""Of sending, after a change of nodes. By then even a slow feeder has dialled again."""
LONGEST_PARTING_REPORTS: Final = 75
"""A feeder that never reads learns of a close when it writes. An idle one takes two heartbeats to
get back to two nodes, and `status` must pass within 120 s of a repair."""

_TWICE_REPORTS = 5  # on two nodes for this long, a receiver is not just moving between them
_STALE_REPORTS = 2  # one that is switched on is seen here so long before the other node says so
_ASKING_REPORTS = 10  # together before each request to part, so as to compare their stations
_FIRST_ASKING_REPORTS = 4  # if they have just been apart. By then a dead node is known to be gone.

_PAIR = np.dtype(
    [
        ("twice", "i8"),  # reports running with two connections; never reset from _TWICE_REPORTS on
        ("wait", "i8"),  # reports with two connections here, until they are asked to part
        ("apart", "i8"),  # reports that showed it on two machines
        ("sending", "i8"),  # reports since the change of nodes in which it was
        ("alone", "i8"),  # reports running in which it has fed this machine and no other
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
        if size > len(self._pairs):
            self._pairs = np.append(self._pairs, np.zeros(size - len(self._pairs), _PAIR))
        signs = np.zeros((4, size), np.int64)
        signs[0, : len(here)], signs[1, : len(elsewhere)] = here, elsewhere
        signs[2, sending] = signs[3, doubled[doubled < size]] = 1
        exposed, awaited, self.unparted = _follow(self._pairs, signs, since_change)
        self.exposed, self.parting = exposed > 0, awaited > 0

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


@kernel
def _follow(pairs: Array, signs: Array, since_change: int) -> tuple[int, int, int]:
    """`signs` has a row for each array of `note`. Counts the exposed, awaited and unparted."""
    heres, elsewheres, sending, doubled = signs[0], signs[1], signs[2], signs[3]
    exposed = awaited = unparted = 0
    for row, pair in enumerate(pairs):
        here, elsewhere, was_twice = heres[row], elsewheres[row], pair.twice >= _TWICE_REPORTS
        pair.twice = (pair.twice + 1) * ((here + elsewhere > 1) | was_twice)
        if pair.twice < 2:
            pair.wait = _ASKING_REPORTS
        if here == 1 and elsewhere:
            pair.wait = _FIRST_ASKING_REPORTS
        pair.wait -= here > 1
        pair.apart += (here > 0) + elsewhere > 1
        pair.sending = pair.sending * (since_change > 0) + sending[row]
        pair.alone = (pair.alone + 1) * ((here > 0) & (elsewhere == 0))
        if not pair.alone:
            continue
        is_exposed = pair.twice >= _TWICE_REPORTS and pair.alone > _STALE_REPORTS
        can_part = pair.apart >= _TWICE_REPORTS
        # What befalls it well after a change, once it has been apart, is not the change's doing.
        is_changes_doing = pair.alone + _TWICE_REPORTS > since_change or not pair.apart
        is_stranded = is_exposed and is_changes_doing and since_change < LONGEST_PARTING_REPORTS
        is_awaited = is_stranded and (pair.sending < PARTED_REPORTS or (here > 1 and can_part))
        if here > 1 and pair.twice <= PARTED_REPORTS:
            is_awaited |= doubled[row] > 0  # until it parts, or raises the alarm
        elif here > 1:
            unparted += not is_awaited
        exposed, awaited = exposed + is_exposed, awaited + is_awaited
    return exposed, awaited, unparted

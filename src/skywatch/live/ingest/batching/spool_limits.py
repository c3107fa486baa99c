"""A limit on spools that does not rest on the ages which they claim.

The limits on floods are charged to a piece's own time, so made-up ages would lift them all. Old
pieces are therefore also held to a pace by the node's clock. Those beyond it are not taken at all,
so an honest feeder only sends them again.
"""

from skywatch.core.intake.floods import MOST_ADDRESSES, NEW_ADDRESSES_PER_S

_SAVED_S = MOST_ADDRESSES / NEW_ADDRESSES_PER_S


class SpoolLimits:
    def __init__(self) -> None:
        self._spent: dict[int, tuple[float, int]] = {}  # by receiver: until when, and `met` then

    def admits(self, receiver: int, met: int, now: float) -> bool:
        """`met` is how many addresses its feeds on this node have ever taken into view."""
        spent, before = self._spent.get(receiver, (0.0, met))
        spent = max(spent + (met - before) / NEW_ADDRESSES_PER_S, now - _SAVED_S)
        self._spent[receiver] = spent, met
        return spent < now

"""An ingest node's view of the others: whether it is alone, and which feeders to send on to them.

Feeders move when a node fails, and never back, so a few faults would leave them all on one node.
Time is counted in the ticks that this node has lived through, so its own freeze blames nobody.
"""

from collections.abc import Collection, Iterable
from itertools import islice
from typing import Final

from skywatch.live.ingest.pulse import Pulse

ALONE_TICKS: Final = 5
SPARE_FEEDERS: Final = 250
"""Above an even share. A move costs a feeder a reconnection, and this many cost a node little."""
MOVES_A_TICK: Final = 10
SPREAD_TICKS: Final = 25
"""A large excess moves faster: this part of it each tick."""
SETTLED_TICKS: Final = 50
"""With the same nodes taking feeders, before any feeder is moved."""
RESTING_TICKS: Final = 3000
"""After an overload, before this node wants feeders back."""

_GONE_TICKS = 20


class Peers:
    def __init__(self) -> None:
        self._tick = self._changed = self._rested = 0
        self._heard: dict[int, tuple[int, Pulse]] = {}
        self._feeders: dict[int, int] = {}  # of the others that take feeders
        self._asked: set[int] = set()

    @property
    def unheard(self) -> bool:
        return all(self._tick - tick >= ALONE_TICKS for tick, _ in self._heard.values())

    @property
    def wants_more(self) -> bool:
        return self._tick >= self._rested

    def tick(self, pulses: Iterable[Pulse]) -> None:
        """Take what the others have said since the last tick."""
        self._tick += 1
        self._heard |= {pulse.ingest: (self._tick, pulse) for pulse in pulses}
        feeders = {
            ingest: pulse.feeders
            for ingest, (tick, pulse) in self._heard.items()
            if self._tick - tick < _GONE_TICKS and pulse.feeders is not None
        }
        if feeders.keys() != self._feeders.keys():
            self._changed = self._tick
            self._asked.clear()
        self._feeders = feeders

    def to_send_on(self, receivers: Collection[int], overloaded: bool = False) -> set[int]:
        """Of this node's. Each is asked once, since it may know no other address."""
        if overloaded:
            self._rested = self._tick + RESTING_TICKS
        share = (len(receivers) + sum(self._feeders.values())) // (len(self._feeders) + 1)
        most_have_room = 2 * len(self._feeders) > len(self._heard)
        spare = len(receivers) - share - SPARE_FEEDERS
        excess = len(receivers) if overloaded and most_have_room else spare
        if excess <= 0 or self._tick - self._changed < SETTLED_TICKS:
            return set()
        unasked = (receiver for receiver in receivers if receiver not in self._asked)
        chosen = set(islice(unasked, min(excess, max(spare // SPREAD_TICKS, MOVES_A_TICK))))
        self._asked |= chosen
        return chosen

"""A tick as a gateway holds it, and each operator's share of it."""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec

from skywatch.gateway.encoding import Audience, Wanted, encode_together
from skywatch.scoring.tick import Tick


class Share(NamedTuple):
    """One operator's part of one tick."""

    number: int
    through: float  # no reception up to this time is still to reach the shard
    verdicts: bytes  # JSON objects with commas between them
    lost: bytes  # a JSON array, or empty


class Page:
    """A tick, encoded only if someone asks, and then for everyone who is about to."""

    def __init__(self, number: int, tick: Tick) -> None:
        self.number, self.tick = number, tick
        self.is_seal = bool(tick.progress.successors)
        self.through = tick.progress.complete_through
        self.size = tick.outcome.verdicts.nbytes + tick.outcome.receptions.nbytes
        self._verdicts: dict[Audience, bytes] = {}

    @staticmethod
    def encode(pages: Iterable["Page"], audience: Audience, others: Collection[Audience]) -> None:
        """Encode the pages that this audience lacks, and for the others too while at it."""
        lacking = [page for page in pages if audience not in page._verdicts]
        wanted = [page._wanted({audience, *others}) for page in lacking]
        for page, encoded in zip(lacking, encode_together(wanted), strict=True):
            page._verdicts |= encoded

    def _wanted(self, audiences: set[Audience]) -> Wanted:
        recipients, new = self.tick.routes.verdicts, audiences.difference(self._verdicts)
        return self.tick.outcome, {each: recipients.of(each.operator) for each in new}

    def share(self, audience: Audience, since: float = 0.0) -> Share:
        outcome, routes = self.tick.outcome, self.tick.routes
        if outcome.issued < since:
            return Share(self.number, self.through, b"", b"")
        if audience not in self._verdicts:
            Page.encode([self], audience, ())
        lost = b""
        if audience.operator in routes.lost.operators:
            aircraft = outcome.lost["aircraft"][routes.lost.of(audience.operator)].tolist()
            lost = msgspec.json.encode([f"{address:06x}" for address in aircraft])
        return Share(self.number, self.through, self._verdicts[audience], lost)

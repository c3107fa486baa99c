"""A tick as a gateway holds it, and each operator's share of it."""

import asyncio
from collections.abc import Collection, Iterable
from typing import Final, NamedTuple

import msgspec

from skywatch.base.jit import Array
from skywatch.formats.tick import Tick
from skywatch.live.gateway.encoding import Audience, Wanted, encode_together

TURN_VERDICTS: Final = 8000
"""About 15 ms of encoding. An operator's share of a tick is never split, and may go past this."""
_CALL_VERDICTS: Final = 300  # what a call costs before its first verdict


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
        self.encoded: dict[Audience, bytes] = {}

    def share(self, audience: Audience, since: float = 0.0) -> Share:
        """The page must have been encoded for this audience."""
        outcome, routes = self.tick.outcome, self.tick.routes
        if outcome.issued < since:
            return Share(self.number, self.through, b"", b"")
        lost = b""
        if audience.operator in routes.lost.operators:
            aircraft = outcome.lost["aircraft"][routes.lost.of(audience.operator)].tolist()
            lost = msgspec.json.encode([f"{address:06x}" for address in aircraft])
        return Share(self.number, self.through, self.encoded[audience], lost)


class Encoder:
    """Encodes only so much in one turn of the event loop, for all its callers together.

    After a stall, seconds of work come at once, and every stream must still give signs of life.
    """

    def __init__(self) -> None:
        self._spent = 0

    def encode(
        self, pages: Iterable[Page], audience: Audience, others: Collection[Audience] = ()
    ) -> None:
        """The first of the pages that this audience lacks, and for the others too while at it."""
        wanted: dict[Page, Wanted] = {}
        for page in pages:
            if self._spent >= TURN_VERDICTS:
                break
            if audience not in page.encoded:
                wanted[page] = page.tick.outcome, self._afford(page, [audience, *others])
        if wanted:
            self._spend(_CALL_VERDICTS)
            for page, encoded in zip(wanted, encode_together([*wanted.values()]), strict=True):
                page.encoded |= encoded

    def _afford(self, page: Page, audiences: list[Audience]) -> dict[Audience, Array]:
        rows: dict[Audience, Array] = {}
        for each in audiences:
            if self._spent < TURN_VERDICTS and each not in page.encoded and each not in rows:
                rows[each] = page.tick.routes.verdicts.of(each.operator)
                self._spend(len(rows[each]))
        return rows

    def _spend(self, verdicts: int) -> None:
        if verdicts and not self._spent:
            asyncio.get_running_loop().call_soon(setattr, self, "_spent", 0)
        self._spent += verdicts

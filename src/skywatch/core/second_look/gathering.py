"""Holds the copies that one reading of the record brings for a look, in bounded memory.

Nothing tells beforehand how much a receiver heard. So a party that grows too large is halved, and
if all together do, the last are put off until another reading.
"""

from collections import deque
from collections.abc import Iterator
from typing import Final

import numpy as np
import zstandard

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import RECEPTION
from skywatch.core.second_look.company import Company, Party

MOST_RECEPTIONS: Final = 3_000_000
"""Of a party, unless it is a single aircraft. Putting them in order takes 150 bytes for each."""
MOST_BYTES: Final = 800 << 20
"""Of all the parties' copies, compressed."""
PIECE: Final = 200_000
"""So many copies are worth handing in at once."""


class _Pile:
    def __init__(self, party: Party) -> None:
        self.party, self.count, self.size, self._pieces = party, 0, 0, deque[bytes]()

    def add(self, copies: Array) -> None:
        own = copies.compress(np.isin(copies["receiver"], self.party.receivers, kind="table"))
        self._pieces.append(zstandard.compress(own.tobytes(), -1))
        self.count, self.size = self.count + len(own), self.size + len(self._pieces[-1])

    def emptied(self) -> Iterator[Array]:
        while self._pieces:
            yield np.frombuffer(zstandard.decompress(self._pieces.popleft()), RECEPTION)


class Gathering:
    def __init__(self, company: Company, parties: list[Party]) -> None:
        self._company, self._piles = company, [*map(_Pile, parties)]
        self.put_off: list[Party] = []

    def add(self, pieces: list[Array]) -> None:
        copies = join(pieces, RECEPTION)
        for pile in self._piles:
            pile.add(copies)
        self._piles = [each for pile in self._piles for each in self._divided(pile)]
        while len(self._piles) > 1 and sum(pile.size for pile in self._piles) > MOST_BYTES:
            self.put_off.insert(0, self._piles.pop().party)

    def emptied(self) -> Iterator[tuple[Party, Iterator[Array]]]:
        """Each party that was not put off, and its copies."""
        return ((pile.party, pile.emptied()) for pile in self._piles)

    def _divided(self, pile: _Pile) -> list[_Pile]:
        if pile.count <= MOST_RECEPTIONS or len(pile.party.aircraft) == 1:
            return [pile]
        halves = [*map(_Pile, self._company.halves(pile.party))]
        for copies in pile.emptied():
            for half in halves:
                half.add(copies)
        return [each for half in halves for each in self._divided(half)]

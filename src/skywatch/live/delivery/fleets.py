"""Which rows are of each fleet's aircraft."""

from collections.abc import Iterable, Mapping
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import runs
from skywatch.cluster.registry import Fleet
from skywatch.core.engine.callsigns import CHARACTERS, SHIFTS
from skywatch.core.engine.outcome import Outcome

_REMEMBER_S: Final = 60.0  # outlasts a verdict's revisions and its `lost`
_CODES: Final = {chr(letter): code for code, letter in enumerate(CHARACTERS.tolist())} | {" ": 32}


def callsign_codes(callsigns: Iterable[str | None]) -> Array:
    """Returns them as a verdict's row has them, with 0 for None."""
    return np.array([_code(each.ljust(len(SHIFTS))) if each else 0 for each in callsigns], "u8")


def _code(text: str) -> int:
    return sum(_CODES[letter] << 6 * place for place, letter in enumerate(reversed(text)))


class Fleets:
    """One sorted table of them all, so that many fleets cost little more than one.

    A key is an address, or else the length of a callsign's beginning and then its characters.
    """

    def __init__(self, fleets: Mapping[int, Fleet]) -> None:
        """By their operators' numbers."""
        pairs = sorted(
            (key, owner)
            for owner, fleet in fleets.items()
            for key in (*fleet.addresses, *(len(it) << 48 | _code(it) for it in fleet.callsigns))
        )
        self._keys, self._owners = np.array(pairs, np.int64).reshape(-1, 2).T.copy()
        self._lengths = sorted({len(it) for fleet in fleets.values() for it in fleet.callsigns})
        self.go_by_callsign = bool(self._lengths)

    def members(self, addresses: Array, callsigns: Array) -> tuple[Array, Array]:
        """Returns pairs of operator and row. A pair may come twice."""
        codes = callsigns.astype(np.int64)
        beginnings = (length << 48 | codes >> 48 - 6 * length for length in self._lengths)
        keys = np.concatenate([addresses.astype(np.int64), *beginnings])
        first, end = (self._keys.searchsorted(keys, side) for side in ("left", "right"))
        rows = np.arange(len(keys)).repeat(end - first) % max(len(addresses), 1)
        return self._owners[runs(first, end - first)], rows


class PastCallsigns:
    """A revision and a `lost` follow a verdict, so they go by the callsign which that had.

    Give it each of a shard's ticks, in order. It keeps only the aircraft of fleets.
    """

    def __init__(self) -> None:
        self._from_seq: dict[int, dict[int, int]] = {}  # by aircraft: each callsign's first seq
        self._seen: dict[int, float] = {}
        self._now = 0.0

    def take(self, outcome: Outcome, fleets: Fleets, now: float) -> None:
        """`now` is the shard's watermark. It may leap to a `lost`, so forgetting lags by a tick."""
        if not fleets.go_by_callsign:
            return
        verdicts = outcome.verdicts
        addresses = verdicts["head"] & 0xFFFFFF
        kept = np.isin(addresses, [*self._seen])
        kept[fleets.members(addresses, verdicts["callsign"])[1]] = True
        kept &= (verdicts["revision"] == 0) & ~verdicts["late"]
        rows = zip(
            addresses[kept].tolist(), verdicts[["seq", "callsign"]][kept].tolist(), strict=True
        )
        for address, (seq, callsign) in rows:
            if self._callsign(address, seq) != callsign or address not in self._seen:
                self._from_seq.setdefault(address, {})[seq] = callsign
            self._seen[address] = now
        for address in [a for a, time in self._seen.items() if time < self._now - _REMEMBER_S]:
            del self._seen[address], self._from_seq[address]
        self._now = now

    def of(self, outcome: Outcome) -> tuple[Array, Array]:
        """Returns those by which its verdicts go, and its `lost`."""
        verdicts, callsigns = outcome.verdicts, outcome.verdicts["callsign"].copy()
        for row in np.flatnonzero(verdicts["revision"]):
            address, seq = int(verdicts["head"][row]) & 0xFFFFFF, int(verdicts["seq"][row])
            callsigns[row] = self._callsign(address, seq)
        lost = [self._callsign(each, 1 << 32) for each in outcome.lost["aircraft"].tolist()]
        return callsigns, np.array(lost, "u8")

    def _callsign(self, address: int, seq: int) -> int:
        changes = self._from_seq.get(address, {})
        return changes.get(max((first for first in changes if first <= seq), default=-1), 0)

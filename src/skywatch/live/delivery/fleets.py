"""Which rows are of each fleet's aircraft."""

from collections.abc import Iterable, Mapping
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import runs
from skywatch.cluster.registry import Fleet
from skywatch.core.engine.callsigns import CHARACTERS, SHIFTS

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

    def members(self, addresses: Array, callsigns: Array) -> tuple[Array, Array]:
        """Returns pairs of operator and row. A pair may come twice."""
        codes = callsigns.astype(np.int64)
        beginnings = (length << 48 | codes >> 48 - 6 * length for length in self._lengths)
        keys = np.concatenate([addresses.astype(np.int64), *beginnings])
        first, end = (self._keys.searchsorted(keys, side) for side in ("left", "right"))
        rows = np.arange(len(keys)).repeat(end - first) % max(len(addresses), 1)
        return self._owners[runs(first, end - first)], rows

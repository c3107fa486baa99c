"""The next `seq` of every address that has no slot. All 16 million would take 134 MB."""

import numpy as np

from skywatch.base.jit import Array

DEPARTED = np.dtype([("aircraft", "u4"), ("next_seq", "u4")], align=True)

_MERGED_EVERY = 4096


class Departed:
    """An address that comes back keeps its stale row, until it leaves again."""

    def __init__(self) -> None:
        self._addresses: Array = np.zeros(0, np.uint32)  # sorted
        self._seqs: Array = np.zeros(0, np.uint32)
        self._recent: dict[int, int] = {}

    def next_seqs(self, addresses: Array) -> Array:
        """1 for an address never heard."""
        places, known = self._find(addresses)
        seqs = np.ones(len(addresses), np.int64)
        seqs[known] = self._seqs[places[known]]
        return np.array(list(map(self._recent.get, addresses.tolist(), seqs.tolist())), np.int64)

    def note(self, addresses: Array, seqs: Array) -> None:
        """The addresses must differ."""
        if len(addresses) > _MERGED_EVERY:
            self._flush()
            self._merge(addresses, seqs)
            return
        self._recent.update(zip(addresses.tolist(), seqs.tolist(), strict=True))
        if len(self._recent) > _MERGED_EVERY:
            self._flush()

    def rows(self) -> Array:
        self._flush()
        rows = np.zeros(len(self._addresses), DEPARTED)
        rows["aircraft"], rows["next_seq"] = self._addresses, self._seqs
        return rows

    def _flush(self) -> None:
        recent, self._recent = self._recent, {}
        self._merge(np.fromiter(recent, np.uint32), np.fromiter(recent.values(), np.uint32))

    def _merge(self, addresses: Array, seqs: Array) -> None:
        order = np.argsort(addresses, kind="stable")
        addresses, seqs = addresses[order], seqs[order]
        places, known = self._find(addresses)
        self._seqs[places[known]] = seqs[known]
        self._addresses = np.insert(self._addresses, places[~known], addresses[~known])
        self._seqs = np.insert(self._seqs, places[~known], seqs[~known])

    def _find(self, addresses: Array) -> tuple[Array, Array]:
        addresses = addresses.astype(np.uint32)
        places = self._addresses.searchsorted(addresses)
        return places, places != self._addresses.searchsorted(addresses, "right")

"""Holds a receiver's second connection briefly, and records only what the first did not.

Of a receiver's two nodes, one is its first. After each commit, that node publishes a key for each
of the receiver's receptions. The other node drops what it holds under those keys.
"""

from collections import deque
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import Batch, joined
from skywatch.live.ingest.peers import Peers

SUBJECT: Final = "ingest.recorded"
HOLD_TICKS: Final = 4


def keys_of(receptions: Array) -> Array:
    mixed = receptions["body"] * np.uint64(0x2545F4914F6CDD1D) ^ receptions["clock"].view(np.uint64)
    names = receptions["head"].astype(np.uint64) << np.uint64(20) ^ receptions["receiver"].astype(
        np.uint64
    )
    return np.asarray(mixed ^ names * np.uint64(0x9E3779B97F4A7C15))


class Holdback:
    def __init__(self, ingest: int, peers: Peers) -> None:
        self._ingest, self._peers = ingest, peers
        self._held: deque[Batch] = deque()
        self._recorded: deque[Array] = deque(maxlen=2 * HOLD_TICKS)

    def to_tell(self, receptions: Array) -> dict[int, bytes]:
        """The keys of these committed receptions, for each node that holds their twins."""
        other, second = self._roles(receptions["receiver"])
        keys, other = keys_of(receptions), np.where(second, -1, other)
        nodes = np.flatnonzero(np.bincount(other + 1)[1:])
        return {node: keys[other == node].tobytes() for node in nodes.tolist()}

    def filter(self, batch: Batch, told: list[bytes]) -> Batch:
        """Take a tick's batch. Gives what is to be recorded now."""
        self._recorded.append(np.frombuffer(b"".join(told), np.uint64))
        masks = [self._roles(records["receiver"])[1] for records in batch]
        self._held.append(Batch(*map(np.compress, masks, batch)))
        now = Batch(*(records.compress(~mask) for mask, records in zip(masks, batch, strict=True)))
        if len(self._held) <= HOLD_TICKS:
            return now
        due = self._held.popleft()
        recorded, keys = (
            np.sort(join([*self._recorded, np.zeros(1, np.uint64)])),
            keys_of(due.receptions),
        )
        found = recorded[np.searchsorted(recorded, keys).clip(max=len(recorded) - 1)] == keys
        return joined([due._replace(receptions=due.receptions.compress(~found)), now])

    def _roles(self, receivers: Array) -> tuple[Array, Array]:
        """Each receiver's other node or -1, and whether this node is its second."""
        rows = np.arange(int(receivers.max(initial=0)) + 1)
        other = self._peers.elsewhere(rows)
        second = (other >= 0) & ((other > self._ingest) == (rows // 3 % 2 == 0))
        return other[receivers], second[receivers]

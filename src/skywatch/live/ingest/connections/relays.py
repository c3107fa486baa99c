"""The far side of `skywatch feed`: takes its pieces, and says when they are recorded."""

import math
import socket
from collections import deque
from collections.abc import Callable, Sequence
from typing import Final

from skywatch_feed.wire import Ack, Hello, Piece, encode, split

MOST_PIECES: Final = 1024
"""In one sweep. It is twice what a feeder may have unacknowledged."""


class Relay:
    """One connection's place in the protocol."""

    def __init__(self, hello: Hello) -> None:
        self._ack_s = hello.ack_s
        self._taken: int | None = None  # the last piece of this tick
        self._unrecorded: deque[tuple[Sequence[int], int]] = deque()  # parcels, and last piece
        self._recorded, self._acked = 0, -math.inf
        self._sent_s = hello.sent_s
        self._lead_s = math.inf  # of this node's clock over the feeder's uptime

    def pieces(self, data: bytes) -> tuple[list[Piece], bytes]:
        """The whole pieces in `data`, and the rest. Raises ConnectionError at anything else."""
        pieces, rest = split(data, Piece, MOST_PIECES)
        if len(pieces) == MOST_PIECES or not all(map(_is_dated, pieces)):
            raise ConnectionError("too many pieces, or one with no age")
        if pieces:
            self._taken = pieces[-1].number
        return pieces, rest

    def ages_s(self, pieces: list[Piece], now: float) -> list[float]:
        """Of those just read, with the time that they queued for on a slow line.

        Nothing arrives before it was sent, or is sent before an Ack that it knows of. The two
        clocks are kept within those bounds, so either may drift or step.
        """
        for piece in pieces:
            if piece.sent_s is not None:
                self._sent_s = piece.sent_s
                self._lead_s = max(self._lead_s, piece.sent_after - piece.sent_s)
        if self._sent_s is not None and math.isfinite(self._sent_s):
            self._lead_s, self._sent_s = min(self._lead_s, now - self._sent_s), None
        return [
            piece.age_s
            + (0.0 if piece.sent_s is None else max(now - piece.sent_s - self._lead_s, 0.0))
            for piece in pieces
        ]

    def refuse(self) -> None:
        """The pieces just read are not taken, so the connection must end."""
        self._taken = None

    def went_into(self, parcels: Sequence[int]) -> None:
        if self._taken is not None:
            self._unrecorded.append((parcels, self._taken))
            self._taken = None

    def acknowledge(
        self, link: socket.socket, is_recorded: Callable[[Sequence[int]], bool], now: float
    ) -> bool:
        """Call it after each commit. Returns whether there is more to acknowledge.

        An Ack that tells of nothing new keeps a feeder whose backlog waits behind others'.
        Raises OSError if the feeder has long read none, and whatever `is_recorded` does.
        """
        while self._unrecorded and is_recorded(self._unrecorded[0][0]):
            self._recorded = self._unrecorded.popleft()[1]
        if is_due := now - self._acked >= self._ack_s:
            self._acked = now
            link.sendall(encode(Ack(self._recorded, now)))
        return bool(self._unrecorded) or not is_due


def _is_dated(piece: Piece) -> bool:
    return piece.age_s >= 0.0 and math.isfinite(
        piece.age_s + (piece.sent_s or 0.0) + piece.sent_after
    )

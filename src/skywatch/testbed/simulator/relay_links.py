"""Feeders that behave as `skywatch feed` does: they resend whatever no node has acknowledged."""

import selectors
import ssl
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice, pairwise
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.simulator.links import Link, Links
from skywatch_feed.decoder import PIECE_S, whole_frames
from skywatch_feed.feeder import ACK_S, ANSWER_S, WINDOW_BYTES, WINDOW_PIECES, longer_pause
from skywatch_feed.wire import PIECE_BYTES, Ack, Hello, Piece, Welcome, encode, split

_PHASES = 20  # in each of which a share of the feeders send a piece
_LAST_ACK_S = 15.0


class _Held(NamedTuple):
    number: int
    time: float
    data: bytes


@dataclass
class _Spool:
    heard: list[bytes] = field(default_factory=list)  # since the last piece
    pieces: deque[_Held] = field(default_factory=deque)
    last: int = 0
    sent: int = 0  # the last piece on this connection
    owed_since: float | None = None  # an Ack, or before that the Welcome
    answers: bytes = b""
    welcomed: bool = False
    pause_s: float = 0.0  # before the next dial


class RelayLinks(Links):
    _SEND_BUFFER_BYTES = WINDOW_BYTES

    def __init__(
        self, uuids: Mapping[int, str], addresses: Sequence[str], tls: ssl.SSLContext | None = None
    ) -> None:
        super().__init__(uuids, addresses)
        self._tls, self._rows = tls, list(uuids)
        self._spools = {row: _Spool() for row in uuids}
        self._last_numbers = dict.fromkeys(uuids, 0)
        self._phase = int(time.time() / PIECE_S * _PHASES)

    def write(self, receiver: int, data: bytes | memoryview) -> int:
        """Nothing is dropped. The number is that of the receiver's latest connection."""
        self._spools[receiver].heard.append(bytes(data))
        return self._last_numbers[receiver]

    def write_all(self, receivers: Array, data: Array, offsets: Array) -> Array:
        writes = zip(receivers.tolist(), pairwise(offsets.tolist()), strict=True)
        return np.array([self.write(row, data.data[a:b]) for row, (a, b) in writes], np.int32)

    def wait(self, timeout_s: float) -> None:
        super().wait(timeout_s)
        now = time.time()
        due = int(now / PIECE_S * _PHASES)
        for phase in range(max(self._phase, due - _PHASES), due):
            for row in self._rows[phase % _PHASES :: _PHASES]:
                self._send(self._links[row], self._spools[row], now)
        self._phase = due

    def close(self) -> None:
        deadline = time.time() + _LAST_ACK_S
        while time.time() < deadline and any(s.heard or s.pieces for s in self._spools.values()):
            self.wait(0.02)
        super().close()

    def _send(self, link: Link, spool: _Spool, now: float) -> None:
        for data in _in_pieces(spool.heard):
            spool.last += 1
            spool.pieces.append(_Held(spool.last, now, data))
        spool.heard.clear()
        if link.number >= 0 and now - (spool.owed_since or now) > ANSWER_S:
            self._fail(link)
        elif link.number >= 0 and spool.welcomed:
            unsent = [p for p in islice(spool.pieces, WINDOW_PIECES) if p.number > spool.sent]
            if not unsent:
                return
            data = b"".join(encode(Piece(p.number, now - p.time, p.data)) for p in unsent)
            spool.sent, spool.owed_since = unsent[-1].number, spool.owed_since or now
            super().write(link.receiver, data)

    def _drops(self, link: Link) -> bool:
        return False

    def _known_to(self, link: Link) -> Iterable[int]:
        return range(link.place, link.place + len(self._addresses))

    def _fail(self, link: Link) -> None:
        super()._fail(link)
        spool = self._spools[link.receiver]
        link.due, spool.pause_s = time.time() + spool.pause_s, longer_pause(spool.pause_s)

    def _greeting(self, link: Link) -> bytes:
        return encode(Hello(link.uuid, 0, ack_s=ACK_S))

    def _opened(self, link: Link) -> None:
        assert link.sock
        try:
            if self._tls and not isinstance(link.sock, ssl.SSLSocket):
                host = self._target_of(link).address.rpartition(":")[0].strip("[]")
                self._selector.unregister(link.sock)
                plain, link.sock = link.sock, None
                with plain:
                    link.sock = self._tls.wrap_socket(
                        plain, do_handshake_on_connect=False, server_hostname=host
                    )
                self._selector.register(link.sock, selectors.EVENT_READ, link)
            if isinstance(link.sock, ssl.SSLSocket):
                link.sock.do_handshake()
        except ssl.SSLWantReadError:
            return
        except OSError:
            self._fail(link)
            return
        super()._opened(link)
        spool = self._spools[link.receiver]
        spool.sent, spool.owed_since, spool.answers, spool.welcomed = 0, time.time(), b"", False
        self._last_numbers[link.receiver] = max(link.number, self._last_numbers[link.receiver])

    def _hear(self, link: Link, data: bytes) -> None:
        spool = self._spools[link.receiver]
        data = spool.answers + data
        if not spool.welcomed:
            welcomes, data = split(data, Welcome, 1)
            spool.welcomed, spool.pause_s = bool(welcomes), 0.0
        acks, spool.answers = split(data, Ack)
        while acks and spool.pieces and spool.pieces[0].number <= acks[-1].recorded:
            spool.pieces.popleft()
        is_owed = spool.pieces and spool.pieces[0].number <= spool.sent
        spool.owed_since = time.time() if is_owed else None


def _in_pieces(writes: list[bytes]) -> Iterator[bytes]:
    data = b"".join(writes)
    while len(data) > PIECE_BYTES:
        frames, rest = whole_frames(data[:PIECE_BYTES])
        data = rest + data[PIECE_BYTES:]
        yield frames
    if data:
        yield data

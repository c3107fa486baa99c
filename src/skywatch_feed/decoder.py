"""Reads a decoder's Beast output, and hands on its whole Mode S frames."""

import asyncio
import logging
import re
import socket
from collections.abc import Callable
from typing import Final

from skywatch_feed.network import Address, cause_of, connection
from skywatch_feed.wire import PIECE_BYTES

PIECE_S: Final = 0.23
"""Not a node's 0.2 s between reads, or the wait for one would creep, as if the counter drifted."""

_SILENCE_S = 150.0  # idle decoders send a heartbeat every minute
_PROBE_S = 2
_BYTE = rb"(?:[^\x1a]|\x1a\x1a)"
_FRAME = re.compile(rb"\x1a\x1a|(\x1a(?:\x32%b{14}|\x33%b{21}))" % (_BYTE, _BYTE))
_LONGEST_FRAME_BYTES = 2 + 2 * 21

_log = logging.getLogger(__name__)


def whole_frames(data: bytes) -> tuple[bytes, bytes]:
    """The Mode S frames in `data`, and what may be the start of one more."""
    found = [match for match in _FRAME.finditer(data) if match[1]]
    rest = data[found[-1].end() :] if found else data
    return b"".join(match[1] for match in found), rest[-_LONGEST_FRAME_BYTES:]


async def listen(decoder: Address, keep: Callable[[bytes], None]) -> None:
    told = None  # a decoder may be off for days, and volunteers log to SD cards
    while True:
        try:
            async with connection(decoder, None) as (reader, writer):
                _probe(writer.get_extra_info("socket"))
                _log.info("reading the decoder at %s", decoder)
                told = None
                await _read(reader, keep)
        except OSError as error:
            if (cause := cause_of(error)) != told:
                _log.warning("no decoder at %s: %s", decoder, cause)
            told = cause
        await asyncio.sleep(1.0)


def _probe(link: socket.socket) -> None:
    """We send a decoder nothing, so only a probe learns that its machine has restarted."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        link.setsockopt(socket.IPPROTO_TCP, option, _PROBE_S)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, int(_SILENCE_S / _PROBE_S))


async def _read(reader: asyncio.StreamReader, keep: Callable[[bytes], None]) -> None:
    rest, warned = b"", False
    while True:
        async with asyncio.timeout(_SILENCE_S):
            if not (data := await reader.read(PIECE_BYTES)):
                raise ConnectionError("the connection was closed")
        frames, rest = whole_frames(rest + data)
        if frames:
            keep(frames)
        elif not warned and b"\x1a" not in rest + data and b"\n" in data:
            _log.error("the decoder sends text: give its Beast output port, usually 30005")
            warned = True
        await asyncio.sleep(PIECE_S if len(data) < PIECE_BYTES else 0)

"""What `skywatch feed` and an ingest node say to each other: MessagePack, each after its length.

The feeder says Hello and gets a Welcome. Then it sends numbered Pieces, and gets Acks. It sends
whatever was not acknowledged again on its next connection, to any node. The cluster knows a
reception that comes on two connections for one.
"""

import asyncio
from typing import Final, Literal, TypeVar

import msgspec

PIECE_BYTES: Final = 16 * 1024
_GARBLED = "the other side does not speak relay/1"
_T = TypeVar("_T")


class Hello(msgspec.Struct, frozen=True):
    uuid: str
    spool: int  # names this run of numbers
    format: Literal["relay/1"] = "relay/1"
    ack_s: float = 0.0  # the least time between Acks, which cost the node a write each
    sent_s: float | None = None  # the feeder's uptime


class Welcome(msgspec.Struct, frozen=True):
    node: str  # names the reception log, whatever address reached it
    recorded: int = 0
    refusal: str = ""


class Piece(msgspec.Struct, frozen=True, array_like=True):
    number: int
    age_s: float  # from when the feeder got it from the decoder until it sent it
    data: bytes  # whole Beast frames
    sent_s: float | None = None  # the feeder's uptime, which shows how long it then queued
    sent_after: float = 0.0  # the last Ack's `time`, and as long as had passed since that came
    is_sure: bool = True  # false if its age spans a reboot


class Ack(msgspec.Struct, frozen=True, array_like=True):
    recorded: int  # every piece up to this one that was sent on this connection
    time: float = 0.0  # the node's


def encode(message: Hello | Welcome | Piece | Ack) -> bytes:
    data = msgspec.msgpack.encode(message)
    return len(data).to_bytes(2) + data


def split(data: bytes, kind: type[_T], most: int = -1) -> tuple[list[_T], bytes]:
    """The whole messages at the start of `data`, and the rest. Raises ConnectionError."""
    messages: list[_T] = []
    start = 0
    while len(messages) != most:
        end = start + 2 + int.from_bytes(data[start : start + 2])
        if end > len(data):
            break
        messages.append(_decode(data[start + 2 : end], kind))
        start = end
    return messages, data[start:]


async def receive(reader: asyncio.StreamReader, kind: type[_T]) -> _T:
    """Raises OSError if the connection ends, or if the other side speaks something else."""
    try:
        size = int.from_bytes(await reader.readexactly(2))
        return _decode(await reader.readexactly(size), kind)
    except asyncio.IncompleteReadError:
        raise ConnectionError("the connection was closed") from None


def _decode(data: bytes, kind: type[_T]) -> _T:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise ConnectionError(_GARBLED) from None

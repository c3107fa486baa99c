"""What `skywatch feed` and an ingest node say to each other: MessagePack, each after its length.

The feeder says Hello and gets a Welcome. Then it sends numbered Pieces, and gets an Ack whenever
more are recorded. A node skips a piece whose number is not above the last that it took from that
spool, and its log remembers the number. So a piece can safely be sent to the same node again.
"""

import asyncio
from collections.abc import Awaitable
from typing import Final, Literal, TypeVar

import msgspec

PIECE_BYTES: Final = 16 * 1024
_T = TypeVar("_T")


class Hello(msgspec.Struct, frozen=True):
    uuid: str
    spool: int  # a new spool numbers its pieces afresh
    format: Literal["relay/1"] = "relay/1"


class Welcome(msgspec.Struct, frozen=True):
    node: str  # names the reception log, whatever address reached it
    recorded: int = 0
    refusal: str = ""


class Piece(msgspec.Struct, frozen=True, array_like=True):
    number: int
    age_s: float  # since the feeder got it from the decoder
    data: bytes  # whole Beast frames


class Ack(msgspec.Struct, frozen=True, array_like=True):
    recorded: int  # every piece up to this one that was sent to this node


def send(writer: asyncio.StreamWriter, message: Hello | Welcome | Piece | Ack) -> None:
    data = msgspec.msgpack.encode(message)
    writer.write(len(data).to_bytes(2) + data)


async def receive(reader: asyncio.StreamReader, kind: type[_T]) -> _T:
    """Raises OSError if the connection ends, or if the other side speaks something else."""
    try:
        size = int.from_bytes(await reader.readexactly(2))
        return msgspec.msgpack.decode(await reader.readexactly(size), type=kind)
    except asyncio.IncompleteReadError:
        raise ConnectionError("the connection was closed") from None
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise ConnectionError("the other side does not speak relay/1") from None


async def within(work: Awaitable[_T], seconds: float) -> _T:
    """`asyncio.wait_for`, which in Python 3.11 can swallow a cancellation."""
    async with asyncio.timeout(seconds):
        return await work

"""Keeps a copy of the writer's local checkpoint in the folder of a scorer that is in reserve.

If the writer and its standby fail together, the reserve then has seconds of input to run again,
and not a minute. Safety never depends on this: a local checkpoint is checked as it is loaded.
"""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec

from skywatch.cluster.logs import Shard
from skywatch.cluster.node import Node
from skywatch.live.scoring.checkpoints import LOCAL_FILE, LOCAL_HEADER, write_local
from skywatch.storage.log import Bus

_PIECE_BYTES: Final = 512 << 10
"""One goes each round trip. Heartbeats queue behind it."""
_LOOK_S: Final = 2.0
_ANSWER_S: Final = 3.0


class _Request(msgspec.Struct, frozen=True, array_like=True):
    header: bytes  # of the file that the asker has the start of. It names a tick and a checksum.
    offset: int


class _Piece(msgspec.Struct, frozen=True, array_like=True):
    machine: str
    size: int  # of the whole file
    offset: int  # 0, whatever was asked for, if the file is another than the asker has
    data: bytes


async def serve_copies(node: Node, shard: Shard) -> None:
    """For the writer. Runs until it is cancelled."""
    async with node.store.bus.subscribe(_subject(shard)) as requests:
        async for message in requests:
            request = msgspec.msgpack.decode(message.data, type=_Request)
            piece = await asyncio.to_thread(_read, node.data_dir, node.machine, request)
            await node.store.bus.publish(message.reply, msgspec.msgpack.encode(piece))


async def keep_a_copy(bus: Bus, shard: Shard, folder: Path) -> None:
    """Runs until it is cancelled."""
    request, pieces, machine = _Request(b"", 0), list[bytes](), ""
    while True:
        if not pieces:
            await asyncio.sleep(_LOOK_S)
        with suppress(TimeoutError):
            asked = msgspec.msgpack.encode(request)
            answer = await bus.request(_subject(shard), asked, _ANSWER_S, at=machine)
            piece = msgspec.msgpack.decode(answer, type=_Piece)
            header = request.header if piece.offset else piece.data[: LOCAL_HEADER.size]
            request, machine = _Request(header, piece.offset + len(piece.data)), piece.machine
            pieces = [*(pieces if piece.offset else ()), piece.data] if piece.data else []
            if pieces and request.offset == piece.size:
                await asyncio.to_thread(write_local, folder, *pieces)
                pieces = []


def _read(folder: Path, machine: str, request: _Request) -> _Piece:
    with suppress(OSError), (folder / LOCAL_FILE).open("rb") as file:
        offset = request.offset if file.read(LOCAL_HEADER.size) == request.header else 0
        size = file.seek(0, 2)
        file.seek(offset)
        return _Piece(machine, size, offset, file.read(_PIECE_BYTES))
    return _Piece(machine, 0, 0, b"")


def _subject(shard: Shard) -> str:
    return f"reserve.{shard.log}"

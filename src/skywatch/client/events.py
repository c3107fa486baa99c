"""Server-sent events, as far as a gateway uses them."""

from collections.abc import AsyncIterable, AsyncIterator
from typing import Any, NamedTuple

import msgspec


class Event(NamedTuple):
    kind: str  # "verdicts", "alert" and the like, or "comment" for a sign of life
    id: str | None
    raw: bytes

    @property
    def data(self) -> Any:
        """The JSON, decoded afresh on each use."""
        return msgspec.json.decode(self.raw)


async def read_events(chunks: AsyncIterable[bytes]) -> AsyncIterator[Event]:
    """An event that the connection cuts short is never yielded."""
    pieces: list[bytes] = []  # of one line, which may be megabytes long
    fields: dict[bytes, bytes] = {}
    async for chunk in chunks:
        start = 0
        while (end := chunk.find(b"\n", start)) >= 0:  # many times faster than `split`
            line, pieces, start = b"".join([*pieces, chunk[start:end]]), [], end + 1
            if line:
                name, _, value = line.partition(b": ")
                fields[name] = value
                continue
            if b"event" in fields:
                yield Event(fields[b"event"].decode(), fields[b"id"].decode(), fields[b"data"])
            elif b"" in fields:
                yield Event("comment", fields.get(b"id", b"").decode() or None, fields[b""])
            fields = {}
        pieces.append(chunk[start:])

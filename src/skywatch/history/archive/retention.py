"""Thins a segment that is past the retention, down to what replays the verdicts of incidents.

An aircraft's verdicts depend only on its own receptions, the uptimes, the models and a checkpoint.
A segment in the first format comes out in today's.
"""

import asyncio

from skywatch.cluster.logs import CELLS
from skywatch.cluster.node import Node
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import Manifest, Part, encode_manifest
from skywatch.history.archive.sources import Fetched, Sources
from skywatch.history.archive.tables.parts import decode_part, encode_part


class Thinner:
    def __init__(self, node: Node, catalogue: Catalogue, sources: Sources) -> None:
        self._node, self._catalogue, self._sources = node, catalogue, sources

    async def thin(self, folder: Folder, segment: Segment, archived: int) -> None:
        """`archived` is the last segment that has been written."""
        suspects, in_use = await self._replayed_from(segment, archived)
        receivers = [receiver.id for receiver in self._node.registry.receivers]
        own_suspects = (await self._sources.manifest(segment.name)).suspects
        parts: list[Part] = []

        def tables_of(part: Part) -> list[str]:
            if part.kind == "whole" and not (suspects or in_use or CELLS in part.ranges):
                return []
            return [name for name in part.files if suspects or name not in ("uptimes", "beats")]

        def encode(fetched: Fetched) -> None:
            part = fetched[0]
            if part.kind in ("receptions", "verdicts"):
                part = Part("traffic", part.ranges)
            kept = decode_part(fetched, suspects)
            part, files = encode_part(part, (segment.number, len(parts)), kept, receivers)
            folder.stage(segment.name, files)
            parts.extend([part] if files else [])

        for fetched in await self._sources.fetch(segment.name, tables_of):
            await self._node.way.give()
            await asyncio.to_thread(encode, fetched)
        manifest = encode_manifest(Manifest(parts, thinned=True, suspects=own_suspects))
        await asyncio.to_thread(folder.finish, segment.name, manifest)

    async def _replayed_from(self, segment: Segment, archived: int) -> tuple[frozenset[int], bool]:
        """The suspects whose replay may read this segment, and whether future ones still could."""
        gained = segment.ranges(await self._catalogue.get(segment.number - 1))
        ends = {log: end for log, (_, end) in gained.items()}
        suspects: set[int] = set()
        for number in range(segment.number, archived + 1):
            later = await self._catalogue.get(number)
            suspects.update(later.suspects, (await self._sources.manifest(later.name)).suspects)
            if later.anchor and later.is_independent_of(ends):
                return frozenset(suspects), False
        return frozenset(suspects), True

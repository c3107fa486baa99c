"""Thins a segment that is past the retention, down to what replays the verdicts of incidents.

An aircraft's verdicts depend only on its own receptions, the uptimes, the models and a checkpoint.
A segment in the first format comes out in today's.
"""

import asyncio
from contextlib import aclosing
from typing import Final

from skywatch.cluster.logs import ALERTS, CELLS
from skywatch.cluster.node import Node
from skywatch.core.second_look.planning import LEAD_S, LONGEST_LOOK_S, TAIL_S
from skywatch.history.archive.afterwards import Openings
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.episodes import steps_from
from skywatch.history.archive.manifest import Manifest, Part
from skywatch.history.archive.sources import Fetched, Sources
from skywatch.history.archive.tables.contents import aircraft_in_incidents
from skywatch.history.archive.tables.parts import decode_part, encode_part, table_of

_AROUND_S: Final = 120.0
"""Kept on each side of an incident. Its evidence runs for 90 s, however soon it closes."""


class Thinner:
    def __init__(self, node: Node, catalogue: Catalogue, sources: Sources) -> None:
        self._node, self._catalogue, self._sources = node, catalogue, sources
        self._openings = Openings(node.store)

    async def thin(self, segment: Segment, anchor: Segment) -> tuple[Manifest, dict[str, bytes]]:
        """Verdicts up to `anchor` may replay from this segment, and no later ones do."""
        first, last = await self._around(segment)
        suspects = await self._suspects(first, max(last, anchor.number))
        suspects |= await self._tracked(first, last) | await self._alerted(segment)
        suspects |= await self._found_afterwards(segment, anchor)
        receivers = [receiver.id for receiver in self._node.registry.receivers]
        own_suspects = (await self._sources.manifest(segment)).suspects
        parts: list[Part] = []
        contents: dict[str, bytes] = {}

        def tables_of(part: Part) -> list[str]:
            if part.kind == "whole" and not (suspects or CELLS in part.ranges):
                return []
            return [name for name in part.files if suspects or name not in ("uptimes", "beats")]

        def encode(fetched: Fetched) -> None:
            part = fetched[0]
            if part.kind in ("receptions", "verdicts"):
                part = Part("traffic", part.ranges)
            kept = decode_part(fetched, suspects)
            part, files = encode_part(part, (segment.number, len(parts)), kept, receivers)
            contents.update(files)
            parts.extend([part] if files else [])

        for fetched in await self._sources.fetch(segment, tables_of):
            await self._node.way.give()
            await asyncio.to_thread(encode, fetched)
        return Manifest(parts, thinned=True, suspects=own_suspects), contents

    async def _around(self, segment: Segment) -> tuple[int, int]:
        """The first and the last segment within `_AROUND_S` of this one."""
        since = (await self._catalogue.get(segment.number - 1)).through - _AROUND_S
        until, archived = segment.through + _AROUND_S, (await self._catalogue.newest()).archived
        first = await self._catalogue.bisect(segment.number - 1, lambda each: each.through > since)
        last = await self._catalogue.bisect(archived, lambda each: each.through > until)
        return first, min(last, archived)

    async def _suspects(self, first: int, last: int) -> frozenset[int]:
        suspects: set[int] = set()
        async for segment in self._catalogue.read(first, last):
            suspects.update(segment.suspects, (await self._sources.manifest(segment)).suspects)
        return frozenset(suspects)

    async def _tracked(self, first: int, last: int) -> set[int]:
        """An aircraft that has lost its fix has no verdicts, but its points name its incident."""

        def named(fetched: Fetched) -> set[int]:
            return aircraft_in_incidents(table_of(fetched[1]["tracks"]))

        found: set[int] = set()
        async for segment in self._catalogue.read(first, last):
            for fetched in await self._sources.fetch(segment, lambda part: ["tracks"]):
                found |= await asyncio.to_thread(named, fetched)
        return found

    async def _alerted(self, segment: Segment) -> set[int]:
        """An incident may close long after the last verdict or point that names it."""
        since = (await self._catalogue.get(segment.number - 1)).through - _AROUND_S
        store, found = self._node.store, set[int]()
        last = await (await store.log(ALERTS)).last()
        async with aclosing(steps_from(store, since, last)) as steps:
            async for step in steps:
                if step.time > segment.through + _AROUND_S:
                    break
                found.update(int(each.alert.aircraft, 16) for each in step.deliveries)
        return found

    async def _found_afterwards(self, segment: Segment, anchor: Segment) -> set[int]:
        """A second look's incident replays from segments in which no verdict names it."""
        since = (await self._catalogue.get(segment.number - 1)).time - _AROUND_S
        until = anchor.time + LEAD_S + LONGEST_LOOK_S + TAIL_S
        alerts = await self._openings.afterwards(since, until)
        return {int(alert.aircraft, 16) for alert in alerts if alert.time < until}

"""Thins a segment that is past the retention, down to what replays the verdicts of incidents.

An aircraft's verdicts depend only on its own receptions, the uptimes, the models and a checkpoint.
"""

import asyncio

import numpy as np

from skywatch.cluster.logs import CELLS
from skywatch.storage.archive import receptions, verdicts
from skywatch.storage.archive.catalogue import Catalogue, Segment
from skywatch.storage.archive.parts import Manifest, encode_manifest, encode_part
from skywatch.storage.archive.shelf import MANIFEST, Shelf
from skywatch.storage.archive.sources import Sources


async def thin(catalogue: Catalogue, sources: Sources, shelf: Shelf, segment: Segment) -> None:
    """Stage the thinned segment."""
    suspects, in_use = await _replayed_from(catalogue, segment)
    addresses = np.array(sorted(suspects), np.uint32)
    parts = []
    for index, part in enumerate((await sources.manifest(segment.name)).parts):
        if part.kind == "whole" and not (suspects or in_use or CELLS in part.ranges):
            continue
        tables = await sources.tables(segment.name, part)
        if part.kind != "whole":
            only = receptions.only_aircraft if part.kind == "receptions" else verdicts.only_aircraft
            tables = await asyncio.to_thread(only, tables, addresses)
        thinned, contents = await asyncio.to_thread(encode_part, part.kind, index, tables)
        await asyncio.to_thread(shelf.stage, segment.name, contents)
        parts.append(thinned)
    manifest = encode_manifest(Manifest(parts, thinned=True))
    await asyncio.to_thread(shelf.stage, segment.name, {MANIFEST: manifest})


async def _replayed_from(catalogue: Catalogue, segment: Segment) -> tuple[set[int], bool]:
    """The suspects whose replay may read this segment, and whether future ones still could."""
    before = (await catalogue.get(segment.number - 1)).ends
    gained = {log: end for log, end in segment.ends.items() if end > before.get(log, 0)}
    gained.pop(CELLS, None)
    suspects: set[int] = set()
    for number in range(segment.number, await catalogue.count() + 1):
        later = await catalogue.get(number)
        suspects.update(later.suspects)
        if later.anchor and all(later.needed.get(log, 0) > end for log, end in gained.items()):
            return suspects, False
    return suspects, True

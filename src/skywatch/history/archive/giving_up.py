"""Replaces a segment that nobody has whole by its sound parts, so that nothing waits for it."""

import asyncio
import contextlib
from collections.abc import Container
from typing import Final

from msgspec.structs import replace

from skywatch.base.errors import InputError, SkywatchError
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Registry
from skywatch.history.archive.bucket import Bucket
from skywatch.history.archive.catalogue import Catalogue, Segment, number_of
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import OTHER_FRAMES, File, Manifest
from skywatch.history.archive.shelf import Shelf, put
from skywatch.history.archive.sources import Sources
from skywatch.storage.log import Store

_SELF_CONTAINED: Final = {"tracks", "uptimes", *OTHER_FRAMES}
"""A part's other tables can be read only together, as its receptions and verdicts are."""


async def give_up(config: Config, store: Store, registry: Registry, name: str) -> Manifest:
    """Returns what is left, which counts as thinned. Archivers copy it as they would any other."""
    segment, layout = await _named(await Catalogue.open(store), name), config.layout
    sources = Sources.of_cluster(config, store, registry)
    manifests, sound = await sources.remains(segment)
    if any(sound.keys() >= {*manifest.files} for manifest in manifests):
        raise InputError(f"segment {name} is not lost: each of its files has a sound copy")
    silent = {each.machine for each in layout.archivers if sources.remote(each).has_failed}
    if silent := silent | layout.lost.keys() - {*layout.leavers}:
        raise SkywatchError(
            f"{min(silent)} does not answer, and may have segment {name}: start it, or remove it"
        )
    remainders = (_remainder(each, sound.keys()) for each in manifests)
    left = max(remainders, key=_size, default=Manifest([], thinned=True, given_up=True))
    shelf, contents = _shelf(config, registry), {file.name: sound[file] for file in left.files}
    await asyncio.to_thread(put, shelf, shelf.name_of(segment), left, contents.__getitem__)
    return left


async def _named(catalogue: Catalogue, name: str) -> Segment:
    with contextlib.suppress(ValueError):
        is_listed = 0 < (number := number_of(name)) <= await catalogue.count(surely=True)
        if is_listed and (segment := await catalogue.get(number)).name == name:
            if number > (await catalogue.newest()).archived:
                raise InputError(f"segment {name} is too new: try again after the next is listed")
            return segment
    raise InputError(f"there is no segment {name}; `status` names one like 2027-01-05/00000042")


def _remainder(manifest: Manifest, sound: Container[File]) -> Manifest:
    parts = []
    for part in manifest.parts:
        tables = {table for table, file in part.files.items() if file in sound}
        if part.files.keys() - tables - _SELF_CONTAINED:
            tables &= _SELF_CONTAINED
        if files := {table: file for table, file in part.files.items() if table in tables}:
            parts.append(replace(part, files=files))
    return Manifest(parts, True, manifest.suspects, given_up=not manifest.has_expired)


def _size(manifest: Manifest) -> int:
    return sum(file.size for file in manifest.files)


def _shelf(config: Config, registry: Registry) -> Shelf:
    if place := registry.settings.object_store:
        return Bucket.at(place, config.layout.cluster_id)
    own = (each for each in config.layout.archivers if config.machine in (None, each.machine))
    for path in map(config.data_dir, own):
        if path and path.exists():
            return Folder(path)
    raise InputError("run this in the folder of a machine that is running, and is not leaving")

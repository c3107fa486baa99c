"""Changes the object store's setting, unless that would leave a segment out of reach."""

import asyncio

from msgspec.structs import replace

from skywatch.base.errors import SkywatchError
from skywatch.cluster.access import connect, majority_answers
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Change, ObjectStore, Registry
from skywatch.history.archive.backlog import reported_archived
from skywatch.history.archive.bucket import Bucket, address_of, in_thread
from skywatch.history.archive.catalogue import Catalogue
from skywatch.history.archive.sources import Sources, Unavailable
from skywatch.storage.log import Store

_AT_ONCE = 16


async def change_store(
    config: Config, before: ObjectStore | None, place: ObjectStore | None
) -> None:
    def propose(registry: Registry) -> Change:
        if registry.settings.object_store != before:
            raise SkywatchError("somebody else has just changed the object store: try again")
        return Change(settings=replace(registry.settings, object_store=place))

    moves = before and address_of(before) != address_of(place)
    if before and moves and before.local_hours is not None:
        raise SkywatchError(
            f"{before.url} may have the only copy of some segments. First give --not-durable by "
            "itself, so that the machines take them back"
        )
    # To stop trusting a store must not need its answer.
    if place and not (before and place == replace(before, local_hours=None)):
        await in_thread(Bucket.at(place, config.layout.cluster_id).check_usable)
    async with connect(config) as (store, registry):
        if moves:
            afterwards = Registry()
            afterwards.apply(propose(registry))
            newest = replace(config, layout=registry.layout or config.layout)
            await _require_all(store, Sources.of_cluster(newest, store, afterwards))
        async with majority_answers(config):
            await registry.edit(propose)


async def _require_all(store: Store, sources: Sources) -> None:
    """A segment that is not yet archived is excused: it will be written from the logs."""
    catalogue, reported = await Catalogue.open(store), await reported_archived(store.bus)
    newest = await catalogue.get(await catalogue.count(surely=True))
    archived = newest.number if reported is None else max(reported, newest.archived)
    segments = [segment async for segment in catalogue.read(1, archived)]
    try:
        for start in range(0, len(segments), _AT_ONCE):
            await asyncio.gather(*map(sources.manifest, segments[start : start + _AT_ONCE]))
    except Unavailable as error:
        raise SkywatchError(
            f"{error}. The machines are still taking it back: wait until `status` passes"
        ) from error

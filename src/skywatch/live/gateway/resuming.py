"""Checks the place at which a verdict stream resumes, since a wrong one would give silence."""

import asyncio
from functools import partial

from aiohttp import web

from skywatch.cluster.logs import shard_log
from skywatch.formats.tick import decode_progress
from skywatch.live.delivery.publisher import KEEP_TICKS
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.gateway import Gateway
from skywatch.storage.log import Log
from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.search import bisect_log

_FOREIGN = "Last-Event-ID is not an id from this cluster's verdict stream"


async def parse_place(gateway: Gateway, event_id: str) -> Place:
    if place := Place.parse(gateway.node.newest_layout, event_id):
        return place
    await gateway.confirm_registry()  # the shards may have changed since we last heard
    if place := Place.parse(gateway.node.newest_layout, event_id):
        return place
    raise web.HTTPBadRequest(text=_FOREIGN)


async def settle_place(gateway: Gateway, place: Place) -> None:
    """Refuse a place that the logs have dropped, or have never reached."""
    shards = range(len(place.numbers))
    await asyncio.gather(*(_settle_shard(gateway, place, shard) for shard in shards))


async def _settle_shard(gateway: Gateway, place: Place, shard: int) -> None:
    feed, generation = gateway.feed, place.generation
    after = place.numbers[shard]
    begun = after + place.has_begun(shard)
    log = await gateway.node.store.log(shard_log(generation, shard))
    ways = partial(_in_feed, feed, generation, shard, begun), partial(_is_tick, log, begun)
    if not await first_answer((way() for way in ways), stagger_s=0):
        raise web.HTTPBadRequest(text=_FOREIGN)
    if generation == feed.generation and after >= feed.rings[shard].last - KEEP_TICKS:
        return
    first = await (log.first() if place.since else feed.first(log))
    if place.since:
        after = max(after, await _last_before(log, place.since, max(first, after + 1)))
        place.advance(shard, after)
    if first > after + 1:
        raise web.HTTPGone(text="Last-Event-ID is too old; connect without it")


async def _in_feed(feed: Feed, generation: int, shard: int, number: int) -> bool:
    while generation != feed.generation or number > feed.rings[shard].last:
        await asyncio.wait([feed.round_ended])
    return True


async def _is_tick(log: Log, number: int) -> bool:
    """Whether that entry exists, and is not the seal. Only a doubt costs a write."""
    if (last := await log.reached(number + 1)) < number:
        last = await log.last()
    if number == last > 0:
        return not decode_progress((await log.get(last)).data).successors
    return number <= last


async def _last_before(log: Log, time: float, first: int) -> int:
    """The last tick, from `first` on, that is known to have been issued before that time, or 0."""
    last = await log.last_hint() - 1  # the very last may be the seal
    found = await bisect_log(log.get, first, last, lambda d: decode_progress(d).issued >= time)
    return found - 1 if found > first else 0

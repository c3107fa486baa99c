"""The node that checks and mends the replicas on its machine, and tells if that is slow."""

import asyncio

from prometheus_client import Gauge

from skywatch.cluster.config import AUTHORITY_KEY
from skywatch.cluster.node import Node
from skywatch.storage.log.jetstream.distances import slow_links
from skywatch.storage.log.server.keeper import keep
from skywatch.storage.log.server.slowness import Slowness

_ROUND_TRIP = Gauge("skywatch_round_trip_seconds", "From this machine to a data centre", ["to"])


async def run(node: Node) -> None:
    data = node.config.folder / node.config.data
    if node.machine in node.layout.servers:
        replicas = data / node.layout.storage_name(node.machine)
        work = keep(node.store, node.machine, replicas, node.way.give)
    else:
        node.store.links.is_prober = True
        work = Slowness(node.store, node.machine, data, lambda: False).watch()
    node.ready()
    await asyncio.gather(work, _show_links(node))


async def _show_links(node: Node) -> None:
    while True:
        await asyncio.sleep(1)
        distances_s = node.store.links.distances_s
        _ROUND_TRIP.clear()
        for datacenter, trip_s in distances_s.items():
            _ROUND_TRIP.labels(datacenter).set(trip_s)
        node.alarms.pop("links", None)
        node.alarms.pop("authority", None)
        if node.config.tls and node.config.tls.ca.with_name(AUTHORITY_KEY).exists():
            node.alarms["authority"] = (
                "its machine holds the authority's key: rotate the credentials"
            )
        if slow := slow_links(distances_s):
            node.alarms["links"] = slow

"""Maps coverage beside the calibrator, which has the newest model and a standby that is as ready.

The map is not saved. It goes by the bus to the gateways and the dispatcher, every few seconds.
Who was listening is kept in a ledger, so that no restart or new machine hides their loss.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress

import numpy as np
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.cluster.logs import LISTENERS
from skywatch.cluster.node import Node
from skywatch.core.coverage import roll
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.coverage import SUBJECT, encode_coverage
from skywatch.live.ingest.peers import reports as peers
from skywatch.storage.log import Ledger

_FORMAT = "roll/1"
_TRIM_ENTRIES = 100
_SKY, _SKY_FORMAT = "calibrator.sky", "sky/1"


def warm() -> None:
    model, warming = Model.blank(make_sites(["warm"], [0.0], [0.0], [0.0])), roll.Roll()
    warming.call(model, np.ones(1, bool), np.ones(1, bool))
    warming.coverage(model, 0.0)


async def map_coverage(node: Node, listeners: roll.Roll, newest: Callable[[], Model]) -> None:
    """The map never waits for the ledger."""
    mapped = asyncio.Event()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_keep_roll(node, listeners, mapped))
        await _take_rounds(node, listeners, newest, mapped)


async def tell_of_sky(node: Node, region: roll.Roll) -> None:
    """Only a region's own calibrator sees where its aircraft are."""
    while True:
        await asyncio.sleep(roll.ROUND_S / 2)
        places = await asyncio.to_thread(region.hand_over)
        await node.store.bus.publish(_SKY, pack(_SKY_FORMAT, places.astype(np.float32)))


async def recall_roll(ledger: Ledger, listeners: roll.Roll, now: Callable[[], float]) -> None:
    if entry := await ledger.latest():
        saved, ages_s = unpack(_FORMAT, zstandard.decompress(entry.data), tuple[float, Array])
        listeners.recall(ages_s + max(now() - saved, 0.0))


async def save_roll(ledger: Ledger, listeners: roll.Roll, now: float) -> None:
    number = await ledger.append(zstandard.compress(pack(_FORMAT, (now, listeners.ages_s()))))
    if number % _TRIM_ENTRIES == 0:
        await ledger.trim(number)


async def _keep_roll(node: Node, listeners: roll.Roll, mapped: asyncio.Event) -> None:
    ledger = await node.store.ledger(LISTENERS)
    await recall_roll(ledger, listeners, node.now)
    while True:
        mapped.clear()
        await mapped.wait()
        await save_roll(ledger, listeners, node.now())


async def _take_rounds(
    node: Node, listeners: roll.Roll, newest: Callable[[], Model], mapped: asyncio.Event
) -> None:
    def take_round(model: Model, reports: list[peers.Report]) -> bytes:
        count = len(model.sites.ids)
        sending = _any((r.connected if r.hearing is None else r.hearing for r in reports), count)
        listeners.call(model, sending, _any((each.attached for each in reports), count))
        is_active = node.facts.get("duty") == "active"
        return encode_coverage(listeners.coverage(model, node.now())) if is_active else b""

    bus = node.store.bus
    async with bus.subscribe(peers.SUBJECT) as inbox, bus.subscribe(_SKY) as skies:
        while True:
            await asyncio.sleep(roll.ROUND_S)
            for message in skies.drain():
                with suppress(FormatError):
                    listeners.take_over(unpack(_SKY_FORMAT, message.data, np.ndarray))
            reports = []
            for message in inbox.drain():
                with suppress(FormatError):  # from another release
                    reports.append(peers.decode_report(message.data))
            # Otherwise the silence may be this node's own, and the map is left to go stale.
            if reports and node.store.bus.connected and newest().sites.ids:
                data = await asyncio.to_thread(take_round, newest(), reports)
                if data:
                    await node.store.bus.publish(SUBJECT, data)
                    mapped.set()


def _any(bits: Iterable[Array | None], count: int) -> Array:
    found = np.zeros(count, np.uint8)
    for each in bits:
        if each is not None and len(each):
            found |= np.unpackbits(each, count=count)
    return found.astype(bool)

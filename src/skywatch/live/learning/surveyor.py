"""Maps coverage beside the calibrator, which has the newest model and a standby that is as ready.

The map is not saved. It goes by the bus to the gateways and the dispatcher, every few seconds.
Who was listening is kept in the node's folder, so that a restart does not hide their loss.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import numpy as np
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.cluster.node import Node
from skywatch.core.coverage import roll
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.coverage import SUBJECT, encode_coverage
from skywatch.live.ingest import peers

_FORMAT = "roll/1"


def warm() -> None:
    model, warming = Model.blank(make_sites(["warm"], [0.0], [0.0], [0.0])), roll.Roll()
    warming.call(model, np.ones(1, bool), np.ones(1, bool))
    warming.coverage(model, 0.0)


def save_roll(path: Path, listeners: roll.Roll, now: float) -> None:
    data = pack(_FORMAT, (now, listeners.absences_s()))
    with suppress(OSError):  # a bad disk must not stop the map
        write_private(path, zstandard.ZstdCompressor(write_checksum=True).compress(data))


def load_roll(path: Path, listeners: roll.Roll, now: float) -> None:
    with suppress(OSError, FormatError, zstandard.ZstdError):
        data = zstandard.ZstdDecompressor().decompressobj().decompress(path.read_bytes())
        saved, absences_s = unpack(_FORMAT, data, tuple[float, Array])
        listeners.recall(absences_s + max(now - saved, 0.0))


async def map_coverage(
    node: Node, listeners: roll.Roll, newest: Callable[[], Model], path: Path
) -> None:
    """`path` is where the roll is kept."""
    await asyncio.to_thread(load_roll, path, listeners, node.now())

    def take_round(model: Model, reports: list[peers.Report]) -> bytes:
        count = len(model.sites.ids)
        sending = _any((r.connected if r.hearing is None else r.hearing for r in reports), count)
        listeners.call(model, sending, _any((each.attached for each in reports), count))
        is_active = node.facts.get("duty") == "active"
        return encode_coverage(listeners.coverage(model, node.now())) if is_active else b""

    async with node.store.bus.subscribe(peers.SUBJECT) as inbox:
        while True:
            await asyncio.sleep(roll.ROUND_S)
            reports = []
            for message in inbox.drain():
                with suppress(FormatError):  # from another release
                    reports.append(peers.decode_report(message.data))
            # Otherwise the silence may be this node's own, and the map is left to go stale.
            if reports and node.store.bus.connected and newest().sites.ids:
                data = await asyncio.to_thread(take_round, newest(), reports)
                if data:
                    await node.store.bus.publish(SUBJECT, data)
                await asyncio.to_thread(save_roll, path, listeners, node.now())


def _any(bits: Iterable[Array | None], count: int) -> Array:
    found = np.zeros(count, np.uint8)
    for each in bits:
        if each is not None and len(each):
            found |= np.unpackbits(each, count=count)
    return found.astype(bool)

"""The metric of receivers by state, which every gateway shows, since any may be the one left.

A count asks every ingest node and decodes the model. So one gateway makes it and tells the others,
each of which waits a little longer than the last before it stands in.
"""

import asyncio
import contextlib
from collections import Counter
from typing import Final, NamedTuple

import structlog
from prometheus_client import Gauge

from skywatch.base.packing import pack, unpack
from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.live.gateway.volunteers import Calibration, describe_all

FORMAT: Final = "census/1"
EVERY_S, TURN_S = 30.0, 1.0
_SUBJECT: Final = "gateways.census"

_RECEIVERS = Gauge("skywatch_receivers", "Enrolled receivers", ("state", "used"))


class _Census(NamedTuple):
    by: str
    counts: list[tuple[str, str, int]] | None = None  # none as it begins


async def count_receivers(node: Node) -> None:
    bus, calibration = node.store.bus, Calibration(node.store)
    async with bus.subscribe(_SUBJECT) as inbox:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(EVERY_S + TURN_S * _turn(node)):
                    heard = unpack(FORMAT, (await anext(inbox)).data, _Census)
                if heard.by != node.name:
                    calibration = Calibration(node.store)  # which lets go of the model
                    _show(heard)
                continue
            await bus.publish(_SUBJECT, pack(FORMAT, _Census(node.name)))
            try:
                described = await describe_all(node.registry, bus, calibration)
                counts = Counter((each["state"], each["used"]) for each in described.values())
                _show(census := _Census(node.name, [(*kind, n) for kind, n in counts.items()]))
                await bus.publish(_SUBJECT, pack(FORMAT, census))
            except Exception:  # no metric is worth ending the streams for
                structlog.get_logger().exception("could not count the receivers")


def _turn(node: Node) -> int:
    names = [each.name for each in node.newest_layout.with_role(Role.GATEWAY)]
    return [*names, node.name].index(node.name)


def _show(census: _Census) -> None:
    if census.counts is not None:
        _RECEIVERS.clear()
        for state, used, count in census.counts:
            _RECEIVERS.labels(state, used).set(count)

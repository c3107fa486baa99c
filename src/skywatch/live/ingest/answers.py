"""An ingest node's answers to enquiries."""

import asyncio
import math
from collections import deque

import msgspec
import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.cluster.node import Node
from skywatch.core.intake.quarantine import ADVICE, Reason
from skywatch.live.ingest.batching.batcher import Batcher
from skywatch.live.ingest.connections.sweep import Feeders
from skywatch.live.ingest.enquiry import ALL, SUBJECT, HubState, NodeState, ReceiverState, telling

_COUNT_EVERY_S = 10.0


class _Rates:
    def __init__(self, node: Node, batcher: Batcher) -> None:
        self._node, self._batcher = node, batcher
        self._counts: deque[tuple[float, Array]] = deque(maxlen=2)

    async def keep(self) -> None:
        while True:
            self._counts.append((self._node.now(), self._batcher.intake.activity()[1].copy()))
            await asyncio.sleep(_COUNT_EVERY_S)

    def add_to(self, state: ReceiverState, row: int) -> ReceiverState:
        feeds, rows = self._batcher.feeds.all_open()
        connected, counts = self._batcher.intake.activity()
        own = feeds[(rows == row) & (feeds < len(counts))]
        if not len(own) or not self._counts:
            return state
        then, earlier = self._counts[0]
        sent = counts[own] - np.pad(earlier, (0, len(counts) - len(earlier)))[own]
        spans_s = (self._node.now() - connected[own].clip(then)).clip(1.0)
        rate = round(float((sent / spans_s).max()), 1)
        return replace(state, connected=float(connected[own].min()), positions_per_s=rate)


async def answer_enquiries(node: Node, feeders: Feeders, batcher: Batcher) -> None:
    rates = _Rates(node, batcher)
    async with node.store.bus.subscribe(f"{SUBJECT}.*") as inbox, asyncio.TaskGroup() as tasks:
        tasks.create_task(rates.keep())
        async for message in inbox:
            asked = message.subject.rpartition(".")[2]
            receivers = _receivers(node, batcher, None if asked == ALL else int(asked))
            if asked != ALL:
                receivers = {row: rates.add_to(each, row) for row, each in receivers.items()}
            state = NodeState(node.name, receivers, _hubs(feeders, batcher) if asked == ALL else {})
            await node.store.bus.publish(message.reply, msgspec.msgpack.encode(state))


def _receivers(node: Node, batcher: Batcher, only: int | None) -> dict[int, ReceiverState]:
    feeds, rows = batcher.feeds.all_open()
    if only is not None:
        feeds, rows = feeds[rows == only], rows[rows == only]
    reasons, silences_s = batcher.intake.conditions(feeds, node.now())
    states: dict[int, ReceiverState] = {}
    for row, reason, silent_s in zip(
        rows.tolist(), reasons.tolist(), silences_s.tolist(), strict=True
    ):
        problem = ADVICE[Reason(reason)] if reason else None
        state = ReceiverState(node.name, None if math.isnan(silent_s) else silent_s, problem)
        states[row] = max(states[row], state, key=telling) if row in states else state
    return states


def _hubs(feeders: Feeders, batcher: Batcher) -> dict[str, HubState]:
    """A receiver id is half of a secret UUID, so only half of it is told."""
    return {
        hub.sender: HubState(
            len(hub.feeds),
            {
                f"{source >> 32:08x}": count
                for source, count in batcher.strangers[hub.sender].items()
            },
            hub.copies.are_reduced,
        )
        for hub in feeders
        if isinstance(hub.sender, str)
    }

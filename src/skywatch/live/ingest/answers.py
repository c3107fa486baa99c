"""An ingest node's answers to enquiries."""

import math

import msgspec

from skywatch.cluster.node import Node
from skywatch.core.intake.quarantine import ADVICE, Reason
from skywatch.live.ingest.cutter import Cutter
from skywatch.live.ingest.enquiry import ALL, SUBJECT, HubState, NodeState, ReceiverState, telling
from skywatch.live.ingest.sweep import Feeders


async def answer_enquiries(node: Node, feeders: Feeders, cutter: Cutter) -> None:
    async with node.store.bus.subscribe(f"{SUBJECT}.*") as inbox:
        async for message in inbox:
            asked = message.subject.rpartition(".")[2]
            receivers = _receivers(node, cutter, None if asked == ALL else int(asked))
            state = NodeState(node.name, receivers, _hubs(feeders, cutter) if asked == ALL else {})
            await node.store.bus.publish(message.reply, msgspec.msgpack.encode(state))


def _receivers(node: Node, cutter: Cutter, only: int | None) -> dict[int, ReceiverState]:
    feeds, rows = cutter.feeds.all_open()
    if only is not None:
        feeds, rows = feeds[rows == only], rows[rows == only]
    reasons, silences_s = cutter.intake.conditions(feeds, node.now())
    states: dict[int, ReceiverState] = {}
    for row, reason, silent_s in zip(
        rows.tolist(), reasons.tolist(), silences_s.tolist(), strict=True
    ):
        problem = ADVICE[Reason(reason)] if reason else None
        state = ReceiverState(node.name, None if math.isnan(silent_s) else silent_s, problem)
        states[row] = max(states[row], state, key=telling) if row in states else state
    return states


def _hubs(feeders: Feeders, cutter: Cutter) -> dict[str, HubState]:
    """A receiver id is half of a secret UUID, so only half of it is told."""
    return {
        hub.sender: HubState(
            len(hub.feeds),
            {
                f"{source >> 32:08x}": count
                for source, count in cutter.strangers[hub.sender].items()
            },
        )
        for hub in feeders
        if isinstance(hub.sender, str)
    }

"""Asking the ingest nodes about their feeders."""

import asyncio
import math
import secrets
from typing import Final

import msgspec

from skywatch.storage.log import Bus

SUBJECT: Final = "ingest.receiver"
ALL: Final = "all"
_WAIT_S: Final = 0.5


class ReceiverState(msgspec.Struct, frozen=True):
    node: str  # an ingest node that it is connected to
    silent_s: float | None = 0.0  # since its last position; None if this connection has had none
    problem: str | None = None  # why its stream is not used, in words for its volunteer


class HubState(msgspec.Struct, frozen=True):
    receivers: int  # enrolled ones that it has forwarded on this connection
    unknown: dict[str, int]  # frames, by the first eight digits of each other receiver's UUID


class NodeState(msgspec.Struct, frozen=True):
    node: str
    receivers: dict[int, ReceiverState]
    hubs: dict[str, HubState]


async def ask_about(bus: Bus, receiver: int) -> ReceiverState | None:
    """None if no node within reach has it connected."""
    try:
        answer = await bus.request(f"{SUBJECT}.{receiver}", b"", _WAIT_S)
    except TimeoutError:
        return None
    return msgspec.msgpack.decode(answer, type=NodeState).receivers[receiver]


async def ask_nodes(bus: Bus) -> list[NodeState]:
    """Every node that answers in time."""
    reply = f"reply.{secrets.token_hex(8)}"
    async with bus.subscribe(reply) as inbox:
        await bus.publish(f"{SUBJECT}.{ALL}", b"", reply=reply)
        await asyncio.sleep(_WAIT_S)
        return [msgspec.msgpack.decode(each.data, type=NodeState) for each in inbox.drain()]


async def ask_about_all(bus: Bus) -> dict[int, ReceiverState]:
    """By row. Of a receiver's connections, one with a problem counts, or else the liveliest."""
    states = [item for node in await ask_nodes(bus) for item in node.receivers.items()]
    return dict(sorted(states, key=lambda item: telling(item[1])))


def telling(state: ReceiverState) -> tuple[bool, float]:
    """Higher for the connection that says more about its receiver."""
    return bool(state.problem), -math.inf if state.silent_s is None else -state.silent_s

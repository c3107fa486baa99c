"""Asking the ingest nodes about their feeders."""

import asyncio
import contextlib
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
    connected: float | None = None  # these two only if it alone was asked about
    positions_per_s: float | None = None


class HubState(msgspec.Struct, frozen=True):
    receivers: int  # enrolled ones that it has forwarded on this connection
    unknown: dict[str, int]  # frames, by the first eight digits of each other receiver's UUID
    is_reduced: bool = False  # see connections/reduction.py


class NodeState(msgspec.Struct, frozen=True):
    node: str
    receivers: dict[int, ReceiverState]
    hubs: dict[str, HubState]


async def ask_nodes(
    bus: Bus, receiver: int | None = None, nodes: float = math.inf
) -> list[NodeState]:
    """About one receiver, or all. It returns when that many have answered, or when time is up."""
    reply, answers = f"reply.{secrets.token_hex(8)}", dict[str, NodeState]()
    async with bus.subscribe(reply) as inbox:
        await bus.publish(f"{SUBJECT}.{ALL if receiver is None else receiver}", b"", reply=reply)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_WAIT_S):
                while len(answers) < nodes:
                    answer = msgspec.msgpack.decode((await anext(inbox)).data, type=NodeState)
                    answers[answer.node] = answer
    return list(answers.values())


def receivers_in(answers: list[NodeState]) -> dict[int, ReceiverState]:
    """By row. Of a receiver's connections, one with a problem counts, or else the liveliest."""
    states = [item for node in answers for item in node.receivers.items()]
    return dict(sorted(states, key=lambda item: telling(item[1])))


def telling(state: ReceiverState) -> tuple[bool, float]:
    """Higher for the connection that says more about its receiver."""
    return bool(state.problem), -math.inf if state.silent_s is None else -state.silent_s

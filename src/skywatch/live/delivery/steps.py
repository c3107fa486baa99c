"""The alert log. Committing a step saves its alerts and the place in the shard logs together."""

from typing import Final

import msgspec

from skywatch.base.packing import pack, unpack
from skywatch.formats.alerts import Delivery, Notice
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.shards import Position
from skywatch.storage.log import Log

FORMAT: Final = "alerts/2"
_FIRST_FORMAT: Final = "alerts/1"  # the same, without the fields that have defaults
CHECKPOINT_STEPS: Final = 256
"""Every step whose number is a multiple of this holds the whole state."""


class Step(msgspec.Struct, frozen=True):
    time: float  # cluster time; it never goes back
    position: Position
    deliveries: list[Delivery]
    seqs: dict[str, int]  # every operator's last after this step, so that readers can bisect
    state: Dispatcher | None  # after this step
    notices: list[Notice] = []
    notice_seqs: dict[str, int] = {}  # as `seqs`


def encode_step(step: Step) -> bytes:
    return pack(FORMAT, step)


def decode_step(data: bytes) -> Step:
    first = data.startswith(f"{_FIRST_FORMAT}\n".encode())
    return unpack(_FIRST_FORMAT if first else FORMAT, data, Step)


def advance(state: Dispatcher, step: Step) -> None:
    for delivery in step.deliveries:
        state.apply(delivery)
    for notice in step.notices:
        state.areas.note(notice)


async def recover(log: Log, last: int) -> tuple[Dispatcher, Step | None]:
    """The state after step `last`, and that step. The work does not grow with the log."""
    state, step = Dispatcher(), None
    if last:
        async for entry in log.read(max(last - last % CHECKPOINT_STEPS, 1), last):
            step = decode_step(entry.data)
            if step.state is not None:
                state = step.state
            else:
                advance(state, step)
    return state, step

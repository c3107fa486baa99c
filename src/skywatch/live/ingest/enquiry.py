"""Asking the ingest nodes about one receiver's connection."""

from typing import Final

import msgspec

from skywatch.storage.log import Bus

SUBJECT: Final = "ingest.receiver"
_WAIT_S: Final = 0.5


class ReceiverState(msgspec.Struct, frozen=True):
    node: str  # the ingest node that it is connected to
    merged: bool  # its stream holds several radios
    silent_s: float | None = 0.0  # since its last position; None if this connection has had none
    problem: str | None = None  # why its stream is not used, in words for its volunteer


async def ask_about(bus: Bus, receiver: int) -> ReceiverState | None:
    """None if no node within reach has it connected."""
    try:
        answer = await bus.request(f"{SUBJECT}.{receiver}", b"", _WAIT_S)
    except TimeoutError:
        return None
    return msgspec.json.decode(answer, type=ReceiverState)

"""Asking a machine's keeper what is wrong with its replicas."""

from contextlib import suppress
from typing import Final

import msgspec

from skywatch.storage.log.bus import Bus

KEEPER_SUBJECT: Final = "keeper"
COPYING: Final = "copying a replica"
_ANSWER_S: Final = 0.5


async def ask_keeper(bus: Bus, machine: str) -> list[str]:
    with suppress(TimeoutError):  # whether keepers run is the supervisor's business
        answer = await bus.request(f"{KEEPER_SUBJECT}.{machine}", b"", _ANSWER_S, at=machine)
        return msgspec.json.decode(answer, type=list[str])
    return []


async def is_fit_to_lead(bus: Bus, machine: str, lane: str) -> bool:
    """A damaged replica would pass its gaps on, and a server that copies has no room to spare."""
    return not any(each == COPYING or lane in each for each in await ask_keeper(bus, machine))

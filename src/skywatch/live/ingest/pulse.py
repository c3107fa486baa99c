"""What an ingest node says about itself on the bus, once a tick.

Other ingest nodes hear every pulse. Scorers hear only those of a node that is late, which is how
they tell a slow node, worth waiting for, from a dead one.
"""

from contextlib import AbstractAsyncContextManager
from typing import Final

import msgspec

from skywatch.storage.log import Bus, Inbox

_SUBJECT: Final = "pulse"


class Pulse(msgspec.Struct, frozen=True, array_like=True):
    ingest: int
    feeders: int | None  # None while it wants no more
    newest: float  # the last tick in which it read a reception


async def publish_pulse(bus: Bus, pulse: Pulse, *, late: bool) -> None:
    subject = f"{_SUBJECT}.{'late' if late else 'prompt'}"
    await bus.publish(subject, msgspec.msgpack.encode(pulse), redundant=True)


def subscribe_to_pulses(bus: Bus, *, only_late: bool) -> AbstractAsyncContextManager[Inbox]:
    return bus.subscribe(f"{_SUBJECT}.{'late' if only_late else '*'}", redundant=True)


decode_pulse = msgspec.msgpack.Decoder(Pulse).decode

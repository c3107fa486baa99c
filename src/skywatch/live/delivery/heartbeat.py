"""The dispatcher's sign of life. It goes by the bus, so that an idle cluster writes nothing."""

import math
from collections import deque
from typing import Final, NamedTuple

from skywatch.base.packing import pack, unpack
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.storage.log import Bus

FORMAT: Final = "heartbeat/1"
EVERY_S: Final = 0.5
_SUBJECT: Final = "alerts.heartbeat"
_KEPT: Final = 64


class Heartbeat(NamedTuple):
    step: int  # the alert log holds, up to this step,
    through: float  # the alerts of every tick that was issued by this time, less any undue lag

    async def send(self, bus: Bus) -> None:
        await bus.publish(_SUBJECT, pack(FORMAT, self))


class Heartbeats:
    def __init__(self, alerts: SavedAlerts) -> None:
        self._alerts = alerts
        self._heard: deque[Heartbeat] = deque(maxlen=_KEPT)
        self._through, self._through_at = -math.inf, -1  # and the step for which that holds

    async def follow(self, bus: Bus) -> None:
        async with bus.subscribe(_SUBJECT) as inbox:
            async for message in inbox:
                self._heard.append(unpack(FORMAT, message.data, Heartbeat))
                self._through_at = -1

    def through(self) -> float:
        """This process has the alerts of every tick that was issued by this time."""
        if self._through_at != (number := self._alerts.number):
            held = (each.through for each in self._heard if each.step <= number)
            self._through, self._through_at = max(held, default=-math.inf), number
        return self._through

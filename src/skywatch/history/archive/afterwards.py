"""Finds the incidents that a time's messages may have opened, which a second look does late."""

import math
from contextlib import aclosing
from functools import partial

from skywatch.cluster.logs import ALERTS
from skywatch.core.engine.episodes import LATEST_ALERT_S
from skywatch.formats.alerts import Alert
from skywatch.formats.steps import decode_step
from skywatch.storage.log import Store
from skywatch.storage.log.search import bisect_log


class Openings:
    """Reads each step of the alert log once, as long as it is asked of ever later times."""

    def __init__(self, store: Store) -> None:
        self._store, self._since, self._next = store, math.inf, 1
        self._read: list[tuple[float, Alert]] = []

    async def afterwards(self, since: float, until: float) -> list[Alert]:
        """The first alerts from this span, and for as long after it as a look can take."""
        if since < self._since:
            self._read, self._next = [], 1
        self._since, self._read = since, [each for each in self._read if each[0] >= since]
        log, end = await self._store.log(ALERTS), until + LATEST_ALERT_S
        last = await log.last()
        self._next = await bisect_log(log.get, self._next, last, partial(_is_from, since))
        async with aclosing(log.read(self._next, last)) as entries:
            async for entry in entries:
                if (step := decode_step(entry.data)).time > end:
                    break
                self._next = entry.number + 1
                alerts = (delivery.alert for delivery in step.deliveries)
                self._read += [(step.time, each) for each in alerts if each.state == "opened"]
        return [alert for time, alert in self._read if time <= end]


def _is_from(time: float, entry: bytes) -> bool:
    return decode_step(entry).time >= time

"""Turns a verdict stream into data blocks, without what an outage has made too old."""

import math
from time import monotonic, time
from typing import Any

from skywatch.client.asterix import cat019, cat020, cat021
from skywatch.client.events import Event
from skywatch.client.statuses import ClusterClock

CATEGORIES = cat019.CATEGORY, cat020.CATEGORY, cat021.CATEGORY
MAX_AGE_S = 10.0
"""An older verdict or track point no longer stands, and is not sent."""


class Translator:
    def __init__(self, sac: int, sic: int, edition: str = cat021.NEWEST) -> None:
        self._claims = sac, sic, edition
        self._service, self._tracks = cat019.Service(sac, sic), cat020.Tracks(sac, sic)
        self._clock = ClusterClock()
        self._verdicts: list[dict[str, Any]] = []  # these wait until the cluster's time is known
        self._points: list[dict[str, Any]] = []

    def reports(self, event: Event) -> list[bytes]:
        """Take in the stream's next event."""
        self._clock.take(event, monotonic())
        if event.kind == "status":
            self._service.note(event.data, monotonic())
        elif event.kind == "verdicts":
            self._verdicts += event.data
        elif event.kind == "tracks":
            self._points += event.data
        if self._clock.time(monotonic()) == -math.inf:
            return []
        claims = cat021.data_blocks(self._take_fresh(self._verdicts), *self._claims)
        return [*claims, *self._tracks.data_blocks(self._take_fresh(self._points))]

    def statuses(self) -> list[bytes]:
        """Call this several times a second, whether or not the stream is alive."""
        now = self._clock.time(monotonic())
        is_dated = now > -math.inf
        return self._service.data_blocks(monotonic(), now if is_dated else time(), is_dated)

    def _take_fresh(self, waiting: list[dict[str, Any]]) -> list[dict[str, Any]]:
        oldest = self._clock.time(monotonic()) - MAX_AGE_S
        fresh = [each for each in waiting if each["time"] > oldest]
        waiting.clear()
        return fresh

"""Track points as BaseStation (SBS) lines, which readsb and tar1090 show in place of the claims."""

import math
from datetime import UTC, datetime
from typing import Any, Final

from skywatch.base.sphere import KM_PER_NM, travelled
from skywatch.client.events import Event
from skywatch.client.statuses import ClusterClock

MAX_AGE_S: Final = 8.0
"""An aircraft whose newest point is older than this is no longer sent."""
EVERY_S: Final = 0.1
"""readsb believes a claim that the aircraft could have flown to since its last position, or that
several frames in a row agree on. So the truth must come well above the claims' two a second."""


class TruePositions:
    """Each tracked aircraft's newest point. Every `uptime` is from one steady clock."""

    def __init__(self) -> None:
        self._clock = ClusterClock()
        self._newest: dict[str, dict[str, Any]] = {}

    def take(self, event: Event, uptime: float) -> None:
        self._clock.take(event, uptime)
        if event.kind == "tracks":
            self._newest |= {point["aircraft"]: point for point in event.data}

    def lines(self, uptime: float) -> bytes:
        """Returns a line for each aircraft, with where its course and speed have taken it."""
        now = self._clock.time(uptime)
        if now == -math.inf:
            return b""
        self._newest = {name: p for name, p in self._newest.items() if now - p["time"] < MAX_AGE_S}
        return "".join(_line(point, now) for point in self._newest.values()).encode()


def _line(point: dict[str, Any], now: float) -> str:
    """Its time of generation is empty, since readsb drops a line dated before the last claim."""
    lat, lon, speed_kt, track = (point[k] for k in ("lat", "lon", "ground_speed_kt", "track_deg"))
    if speed_kt is not None and track is not None:
        lat, lon = travelled(lat, lon, track, speed_kt * KM_PER_NM * (now - point["time"]) / 3600)
    logged = f"{datetime.fromtimestamp(now, UTC):%Y/%m/%d,%H:%M:%S.%f}"[:-3]
    altitude, speed, course = (
        "" if value is None else round(value) for value in (point["altitude_ft"], speed_kt, track)
    )
    return (
        f"MSG,3,1,1,{point['aircraft'].upper()},1,,,{logged},{point['callsign'] or ''},"
        f"{altitude},{speed},{course},{lat:.5f},{lon:.5f},,,,,,\r\n"
    )

"""What a spoofed aircraft has claimed, since it was struck or its claim last leapt."""

import math
from dataclasses import dataclass, field
from typing import Final

from msgspec.structs import replace

from skywatch.core.engine.judging.reasons import EVIDENCE, Reason
from skywatch.core.physics import FASTEST_M_S
from skywatch.formats.alerts import Alert
from skywatch.live.delivery.stories import heard, points

_EVERY_S: Final = 1.0  # a verdict is taken
_LEAP_KM: Final = 5.0  # more than it could have flown
_HEARD_S: Final = 90.0
_STOPPED: Final = EVIDENCE[Reason.FROZEN].finding


@dataclass(slots=True)
class Claims:
    since: float
    first: Alert
    newest: Alert = field(init=False)  # with the positions of a later verdict, if one has come
    is_still: bool = False
    has_leapt: bool = False
    went_further: bool = False  # by its last leap, the way that it was already out
    is_shown_alike: bool = False  # to the other victims of its event
    doubted: float | None = None  # since when it has not seemed so
    is_stray: bool = False

    def __post_init__(self) -> None:
        self.newest, self.is_still = self.first, self.first.evidence.startswith(_STOPPED)
        self.doubted = self.first.issued

    def is_undecided(self, now: float) -> bool:
        return not (self.is_shown_alike or self.is_stray) and self.newest.time > now - _HEARD_S

    def vouches(self, marked_at: float) -> bool:
        """Whether a mark on its event covers others that are spoofed as it is."""
        return not self.is_stray and (self.is_shown_alike or self.since <= marked_at)

    def wants(self, time: float) -> bool:
        return time >= self.newest.time + _EVERY_S

    def take_verdict(self, time: float, *places: float) -> None:
        """Takes a suspect verdict's `lat`, `lon`, `true_lat`, `true_lon` and `true_radius_km`."""
        names = "lat", "lon", "true_lat", "true_lon", "true_radius_km"
        told = {
            name: None if math.isnan(at) else at for name, at in zip(names, places, strict=True)
        }
        self.take(replace(self.newest, time=time, **told))

    def take(self, alert: Alert) -> None:
        before, flown_s = self.newest, alert.time - self.newest.time
        if alert.lat is None or flown_s < 0:
            return
        self.newest = alert
        if before.lat is None:
            self.first = alert
            return
        truth, old, new = points([heard(before), (before.lat, before.lon), (alert.lat, alert.lon)])
        moved_km = math.dist(old, new)
        if moved_km > _LEAP_KM + 2 * FASTEST_M_S * flown_s / 1000:
            self.since, self.first, self.has_leapt = alert.time, alert, True
            self.went_further = (new - old) @ (old - truth) > 0.98 * moved_km * math.dist(
                old, truth
            )
            self.is_still, self.is_shown_alike, self.doubted = False, False, alert.time
        elif flown_s >= _EVERY_S:
            self.is_still = moved_km < 0.02

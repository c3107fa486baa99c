"""The slow work on area events, which is done beside the alerts: fitting sources, and forecasts."""

import functools
from collections.abc import Callable
from typing import Final

from skywatch.formats.warnings import AircraftWarning
from skywatch.live.delivery import source as fitting
from skywatch.live.delivery.forecasts import Courses, forecast
from skywatch.live.delivery.grouping import Source
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.source import Fit
from skywatch.live.delivery.trails import Trails

FORECAST_EVERY_S: Final = 10.0


class Outlooks:
    """Its jobs share nothing with it, so any thread may do them. Only the newest are kept."""

    def __init__(self) -> None:
        self.unfitted: dict[str, Callable[[], Fit]] = {}
        self.forecasts: dict[str, Callable[[], list[AircraftWarning]]] = {}
        self.fits: dict[str, Fit] = {}
        self._trails: dict[str, Trails] = {}
        self._forecast_at: dict[str, float] = {}

    def take(self, scene: Scene, source: Source) -> None:
        name = source.name
        if flights := self._trails.setdefault(name, Trails()).take(scene, source):
            self.unfitted[name] = lambda: fitting.fit(flights())
        is_due = scene.judged >= self._forecast_at.get(name, 0.0) + FORECAST_EVERY_S
        if is_due and name in self.fits and not source.may_have_stopped(scene):
            self._forecast_at[name], courses = scene.judged, Courses.round(scene, source)
            self.forecasts[name] = functools.partial(forecast, name, self.fits[name], courses)

    def forget(self, name: str) -> None:
        for each in self.unfitted, self.forecasts, self.fits, self._trails, self._forecast_at:
            each.pop(name, None)

"""What shows that a jammer has stopped: aircraft that are heard in its area with a fix.

Hearing none without a fix shows nothing, since the receivers there may have gone.
journal/bugs/unheard-jam-is-ended.md has the reasons for these rules.
"""

from functools import cached_property
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.tracking.no_fix import STANDS_S
from skywatch.formats.alerts import Jam
from skywatch.live.delivery.area_events import Event
from skywatch.live.delivery.fixes import FEWEST, Fixes, Scene
from skywatch.live.delivery.manners import BURST_S
from skywatch.live.delivery.stories import length, points

RECOUNTED_S: Final = 25.0
"""After the last sign of jamming. No aircraft that fell silent with it is counted any longer."""

_OF_SPARED, _OF_JAMMED = 0.8, 0.5  # the shares that must be heard again
_HALF_LIFE_S = 1200.0  # of a quorum: traffic thins slowly, and receivers fail at once
_NARROWEST_KM = 50.0  # an area's radius


class Area:
    """One event's area, at one moment. `members` are its aircraft's rows in the scene."""

    def __init__(self, fixes: Fixes, event: Event, jam: Jam, scene: Scene, members: Array) -> None:
        self._fixes, self._event, self._jam = fixes, event, jam
        self._scene, self._members = scene, members[scene.is_witnessed[members]]
        self._radius_km = max(event.widest_km, jam.radius_km, _NARROWEST_KM)
        self._listed = len(members)  # one receiver is enough for an aircraft with a fix, too

    def quorum(self, now: float) -> float:
        """For a `Jam`, while the jamming is heard."""
        spared, jammed = len(self._with_fix), self._without_fix
        earlier = self._jam.quorum * 0.5 ** ((now - self._jam.issued) / _HALF_LIFE_S)
        return round(float(max(_OF_SPARED * spared + _OF_JAMMED * jammed, earlier)), 3)

    def is_left_behind(self) -> bool:
        """Whether those with no fix have flown right across it, and others now cross unharmed.

        Some aircraft do not get their fix back until they land.
        """
        crossing = int((length(self._scene.flown[self._members]) <= 2 * self._radius_km).sum())
        if crossing >= FEWEST:
            return False
        return len(self._with_fix) >= max(FEWEST, 2 * crossing) and self._has_any_recovered

    def released(self) -> float | None:
        """For a `Jam`: when the jammer will have stopped, if it turns out to be left behind."""
        rows, times = self._scene.rows[self._members], self.regained
        recovered = np.array([times[each] for each in self._with_fix if each in times])
        newest = float(recovered.max(initial=0.0))
        is_sudden = (recovered > newest - BURST_S).sum() >= max(2, self._without_fix / 2)
        along = (time for time in times.values() if time <= newest + BURST_S)
        time = round(max(along), 3) if is_sudden else self._jam.released
        last_change = max(rows["since"].max(initial=0.0), newest - BURST_S)
        return time if time and time > last_change else None

    def is_heard(self) -> bool:
        """About as well as while it was jammed, so that jamming would still be found."""
        may_be_spared = _OF_SPARED * len(self._with_fix) <= self._jam.quorum
        if (may_be_spared or self._listed >= FEWEST) and not self._has_any_recovered:
            return False
        sound, jammed = len({*self._with_fix, *self.regained}), self._without_fix
        return sound > jammed and sound + jammed > self._jam.quorum

    @cached_property
    def regained(self) -> dict[int, float]:
        """Its last aircraft that got their fix back, wherever they were. See `Fixes.regained`."""
        return self._fixes.regained(self._event.no_fix, self._jam.until - STANDS_S)

    @property
    def _has_any_recovered(self) -> bool:
        names = (f"{address:06x}" for address in self._fixed["aircraft"].tolist())
        return bool(self.regained) or not self._event.no_fix.isdisjoint(names)

    @cached_property
    def _fixed(self) -> Array:
        return self._fixes.with_fix([])

    @cached_property
    def _with_fix(self) -> list[int]:
        places = points(np.column_stack([self._fixed["lat"], self._fixed["lon"]]))
        return [*self._fixed["aircraft"][self._holds(places)].tolist()]

    @property
    def _without_fix(self) -> int:
        return int(self._holds((self._scene.struck + self._scene.flown)[self._members]).sum())

    def _holds(self, places: Array) -> Array:
        return length(places - points([(self._jam.lat, self._jam.lon)])) <= self._radius_km

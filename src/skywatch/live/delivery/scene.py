"""The spells and the spared traffic at one moment, as columns. Places are `points`."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import takewhile
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.core.physics import FASTEST_M_S
from skywatch.formats.reports import Place
from skywatch.live.delivery.falsehoods import Falsehoods
from skywatch.live.delivery.pasts import QUIET_S, UNHEARD_S
from skywatch.live.delivery.spells import Followed
from skywatch.live.delivery.stories import length, points
from skywatch.live.delivery.traffic import COUNTED_S, Census

_BRIEF_S: Final = 14.0
_TRACKED_S: Final = 30.0
_LATELY_S: Final = 180.0
_SILENT_S: Final = UNHEARD_S + 30  # outlasts the spells that fell silent at the same time
_NOWHERE: Final = (math.nan,) * 4


class Scene:
    """Its arrays are by spell, but for those of `census`, and `spared`, which picks among those."""

    SPOOFED, NO_FIX, DEGRADED = range(3)

    def __init__(
        self, followed: Sequence[Followed], census: Census, judged: float, is_counted: bool
    ) -> None:
        """Unless the traffic `is_counted`, the census may lack some of it."""
        self.followed, self.census, self.judged = followed, census, judged
        self.spells = spells = [each.spell for each in followed]
        self.is_counted = is_counted
        self.aircraft = np.array([int(each.aircraft, 16) for each in spells], np.int64)
        self.since = np.array([each.since for each in spells])
        self.learned = np.array([each.learned or each.spell.since for each in followed])
        self.last_seen = np.array([each.last_seen for each in spells])
        self.is_spoofed = np.array([each.effect == "spoofed" for each in spells], bool)
        self.is_degraded = np.array([each.effect == "degraded" for each in spells], bool)
        self.effects = ~self.is_spoofed * (1 + self.is_degraded)
        self.has_recovered = np.array(
            [e.ending == "recovered" and not e.gave_way for e in spells], bool
        )
        self.is_witnessed = np.array([each.witnessed for each in spells], bool)
        silences = zip(map(census.silences.get, self.aircraft.tolist()), self.since, strict=True)
        # It may have begun at any time in the silence just before, unless a backlog dates it.
        self.unheard_s = np.array([e.before(since) if e else 0.0 for e, since in silences])
        self.unheard_s *= self.learned <= self.since
        self.seen_to_begin = np.array([each.seen_to_begin for each in spells], bool)
        self.seen_to_begin &= self.unheard_s == 0
        self.is_repeated = np.array([each.is_repeated for each in followed], bool)
        stands_s = np.where(self.is_spoofed, UNHEARD_S, QUIET_S)
        self.is_open = np.array([not each.ending for each in spells], bool)
        self.goes_on = self.is_open & (self.last_seen >= judged - stands_s)
        self.is_free = np.array([not each.area_event for each in spells], bool)
        rows = defaultdict[str | None, list[int]](list)
        for row, spell in enumerate(spells):
            rows[spell.area_event].append(row)
        self._members = {name: np.array(own) for name, own in rows.items() if name}

    def narrowed(self, rows: Array, newer: Sequence[Followed]) -> "Scene":
        """Returns a scene of only these rows, and then these newer spells."""
        followed = [*(self.followed[row] for row in rows.tolist()), *newer]
        scene = Scene(followed, self.census, self.judged, self.is_counted)
        scene.lone_spoofs_per_hour = self.lone_spoofs_per_hour
        return scene

    def members(self, name: str) -> Array:
        return self._members.get(name, np.zeros(0, int))

    def label(self, rows: Array, name: str) -> None:
        """Put these spells into this event."""
        for old in filter(None, {self.spells[row].area_event for row in rows.tolist()}):
            self._members[old] = np.setdiff1d(self.members(old), rows)
        self._members[name] = np.union1d(self.members(name), rows)
        self.is_free = self.is_free.copy()  # callers may hold the old one
        self.is_free[rows] = False
        for row in rows.tolist():
            self.spells[row].area_event = name

    @cached_property
    def is_news(self) -> Array:
        """Whether each one's beginning is evidence, as a flickering receiver's is not."""
        return np.asarray(self.is_witnessed & self.seen_to_begin & ~self.is_repeated)

    @cached_property
    def is_brief(self) -> Array:
        """Whether it may be no more than a manoeuvre that masks an antenna, so far."""
        has_lasted = (self.last_seen >= self.since + _BRIEF_S) | ~(
            self.is_open | self.has_recovered
        )
        return np.asarray(self.seen_to_begin & ~(self.is_spoofed | has_lasted))

    @cached_property
    def is_placed(self) -> Array:
        return np.isfinite(self._strikes[:, 0])

    @cached_property
    def struck(self) -> Array:
        """Where each began, or else where it was heard then."""
        heard = points(np.reshape([each.heard for each in self.spells], (-1, 2)))
        return np.where(self.is_placed[:, None], points(self._strikes[:, :2]), heard)

    @cached_property
    def altitude_m(self) -> Array:
        """As each began, or NaN."""
        return np.asarray(FOOT_M * self._strikes[:, 3])

    @cached_property
    def heard(self) -> Array:
        return points(np.reshape([each.heard for each in self.followed], (-1, 2)))

    @cached_property
    def last_placed(self) -> Array:
        """When, or NaN."""
        return self._lasts[:, 2]

    @cached_property
    def last_altitude_m(self) -> Array:
        """Or NaN."""
        last_m = FOOT_M * self._lasts[:, 3]
        return np.where(np.isnan(last_m), self.altitude_m, last_m)

    @cached_property
    def is_tracked(self) -> Array:
        return np.asarray(self.last_placed >= self.last_seen - _TRACKED_S)

    @cached_property
    def present(self) -> Array:
        """Where each was last seen: by its track, or by its course if its hearers bear that out."""
        lasts, courses = self._lasts, np.reshape([each.course for each in self.followed], (-1, 2))
        last = points(lasts[:, :2])
        km_s = np.nan_to_num(points(lasts[:, :2] + courses) - last)
        flown_s = self.last_seen - self.last_placed
        flown = km_s * (flown_s * (1000 * length(km_s) < FASTEST_M_S))[:, None]
        is_borne_out = length(self.heard - last - flown) <= length(self.heard - last)
        reckoned = last + flown * (is_borne_out & ~self.is_tracked)[:, None]
        return np.where(np.isnan(reckoned), self.heard, reckoned)

    @cached_property
    def met(self) -> Array:
        """Where each is first known to have been under its effect."""
        return np.where((self.is_tracked & ~self.is_placed)[:, None], self.present, self.struck)

    @cached_property
    def affected(self) -> Array:
        """A row for each aircraft that two receivers hear under some effect."""
        return self.one_each(np.flatnonzero(self.goes_on & self.is_witnessed))

    @cached_property
    def spared(self) -> Array:
        return np.flatnonzero(~np.isin(self.census.aircraft, self.aircraft[self.goes_on]))

    @cached_property
    def just_spared(self) -> Array:
        """Without those that missed the last count, and so may have been struck since."""
        times = self.census.time
        return np.asarray(self.spared[times[self.spared] >= times.max(initial=0) - COUNTED_S])

    @cached_property
    def silent(self) -> Array:
        """The places and altitudes of those that had no spell, and have lately fallen silent.

        They count as spared, or the spells that outlast a silence would be all the traffic there.
        """
        affected, since = set(self.aircraft[self.is_open].tolist()), self.judged - _SILENT_S
        lately = takewhile(lambda e: e[1].since > since, reversed(self.census.silences.items()))
        places = [e.place for key, e in lately if e.until == math.inf and key not in affected]
        return np.reshape(places, (-1, 4))

    @cached_property
    def lone_spoofs_per_hour(self) -> float:
        """For each aircraft, of late. It is far under one, unless there are many small spoofers."""
        is_stray = np.array([bool(e.claims and e.claims.is_stray) for e in self.followed], bool)
        is_lone = self.is_spoofed & (self.is_free | is_stray)
        is_lone &= self.since > self.judged - _LATELY_S
        is_lone &= self.since < self.judged - 30  # the newest may yet join an event
        hours = len(self.census.aircraft) * _LATELY_S / 3600
        return max(float(is_lone.sum()) - 2, 0.0) / hours if hours else 0.0

    @cached_property
    def falsehoods(self) -> Falsehoods:
        return Falsehoods([each.alert for each in self.followed])

    def one_each(self, rows: Array) -> Array:
        """Of these rows, each aircraft's first."""
        return np.asarray(rows[np.sort(np.unique(self.aircraft[rows], return_index=True)[1])])

    def exposed(self, rows: Array, *, at_any_height: bool = False) -> Array:
        """The spared aircraft that would have shown the effect of whatever struck these rows.

        Lower ones may be under its horizon, and a small spoof shows only where claims are checked.
        """
        census, spared = self.census, self.just_spared
        known_m = self.altitude_m[rows][np.isfinite(self.altitude_m[rows])]
        if len(known_m) and not at_any_height:
            lowest_m = 0.8 * np.sort(known_m)[len(known_m) // 4]
            spared = spared[~(census.altitude_m[spared] < lowest_m)]
        is_spoofing = 2 * self.is_spoofed[rows].sum() > len(rows)
        is_subtle = is_spoofing and 2 * self.falsehoods.is_small[rows].sum() > len(rows)
        return np.asarray(spared[census.is_clean[spared]] if is_subtle else spared)

    @cached_property
    def _strikes(self) -> Array:
        return _table(each.struck for each in self.spells)

    @cached_property
    def _lasts(self) -> Array:
        return _table(each.last for each in self.spells)


def _table(places: Iterable[Place | None]) -> Array:
    rows = [(at.lat, at.lon, at.time, at.altitude_ft) if at else _NOWHERE for at in places]
    return np.array(rows, float).reshape(-1, 4)

"""Who has a fix and who has none, gathered from every shard, and whether that can be chance.

Shards repeat both every few seconds. So none of this is saved: a successor listens for a while.
journal/jamming-events.md has the figures behind the test.
"""

import math
from collections import deque
from functools import cached_property
from typing import Final

import numpy as np
import scipy

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.outcome import FIXED, NO_FIX, Outcome
from skywatch.core.engine.tracking import no_fix
from skywatch.core.engine.tracking.tracker import CENSUS_S
from skywatch.core.physics import FASTEST_M_S
from skywatch.formats.alerts import Jam
from skywatch.formats.routes import Routes
from skywatch.live.delivery.areas import QUIET_S, REACH_KM
from skywatch.live.delivery.stories import length, points

FEWEST: Final = 3
LEAST_SHARE: Final = 0.1
"""Of the aircraft in a circle. Fewer without a fix are not jamming, however unlikely they are."""
LOSSES_PER_HOUR: Final = 1.0
"""How often an aircraft may lose its fix for reasons of its own."""
STEADY_SHARE: Final = 0.15
"""Of all aircraft: how many may be without one at any time, as broken ones are."""

_WITHIN_S = 3.0, 15.0, 60.0, 180.0  # of one another, that several may have lost their fix
_HEARD_WITHIN_KM = 300.0  # receivers crowd in towns, and an aircraft may be this far from its own
_RECKONED_S = 300.0  # a course is followed for this long from the last position
_COUNTED_S = CENSUS_S + 1.0  # every aircraft that is well heard is counted within this
_STALLED_S = 30.0  # a shard that is further behind than this is done without


class Scene:
    """One moment. Its arrays are by aircraft with no fix, and its places are `points`."""

    def __init__(
        self,
        rows: Array,
        operators: list[set[str]],
        fixed: list[Array],
        tracked: dict[int, tuple[float, float, float]],
    ) -> None:
        self.rows, self.operators, self._fixed = rows, operators, fixed
        self.names = [f"{address:06x}" for address in rows["aircraft"].tolist()]
        self.heard = _points(*(no_fix.blurred(rows[f"route_true_{n}"]) for n in ("lat", "lon")))
        lat, lon = rows["route_lat"].astype(float), rows["route_lon"].astype(float)
        last = _points(lat, lon)
        self.struck = np.where(rows["lost_there"][:, None], last, self.heard)
        km_s = _points(lat + rows["lat_per_s"], lon + rows["lon_per_s"]) - last
        flown_s = (rows["time"] - rows["fix_time"]) * (1000 * length(km_s) < FASTEST_M_S)
        self._reckoned = last + km_s * np.minimum(flown_s, _RECKONED_S)[:, None]
        straight = np.nan_to_num(km_s * (flown_s * rows["lost_there"])[:, None])
        to_hearers = self.heard - self.struck
        straight *= (length(to_hearers - straight) < length(to_hearers))[:, None]
        found = [tracked.get(address, (math.nan,) * 3)[1:] for address in rows["aircraft"].tolist()]
        moved = points(np.reshape(found, (-1, 2))) - self.struck
        self.flown = np.where(np.isnan(moved) | ~rows["lost_there"][:, None], straight, moved)
        """From where each was struck: by its track, or its course if its hearers bear that out."""
        self.is_witnessed = rows["witnesses"] > 1  # what one feeder alone says is no evidence

    def chance(self, row: int) -> tuple[float, Array]:
        """How likely the densest crowd around this aircraft is with no jammer, and its rows."""
        rows, own = self.rows, self.rows[row]
        heard_km = length(self.heard - self.heard[row])
        near = self.is_witnessed & (heard_km <= 2 * REACH_KM)
        near[row] = True
        trials = [(self.heard, near, STEADY_SHARE, _HEARD_WITHIN_KM)]
        if own["lost_there"]:
            near = near & rows["lost_there"]
            trials.append((self._reckoned, near, STEADY_SHARE, 0.0))
            apart_s = np.maximum(rows["since"] - own["fix_time"], own["since"] - rows["fix_time"])
            for within_s in _WITHIN_S:
                together = near & ~rows["again"] & (apart_s <= within_s)
                trials.append((self.struck, together, 2 * within_s * LOSSES_PER_HOUR / 3600, 0.0))
        return min((self._densest(row, *trial) for trial in trials), key=lambda found: found[0])

    def forerunners(self, jam: Jam) -> Array:
        """Those struck so near it, and so soon before it, that chance would not give even one."""
        middle, before_s = points([(jam.lat, jam.lon)]), jam.since - self.rows["since"]
        struck_km = length(self.struck - middle)
        every_km = np.sort(np.append(struck_km, length(self._with_fix - middle)))
        as_near = every_km.searchsorted(np.maximum(struck_km, jam.radius_km), "right")
        by_chance = as_near * before_s * LOSSES_PER_HOUR / 3600
        is_evidence = self.is_witnessed & self.rows["lost_there"] & ~self.rows["again"]
        return np.asarray(is_evidence & (before_s > 0) & (by_chance < 1))

    def _densest(
        self, row: int, places: Array, chosen: Array, share: float, blur_km: float
    ) -> tuple[float, Array]:
        """Of the circles around one aircraft, if each aircraft is `chosen` with this chance."""
        away_km = length(places - places[row])
        rows = np.flatnonzero(chosen & (away_km <= REACH_KM))
        if len(rows) < FEWEST or not chosen[row]:
            return 1.0, rows[:0]
        rows = rows[np.argsort(away_km[rows])]
        others_km = length(self._with_fix - places[row])
        others_km = np.sort(others_km[others_km <= REACH_KM + blur_km])
        without = np.arange(1, len(rows) + 1)
        every = without + np.searchsorted(others_km, away_km[rows] + blur_km, "right")
        # The one in the middle was picked for having no fix, so it is left out of the sum.
        chances = scipy.special.bdtrc(without - 2, every - 1, share)
        witnessed = self.is_witnessed[rows].cumsum()
        chances[(witnessed < FEWEST) | (without < max(LEAST_SHARE, 2 * share) * every)] = 1.0
        widest = len(rows) - int(np.argmin(chances[::-1]))
        return float(chances.min()), rows[:widest]

    @cached_property
    def _with_fix(self) -> Array:
        fixed = _newest(self._fixed, self.rows["aircraft"].tolist())
        return _points(fixed["lat"], fixed["lon"])


class Fixes:
    def __init__(self) -> None:
        self._listed: dict[int, tuple[float, bytes, set[str]]] = {}  # time, NO_FIX and operators
        self._counted: deque[tuple[float, Array]] = deque()  # FIXED rows, and when they were issued
        self._regained: dict[int, tuple[float, float]] = {}  # first heard with a fix; last without
        self._tracked: dict[int, tuple[float, float, float]] = {}  # time, latitude and longitude
        self._began = math.inf

    def take(self, outcome: Outcome, routes: Routes | None) -> None:
        self._began = min(self._began, outcome.issued)
        if len(outcome.fixed):
            self._counted.append((outcome.issued, outcome.fixed))
        tracks = outcome.tracks
        places = tracks[["time", "lat", "lon"]].tolist()
        self._tracked.update(zip(tracks["aircraft"].tolist(), places, strict=True))
        operators: list[set[str]] = [set() for _ in outcome.no_fix]
        if routes and operators:
            for operator, row in routes.no_fix.pairs(outcome.no_fix["corroborated"]):
                operators[row].add(operator)
        for listing, own in zip(outcome.no_fix, operators, strict=True):
            if listing["regained"]:
                time, last = (
                    float(listing["time"]),
                    self._listed.pop(int(listing["aircraft"]), None),
                )
                until = min(time, float(last[0]) + no_fix.EVERY_S) if last else 0.0
                self._regained[int(listing["aircraft"])] = time, until
            elif listing["corroborated"]:
                self._regained.pop(int(listing["aircraft"]), None)
                self._listed[int(listing["aircraft"])] = listing["time"], listing.tobytes(), own

    def has_counted_all(self, now: float) -> bool:
        return now >= self._began + _COUNTED_S

    def with_fix(self, but: list[int]) -> Array:
        """A FIXED row for each aircraft that has one, except these."""
        return _newest([each for _, each in self._counted], [*self._listed, *but])

    def regained(self, aircraft: set[str], since: float) -> dict[int, float]:
        """Those of these that got their fix back since then, and until when each had none, or 0."""
        found = self._regained.items()
        return {a: until for a, (time, until) in found if time >= since and f"{a:06x}" in aircraft}

    def scene(self, now: float, judged: float) -> Scene | None:
        """None until all have been counted. The slowest shard has had its input up to `judged`."""
        self._began, judged = min(self._began, now), max(judged, now - _STALLED_S)
        since = judged - no_fix.STANDS_S
        # Those with a fix must lapse last, or receivers that fall silent would leave only the rest.
        while self._counted and self._counted[0][0] < since - _COUNTED_S:
            self._counted.popleft()
        self._listed = {name: each for name, each in self._listed.items() if each[0] >= since}
        self._regained = {a: t for a, t in self._regained.items() if t[0] >= judged - QUIET_S}
        self._tracked = {name: each for name, each in self._tracked.items() if each[0] >= since}
        if not self.has_counted_all(now):
            return None
        listed = self._listed.values()
        rows = np.frombuffer(b"".join(row for _, row, _ in listed), NO_FIX)
        fixed = [each for _, each in self._counted]
        return Scene(rows, [own for *_, own in listed], fixed, self._tracked)


def _newest(counts: list[Array], but: list[int]) -> Array:
    fixed = join(counts[::-1], FIXED)
    fixed = fixed.take(np.unique(fixed["aircraft"], return_index=True)[1])
    return fixed.compress(~np.isin(fixed["aircraft"], but))


def _points(lat: Array, lon: Array) -> Array:
    return points(np.column_stack([lat, lon]))

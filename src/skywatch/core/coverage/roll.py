"""Who is listening, and from that, coverage.

A receiver under an empty sky sends nothing, just like one whose antenna has fallen. So one that is
connected and silent still counts, until there are aircraft that it would very probably have heard.
That goes by the same model as the map. Time is counted in rounds, so that a pause of this process
blames no receiver.
"""

from collections import deque
from typing import Final

import numpy as np
import scipy

from skywatch.base.geo import EQUATOR_RADIUS_M
from skywatch.base.jit import Array
from skywatch.core.coverage.grades import USUAL_S, Coverage
from skywatch.core.coverage.survey import Survey
from skywatch.core.engine.samples import DOUBTED, SUSPECT
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import make_sites

ROUND_S: Final = 5.0
SILENT_ROUNDS: Final = 2
"""Long enough for a feeder to find another ingest node."""
DEAF_CHANCE: Final = 0.1
"""A silent receiver is taken for deaf if a working one would be silent less often than this."""
TOGETHER_M: Final = 300e3
"""So are those this near to it that fell silent when it did, since one outage takes them all."""

_IN_SIGHT_M = 4000.0  # a lower aircraft may be behind a hill, or about to land
_ALIKE_M = 40e3  # aircraft that are this close are in sight together, or hidden together
_UNSQUASH = np.array([1.0, 1.0, 1.003364])  # makes the Earth a sphere
_ROUNDS = np.dtype([(name, "f8") for name in ("sent", "connected", "overflown", "counted")])


class Roll:
    def __init__(self) -> None:
        self._survey: Survey | None = None
        self._round = 0
        self._last: Array = np.zeros(0, _ROUNDS)  # by receiver: the round in which it last was so
        self._places: deque[Array] = deque(maxlen=1024)  # `observe` may be in another thread
        self._skies: deque[Array] = deque(maxlen=SILENT_ROUNDS + 1)  # the last rounds' places
        self._recalled: Array = np.zeros(0, _ROUNDS)  # may have receivers that the model lacks yet

    def ages_s(self) -> Array:
        """All that a later roll needs: how long ago each receiver was last each thing."""
        return np.asarray(ROUND_S * (self._round - self._last.view("f8")))

    def recall(self, ages_s: Array) -> None:
        """Those of an earlier roll count from the next round."""
        self._recalled = (self._round - ages_s / ROUND_S).view(_ROUNDS)

    def observe(self, messages: Array) -> None:
        """Note where aircraft are, from SAMPLE rows."""
        believed = messages["standing"] & (DOUBTED | SUSPECT) == 0
        self._places.append(np.column_stack([messages[axis][believed] for axis in "xyz"]))
        found = messages.compress(~believed & np.isfinite(messages["true_radius_m"]))
        self._places.append(np.column_stack([found[f"true_{axis}"] for axis in "xyz"]))

    def sight(self, sightings: Array) -> None:
        """And from SIGHTING rows. One of unknown height may be in sight."""
        heights_m = np.nan_to_num(sightings["alt_m"], nan=2 * _IN_SIGHT_M)
        sites = make_sites([""] * len(sightings), sightings["lat"], sightings["lon"], heights_m)
        self._places.append(np.column_stack([sites.places[axis] for axis in "xyz"]))

    def hand_over(self) -> Array:
        """The places that it has noted since the last call, thinned out."""
        places = [self._places.popleft() for _ in range(len(self._places))]
        return _apart(np.concatenate([np.zeros((0, 3)), *places]))

    def take_over(self, places: Array) -> None:
        """Note those that another roll has handed over."""
        self._places.append(places)

    def call(self, model: Model, sending: Array, connected: Array) -> None:
        """One round. The two masks mark the receivers that were so at any time in it."""
        if not self._survey or len(self._survey.sites.ids) != len(model.sites.ids):
            self._survey = Survey(model)
            added = np.full(len(model.sites.ids) - len(self._last), -np.inf, _ROUNDS)
            self._last = np.append(self._last, added)
        own = self._last[: len(self._recalled)].view("f8")
        np.maximum(own, self._recalled.view("f8")[: len(own)], out=own)
        self._round += 1
        last, recent = self._last, self._round - SILENT_ROUNDS
        last["sent"][sending] = last["connected"][connected] = self._round
        is_idle = (last["connected"] > recent) & (last["overflown"] < last["sent"])
        silent = np.flatnonzero(is_idle & ~sending)
        chances = self._survey.silence_chances(model, silent, self._aircraft())
        deaf = self._fell_silent_with(silent[chances < DEAF_CHANCE], silent)
        last["overflown"][deaf], is_idle[deaf] = self._round, False
        is_sound = model.radios["state"] <= RadioState.GAIN_CHANGED
        listening = is_sound & ((last["sent"] > recent) | is_idle)
        last["counted"][listening] = self._round

    def coverage(self, model: Model, now: float) -> Coverage:
        """As of the last round, which must have had the same sites."""
        assert self._survey
        ago_s = ROUND_S * (self._round - self._last["counted"])
        usual_s = USUAL_S if self._round > SILENT_ROUNDS else ROUND_S  # feeders may be redialling
        return self._survey.grade(model, ago_s == 0, ago_s < usual_s, now)

    def _fell_silent_with(self, deaf: Array, silent: Array) -> Array:
        """Returns those of `silent` that last sent within a round of a deaf one near them."""
        assert self._survey
        places, sent = self._survey.sites.places, self._last["sent"]

        def points(rows: Array) -> Array:
            """Those that go together are less than 1 apart on every axis."""
            sites = (places[axis][rows] / TOGETHER_M for axis in "xyz")
            return np.column_stack([*sites, sent[rows] / 1.5])

        known = scipy.spatial.KDTree(points(deaf))
        apart, _ = known.query(points(silent), p=np.inf, distance_upper_bound=1)
        return np.asarray(silent[np.isfinite(apart)])

    def _aircraft(self) -> Array:
        """Returns ECEF and heights. An outage hides its own aircraft, so earlier rounds count."""
        self._skies.append(self.hand_over())
        points = _apart(np.concatenate([*self._skies][::-1]))
        return np.column_stack([points, _heights_m(points)])


def _apart(points: Array) -> Array:
    """Returns one for each block of airspace that has any in sight."""
    points = points[_heights_m(points) > _IN_SIGHT_M]
    blocks = (points // _ALIKE_M) @ [1 << 20, 1 << 10, 1]
    return np.asarray(points[np.unique(blocks, return_index=True)[1]])


def _heights_m(points: Array) -> Array:
    return np.asarray(np.linalg.norm(points * _UNSQUASH, axis=1) - EQUATOR_RADIUS_M)

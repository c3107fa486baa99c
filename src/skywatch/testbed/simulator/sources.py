"""How strongly a jammer or a spoofer on the ground reaches an aircraft."""

import math

import msgspec
import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.simulator.earth import RADIUS_M, east_north_m, ground_m, shifted
from skywatch.testbed.simulator.scenario import Scenario, Source

_BEARINGS = np.linspace(-math.pi, math.pi, 361)
_HALF_POWER = 0.886  # the width of sinc² at 3 dB down
_GRAZING = 0.0015  # radians under the skyline for each unit of the knife edge's parameter
_BELOW_THE_WINGS = 0.7  # radians under the horizontal, from where the airframe hides the antenna


class TrueSource(msgspec.Struct):
    lat: float
    lon: float
    on: list[tuple[float, float]]  # from and until, in Unix seconds
    spoofs: bool


class Transmitter:
    """A source in its world, which gives it a mast, a skyline, refraction and a rippled antenna."""

    def __init__(self, scenario: Scenario, number: int) -> None:
        rng = np.random.default_rng([scenario.seed, 21, number])
        self.source: Source = scenario.sources[number]
        source = self.source
        lat, lon = shifted(*scenario.centre, 1000 * source.east_km, 1000 * source.north_km)
        self.lat, self.lon = float(lat), float(lon)
        self.spoofed_bearing = rng.uniform(0, math.tau)
        self._earth_m, mast_m = RADIUS_M * rng.uniform(1.2, 1.6), rng.uniform(5, 100)
        self._alt_m = float(ground_m(scenario.world_seed, lat, lon))
        hills = math.radians(source.skyline_deg) * np.exp(0.8 * _ripples(rng, 15))
        self._skyline = hills - math.sqrt(2 * mast_m / self._earth_m)
        self._pattern_db = 1.5 * _ripples(rng, 6) + _beam_db(source, rng.uniform(15, 30))

    def truth(self, start: float) -> TrueSource:
        on = [(start + since, start + until) for since, until in self.source.on_s]
        return TrueSource(self.lat, self.lon, on, self.source.attack is not None)

    def is_on(self, time_s: float) -> bool:
        return any(since <= time_s < until for since, until in self.source.on_s)

    def level_db(self, flights: Array, belly_db: Array, weak_side: Array) -> Array:
        """Returns the level at each flight, over that at which a typical receiver loses its fix."""
        east_m, north_m = east_north_m(self.lat, self.lon, flights["lat"], flights["lon"])
        far_m, bearing = np.hypot(east_m, north_m) + 100, np.arctan2(east_m, north_m)
        up_m = flights["alt_m"] - self._alt_m
        level_db = 20 * np.log10(1000 * self.source.reach_km / np.hypot(far_m, up_m))
        level_db += np.interp(bearing, _BEARINGS, self._pattern_db)
        elevation = up_m / far_m - far_m / (2 * self._earth_m)
        level_db -= _diffraction_db(np.interp(bearing, _BEARINGS, self._skyline) - elevation)
        level_db -= belly_db * np.clip(np.arctan2(up_m, far_m) / _BELOW_THE_WINGS, 0, 1)
        aspect = bearing - flights["heading"]
        return np.asarray(level_db + 1.5 * np.cos(aspect) + 2 * np.cos(2 * aspect + weak_side))


def _ripples(rng: np.random.Generator, harmonics: int) -> Array:
    """Returns a smooth random value of variance 1 for each of the bearings."""
    turns = np.arange(1, harmonics + 1)
    weights = turns**-0.8 / np.linalg.norm(turns**-0.8)
    amplitudes = weights * (rng.normal(size=(harmonics, 2)) @ [1, 1j])
    return np.asarray((amplitudes @ np.exp(1j * np.outer(turns, _BEARINGS))).real)


def _beam_db(source: Source, behind_db: float) -> Array:
    """Returns the gain at each of the bearings: a main lobe, side lobes, and leakage all round."""
    if not source.beam_deg:
        return np.zeros(len(_BEARINGS))
    off = np.angle(np.exp(1j * (_BEARINGS - math.radians(source.bearing_deg))))
    lobes = np.sinc(_HALF_POWER * off / math.radians(source.beam_deg)) ** 2
    return np.asarray(10 * np.log10(lobes + 10 ** (-behind_db / 10)))


def _diffraction_db(hidden: Array) -> Array:
    """Returns a knife edge's loss (ITU-R P.526), and more deep in the shadow of a round Earth."""
    depth = np.maximum(hidden / _GRAZING, -0.78)
    edge_db = 6.9 + 20 * np.log10(np.hypot(depth - 0.1, 1) + depth - 0.1)
    return np.asarray(edge_db + 4 * np.maximum(depth, 0))

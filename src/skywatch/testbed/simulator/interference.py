"""What jammers and spoofers on the ground do to each aircraft's GPS receiver."""

import math

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.simulator.attacks import Spoofer
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.sources import Transmitter
from skywatch.testbed.simulator.traffic import Traffic

_FADING_DB, _FADING_S = 1.5, 60.0
_STEADYING_DB = 2.0  # under the level that degraded it, a receiver's figures come back
_NOTHING_DB = -200.0

_GPS = np.dtype(
    [
        ("flight", "i8"),  # its key
        (
            "weakness_db",
            "f8",
        ),  # minus infinity if it coasts on inertial navigation, and says nothing
        ("belly_db", "f8"),
        ("weak_side", "f8"),
        ("warning_db", "f8"),  # how far before the loss its figures fall; 0 if they do not
        ("holds_s", "f8"),  # for how long it keeps its fix once the level is too high
        ("hysteresis_db", "f8"),
        ("recovers_s", "f8"),  # how long it then needs in the clear
        ("wariness", "f8"),  # of spoofers, from 0 to 1
        ("fading_db", "f8"),
        ("strained_s", "f8"),  # for how long the level has been too high
        ("clear_s", "f8"),
        ("struck", "?"),  # spoofed, or with no fix
        ("degraded", "?"),
    ]
)


class Interference:
    def __init__(self, scenario: Scenario, traffic: Traffic, spoofer: Spoofer) -> None:
        self._traffic, self._spoofer = traffic, spoofer
        self._rng = np.random.default_rng([scenario.seed, 20])
        self.transmitters = [Transmitter(scenario, n) for n in range(len(scenario.sources))]
        self._gps = np.zeros(scenario.aircraft, _GPS)

    def second(self, from_s: int) -> None:
        """Strike and release the aircraft that this second does."""
        if not self.transmitters:
            return
        flights, gps = self._traffic.flights, self._gps
        new = np.flatnonzero(gps["flight"] != flights["key"])
        gps[new] = _receivers(self._rng, flights["key"][new])
        level_db, strongest = self._levels_db(from_s)
        gps["strained_s"] = np.where(level_db > 0, gps["strained_s"] + 1, 0)
        gps["clear_s"] = np.where(level_db < -gps["hysteresis_db"], gps["clear_s"] + 1, 0)
        at_s = from_s + self._rng.random(len(gps)) * (flights["sent"] > 0)
        lost = (gps["strained_s"] > gps["holds_s"]) | (level_db > 0) & (flights["sent"] == 0)
        struck = lost | gps["struck"] & (gps["clear_s"] <= gps["recovers_s"])
        poor = level_db > -gps["warning_db"] - _STEADYING_DB * gps["degraded"]
        degraded = poor & (gps["warning_db"] > 0) & ~struck
        begins = degraded & ~gps["degraded"] | struck & ~gps["struck"]
        flights["source"] = np.where(
            begins, strongest, np.where(struck | degraded, flights["source"], -1)
        )
        for slot in np.flatnonzero(struck != gps["struck"]).tolist():
            (self._strike if struck[slot] else self._release)(slot, float(at_s[slot]))
        falls, rises = degraded & ~gps["degraded"], gps["degraded"] & ~degraded
        flights["degraded_s"][falls], flights["degraded_end_s"][falls] = at_s[falls], math.inf
        flights["degraded_end_s"][rises] = at_s[rises]
        gps["struck"], gps["degraded"] = struck, degraded

    def _levels_db(self, from_s: int) -> tuple[Array, Array]:
        """Returns the level at each receiver over what it can bear, and the loudest source."""
        flights, gps = self._traffic.flights, self._gps
        kept = math.exp(-1 / _FADING_S)
        gps["fading_db"] *= kept
        gps["fading_db"] += self._rng.normal(0, _FADING_DB * math.sqrt(1 - kept**2), len(gps))
        each_db = np.full((len(self.transmitters), len(gps)), _NOTHING_DB)
        for row, transmitter in zip(each_db, self.transmitters, strict=True):
            if transmitter.is_on(from_s):
                row[:] = transmitter.level_db(flights, gps["belly_db"], gps["weak_side"])
        level_db = 10 * np.log10((10 ** (each_db / 10)).sum(axis=0))
        level_db += gps["weakness_db"] + gps["fading_db"]
        is_exposed = (flights["source"] >= 0) | self._traffic.sound(from_s)
        return np.where(is_exposed, level_db, _NOTHING_DB), each_db.argmax(axis=0)

    def _strike(self, slot: int, at_s: float) -> None:
        flight = self._traffic.flights[slot]
        transmitter = self.transmitters[flight["source"]]
        attack = transmitter.source.attack
        if attack and self._gps["wariness"][slot] < transmitter.source.captures:
            place = transmitter.lat, transmitter.lon
            self._spoofer.capture(slot, attack, at_s, transmitter.spoofed_bearing, place)
        else:
            self._traffic.take_fix(slot, at_s, math.inf)

    def _release(self, slot: int, at_s: float) -> None:
        flight = self._traffic.flights[slot]
        if flight["no_fix_end_s"] > at_s:
            flight["no_fix_end_s"] = at_s
        else:
            self._spoofer.release(slot, at_s)


def _receivers(rng: np.random.Generator, flights: Array) -> Array:
    count = len(flights)
    gps = np.zeros(count, _GPS)
    gps["flight"], gps["wariness"] = flights, rng.random(count)
    gps["weakness_db"] = np.where(rng.random(count) < 0.1, -math.inf, rng.normal(0, 4, count))
    gps["belly_db"], gps["weak_side"] = rng.uniform(5, 20, count), rng.uniform(0, math.tau, count)
    gps["warning_db"] = rng.uniform(1, 6, count) * (rng.random(count) < 0.5)
    gps["holds_s"], gps["hysteresis_db"] = rng.uniform(0, 3, count), rng.uniform(2, 8, count)
    luck, soon_s, late_s = rng.random(count), *rng.lognormal([3.2, 5.7], [0.7, 0.8], (count, 2)).T
    gps["recovers_s"] = np.select([luck < 0.7, luck < 0.88], [soon_s, late_s], math.inf)
    gps["fading_db"] = rng.normal(0, _FADING_DB, count)
    return gps

"""What looks like interference and is not: a lone GPS that fails, and ADS-B switched off."""

import math

import numpy as np

from skywatch.testbed.simulator.chance import log_uniform
from skywatch.testbed.simulator.earth import towards
from skywatch.testbed.simulator.flight import Craft
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.traffic import Traffic

_LASTS_S = 20.0, 3600.0
_IN_FORMATION = 3, 8
_WINGMEN_M = 400.0
_ON_COMMAND_S = 3.0  # within which a formation switches off, and on again
_WINGMANS_OWN = ["key", "number", "head", "next_s", "twin"]


class LookAlikes:
    def __init__(self, scenario: Scenario, traffic: Traffic) -> None:
        self._scenario, self._traffic = scenario, traffic
        self._rng = np.random.default_rng([scenario.seed, 22])
        flights = traffic.flights
        free = np.flatnonzero((flights["craft"] == Craft.AIRLINER) & traffic.sound(0)).tolist()
        for size in self._rng.integers(*_IN_FORMATION, scenario.formations, endpoint=True):
            if size <= len(free):
                self._form_up([free.pop() for _ in range(size)])

    def second(self, from_s: int) -> None:
        scenario, rng, flights = self._scenario, self._rng, self._traffic.flights
        hours = scenario.aircraft / 3600 * (from_s >= scenario.quiet_s)
        for slot, since_s, until_s in self._troubled(
            hours * scenario.gps_failures_per_hour, from_s
        ):
            if rng.random() < 0.5:
                self._traffic.take_fix(slot, since_s, until_s)
            else:
                flights["degraded_s"][slot], flights["degraded_end_s"][slot] = since_s, until_s
        for slot, since_s, until_s in self._troubled(hours * scenario.switch_offs_per_hour, from_s):
            flights["off_s"][slot], flights["off_end_s"][slot] = since_s, until_s

    def _troubled(self, expected: float, from_s: int) -> list[tuple[int, float, float]]:
        """Returns some sound flights, each with the times of a trouble that begins this second."""
        if not (count := self._rng.poisson(expected)):
            return []
        slots = self._rng.permutation(np.flatnonzero(self._traffic.sound(from_s)))[:count]
        since_s = from_s + self._rng.random(len(slots))
        until_s = since_s + log_uniform(self._rng, *_LASTS_S, len(slots))
        return list(zip(slots.tolist(), since_s.tolist(), until_s.tolist(), strict=True))

    def _form_up(self, slots: list[int]) -> None:
        """The others take the first one's course, in echelon. All will switch off together."""
        scenario, rng, flights = self._scenario, self._rng, self._traffic.flights
        formation = flights[[slots[0]] * len(slots)]
        formation[_WINGMANS_OWN] = flights[slots][_WINGMANS_OWN]
        behind = formation["heading"] + 0.75 * math.pi, _WINGMEN_M * np.arange(len(slots))
        formation["lat"], formation["lon"] = towards(formation["lat"], formation["lon"], *behind)
        off_s = rng.uniform(min(scenario.quiet_s, scenario.duration_s), scenario.duration_s)
        on_s = off_s + log_uniform(rng, *_LASTS_S, 1)[0]
        formation["off_s"] = off_s + rng.uniform(0, _ON_COMMAND_S, len(slots))
        formation["off_end_s"] = on_s + rng.uniform(0, _ON_COMMAND_S, len(slots))
        flights[slots] = formation

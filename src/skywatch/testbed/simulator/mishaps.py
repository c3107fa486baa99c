"""What befalls flights that nobody spoofs: their own avionics, and receivers that forge."""

import math

import numpy as np

from skywatch.testbed.simulator.chance import log_uniform
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.flight import Forgery
from skywatch.testbed.simulator.scenario import Mishap, Scenario
from skywatch.testbed.simulator.traffic import Traffic

_LASTS_S = {Mishap.LOST_FIX: (2, 20), Mishap.INERTIAL: (60, 300), Mishap.GLITCH: (0.4, 1.0)}
_OUT_M = {Mishap.LOST_FIX: (1, 1), Mishap.INERTIAL: (500, 4000), Mishap.GLITCH: (1000, 300e3)}
_RESPITE_S = 60.0  # between one flight's mishaps
_FORGERY_EVERY_S = 10
_FORGERS_REACH_M = 200e3


class Mishaps:
    def __init__(self, scenario: Scenario, traffic: Traffic) -> None:
        self._scenario, self._traffic = scenario, traffic
        self._rng = np.random.default_rng([scenario.seed, 8])
        self._begun = 0

    def second(self, from_s: int) -> None:
        scenario = self._scenario
        hours = (from_s + 1 - scenario.quiet_s) / 3600
        while self._begun < hours * scenario.mishaps_per_hour * scenario.aircraft:
            self._begin(scenario.mishaps[self._begun % len(scenario.mishaps)], from_s)
            self._begun += 1
        count, within_s = divmod(from_s, _FORGERY_EVERY_S)
        if scenario.forgers and hours > 0 and not within_s:
            self._forge(Forgery.FRAMED if count % 2 else Forgery.INVENTED)

    def _begin(self, mishap: Mishap, from_s: int) -> None:
        rng, flights = self._rng, self._traffic.flights
        rested = (flights["mishap"] == 0) | (flights["mishap_end_s"] + _RESPITE_S < from_s)
        if len(slots := np.flatnonzero(rested & (flights["episode"] < 0))):
            flight = flights[rng.choice(slots)]
            flight["mishap"], flight["mishap_s"] = mishap, from_s + rng.random()
            flight["mishap_end_s"] = flight["mishap_s"] + rng.uniform(*_LASTS_S[mishap])
            flight["mishap_m"] = log_uniform(rng, *_OUT_M[mishap], 1)[0]
            flight["mishap_bearing"] = rng.uniform(0, math.tau)

    def _forge(self, forgery: Forgery) -> None:
        """The forgers stand nearest the centre. An invented flight replaces a real one."""
        flights = self._traffic.flights
        near = apart_m(*self._scenario.centre, flights["lat"], flights["lon"]) < _FORGERS_REACH_M
        untouched = (flights["episode"] < 0) & (flights["forgery"] == 0) & ~flights["twin"]
        if len(slots := np.flatnonzero(near & untouched)):
            slot = self._rng.choice(slots)
            flights["forgery"][slot] = forgery
            if forgery == Forgery.INVENTED:
                self._traffic.rename(flights[slot : slot + 1])

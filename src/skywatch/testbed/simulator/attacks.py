"""Who is spoofed or jammed, when and how."""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record
from skywatch.testbed.simulator.earth import apart_m, towards
from skywatch.testbed.simulator.scenario import Attack, Jamming, Scenario, Siege, Spoof
from skywatch.testbed.simulator.traffic import Traffic
from skywatch.testbed.simulator.world import World

_LAST_ONSET_S = 40  # before the end of the run, so that there is time to see the attack


class Episode(NamedTuple):
    """One aircraft's spoofing. It is cut short if the aircraft lands or the run ends."""

    aircraft: int
    attack: Attack
    onset: float
    end: float
    jammed: bool


class Outage(NamedTuple):
    """One aircraft's loss of its fix to a jammer."""

    aircraft: int
    onset: float
    end: float


class Spoofer:
    """Attacks each flight once at most, and leaves alone those that share an address."""

    def __init__(self, scenario: Scenario, world: World, traffic: Traffic) -> None:
        self._scenario, self._world, self._traffic = scenario, world, traffic
        self._rng = np.random.default_rng([scenario.seed, 5])
        self._launched = 0
        self._siege_bearing = np.random.default_rng([scenario.seed, 7]).uniform(0, math.tau)
        self.episodes: list[Episode] = []
        self.outages: list[Outage] = []
        if scenario.spoofed_flight:
            offset_s = traffic.flights["route_offset_s"][-1]
            times_s = traffic.fixes["time_s"][traffic.fixes["spoofed"]] - offset_s
            self._spoof(-1, Attack(Spoof.RECORDED), times_s[0], times_s[-1] - times_s[0], 0.0)

    def second(self, from_s: int) -> None:
        """Start the attacks that fall in this second."""
        scenario, rng = self._scenario, self._rng
        jamming = scenario.jamming
        if jamming and from_s == int(scenario.quiet_s + jamming.after_s):
            self._jam(jamming, from_s)
        if not scenario.attacks or from_s > scenario.duration_s - _LAST_ONSET_S:
            return
        while self._launched < (from_s + 1 - scenario.quiet_s) * scenario.attacks_per_minute / 60:
            attack = scenario.attacks[self._launched % len(scenario.attacks)]
            self._launched += 1
            if len(victims := self._victims()):
                at_s, bearing = from_s + rng.random(), rng.uniform(0, math.tau)
                self._spoof(rng.choice(victims), attack, at_s, scenario.attack_s, bearing)

    def besiege(self, siege: Siege, from_s: int) -> None:
        """Take the aircraft that have come in reach, and free those that have left it."""
        scenario, flights = self._scenario, self._traffic.flights
        left_s = scenario.quiet_s + siege.lasts_s - from_s
        if from_s < scenario.quiet_s or left_s <= 0:
            return
        near = apart_m(*scenario.centre, flights["lat"], flights["lon"]) < siege.radius_km * 1000
        for slot in np.flatnonzero(~near & (flights["end_s"] > from_s)):
            if self.episodes[flights["episode"][slot]].jammed:
                self.release(int(slot), float(from_s))
        victims = self._victims()
        for slot in victims[near[victims] & (flights["key"][victims] % 1000 < 1000 * siege.share)]:
            attack = replace(siege.attack, entering=not flights["sent"][slot])
            self._spoof(slot, attack, from_s, left_s, self._siege_bearing, scenario.centre)
            flights["drag_from_s"][slot] = scenario.quiet_s

    def capture(
        self, slot: int, attack: Attack, at_s: float, bearing: float, source: tuple[float, float]
    ) -> None:
        """Spoof a flight from a transmitter at this place, until it is released."""
        self._spoof(slot, attack, at_s, self._scenario.duration_s + 1 - at_s, bearing, source)

    def release(self, slot: int, at_s: float) -> None:
        flight = self._traffic.flights[slot]
        flight["end_s"], number = at_s, flight["episode"]
        self.episodes[number] = self.episodes[number]._replace(end=at_s)

    def _victims(self) -> Array:
        flights = self._traffic.flights
        untouched = (flights["episode"] < 0) & (flights["forgery"] == 0)
        untouched &= (flights["no_fix_end_s"] == 0) & (flights["source"] < 0)
        return np.flatnonzero(untouched & ~flights["twin"] & ~flights["landed"])

    def _jam(self, jamming: Jamming, at_s: float) -> None:
        flights, victims, centre = self._traffic.flights, self._victims(), self._scenario.centre
        away_m = apart_m(*centre, flights["lat"][victims], flights["lon"][victims])
        bearing = self._rng.uniform(0, math.tau)
        for rank, slot in enumerate(victims[np.argsort(away_m)[: jamming.aircraft]], 1):
            if len(self.outages) < round(rank * jamming.no_fix):
                self._take_fix(flights[slot], jamming, at_s)
            else:
                self._spoof(slot, jamming.attack, at_s, jamming.lasts_s, bearing, centre)

    def _take_fix(self, flight: Record, jamming: Jamming, at_s: float) -> None:
        onset_s, end_s = (at_s + self._rng.uniform(0, jamming.spread_s, 2)).tolist()
        end_s += jamming.lasts_s
        flight["no_fix_s"], flight["no_fix_end_s"] = onset_s, end_s
        self.outages.append(Outage(int(flight["head"]) & 0xFFFFFF, onset_s, end_s))

    def _spoof(
        self,
        slot: int,
        attack: Attack,
        at_s: float,
        lasts_s: float,
        bearing: float,
        source: tuple[float, float] | None = None,  # if it spoofs a whole area
    ) -> None:
        flight = self._traffic.flights[slot]
        flight["silent_s"], onset_s = at_s, at_s + attack.gap_s
        if attack.entering:
            self._traffic.rename(self._traffic.flights[slot : slot + 1])
            flight["silent_s"] = 0
        flight["onset_s"], flight["end_s"] = onset_s, onset_s + lasts_s
        flight["spoof"], flight["size"], flight["bearing"] = attack.kind, attack.size, bearing
        flight["spoofed_code"], flight["drag_from_s"] = attack.type_code, onset_s
        flight["anchor_lat"] = flight["anchor_lon"] = math.nan
        if attack.kind == Spoof.ALTITUDE and flight["alt_m"] > 1000 * attack.size + 2000:
            flight["size"] = -attack.size
        if attack.kind == Spoof.AIRPORT:
            lat, lon = source or (flight["lat"], flight["lon"])
            flight["anchor_lat"], flight["anchor_lon"] = self._airport(lat, lon, bearing, attack)
        flight["episode"] = len(self.episodes)
        onset, jammed = float(onset_s), source is not None
        aircraft = int(flight["head"]) & 0xFFFFFF
        self.episodes.append(Episode(aircraft, attack, onset, onset + float(lasts_s), jammed))

    def _airport(self, lat: float, lon: float, bearing: float, attack: Attack) -> tuple[float, ...]:
        """The airport near the spot aimed at, or else the spot. With no `size`, the nearest."""
        world, away_m = self._world, attack.size * 1000
        aim = towards(lat, lon, bearing, away_m)
        miss_m = apart_m(*aim, world.airport_lat, world.airport_lon)
        best = miss_m.argmin()
        found = world.airport_lat[best], world.airport_lon[best]
        return found if miss_m[best] < away_m / 3 or not away_m else aim

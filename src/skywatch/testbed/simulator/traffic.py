"""Flight plans. As one aircraft lands another takes off, so the number aloft stays the same."""

import math

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.simulator import real
from skywatch.testbed.simulator.chance import keys, log_uniform
from skywatch.testbed.simulator.chatter import MOST_IN_A_BEAT
from skywatch.testbed.simulator.earth import apart_m, east_north_m, shifted, towards
from skywatch.testbed.simulator.flight import FLIGHT, MESSAGE, Craft, join_routes, transmit
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.squitter import DF17, DF18, POOR_CODES, USUAL_NACP
from skywatch.testbed.simulator.world import World


class Traffic:
    def __init__(self, scenario: Scenario, world: World) -> None:
        self._scenario, self._world = scenario, world
        self._rng = np.random.default_rng([scenario.seed, 4])
        self._rating_rng = np.random.default_rng([scenario.seed, 23])
        self._first_address = int(self._rng.integers(1 << 23))
        self._flown = 0
        routes = real.unbroken(real.read_routes(scenario.routes)) if scenario.routes else []
        self._route_edges = np.cumsum([0, *map(len, routes)])
        if scenario.spoofed_flight:
            routes.append(real.read_spoofed_flight(scenario.spoofed_flight))
        self.fixes = np.concatenate([np.zeros(0, real.FIX), *routes])
        self.flights: Array = np.zeros(scenario.aircraft, FLIGHT)
        self._launch(np.arange(scenario.aircraft), 0.0, self._rng.random(scenario.aircraft))
        if scenario.spoofed_flight:
            self._put_on_route(self.flights[-1:], self._route_edges[-1], len(self.fixes) - 1)

    def replace_landed(self, from_s: int) -> None:
        landed = np.flatnonzero(self.flights["landed"])
        if len(landed):
            self._launch(landed, from_s, np.zeros(len(landed)))

    def second(self, from_s: int) -> Array:
        """The MESSAGE rows of one second, in the order sent."""
        all_frames = self._scenario.all_frames
        chattering = np.count_nonzero((self.flights["no_fix_end_s"] > from_s) | all_frames)
        messages = np.zeros(3 * (len(self.flights) + MOST_IN_A_BEAT * chattering), MESSAGE)
        count = transmit(self.flights, self.fixes, from_s + 1.0, messages, all_frames)
        return messages.take(np.argsort(messages["time"][:count]))

    def sound(self, from_s: int) -> Array:
        """Returns which flights have an address of their own, and no lasting trouble yet to end."""
        flights = self.flights
        ends = "end_s", "no_fix_end_s", "degraded_end_s", "off_end_s"
        is_over = np.maximum.reduce([flights[name] for name in ends]) <= from_s
        return np.asarray(is_over & ~flights["twin"] & (flights["forgery"] == 0))

    def take_fix(self, slot: int, since_s: float, until_s: float) -> None:
        """Meanwhile its NACp says that its accuracy is unknown."""
        flight = self.flights[slot]
        flight["no_fix_s"], flight["no_fix_end_s"], flight["no_fix_nacp"] = since_s, until_s, 0

    def rename(self, flights: Array) -> None:
        """Make these flights new to anyone listening."""
        flights["number"] = self._flown + np.arange(len(flights))
        self._flown += len(flights)
        address = 1 + (self._first_address + flights["number"] * 2_654_435) % 0xFFFFFD
        flights["head"] = flights["head"] & 0xFF000000 | address

    def _launch(self, slots: Array, now_s: float, progress: Array) -> None:
        rng, count = self._rng, len(slots)
        flights = np.zeros(count, FLIGHT)
        flights["key"], flights["episode"] = keys(rng, count), -1
        flights["course_key"], flights["source"] = flights["key"], -1
        flights["next_s"] = now_s + rng.uniform(0, 0.5, count)
        flights["craft"] = rng.choice(3, count, p=[0.8, 0.15, 0.05])
        _equip(rng, flights, self._scenario)
        _rate(self._rating_rng, flights, self._scenario.poor_transponders)
        self.rename(flights)
        if self._scenario.routes:
            route = rng.integers(len(self._route_edges) - 1, size=count)
            first, last = self._route_edges[route], self._route_edges[route + 1] - 1
            self._put_on_route(flights, first + (progress * (last - first)).astype(int), last)
        else:
            self._plan(flights, slots < self._scenario.hub_aircraft, progress)
        self.flights[slots] = flights
        for slot in slots[rng.random(count) < self._scenario.twins]:
            pair = [slot, rng.integers(max(len(self.flights) - 1, 1))]
            if self.flights["episode"][pair[1]] < 0:
                self.flights["head"][slot] = self.flights["head"][pair[1]]
                self.flights["twin"][pair] = True

    def _put_on_route(self, flights: Array, fix: Array | int, last_fix: Array | int) -> None:
        flights["fix"], flights["last_fix"] = fix, last_fix
        flights["route_offset_s"] = self.fixes["time_s"][fix] - np.floor(flights["next_s"])
        join_routes(flights, self.fixes)

    def _plan(self, flights: Array, at_hub: Array, progress: Array) -> None:
        """Each flight joins an airport to another, or to a spot out in the country."""
        rng, world, count = self._rng, self._world, len(flights)
        airliner = flights["craft"] == Craft.AIRLINER
        home = np.where(at_hub, *(self._airports(p, count) for p in (world.hub_share, None)))
        near = np.array([world.airport_lat[home], world.airport_lon[home]])
        reach_m = np.where(airliner, 250e3, 80e3) * rng.uniform(0.4, 1.2, count)
        far = np.array(towards(near[0], near[1], rng.uniform(0, math.tau, count), reach_m))
        choices = self._airports(None, count * 64).reshape(64, count)
        away_m = apart_m(near[0], near[1], world.airport_lat[choices], world.airport_lon[choices])
        fits = (away_m > 200e3) & (away_m < 1800e3)
        other = choices[fits.argmax(axis=0), np.arange(count)]
        scheduled = airliner & ~at_hub & fits.any(axis=0)
        far = np.where(scheduled, [world.airport_lat[other], world.airport_lon[other]], far)
        ground_m = world.airport_alt_m[np.where(scheduled, other, home)]
        start, end = np.where(scheduled | (rng.random(count) < 0.5), [near, far], [far, near])
        east_m, north_m = east_north_m(*start, *end)
        length_m = np.hypot(east_m, north_m)

        flown_m = east_m * progress, north_m * progress
        flights["lat"], flights["lon"] = shifted(start[0], start[1], *flown_m)
        flights["to_lat"], flights["to_lon"], flights["to_alt_m"] = end[0], end[1], ground_m
        flights["heading"] = np.arctan2(east_m, north_m)
        high_m, low_m = 304.8 * rng.integers(28, 42, count), log_uniform(rng, 200, 3000, count)
        flights["cruise_m"] = np.where(airliner, high_m, ground_m + low_m)
        speed_m_s = np.choose(flights["craft"], [235, 60, 50]) * rng.uniform(0.75, 1.25, count)
        flights["cruise_m_s"] = speed_m_s
        climbed_m = world.airport_alt_m[home] + 60 + 0.08 * length_m * progress
        glide_m = ground_m + 0.052 * length_m * (1 - progress)
        flights["alt_m"] = np.minimum.reduce([flights["cruise_m"], climbed_m, glide_m])
        flights["speed_m_s"] = np.minimum(speed_m_s, 75 + 0.022 * (flights["alt_m"] - ground_m))
        holds = rng.random(count) < np.choose(flights["craft"], [0.15, 0.3, 0.7])
        flights["hold_s"] = holds * rng.uniform(120, 600, count)

    def _airports(self, share: Array | None, count: int) -> Array:
        share = self._world.airport_share if share is None else share
        return self._rng.choice(len(share), count, p=share)


def _rate(rng: np.random.Generator, flights: Array, poor_share: float) -> None:
    """The figures that each gives when its fix is poor: a low NIC, a low NACp, or both."""
    count = len(flights)
    shows = rng.choice(3, count, p=[0.25, 0.25, 0.5])
    poor_code, poor_nacp = rng.choice(POOR_CODES, count), rng.integers(0, 8, count)
    flights["degraded_code"] = np.where(shows == 1, flights["type_code"], poor_code)
    flights["degraded_nacp"] = np.where(shows == 0, USUAL_NACP, poor_nacp)
    is_old = rng.random(count) < poor_share
    flights["type_code"][is_old] = flights["degraded_code"][is_old]
    flights["nacp"] = np.where(is_old, flights["degraded_nacp"], USUAL_NACP)
    flights["no_fix_nacp"] = flights["nacp"]


def _equip(rng: np.random.Generator, flights: Array, scenario: Scenario) -> None:
    """Transponders, and the errors of honest avionics."""
    count = len(flights)
    airliner = flights["craft"] == Craft.AIRLINER
    flights["head"] = np.where(~airliner & (rng.random(count) < 0.1), DF18, DF17) << 24
    flights["type_code"] = rng.choice([11, 12, 13, 20], count, p=[0.8, 0.15, 0.04, 0.01])
    flights["antennas"] = np.where(airliner & (rng.random(count) < 0.9), 2, 1)
    flights["power_db"] = rng.uniform(-3, 3, count) - 4 * ~airliner
    poor = rng.random(count) < 0.02
    flights["gnss_error_m"] = np.where(poor, rng.uniform(20, 70, count), rng.uniform(2, 8, count))
    late = rng.random(count) < 0.02
    usual_s = np.minimum(rng.exponential(0.15, count) - 0.1, 0.6)
    flights["latency_s"] = np.where(late, rng.uniform(0.6, 1.0, count), usual_s)
    shares = np.append(np.array([10, 9]) / 19 * (1 - scenario.slow_fixes), scenario.slow_fixes)
    flights["fix_period_s"] = rng.choice([0.01, 0.2, 1.0], count, p=shares)
    flights["fix_period_s"][late] = 0.2
    flights["loss"] = np.take(scenario.losses, flights["key"] // 1000 % len(scenario.losses))
    flights["no_fix_end_s"][flights["key"] // 10**6 % 1000 < 1000 * scenario.broken_gps] = math.inf
    flights["weaves"] = flights["key"] // 10**9 % 1000 < 1000 * scenario.turning
    barometric = flights["type_code"] < 20
    flights["baro_scale"] = 1 + barometric * rng.normal(-0.01 - scenario.warm_air, 0.02, count)
    flights["baro_offset_m"] = barometric * rng.normal(-30, 70, count)

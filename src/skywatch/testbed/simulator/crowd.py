"""The receivers as they really are. The figures follow measurements, given in docs/simulator.md."""

import math
from enum import IntEnum

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.simulator.chance import keys, log_uniform
from skywatch.testbed.simulator.earth import RADIUS_M, apart_m, cartesian, ground_m, towards
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.squitter import FOOT_M
from skywatch.testbed.simulator.world import World

SECTORS = 32
_HUB_IN_RANGE = 0.6
"""The share of the hub's receivers that are in range of one of its aircraft. Found by trial."""


class Clock(IntEnum):
    COUNTER = 0
    GPS = 1
    MISSING = 2
    RANDOM = 3
    ROUGH = 4  # stamped by software, tens of microseconds to milliseconds out


class Flaw(IntEnum):
    NONE = 0
    MISPLACED = 1
    MOVING = 2
    MERGED = 3  # two radios share the feed
    REPLAYS = 4  # sends what it heard `replay_s` ago as if it were new
    INVENTS = 5  # reports aircraft that it did not hear, and positions that nobody sent
    FORGES = 6  # honest about most aircraft, and times a few as its accomplices do


RADIO = np.dtype(
    [
        *((name, "f8") for name in ("x", "y", "z", "reliability")),
        ("key", "i8"),  # of this run's chance events
        ("receiver", "i4"),  # whose feed it sends on: its own row, unless it is a merged radio
        ("flaw", "u1"),
        ("clock", "u1"),
        ("repeats", "?"),  # reports some messages twice
        ("axes", "f4", (3, 3)),  # east, north, up
        *((name, "f8") for name in ("lat", "lon", "alt_m")),  # true; the centre if it moves
        *((name, "f8") for name in ("listed_lat", "listed_lon", "listed_alt_m")),
        ("range_m", "f8"),  # where an average message in the open is as likely lost as decoded
        ("floor_dbfs", "f8"),  # the level that it reports for such a message
        ("compression", "f8"),  # reported decibels for each real one
        ("null_db", "f8"),  # the antenna's loss overhead
        ("skyline", "f4", SECTORS + 1),  # sine of the lowest elevation in view, by direction
        ("pattern_db", "f4", SECTORS + 1),
        ("echo_s", "f4", SECTORS + 1),  # lasting timestamp error from multipath
        ("reflection_s", "f4", SECTORS + 1),  # far more, where only a reflection is heard
        ("reflection_edge", "f4"),  # the part of a sector over which that sets in; 0 if never
        ("counter_hz", "f8"),
        ("drift", "f8"),
        ("noise_s", "f8"),
        ("mistimed", "f8"),  # the share of its timestamps that are far out
        *((name, "f8", 3) for name in ("wander_s", "wander_rad_s", "wander_phase")),
        ("warming_lag_s", "f8"),  # with which its rate follows the temperature; 0 if it does not
        *((name, "f8") for name in ("flush_s", "delay_s", "stall_chance", "replay_s")),
        ("autogain", "u1"),  # 0 off, 1 small steps, 2 also a probe every five minutes
        # What changes in a run:
        *((name, "f8") for name in ("clock_offset_s", "gain_db", "down_until_s", "busy_until_s")),
        *((name, "f8") for name in ("warming_from_s", "warming_to", "warmed_s", "warmed_rate")),
        ("next_fault", "i8"),
    ],
    align=True,
)
"""Row i is receiver i. The second radios of merged feeds follow the last receiver."""


def make_crowd(scenario: Scenario, world: World) -> Array:
    def rng(part: int) -> np.random.Generator:
        return np.random.default_rng([scenario.world_seed, 2, part])

    radios = np.zeros(len(world.site_lat), RADIO)
    radios["receiver"] = np.arange(len(radios))
    radios["lat"], radios["lon"] = world.site_lat, world.site_lon
    _give_feeds(rng(0), radios)
    radios["flush_s"][rng(8).random(len(radios)) < scenario.batched] = 0.5
    _give_flaws(rng(1), radios, scenario)
    extra = _second_radios(rng(2), radios)
    for part, rows in ((3, radios), (6, extra)):  # apart, so that flaws change nothing else
        _give_antennas(rng(part), rows, scenario)
        _give_clocks(rng(part + 1), rows, scenario)
    _list_sites(rng(5), radios)
    _list_vaguely(rng(20), radios, scenario.vague)
    _mistake_heights(rng(21), radios, scenario)
    rounded = rng(9).random(len(radios)) < scenario.rounded
    for name in ("listed_lat", "listed_lon"):
        radios[name][rounded] = radios[name][rounded].round(2)
    _swap_listed(radios, scenario.swapped)
    radios = np.append(radios, extra)
    place(radios, np.arange(len(radios)), radios["lat"], radios["lon"])
    run = np.random.default_rng([scenario.seed, 2])
    radios["key"] = keys(run, len(radios))
    radios["wander_phase"] = run.uniform(0, math.tau, (len(radios), 3))
    radios["clock_offset_s"] = log_uniform(run, 100, 2e7, len(radios))
    radios["clock_offset_s"][radios["clock"] == Clock.GPS] = 0
    return radios


def place(radios: Array, rows: Array, lat: Array, lon: Array) -> None:
    points = cartesian(lat, lon, radios["alt_m"][rows])
    radios["x"][rows], radios["y"][rows], radios["z"][rows] = points
    lat, lon = np.radians(lat), np.radians(lon)
    east = np.column_stack([-np.sin(lon), np.cos(lon), np.zeros_like(lon)])
    up = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    radios["axes"][rows] = np.stack([east, np.cross(up, east), up], axis=1)


def _give_feeds(rng: np.random.Generator, radios: Array) -> None:
    count = len(radios)
    radios["flush_s"] = rng.choice([0.05, 0.12, 0.2, 0.5], count, p=[0.5, 0.3, 0.12, 0.08])
    far = rng.random(count) < 0.03  # satellite links and relays
    radios["delay_s"] = np.where(far, rng.uniform(0.3, 1.2, count), rng.lognormal(-3.3, 0.6, count))
    radios["stall_chance"] = np.minimum(rng.lognormal(-4.2, 1.2, count), 0.5)
    radios["repeats"] = rng.random(count) < 0.01


def _give_flaws(rng: np.random.Generator, radios: Array, scenario: Scenario) -> None:
    shares = [scenario.misplaced, scenario.moving, scenario.merged, *[scenario.liars / 2] * 2]
    flaws = np.repeat(list(Flaw)[1:-1], np.round(np.multiply(shares, len(radios))).astype(int))
    radios["flaw"][rng.permutation(len(radios))[: len(flaws)]] = flaws
    radios["replay_s"] = log_uniform(rng, 0.5, 60, len(radios)) * (radios["flaw"] == Flaw.REPLAYS)
    away_m = apart_m(*scenario.centre, radios["lat"], radios["lon"])
    radios["flaw"][np.argsort(away_m)[: scenario.forgers]] = Flaw.FORGES


def _second_radios(rng: np.random.Generator, radios: Array) -> Array:
    extra: Array = radios[radios["flaw"] == Flaw.MERGED]
    bearing, away_m = rng.uniform(0, math.tau, len(extra)), log_uniform(rng, 5, 50e3, len(extra))
    extra["lat"], extra["lon"] = towards(extra["lat"], extra["lon"], bearing, away_m)
    return extra


def _give_antennas(rng: np.random.Generator, radios: Array, scenario: Scenario) -> None:
    count = len(radios)
    hill_m = np.where(rng.random(count) < 0.05, rng.uniform(100, 700, count), 0)
    height_m = rng.lognormal(2.2, 0.6, count) + hill_m
    radios["alt_m"] = ground_m(scenario.world_seed, radios["lat"], radios["lon"]) + height_m
    dip = np.sqrt(2 * height_m / (RADIUS_M * 4 / 3))
    clutter = np.radians(rng.lognormal(-1.0, 1.0, count)) * np.where(hill_m, 0.2, 1)
    skyline = clutter[:, None] * np.exp(1.1 * _round_the_compass(rng, count)) - dip[:, None]
    radios["skyline"] = np.minimum(skyline, 0.4)
    indoors = rng.random(count) < 0.2
    radios["pattern_db"] = _round_the_compass(rng, count) * np.where(indoors, 4.5, 1.5)[:, None]
    radios["echo_s"] = _round_the_compass(rng, count) * 25e-9 * scenario.timestamp_noise
    radios["range_m"] = rng.lognormal(0, 0.3, count) * np.where(indoors, 150e3, 340e3)
    radios["floor_dbfs"] = np.clip(rng.normal(-23, 5, count), -38, -10)
    radios["compression"] = rng.uniform(0.75, 1.1, count)
    radios["null_db"] = rng.uniform(8, 20, count)
    radios["autogain"] = rng.choice(3, count, p=[0.6, 0.35, 0.05])
    usual = np.full(count, scenario.reliability)
    if scenario.hub_receivers:
        hubs, at_hub = scenario.hubs, radios["receiver"] < scenario.hub_receivers
        copies = scenario.hub_copies * (np.linspace(0.5, 1.5, hubs) if hubs > 1 else np.ones(1))
        each = np.minimum(copies / (scenario.hub_receivers / hubs * _HUB_IN_RANGE), 0.95)
        usual[at_hub] = each[::-1][radios["receiver"][at_hub] % hubs]
    radios["reliability"] = usual + usual * (1 - usual) * rng.uniform(-0.7, 0.7, count)


def _round_the_compass(rng: np.random.Generator, count: int) -> Array:
    """Noise of variance 1 by direction, in which broad features outweigh narrow ones."""
    harmonics = np.arange(1, SECTORS // 2)
    angles = np.outer(harmonics, np.linspace(0, math.tau, SECTORS + 1))
    weights = harmonics**-0.8 / np.linalg.norm(harmonics**-0.8)
    cosines, sines = rng.normal(size=(2, count, len(harmonics))) * weights
    return np.asarray(cosines @ np.cos(angles) + sines @ np.sin(angles))


def _give_clocks(rng: np.random.Generator, radios: Array, scenario: Scenario) -> None:
    count = len(radios)
    gps = rng.random(count) < scenario.gps_clocks
    crystal = rng.random(count) < 0.4  # the rest are temperature-compensated
    ppm = np.where(crystal, rng.normal(0, 45, count), rng.normal(0, 1, count))
    radios["counter_hz"] = scenario.counter_hz
    radios["drift"] = np.clip(ppm, -140, 140) * 1e-6 * ~gps
    unrest = np.minimum(rng.lognormal(0, 1.2, count) * np.where(crystal, 2.5, 0.7), 40) * ~gps
    radios["wander_s"] = np.outer(unrest, [4e-6, 0.2e-6, 4e-9]) * scenario.clock_wander
    radios["wander_rad_s"] = math.tau / (rng.uniform(0.7, 1.4, (count, 3)) * [3000, 400, 60])
    noise_s = rng.lognormal(0, 0.45, count) * np.where(gps, 30e-9, 80e-9)
    radios["noise_s"] = noise_s * scenario.timestamp_noise
    radios["mistimed"] = np.where(rng.random(count) < 0.01, 0.16, 0.002)
    if scenario.clocks == "real":
        radios["clock"] = np.where(gps, Clock.GPS, Clock.COUNTER)
    elif scenario.clocks == "useless":
        radios["clock"] = rng.choice([Clock.MISSING, Clock.RANDOM, Clock.ROUGH], count)
    else:
        radios["clock"] = Clock[scenario.clocks.upper()]
    rough = radios["clock"] == Clock.ROUGH
    radios["noise_s"][rough] = log_uniform(rng, 200e-6, 5e-3, count)[rough]


def _list_sites(rng: np.random.Generator, radios: Array) -> None:
    """What the volunteers typed: nearly right as a rule, with heights the worst of it."""
    count = len(radios)
    wrong = radios["flaw"] == Flaw.MISPLACED
    usual_m = np.minimum(rng.lognormal(math.log(18), 1.0, count), 300)
    error_m = np.where(wrong, log_uniform(rng, 500, 500e3, count), usual_m)
    listed = towards(radios["lat"], radios["lon"], rng.uniform(0, math.tau, count), error_m)
    rounded = wrong & (rng.random(count) < 0.2)
    typed = np.where(rounded, np.round([radios["lat"], radios["lon"]]), np.round(listed, 6))
    radios["listed_lat"], radios["listed_lon"] = typed
    radios["listed_alt_m"] = np.round(radios["alt_m"] + 15 * rng.standard_t(3, count))


def _list_vaguely(rng: np.random.Generator, radios: Array, share: float) -> None:
    rows = np.flatnonzero(rng.random(len(radios)) < share)
    bearing, away_m = rng.uniform(0, math.tau, len(rows)), log_uniform(rng, 1e3, 10e3, len(rows))
    lat, lon = radios["listed_lat"], radios["listed_lon"]
    lat[rows], lon[rows] = np.round(towards(lat[rows], lon[rows], bearing, away_m), 6)


def _mistake_heights(rng: np.random.Generator, radios: Array, scenario: Scenario) -> None:
    count, alt_m = len(radios), radios["alt_m"]
    mast_m = alt_m - ground_m(scenario.world_seed, radios["lat"], radios["lon"])
    typed = np.choose(rng.integers(3, size=count), [alt_m / FOOT_M, mast_m, np.zeros(count)])
    wrong = rng.random(count) < scenario.wrong_heights
    radios["listed_alt_m"][wrong] = typed[wrong].round()


def _swap_listed(radios: Array, share: float) -> None:
    rows = np.argsort(-radios["lat"])[: round(share * len(radios))]
    lat, lon = radios["listed_lat"], radios["listed_lon"]
    lat[rows], lon[rows] = lon[rows], lat[rows]

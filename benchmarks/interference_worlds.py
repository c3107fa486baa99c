"""Fresh worlds with jammers and spoofers on the ground, judged by the engine and kept in files."""

import math
import pickle
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.chance import log_uniform
from skywatch.testbed.simulator.earth import apart_m, shifted
from skywatch.testbed.simulator.scenario import (
    EVERYDAY,
    SCENARIOS,
    Attack,
    Scenario,
    Source,
    Spoof,
    changed,
)
from skywatch.testbed.simulator.simulation import Second, Simulation
from skywatch.testbed.simulator.sources import TrueSource
from skywatch.testbed.simulator.spells import TrueSpell

_INLAND = SCENARIOS["look-alikes"]
_LONE_SPOOFS = tuple(each for each in EVERYDAY if each.kind != Spoof.AIRPORT)
KINDS = {
    "inland": _INLAND,
    "coast": replace(_INLAND, receivers=30, coast_km=1200, aircraft=250),
    "look-alikes": _INLAND,
    "troubled": replace(_INLAND, attacks=_LONE_SPOOFS, attacks_per_minute=2),
    "lasting": replace(_INLAND, receivers=60, aircraft=200, duration_s=1800),
    "lasting-coast": replace(_INLAND, receivers=30, coast_km=1200, aircraft=150, duration_s=1800),
}
"""Inland there are one to three sources, and on a coast one, which may be out of earshot.

A lasting world has one all-round jammer, near its middle, that stays on for half an hour.
A troubled one has no source, but lone spoofs, trainers and silent regions: see `Troubled`."""

SKY = np.dtype(
    [("time", "f8"), ("aircraft", "u4")] + [(n, "f4") for n in ("lat", "lon", "alt_m", "copies")]
)
"""Where an aircraft was in one second, and the mean number of copies of the frames that it sent."""

_APART_KM, _WITHIN_KM = 300.0, 600.0
_TRAINERS, _SILENCE_EVERY_S, _SILENT_M = 10, 150.0, 600e3


class World(NamedTuple):
    scenario: Scenario
    sources: list[TrueSource]
    spells: list[TrueSpell]
    sky: Array  # SKY, by aircraft and then by time
    outcomes: list[Outcome]  # with only those verdicts that name an incident


class Troubled(Simulation):
    """Trainers mask their own antennas in two practice areas, and regions' feeds fall silent."""

    def __iter__(self) -> Iterator[Second]:
        rng, flights = np.random.default_rng([self.scenario.seed, 98]), self._traffic.flights
        sites = self.receivers["listed_lat"], self.receivers["listed_lon"]
        trainers = rng.choice(np.flatnonzero(self._traffic.sound(0)), 2 * _TRAINERS, replace=False)
        areas = rng.integers(len(self.receivers), size=2).repeat(_TRAINERS)
        at = shifted(*(each[areas] for each in sites), *rng.uniform(-30e3, 30e3, (2, len(areas))))
        for name, value in zip(("lat", "lon", "to_lat", "to_lon"), (*at, *at), strict=True):
            flights[name][trainers] = value
        flights["alt_m"][trainers] = flights["cruise_m"][trainers] = 4000.0
        flights["hold_s"][trainers] = 1e9
        next_s, silent_until = rng.uniform(20, 170, len(trainers)), np.zeros(len(self.receivers))
        for now_s, second in enumerate(super().__iter__(), 1):
            for row in np.flatnonzero(next_s < now_s + 1).tolist():
                flight, effect = flights[trainers[row]], ("degraded", "no_fix")[row // _TRAINERS]
                flight[f"{effect}_s"] = next_s[row]
                flight[f"{effect}_end_s"] = next_s[row] + rng.uniform(4, 12)
                next_s[row] += rng.uniform(60, 150)
            if rng.random() < 1 / _SILENCE_EVERY_S:
                middle = rng.integers(len(self.receivers))
                is_near = apart_m(*(each[middle] for each in sites), *sites) < _SILENT_M
                silent_until[is_near] = now_s + rng.uniform(5, 80)
            is_fed = silent_until[second.frames["receiver"]] < now_s
            yield second._replace(frames=second.frames[is_fed])


def drawn(kind: str, seed: int, changes: tuple[str, ...] = ()) -> Scenario:
    scenario = changed(replace(KINDS[kind], seed=seed, world_seed=seed), changes)
    rng, places = np.random.default_rng([seed, 99]), list[complex]()
    if kind.startswith("lasting"):
        source = _source(rng, complex(*rng.uniform(-150, 150, 2)), 600)
        reach_km = float(log_uniform(rng, 100, 1500, 1)[0])
        jammer = replace(source, reach_km=reach_km, on_s=((30.0, 1e9),), beam_deg=0.0, attack=None)
        return replace(scenario, sources=(jammer,))
    while len(places) < {"inland": 1 + seed % 3, "coast": 1}.get(kind, 0):
        place = complex(*rng.uniform(-_WITHIN_KM, _WITHIN_KM, 2)) / (2 if kind == "coast" else 1)
        if all(abs(place - other) > _APART_KM for other in places):
            places.append(place)
    return replace(scenario, sources=tuple(_source(rng, at, scenario.duration_s) for at in places))


def _source(rng: np.random.Generator, place: complex, duration_s: int) -> Source:
    starts_s = -600.0 if rng.random() < 0.15 else rng.uniform(60, 0.4 * duration_s)
    stops_s = max(starts_s, 0) + rng.uniform(0.15, 0.3) * duration_s
    once = starts_s, stops_s
    schedules = [((starts_s, 1e9),), (once,), (once, (stops_s + rng.uniform(45, 150), 1e9))]
    attacks = [
        Attack(Spoof.AIRPORT),
        Attack(Spoof.AIRPORT, gap_s=15),
        Attack(Spoof.JUMP, float(log_uniform(rng, 3, 200, 1)[0])),
        Attack(Spoof.FROZEN),
        Attack(Spoof.DRAG, 40),
    ]
    return Source(
        east_km=place.real,
        north_km=place.imag,
        reach_km=float(log_uniform(rng, 50, 800, 1)[0]),
        on_s=schedules[rng.choice(3, p=[0.5, 0.3, 0.2])],
        beam_deg=rng.uniform(40, 150) * (rng.random() < 0.25),
        bearing_deg=rng.uniform(0, 360),
        skyline_deg=0.7 if rng.random() < 0.2 else 0.1,
        attack=attacks[rng.integers(len(attacks))] if rng.random() < 0.25 else None,
    )


def scored(scenario: Scenario, *, is_troubled: bool = False) -> World:
    """Runs what `score` runs, up to the dispatcher."""
    simulation, skies = (Troubled if is_troubled else Simulation)(scenario), []

    def frames() -> Iterator[Array]:
        for second in simulation:
            skies.append(_sky(simulation.sent, second.until - 1))
            yield second.frames

    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))
    outcomes = [_for_the_dispatcher(outcome) for outcome in pipeline.run(frames())]
    sky = np.concatenate(skies)
    sky = sky[np.argsort(sky["aircraft"], kind="stable")]
    return World(scenario, simulation.sources, simulation.spells, sky, outcomes)


def _sky(sent: Array, time: float) -> Array:
    _, first, rows = np.unique(sent["aircraft"], return_index=True, return_inverse=True)
    sky = np.zeros(len(first), SKY)
    sky["time"], sky["aircraft"] = math.floor(time), sent["aircraft"][first]
    for name in "lat", "lon", "alt_m":
        sky[name] = sent[f"true_{name}"][first]
    sky["copies"] = np.bincount(rows, sent["copies"]) / np.bincount(rows)
    return sky


def _for_the_dispatcher(outcome: Outcome) -> Outcome:
    verdicts = outcome.verdicts[outcome.verdicts["incident"] != 0]
    verdicts["used"] = 0
    return msgspec.structs.replace(outcome, verdicts=verdicts, receptions=np.zeros(0, np.int64))


def save(world: World, path: Path) -> None:
    (draft := path.with_suffix(".partial")).write_bytes(zstandard.compress(pickle.dumps(world)))
    draft.replace(path)


def load(path: Path) -> World:
    world: World = pickle.loads(zstandard.decompress(path.read_bytes()))
    return world

"""What the cheapest receivers suffer, in the worlds whose scenario names it.

How many suffer each hardship, and how badly, is drawn afresh for each world:

| hardship | what happens |
| -------- | ------------ |
| slips    | A counter steps by 1 us to 5 ms, every 2 to 10 minutes. |
| warming  | A counter's rate moves by up to 1 ppm in a minute or two, as when a fan starts. |
| echoes   | From some bearings only a reflection is heard, 1 to 3 us late. |
| sites    | A site and its height are each listed 30 to 500 m out. |
| blunders | A site is listed 30 to 100 km out, as when it is given as the nearest city. |
"""

import math

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.simulator.chance import log_uniform
from skywatch.testbed.simulator.crowd import SECTORS, Clock
from skywatch.testbed.simulator.earth import towards
from skywatch.testbed.simulator.faults import FAULT, Fault, make_faults, strike
from skywatch.testbed.simulator.scenario import Scenario


def inflict(scenario: Scenario, radios: Array) -> Array:
    """Give the radios their hardships. Returns the FAULT rows that those add to the run."""
    faults = [np.zeros(0, FAULT)]
    for number, (name, give) in enumerate(_HARDSHIPS.items()):
        if name in scenario.hardships:
            world = np.random.default_rng([scenario.world_seed, 8, number])
            run = np.random.default_rng([scenario.seed, 9, number])
            faults += give(world, run, radios, scenario.duration_s)
    return np.concatenate(faults)


def _some(world: np.random.Generator, radios: Array, least: float, most: float) -> Array:
    return np.asarray(world.random(len(radios)) < world.uniform(least, most))


def _slips(
    world: np.random.Generator, run: np.random.Generator, radios: Array, duration_s: int
) -> list[Array]:
    prone = _some(world, radios, 0.1, 0.8) & (radios["clock"] == Clock.COUNTER)
    who, when = strike(run, prone, world.uniform(6, 30), 0, duration_s)
    steps_s = run.choice([-1, 1], len(who)) * log_uniform(run, 1e-6, 5e-3, len(who))
    return [make_faults(Fault.CLOCK_JUMP, who, when, steps_s)]


def _warming(
    world: np.random.Generator, run: np.random.Generator, radios: Array, duration_s: int
) -> list[Array]:
    prone = _some(world, radios, 0.1, 0.6) & (radios["clock"] == Clock.COUNTER)
    radios["warming_lag_s"] = log_uniform(world, 30, 200, len(radios))
    reach = log_uniform(world, 0.02e-6, 0.5e-6, len(radios))
    who, when = strike(run, prone, world.uniform(4, 20), 0, duration_s)
    rates = reach[who] * run.uniform(-1, 1, len(who))
    return [make_faults(Fault.WARMING, who, np.ceil(when), rates)]


def _echoes(
    world: np.random.Generator, _run: np.random.Generator, radios: Array, _duration_s: int
) -> list[Array]:
    for row in np.flatnonzero(_some(world, radios, 0.1, 0.6)):
        late_s = np.zeros(SECTORS)
        for _ in range(world.integers(1, 4)):
            arc = world.integers(SECTORS) + np.arange(world.integers(1, 5))
            late_s[arc % SECTORS] = world.uniform(1e-6, 3e-6)
        radios["reflection_s"][row] = np.append(late_s, late_s[0])
        radios["reflection_edge"][row] = log_uniform(world, 0.01, 1, 1)[0]
    return []


def _sites(
    world: np.random.Generator, _run: np.random.Generator, radios: Array, _duration_s: int
) -> list[Array]:
    rows = np.flatnonzero(_some(world, radios, 0.2, 1))
    _mislist(world, radios, rows, 30, 500)
    higher_m = world.choice([-1, 1], len(rows)) * log_uniform(world, 30, 500, len(rows))
    radios["listed_alt_m"][rows] += higher_m.round()
    return []


def _blunders(
    world: np.random.Generator, _run: np.random.Generator, radios: Array, _duration_s: int
) -> list[Array]:
    _mislist(world, radios, np.flatnonzero(_some(world, radios, 0.02, 0.2)), 30e3, 100e3)
    return []


def _mislist(
    world: np.random.Generator, radios: Array, rows: Array, least_m: float, most_m: float
) -> None:
    bearing = world.uniform(0, math.tau, len(rows))
    away_m = log_uniform(world, least_m, most_m, len(rows))
    lat, lon = radios["listed_lat"], radios["listed_lon"]
    lat[rows], lon[rows] = np.round(towards(lat[rows], lon[rows], bearing, away_m), 6)


_HARDSHIPS = {
    "slips": _slips,
    "warming": _warming,
    "echoes": _echoes,
    "sites": _sites,
    "blunders": _blunders,
}

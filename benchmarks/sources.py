"""How far out an event's source is put, and how often it is inside its 95% region.

    python benchmarks/sources.py [--seed N] [--trials N] [--simulated SEEDS...]

Skies and transmitters are drawn at random, by rules that the estimate does not share: a radio
horizon for each aircraft's height, a margin in dB, hills, and traffic in clumps. With `--simulated`
the simulator's mixed jamming goes through the engine and the dispatcher instead.
"""

import argparse
import time
from dataclasses import replace

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.reports import Footprint
from skywatch.formats.spells import whole_spells
from skywatch.live.delivery.source import locate
from skywatch.live.delivery.stories import circle, points
from skywatch.offline.dispatching import Dispatching
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.scenario import SCENARIOS, Jamming, Scenario
from skywatch.testbed.simulator.simulation import Simulation

KINDS = "plain", "few", "hills", "coast", "beam", "coast-beam"
_MIXED = Jamming(no_fix=2 / 3, after_s=0, lasts_s=40)
_SHORT = {"attacks": (), "quiet_s": 60, "duration_s": 115}
WORLDS = {
    "300": Scenario(jamming=_MIXED, other_frames=1),
    "30": Scenario(jamming=replace(_MIXED, aircraft=30), other_frames=1),
    "coast": replace(SCENARIOS["coast"], jamming=replace(_MIXED, aircraft=30)),
}


def drawn(kind: str, rng: np.random.Generator) -> Footprint:
    """Its transmitter is at latitude and longitude 0."""
    while True:
        count = round((100 if kind == "few" else 400) * 5 ** rng.random())
        towns = _anywhere(rng, 12)[rng.integers(12, size=count // 2)]
        at = np.append(_anywhere(rng, count), towns + rng.normal(0, 60, (len(towns), 2)) @ [1, 1j])
        if "coast" in kind:
            at = at[(at * np.exp(2j * np.pi * rng.random())).real > rng.uniform(-100, 150)]
        count, turn = len(at), np.angle(at * np.exp(2j * np.pi * rng.random()))
        height_m = np.where(rng.random(count) < 0.6, 11_000, rng.uniform(500, 10_000, count))
        margin_db = 20 * np.log10(50 * 16 ** rng.random() / abs(at))
        margin_db += rng.normal(0, rng.uniform(1, 5), count)
        if "beam" in kind:
            margin_db -= np.minimum(12 * (turn / np.radians(rng.uniform(60, 180))) ** 2, 20)
        hills = np.interp(turn, np.linspace(-np.pi, np.pi, 6), rng.exponential(0.015, 6))
        rise = height_m / 1000 / abs(at) - abs(at) / 17_000
        struck = (margin_db > 0) & (rise > hills * (kind == "hills"))
        struck &= rng.random(count) < rng.uniform(0.5, 1)
        if 4 <= struck.sum() <= (12 if kind == "few" else count):
            places = np.column_stack([at.imag, at.real]) / 111.2
            heights_m = np.append(height_m[struck], height_m[~struck]).astype(int).tolist()
            return Footprint(places[struck].tolist(), places[~struck].tolist(), heights_m)


def _anywhere(rng: np.random.Generator, count: int) -> Array:
    return rng.uniform(-900, 900, (count, 2)) @ [1, 1j]


def measure(kind: str, trials: int, seed: int) -> str:
    rng, began = np.random.default_rng([seed, KINDS.index(kind)]), time.process_time()
    footprints, words = [drawn(kind, rng) for _ in range(trials)], []
    for name, way in {"fitted": locate, "middle": lambda f: circle(points(f.struck))}.items():
        lat, lon, *radii_km = np.array([*map(way, footprints)]).T
        out_km = 111.2 * np.hypot(lat, lon)
        held = (f"{np.mean(out_km <= km):.1%} within {np.median(km):.0f} km" for km in radii_km)
        words.append(f"{name}: {np.median(out_km):.0f} km out, {', '.join(held)}")
    return f"{'; '.join(words)}; {(time.process_time() - began) / trials:.2f} s each"


def simulated(scenario: Scenario) -> str:
    simulation, dispatching = Simulation(scenario), Dispatching()
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))
    for outcome in pipeline.run(second.frames for second in simulation):
        dispatching.take(outcome)
    events = [each.event for each in dispatching.finish()]
    event = max(reversed(events), key=lambda each: each.aircraft_count or 0)
    spells = [s for s in whole_spells(dispatching.spells) if s.area_event == event.area_event]
    assert event.source_lat is not None and event.source_lon is not None
    out_km = apart_m(*scenario.centre, event.source_lat, event.source_lon) / 1000
    before_km = apart_m(*scenario.centre, event.struck_lat, event.struck_lon) / 1000
    to_the_end = sum(bool(s.last and abs(s.last.time - s.last_seen) < 5) for s in spells)
    return (
        f"{out_km:.0f} km out, in a radius of {event.source_radius_km:.0f}; the middle "
        f"{before_km:.0f}; {len(spells)} spells, {to_the_end} placed to their end"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--trials", type=int, default=200)
    parser.add_argument("--simulated", nargs="+", type=int, default=[], metavar="SEED")
    arguments = parser.parse_args()
    for kind in () if arguments.simulated else KINDS:
        print(f"{kind}: {measure(kind, arguments.trials, arguments.seed)}", flush=True)
    for name, world in WORLDS.items():
        for seed in arguments.simulated:
            result = simulated(replace(world, seed=seed, world_seed=seed, **_SHORT))
            print(f"{name}, seed {seed}: {result}", flush=True)

"""One sky gives the same episodes, whether or not stalls and cuts hold its receptions up.

SKYWATCH_SEEDS=1000:1300 runs other skies.
"""

import os
from collections import defaultdict
from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.intake.records import Batch, joined
from skywatch.offline.dispatching import Dispatching
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import FAR_AIRPORT, SCENARIOS, Attack, Spoof
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.worlds import World

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "4:6").split(":")))
ONCE_FAILED = [5104]
SKY = replace(
    SCENARIOS["mixed"],
    **{"receivers": 30, "aircraft": 30, "copies": 12, "duration_s": 460, "quiet_s": 45},
    **{"other_frames": 2, "attacks_per_minute": 3, "twins": 0, "mishaps_per_hour": 0},
    attacks=(*(Attack(Spoof.JUMP, km) for km in (5, 20, 200)), FAR_AIRPORT),
)
LEEWAY_S = 5


def outages(rng, receivers):
    """When each begins, when it ends for each receiver, and whether it is behind the intake."""
    began = START + rng.uniform(30, 90)
    while began + (lasts_s := rng.choice([5, 15, 40, 80, 130, 200])) < START + 370:
        is_cut, share = rng.random() < 0.5, rng.choice([1 / 3, 2 / 3, 0.9, 1])
        ends = began + lasts_s + rng.uniform(0, 6, receivers) * (not is_cut)
        yield began, np.where(rng.random(receivers) < share, ends, began), is_cut
        began += lasts_s + rng.uniform(20, 60)


def held_up(times, receivers, faults):
    """A backlog comes at 20 times its rate."""
    for began, ends, _ in faults:
        drained = ends[receivers] + (times - began) / 20
        times = np.where(times > began, np.maximum(times, drained), times)
    return times


def batches(world, faults):
    frames = world.frames.copy()
    stalls, cuts = ([each for each in faults if each[2] == is_cut] for is_cut in (False, True))
    frames["server_time"] = held_up(frames["server_time"], frames["receiver"], stalls)
    later = defaultdict(list)
    for tick, batch in enumerate(world.take_in(frames)):
        due = [held_up(world.times[tick], each["receiver"], cuts) for each in batch[:2]]
        due = [
            np.broadcast_to(world.times.searchsorted(when), len(each))
            for when, each in zip(due, batch, strict=False)
        ]
        for when in np.unique(np.concatenate(due)).tolist():
            parts = batch.receptions[due[0] == when], batch.uptimes[due[1] == when]
            later[when].append(Batch(*parts))
        yield joined(later.pop(tick, []))


def episodes(world, faults):
    """By aircraft: the times of each incident, as its spells have them."""
    pipeline, dispatching = Pipeline(world.model), Dispatching(locates=False)
    for now, batch in zip(world.times, batches(world, faults), strict=True):
        dispatching.take(pipeline.judge(batch, now))
    dispatching.finish()
    spans = defaultdict(lambda: defaultdict(list))
    for spell in {each.key: each for each in dispatching.spells}.values():
        if spell.incident and not spell.merged_into:
            spans[spell.aircraft][spell.incident] += spell.since - START, spell.last_seen - START
    return {name: sorted((min(e), max(e)) for e in own.values()) for name, own in spans.items()}


def pair(seed):
    rng = np.random.default_rng(seed)
    sky = replace(SKY, seed=seed, world_seed=seed, attack_s=float(rng.choice([12, 25, 60, 200])))
    world = World(sky)
    world.times = world.times[4::5]  # ticks of half a second are quicker
    return world, episodes(world, []), episodes(world, [*outages(rng, sky.receivers)])


def is_well_heard(messages):
    """Whether three counters heard a message of every few seconds of each spoof."""
    for number in np.unique(messages["episode"][messages["episode"] >= 0]):
        own = messages[messages["episode"] == number]
        times = np.sort([*own["time"][own["timed"] >= 3], own["time"].min(), own["time"].max()])
        if len(times) < 12 or np.diff(times).max() > LEEWAY_S / 2:
            return False
    return True


def differences(world, calm, disturbed):
    for name in sorted({*calm, *disturbed}):
        before, after = calm.get(name, []), disturbed.get(name, [])
        if len(before) != len(after) or np.abs(np.subtract(before, after)).max() > LEEWAY_S:
            own = world.messages[world.messages["aircraft"] == int(name, 16)]
            yield name, is_well_heard(own), np.round(before).tolist(), np.round(after).tolist()


@pytest.mark.parametrize("seed", [*SEEDS, *ONCE_FAILED])
def test_a_well_heard_aircraft_has_the_same_episodes_whatever_was_held_up(seed):
    world, calm, disturbed = pair(seed)
    assert len(calm) > 10
    assert not [each for each in differences(world, calm, disturbed) if each[1]]

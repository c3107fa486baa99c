"""Counters that step: among aircraft that repeat their bytes, and all at once."""

from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.records import BACKLOG
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import JUMPS, SCENARIOS
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import as_tables, healthy, run
from tests.core.engine.mixtures import SKY, WRONG, count, draw
from tests.core.engine.stage import Stage, cruise
from tests.core.engine.test_promises import BREACHES
from tests.core.engine.test_repeats import judged
from tests.core.engine.worlds import FROZEN, World


def test_a_step_back_into_a_spell_of_hovering_gives_later_bytes_no_second_verdict():
    def pausing(t):
        return cruise(min(t, 10) + max(t - 20, 0))

    stage = Stage().fly(0, 24, pausing, pausing, by=range(4))
    for t in np.arange(24, 27, 0.5):
        stage.send(t, pausing(t), pausing(t), range(4))
        how = {"odd": int(2 * t) % 2, "late_s": 6.7, "flags": BACKLOG}
        stage.send(t - 6.5, pausing(t), pausing(t), [7], **how)
    counts = judged(stage.run())
    assert {counts[frame] for frame in stage.frames[-12:]} == {1}


@pytest.fixture(scope="module")
def sick():
    return run(World(replace(FROZEN, faults_per_hour=60, seed=401, world_seed=401)), healthy, False)


@pytest.mark.parametrize(
    "breach",
    [
        "no verdict",
        "after a message that was both sent and seen later",
        "two verdicts",
    ],
)
def test_a_clock_fault_a_minute_breaks_no_promise(sick, breach):
    assert not sick.sql(BREACHES[breach]).fetchall()


def alerted_after_every_counter_steps_back(seed, step_s):
    sizes = {"receivers": 12, "aircraft": 30, "quiet_s": 45, "attacks_per_minute": 20}
    sky = replace(SKY, seed=seed, world_seed=seed, attacks=JUMPS, faults_per_hour=0, **sizes)
    world = World(sky)
    frames, pipeline = world.frames, Pipeline(world.model)
    after = (frames["server_time"] > START + 40) & (frames["clock"] > 0)
    frames["clock"][after] -= int(step_s * COUNTS_PER_S)
    batches = list(world.take_in(frames))
    db = as_tables(world, batches, list(map(pipeline.judge, batches, world.times)))
    return set(db.sql("from alerts").fetchall())


MISSED = pytest.mark.xfail(
    reason="stepped-counters-hide-spoofs", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("seed", [3, 5, pytest.param(118, marks=MISSED)])
def test_a_step_of_every_counter_changes_no_alert(seed):
    sound, stepped = (alerted_after_every_counter_steps_back(seed, step_s) for step_s in (0, 4))
    assert stepped == sound


@pytest.mark.parametrize("seed", [1, 9])
def test_copies_that_are_delayed_separately_are_no_step_of_the_crowd(seed):
    sizes = {"receivers": 30, "aircraft": 60, "duration_s": 40, "other_frames": 1}
    world = World(replace(SCENARIOS["honest"], **sizes, seed=seed, world_seed=seed))
    world.frames["server_time"] += np.random.default_rng(0).uniform(0, 1.2, len(world.frames))
    pipeline = Pipeline(world.model)
    list(map(pipeline.judge, world.take_in(world.frames), world.times))
    assert np.count_nonzero(pipeline.model.radios["zero"]) > 20
    assert np.count_nonzero(pipeline.model.radios["zero_since"]) < 3


def test_counters_that_all_step_back_in_a_queue_convict_nobody():
    assert count(draw(32365), {"false": WRONG["false alert"]}) == {"false": 0}

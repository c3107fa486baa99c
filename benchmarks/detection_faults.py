"""Faults of the cluster, as the offline pipeline would see them, for detection.py."""

from collections.abc import Iterator

import numpy as np

from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import FRAME
from skywatch.core.learning.teacher import Calibrator, Learner
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.simulation import Second, Simulation


def with_outages(simulation: Simulation, pipeline: Pipeline) -> Iterator[Second]:
    """Each loses 6 to 30 s of frames, and half are power cuts. Feeders return over 8 s."""
    rng, count = np.random.default_rng(simulation.scenario.seed), len(simulation.ids)
    began, back = simulation.start + rng.uniform(20, 50), None
    for second in simulation:
        if back is None and second.until > began:
            slow = (rng.random(count) < 0.25) * rng.uniform(1, 5, count)
            ports_open = began + rng.uniform(6, 30) + rng.uniform(0, 2, 3)
            back = ports_open[np.arange(count) % 3] + rng.random(count) + slow
            power_cut = rng.random() < 0.5
        if back is None:
            yield second
            continue
        if 3 < second.until - began <= 4:
            _interrupt(pipeline, power_cut)
        times, receivers = second.frames["server_time"], second.frames["receiver"]
        yield second._replace(frames=second.frames[(times < began) | (times > back[receivers])])
        if second.until > back.max():
            began, back = second.until + rng.uniform(8, 45), None


def with_dead_calibrators(simulation: Simulation, pipeline: Pipeline) -> Iterator[Second]:
    """No clocks or radios are published after the first 40 s."""
    for second in simulation:
        if second.until > simulation.start + 40:
            pipeline._calibrate = lambda _: pipeline._unstudied.clear() or {}
        yield second


def with_stalls(simulation: Simulation, _: Pipeline) -> Iterator[Second]:
    """Some or all feeds stall for 4 to 130 s, and resume over 6 s at 20 times their rate."""
    rng, count = np.random.default_rng(simulation.scenario.seed), len(simulation.ids)
    began, back, held = simulation.start + rng.uniform(20, 50), None, np.zeros(0, FRAME)
    for second in simulation:
        if back is None and second.until > began:
            stalled = rng.random(count) < rng.choice([1 / 3, 2 / 3, 0.95, 1])
            back = began + stalled * (rng.choice([4, 15, 30, 75, 130]) + rng.uniform(0, 6, count))
        frames = second.frames.copy()
        if back is not None:
            times = frames["server_time"]
            resumed = back[frames["receiver"]] + (times - began) / 20
            frames["server_time"] = np.where(times > began, np.maximum(times, resumed), times)
            if second.until > back.max() + 8:
                began, back = second.until + rng.uniform(3, 30), None
        held = np.concatenate([held, frames])
        due, held = held[(is_due := held["server_time"] < second.until)], held[~is_due]
        yield second._replace(frames=due[np.argsort(due["server_time"], kind="stable")])


def _interrupt(pipeline: Pipeline, power_cut: bool) -> None:
    """Only the engine's state and the model outlast a power cut."""
    pipeline._intake.interrupted()
    if power_cut:
        pipeline._intake = Intake()
        pipeline._calibrator = Calibrator(pipeline.model)
        pipeline._learner = Learner(pipeline.model)

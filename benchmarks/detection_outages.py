"""Total outages, one after another, for detection.py."""

from collections.abc import Iterator

import numpy as np

from skywatch.intake.intake import Intake
from skywatch.learning.teacher import Calibrator, Learner
from skywatch.offline.pipeline import Pipeline
from skywatch.simulator.simulation import Second, Simulation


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


def _interrupt(pipeline: Pipeline, power_cut: bool) -> None:
    """Only the engine's state and the model outlast a power cut."""
    pipeline._intake.interrupted()
    if power_cut:
        pipeline._intake = Intake()
        pipeline._calibrator = Calibrator(pipeline.model)
        pipeline._learner = Learner(pipeline.model)

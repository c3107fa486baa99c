from typing import NamedTuple

import numpy as np
from click.testing import CliRunner

from skywatch.cli import main
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import Simulation

SMALL = Scenario(receivers=40, aircraft=100, duration_s=30, other_frames=1, routine_faults=False)


class Run(NamedTuple):
    simulation: Simulation
    frames: np.ndarray
    messages: np.ndarray


def run(scenario):
    simulation = Simulation(scenario)
    _, frames, messages = zip(*simulation, strict=True)
    return Run(simulation, np.concatenate(frames), np.concatenate(messages))


def sent_by(frames, messages):
    """For each position frame, a message with its bytes."""
    rows = {(m["head"], m["body"]): row for row, m in enumerate(messages)}
    data = map(bytes, frames["data"])
    return np.array([rows[int.from_bytes(d[:4]), int.from_bytes(d[4:11])] for d in data])


def skywatch(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout

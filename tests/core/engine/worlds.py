"""Simulated worlds as the engine meets them: through ingest nodes, one tick at a time."""

import numpy as np
import pyarrow as pa

from skywatch.base.records import join
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import TICK_S
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.testbed.simulator.simulation import START, Simulation

DRAIN_S = 25


class World:
    def __init__(self, scenario):
        simulation = Simulation(scenario)
        seconds = list(simulation)
        self.frames = join([second.frames for second in seconds])
        self.messages = join([second.messages for second in seconds])
        self.model = Model.blank(make_sites(*simulation.listed))
        count = round((scenario.duration_s + DRAIN_S) / TICK_S)
        self.times = (START + TICK_S * np.arange(1, count + 1)).round(3)

    def take_in(self, frames, connection=0, connected=None):
        """Each tick's batch, from an ingest node that sees these frames."""
        frames, intake = frames[np.argsort(frames["server_time"], kind="stable")], Intake()
        for feed in np.unique(frames["receiver"]) if connected else ():
            intake.reconnected(feed, connected)
        ends = frames["server_time"].searchsorted(self.times, "right")
        for now, part in zip(self.times, np.split(frames, ends), strict=False):
            batch = intake.take(part, now)
            batch.receptions["connection"] = connection
            yield batch


def table(records):
    """For DuckDB, which can then join the truth with what the engine said."""
    names = [name for name in records.dtype.names if not records.dtype[name].shape]
    return pa.table({name: np.ascontiguousarray(records[name]) for name in names})

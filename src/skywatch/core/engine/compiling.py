"""Compiles the engine in two halves, so that two processes can share the work."""

import numpy as np

from skywatch.core.engine.carryover import CARRYOVER
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.judging import incidents
from skywatch.core.engine.judging.records import AIRCRAFT
from skywatch.core.engine.outcome import Found
from skywatch.core.engine.sequencing.redating import redate_all
from skywatch.core.intake.records import RECEPTION, UPTIME, Batch, empty_batch
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites


def warm_visit() -> None:
    """A tick in which an aircraft is due, and nothing is heard."""
    Engine.from_carryover(np.ones(1, CARRYOVER)).tick(empty_batch(), _model(), 1.0, 1.0)


def warm_the_rest() -> None:
    """One in which something is heard, before anything can be due."""
    engine = Engine()
    batch = Batch(np.zeros(1, RECEPTION), np.zeros(1, UPTIME))
    outcome, _ = engine.tick(batch, _model(), -1.0, 1.0)
    Engine.restore([engine.snapshot()]).take_up([outcome])
    found = Found("", "opened", "", "", 1.0, 1.0, "", None, None, None, None, None, 0, 0)
    incidents.adopt(incident := np.zeros(1, AIRCRAFT)["incident"][0], found, 1.0)
    incidents.next_began(incident, 1.0)
    redate_all(np.zeros(1, RECEPTION), _model().radios)


def _model() -> Model:
    return Model.blank(make_sites(["warm"], [0.0], [0.0], [0.0]))

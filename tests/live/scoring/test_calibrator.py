"""The calibrator nodes on simulated storage."""

import asyncio

import numpy as np

from skywatch.cluster.config import Role
from skywatch.cluster.logs import CALIBRATION
from skywatch.cluster.registry import Change
from skywatch.core.model.clocks import ClockState
from skywatch.history.models.parts import Models
from skywatch.live.learning.calibrator import _Student
from tests.live.scoring.world import SKY, Cluster, receivers
from tests.storage.log.fake import simulate


def test_a_standby_that_slept_while_receivers_were_added_goes_on_learning():
    async def scenario(world):
        cluster = Cluster(world, known=SKY.receivers - 4)
        await asyncio.sleep(5)
        active = cluster.active("calibrator")
        names = (spec.name for spec in cluster.layout.with_role(Role.CALIBRATOR))
        standby = cluster.nodes[next(name for name in names if name != active)]
        standby.freeze()
        cluster.registry.apply(Change(dict(enumerate(receivers()))))
        await asyncio.sleep(15)
        standby.revive()
        await asyncio.sleep(3)
        cluster.nodes[active].kill()
        before = len(world.entries(CALIBRATION))
        await asyncio.sleep(20)
        assert len(world.entries(CALIBRATION)) > before + 5
        model = await Models(world.store()).at(len(world.entries(CALIBRATION)))
        assert len(model.clocks) == SKY.receivers

    simulate(scenario, 8)


def test_a_standby_that_has_learned_nothing_takes_over_with_every_clock():
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(25)
        before, models = len(world.entries(CALIBRATION)), Models(world.store())
        cluster.nodes[cluster.active("calibrator")].kill()
        clocks = (await models.at(before)).clocks
        fine = clocks["state"] == ClockState.CALIBRATED
        await asyncio.sleep(15)
        assert fine.mean() > 0.5 and len(world.entries(CALIBRATION)) > before + 8
        for number in range(before, len(world.entries(CALIBRATION))):
            later = (await models.at(number + 1)).clocks
            assert (later["state"][fine] == ClockState.CALIBRATED).mean() > 0.9
        assert np.median(later["vouched"][fine] - clocks["vouched"][fine]) > 10

    simulate(scenario, 8)


def test_one_that_cannot_keep_up_says_so_and_keeps_its_clocks_fresh(monkeypatch):
    cost, studied, study, revise = [0.0], set(), _Student.study, _Student.revise_if_due

    def counted(self, training, spans, model):
        studied.add(int(training.prompt.messages["time"].max(initial=0)))
        study(self, training, spans, model)

    async def slowly(self, *arguments):
        await asyncio.sleep(cost[0] * len(studied - {0}))
        studied.clear()
        return await revise(self, *arguments)

    async def scenario(world):
        cluster, models = Cluster(world), Models(world.store())
        await asyncio.sleep(8)
        node = cluster.views[cluster.active("calibrator")]
        assert not node.alarms and node.facts["lag_s"] < 2
        cost[0] = 2.0
        await asyncio.sleep(26)
        assert "cannot keep up" in " ".join(node.alarms.values()) and node.facts["lag_s"] < 6
        clocks = (await models.at(len(world.entries(CALIBRATION)))).clocks
        assert np.median(node.now() - clocks["vouched"][clocks["island"] > 0]) < 10
        cost[0] = 0.0
        await asyncio.sleep(12)
        assert not node.alarms

    monkeypatch.setattr(_Student, "study", counted)
    monkeypatch.setattr(_Student, "revise_if_due", slowly)
    simulate(scenario, 8)

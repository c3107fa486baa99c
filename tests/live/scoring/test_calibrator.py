"""The calibrator nodes on simulated storage."""

import asyncio

from skywatch.cluster.config import Role
from skywatch.cluster.logs import CALIBRATION
from skywatch.cluster.registry import Change
from skywatch.history.models.parts import Models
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

"""While one machine is being removed."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.cluster.config import Config, Machine, Role
from skywatch.cluster.planning import plan
from skywatch.cluster.supervision import layouts
from skywatch.cluster.supervision.supervisor import _outdated
from skywatch.cluster.supervision.survey import Survey
from tests.cluster.test_plan import machines
from tests.live.ingest.rig import until

STAGES = {
    "draining": plan.with_leaver,
    "relieved": plan.relieved,
    "relieved by an earlier release": lambda *both: replace(plan.relieved(*both), leaving=None),
}


@pytest.mark.parametrize("count", [4, 5])
@pytest.mark.parametrize("stage", STAGES.values(), ids=STAGES)
def test_a_second_removal_is_refused_and_the_first_can_be_run_again(stage, count):
    layout = stage(plan.plan(machines(count), 10), "m1")
    with pytest.raises(InputError, match="m1 is being removed"):
        plan.without_machine(layout, "m2")
    after = plan.without_machine(layout, "m1")
    assert len(after.machines) == count - 1 and after.leaving is None


@pytest.mark.parametrize("stage", STAGES.values(), ids=STAGES)
async def test_status_fails_until_the_removal_has_ended_and_blames_no_other_machine(stage):
    layout = stage(plan.plan(machines(4), 10), "m1")

    async def problems(machine):
        config = Config(folder=Path(), layout=layout, password="", machine=machine)
        supervisor = mock.Mock(config=config, layout_version=layout.version)
        survey = Survey(supervisor, *[mock.MagicMock()] * 3, registry=mock.Mock(layout=layout))
        survey.node = mock.AsyncMock()
        return (await survey.machine()).problems

    assert await problems("m1") == ["it is being removed: see that `machines remove m1` ends"]
    assert not await problems("m2")


def test_the_machine_is_given_no_more_nodes():
    layout = plan.relieved(plan.plan(machines(4), 10), "m1")
    layout = plan.with_machine(plan.with_shards(layout, 8), Machine("new", "10.9.9.9", 7400))
    assert not plan.with_archivers(layout).workers("m1")


async def test_an_heir_waits_for_the_leaving_machine_and_for_no_other(monkeypatch):
    layout = plan.relieved(plan.plan(machines(4), 10), "m1")
    config = Config(folder=Path(), layout=layout, password="", machine="m3")
    supervisor, renewing = mock.Mock(config=config, shed=mock.AsyncMock()), {"m0", "m1"}

    async def is_renewing(_survey, machine):
        return machine.name in renewing

    monkeypatch.setattr(layouts, "_is_renewing", is_renewing)
    task = asyncio.create_task(layouts._renew(mock.Mock(supervisor=supervisor, registry=None)))
    await asyncio.sleep(0.3)
    assert not supervisor.start_role.called
    renewing.remove("m1")
    await until(lambda: supervisor.start_role.called, 10)
    assert not supervisor.outdated.called
    task.cancel()


@pytest.mark.xfail(reason="removal-restarts-gateways", strict=True)
def test_no_gateway_that_stays_restarts_as_the_leaving_one_stops():
    layout = plan.plan(machines(4), 10)
    leaving = layout.with_role(Role.GATEWAY)[0].machine
    assert not _outdated(Role.GATEWAY, layout, plan.relieved(layout, leaving))

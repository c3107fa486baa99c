"""While one machine is being removed."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.cluster.config import Config, Machine, Role
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.supervision import layouts
from skywatch.cluster.supervision.supervisor import _outdated
from skywatch.cluster.supervision.survey import unfinished
from tests.cluster.test_plan import machines, without_machine
from tests.live.ingest.rig import until


def relieved_by_an_earlier_release(layout, name):
    """It named no leaver, and took the archiver too."""
    layout = changes.relieved(layout, name)
    nodes = [n for n in layout.nodes if (n.role, n.machine) != (Role.ARCHIVER, name)]
    return replace(layout, nodes=nodes, leaving=None)


STAGES = {
    "draining": changes.with_leaver,
    "relieved": changes.relieved,
    "relieved by an earlier release": relieved_by_an_earlier_release,
}


@pytest.mark.parametrize("stage", STAGES.values(), ids=STAGES)
def test_a_second_removal_is_refused_only_if_too_few_machines_would_stay(stage):
    layout = stage(plan.plan(machines(5), 10), "m1")
    with pytest.raises(InputError, match="at least 3 machines"):
        changes.with_leaver(changes.with_leaver(layout, "m2"), "m3")
    after = without_machine(without_machine(layout, "m2"), "m1")
    assert {node.machine for node in after.nodes} == {"m0", "m3", "m4"}
    assert len(after.machines) == 3 and after.leaving is None


@pytest.mark.parametrize("stage", STAGES.values(), ids=STAGES)
def test_status_fails_until_the_removal_has_ended_and_blames_no_other_machine(stage):
    layout = stage(plan.plan(machines(4), 10), "m1")
    assert unfinished(layout) == ["m1: it is being removed"]
    assert not unfinished(without_machine(layout, "m1"))


def test_the_machine_is_given_no_more_nodes():
    layout = changes.relieved(plan.plan(machines(4), 10), "m1")
    layout = changes.with_machine(changes.with_shards(layout, 8), Machine("new", "10.9.9.9", 7400))
    assert not changes.with_balance(layout).workers("m1")


async def test_an_heir_waits_for_the_leaving_machine_and_for_no_other(monkeypatch):
    layout = changes.relieved(plan.plan(machines(4), 10), "m1")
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


def test_no_gateway_that_stays_restarts_as_the_leaving_one_stops():
    layout = plan.plan(machines(4), 10)
    leaving = layout.with_role(Role.GATEWAY)[0].machine
    assert not _outdated(Role.GATEWAY, layout, changes.relieved(layout, leaving))

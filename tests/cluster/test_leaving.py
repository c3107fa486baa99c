"""While one machine is being removed."""

import pytest
from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.cluster.config import Machine
from skywatch.cluster.planning import plan
from tests.cluster.test_plan import machines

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


def test_the_machine_is_given_no_more_nodes():
    layout = plan.relieved(plan.plan(machines(4), 10), "m1")
    layout = plan.with_machine(plan.with_shards(layout, 8), Machine("new", "10.9.9.9", 7400))
    assert not plan.with_archivers(layout).workers("m1")

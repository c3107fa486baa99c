"""A short schedule of faults. `make faults` runs them all."""

from dataclasses import replace

import pytest

from tests.faults.promises import PROMISES, check
from tests.faults.rig import WORLDS, run_locally

pytestmark = pytest.mark.cluster

SCHEDULE = "freeze-machine", "empty-machine", "crash-two-replicas", "crash-supervisor"


@pytest.fixture(scope="module")
def report(tmp_path_factory):
    folder, scenario = tmp_path_factory.mktemp("faults"), replace(WORLDS["small"], seed=1)
    run_locally(folder, scenario, SCHEDULE, calm_s=0, other_processor=False)
    return check(folder)


def test_the_run_gave_the_checks_something_to_check(report):
    assert report.figures["faults"] == len(SCHEDULE)
    assert report.figures["clean verdicts"] > 1000
    assert report.figures["incidents"] > 10


@pytest.mark.parametrize("promise", [name for name in PROMISES if "(speed)" not in name])
def test_the_promise_holds(report, promise):
    assert promise not in report.breaches, f"{report.breaches[promise]}"

"""Machines failing under feeders with two uneven connections, and an upgrade."""

from dataclasses import replace

import pytest

from skywatch.testbed.simulator.live import Route
from tests.faults.gating import assert_holds, each_promise
from tests.faults.habits import Crowd
from tests.faults.promises import check
from tests.faults.rig import CALM_S, WORLDS, run_locally

pytestmark = pytest.mark.cluster

SCHEDULES = {
    "two connections": (
        2,
        Crowd(route=Route.TWICE, uneven=True),
        ("crash-ingest-machine", "freeze-ingest-machine"),
    ),
    "upgrade": (3, Crowd(), ("upgrade-up",)),
}


@pytest.fixture(scope="module", params=SCHEDULES)
def report(request, tmp_path_factory):
    seed, crowd, faults = SCHEDULES[request.param]
    folder, scenario = tmp_path_factory.mktemp("faults"), replace(WORLDS["small"], seed=seed)
    run_locally(folder, scenario, faults, CALM_S, other_processor=False, crowd=crowd)
    return check(folder)


def test_the_run_gave_the_checks_something_to_check(report):
    assert report.figures["clean verdicts"] > 1000
    assert report.figures["incidents"] > 10


@each_promise()
def test_the_promise_holds(report, promise):
    assert_holds(report, promise)

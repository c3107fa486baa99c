"""Real partitions between three distant data centres, in network namespaces."""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from multiprocessing import get_context

import pytest

from skywatch.testbed.simulator.live import Route
from tests.faults.datacenters import Geography
from tests.faults.gating import assert_eventful, assert_holds, assert_noticed, each_promise
from tests.faults.habits import Crowd
from tests.faults.network import why_no_namespaces
from tests.faults.rig import WORLDS, run_locally

pytestmark = pytest.mark.cluster

SCHEDULE = "dc1-cannot-send", "datacenters-apart"
SPOILINGS = {
    "a lost data centre delays few (speed)": "update deliveries set received = received + 5",
    "a lost data centre is only partial (speed)": "update statuses set delayed = partial",
    "a data centre's return disturbs nobody (speed)": "update statuses set delayed = not partial",
    "cut-off nodes keep their feeders": "update connections "
    "set receiver_down = false, closed = (select min(began) + 2 from faults)",
}


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    if reason := why_no_namespaces():
        pytest.skip(reason)
    folder, scenario = tmp_path_factory.mktemp("partitions"), replace(WORLDS["small"], seed=4)
    how = {"crowd": Crowd(route=Route.TWICE), "geography": Geography(machines=6, lost_s=24)}
    with ProcessPoolExecutor(1, get_context("spawn")) as apart:  # it leaves the host's network
        apart.submit(run_locally, folder, scenario, SCHEDULE, 0, False, **how).result()
    return folder


def test_the_run_gave_the_checks_something_to_check(report):
    assert_eventful(report, SCHEDULE)


@each_promise()
def test_the_promise_holds(report, promise):
    assert_holds(report, promise)


@pytest.mark.parametrize("promise", SPOILINGS)
def test_the_check_notices(record, promise):
    assert_noticed(record, promise, SPOILINGS[promise])

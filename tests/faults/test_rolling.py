"""Every promise holds through a rolling upgrade, with two connections a receiver.

The one from the last release goes on to replace every credential.
"""

from dataclasses import replace

import pytest

from skywatch.testbed.simulator.live import Route
from tests.faults.credentials import ROTATION
from tests.faults.gating import assert_holds, each_promise
from tests.faults.habits import Crowd
from tests.faults.promises import check
from tests.faults.rig import WORLDS, run_locally
from tests.faults.rolling import FROM_RELEASE, ROLLING

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module", params=[[FROM_RELEASE, ROTATION], [ROLLING]], ids="+".join)
def report(request, tmp_path_factory):
    folder, scenario = tmp_path_factory.mktemp("rolling"), replace(WORLDS["small"], seed=5)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", "")  # which the run changes
        crowd = Crowd(route=Route.TWICE)
        run_locally(folder, scenario, request.param, calm_s=0, other_processor=False, crowd=crowd)
    return check(folder)


@each_promise()
def test_the_promise_holds(report, promise):
    assert_holds(report, promise)

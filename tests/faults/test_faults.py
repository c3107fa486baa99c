"""A short schedule of faults, with one connection a receiver. `make faults` runs them all.

Its record is then spoiled in many ways, to show that the checks notice.
"""

from dataclasses import replace

import pytest

from tests.faults.gating import assert_eventful, assert_holds, assert_noticed, each_promise
from tests.faults.rig import WORLDS, run_locally

pytestmark = pytest.mark.cluster

SCHEDULE = "freeze-machine", "empty-machine", "crash-two-replicas", "crash-supervisor"

_FIRST = "(select min(id) from deliveries where {})"
_ONCE = "(select hash(frame::blob) from 'messages.parquet' group by all having count(*) = 1)"
_NUMBERED = _FIRST.format(f"not late and revision = 0 and verdict = 'clean' and bytes in {_ONCE}")
_SUSPECT = _FIRST.format("verdict = 'suspect' and revision = 0 and put_lat is not null")
_SPOOFED = "(select min(aircraft) from alerts)"
SPOILINGS = {
    "a reception is missing": (
        "recorded once",
        "delete from receptions where server_time = (select min(server_time) from receptions)",
    ),
    "a named reception is missing": (
        "shown only if recorded",
        "delete from receptions where id in "
        f"(select receptions[1] from deliveries where id = {_NUMBERED})",
    ),
    "nothing is archived": (
        "archive keeps up (speed)",
        "delete from archived; update run set ended = ended + 150",
    ),
    "a verdict is missing": ("no silence", f"delete from deliveries where id = {_NUMBERED}"),
    "a verdict comes again as late": (
        "one verdict a message",
        "insert into deliveries select * replace (id || 'x' as id, true as late, null as seq) "
        f"from deliveries where id = {_NUMBERED}",
    ),
    "a suspect is not sent where it is heard": (
        "sent where heard",
        "update deliveries set put_lat = (south + north) / 2, put_lon = (west + east) / 2 "
        f"from regions where regions.id = 'op1' and deliveries.id = {_SUSPECT}; "
        f"update deliveries set client = 'rest.steady' where id = {_SUSPECT}",
    ),
    "a suspect is sent far from where it is heard": (
        "nothing foreign",
        "update deliveries set put_lat = -80, lat = -80, client = 'op1.steady' "
        f"where id = {_SUSPECT}",
    ),
    "no lost is sent": ("lost is told", "delete from lost"),
    "each lost is 3 s late": ("lost is told", "update lost set received = received + 3"),
    "each lost is 2 s early": ("lost is deserved", "update lost set received = received - 2"),
    "no lost follows an outvoted verdict": (
        "lost is told",
        "update deliveries set outvoted = true; delete from lost",
    ),
    "an early lost follows an outvoted verdict": (
        "lost is deserved",
        "update deliveries set outvoted = true; update lost set received = received - 2",
    ),
    "no status is delayed": ("delay is shown", "update statuses set delayed = false"),
    "small spoofs are clean": (
        "no false clean",
        "update deliveries set verdict = 'clean', resolution_km = 0.1 where bytes in "
        "(select hash(frame::blob) from 'messages.parquet' where episode >= 0 and error_km < 99)",
    ),
    "a clean is too coarse": (
        "no false clean",
        f"update deliveries set resolution_km = 51 where id = {_NUMBERED}",
    ),
    "an incident opens after its spoof": (
        "no false incident",
        f"update deliveries set dated = dated + 1000 where aircraft = {_SPOOFED}",
    ),
    "no small spoof has an incident": (
        "one incident an episode",
        "delete from alerts where aircraft in "
        "(select printf('%06x', aircraft) from 'messages.parquet' "
        "group by all having max(error_km) < 99)",
    ),
    "a clean has no basis": (
        "a clean has a basis",
        f"update deliveries set basis = null where id = {_NUMBERED}",
    ),
    "a confidence falls": (
        "confidence only rises",
        "update alerts set confidence = if(state = 'opened', 'confirmed', 'unconfirmed')",
    ),
    "track points come again": ("a track point comes once", "insert into points from points"),
    "tracks are 5 km out": (
        "tracks are where the aircraft are",
        "update points set lat = lat + 0.045",
    ),
    "an alert is skipped": ("each alert once", "delete from alerts where seq = 2"),
    "an alert is not posted": ("webhooks get every alert", "delete from posts where seq = 2"),
}


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    folder, scenario = tmp_path_factory.mktemp("faults"), replace(WORLDS["small"], seed=1)
    run_locally(folder, scenario, SCHEDULE, calm_s=0, other_processor=False)
    return folder


def test_the_run_gave_the_checks_something_to_check(report):
    assert_eventful(report, SCHEDULE)


@each_promise()
def test_the_promise_holds(report, promise):
    assert_holds(report, promise)


@pytest.mark.parametrize("spoiling", SPOILINGS)
def test_the_check_notices(record, spoiling):
    assert_noticed(record, *SPOILINGS[spoiling])

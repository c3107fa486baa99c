"""Which promises may fail the tests that run a schedule of faults."""

import pytest

from tests.faults.promises import PROMISES
from tests.faults.tables import each_slice, open_record

_UNSURE = {
    **{name: "faults-not-in-ci: a busy host breaks it" for name in PROMISES if "(speed)" in name},
    "lost follows a backlog": "faults-not-in-ci: it has had too few runs since its cure",
    **{name: "far-link-stalls" for name in PROMISES if "data centre" in name and "(speed)" in name},
    # These three show only at peak or growth, which `python -m tests.faults load` runs.
    "one failure delays nothing (speed)": "one-failure-breaks-5-s never-catches-up",
    "on time (speed)": "growth-stragglers",
}


def each_promise():
    """Parametrizes `promise`. Those that do not always hold are reported, and fail nothing."""
    marks = {
        name: pytest.mark.xfail(reason=reason, raises=AssertionError)
        for name, reason in _UNSURE.items()
    }
    promises = [pytest.param(name, marks=marks.get(name, ())) for name in PROMISES]
    return pytest.mark.parametrize("promise", promises)


def assert_eventful(report, schedule):
    assert report.figures["faults"] == len(schedule), report.figures
    assert report.figures["clean verdicts"] > 1000, report.figures
    assert report.figures["incidents"] > 10, report.figures


def assert_holds(report, promise):
    assert promise not in report.breaches, f"{report.breaches[promise]}"
    if promise in report.untried:
        pytest.skip("this schedule does not try it")


def assert_noticed(record, promise, statements):
    """The SQL statements spoil the record, which must break the promise."""
    db = open_record(record)
    for view in ("deliveries", "receptions", "lost"):
        db.execute(f"create table kept as from {view}; drop view {view}")
        db.execute(f"alter table kept rename to {view}")
    db.execute(statements)
    assert sum(len(db.execute(PROMISES[promise]).fetchall()) for _ in each_slice(db))

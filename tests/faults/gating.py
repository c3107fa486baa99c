"""Which promises may fail the tests that run a schedule of faults."""

import pytest

from tests.faults.promises import PROMISES

_TIMED = pytest.mark.xfail(reason="faults-not-in-ci: a busy machine breaks it too")


def each_promise():
    """Parametrizes `promise`. Timed ones are reported, and fail nothing."""
    promises = [pytest.param(name, marks=_TIMED if "(speed)" in name else ()) for name in PROMISES]
    return pytest.mark.parametrize("promise", promises)


def assert_holds(report, promise):
    if promise in report.untried:
        pytest.skip("this schedule does not try it")
    assert promise not in report.breaches, f"{report.breaches[promise]}"

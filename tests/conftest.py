"""Deals tests to pytest-xdist's workers: in groups that share a fixture, the longest first.

With `SKYWATCH_SKIP_NOTHING`, as in CI, a test that lacks a program or a right fails.
"""

import json
import os
from pathlib import Path

import pytest

# As the command line does: OpenBLAS's idle threads spin, and starve the other tests.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("SKYWATCH_TRIAL", "1")  # so that `serve` runs on any file system

DURATIONS = Path(__file__).with_name("durations.json")
"""Seconds for each slow group. `python -m tests.run --store-durations` writes it."""


_EXCUSES = (
    *("once is enough", "this sample has no marks", "this schedule does not try it"),
    "the real data set",  # which may not be kept in the repository
    # Nobody can install these.
    *("this kernel", "this machine", "this processor", "loop devices", "/dev/net/tun"),
)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and "SKYWATCH_SKIP_NOTHING" in os.environ:
        *_, reason = report.longrepr
        if not any(excuse in reason for excuse in _EXCUSES):
            report.outcome, report.longrepr = "failed", f"This test may not be skipped. {reason}"
    return report


def group_of(test):
    """Tests of a file that use its shared fixtures are a group for each parameter of those."""
    fixtures = test._fixtureinfo.name2fixturedefs
    shared = [name for name, (*_, fixture) in fixtures.items() if fixture.scope == "module"]
    if not shared:
        return test.nodeid
    chosen = test.callspec.indices if hasattr(test, "callspec") else {}
    return " ".join([test.location[0], *(str(chosen[name]) for name in shared if name in chosen)])


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    groups, seconds = {}, json.loads(DURATIONS.read_text())
    for test in items:
        groups.setdefault(group := group_of(test), []).append(test)
        test.add_marker(pytest.mark.xdist_group(group))
        test.user_properties.append(("group", group))
    longest_first = sorted(groups, key=lambda group: -seconds.get(group, 0))
    items[:] = [test for group in longest_first for test in groups[group]]

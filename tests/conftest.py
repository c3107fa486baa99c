"""Deals tests to pytest-xdist's workers: in groups that share a fixture, the longest first."""

import json
import os
from pathlib import Path

import pytest

# As the command line does: OpenBLAS's idle threads spin, and starve the other tests.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("SKYWATCH_TRIAL", "1")  # so that `serve` runs on any file system

DURATIONS = Path(__file__).with_name("durations.json")
"""Seconds for each slow group. `python -m tests.run --store-durations` writes it."""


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

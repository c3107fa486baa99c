from pathlib import Path

import pytest

import skywatch
from tests.faults.bugs import BUGS
from tests.faults.promises import PROMISES


def test_each_promise_has_a_bug_that_should_break_it():
    assert {bug.breaks for bug in BUGS.values()} == PROMISES.keys()


@pytest.mark.parametrize("name", BUGS)
def test_the_bug_still_has_its_place_in_the_source(name):
    bug = BUGS[name]
    assert (Path(skywatch.__file__).parent / bug.file).read_text().count(bug.old) == 1

import pytest

from tests.faults.promises import check


@pytest.fixture(scope="module")
def report(record):
    return check(record)

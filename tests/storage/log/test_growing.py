"""The gate's rule while a cluster grows and shrinks, and machines come back on old folders."""

from collections import Counter

import pytest

from skywatch.storage.log.server import membership, standstill
from skywatch.storage.log.server.admission import Admission, Report
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position
from tests.storage.log.growing import outcome
from tests.storage.log.test_simulation import plant


def test_nothing_is_lost_and_every_server_gets_in():
    found = Counter(map(outcome, range(1000)))
    assert found.keys() <= {"well", "HalfGone"} and found["well"] > 950


BUGS = {
    "voters that the layout lacks": ("Lost", membership, "**dict.fromkeys(sorted(unlisted)), ", ""),
    "machines that never ran": ("Stuck", membership, "if is_complete else", "if False else"),
    "removed machines": ("Stuck", membership, "access.former_names", "()"),
    "an addition that failed": ("Stuck", membership, "if is_void(group, entry)", "if False"),
    "a server in the way": ("Stuck", standstill, "looks > LOOKS", "False"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_the_model_finds_a_gate_that_overlooks(bug, monkeypatch):
    expected, *edit = BUGS[bug]
    plant(monkeypatch, *edit)
    assert any(outcome(seed) == expected for seed in range(5000))


def test_two_of_four_servers_vouch_for_no_third():
    """It and the silent one may have added a fifth, and gone on with that."""
    voters, ends = {META: frozenset("abcd")}, {META: Position(1, 5)}
    reports = {name: Report("", ends, id=name, voters=voters) for name in "abc"}
    assert Admission("c").rule(reports | {"d": None}).obstacle.startswith("d to answer")

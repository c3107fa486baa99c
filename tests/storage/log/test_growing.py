"""The gate's rule while a cluster grows and shrinks, and machines come back on old folders."""

from collections import Counter
from contextlib import nullcontext

import pytest

from skywatch.storage.log import Access, Server
from skywatch.storage.log.server import membership, standstill
from skywatch.storage.log.server.admission import Admission, Report
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position, peer_id
from tests.storage.log.growing import Folder, Plan, World, end_of, outcome
from tests.storage.log.machines import Lost
from tests.storage.log.test_simulation import plant


def test_nothing_is_lost_and_every_server_gets_in():
    assert Counter(map(outcome, range(1000))) == {"well": 1000}


BUGS = {
    "voters that the layout lacks": ("Lost", membership, "**dict.fromkeys(sorted(unlisted)), ", ""),
    "machines that never ran": ("Stuck", membership, "if is_complete else", "if False else"),
    "removed machines": ("Stuck", membership, "access.former_names", "()"),
    "an addition that failed": ("Stuck", membership, "and is_void(group, entry)", "and False"),
    "a removed voter beside an empty one": ("Stuck", membership, "if has_removed and", "if 0 and"),
    "a server in the way": ("Stuck", standstill, "looks > LOOKS", "False"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_the_model_finds_a_gate_that_overlooks(bug, monkeypatch):
    expected, *edit = BUGS[bug]
    plant(monkeypatch, *edit)
    assert any(outcome(seed) == expected for seed in range(5000))


def test_a_leader_that_is_ahead_in_a_busy_lane_is_soon_left_alone():
    def reports(entries):
        ends = {name: {"x": Position(1, entries + (name == "a"))} for name in "abcde"}
        voters = {"x": frozenset(ends)}
        return {name: Report("", ends[name], frozenset(), True, name, voters) for name in ends}

    for later, is_possible in (5, True), (6, False):
        watch = standstill.Standstill("a")
        assert not watch.has_lasted(reports(5)) and not watch.has_lasted(reports(later))
        assert watch.is_possible == is_possible


@pytest.mark.parametrize(
    ("places", "may_start"), [("xyzz", True), ("xyzzx", False), ("xyxz", False)]
)
def test_one_of_a_data_centres_two_servers_joins_without_the_other(places, may_start):
    """Unless the layout has a fifth, which those two may have let in."""
    servers = (Server(name, "", 0, 0, 0, at) for name, at in zip("abcde", places, strict=False))
    voters, ends = {META: frozenset(map(peer_id, "abcd"))}, {META: Position(1, 5)}
    reports = {name: Report("", ends, id=peer_id(name), voters=voters) for name in "abc"}
    gate = membership.admission_of("c", Access(tuple(servers), ""))
    assert gate.rule(reports | {"d": None}).may_start == may_start


def test_two_of_four_servers_vouch_for_no_third():
    """It and the silent one may have added a fifth, and gone on with that."""
    voters, ends = {META: frozenset("abcd")}, {META: Position(1, 5)}
    reports = {name: Report("", ends, id=name, voters=voters) for name in "abc"}
    assert Admission("c").rule(reports | {"d": None}).obstacle.startswith("d to answer")


def test_an_addition_that_a_removed_leader_may_have_saved_must_be_waited_for():
    """B led, added D, and was removed. Either A had that entry too and is an old copy, or not."""
    before = ((1, frozenset("abce")),) * 2
    added, worlds = (*before, (1, frozenset("abcde"))), []
    plan = Plan(2, frozenset("acde"), 3, frozenset("b"))
    for saved in before, added:
        world = World(0)
        world.folders = {name: Folder(plan, {META: before}) for name in "ace"}
        world.folders["d"], world.saved = Folder(plan, {META: added}), {META: saved}
        world.withheld = dict.fromkeys("acde", frozenset())
        worlds.append(reports := {name: world.report(name) for name in "acde"})
        assert not membership.never_added("d", {META: end_of(added)}.get, reports)
        with pytest.raises(Lost) if saved == added else nullcontext():
            assert world.elect(META, "ace")
    assert worlds[0] == worlds[1]

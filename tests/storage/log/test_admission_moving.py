"""The gate's rule against a model of Raft, for a lane whose replicas move, grow or shrink."""

import copy
import random
from contextlib import nullcontext

import pytest

from skywatch.storage.log.server.admission import CANDIDACY, Admission, Report
from skywatch.storage.log.server.files import Position
from skywatch.storage.log.server.membership import never_added
from tests.storage.log.growing import addition_of

MACHINES = "abcde"
SEEDS = range(3000)


class Lane:
    """An entry is its term, and the members from then on."""

    def __init__(self, seed, is_eager, sizes):
        self.random, self.is_eager, self.sizes = random.Random(seed), is_eager, sizes
        self.term, self.machines = 1, MACHINES + "f" * (sizes[-1] > 4)
        first = self.machines[: sizes[0]]
        self.acknowledged = [(1, frozenset(first))] * 2
        self.logs = {machine: list(self.acknowledged) for machine in first}

    def end(self, machine):
        return Position(self.logs[machine][-1][0], len(self.logs[machine]))

    def members(self, machine):
        return self.logs[machine][-1][1]

    def may_stand(self, machine):
        """JetStream does not while its own addition is uncommitted."""
        log = self.logs[machine]
        added = max(
            (at + 2 for at, (_, named) in enumerate(log) if machine not in named), default=0
        )
        is_settled = self.is_eager or log[:added] == self.acknowledged[:added]
        return machine in self.members(machine) and is_settled

    def elect(self, present, only_voting=()):
        """Any that Raft allows. Each candidate counts votes by its own log."""
        present = sorted(self.logs.keys() & present)
        for candidate in self.random.sample(present, len(present)):
            members = self.members(candidate)
            votes = {m for m in present if self.end(m) <= self.end(candidate)} & members
            stands = self.may_stand(candidate) and candidate not in only_voting
            if stands and len(votes) > len(members) // 2:
                log = self.logs[candidate]
                assert log[: len(self.acknowledged)] == self.acknowledged, "voted away"
                self.term += 1
                return candidate
        return None

    def write(self, leader, members, reaching):
        log = self.logs[leader]
        log.append((self.term, members))
        reached = members & {leader, *reaching}
        self.logs |= {machine: list(log) for machine in reached}
        if committed := len(reached) > len(members) // 2:
            self.acknowledged = list(log)
        return committed

    def work(self, may_fail):
        """A write, and perhaps a step of a move."""

        def some():
            left_out = [len(self.machines), 2, 1, 1, 0] if may_fail else [1, 0]
            size = len(self.machines) - self.random.choice(left_out)
            return self.random.sample(self.machines, size)

        leader = self.elect(self.machines)
        members = self.members(leader)
        if self.write(leader, members, some()) and self.random.random() < 0.5:
            is_between = self.sizes[0] < len(members) < self.sizes[-1]
            if len(members) == self.sizes[0] or (is_between and self.random.random() < 0.6):
                changed = self.random.choice(sorted(set(self.machines) - members))
                self.logs[changed] = list(self.logs[leader])  # it is copied before it is added
            else:
                changed = self.random.choice(sorted(members - {leader}))
            self.write(leader, members ^ {changed}, some())

    def drop_if_moved(self, machine):
        """As a server does once it hears that the move is over."""
        members = self.acknowledged[-1][1]
        if len(members) % 2 and machine not in members.union(*self._pending()):
            self.logs.pop(machine, None)

    def _pending(self):
        done = len(self.acknowledged)
        return [log[-1][1] for log in self.logs.values() if log[:done] == self.acknowledged]

    def report(self, machine, withheld, names_voters):
        report = Report("", {}, withheld, withheld is not None, machine)
        if machine not in self.logs:
            return report
        voters = {"x": self.members(machine)} if names_voters else {}
        return report._replace(positions={"x": self.end(machine)}, voters=voters, lanes={"x"})


def crash_and_restart(
    seed, is_rough, names_voters=True, also_late=None, is_eager=True, sizes=(3, 4), lane=None
):
    """Whether all got in. A rough run has an old disk, and any number of interrupted writes."""
    lane, old = lane or Lane(seed, is_eager, sizes), None
    machines = lane.machines
    for left in reversed(range(lane.random.randint(1, 8 * (sizes[-1] - sizes[0])))):
        if is_rough and (old is None or lane.random.random() < 0.3):
            old = copy.copy(lane.logs.get("b"))
        lane.work(may_fail=is_rough or not left)
        lane.drop_if_moved(lane.random.choice(machines))
    if old:
        lane.logs["b"] = old
    gates, joined = {machine: Admission(machine, sizes[-1] - 1) for machine in machines}, {}
    late = lane.random.choice([None, *machines])
    for step in range(500):
        present = [m for m in machines if m not in (late, also_late) or step > 20]
        machine = lane.random.choice(present)
        reports = dict.fromkeys(machines)
        reports |= {m: lane.report(m, joined.get(m), names_voters) for m in present}
        if machine in joined:
            lane.drop_if_moved(machine)
        added = machine not in joined and addition_of(machine, lane.logs.get(machine, ()))
        if added and names_voters and never_added(machine, {"x": added}.get, reports):
            del lane.logs[machine]
        elif withheld := joined.get(machine, frozenset("x")):
            kept = gates[machine].rule(reports, ["x"]).keeps(withheld)
            joined |= {} if "x" in kept else {machine: kept}
        heard = [m for m in sorted(joined) if lane.random.random() < 0.8]
        if leader := lane.elect(heard, [m for m in joined if joined[m] == {CANDIDACY + "x"}]):
            lane.write(leader, lane.members(leader), joined)
            if len(joined) == len(machines) and not any(map(joined.get, lane.members(leader))):
                return True
    return False


def test_every_server_gets_in_after_a_crash_at_any_step_of_a_move():
    assert [seed for seed in SEEDS if not crash_and_restart(seed, is_rough=False)] == []


@pytest.mark.parametrize("is_eager", [True, False])
def test_nothing_is_lost_to_an_old_disk(is_eager):
    for seed in SEEDS:
        crash_and_restart(seed, is_rough=True, is_eager=is_eager)


@pytest.mark.parametrize("also_late", MACHINES)
def test_nothing_is_lost_to_an_old_disk_while_two_servers_are_absent(also_late):
    for seed in SEEDS[:600]:
        crash_and_restart(seed, is_rough=True, also_late=also_late)


@pytest.mark.parametrize("sizes", [(5, 6), (3, 6)], ids=str)
def test_a_lane_of_five_or_on_its_way_there_loses_nothing_and_outlives_any_crash(sizes):
    for seed in SEEDS[:300]:
        assert crash_and_restart(seed, is_rough=False, sizes=sizes), seed
        crash_and_restart(seed, is_rough=True, sizes=sizes, also_late=[None, "c"][seed % 2])


def test_every_server_gets_in_however_often_a_move_was_interrupted():
    assert all(crash_and_restart(seed, is_rough=True) for seed in SEEDS)


def reports_of(logs):
    return {
        machine: Report("", {"x": Position(*end)}, id=machine, voters={"x": frozenset(members)})
        for machine, (*end, members) in logs.items()
    }


@pytest.mark.parametrize("term", [5, 6])
def test_an_addition_that_no_other_member_has_is_dropped(term):
    """B still names the members of the move before."""
    logs = {"a": (5, 9, "abc"), "b": (3, 4, "abce"), "c": (5, 8, "abc"), "d": (term, 10, "abcd")}
    addition, reports = {"x": Position(term, 10)}.get, reports_of(logs)
    assert never_added("d", addition, reports) == {"x"}
    assert not never_added("d", addition, reports | {"b": None})
    assert Admission("a").rule(reports | {"d": Report("", {}, id="d")}).withheld == set()


def test_every_server_gets_in_unless_an_addition_may_have_been_committed():
    waiting = []
    for seed in SEEDS:
        lane = Lane(seed, False, (3, 4))
        if not crash_and_restart(seed, is_rough=True, lane=lane):
            added = max(lane.logs, key=lane.end)
            assert not lane.may_stand(added), seed
            assert sum(added in lane.members(machine) for machine in lane.logs) == 2, seed
            waiting.append(seed)
    assert len(waiting) <= 1


def test_such_an_addition_must_be_waited_for():
    """D may not stand, as it lacks word that it was added. Yet it may have a write's last copy.

    A leader that has stored the removal of B commits with one other. Its own disk is the old one.
    """
    three, four = frozenset("abc"), frozenset("abcd")
    before, addition, write = [(1, three)] * 2, (1, four), (1, four)
    worlds = []
    for old in ("a", "b"):
        lane = Lane(0, False, (3, 4))
        lane.logs = {"a": before, "b": [*before, addition], "c": before}
        lane.logs["d"] = [*before, addition, write]
        lane.acknowledged = lane.logs["d"] if old == "a" else before
        worlds.append({machine: lane.report(machine, None, True) for machine in four})
        assert not never_added("d", {"x": Position(1, 3)}.get, worlds[-1])
        with pytest.raises(AssertionError, match="voted away") if old == "a" else nullcontext():
            assert lane.elect(three)
    assert worlds[0] == worlds[1]


def test_counting_replicas_alone_would_lose_writes():
    with pytest.raises(AssertionError, match="voted away"):
        for seed in SEEDS:
            crash_and_restart(seed, is_rough=True, names_voters=False)

"""The gate's rule against a model of Raft, in which one disk is swapped for an old copy."""

import copy
import random

import pytest

from skywatch.storage.log.server.admission import Admission, Report
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position

GROUPS = ["one", "two", "three"]
SEEDS = range(2000)


class Cluster:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.disks = {machine: {group: [] for group in GROUPS} for machine in "abc"}
        self.acknowledged = {group: [] for group in GROUPS}
        self.term = 0

    def position(self, machine, group):
        log = self.disks[machine][group]
        return Position(log[-1] if log else 0, len(log))

    def work(self, machines, group, in_flight=False):
        """Any election that Raft allows among these, and a write by the winner."""
        pair = self.random.sample(machines, 2)
        leader = max(pair, key=lambda machine: self.position(machine, group))
        log, promised = self.disks[leader][group], self.acknowledged[group]
        assert log[: len(promised)] == promised, "an acknowledged write was voted away"
        self.term += 1
        log.append(self.term)
        if not in_flight:
            self.acknowledged[group] = list(log)
            for machine in self.random.choice([pair, machines]):
                self.disks[machine][group] = list(log)

    def run(self, rounds):
        for _ in range(rounds):
            machines = self.random.sample("abc", self.random.choice([2, 3]))
            for group in GROUPS:
                self.work(machines, group)

    def crash(self):
        for group in GROUPS:
            if self.random.random() < 0.5:
                self.work("abc", group, in_flight=True)

    def report(self, machine, running):
        positions = {group: self.position(machine, group) for group in GROUPS}
        return Report(machine in running, positions)


def restart_with_an_old_disk(seed, admission):
    cluster = Cluster(seed)
    cluster.run(3)
    cluster.crash()
    old = copy.deepcopy(cluster.disks["b"])
    cluster.run(cluster.random.randint(0, 3))
    if cluster.disks["b"] == old or cluster.random.random() < 0.5:
        cluster.crash()
    cluster.disks["b"] = old
    running = cluster.random.choice([[], [], ["a"], ["a", "c"]])
    gates = {machine: admission(machine) for machine in "abc" if machine not in running}
    for _ in range(200):
        if not gates:
            return
        machine = cluster.random.choice(list(gates))
        if not gates[machine].obstacle({m: cluster.report(m, running) for m in "abc"}):
            running.append(machine)
            del gates[machine]
        if len(running) > 1:
            cluster.work(running, cluster.random.choice(GROUPS))
    pytest.fail(f"seed {seed}: {list(gates)} never got in")


def test_nothing_is_lost_and_every_server_gets_in():
    for seed in SEEDS:
        restart_with_an_old_disk(seed, Admission)


def test_waiting_for_all_three_without_comparing_would_lose_writes():
    class AllPresent(Admission):
        def obstacle(self, reports):
            return None

    with pytest.raises(AssertionError, match="voted away"):
        for seed in SEEDS:
            restart_with_an_old_disk(seed, AllPresent)


def reports(running, absent, lanes):
    held = {m: {META: Position(1, 5)} for m in running + "a"}
    for lane, machines in lanes.items():
        for machine in held.keys() & machines:
            held[machine][lane] = Position(1, 9)
    return {m: Report(m != "a", positions) for m, positions in held.items()} | dict.fromkeys(absent)


def test_a_server_waits_for_an_absent_peer_that_shares_a_lane():
    assert "c to answer" in Admission("a").obstacle(reports("b", "c", {"x": "abc"}))
    assert "c to answer" in Admission("a").obstacle(reports("bde", "c", {"x": "abc"}))


def test_an_absent_server_that_shares_no_lane_holds_nobody_up():
    assert Admission("a").obstacle(reports("bde", "c", {"x": "abd", "y": "cde"})) is None


def test_a_new_cluster_starts_once_all_are_present():
    blank = Report(False, {})
    assert Admission("a").obstacle({"a": blank, "b": blank, "c": None})
    assert Admission("a").obstacle(dict.fromkeys("abc", blank)) is None


def test_a_lane_that_was_only_being_created_holds_nobody_up():
    seen = reports("bc", "", {"x": "abc"})
    seen["b"].positions["new"] = Position(1, 1)
    assert Admission("a").obstacle(seen) is None


@pytest.mark.xfail(reason="gate-votes-away-writes", strict=True)
def test_a_disk_copied_with_a_write_in_flight_cannot_vote_with_a_stale_one():
    """b was copied as it alone held an entry of one group, which has not moved since."""
    entries = {"a": (9, 5), "b": (5, 6), "c": (5, 5)}
    seen = {
        machine: Report(machine == "c", {"one": Position(1, one), "two": Position(1, two)})
        for machine, (one, two) in entries.items()
    }
    assert Admission("b").obstacle(seen)


@pytest.mark.xfail(reason="gate-waits-for-dead-node", strict=True)
def test_a_server_that_restarts_while_another_is_down_needs_no_administrator():
    assert Admission("a").obstacle(reports("b", "c", {"x": "abc"})) is None

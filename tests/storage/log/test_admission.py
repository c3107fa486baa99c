"""The gate's rule against a model of Raft, in which one disk is swapped for an old copy."""

import copy
import random

import pytest

from skywatch.storage.log.server.admission import Admission, Report, Ruling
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

    def reports(self, withheld):
        """`withheld` has each running server's groups."""
        return {
            machine: Report(
                "",
                {group: self.position(machine, group) for group in GROUPS},
                withheld.get(machine),
            )
            for machine in "abc"
        }


def restart_with_an_old_disk(seed, admission):
    cluster = Cluster(seed)
    cluster.run(3)
    cluster.crash()
    old = copy.deepcopy(cluster.disks["b"])
    cluster.run(cluster.random.randint(0, 3))
    if cluster.disks["b"] == old or cluster.random.random() < 0.5:
        cluster.crash()
    # The copy may be of the last instant in some groups, and older in the others.
    for group in cluster.random.sample(GROUPS, cluster.random.randint(1, 3)):
        cluster.disks["b"][group] = old[group]
    withheld = dict.fromkeys(cluster.random.choice(["", "", "a", "c", "ac"]), frozenset())
    gates = {machine: admission(machine) for machine in "abc" if machine not in withheld}
    for _ in range(200):
        if not gates:
            for group in GROUPS:
                cluster.work("abc", group)
            return
        machine = cluster.random.choice(list(gates))
        ruling = gates[machine].rule(cluster.reports(withheld))
        if machine in withheld:
            withheld[machine] = ruling.keeps(withheld[machine])
        elif ruling.may_start:
            withheld[machine] = ruling.withheld
            gates[machine] = admission(machine)  # its keeper takes over
        if withheld.get(machine) == frozenset():
            del gates[machine]
        group = cluster.random.choice(GROUPS)
        if len(members := [m for m, groups in withheld.items() if group not in groups]) > 1:
            cluster.work(members, group)
    pytest.fail(f"seed {seed}: {list(gates)} never got in")


def test_nothing_is_lost_and_every_server_gets_in():
    for seed in SEEDS:
        restart_with_an_old_disk(seed, Admission)


def restart_at_random(seed, machines):
    """Servers die and start for 40 steps, with any logs, and a lane that may be on the move."""
    draw = random.Random(seed)
    members = {f"g{n}": draw.sample(machines, 3) for n in range(4)} | {META: machines}
    members["g0"] = draw.sample(machines, draw.randint(3, min(4, len(machines))))
    logs = {
        m: {g: Position(1, draw.randint(5, 8)) for g in members if m in members[g]}
        for m in machines
    }
    withheld = {machine: frozenset() for machine in machines if draw.random() < 0.2}
    if draw.random() < 0.2:
        withheld.pop(machines[0], None)
        logs[machines[0]] = {}
    gates, starts = {m: Admission(m) for m in machines}, dict.fromkeys(machines, "")
    for step in range(1000):
        if step < 40 and draw.random() < 0.15:
            withheld.pop(dead := draw.choice(machines), None)
            gates[dead], starts[dead] = Admission(dead), str(step)
        if step > 40 and all(withheld.get(machine) == frozenset() for machine in machines):
            return
        machine = draw.choice(machines)
        ruling = gates[machine].rule(
            {m: Report(starts[m], dict(logs[m]), withheld.get(m)) for m in machines}
        )
        if machine not in withheld and ruling.may_start:
            withheld[machine], gates[machine] = ruling.withheld, Admission(machine)
        elif machine in withheld and ruling.frees(withheld[machine]):
            withheld[machine] = frozenset()
        group = draw.choice(list(members))
        joined = [m for m in members[group] if group not in withheld.get(m, {group})]
        if len(joined) > len(members[group]) // 2:
            term, entries = max(logs[m].get(group, Position()) for m in joined)
            for member in joined:
                logs[member][group] = Position(term + 1, entries + 1)
    pytest.fail(f"seed {seed}: some never got in")


@pytest.mark.parametrize("machines", ["abc", "abcd", "abcde"])
def test_servers_never_wait_for_each_other(machines):
    for seed in range(500):
        restart_at_random(seed, machines)


def test_what_was_written_during_the_wait_counts_once_a_peer_has_restarted():
    def seen(a, b, b_runs):
        ends = {"a": a, "b": b, "c": 5}
        return {
            m: report(
                m == "a" or (m == "b" and b_runs), {"x": Position(1, end)}, str(m == "b" and b_runs)
            )
            for m, end in ends.items()
        }

    gate = Admission("c")
    assert not gate.rule(seen(10, 8, b_runs=True)).may_start
    assert not gate.rule(seen(20, 12, b_runs=False)).may_start


def test_waiting_for_all_three_without_comparing_would_lose_writes():
    class AllPresent(Admission):
        def rule(self, reports):
            return Ruling(None, frozenset())

    with pytest.raises(AssertionError, match="voted away"):
        for seed in SEEDS:
            restart_with_an_old_disk(seed, AllPresent)


def report(running, positions, start=""):
    return Report(start, positions, frozenset() if running else None, running)


def obstacle(reports):
    return Admission("a").rule(reports).obstacle


def reports(running, absent, lanes):
    held = {m: {META: Position(1, 5)} for m in running + "a"}
    for lane, machines in lanes.items():
        for machine in held.keys() & machines:
            held[machine][lane] = Position(1, 9)
    return {m: report(m != "a", positions) for m, positions in held.items()} | dict.fromkeys(absent)


def test_a_server_waits_for_an_absent_peer_that_shares_a_lane():
    assert "c to answer" in obstacle(reports("b", "c", {"x": "abc"}))
    assert "c to answer" in obstacle(reports("bde", "c", {"x": "abc"}))


def test_an_absent_server_that_shares_no_lane_holds_nobody_up():
    assert obstacle(reports("bde", "c", {"x": "abd", "y": "cde"})) is None


def test_with_two_absent_a_server_joins_the_groups_whose_other_voters_have_answered():
    lanes = {"seen": "abc", "shared": "abf", "theirs": "bfg"}
    seen = reports("bcde", "fg", lanes)
    seen["b"] = seen["b"]._replace(lanes=frozenset(lanes))
    ruling = Admission("a").rule(seen, lanes)
    assert ruling.may_start and ruling.withheld == {"shared", "theirs"}
    assert ruling.keeps(frozenset(lanes)) == {"shared", "theirs"}


@pytest.mark.parametrize("listed", [None, ["seen", "forgotten"]])
def test_a_server_waits_if_two_absent_ones_could_hide_a_lane_that_its_disk_forgot(listed):
    seen = reports("bcde", "fg", {"seen": "abc"})
    seen["b"] = seen["b"]._replace(lanes=frozenset({"seen"}))
    assert not Admission("a").rule(seen, listed).may_start


def test_a_new_cluster_starts_once_all_are_present():
    blank = report(False, {})
    assert obstacle({"a": blank, "b": blank, "c": None})
    assert obstacle(dict.fromkeys("abc", blank)) is None


def test_a_lane_that_was_only_being_created_holds_nobody_up():
    seen = reports("bc", "", {"x": "abc"})
    seen["b"].positions["new"] = Position(1, 1)
    assert obstacle(seen) is None


def test_a_disk_copied_with_a_write_in_flight_cannot_vote_with_a_stale_one():
    """b was copied as it alone held an entry of one group, which has not moved since."""
    entries = {"a": (9, 5), "b": (5, 6), "c": (5, 5)}
    seen = {
        machine: report(machine == "c", {"one": Position(1, one), "two": Position(1, two)})
        for machine, (one, two) in entries.items()
    }
    assert Admission("b").rule(seen).withheld == {"one"}


def test_a_server_that_nobody_waits_for_stays_at_the_gate():
    seen = reports("bc", "", {"x": "abc"})
    seen["a"].positions["x"] = seen["c"].positions["x"] = Position(1, 8)
    assert not Admission("a").rule(seen).may_start


def test_the_wait_for_a_dead_peer_saves_writes_that_the_other_two_cannot_know_of():
    crashed, rolled_back = worlds = Cluster(0), Cluster(0)
    for world in worlds:
        world.run(3)
    old = copy.deepcopy(rolled_back.disks["b"])
    rolled_back.work("bc", GROUPS[-1])
    rolled_back.disks["b"] = old

    seen, also_seen = (world.reports({"a": frozenset()}) | {"c": None} for world in worlds)
    assert seen == also_seen
    ruling = Admission("b").rule(seen)
    assert not ruling.may_start and ruling.obstacle.startswith("c to answer")

    crashed.work("ab", GROUPS[-1])
    with pytest.raises(AssertionError, match="voted away"):
        rolled_back.work("ab", GROUPS[-1])


def test_a_server_with_a_proof_counts_as_in_and_so_keeps_an_old_disk_out():
    seen = reports("b", "", {"x": "ab"}) | {"c": report(False, {META: Position(1, 5)})}
    seen["a"].positions["x"], seen["c"].positions["x"] = Position(1, 8), Position(1, 7)
    assert obstacle(seen) is None
    assert "c to catch up" in obstacle(seen | {"c": seen["c"]._replace(withheld=frozenset())})


def test_a_replica_that_has_moved_away_lets_no_old_disk_in():
    """d died before it dropped its files. So b, on an old disk, and c are a majority."""
    ends = {"a": 20, "b": 12, "c": 10, "d": 5}
    seen = {m: report(m == "c", {"x": Position(1, end)}) for m, end in ends.items()}
    for machine, members in zip("abcd", ["abc", "abc", "abc", "abd"], strict=True):
        seen[machine] = seen[machine]._replace(id=machine, voters={"x": frozenset(members)})
    assert Admission("b").rule(seen).withheld == {"x"}

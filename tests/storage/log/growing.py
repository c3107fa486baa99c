"""The gate's rule in clusters that grow and shrink: `python -m tests.storage.log.growing FROM TO`.

A history has changes of layout and moves of replicas, with any servers away at any step. Then the
power fails, and a machine comes back on its folder from any earlier moment. Elections are as unkind
as Raft allows, and newer layouts spread only once every machine is back.
"""

import os
import random
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple
from unittest.mock import patch

from skywatch.base.spreading import majority
from skywatch.storage.log import Access, Server
from skywatch.storage.log.server import admission, membership, standstill
from skywatch.storage.log.server.admission import CANDIDACY, Report
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import Position, peer_id
from tests.storage.log.machines import Lost

LANES = REGISTRY, _ = "registry", "alerts"
GROUPS = META, *LANES
COURSES = {  # the servers that are wanted, in turn. Those in capitals are added, and never start.
    "one to three": ("abc", "ade"),
    "three to four and back": ("abc", "abcd", "bcd"),
    "three to five": ("abc", "abcde"),
    "three to five and back": ("abc", "abcde", "cde"),
    "four to six": ("abcd", "abcdef"),
    "five to six and back": ("abcde", "abcdef", "bcdef"),
    "never started": ("abc", "abcXYZ"),
    "one of three started": ("abc", "abcXdY"),
}
IDS = {name: peer_id(name) for name in "abcdefXYZ"}


class Stuck(AssertionError):
    pass


class Plan(NamedTuple):
    version: int
    servers: frozenset
    replicas: int
    removed: frozenset = frozenset()

    @property
    def access(self):
        servers = tuple(Server(name, "", 0, 0) for name in sorted(self.servers))
        return Access(servers, "", replicas=self.replicas, removed=dict.fromkeys(self.removed, 1))


class Folder(NamedTuple):
    plan: Plan
    logs: dict  # by group. An entry is its term, and the members from then on.


def end_of(log):
    return Position(log[-1][0], len(log)) if log else Position()


def addition_of(name, log):
    """The entry that adds it, if that is the last change."""
    at = max((at for at in range(1, len(log)) if log[at][1] != log[at - 1][1]), default=0)
    return end_of(log[: at + 1]) if at and name in log[at][1] - log[at - 1][1] else None


def replicas_on(servers):
    return 5 if len(servers) >= 5 else 3


class World:
    def __init__(self, seed):
        self.random = draw = random.Random(seed)
        first, *self.wishes = COURSES[draw.choice([*COURSES])]
        self.plan, self.term = Plan(1, frozenset(first), replicas_on(first)), 1
        members = {lane: draw.sample(first, self.plan.replicas) for lane in LANES} | {META: first}
        self.saved = {group: ((1, frozenset(members[group])),) * 2 for group in GROUPS}
        self.folders = {
            name: Folder(self.plan, {g: log for g, log in self.saved.items() if name in log[0][1]})
            for name in first
        }
        self.earlier = {name: [Folder(self.plan, {})] for name in first}
        self.withheld = dict.fromkeys(first, frozenset())  # of those that run
        self.rescued = {}  # the votes that each needs in the group of all servers, empty or not

    def log(self, name, group):
        return self.folders[name].logs.get(group, ()) if name in self.folders else ()

    def store(self, name, group, log):
        plan, logs = self.folders[name]
        self.folders[name] = Folder(plan, logs | {group: log})

    def members(self, group):
        return self.saved[group][-1][1]

    def is_behind(self, name, group):
        return self.log(name, group)[: len(self.saved[group])] != self.saved[group]

    def inside(self, group, names):
        """A server with no replica is given an empty one only if it is a member."""
        running = (name for name in names if group not in self.withheld.get(name, {group}))
        members = self.folders if group == META else self.members(group)
        return [name for name in running if name in members or self.log(name, group)]

    def elect(self, group, present):
        """Each candidate counts by its own log, and an empty replica's vote only among all."""
        present = self.inside(group, present)
        for name in self.random.sample(present, len(present)):
            log, saved = self.log(name, group), self.saved[group]
            if not log or name not in log[-1][1] or CANDIDACY + group in self.withheld[name]:
                continue
            added = max((at + 2 for at, (_, its) in enumerate(log) if name not in its), default=0)
            if log[:added] != saved[:added]:  # JetStream's wait for its own addition to commit
                continue
            ends = [end_of(self.log(each, group)) for each in log[-1][1].intersection(present)]
            votes, size = [end for end in ends if end <= end_of(log)], len(log[-1][1])
            enough = self.rescued.get(name, size) if group == META else size
            if len(votes) >= enough or sum(end.entries > 0 for end in votes) >= majority(size):
                if log[: len(saved)] != saved:
                    raise Lost(f"{name} leads {group} without all that was acknowledged")
                self.term += 1
                return name
        return None

    def write(self, group, leader, present, changed=()):
        log = self.log(leader, group)
        log += ((self.term, members := log[-1][1].symmetric_difference(changed)),)
        reached = members.intersection(self.inside(group, present)) | {leader}
        for name in reached:
            self.store(name, group, log)
        if is_saved := len(reached) >= majority(len(members)):
            self.saved[group] = log
        return is_saved

    def some(self, names):
        names = sorted(names)
        return self.random.sample(
            names, max(len(names) - self.random.choice([0, 0, 0, 1, 2, 3]), 0)
        )

    def live(self, steps):
        draw, away = self.random, set()
        missing = draw.randrange(3)
        for step in range(steps):
            if draw.random() < 0.3:
                away = self.folders.keys() - {*self.some(self.folders)}
            if step > steps - 6:  # in the end, the oldest machines miss some writes
                away = {*sorted(self.folders)[:missing]}
            present = sorted(self.folders.keys() - away)
            group = draw.choice(GROUPS)
            if (leader := self.elect(group, present)) and self.write(group, leader, present):
                if group == REGISTRY and (plan := self.next_plan()):
                    self.adopt(plan, present)
                else:
                    self.change_members(group, leader, present, self.some(present))
            for name in present:
                if name in self.folders:
                    self.tidy(name)
                    if draw.random() < 0.8:
                        self.folders[name] = self.folders[name]._replace(plan=self.plan)
                    self.earlier[name].append(self.folders[name])

    def next_plan(self):
        """As the controller does: the replicas rise before any lane grows, and fall after."""
        plan, wanted = self.plan._replace(version=self.plan.version + 1), {*self.wishes[0]}
        held, size = [*map(self.members, LANES)], replicas_on([*filter(str.islower, wanted)])
        is_still = all(len(members) == size for members in held) and not any(map(self.open, LANES))
        spare = plan.servers.difference(wanted, *held)
        if wanted - plan.servers:
            return plan._replace(servers=plan.servers | {min(wanted - plan.servers)})
        if size > plan.replicas and wanted <= self.members(META):
            return plan._replace(replicas=size)
        if size < plan.replicas and is_still:
            return plan._replace(replicas=size)
        if spare and is_still and self.members(META) <= plan.servers:
            gone = {min(spare)}
            return plan._replace(servers=plan.servers - gone, removed=plan.removed | gone)
        if is_still and wanted == plan.servers and self.wishes[1:]:
            del self.wishes[0]
        return None

    def adopt(self, plan, present):
        self.plan = plan
        for name in self.folders.keys() & plan.removed:
            del self.folders[name], self.withheld[name]
        for name in filter(str.islower, sorted(plan.servers - self.folders.keys())):
            self.folders[name], self.withheld[name] = Folder(plan, {}), frozenset()
            self.earlier[name] = [self.folders[name]]

    def change_members(self, group, leader, present, reached):
        if changed := self.next_member(group, leader, present):
            if group != META and changed not in self.members(group):
                self.store(changed, group, self.log(leader, group))  # copied, and then added
            self.write(group, leader, reached, [changed])

    def next_member(self, group, leader, present):
        """The server to add or to drop, if any."""
        members, wanted = self.members(group), {*self.wishes[0]}
        if group == META:
            due = ({*present} - members | members & self.plan.removed) - {leader}
        else:
            size = min(self.plan.replicas, replicas_on([*filter(str.islower, wanted)]))
            is_due = members - wanted or len(members) < size or self.random.random() < 0.2
            able = {name for name in present if self.log(name, META)} & self.members(META)
            due = wanted & able - members if is_due else set()
            if len(members) > size:
                due = (members - wanted or members) - {leader}
        return self.random.choice(sorted(due)) if due else None

    def open(self, group):
        """The members of each change that may yet be committed."""
        saved = self.saved[group]
        logs = (self.log(name, group) for name in self.folders)
        return {log[-1][1] for log in logs if log[: len(saved)] == saved} - {saved[-1][1]}

    def tidy(self, name):
        """A server that hears that a move is over deletes its replica."""
        for lane in LANES:
            named = [members for _, members in self.saved[lane]]
            moving = named[max(at for at, members in enumerate(named) if len(members) % 2) :]
            is_over = not any(name in members for members in (*moving, *self.open(lane)))
            if is_over and self.log(name, lane) and self.random.random() < 0.5:
                plan, logs = self.folders[name]
                self.folders[name] = Folder(plan, {g: it for g, it in logs.items() if g != lane})

    def roll_back(self):
        """One machine's folder, or only its data. With five replicas throughout, two machines'."""
        draw = self.random
        is_strong = all(it.plan.replicas == 5 for each in self.earlier.values() for it in each)
        names = draw.sample(sorted(self.folders), len(self.folders))
        if draw.random() < 0.5:  # the oldest machine that has missed nothing
            names.sort(key=lambda name: (self.is_behind(name, REGISTRY), name))
        for name in names[: 1 + is_strong * draw.randrange(2)]:
            old = draw.choice([draw.choice(self.earlier[name]), *self.earlier[name][:2]])
            self.folders[name] = old._replace(plan=draw.choice([old.plan, old.plan, self.plan]))
            del self.withheld[name]

    def report(self, name):
        logs, withheld = self.folders[name].logs, self.withheld.get(name)
        ends = {group: end_of(log) for group, log in logs.items()}
        voters = {group: frozenset(map(IDS.get, log[-1][1])) for group, log in logs.items()}
        return Report("", ends, withheld, withheld is not None, IDS[name], voters, frozenset(logs))

    def restart(self):
        draw, gates = self.random, {}
        proven = draw.choice([0, 0.4, 0.4, 1])  # the share that keep their places
        self.withheld = {name: it for name, it in self.withheld.items() if draw.random() < proven}
        early, group = self.some(self.some(self.folders)), draw.choice(GROUPS)
        if draw.random() < 0.6:  # those that could vote a write away come back first
            early = [name for name in sorted(self.folders) if self.is_behind(name, group)]
        for step in range(600):
            present = early if step < 25 and early else sorted(self.folders)
            name = draw.choice(present)
            if step > 35:
                self.folders[name] = self.folders[name]._replace(plan=self.plan)
            if name in self.withheld:
                self.tidy(name)
            self.knock(name, present, gates)
            is_done = step > 25 and all(map(self.is_in, self.folders))
            for group in GROUPS:
                heard = self.some(present)
                leader = self.elect(group, heard)
                if leader and step > 35:
                    heard = present
                is_done &= (is_saved := bool(leader and self.write(group, leader, heard)))
                running = self.inside(group, heard)
                is_unfinished = group == META or (step > 100 and len(self.members(group)) % 2 == 0)
                if is_saved and is_unfinished:
                    self.change_members(group, leader, running, heard)
            if is_done:
                return
        raise Stuck(f"withheld: {self.withheld}")

    def is_in(self, name):
        own = {META, *(lane for lane in LANES if name in self.members(lane))}
        return own.isdisjoint(each.removeprefix(CANDIDACY) for each in self.withheld.get(name, own))

    def knock(self, name, present, gates):
        (plan, logs), withheld = self.folders[name], self.withheld.get(name)
        gate = gates.setdefault(
            (name, plan, withheld is None), admission.Admission(name, plan.replicas)
        )
        reports = {each: self.report(each) if each in present else None for each in plan.servers}
        has_leader = len(self.members(META).intersection(self.withheld, present)) >= majority(
            len(self.members(META))
        )
        reports = membership.counted(reports, plan.access)
        void = membership.never_added(name, lambda group: addition_of(name, logs[group]), reports)
        if void and withheld is None:
            self.folders[name] = Folder(plan, {g: it for g, it in logs.items() if g not in void})
            gates.clear()
            return
        if withheld is not None and (quorum := membership.quorum_with_empty(name, reports)):
            self.rescued[name] = quorum
        ruling = gate.rule(reports, LANES if has_leader else None)
        watch = gates.setdefault(name, standstill.Standstill(name))
        if watch.has_lasted(reports) and withheld is not None:  # only a running server restarts
            del self.withheld[name]
            gates.clear()
        elif withheld is not None:
            self.withheld[name] = ruling.keeps(withheld)
        elif ruling.may_start:
            self.withheld[name] = ruling.withheld


def run(seed):
    world = World(seed)
    world.live(world.random.randrange(100))
    if world.random.random() < 0.9:
        world.roll_back()
    with patch.object(standstill, "LOOKS", 8):
        world.restart()


def outcome(seed):
    try:
        run(seed)
    except (Lost, Stuck) as error:
        return type(error).__name__
    return "well"


if __name__ == "__main__":
    seeds = range(*map(int, sys.argv[1:]))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        found = dict(zip(seeds, pool.map(outcome, seeds, chunksize=50), strict=True))
    print(Counter(found.values()), [each for each in found.items() if each[1] != "well"][:30])

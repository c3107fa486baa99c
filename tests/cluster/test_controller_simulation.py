"""Commands overlap with deaths, cuts and slow copies, and the real controller takes each step.

The rest is modelled: ingest nodes read, record and drain, archivers copy, and replicas move.
"""

import contextlib
import itertools
import random
from collections import defaultdict

import pytest

from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import Machine, Role
from skywatch.cluster.health import DRAINED, SHARE_OF, ClusterStatus, MachineStatus, NodeStatus
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.planning.healing import Sighting, next_layout, unfinished
from skywatch.cluster.planning.storing import FEWEST_MACHINES
from skywatch.history.archive.placement import holders
from skywatch.live.ingest import draining
from tests.cluster.test_datacenters import machines

SEGMENTS = range(1, 33)
OVERDUE_STEPS = 12


class World:
    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        places = rng.choice([[None] * 4, [None] * 5, [None] * 7, "abca", "abcabc", "aaabbbccc"])
        self.layout = plan.plan(machines(places), rng.choice([40, 4000, 60_000]))
        self.down = {}  # by machine: the step at which it died or was cut off
        self.unrecorded = set()  # the ingest nodes that hold receptions, with their machines
        self.drained = set()
        self.copies = defaultdict(set)  # by machine
        for name in self.layout.places:
            self.copies[name] = self.share(name)
        self.step, self.numbers = 0, itertools.count(20)

    @property
    def alive(self):
        return [m.name for m in self.layout.known_machines if m.name not in self.down]

    def share(self, machine):
        archivers, places = self.layout.archivers, self.layout.places
        return {
            n for n in SEGMENTS if machine in {a.machine for a in holders(archivers, n, places)}
        }

    def doors(self):
        return {(node.name, node.machine) for node in self.layout.nodes if "feed" in node.ports}

    def takes_feeders(self):
        return any(name not in (*self.down, *self.layout.leavers) for _, name in self.doors())

    def served(self):
        archivers = {node.machine for node in self.layout.with_role(Role.ARCHIVER)}
        return set().union(*(self.copies[name] for name in archivers - self.down.keys()))

    def status(self, name):
        facts = {SHARE_OF: self.layout.version * (self.share(name) <= self.copies[name])}
        nodes = [
            NodeStatus(
                [],
                facts | ({DRAINED: "yes"} if (node.name, name) in self.drained else {}),
                name=node.name,
                role=node.role,
                machine=name,
                pid=1,
                data_dir=None,
            )
            for node in self.layout.nodes
            if node.machine == name
        ]
        return MachineStatus(name=name, nodes=nodes, layout_version=self.layout.version)

    def work(self):
        self.step += 1
        for door in sorted(self.doors()):
            if door[1] not in self.down and self.rng.random() < 0.5:
                self.unrecorded.discard(door)
                self.drained |= {door} if door[1] in self.layout.leavers else set()
            elif door not in self.drained:
                self.unrecorded.add(door)
        served = self.served()
        for name in self.alive:
            self.copies[name].update(sorted((self.share(name) - self.copies[name]) & served)[:1])

    def fail(self):
        """A majority stays alive, and so does one of the machines that stay."""
        name = self.rng.choice(self.layout.known_machines).name
        others = {*self.alive} & {*self.layout.places} - {name}
        stays = any(machine.name in others for machine in changes.staying(self.layout))
        if name in self.down:
            del self.down[name]
        elif 2 * len(others) > len(self.layout.machines) and stays:
            self.down[name] = self.step

    def command(self):
        rng, layout = self.rng, self.layout
        name, kind = rng.choice(layout.known_machines).name, rng.random()
        alive = [*map(self.status, self.alive)]
        nodes = [node for machine in alive for node in machine.nodes]
        status = ClusterStatus(ready=False, problems=[], machines=alive, nodes=nodes)
        with contextlib.suppress(SkywatchError):
            if kind < 0.7:
                lose_backlog = kind < 0.2
                after = draining.removal(layout, status, name, lose_backlog=lose_backlog)
                self.unrecorded -= {door for door in self.doors_of(name) if lose_backlog}
            elif kind < 0.85:
                number, datacenter = next(self.numbers), layout.machine(name).datacenter
                new = Machine(f"m{number}", f"10.0.0.{number}", 7400, datacenter)
                after = changes.with_machine(layout, new)
            else:
                after = changes.with_shards(layout, rng.randint(1, 6))
            self.change_to(after)

    def doors_of(self, machine):
        return {door for door in self.unrecorded if door[1] == machine}

    def control(self):
        overdue = [name for name, at in self.down.items() if self.step - at > OVERDUE_STEPS]
        moved = {*self.layout.servers} - {*changes.spare_servers(self.layout)}
        holding = moved if self.rng.random() < 0.5 else None
        seen = Sighting({name: self.status(name) for name in self.alive}, overdue, holding)
        self.change_to(next_layout(self.layout, seen))

    def change_to(self, layout):
        served, took_feeders = self.served(), self.takes_feeders()
        self.layout = layout
        assert self.served() >= served, "a segment was put out of reach"
        kept = set().union(*(self.copies[machine.name] for machine in layout.known_machines))
        assert kept == {*SEGMENTS}, "a segment's last copy was given up"
        assert self.takes_feeders() or not took_feeders, "the last door was closed"
        homes = [*layout.nodes, *(node for lost in layout.lost.values() for node in lost.nodes)]
        assert self.unrecorded <= {(n.name, n.machine) for n in homes}, "a backlog was given up"

    def rest(self, steps):
        for _ in range(steps):
            self.work()
            self.control()


@pytest.mark.parametrize("seed", range(100))
def test_nothing_is_given_up_as_commands_overlap_with_faults(seed):
    world = World(seed)
    logs = {node.name for node in world.layout.with_role(Role.INGEST)}
    for _ in range(3):
        for _ in range(25):
            acts = [world.work, world.control, world.command, world.fail]
            world.rng.choices(acts, [2, 3, 2, 1])[0]()
        world.rest(2 * OVERDUE_STEPS)
        if len(world.alive) >= FEWEST_MACHINES:
            assert world.takes_feeders()
    world.down.clear()
    world.rest(2 * len(SEGMENTS))
    layout = world.layout
    assert not (layout.leavers or layout.lost or layout.balancing or unfinished(layout))
    assert world.served() == {*SEGMENTS}
    assert logs <= {node.name for node in layout.nodes}
    for shard in range(layout.shards):
        assert layout.survives < len({n.machine for n in layout.group(Role.SCORER, shard)}) <= 3

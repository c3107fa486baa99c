"""Puts nodes on machines, so that no job depends on one machine or one data centre."""

import itertools
from collections.abc import Container, Sequence
from string import ascii_lowercase
from typing import Final

from msgspec.structs import replace

from skywatch.cluster.config import Machine, NodeSpec, Port, Role, in_turn
from skywatch.cluster.planning.ports import unused_ports

_PORTS: Final[dict[Role, tuple[Port, ...]]] = {
    Role.STORAGE: ("client", "route"),
    Role.INGEST: ("feed", "relay"),
    Role.GATEWAY: ("api",),
}


class Placer:
    def __init__(
        self,
        machines: Sequence[Machine],
        nodes: Sequence[NodeSpec],
        barred: Container[str] = (),
        reserved: Sequence[NodeSpec] = (),
    ) -> None:
        """No node goes to a `barred` machine, or takes the name or a port of a `reserved` node."""
        self.nodes, self._reserved = list(nodes), reserved
        self._places = {machine.name: machine.place for machine in machines}
        self._hosts = {machine.name: machine.host for machine in machines}
        self._machines = {m.name: m for m in in_turn(m for m in machines if m.name not in barred)}

    def add_next(self, role: Role, machine: str, listens: bool = True) -> None:
        index = 1 + max((node.index for node in self._known if node.role is role), default=-1)
        self._add(f"{role}-{index}", role, index, machine, listens)

    def add_scorers(self, shards: int) -> None:
        """Writers go round the machines in order, as the replicas of their logs do.

        Standbys get machines of their own if there are enough, and else the next. A second round
        goes one further, so that a dead machine's shards are taken over by different ones.
        """
        names = list(self._machines)
        for shard in range(shards):
            rounds, first = divmod(shard, len(names))
            step = shards if 2 * shards <= len(names) else 1 + rounds % (len(names) - 1)
            onward = (names[(first + step + more) % len(names)] for more in range(len(names)))
            writer = names[first]
            standby = min(onward, key=lambda name: self._place(name) == self._place(writer))
            for letter, machine in (("a", writer), ("b", standby)):
                self._add(f"{Role.SCORER}-{shard}{letter}", Role.SCORER, shard, machine)

    def add_pair(self, role: Role) -> None:
        """On the emptiest machine, and the emptiest in another place."""
        emptiest = sorted(self._machines.values(), key=lambda each: self._load(role, each.name))
        for letter, machine in zip("ab", in_turn(emptiest), strict=False):
            self._add(f"{role}-{letter}", role, 0, machine.name)

    def open_doors(self) -> None:
        """Have every data centre, and at least two machines, take feeders and operators."""
        machines = self._machines.values()
        for role in (Role.INGEST, Role.GATEWAY):
            opened = {n.machine for n in self.nodes if n.role is role and n.ports}
            opened &= self._machines.keys()
            for machine in sorted(machines, key=lambda each: self._load(role, each.name)):
                is_shut = machine.datacenter and machine.place not in map(self._place, opened)
                if is_shut or (len(opened) < 2 and machine.name not in opened):
                    self.add_next(role, machine.name)
                    opened.add(machine.name)

    def part_pairs(self, dead: Container[str]) -> None:
        """Move one of each pair that shares a place: the standby, unless it alone is alive."""
        firsts: dict[tuple[Role, int], NodeSpec] = {}
        for node in [*self.nodes]:
            first = firsts.setdefault((node.role, node.index), node)
            if node is first or node.role is Role.ARCHIVER:
                continue
            stays, goes = sorted((first, node), key=lambda each: each.machine in dead)
            apart = [m for m in self._machines if self._place(m) != self._place(stays.machine)]
            if apart and goes.machine not in apart:
                best = min(apart, key=lambda name: (name in dead, self._load(node.role, name)))
                self.nodes[self.nodes.index(goes)] = replace(goes, machine=best)

    def add_archivers(self) -> None:
        """One on every machine."""
        for machine in self._machines:
            archivers = [node for node in self.nodes if node.role is Role.ARCHIVER]
            if all(node.machine != machine for node in archivers):
                names = (
                    f"{Role.ARCHIVER}-{tag}"
                    for tag in itertools.chain(ascii_lowercase, itertools.count(27))
                )
                name = next(name for name in names if all(n.name != name for n in self._known))
                self._add(name, Role.ARCHIVER, 0, machine)

    def add_heir(self, node: NodeSpec, leaver: Machine, most_feeds: int) -> None:
        """Apart from the rest of its group, and in the leaver's data centre if that can be.

        No machine needs a second gateway or archiver. Nor more feed addresses than the leaver had,
        since one would pass for another machine's. But every reception log needs a writer, so that
        heir has no ports.
        """
        alike = [other for other in self.nodes if other.role is node.role]
        taken = {n.machine for n in alike if n.index == node.index or n.role is Role.GATEWAY}
        group_places = {self._place(n.machine) for n in alike if n.index == node.index}

        def drawbacks(name: str) -> tuple[bool, bool, tuple[int, int]]:
            place = self._place(name)
            return place in group_places, place != leaver.place, self._load(node.role, name)

        if free := [name for name in self._machines if name not in taken]:
            emptiest = min(free, key=drawbacks)
            feeds = sum(n.machine == emptiest and "feed" in n.ports for n in alike)
            listens = node.role is not Role.INGEST or feeds < most_feeds
            self._add(node.name, node.role, node.index, emptiest, listens)

    def _add(self, name: str, role: Role, index: int, machine: str, listens: bool = True) -> None:
        wanted = _PORTS.get(role, ()) if listens else ()
        own = self._machines[machine]
        neighbours = [node for node in self._known if self._hosts[node.machine] == own.host]
        ports = unused_ports(own, neighbours, wanted)
        self.nodes.append(NodeSpec(name, role, index, machine, ports))

    @property
    def _known(self) -> list[NodeSpec]:
        return [*self.nodes, *self._reserved]

    def _place(self, machine: str) -> str:
        return self._places[machine]

    def _load(self, role: Role, machine: str) -> tuple[int, int]:
        roles = [node.role for node in self.nodes if node.machine == machine]
        return roles.count(role), len(roles)

"""Puts nodes on machines, so that no job depends on one machine or one data centre."""

import itertools
from collections import Counter
from collections.abc import Container, Iterator, Sequence
from string import ascii_lowercase
from typing import Final

from msgspec.structs import replace

from skywatch.cluster.config import Machine, NodeSpec, Port, Role, in_turn
from skywatch.cluster.planning.ports import span_of, unused_ports

_PORTS: Final[dict[Role, tuple[Port, ...]]] = {
    Role.STORAGE: ("client", "route"),
    Role.INGEST: ("feed", "relay"),
    Role.GATEWAY: ("api",),
}
_HOSTS_PER_SPARED: Final = 2
_MORE_FOR_STORING: Final = 2  # nodes, beside its own, that a server weighs
WITH_A_DUTY: Final = (Role.SCORER, Role.CALIBRATOR, Role.DISPATCHER, Role.LEARNER)


class Placer:
    def __init__(
        self,
        machines: Sequence[Machine],
        nodes: Sequence[NodeSpec],
        barred: Container[str] = (),
        reserved: Sequence[NodeSpec] = (),
    ) -> None:
        """Work goes to no lodger or `barred` machine. Names and ports may be `reserved`."""
        self.nodes, self._reserved = list(nodes), reserved
        self._sharing = Counter((machine.host, machine.port) for machine in machines)
        self._all = {machine.name: machine for machine in machines}
        working = (m for m in machines if m.name not in barred and not m.lodges_with)
        self._machines = {machine.name: machine for machine in in_turn(working)}

    @property
    def hosts(self) -> list[str]:
        """The machines that numbered nodes go round, in turn."""
        spared = self._spared()
        return [name for name in self._machines if name not in spared]

    def add_next(self, role: Role, machine: str, listens: bool = True) -> None:
        index = 1 + max((node.index for node in self._known if node.role is role), default=-1)
        self._add(f"{role}-{index}", role, index, machine, listens)

    def add_server(self, machine: str) -> None:
        """It has the number of the machine's keeper."""
        (index,) = (n.index for n in self.nodes if (n.role, n.machine) == (Role.KEEPER, machine))
        self._add(f"{Role.STORAGE}-{index}", Role.STORAGE, index, machine)

    def add_scorers(self, shards: int) -> None:
        """Writers go round the machines in order, as the replicas of their logs do.

        Standbys go on from the last writer if machines are left, and else take the next. A second
        round goes one further, so that a dead machine's shards are taken over by different ones.
        """
        names = self.hosts
        for shard in range(shards):
            rounds, first = divmod(shard, len(names))
            step = shards if shards < len(names) - 1 else 1 + rounds % max(len(names) - 1, 1)
            onward = (names[(first + step + more) % len(names)] for more in range(len(names)))
            writer = names[first]
            standby = min(onward, key=lambda name: self._place(name) == self._place(writer))
            for letter, machine in zip("ab", dict.fromkeys([writer, standby]), strict=False):
                self._add(f"{Role.SCORER}-{shard}{letter}", Role.SCORER, shard, machine)

    def fill_group(self, role: Role, index: int, size: int) -> None:
        """Add members until it has so many, each on a machine of its own, as far as there are."""
        stem = f"{role}-{index if role is Role.SCORER else ''}"
        while len(group := self._group(role, index)) < size and (free := self._free_of(group)):
            held = Counter(self._place(member.machine) for member in group)
            best = min(free, key=lambda name: (held[self._place(name)], self._load(role, name)))
            self._add(self._unused_name(stem), role, index, best)

    def open_doors(self, fewest: int) -> None:
        """Have every data centre, and at least so many machines, take feeders and operators."""
        machines = self._machines.values()
        for role in (Role.INGEST, Role.GATEWAY):
            opened = {n.machine for n in self.nodes if n.role is role and n.ports}
            opened &= self._machines.keys()
            for machine in sorted(machines, key=lambda each: self._load(role, each.name)):
                is_shut = machine.datacenter and machine.place not in map(self._place, opened)
                if is_shut or (len(opened) < fewest and machine.name not in opened):
                    self.add_next(role, machine.name)
                    opened.add(machine.name)

    def spread_groups(self, dead: Container[str]) -> None:
        """Move members to places that have at least two fewer. The last to rank goes first, but
        the dead before the living, so that no group's only live member is stopped.
        """
        for key in dict.fromkeys((n.role, n.index) for n in self.nodes if n.role in WITH_A_DUTY):
            for node in sorted(self._group(*key), key=lambda each: each.machine in dead)[::-1]:
                group = self._group(*key)
                held = Counter(self._place(member.machine) for member in group)
                most = held[self._place(node.machine)] - 2
                if apart := [m for m in self._free_of(group) if held[self._place(m)] <= most]:
                    best = min(apart, key=lambda name: (name in dead, self._load(node.role, name)))
                    self.nodes[self.nodes.index(node)] = replace(node, machine=best)

    def add_archivers(self) -> None:
        """One on every machine."""
        for machine in self._free_of(self._group(Role.ARCHIVER, 0)):
            self._add(self._unused_name(f"{Role.ARCHIVER}-"), Role.ARCHIVER, 0, machine)

    def add_heir(self, node: NodeSpec, leaver: Machine, most_feeds: int) -> None:
        """Apart from the rest of its group, and in the leaver's data centre if that can be.

        No machine needs a second gateway or archiver. Nor more feed addresses than the leaver had,
        since one would pass for another machine's. But every reception log needs a writer, so that
        heir has no ports.
        """
        alike = [other for other in self.nodes if other.role is node.role]
        taken = {n.machine for n in alike if n.index == node.index or n.role is Role.GATEWAY}
        group_places = {self._place(n.machine) for n in alike if n.index == node.index}

        def drawbacks(name: str) -> tuple[bool, bool, tuple[bool, int, int]]:
            place = self._place(name)
            return place in group_places, place != leaver.place, self._load(node.role, name)

        if free := [name for name in self._machines if name not in taken]:
            emptiest = min(free, key=drawbacks)
            feeds = sum(n.machine == emptiest and "feed" in n.ports for n in alike)
            listens = node.role is not Role.INGEST or feeds < most_feeds
            self._add(node.name, node.role, node.index, emptiest, listens)

    def _add(self, name: str, role: Role, index: int, machine: str, listens: bool = True) -> None:
        wanted = _PORTS.get(role, ()) if listens else ()
        own = self._all[machine]
        neighbours = [node for node in self._known if self._all[node.machine].host == own.host]
        ports = unused_ports(own, neighbours, wanted, span_of(self._sharing[own.host, own.port]))
        self.nodes.append(NodeSpec(name, role, index, machine, ports))

    def _group(self, role: Role, index: int) -> list[NodeSpec]:
        return [node for node in self.nodes if node.role is role and node.index == index]

    def _free_of(self, group: Sequence[NodeSpec]) -> list[str]:
        """The machines that may take a node, and have none of this group."""
        taken = {node.machine for node in group}
        return [name for name in self._machines if name not in taken]

    def _unused_name(self, stem: str) -> str:
        tags: Iterator[object] = itertools.chain(ascii_lowercase, itertools.count(27))
        taken = {node.name for node in self._known}
        return next(name for tag in tags if (name := f"{stem}{tag}") not in taken)

    @property
    def _known(self) -> list[NodeSpec]:
        return [*self.nodes, *self._reserved]

    def _place(self, machine: str) -> str:
        return self._all[machine].place

    def _spared(self) -> set[str]:
        """Those that store, in a fleet so large that every byte passing them is work enough."""
        storing = {node.machine for node in self.nodes if node.role is Role.STORAGE}
        others = Counter(m.place for m in self._machines.values() if m.name not in storing)
        places = Counter(self._all[name].datacenter for name in storing)
        is_large = all(
            (others[place] if place else others.total()) >= _HOSTS_PER_SPARED * count
            for place, count in places.items()
        )
        return storing if is_large else set()

    def _load(self, role: Role, machine: str) -> tuple[bool, int, int]:
        roles = [node.role for node in self.nodes if node.machine == machine]
        stores = Role.STORAGE in roles
        is_spared = stores and machine in self._spared()
        return is_spared, roles.count(role), len(roles) + stores * _MORE_FOR_STORING

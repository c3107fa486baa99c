"""Decides how many nodes a network of receivers needs, and which machine runs each."""

import math
import secrets
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Final

from skywatch.cluster.config import Layout, Machine, NodeSpec, Port, Role

RECEIVERS_PER_INGEST: Final = 1400
RECEIVERS_PER_SHARD: Final = 1400
SHARDS_PER_MACHINE: Final = 2
INGESTS_PER_MACHINE: Final = 3

_PORTS: Final[dict[Role, tuple[Port, ...]]] = {
    Role.STORAGE: ("client", "route", "monitor"),
    Role.INGEST: ("feed", "relay", "health"),
    Role.GATEWAY: ("api", "health"),
}
_PAIRED: Final = (Role.CALIBRATOR, Role.DISPATCHER, Role.LEARNER, Role.ARCHIVER)

PortSource = Callable[[str], Iterator[int]]
"""Gives the unused ports of the named machine, as the same iterator each time."""


def plan(machines: Sequence[Machine], receivers: int, ports: PortSource) -> Layout:
    """Lay out a new cluster. Every job has a second node on another machine."""
    count = len(machines)
    ingests = _needed(receivers, RECEIVERS_PER_INGEST, 2, INGESTS_PER_MACHINE * count)
    shards = _needed(receivers, RECEIVERS_PER_SHARD, 1, SHARDS_PER_MACHINE * count)
    placer = _Placer(machines, ports)
    for index, machine in enumerate(machines):
        placer.add(Role.STORAGE, index, machine.name)
    for shard in range(shards):
        placer.add_pair(Role.SCORER, shard)
    for index in range(ingests):
        placer.add_single(Role.INGEST, index)
    for index in range(min(ingests, count)):
        placer.add_single(Role.GATEWAY, index)
    for role in _PAIRED:
        placer.add_pair(role, 0)
    return Layout(secrets.token_hex(8), 1, [shards], list(machines), placer.nodes)


def _needed(receivers: int, each: int, least: int, most: int) -> int:
    return min(max(math.ceil(receivers / each), least), most)


class _Placer:
    """Puts each node on the machine with the fewest of its role, then the fewest in all."""

    def __init__(self, machines: Sequence[Machine], ports: PortSource) -> None:
        self.nodes: list[NodeSpec] = []
        self._machines = [machine.name for machine in machines]
        self._ports = ports
        self._active: Counter[tuple[Role, str]] = Counter()

    def add(self, role: Role, index: int, machine: str, suffix: str = "") -> None:
        ports = {port: next(self._ports(machine)) for port in _PORTS.get(role, ("health",))}
        name = f"{role}-{suffix}" if role in _PAIRED else f"{role}-{index}{suffix}"
        self.nodes.append(NodeSpec(name, role, index, machine, ports))

    def add_single(self, role: Role, index: int) -> None:
        self.add(role, index, self._emptiest(role, self._machines))

    def add_pair(self, role: Role, index: int) -> None:
        fewest = min(self._active[role, name] for name in self._machines)
        first = self._emptiest(role, [m for m in self._machines if self._active[role, m] == fewest])
        self._active[role, first] += 1
        self.add(role, index, first, "a")
        after = self._machines.index(first) + 1
        others = self._machines[after:] + self._machines[: after - 1]
        self.add(role, index, self._emptiest(role, others), "b")

    def _emptiest(self, role: Role, machines: Sequence[str]) -> str:
        def load(machine: str) -> tuple[int, int]:
            roles = [node.role for node in self.nodes if node.machine == machine]
            return roles.count(role), len(roles)

        return min(machines, key=load)

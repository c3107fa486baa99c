"""Asks every node, machine and replica how it is. Only the summary for metrics is cached."""

import asyncio
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Final

import msgspec

from skywatch.base import edition
from skywatch.cluster import upgrading
from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.clock import SKEW_ALARM_S, uptime
from skywatch.cluster.config import Layout, Machine, NodeSpec, Role
from skywatch.cluster.health import (
    FAILED_DISK,
    FROZEN,
    STARTING,
    ClusterStatus,
    MachineStatus,
    NodeHealth,
    NodeStatus,
    Summary,
    cluster_status,
    node_status,
    problems_of,
)
from skywatch.cluster.margin import margin
from skywatch.cluster.planning.datacenters import not_survived
from skywatch.cluster.planning.healing import unfinished
from skywatch.cluster.registry import Registry
from skywatch.cluster.supervision.disk import ALARM_DAYS, DiskWatch
from skywatch.cluster.supervision.peers import Supervisors, ask_node
from skywatch.cluster.supervision.supervisor import Supervisor
from skywatch.cluster.supervision.timekeeper import Timekeeper
from skywatch.storage.log import Health, Store

NO_DATA: Final = (
    "its data folder is empty. Unless other machines have the data, mount its disk, or "
    "`skywatch restore` a backup"
)
SUMMARY_S: Final = 10.0
RESTING_WAITS: Final = 6
"""A machine that was replaced as unfit stays out for so many times the wait for healing."""


@dataclass
class Survey:
    supervisor: Supervisor
    peers: Supervisors
    timekeeper: Timekeeper
    disk: DiskWatch
    file_system_risk: str | None = None
    store: Store | None = None  # None until connected
    registry: StoredRegistry | None = None  # None until the start-up has brought it up to date
    _summary: tuple[float, asyncio.Task[ClusterStatus]] | None = None
    _worked_at: float = -math.inf
    _heard: Layout | None = None

    @property
    def heard(self) -> Layout | None:
        """The newest layout that another machine has shown, while this one has yet to adopt it."""
        is_news = self._heard and self._heard.follows(self.supervisor.config.layout)
        return self._heard if is_news else None

    def hear(self, layout: Layout | None) -> None:
        if layout and layout.follows(self.heard or self.supervisor.config.layout):
            self._heard = layout

    async def cluster(self) -> ClusterStatus:
        config = self.supervisor.config
        machines, storage = await asyncio.gather(
            asyncio.gather(self.machine(), *map(self._other, config.other_machines)),
            self._storage(),
        )
        problems = [each for m in machines for each in problems_of([m, *m.nodes])]
        problems += storage.problems
        alarms = [alarm for machine in machines for alarm in alarms_of(machine)]
        alarms += not_survived(config.layout)
        alarms += [
            f"{name} stayed unfit ({lost.ailment}), so others do its work. It is tried again "
            f"later, or when its `serve` restarts. Or else `machines remove {name}`"
            if lost.ailment
            else f"{name} stayed dead, or its disk has failed, so others do its work. "
            f"Start it on a sound disk, or `machines remove {name}`"
            for name, lost in config.layout.lost.items()
        ]
        alarms += upgrading.alarms(config.layout, machines)
        if config.layout.is_rotating:
            alarms.append("a rotation is unfinished, so old keys still work: `credentials rotate`")
        if config.tls and not config.layout.keys:
            alarms.append("removed machines' keys still work, until all others answer at once")
        problems += unfinished(config.layout)
        status = cluster_status(config, problems, alarms, list(machines))
        if storage.quorums:
            status.may_fail, status.safe_to_restart = margin(
                config.layout, status.nodes, storage.quorums
            )
        return status

    async def summary(self) -> Summary:
        """Those who ask within `SUMMARY_S` share one survey."""
        if not self._summary or uptime() > self._summary[0] + SUMMARY_S:
            self._summary = uptime(), asyncio.create_task(self.cluster())
        status = await asyncio.shield(self._summary[1])
        running = {node.machine for node in status.nodes if node.is_running}
        silent = [name for name in self.supervisor.config.layout.places if name not in running]
        return Summary(
            status.ready, len(status.alarms), silent, status.may_fail, status.safe_to_restart
        )

    async def shared_summary(self) -> Summary:
        """From the first machine in reach, so that scraping them all costs one survey."""
        config, links = self.supervisor.config, self.store.links.all if self.store else {}
        linked = (m for m in config.layout.machines if m.name in links and links[m.name].linked)
        if (first := next(linked, None)) and first in config.other_machines:
            return await self.peers.ask_machine(first, "/summary", Summary) or await self.summary()
        return await self.summary()

    async def is_serving(self) -> bool:
        """Whether feeders and operators can be sent here, whatever else is down."""
        doors = (n for n in self.supervisor.config.local_nodes if n.ports.keys() & {"feed", "api"})
        nodes = await asyncio.gather(*map(self.node, doors))
        started = [node.registry_version and node.problems != [STARTING] for node in nodes]
        return bool(self.store and self.store.bus.connected and all(started))

    async def machine(self) -> MachineStatus:
        config, clocks = self.supervisor.config, self.timekeeper.read()
        nodes = await asyncio.gather(*map(self.node, config.local_nodes))
        is_unfit = self.disk.has_failed or self.supervisor.has_moved_replicas
        return MachineStatus(
            name=config.machine or "this machine",
            nodes=nodes,
            problems=self._own_problems() + [FAILED_DISK] * is_unfit,
            layout_version=self.supervisor.layout_version,
            release=upgrading.RELEASE,
            edition=edition.SUPPORTED[-1],
            clock_skew_s=clocks.cluster and clocks.wall - clocks.cluster,
            disk_free_bytes=self.disk.free_bytes(),
            days_until_full=self.disk.days_until_full(),
            file_system_risk=self.file_system_risk,
        )

    async def node(self, spec: NodeSpec) -> NodeStatus:
        health, child = await self._health(spec), self.supervisor.children.get(spec.name)
        if child is None or child.pid is None:
            health = NodeHealth(["stopped" if child and child.starts else "not started yet"])
        elif child.is_frozen():
            health = NodeHealth([FROZEN])
        return node_status(self.supervisor.config, spec, child.pid if child else None, health)

    async def _health(self, spec: NodeSpec) -> NodeHealth:
        config = self.supervisor.config
        if spec.role is Role.STORAGE:  # the store answers for these
            return NodeHealth([])
        version = self.registry.version if self.registry else 0
        body = await ask_node(config, spec, "health")
        if not body:
            return NodeHealth(["starting, or stuck"])
        health = msgspec.json.decode(body, type=NodeHealth)
        if health.registry_version < version:
            health.problems.append("its registry is behind")
        return health

    async def _storage(self) -> Health:
        return (
            await self.store.health()
            if self.store
            else Health(False, {}, ["connecting to storage"])
        )

    def _own_problems(self) -> list[str]:
        if self.timekeeper.problem:
            return [self.timekeeper.problem]
        if self.registry is None:
            return [STARTING, *[NO_DATA] * self.supervisor.has_lost_its_replicas]
        if self.registry.layout and self.registry.layout.version > self.supervisor.layout_version:
            return ["moving to a new layout"]
        if (
            self.supervisor.config.machine in self.supervisor.config.layout.lost
            and self.disk.is_full
        ):
            return ["its disk is full"]  # and it may have no keeper to say so
        return ["resting, since it was unfit"] if self._is_resting(self.registry) else []

    def _is_resting(self, registry: Registry) -> bool:
        """A machine with no work seems well, whatever ails it. So it is not taken back at once."""
        config = self.supervisor.config
        if not ((lost := config.layout.lost.get(config.machine or "")) and lost.ailment):
            self._worked_at = uptime()
            return False
        return uptime() < self._worked_at + RESTING_WAITS * (registry.settings.heal_after_s or 0)

    async def _other(self, machine: Machine) -> MachineStatus:
        if status := await self.peers.ask_machine(machine, "/machine", MachineStatus):
            return status
        config = self.supervisor.config
        specs = [node for node in config.layout.nodes if node.machine == machine.name]
        nodes = [node_status(config, spec, None, NodeHealth([])) for spec in specs]
        return MachineStatus(name=machine.name, nodes=nodes, problems=["does not answer"])


def alarms_of(machine: MachineStatus) -> Iterator[str]:
    skew_s, days = machine.clock_skew_s, machine.days_until_full
    if skew_s is not None and abs(skew_s) > SKEW_ALARM_S:
        yield f"{machine.name}: its clock is {skew_s:+.1f} s from cluster time"
    if days is not None and days < ALARM_DAYS:
        yield f"{machine.name}: its disk will be full in {days:.1f} days"
    if machine.file_system_risk:
        yield f"{machine.name}: {machine.file_system_risk}"
    for node in machine.nodes:
        yield from (f"{node.name}: {alarm}" for alarm in node.alarms)

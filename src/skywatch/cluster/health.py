"""What nodes and supervisors say about themselves.

A problem means that the cluster could not take another failure at full speed. An alarm needs an
administrator's attention, but costs no verdict yet.
"""

from collections.abc import Iterable
from typing import Final

import msgspec

from skywatch.cluster.config import Config, NodeSpec, Role

DRAINED: Final = "drained"
"""A fact of an ingest node: its machine is being removed, and it has recorded all that it read."""
SHARE_OF: Final = "share_of_layout"
"""A fact of an archiver: the version of the layout under which it holds its whole share, or 0."""
FAILED_DISK: Final = "its disk has failed"
"""The problem of a machine whose storage cannot write, though not for lack of room."""
UNFIT: Final = "unfit"
"""A fact of a keeper, while its machine is full, slow or half dead: which of those, in words."""
STARTING: Final = "starting"
"""The one problem of a node that has not yet said that it is ready."""
FROZEN: Final = "frozen"
"""The problem of a node whose process has been stopped by a signal."""
WATCHER, POSTER = CHILDREN = "watcher", "poster"
"""The roles by which `status` lists a dispatcher's children. Its fact `ROLE_pid` gives each."""


class NodeHealth(msgspec.Struct):
    problems: list[str]
    facts: dict[str, float | str] = {}
    registry_version: int = 0
    alarms: list[str] = []


class NodeStatus(NodeHealth, kw_only=True):
    name: str
    role: str
    machine: str
    datacenter: str | None = None
    pid: int | None
    data_dir: str | None

    @property
    def is_running(self) -> bool:
        return self.pid is not None and FROZEN not in self.problems


class MachineStatus(msgspec.Struct, kw_only=True, omit_defaults=True):
    name: str
    nodes: list[NodeStatus] = []
    problems: list[str] = []
    layout_version: int = 0  # the newest that all of its nodes run
    release: str = ""
    edition: int = 0  # the newest formats that it reads
    file_system_risk: str | None = None  # why its data might not outlast a power cut
    clock_skew_s: float | None = None  # its wall clock's lead over cluster time
    disk_free_bytes: int | None = None
    days_until_full: float | None = None  # None unless the disk is filling

    @property
    def ailment(self) -> str:
        """What its keeper finds wrong with it, if anything."""
        return next((str(node.facts[UNFIT]) for node in self.nodes if UNFIT in node.facts), "")

    @property
    def is_fit(self) -> bool:
        """One that is not is replaced as a dead one is."""
        return FAILED_DISK not in self.problems and not self.ailment


class Clocks(msgspec.Struct):
    wall: float
    cluster: float | None  # None until the machine has set it
    bound: float | None = None  # that cluster time had not reached when its last run broke off
    is_synchronised: bool = False  # by its kernel's word
    leapt_at: float = 0.0  # see `Clock.leapt_at`


class ClusterStatus(msgspec.Struct, kw_only=True):
    ready: bool
    problems: list[str]
    alarms: list[str] = []
    feed: list[str] = []
    relay: list[str] = []
    api: list[str] = []
    nodes: list[NodeStatus] = []
    machines: list[MachineStatus] = []
    may_fail: int | None = None  # machines, before verdicts or alerts stop; see `margin.py`
    safe_to_restart: list[str] = []


class Summary(msgspec.Struct):
    """What the metrics say of the whole cluster."""

    ready: bool
    alarms: int
    silent: list[str]  # machines
    may_fail: int | None = None  # an earlier release does not say
    safe_to_restart: list[str] = []


def problems_of(parts: Iterable[MachineStatus | NodeStatus]) -> list[str]:
    return [f"{part.name}: {problem}" for part in parts for problem in part.problems]


def node_status(config: Config, spec: NodeSpec, pid: int | None, health: NodeHealth) -> NodeStatus:
    data_dir = config.data_dir(spec) if spec in config.local_nodes else None
    return NodeStatus(
        name=spec.name,
        role=spec.role,
        machine=spec.machine,
        datacenter=config.layout.machine(spec.machine).datacenter,
        pid=pid,
        data_dir=str(data_dir) if data_dir else None,
        **msgspec.structs.asdict(health),
    )


def cluster_status(
    config: Config, problems: list[str], alarms: list[str], machines: list[MachineStatus]
) -> ClusterStatus:
    nodes = [node for machine in machines for node in machine.nodes]
    return ClusterStatus(
        ready=not problems,
        problems=problems,
        alarms=alarms,
        feed=config.layout.addresses(Role.INGEST, "feed"),
        relay=config.layout.addresses(Role.INGEST, "relay"),
        api=config.api_urls,
        nodes=sorted(nodes, key=lambda node: node.machine),
        machines=[msgspec.structs.replace(machine, nodes=[]) for machine in machines],
    )

"""What an administrator's command makes sure of before a machine's ingest nodes are given up.

Only a node's own word shows that it holds nothing. Its log cannot: a node holds receptions just
when it cannot write there, as while it is cut off.
"""

from collections.abc import Callable, Collection
from typing import Final

from skywatch.base.errors import InputError, SkywatchError
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import Layout, Machine, Role
from skywatch.cluster.health import ClusterStatus, NodeStatus
from skywatch.cluster.planning import changes

PATIENCE_S: Final = 15.0
"""A node that has not answered for this long is not just starting, or busy."""


class UnsafeError(SkywatchError):
    """It may be safe a moment later."""


class Patience:
    def __init__(self) -> None:
        self._unsafe_since: float | None = None

    def allows(self, attempt: Callable[[], object]) -> bool:
        """Whether it went through. Its UnsafeError is raised only once that has lasted."""
        try:
            attempt()
        except UnsafeError:
            self._unsafe_since = self._unsafe_since or uptime()
            if uptime() - self._unsafe_since >= PATIENCE_S:
                raise
            return False
        self._unsafe_since = None
        return True


def removal(layout: Layout, status: ClusterStatus, name: str, *, lose_backlog: bool) -> Layout:
    """The layout in which it has begun. It cannot be cancelled, so every refusal comes first."""
    begin = changes.relieved if lose_backlog else changes.with_leaver
    after = begin(layout, name, _silent_machines(layout, status))
    _require_another_door(layout, status, name)
    if not lose_backlog:
        require_heard(layout, status, name)
    return after


def replacement(
    layout: Layout, machine: Machine, status: ClusterStatus, *, lose_backlog: bool
) -> Layout:
    after = changes.with_replacement(layout, machine, dead := _silent_machines(layout, status))
    if machine.name not in dead:
        raise InputError(
            f"{machine.name} is running, and `replace` is for a dead machine. To exchange a live "
            "one, `add` the new one and then `remove` it"
        )
    if not lose_backlog:
        require_heard(layout, status, machine.name)
    return after


def require_heard(layout: Layout, status: ClusterStatus, machine: str) -> None:
    """Raises UnsafeError if the machine may hold receptions, and is in no state to record them."""
    nodes = _acceptors(layout, status, [machine])
    is_silent = machine in layout.lost or not nodes or not all(node.facts for node in nodes)
    if layout.takes_feeders(machine) and is_silent:
        raise UnsafeError(
            f"{machine} may hold receptions that are not yet recorded, and its ingest node does "
            "not answer. Start it and run this again, or give them up with --lose-backlog"
        )


def _require_another_door(layout: Layout, status: ClusterStatus, machine: str) -> None:
    """Raises UnsafeError if the machine's feeders would be sent away with nowhere to go."""
    others = {each.name for each in changes.staying(layout)} - {machine}
    is_open = machine not in layout.leavers and any(
        n.facts for n in _acceptors(layout, status, [machine])
    )
    if is_open and not any(node.facts for node in _acceptors(layout, status, others)):
        raise UnsafeError(
            f"{machine} is the only machine that takes feeders now. First start, replace or "
            "remove the others that should: see `skywatch status`"
        )


def unheard_machines(layout: Layout, status: ClusterStatus) -> list[str]:
    answered = {each.name for each in status.machines if each.layout_version}
    return [each.name for each in layout.known_machines if each.name not in answered]


def _silent_machines(layout: Layout, status: ClusterStatus) -> list[str]:
    """Raises UnsafeError if the supervisor that was asked did not answer, and so cannot tell."""
    if not any(each.layout_version for each in status.machines):
        raise UnsafeError(status.problems[0])
    return unheard_machines(layout, status)


def _acceptors(
    layout: Layout, status: ClusterStatus, machines: Collection[str]
) -> list[NodeStatus]:
    specs = {(n.name, n.machine) for n in layout.with_role(Role.INGEST) if n.ports}
    return [n for n in status.nodes if n.machine in machines and (n.name, n.machine) in specs]

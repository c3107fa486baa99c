"""The next step from the layout that is wanted, and the machines that are alive. Pure logic."""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from skywatch.cluster.config import Layout, NodeSpec, Role
from skywatch.cluster.health import DRAINED, SHARE_OF, MachineStatus, NodeStatus, problems_of
from skywatch.cluster.planning import changes
from skywatch.cluster.planning.storing import FEWEST_MACHINES


class Sighting(NamedTuple):
    alive: Mapping[str, MachineStatus]  # by name, lost machines too
    overdue: Collection[str] = ()  # dead or unfit, and `can_be_replaced`, for too long
    holding: Collection[str] | None = None  # those with replicas, once none is left to move
    receivers: int = 0  # that are enrolled


def next_layout(layout: Layout, seen: Sighting) -> Layout:
    """The same layout, if nothing can be done now."""
    if any(status.layout_version < layout.version for status in seen.alive.values()):
        return layout
    fit = {name: status for name, status in seen.alive.items() if status.is_fit}
    dead = [machine.name for machine in layout.machines if machine.name not in fit]
    nodes = {node.name: node for status in seen.alive.values() for node in status.nodes}
    for name, lost in layout.lost.items():
        is_back = name in fit and not fit[name].problems
        is_back = is_back and not (lost.ailment and problems_of(fit[name].nodes))
        if is_back and _can_stop(lost.nodes, layout, nodes):
            return changes.with_return(layout, name, dead)
    if layout.leavers and _lacks_a_door(layout, fit):
        return changes.with_doors(layout, dead)
    for name in dead:
        is_due = name in seen.overdue and can_be_replaced(layout, name, fit)
        if is_due and _can_stop(layout.workers(name), layout, nodes):
            ailment = seen.alive[name].ailment if name in seen.alive else ""
            return changes.with_loss(layout, name, dead, ailment)
    if (after := _towards_strength(layout, seen, dead)) != layout:
        return after
    is_copied = _is_archive_copied(layout, fit)
    for name in changes.outgoing(layout):
        workers = layout.workers(name)
        is_spare = can_be_replaced(layout, name, fit) and _can_stop(workers, layout, nodes)
        if workers and is_spare and _is_drained(workers, nodes):
            return changes.relieved(layout, name, dead)
        is_empty = not workers and seen.holding is not None and name not in seen.holding
        if is_empty and (is_copied or name in layout.lost):  # a lost one may still bring its copies
            return changes.without_machine(layout, name)
    for name in layout.leavers:
        if name not in layout.places and is_copied and not layout.takes_feeders(name):
            return changes.forgotten(layout, name)
    is_even = seen.holding is not None and not dead
    is_even = is_even and not (changes.outgoing(layout) or changes.spare_servers(layout))
    return changes.balanced(layout) if layout.balancing and is_even else layout


def is_at_rest(layout: Layout, receivers: int) -> bool:
    """Whether no step would follow, if every machine were alive."""
    return not (layout.lost or unfinished(layout, receivers))


def unfinished(layout: Layout, receivers: int = 0) -> list[str]:
    """What the controller has yet to do, in words for `status`."""
    going, wanted = changes.outgoing(layout), changes.wanted_servers(layout)
    work = [
        f"{name}: it is being {'replaced' if name in layout.lost else 'removed'}" for name in going
    ]
    work += [f"{name}: it is to store replicas" for name in wanted if name not in layout.servers]
    spare = (name for name in changes.spare_servers(layout) if name not in going)
    work += [f"{name}: its replicas are moving, and it will only compute" for name in spare]
    if (replicas := changes.wanted_replicas(layout)) != layout.replicas:
        work.append(f"the logs are to have {replicas} replicas")
    if changes.with_full_groups(layout, receivers) != layout:
        work.append("more nodes are to be placed")
    return [*work, "the replicas are being spread"] if layout.balancing else work


def _towards_strength(layout: Layout, seen: Sighting, dead: Collection[str]) -> Layout:
    """The next step to the servers, replicas and nodes that the machines that stay call for.

    Readers count the registry's majority by `replicas`. So it rises before any lane grows, and
    falls only once all have shrunk.
    """
    if (after := changes.with_servers(layout, dead)) != layout:
        return after
    spare, replicas = changes.spare_servers(layout), changes.wanted_replicas(layout)
    running = {*layout.servers}.difference(dead)
    if replicas > layout.replicas and not spare and len(running) >= replicas:
        return changes.with_replicas(layout, replicas)
    if seen.holding is not None:
        if replicas < layout.replicas:
            return changes.with_replicas(layout, replicas)
        for name in spare:
            if name not in (*seen.holding, *changes.outgoing(layout)):
                return changes.without_server(layout, name)
    return changes.with_full_groups(layout, seen.receivers, dead)


def can_be_replaced(layout: Layout, name: str, alive: Collection[str]) -> bool:
    """Only by its own data centre, unless it is leaving. So a whole one that is lost is awaited."""
    heirs = [each for each in changes.staying(layout) if each.name in alive and each.name != name]
    datacenter = layout.machine(name).datacenter
    has_heir = name in layout.leavers or any(each.datacenter == datacenter for each in heirs)
    return name not in layout.lost and len(heirs) >= FEWEST_MACHINES and has_heir


def _lacks_a_door(layout: Layout, alive: Collection[str]) -> bool:
    able = [machine.name for machine in changes.staying(layout) if machine.name in alive]
    return bool(able) and not any(map(layout.takes_feeders, able))


def _is_drained(workers: Iterable[NodeSpec], nodes: Mapping[str, NodeStatus]) -> bool:
    ingests = (nodes.get(spec.name) for spec in workers if "feed" in spec.ports)
    return all(node and DRAINED in node.facts for node in ingests)


def _can_stop(moving: Iterable[NodeSpec], layout: Layout, nodes: Mapping[str, NodeStatus]) -> bool:
    """Whether every group that has a node which is well would keep one."""
    well = {name for name, node in nodes.items() if not node.problems}
    paired = (spec for spec in moving if spec.role is not Role.ARCHIVER)
    groups = ((spec, {n.name for n in layout.group(spec.role, spec.index)}) for spec in paired)
    return not any(len(group) > 1 and group & well == {spec.name} for spec, group in groups)


def _is_archive_copied(layout: Layout, alive: Mapping[str, MachineStatus]) -> bool:
    """Whether every segment has been shown to have two copies on machines that stay.

    Its three are in different domains, so the machines of one may be dead.
    """
    facts = {node.name: node.facts for status in alive.values() for node in status.nodes}
    unproved = {
        spec.machine
        for spec in layout.archivers
        if facts.get(spec.name, {}).get(SHARE_OF) != layout.version
    }
    domains = layout.archive_domains
    return not (unproved & alive.keys()) and len({domains[name] for name in unproved}) <= 1

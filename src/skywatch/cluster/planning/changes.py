"""The changes that commands and the controller make to a running cluster's layout."""

from collections.abc import Collection, Mapping, Sequence
from typing import Any, Final

from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.cluster.config import Layout, Lost, Machine, NodeSpec, Role
from skywatch.cluster.planning.placer import Placer
from skywatch.cluster.planning.plan import (
    check_machines,
    fill_groups,
    require_all_located_or_none,
    within_limit,
)
from skywatch.cluster.planning.storing import FEWEST_MACHINES, choose_servers, replicas_on

FEW_SERVERS_EDITION: Final = 3
"""Earlier releases expect a server on every machine, three replicas, and two nodes for a duty."""


def outgoing(layout: Layout) -> list[str]:
    """The machines that are to hold nothing: leavers, and any that is left with only copies.

    Lodgers stay for as long as they make up the number.
    """
    working = {node.machine for node in layout.nodes if not layout.must_stay(node)}
    working.difference_update(layout.leavers)
    working.update(each.name for each in layout.lodgers[: max(FEWEST_MACHINES - len(working), 0)])
    return [name for name in layout.places if name not in working]


def staying(layout: Layout) -> list[Machine]:
    going = outgoing(layout)
    return [machine for machine in layout.machines if machine.name not in going]


def wanted_servers(layout: Layout, dead: Collection[str] = ()) -> list[str]:
    if layout.edition < FEW_SERVERS_EDITION:
        return [machine.name for machine in staying(layout)]
    return choose_servers(staying(layout), layout.servers, dead)


def wanted_replicas(layout: Layout) -> int:
    if layout.edition < FEW_SERVERS_EDITION:
        return layout.replicas
    return replicas_on(len(wanted_servers(layout)))


def spare_servers(layout: Layout) -> list[str]:
    """The machines that are to give up their replicas, whether they stay or not.

    One that stays keeps them until those that should store instead have their servers.
    """
    wanted, going = wanted_servers(layout), outgoing(layout)
    is_relieved = {*wanted} <= {*layout.servers}
    return [
        name for name in layout.servers if name in going or (is_relieved and name not in wanted)
    ]


def with_servers(layout: Layout, dead: Collection[str] = ()) -> Layout:
    """Give a server to each living machine that should store, and has none."""
    added = [name for name in wanted_servers(layout, dead) if name not in (*layout.servers, *dead)]
    placer = _placer(layout, layout.nodes, outgoing(layout))
    for name in added:
        placer.add_server(name)
    return _next(layout, nodes=placer.nodes, balancing=True) if added else layout


def without_server(layout: Layout, name: str) -> Layout:
    """For a machine that stays to compute, once its replicas have all moved."""
    nodes = [n for n in layout.nodes if (n.role, n.machine) != (Role.STORAGE, name)]
    return _next(layout, nodes=nodes, removed=layout.removed | {name: layout.version + 1})


def with_replicas(layout: Layout, replicas: int) -> Layout:
    return _next(layout, replicas=replicas, balancing=True)


def with_full_groups(layout: Layout, receivers: int, dead: Collection[str] = ()) -> Layout:
    """Add the nodes and addresses that more replicas, or more receivers, call for."""
    if layout.edition < FEW_SERVERS_EDITION:
        return layout
    placer = _placer(layout, layout.nodes, outgoing(layout))
    placer.open_doors(layout.survives + 1)
    placer.add_archivers()
    fill_groups(placer, layout.shards, layout.replicas, receivers)
    is_alive = all(node.machine not in dead for node in placer.nodes[len(layout.nodes) :])
    return (
        _next(layout, nodes=placer.nodes) if is_alive and placer.nodes != layout.nodes else layout
    )


def with_machine(layout: Layout, machine: Machine, dead: Collection[str] = ()) -> Layout:
    """Add a machine that ingests, serves and archives. A reshard gives it scorers.

    It gets a server only once it runs, from `with_servers`, so that no majority counts it sooner.
    """
    if machine in layout.known_machines:
        raise InputError(
            f"{machine.name} has been added already: `machines replace --lose-backlog` writes its "
            "folder again"
        )
    check_machines([*layout.known_machines, machine])
    grown = replace(layout, machines=[*layout.machines, machine], balancing=True)
    placer = _placer(grown, layout.nodes, outgoing(layout))
    for role in (Role.KEEPER, Role.INGEST, Role.GATEWAY):
        placer.add_next(role, machine.name)
    placer.add_archivers()
    if layout.edition < FEW_SERVERS_EDITION:
        placer.add_server(machine.name)
    return _spread(replace(grown, nodes=placer.nodes), dead)


def with_balance(layout: Layout) -> Layout:
    """Ask for even replicas, and an archiver on each machine: an earlier release planned three."""
    placer = _placer(layout, layout.nodes, outgoing(layout))
    placer.add_archivers()
    return _next(layout, nodes=placer.nodes, balancing=True)


def with_scrape_digest(layout: Layout, digest: bytes) -> Layout:
    return _next(layout, scrape_digest=digest.hex())


def balanced(layout: Layout) -> Layout:
    return _next(layout, balancing=False)


def with_replacement(layout: Layout, machine: Machine, dead: Collection[str] = ()) -> Layout:
    """Give the nodes of the machine with the same name to this one, by default in its place.

    A lost one stays so until the new one runs, since its heirs are at work meanwhile.
    """
    old = layout.machine(machine.name)
    if old.lodges_with or any(each.lodges_with == old.name for each in layout.lodgers):
        raise InputError(f"{old.lodges_with or old.name} holds most replicas: restore a backup")
    machine = replace(machine, datacenter=machine.datacenter or old.datacenter)
    shift = machine.port - old.port

    def moved(nodes: Sequence[NodeSpec]) -> list[NodeSpec]:
        return [
            replace(node, ports={name: port + shift for name, port in node.ports.items()})
            if node.machine == machine.name
            else node
            for node in nodes
        ]

    machines = [machine if other.name == machine.name else other for other in layout.machines]
    lost = {n: Lost(machine, moved(it.nodes)) for n, it in layout.lost.items() if n == old.name}
    layout = replace(layout, machines=machines, nodes=moved(layout.nodes), lost=layout.lost | lost)
    check_machines(layout.known_machines)
    return _spread(layout, dead)


def with_datacenters(
    layout: Layout, datacenters: Mapping[str, str], dead: Collection[str] = ()
) -> Layout:
    """Say where these machines are, by name. The others stay where they were said to be."""
    hosts = {each.name: each.lodges_with or "" for each in layout.lodgers}
    datacenters = {
        **datacenters,
        **{n: datacenters[h] for n, h in hosts.items() if h in datacenters},
    }
    moved = {name: replace(layout.machine(name), datacenter=it) for name, it in datacenters.items()}
    machines = [moved.get(machine.name, machine) for machine in layout.machines]
    lost = {
        name: replace(it, machine=moved.get(name, it.machine)) for name, it in layout.lost.items()
    }
    located = replace(layout, machines=machines, lost=lost)
    require_all_located_or_none(located.known_machines)
    return layout if located == layout else _spread(replace(located, balancing=True), dead)


def with_keys(layout: Layout, keys: Mapping[str, list[str]]) -> Layout:
    return replace(layout, version=layout.version + 1, keys={**layout.keys, **keys})


def with_shards(layout: Layout, shards: int) -> Layout:
    """Begin a new generation of shards, spread over all the machines."""
    others = [node for node in layout.nodes if node.role is not Role.SCORER]
    placer = _placer(layout, others, outgoing(layout))
    placer.add_scorers(within_limit(shards, len({*staying(layout)} - {*layout.lodgers})))
    for shard in range(shards):
        placer.fill_group(Role.SCORER, shard, layout.survives + 1)
    return _next(layout, shard_counts=[*layout.shard_counts, shards], nodes=placer.nodes)


def with_leaver(layout: Layout, name: str, dead: Collection[str] = ()) -> Layout:
    """Begin a removal. The machine's ingest nodes drain, so other machines open their doors."""
    machine = layout.machine(name)
    if name in layout.leavers:
        return layout
    was_staying, layout = (
        machine in staying(layout),
        replace(layout, leaving=[*layout.leavers, name]),
    )
    is_lodging = machine.lodges_with or any(each.lodges_with == name for each in layout.lodgers)
    if is_lodging or (was_staying and len(staying(layout)) < FEWEST_MACHINES):
        raise InputError(f"a cluster needs at least {FEWEST_MACHINES} machines: add one first")
    placer = _placer(layout, layout.nodes, outgoing(layout))
    placer.add_archivers()
    return with_doors(replace(layout, nodes=placer.nodes), dead)


def with_doors(layout: Layout, dead: Collection[str]) -> Layout:
    """Have machines that are alive, and stay, take feeders and operators."""
    placer = _placer(layout, layout.nodes, {*dead, *outgoing(layout)})
    placer.open_doors(layout.survives + 1)
    return _next(layout, nodes=placer.nodes)


def relieved(layout: Layout, name: str, dead: Collection[str] = ()) -> Layout:
    """Leave a leaver with only its copies. Any reception that it has not recorded is given up."""
    layout = with_leaver(layout, name, dead)
    if lost := layout.lost.get(name):
        kept = replace(lost, nodes=[*filter(layout.must_stay, lost.nodes)])
        return layout if kept == lost else _next(layout, lost=layout.lost | {name: kept})
    feeds = max(sum("feed" in node.ports for node in layout.workers(name)), 1)
    return _with_heirs(layout, name, dead, feeds) if layout.workers(name) else layout


def forgotten(layout: Layout, name: str) -> Layout:
    """For a lost leaver that has been dropped, once its disk holds nothing that is still wanted."""
    lost = {other: it for other, it in layout.lost.items() if other != name}
    return _next(layout, lost=lost, leaving=[n for n in layout.leavers if n != name] or None)


def with_loss(layout: Layout, name: str, dead: Collection[str] = (), ailment: str = "") -> Layout:
    """Give a dead machine's work to others, until it returns.

    Its ingest nodes' heirs take no feeders, so their logs go on naming what its disk holds.
    """
    borrowed = {node.name for node in layout.lent_nodes}
    own = [node for node in layout.nodes if node.machine == name and node.name not in borrowed]
    lost = layout.lost | {name: Lost(layout.machine(name), own, ailment)}
    return _with_heirs(replace(layout, lost=lost), name, dead, 0)


def with_return(layout: Layout, name: str, dead: Collection[str] = ()) -> Layout:
    """Give a lost machine its nodes back, and its share of the replicas."""
    lost = dict(layout.lost)
    machine, own = layout.machine(name), {node.name: node for node in lost.pop(name).nodes}
    nodes = [own.pop(node.name, node) for node in layout.nodes]
    nodes += [node for node in own.values() if node.role is not Role.SCORER]  # of former shards
    machines = [*dict.fromkeys([*layout.machines, machine])]
    storing = layout.servers
    layout = replace(layout, machines=machines, nodes=nodes, lost=lost, balancing=True)
    if name not in storing and layout.edition >= FEW_SERVERS_EDITION:
        if name not in choose_servers(staying(layout), storing, dead):  # another took its place
            nodes = [n for n in nodes if (n.role, n.machine) != (Role.STORAGE, name)]
        layout = replace(layout, nodes=nodes)
    return _spread(layout, dead)


def without_machine(layout: Layout, name: str) -> Layout:
    """For a machine with no nodes but storage, whose replicas have all moved."""
    return _next(
        layout,
        machines=[machine for machine in layout.machines if machine.name != name],
        nodes=[node for node in layout.nodes if node.machine != name],
        leaving=[each for each in layout.leavers if each != name or name in layout.lost] or None,
        removed=layout.removed | {name: layout.version + 1},
    )


def _with_heirs(layout: Layout, name: str, dead: Collection[str], most_feeds: int) -> Layout:
    leaving, borrowed = layout.workers(name), {node.name for node in layout.lent_nodes}
    others = [node for node in layout.nodes if node not in leaving]
    alive = {machine.name for machine in staying(layout)} - {name, *dead}
    avoided = dead if len(alive) > layout.survives else ()  # or an heir could have nowhere to go
    placer = _placer(layout, others, {name, *avoided, *outgoing(layout)})
    for node in leaving:
        placer.add_heir(node, layout.machine(name), 0 if node.name in borrowed else most_feeds)
    placer.open_doors(layout.survives + 1)
    ranks = {node.name: rank for rank, node in enumerate(layout.nodes)}
    return _next(layout, nodes=sorted(placer.nodes, key=lambda n: ranks.get(n.name, len(ranks))))


def _spread(layout: Layout, dead: Collection[str]) -> Layout:
    """The next version, with its jobs spread over the data centres that there now are."""
    placer = _placer(layout, layout.nodes, outgoing(layout))
    placer.open_doors(layout.survives + 1)
    placer.spread_groups(dead)
    return _next(layout, nodes=placer.nodes)


def _placer(layout: Layout, nodes: Sequence[NodeSpec], barred: Collection[str]) -> Placer:
    return Placer(layout.known_machines, nodes, {*barred, *layout.lost}, layout.lent_nodes)


def _next(layout: Layout, **changed: Any) -> Layout:
    return replace(layout, version=layout.version + 1, **changed)

"""Decides how many nodes a network of receivers needs, and which machine runs each."""

import math
import secrets
from collections import Counter
from collections.abc import Sequence
from typing import Final

from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.errors import InputError
from skywatch.base.spreading import majority
from skywatch.cluster.config import Layout, Machine, Role, in_turn
from skywatch.cluster.planning.placer import Placer
from skywatch.cluster.planning.ports import BLOCK, LODGERS_PORTS
from skywatch.cluster.planning.storing import FEWEST_MACHINES, choose_servers, replicas_on

RECEIVERS_PER_FIRST_NODE: Final = 1400
"""The first three of a kind come this soon, so that a machine's death disturbs a third."""
RECEIVERS_PER_NEXT_NODE: Final = 2100
"""Until every machine has one ingest node and one shard."""
MOST_RECEIVERS_PER_NODE: Final = 5000
"""Then every machine gets another. Each log sends each shard messages, so few is best."""
MOST_PER_MACHINE: Final = 3
USUAL_SHARDS_PER_MACHINE: Final = 2
"""At most. Every scorer follows every log and the whole model, however few its aircraft."""
MOST_SHARDS_PER_MACHINE: Final = 8
"""That may be asked for. Each takes two processes and its own logs, even when idle."""

RECEIVERS_PER_REGION: Final = 16_000
"""That one calibrator looks after."""


def plan(machines: Sequence[Machine], receivers: int, shards: int | None = None) -> Layout:
    """Lay out a new cluster. Every job has a node left after as many failures as storage."""
    count = len(_with_storage(machines).hosts)
    ingests = max(needed := _needed(receivers, count), min(count, 2))
    shards = shards or min(needed, USUAL_SHARDS_PER_MACHINE * count)
    return _lay_out(machines, ingests, ingests, [within_limit(shards, len(machines))], receivers)


def plan_successor(old: Layout, machines: Sequence[Machine]) -> Layout:
    """Lay out a new cluster that can carry on with the logs of an old one."""
    ingests = old.with_role(Role.INGEST)
    each = max(Counter(node.machine for node in ingests if node.ports).values())
    new = _lay_out(machines, len(ingests), each * len(machines), old.shard_counts, 0)
    return replace(new, scrape_digest=old.scrape_digest)


def _lay_out(
    machines: Sequence[Machine],
    ingests: int,
    most_feeds: int,
    shard_counts: list[int],
    receivers: int,
) -> Layout:
    count = len(machines)
    if 1 < count < FEWEST_MACHINES:
        raise InputError(
            f"{count} machines would survive no more than one does: give one, or at least "
            f"{FEWEST_MACHINES}"
        )
    if count == 1:
        machines = [*machines, *_lodgers_of(machines[0])]
    placer, replicas = _with_storage(machines), replicas_on(len(choose_servers(machines)))
    forwards = placer.hosts
    backwards = [each.name for each in in_turn(machines[::-1]) if each.name in forwards]
    for index in range(ingests):
        placer.add_next(Role.INGEST, forwards[index % len(forwards)], listens=index < most_feeds)
    for machine in backwards[:ingests]:
        placer.add_next(Role.GATEWAY, machine)
    placer.open_doors(majority(replicas))
    placer.add_scorers(shard_counts[-1])
    fill_groups(placer, shard_counts[-1], replicas, receivers)
    placer.add_archivers()
    return Layout(
        secrets.token_hex(8),
        1,
        shard_counts,
        list(machines),
        placer.nodes,
        edition=edition.SUPPORTED[-1],
        replicas=replicas,
    )


def _with_storage(machines: Sequence[Machine]) -> Placer:
    placer, servers = Placer(machines, []), choose_servers(machines)
    for machine in machines:
        placer.add_next(Role.KEEPER, machine.name)
        if machine.name in servers:
            placer.add_server(machine.name)
    return placer


def _lodgers_of(host: Machine) -> list[Machine]:
    return [
        replace(host, name=f"{host.name}-copy{number}", port=host.port + at, lodges_with=host.name)
        for number, at in enumerate(LODGERS_PORTS, 2)
    ]


def fill_groups(placer: Placer, shards: int, replicas: int, receivers: int = 0) -> None:
    """Give each duty as many nodes as it takes to have one left whenever storage has a majority.

    A large network has more calibrators and learners, which share its regions.
    """
    size, regions = majority(replicas), math.ceil(receivers / RECEIVERS_PER_REGION)
    placer.fill_group(Role.CALIBRATOR, 0, max(size, regions + 1 if regions > 1 else 1))
    placer.fill_group(Role.DISPATCHER, 0, size)
    placer.fill_group(Role.LEARNER, 0, max(size, math.ceil(regions / 2)))
    for shard in range(shards):  # last, since a reserve does no work to make room for
        placer.fill_group(Role.SCORER, shard, size)


def check_machines(machines: Sequence[Machine]) -> None:
    """Refuse machines that would run under one name, compete for ports, or lack a data centre."""
    require_all_located_or_none(machines)
    for index, one in enumerate(machines):
        for other in machines[:index]:
            if one.name == other.name:
                raise InputError(f"two machines are named {one.name}")
            is_lodger = one.lodges_with or other.lodges_with
            if one.host == other.host and abs(one.port - other.port) < BLOCK and not is_lodger:
                raise InputError(
                    f"{other.name} and {one.name} share a host, so their ports must be "
                    f"at least {BLOCK} apart"
                )


def require_all_located_or_none(machines: Sequence[Machine]) -> None:
    unplaced = [machine.name for machine in machines if not machine.datacenter]
    if 0 < len(unplaced) < len(machines):
        raise InputError(
            f"{', '.join(unplaced)} would have no data centre, though others have. Give every "
            "machine one, with @DATACENTER or, for those that run, `machines locate`"
        )


def within_limit(shards: int, machines: int) -> int:
    if shards > MOST_SHARDS_PER_MACHINE * machines:
        raise InputError(
            f"{shards} shards are too many: {machines} machines take at most "
            f"{MOST_SHARDS_PER_MACHINE * machines}"
        )
    return shards


def _needed(receivers: int, machines: int) -> int:
    """How many ingest nodes, or shards. If over one a machine, every machine has as many."""
    first = min(math.ceil(receivers / RECEIVERS_PER_FIRST_NODE), FEWEST_MACHINES)
    if (few := max(math.ceil(receivers / RECEIVERS_PER_NEXT_NODE), first, 1)) <= machines:
        return few
    return machines * min(
        math.ceil(receivers / MOST_RECEIVERS_PER_NODE / machines), MOST_PER_MACHINE
    )

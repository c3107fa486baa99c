"""How many more machines may fail before verdicts or alerts stop, and which may be restarted."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from skywatch.cluster.config import Layout, NodeSpec, Role
from skywatch.cluster.health import STARTING, NodeStatus
from skywatch.storage.log.jetstream.groups import Quorum


class Margin(NamedTuple):
    may_fail: int  # machines, whichever they are. It is -1 if something is lacking already.
    safe_to_restart: list[str]  # any one of these machines, but no two at once


def margin(layout: Layout, nodes: Sequence[NodeStatus], lanes: Iterable[Quorum]) -> Margin:
    quorums = {*lanes, *_of_jobs(layout, nodes)}
    needed = {machine for quorum in quorums if quorum.slack <= 0 for machine in quorum.machines}
    may_fail = max(min(quorum.slack for quorum in quorums), -1)
    if hosts := {lodger.lodges_with for lodger in layout.lodgers if lodger.lodges_with}:
        may_fail, needed = min(may_fail, 0), needed | hosts
    return Margin(may_fail, [name for name in layout.places if name not in needed])


def _of_jobs(layout: Layout, nodes: Sequence[NodeStatus]) -> Iterator[Quorum]:
    """Each shard, the alerts, feeders and operators need one node that works, or could at once."""
    able = {(node.name, node.machine) for node in nodes if _is_able(node)}
    jobs: list[list[NodeSpec]] = [
        *(layout.group(Role.SCORER, shard) for shard in range(layout.shards)),
        layout.group(Role.DISPATCHER),
        *([node for node in layout.nodes if port in node.ports] for port in ("feed", "api")),
    ]
    for job in jobs:
        yield Quorum(frozenset(n.machine for n in job if (n.name, n.machine) in able), 1)


def _is_able(node: NodeStatus) -> bool:
    """A node at work may have problems that are another's, such as a log that it passes over."""
    is_at_work = node.is_running and node.registry_version and STARTING not in node.problems
    return bool(is_at_work and not (node.facts.get("duty") == "standby" and node.problems))

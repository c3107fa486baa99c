"""Asks for the cluster's status again and again, and notes each problem with its machine."""

import re
import time
from collections.abc import Iterator
from typing import Final

import msgspec
import pyarrow as pa

from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import Config, Layout, Role
from skywatch.cluster.health import ClusterStatus
from skywatch.cluster.supervision.control import ask
from skywatch.testbed.bench.plan import Plan

ASKED: Final = "asked"
"""In the `role` column of a row that each answer leaves, with or without problems."""
MACHINE: Final = "machine"
"""There too, for a problem of a whole machine or cluster."""

_EVERY_S: Final = 5.0
_BEFORE_THE_LOAD_S: Final = 1.0
_PATIENCE_S: Final = 30.0
_PROBLEMS = pa.schema(
    {"time": pa.float64(), **dict.fromkeys(("machine", "role", "problem"), pa.string())}
)


def run_watcher(plan: Plan, config: Config) -> None:
    """Begins at once, so it can time the cluster's start too."""
    rows: list[tuple[float, str, str, str]] = []
    while (asked := time.time()) <= plan.end:
        try:
            answer = ask(config, "GET", "/cluster", _PATIENCE_S)
            problems = msgspec.json.decode(answer, type=ClusterStatus).problems
        except SkywatchError:
            problems = [f"{machine.name}: unknown" for machine in config.layout.machines]
        rows += [(asked, *row) for row in [("", ASKED, ""), *placed(problems, config.layout)]]
        rest_s = _EVERY_S if asked > plan.start else _BEFORE_THE_LOAD_S
        time.sleep(max(asked + rest_s - time.time(), 0.0))
    plan.write("problems", 0, pa.table([*zip(*rows, strict=True)], schema=_PROBLEMS))
    layout = config.layout
    victims = plan.fault.victims(layout) if plan.fault else []
    plan.write("layout", 0, pa.table({"shards": [layout.shards], "victims": [" ".join(victims)]}))


def placed(problems: list[str], layout: Layout) -> Iterator[tuple[str, str, str]]:
    """Each with the machine and the role that it is about. The machine may be empty."""
    nodes = {node.name: (node.machine, node.role.value) for node in layout.nodes}
    nodes |= {machine.name: (machine.name, MACHINE) for machine in layout.machines}
    for problem in problems:
        subject, _, rest = problem.partition(": ")
        if subject in nodes:
            yield *nodes[subject], rest
        elif server := re.match(r"(?:storage|the replica) on ([^\s:]+)", problem):
            yield server[1], Role.STORAGE.value, problem
        else:
            yield "", MACHINE, problem

"""Notes the processor time and memory of every process of one folder's nodes."""

import contextlib
import time
from typing import Final

import psutil
import pyarrow as pa

from skywatch.cluster.config import Config
from skywatch.cluster.supervision.control import read_status
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.bench.plan import Plan

EVERY_S: Final = 5.0

_USAGE = pa.schema(
    {
        **dict.fromkeys(("node", "role"), pa.string()),
        **dict.fromkeys(("time", "cpu_s", "memory_bytes"), pa.float64()),
    }
)


def run_meter(plan: Plan, config: Config) -> None:
    """`cpu_s` is what was used since the reading before. Shared pages count once."""
    before: dict[int, float] = {}
    with table_writer(plan.path("usage", config.own_machine.name), _USAGE) as write:
        for reading in range(int(plan.scenario.duration_s / EVERY_S) + 1):
            at = plan.start + reading * EVERY_S
            time.sleep(max(at - time.time(), 0.0))
            rows = []
            for pid, (node, role) in _processes(config).items():
                with contextlib.suppress(psutil.Error):
                    process = psutil.Process(pid)
                    cpu_s, memory = sum(process.cpu_times()[:2]), process.memory_full_info().pss
                    rows.append((node, role, at, cpu_s - before.get(pid, 0.0), memory))
                    before[pid] = cpu_s
            write(
                pa.Table.from_pylist(
                    [dict(zip(_USAGE.names, r, strict=True)) for r in rows], _USAGE
                )
            )


def _processes(config: Config) -> dict[int, tuple[str, str]]:
    local = {node.name for node in config.local_nodes}
    nodes = read_status(config).nodes
    found = {node.pid: (node.name, node.role) for node in nodes if node.pid and node.name in local}
    for pid in list(found)[:1]:
        with contextlib.suppress(psutil.Error):
            found[psutil.Process(pid).ppid()] = (
                f"supervisor-{config.own_machine.name}",
                "supervisor",
            )
    return found

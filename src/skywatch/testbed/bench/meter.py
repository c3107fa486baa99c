"""Notes the time, memory and bytes of every process of one folder's nodes, and of their machine."""

import contextlib
import time
from collections.abc import Iterator
from typing import Final

import numpy as np
import psutil
import pyarrow as pa

from skywatch.cluster.config import Config
from skywatch.cluster.health import WATCHER
from skywatch.cluster.supervision.control import recorded_pids
from skywatch.testbed.bench.counts import Counts
from skywatch.testbed.bench.crossings import Crossings
from skywatch.testbed.bench.plan import Plan
from skywatch.testbed.bench.times import MachineTimes, ProcessTimes, machine_times, process_times

EVERY_S: Final = 5.0
PERIOD_S: Final = 10.0

_EVERY_ROW = {"machine": pa.string(), "time": pa.float64()}
_COLUMNS = {
    "usage": {
        **dict.fromkeys(("node", "role"), pa.string()),
        **dict.fromkeys(("memory_bytes", *ProcessTimes._fields), pa.float64()),
    },
    "machines": dict.fromkeys(MachineTimes._fields, pa.float64()),
    "counts": {"name": pa.string(), "grown": pa.float64()},
    "crossings": {"path": pa.string(), "role": pa.string(), "bytes": pa.int64()},
}

_Row = tuple[object, ...]


class _Meter:
    """Each row has what was used since the reading before. Shared pages count once."""

    def __init__(self, config: Config) -> None:
        self._config, self._counts, self._crossings = config, Counts(config), Crossings(config)
        self._cores = psutil.Process(recorded_pids(config.folder)["supervisor"]).cpu_affinity()
        self._machine = machine_times(self._cores)
        self._processes: dict[int, ProcessTimes] = {}

    def read(self, *, ends_period: bool) -> Iterator[tuple[str, _Row]]:
        """Each row with the name of its table."""
        processes = _processes(self._config)
        before, self._machine = self._machine, machine_times(self._cores)
        yield "machines", tuple(np.subtract(self._machine, before))
        for pid, names in processes.items():
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                times, memory = process_times(process), process.memory_full_info().pss
                used = np.subtract(times, self._processes.get(pid, ProcessTimes()))
                self._processes[pid] = times
                yield "usage", (*names, memory, *used.clip(min=0))  # a thread may have ended
        if ends_period and self._config.layout.datacenters:
            nodes = {pid: node for pid, (node, _) in processes.items()}
            for (*path, role), count in self._crossings.since_last(nodes).items():
                yield "crossings", (" to ".join(path), role, count)
        if ends_period:
            roles = {pid: role for pid, (_, role) in processes.items()}
            yield from (("counts", row) for row in self._counts.since_last(roles).items())


def run_meter(plan: Plan, config: Config) -> None:
    machine, meter = config.own_machine.name, _Meter(config)
    tables: dict[str, list[_Row]] = {}
    for reading in range(int(plan.scenario.duration_s / EVERY_S) + 1):
        if (at := plan.start + reading * EVERY_S) > plan.end:
            break
        time.sleep(max(at - time.time(), 0.0))
        for table, row in meter.read(ends_period=reading * EVERY_S % PERIOD_S == 0):
            tables.setdefault(table, []).append((machine, at, *row))
    for table, rows in tables.items():
        schema = pa.schema(_EVERY_ROW | _COLUMNS[table])
        plan.write(table, machine, pa.table([*zip(*rows, strict=True)], schema=schema))
    if plan.fault:
        victims = plan.fault.victims(config.layout)
        bits = sum(1 << i for i, each in enumerate(config.layout.machines) if each.name in victims)
        plan.write("victims", machine, pa.table({"machines": pa.array([bits], pa.uint64())}))


def _processes(config: Config) -> dict[int, tuple[str, str]]:
    nodes = {node.name: (node.name, node.role.value) for node in config.local_nodes}
    supervisor = f"supervisor-{config.own_machine.name}", "supervisor"
    found = {pid: nodes.get(name, supervisor) for name, pid in recorded_pids(config.folder).items()}
    for pid, (name, role) in [*found.items()]:
        with contextlib.suppress(psutil.Error):
            for child in psutil.Process(pid).children() if role == "dispatcher" else ():
                found[child.pid] = f"{name}-{WATCHER}", WATCHER
    return found

"""Notes the processor time, memory and bytes of every process of one folder's nodes."""

import contextlib
import re
import socket
import time
from collections import Counter
from typing import Final

import psutil
import pyarrow as pa
from prometheus_client.parser import text_string_to_metric_families

from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import Config
from skywatch.cluster.supervision.control import ask, recorded_pids
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.bench.crossings import Crossings
from skywatch.testbed.bench.plan import Plan

EVERY_S: Final = 5.0
PERIOD_S: Final = 10.0
SENT: Final = "sent"
WRITTEN: Final = "written"

_NUMBERING = re.compile(r"[-._]?\d\w*|-[a-z]$")  # of nodes and logs, whose like are added up
_BYTES = pa.schema({"name": pa.string(), "per_s": pa.float64()})
_SLOW = "skywatch_slow_verdict_seconds_bucket"
_OVER_DEADLINE = {"+Inf": 1, "5.0": -1}  # by the bucket's bound
_SLOW_VERDICTS = pa.schema({"stage": pa.string(), "count": pa.int64()})
_CROSSINGS = pa.schema(
    {"time": pa.float64(), "path": pa.string(), "role": pa.string(), "bytes": pa.int64()}
)
_USAGE = pa.schema(
    {
        **dict.fromkeys(("node", "role"), pa.string()),
        **dict.fromkeys(("time", "cpu_s", "memory_bytes"), pa.float64()),
    }
)


def run_meter(plan: Plan, config: Config) -> None:
    """`cpu_s` is what was used since the reading before. Shared pages count once."""
    before: dict[int, float] = {}
    first: tuple[float, Counter[str]] | None = None
    machine, crossings, crossed = config.own_machine.name, Crossings(config), []
    with table_writer(plan.path("usage", machine), _USAGE) as write:
        for reading in range(int(plan.scenario.duration_s / EVERY_S) + 1):
            if (at := plan.start + reading * EVERY_S) > plan.end:
                break
            time.sleep(max(at - time.time(), 0.0))
            if first is None and at >= plan.measured_from:
                first = time.time(), _counts_so_far(config)
            if config.layout.datacenters and reading * EVERY_S % PERIOD_S == 0:
                nodes = {pid: node for pid, (node, _) in _processes(config).items()}
                crossed += [
                    {"time": at, "path": " to ".join(path), "role": role, "bytes": count}
                    for (*path, role), count in crossings.since_last(nodes).items()
                ]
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
    began, counts = first or (plan.start, Counter())
    grown, span_s = _counts_so_far(config) - counts, time.time() - began
    slow = {name: grown.pop(name) for name in list(grown) if name.startswith(_SLOW)}
    stages = [name.removeprefix(_SLOW) for name in slow]
    plan.write("slow", machine, pa.table([stages, list(slow.values())], schema=_SLOW_VERDICTS))
    rates = [count / span_s for count in grown.values()]
    plan.write("bytes", machine, pa.table([list(grown), rates], schema=_BYTES))
    if crossed:
        plan.write("crossings", machine, pa.Table.from_pylist(crossed, _CROSSINGS))
    if plan.fault:
        victims = plan.fault.victims(config.layout)
        bits = sum(1 << i for i, each in enumerate(config.layout.machines) if each.name in victims)
        plan.write("victims", machine, pa.table({"machines": pa.array([bits], pa.uint64())}))


def _counts_so_far(config: Config) -> Counter[str]:
    """Written to disk, sent from the machine's own address, and each metric that counts bytes.

    With them are the verdicts that spent over 5 s in each stage.
    A node that restarts counts from zero again, so these mean little in a run with a failure.
    """
    counts: Counter[str] = Counter()
    for pid, (_, role) in _processes(config).items():
        with contextlib.suppress(psutil.Error):
            written = psutil.Process(pid).io_counters().write_bytes
            counts.update({WRITTEN: written, f"{WRITTEN} by {role}": written})
    address, sent = (
        socket.gethostbyname(config.own_machine.host),
        psutil.net_io_counters(pernic=True),
    )
    for interface, addresses in psutil.net_if_addrs().items():
        if any(each.address == address for each in addresses):
            counts[SENT] += sent[interface].bytes_sent
    page = ""
    with contextlib.suppress(SkywatchError):  # a run that ends in collapse needs its report too
        page = ask(config, "GET", "/metrics", 10 * EVERY_S).decode()
    for family in text_string_to_metric_families(page):
        for sample in family.samples:
            if sample.name.endswith("bytes_total"):
                labels = (_NUMBERING.sub("", value) for value in sample.labels.values())
                name = sample.name.removeprefix("skywatch_").removesuffix("_bytes_total")
                counts[" ".join([name, *labels])] += int(sample.value)
            elif sample.name == _SLOW:
                sign = _OVER_DEADLINE.get(sample.labels["le"], 0)
                counts[_SLOW + sample.labels["stage"]] += sign * int(sample.value)
    return counts


def _processes(config: Config) -> dict[int, tuple[str, str]]:
    """Asking for the cluster's status would add to the cost that is being measured."""
    nodes = {node.name: (node.name, node.role.value) for node in config.local_nodes}
    supervisor = f"supervisor-{config.own_machine.name}", "supervisor"
    return {pid: nodes.get(name, supervisor) for name, pid in recorded_pids(config.folder).items()}

"""Follows one machine's counters: its nodes' metrics, and the bytes that they write and send."""

import asyncio
import contextlib
import re
import socket
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Final

import psutil
from prometheus_client.parser import text_string_to_metric_families

from skywatch.cluster.config import Config
from skywatch.cluster.supervision.peers import ask_node

SENT: Final = "sent"
WRITTEN: Final = "written"

_NUMBERING = re.compile(r"[-._]?\d\w*|-[a-z]$")  # of nodes and logs, whose like are added up
_COUNTERS = "_total", "_sum", "_count", "_bucket"


class Counts:
    """A name is a metric's, with its labels' values after it. Those of bytes are `SENT`, `WRITTEN`
    and its parts, and the ones that begin with `bytes`."""

    def __init__(self, config: Config) -> None:
        self._config = config
        self._before: dict[tuple[object, ...], float] = {}

    def since_last(self, roles: Mapping[int, str]) -> dict[str, float]:
        """`roles` is by process. What a frozen node counts is added once it answers."""
        grown = defaultdict[str, float](float)
        for source, name, value in (*self._of_linux(roles), *asyncio.run(self._of_nodes())):
            before = self._before.get((source, name), 0.0)
            grown[name] += value - before if value >= before else value  # it has restarted
            self._before[source, name] = value
        return {name: growth for name, growth in grown.items() if growth}

    def _of_linux(self, roles: Mapping[int, str]) -> Iterator[tuple[object, str, float]]:
        for pid, role in roles.items():
            with contextlib.suppress(psutil.Error):
                written = psutil.Process(pid).io_counters().write_bytes
                yield from ((pid, name, written) for name in (WRITTEN, f"{WRITTEN} by {role}"))
        address = socket.gethostbyname(self._config.own_machine.host)
        sent = psutil.net_io_counters(pernic=True)
        for interface, addresses in psutil.net_if_addrs().items():
            if any(each.address == address for each in addresses):
                yield interface, SENT, sent[interface].bytes_sent

    async def _of_nodes(self) -> list[tuple[object, str, float]]:
        nodes = self._config.local_nodes
        pages = await asyncio.gather(*(ask_node(self._config, node, "metrics") for node in nodes))
        return [
            ((node.name, *sample.labels.values()), _name(sample.name, sample.labels), sample.value)
            for node, page in zip(nodes, pages, strict=True)
            for family in text_string_to_metric_families(page.decode())
            for sample in family.samples
            if sample.name.startswith("skywatch_") and sample.name.endswith(_COUNTERS)
        ]


def _name(metric: str, labels: Mapping[str, str]) -> str:
    values = [
        value if label in ("le", "within") else _NUMBERING.sub("", value)
        for label, value in sorted(labels.items())
    ]
    metric = metric.removeprefix("skywatch_").removesuffix("_total")
    if metric.endswith("_bytes"):
        metric = f"bytes {metric.removesuffix('_bytes')}"
    return " ".join([metric, *values])

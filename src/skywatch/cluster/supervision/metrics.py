"""One Prometheus page for a machine: its own figures, and its nodes' with a `node` label."""

import asyncio
from collections.abc import Iterable, Iterator

from prometheus_client import Metric, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.registry import Collector

from skywatch.cluster.health import MachineStatus, Summary
from skywatch.cluster.supervision.peers import ask_node
from skywatch.cluster.supervision.survey import Survey


class _Page(Collector):
    def __init__(self, families: Iterable[Metric]) -> None:
        self._families = {family.name: family for family in families}

    def add(self, node: str, text: str) -> None:
        for family in text_string_to_metric_families(text):
            empty = Metric(family.name, family.documentation, family.type)
            self._families.setdefault(family.name, empty).samples += [
                sample._replace(labels=sample.labels | {"node": node}) for sample in family.samples
            ]

    def collect(self) -> Iterable[Metric]:
        return self._families.values()


async def metrics_page(survey: Survey) -> bytes:
    config = survey.supervisor.config
    cluster, machine, texts = await asyncio.gather(
        survey.shared_summary(),
        survey.machine(),
        asyncio.gather(*(ask_node(config, node, "metrics") for node in config.local_nodes)),
    )
    page = _Page(_own_figures(survey, cluster, machine))
    for node, text in zip(config.local_nodes, texts, strict=True):
        page.add(node.name, text.decode())
    return generate_latest(page)


def _own_figures(survey: Survey, cluster: Summary, machine: MachineStatus) -> Iterator[Metric]:
    for name, meaning, value in (
        ("ready", "1 if the cluster could take another failure at full speed", cluster.ready),
        ("alarms", "Alarms in the whole cluster", cluster.alarms),
        ("machines_that_may_fail", "Before verdicts or alerts stop", cluster.may_fail),
        ("clock_skew_seconds", "The wall clock's lead over cluster time", machine.clock_skew_s),
        ("disk_free_bytes", "Free space on the data disk", machine.disk_free_bytes),
        ("disk_days_until_full", "At the recent rate of filling", machine.days_until_full),
    ):
        if value is not None:
            yield GaugeMetricFamily(f"skywatch_{name}", meaning, value)
    healthy = GaugeMetricFamily("skywatch_node_healthy", "1 if it has no problem", labels=["node"])
    for node in machine.nodes:
        if node.name in survey.supervisor.children:
            healthy.add_metric([node.name], not node.problems)
    starts = CounterMetricFamily("skywatch_node_starts", "Processes started", labels=["node"])
    for child in survey.supervisor.children.values():
        starts.add_metric([child.name], child.starts)
    labels = ["machine", "datacenter"]
    up = GaugeMetricFamily("skywatch_machine_up", "1 if it runs and is in reach", labels=labels)
    meaning = "1 if verdicts and alerts would go on without it"
    safe = GaugeMetricFamily("skywatch_safe_to_restart", meaning, labels=labels)
    for each in survey.supervisor.config.layout.machines:
        names = [each.name, each.datacenter or ""]
        up.add_metric(names, each.name not in cluster.silent)
        if cluster.may_fail is not None:
            safe.add_metric(names, each.name in cluster.safe_to_restart)
    yield from (healthy, starts, up, safe)

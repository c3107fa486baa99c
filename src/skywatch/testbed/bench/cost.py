"""What the cluster used during the measured part of a run: cores, memory and bytes."""

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.bench.counts import SENT, WRITTEN
from skywatch.testbed.bench.meter import EVERY_S, PERIOD_S
from skywatch.testbed.bench.plan import Plan
from skywatch.testbed.bench.spreads import Figures
from skywatch.testbed.bench.waits import Columns

_BUSIEST = 6


def cost(plan: Plan, usage: Columns) -> Figures:
    rows = usage["time"] >= plan.measured_from + EVERY_S
    times, readings = np.unique(usage["time"][rows], return_inverse=True)
    cores = usage["cpu_s"] * rows / max(len(times) * EVERY_S, 1.0)

    gib = usage["memory_bytes"] * (usage["time"] == usage["time"].max()) / 2**30
    roles = np.unique(usage["role"])

    def by(column: str, among: Array) -> Figures:
        names = np.unique(usage[column][among])
        return {name: round(float(cores[usage[column] == name].sum()), 2) for name in names}

    memory = np.bincount(readings, usage["memory_bytes"][rows]).max(initial=0)
    return {
        "cores": round(float(cores.sum()), 2),
        "memory_gib": round(float(memory) / 2**30, 2),
        "gib_by_role": {role: round(float(gib[usage["role"] == role].sum()), 2) for role in roles},
        "cores_by_role": by("role", rows),
        "busiest_nodes": dict(sorted(by("node", rows).items(), key=lambda n: -n[1])[:_BUSIEST]),
    }


def between_datacenters(plan: Plan) -> Figures:
    """Gbit/s each way between each pair."""
    links = _links(plan)
    return {
        path: {"mean": round(float(np.mean([*rates.values()])), 3), "most": max(rates.values())}
        for path, rates in links.items()
    }


def crossings_by_role(plan: Plan) -> Figures:
    """Gbit/s on all links together. Storage's are its routes, which carry Raft and the bus."""
    crossed = plan.read("crossings")
    gbit = crossed["bytes"] * 8e-9 * (crossed["time"] > plan.measured_from)
    span_s = plan.end - plan.measured_from
    return {
        role: round(float(gbit[crossed["role"] == role].sum() / span_s), 3)
        for role in np.unique(crossed["role"])
    }


def busiest_link(plan: Plan) -> dict[float, float]:
    """Gbit/s one way, by the time of the reading."""
    links = [*_links(plan).values()] if plan.has("crossings") else []
    return {at: max(rates[at] for rates in links) for at in (links[0] if links else ())}


def _links(plan: Plan) -> dict[str, dict[float, float]]:
    crossed = plan.read("crossings")
    readings = np.arange(0, plan.end - plan.start + 1, PERIOD_S) + plan.start
    times = readings[readings >= plan.measured_from + PERIOD_S].tolist()
    gbit_s = crossed["bytes"] * 8e-9 / PERIOD_S
    return {
        path: {
            at: round(float(gbit_s[(crossed["path"] == path) & (crossed["time"] == at)].sum()), 3)
            for at in times
        }
        for path in np.unique(crossed["path"])
        if times
    }


def traffic(plan: Plan, receptions_per_s: float) -> Figures:
    """Each of the meter's counts of bytes, over all machines, for each reception."""
    counts = plan.read("counts")
    measured = counts["time"] > plan.measured_from
    receptions = max(receptions_per_s * (plan.end - plan.measured_from), 1)
    machines = np.unique(counts["machine"], return_inverse=True)[1]
    figures = {}
    for name in np.unique(counts["name"]):
        if not name.startswith(("bytes ", SENT, WRITTEN)):
            continue
        by_machine = np.bincount(machines, counts["grown"] * (measured & (counts["name"] == name)))
        if (each := by_machine.sum() / receptions) >= 0.05:
            figures[name.removeprefix("bytes ")] = round(float(each), 1)
            if name in (SENT, WRITTEN):
                figures[f"{name}, busiest machine over mean"] = round(
                    float(by_machine.max() / by_machine.mean()), 2
                )
    return figures

"""Where the machines' and the roles' time went, during one span of a run."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.bench.meter import EVERY_S
from skywatch.testbed.bench.plan import Span
from skywatch.testbed.bench.spreads import Figures
from skywatch.testbed.bench.times import MachineTimes
from skywatch.testbed.bench.waits import Columns

_STARVED: Final = 0.2  # of a machine's time, taken by its host
_FULL: Final = 0.8  # of a core, taken by one thread


def by_machine(machines: Columns, span: Span) -> dict[str, Figures]:
    """Shares of the cores that the cluster may use there, whoever used them."""
    found = {}
    for name in np.unique(machines["machine"][during := _during(machines, span)]):
        rows = during & (machines["machine"] == name)
        spent = {field: float(machines[field][rows].sum()) for field in MachineTimes._fields}
        whole = max(sum(spent.values()), 1e-9)
        found[name] = {key.removesuffix("_s"): round(s / whole, 3) for key, s in spent.items()}
    return found


def by_role(usage: Columns, span: Span) -> dict[str, Figures]:
    """In cores, summed over the role's nodes. The rest of the time they were asleep."""
    during = _during(usage, span)
    span_s = max(len(np.unique(usage["time"][during])), 1) * EVERY_S
    found = {}
    for role in np.unique(usage["role"][during]):
        rows = during & (usage["role"] == role)
        nodes = np.unique(usage["node"][rows], return_inverse=True)[1]
        sums = {
            "cores": usage["cpu_s"][rows].sum(),
            "in_kernel": usage["kernel_s"][rows].sum(),
            "queued_for_a_core": usage["queued_s"][rows].sum(),
            "busiest_main_thread": np.bincount(nodes, usage["main_thread_s"][rows]).max(),
        }
        found[role] = {
            "nodes": int(nodes.max()) + 1,
            **{key: round(float(s / span_s), 2) for key, s in sums.items()},
            "gib": round(float(usage["memory_bytes"][rows].sum() * EVERY_S / span_s / 2**30), 1),
        }
    return found


def why_slow(machine: str, role: str, machines: Columns, usage: Columns, span: Span) -> Figures:
    """The likeliest cause, with the figures that it rests on. A meter may cover many machines."""
    own = {name: column[usage["machine"] == machine] for name, column in usage.items()}
    roles = by_role(own, span)
    threads = [each["busiest_main_thread"] for each in roles.values()]
    thread = roles[role]["busiest_main_thread"] if role in roles else max(threads, default=None)
    if thread is None or (shares := by_machine(machines, span).get(machine)) is None:
        return {}
    cause = "more work" if thread >= _FULL else "waiting for others"
    return {
        "cause": "a slower machine" if shares["stolen"] >= _STARVED else cause,
        "stolen": shares["stolen"],
        "idle": shares["idle"],
        "main_thread": thread,
    }


def _during(readings: Columns, span: Span) -> Array:
    return np.asarray((readings["time"] > span.began) & (readings["time"] <= span.ended))

import time

import pytest

from skywatch.cluster import membership
from skywatch.cluster.config import Machine
from skywatch.cluster.planning import plan
from skywatch.cluster.registry import Change, Registry


def test_a_removed_machines_name_is_waited_for_aloud(monkeypatch):
    machines = [Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in range(1, 5)]
    registry, said, waits = Registry(), [], []
    registry.apply(Change(layout=plan.plan(machines, 10)))
    registry.apply(membership._dropping(registry, "m4"))
    monkeypatch.setattr(time, "sleep", waits.append)
    for name in ("m4", "m5"):
        membership.wait_for_name(registry, name, said.append)
    assert waits == [pytest.approx(membership.NAME_BARRED_S, abs=60)]
    assert len(said) == 1 and "the name m4" in said[0]

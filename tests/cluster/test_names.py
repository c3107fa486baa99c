import time

from click.testing import CliRunner

from skywatch.cli import machines
from skywatch.cluster import membership
from skywatch.cluster.config import Machine
from skywatch.cluster.planning import folders, plan
from skywatch.cluster.registry import Change, Registry


def test_add_waits_aloud_for_a_removed_machines_name_and_for_no_other(tmp_path, monkeypatch):
    layout = plan.plan([Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in range(1, 5)], 10)
    first, *_ = folders.spread_folders(tmp_path, layout, Change(layout=layout))
    registry, waits = Registry(), []
    registry.apply(Change(layout=layout))
    registry.apply(membership._dropping(registry, "m4"))

    def commit(_config, propose):
        registry.apply(propose(registry))
        return registry

    def add(machine):
        words = ["add", machine, "--dir", str(first.folder), "--out", str(tmp_path / machine)]
        done = CliRunner().invoke(machines.command, words, catch_exceptions=False)
        assert done.exit_code == 0, done.output
        return done.stderr

    def names():
        return [each.name for each in registry.layout.machines]

    monkeypatch.setattr(machines, "commit", commit)
    monkeypatch.setattr(machines, "current_registry", lambda _config: registry)
    monkeypatch.setattr(time, "sleep", lambda seconds: waits.append((seconds, names())))
    assert not add("m5=10.0.0.5") and not waits
    assert "until storage takes the name m4 again" in add("m4=10.0.0.6")
    ((seconds, meanwhile),) = waits
    assert 120 < seconds <= membership.NAME_BARRED_S and "m4" not in meanwhile and "m4" in names()

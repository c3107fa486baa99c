from contextlib import nullcontext
from types import SimpleNamespace

import psutil
import pytest
from click.testing import CliRunner

from skywatch.base.errors import InputError
from skywatch.cli import serve
from skywatch.cluster.config import Machine
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.planning.folders import spread_folders
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.supervision import file_systems
from skywatch.cluster.supervision.file_systems import require_safe_file_system, risk_to
from skywatch.cluster.supervision.survey import alarms_of


@pytest.fixture
def check(tmp_path, monkeypatch):
    """Of a data folder that is a link into a mount of that kind, which hides one of ext4."""
    (mount := tmp_path / "disk").mkdir()
    (tmp_path / "data").symlink_to(mount / "skywatch")

    def check(kind, server="2.15.1", how=risk_to):
        mounts = [("/", "ext4"), (mount, "ext4"), (mount, kind), (tmp_path / "dis", "nfs")]
        listed = [SimpleNamespace(mountpoint=str(at), fstype=its) for at, its in mounts]
        monkeypatch.setattr(psutil, "disk_partitions", lambda **_: listed)
        return how(tmp_path / "data", server)

    return check


@pytest.mark.parametrize(("kind", "server"), [("ext4", "2.15.1"), ("xfs", ""), ("zfs", "2.15.4")])
def test_a_safe_file_system_passes(check, kind, server):
    assert check(kind, server) is None


@pytest.mark.parametrize(("kind", "server"), [("zfs", "2.15.1"), ("tmpfs", "2.15.4")])
def test_one_that_a_power_cut_may_harm_raises_an_alarm(check, kind, server):
    (alarm,) = alarms_of(MachineStatus(name="m1", file_system_risk=check(kind, server)))
    assert kind in alarm and "ext4 or XFS" in alarm


@pytest.mark.parametrize(
    ("kind", "server"),
    [("nfs4", "2.15.4"), ("exfat", "2.15.4"), ("tmpfs", "2.15.4"), ("overlay", "2.15.1")],
)
def test_one_that_can_lose_writes_gets_no_data_but_stops_no_machine_that_has_some(
    check, tmp_path, kind, server
):
    with pytest.raises(InputError, match=f"{kind}.* ext4 or XFS"):
        check(kind, server, require_safe_file_system)
    (tmp_path / "disk/skywatch/storage-0/jetstream").mkdir(parents=True)
    check(kind, server, require_safe_file_system)
    assert "ext4 or XFS" in check(kind, server)


@pytest.mark.parametrize(
    ("host", "options", "is_refused"),
    [
        ("10.0.0.1", [], True),
        ("10.0.0.1", ["--trial"], False),
        ("127.0.0.1", [], False),
        ("localhost", [], False),
    ],
)
def test_serve_begins_no_data_there_unless_it_is_a_trial(
    tmp_path, monkeypatch, host, options, is_refused
):
    (config,) = spread_folders(tmp_path, plan([Machine("hub", host, 7400)], 10), None)
    monkeypatch.delenv("SKYWATCH_TRIAL", raising=False)
    monkeypatch.setattr(file_systems, "_kind_at", lambda _path: "btrfs")
    monkeypatch.setattr(serve, "configure_logging", lambda **_: None)
    monkeypatch.setattr(serve, "lodgers_running", nullcontext)
    monkeypatch.setattr(serve, "run_host", lambda *_, **__: None)
    result = CliRunner().invoke(serve.command, ["--dir", str(config.folder), *options])
    assert ("is on btrfs" in str(result.exception)) == is_refused
    assert (config.folder / "data").exists() != is_refused

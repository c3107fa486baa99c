from types import SimpleNamespace

import psutil
import pytest

from skywatch.base.errors import InputError
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.supervision.file_systems import check_file_system
from skywatch.cluster.supervision.survey import alarms_of


@pytest.fixture
def check(tmp_path, monkeypatch):
    """Of a data folder that is a link into a mount of that kind, which hides one of ext4."""
    (mount := tmp_path / "disk").mkdir()
    (tmp_path / "data").symlink_to(mount / "skywatch")

    def check(kind, server="2.15.1"):
        mounts = [("/", "ext4"), (mount, "ext4"), (mount, kind), (tmp_path / "dis", "nfs")]
        listed = [SimpleNamespace(mountpoint=str(at), fstype=its) for at, its in mounts]
        monkeypatch.setattr(psutil, "disk_partitions", lambda **_: listed)
        return check_file_system(tmp_path / "data", server)

    return check


@pytest.mark.parametrize(("kind", "server"), [("ext4", "2.15.1"), ("xfs", ""), ("zfs", "2.15.4")])
def test_a_safe_file_system_passes(check, kind, server):
    assert check(kind, server) is None


@pytest.mark.parametrize(("kind", "server"), [("zfs", "2.15.1"), ("tmpfs", "2.15.4")])
def test_one_that_a_power_cut_may_harm_raises_an_alarm(check, kind, server):
    (alarm,) = alarms_of(MachineStatus(name="m1", file_system_risk=check(kind, server)))
    assert kind in alarm and "ext4 or XFS" in alarm


@pytest.mark.parametrize("kind", ["nfs4", "exfat"])
def test_one_that_is_never_safe_gets_no_data_but_stops_no_machine_that_has_some(
    check, tmp_path, kind
):
    with pytest.raises(InputError, match=f"is on {kind}, where storage can lose"):
        check(kind, "2.15.4")
    (tmp_path / "disk/skywatch/storage-0/jetstream").mkdir(parents=True)
    assert "can lose" in check(kind, "2.15.4")

"""Three machines with one dead, while another's storage restarts and nobody helps."""

import shutil
import signal
from pathlib import Path

import pytest

from skywatch.cluster.access import access_of
from skywatch.cluster.config import load_config
from skywatch.cluster.health import UNFIT
from skywatch.cluster.keeper import FULL, HALF_DEAD, ailment
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.witness import Witness
from tests.faults.fleet import Fleet
from tests.support.cluster import is_gone, wait_until, write_inputs


def test_an_ailment_names_its_cause_and_a_full_disk_comes_first():
    assert ailment(False, False, None) is None
    assert ailment(True, True, "disk") == FULL
    assert ailment(False, True, "disk") == HALF_DEAD
    assert ailment(False, False, "network") == "its network is slow"


@pytest.mark.cluster
def test_a_crash_and_a_reboot_need_no_dead_peer_but_a_copied_folder_does(tmp_path):
    with Fleet.up(tmp_path / "fleet", *write_inputs(tmp_path)) as fleet:
        (storage,) = fleet.nodes(role="storage", machine="m2")
        name, folder, second = storage["name"], Path(storage["data_dir"]), fleet.ask_last("m2")

        def crash():
            pid = fleet.node(name)["pid"]
            fleet.signal(signal.SIGKILL, name)
            wait_until(lambda: is_gone(pid))

        def saves(minutes):
            healing = "machines", "heal", "--after", 60 * minutes
            wait_until(lambda: fleet.run(*healing, check=False).returncode == 0, 120)

        def found():
            return fleet.nodes(role="keeper", machine="m2")[0]["facts"].get(UNFIT)

        crash()
        wait_until(lambda: found() == HALF_DEAD)
        fleet.destroy("m3")
        second.start(name)
        saves(11)
        wait_until(lambda: found() is None)

        second.stop()
        Witness(access_of(load_config(second.folder)), "m2", Disk(folder)).keep(None)  # a reboot
        second.launch()
        saves(12)

        crash()
        shutil.copytree(folder.rename(tmp_path / "original"), folder)
        log = second.folder / "logs" / f"{name}.log"
        before = len(log.read_text())
        second.start(name)
        wait_until(lambda: "waiting for m3 to answer" in log.read_text()[before:])
        assert "Starting nats-server" not in log.read_text()[before:]

import contextlib
import os
import signal
import socket
import time

import pyarrow.parquet as pq
import pytest

from skywatch.cluster.supervision.control import recorded_pids
from tests.core.intake.streams import hello
from tests.faults.fleet import Fleet
from tests.live.ingest.test_full_disk import held
from tests.live.ingest.test_node import messages
from tests.support.cluster import Cluster, is_gone, uuid_of, wait_until, write_inputs

pytestmark = pytest.mark.cluster


def test_a_second_sigterm_does_not_cut_the_farewell_short(tmp_path):
    """A machine that shuts down signals every process, and then the supervisor does so too."""
    with Cluster.up(tmp_path / "cluster", *write_inputs(tmp_path)) as cluster:
        host, port = cluster.status()["feed"][0].rsplit(":", 1)
        pid = cluster.node("ingest-0")["pid"]
        with socket.create_connection((host, int(port)), timeout=60) as feeder:
            feeder.sendall(hello(uuid_of("r0")))
            wait_until(lambda: cluster.node("ingest-0")["facts"].get("feeders"))
            os.kill(pid, signal.SIGTERM)
            assert feeder.recv(1) == b""
            os.kill(pid, signal.SIGTERM)
            time.sleep(0.2)
            feeder.sendall(messages(range(10)))  # already on its way
        wait_until(lambda: is_gone(pid))
        cluster.run("export", "receptions", "--out", tmp_path / "export.parquet")
    assert pq.read_metadata(tmp_path / "export.parquet").num_rows == 10


def can_feed(address, serials):
    with contextlib.suppress(ConnectionError), socket.create_connection(address) as feeder:
        feeder.sendall(hello(uuid_of("r0")) + messages(serials))
        return True


def test_a_node_that_restarts_with_no_storage_server_holds_for_its_feeders(tmp_path):
    servers = "storage-0", "storage-1", "storage-2"
    with Cluster.up(tmp_path / "cluster", *write_inputs(tmp_path), "--no-restart") as cluster:
        host, port = cluster.status()["feed"][0].rsplit(":", 1)
        address, (folder,) = (host, int(port)), cluster.folder.glob("*/ingest-0")
        cluster.kill(*servers)
        for run in range(2):
            cluster.kill("ingest-0")
            cluster.start("ingest-0")
            wait_until(lambda run=run: can_feed(address, range(10 * run, 10 * run + 10)))
            wait_until(lambda run=run: len(held(folder)) == 10 * run + 10)
        cluster.start(*servers)
        cluster.wait_ready()
        cluster.run("export", "receptions", "--out", tmp_path / "export.parquet")
    assert pq.read_metadata(tmp_path / "export.parquet").num_rows == 20


@pytest.mark.parametrize("back", [3, 2])
def test_so_it_does_after_every_machine_has_crashed_at_once(tmp_path, back):
    with Fleet.up(tmp_path / "fleet", *write_inputs(tmp_path)) as fleet:
        host, port = fleet.status()["feed"][0].rsplit(":", 1)
        machines = [fleet.ask_last(name) for name in fleet.founders]
        pids = [node["pid"] for node in fleet.nodes()]
        for machine in machines:
            machine.stop(signal.SIGKILL)
        wait_until(lambda: all(map(is_gone, pids)))
        for number, machine in enumerate(machines[:back]):
            machine.launch()
            name, folder = f"storage-{number}", machine.folder
            wait_until(lambda n=name, f=folder: recorded_pids(f).get(n) not in (None, *pids))
            os.kill(recorded_pids(folder)[name], signal.SIGKILL)
        wait_until(lambda: can_feed((host, int(port)), range(10)))
        (folder,) = machines[0].folder.glob("*/ingest-0")
        wait_until(lambda: len(held(folder)) == 10)
        for number, machine in enumerate(machines[:back]):
            machine.start(f"storage-{number}")
        for machine in machines[back:]:
            machine.launch()
        fleet.wait_ready()
        fleet.run("export", "receptions", "--out", tmp_path / "export.parquet")
    assert pq.read_metadata(tmp_path / "export.parquet").num_rows == 10

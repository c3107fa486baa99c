"""A cluster with its archive and its backup in a real S3-compatible store."""

import contextlib
import itertools
import shutil
import socket
import threading
import time

import pyarrow.parquet as pq
import pytest

from tests.core.intake.streams import beast, hello, position
from tests.support.cluster import Cluster, skywatch, uuid_of, wait_until, write_inputs
from tests.support.seaweed import SECRET, Seaweed, needs_seaweed

pytestmark = [pytest.mark.cluster, needs_seaweed]
RECEIVERS = "r0", "r1", "r2"


@pytest.fixture
def store(tmp_path, monkeypatch):
    with Seaweed(tmp_path / "store") as seaweed:
        for name, value in seaweed.environment.items():
            monkeypatch.setenv(name, value)
        yield seaweed


@contextlib.contextmanager
def feeding(address):
    """Gives the frames that each receiver has sent: enough for a segment every 30 s."""
    sent, stop, serials = [], threading.Event(), itertools.count(1)
    host, port = address.split(":")

    def feed():
        with contextlib.ExitStack() as stack:
            links = [socket.create_connection((host, int(port))) for _ in RECEIVERS]
            for receiver, link in zip(RECEIVERS, links, strict=True):
                stack.enter_context(link).sendall(hello(uuid_of(receiver)))
            while not stop.wait(0.5):
                serial = next(serials)
                sent.extend(frames := [position(0x4CA000 + each, serial) for each in range(350)])
                for link in links:
                    link.sendall(b"".join(map(beast, frames)))

    thread = threading.Thread(target=feed)
    thread.start()
    try:
        yield sent
    finally:
        stop.set()
        thread.join()


def on_disks(cluster):
    return {int(path.name) for path in cluster.folder.glob("data/archiver-*/segments/*/*")}


def stored(cluster):
    return cluster.node("archiver-a")["facts"].get("in_store", 0)


def test_an_outage_a_lost_machine_and_a_restore_lose_no_reception(store, tmp_path):
    inputs, out = write_inputs(tmp_path, RECEIVERS), tmp_path / "out.parquet"
    with Cluster.up(tmp_path / "old", *inputs, "--no-restart") as old:
        refused = old.run(
            "object-store", "s3://skywatch/archive", "--endpoint=ftp://x", check=False
        )
        assert "give --endpoint" in refused.stderr
        said = old.run("object-store", "s3://skywatch/archive", "--durable", "--local-hours=0")
        assert "the last 0 hours" in said.stdout
        with feeding(old.status()["feed"][0]) as sent:
            wait_until(lambda: stored(old) and 1 not in on_disks(old), 120)
            store.kill()
            wait_until(lambda: "store lacks" in str(old.status()["alarms"]), 180)
            assert (
                on_disks(old)
                and "only copy" in old.run("object-store", "--remove", check=False).stderr
            )
            lost = old.nodes(machine="m3")
            assert {"storage", "archiver"} < {node["role"] for node in lost}
            old.kill(*(node["name"] for node in lost))
            for folder in filter(None, (node["data_dir"] for node in lost)):
                shutil.rmtree(folder)
            waiting = max(on_disks(old))
            store.start()
            wait_until(lambda: stored(old) >= waiting, 120)
        time.sleep(3)  # what was sent last is recorded within a second
        old.run(
            "backup",
            "--encrypt",
            "--out",
            "s3://skywatch/backups",
            "--key",
            tmp_path / "backup.key",
        )
        assert SECRET not in old.log_text()
    shutil.rmtree(old.folder)

    skywatch(
        "restore",
        "s3://skywatch/backups",
        "--out",
        tmp_path / "new",
        "--archive-to-store",
        "--key",
        tmp_path / "backup.key",
    )
    with Cluster.up(tmp_path / "new", *inputs) as new:
        new.run("export", "receptions", "--out", out)
        assert len(new.run("replay", "--sample", 100).stdout.splitlines()) == 100
    rows = pq.read_table(out).to_pydict()
    heard = sorted(zip(rows["receiver"], rows["frame"], strict=True))
    assert heard == sorted(itertools.product(RECEIVERS, sent))

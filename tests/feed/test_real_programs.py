"""The real capture through real decoders into a real cluster. Each test needs its program."""

import contextlib
import shutil
import socket
import subprocess
import time

import pyarrow.parquet as pq
import pytest

from skywatch.cluster.config import Role, load_config
from skywatch.core.intake.beast import parse
from skywatch.core.intake.intake import Intake
from tests.core.intake.streams import beast, real_capture
from tests.storage.log.servers import free_ports
from tests.support.cluster import SKYWATCH, Cluster, uuid_of, wait_until, write_inputs

pytestmark = pytest.mark.cluster
SECONDS = 15


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("programs")
    with Cluster.up(folder / "cluster", *write_inputs(folder)) as started:
        yield started


def needs(program):
    return pytest.mark.skipif(not shutil.which(program), reason=f"{program} is not installed")


@contextlib.contextmanager
def running(*command):
    with subprocess.Popen(list(map(str, command)), stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_for_line(process, words):
    assert any(words in line for line in process.stderr)


def play(port, midway=lambda: None):
    """Send the start of the capture in real time. Returns the clocks of its positions."""
    frames, _ = parse(real_capture())
    frames = frames[frames["clock"] > 0]
    times = (frames["clock"] - frames["clock"][0]) / 12e6
    with socket.create_connection(("127.0.0.1", port)) as connection:
        began = time.monotonic()
        for row, frame in enumerate(frames := frames[times < SECONDS]):
            time.sleep(max(began + times[row] - time.monotonic(), 0))
            data = bytes(frame["data"][: frame["length"]])
            connection.sendall(beast(data, int(frame["clock"]), frame["signal"]))
            if row == len(frames) // 2:
                midway()
    return Intake().take(frames, 1.0).receptions["clock"].tolist()


def assert_recorded_once(cluster, receiver, clocks):
    def exported():
        cluster.run("export", "receptions", "--out", out := cluster.folder / "out.parquet")
        table = pq.read_table(out, filters=[("receiver", "=", receiver)])
        return len(table) >= len(clocks) and sorted(table["clock"].to_pylist())

    assert len(clocks) == 72
    assert wait_until(exported) == sorted(clocks)


@needs("dump1090-mutability")
def test_feed_loses_and_repeats_nothing_of_dump1090s_when_its_node_is_killed(cluster, tmp_path):
    radio, output = free_ports(2)
    ports = {"ri": 0, "ro": 0, "sbs": 0, "bi": radio, "bo": output}
    decoder = ["dump1090-mutability", "--net-only", "--quiet", "--net-bind-address", "127.0.0.1"]
    decoder += [word for name, port in ports.items() for word in (f"--net-{name}-port", port)]
    (tmp_path / "uuid").write_text(uuid_of("r0") + "\n")
    feed = [*SKYWATCH, "feed", "--from", f"127.0.0.1:{output}", "--spool", tmp_path / "spool"]
    addresses = load_config(cluster.folder).layout.addresses(Role.INGEST, "relay")
    feed += ["--uuid-file", tmp_path / "uuid", *(f"--to={address}" for address in addresses)]
    with running(*decoder), running(*feed) as feeder:
        wait_for_line(feeder, "reading the decoder")
        clocks = play(radio, lambda: cluster.kill("ingest-0", "ingest-1"))
        assert_recorded_once(cluster, "r0", clocks)


@needs("readsb")
def test_readsb_joins_with_the_documented_connector(cluster):
    (radio,) = free_ports(1)
    first, second = (address.replace(":", ",") for address in cluster.wait_ready()["feed"])
    connector = f"{first},beast_reduce_plus_out,{second},uuid={uuid_of('r1')}"
    options = "--net-only", "--quiet", "--net-bind-address", "127.0.0.1", "--net-bi-port", radio
    with running("readsb", *options, "--net-connector", connector) as readsb:
        wait_for_line(readsb, "Connection established")
        assert_recorded_once(cluster, "r1", play(radio))

"""The real capture through real decoders into a real cluster. Each test needs its program."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time

import pyarrow.parquet as pq
import pytest

from skywatch.cluster.config import Role, load_config
from skywatch.core.intake.beast import parse
from skywatch.core.intake.intake import Intake
from skywatch.testbed.storage.servers import free_ports
from tests.core.intake.streams import beast, hello, real_capture
from tests.support.cluster import SKYWATCH, Cluster, uuid_of, wait_until, write_inputs

pytestmark = pytest.mark.cluster
SECONDS = 15


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("programs")
    with Cluster.up(
        folder / "cluster", *write_inputs(folder, ("r0", "r1", "r2", "r3", "r4", "r5"))
    ) as started:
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


def play(port, midway=lambda: None, greetings=(b"",)):
    """Send the start of the capture in real time. Returns the clocks of its positions."""
    frames, _ = parse(real_capture())
    frames = frames[frames["clock"] > 0]
    times = (frames["clock"] - frames["clock"][0]) / 12e6
    with contextlib.ExitStack() as stack:
        radios = [
            stack.enter_context(socket.create_connection(("127.0.0.1", port))) for _ in greetings
        ]
        for radio, greeting in zip(radios, greetings, strict=True):
            radio.sendall(greeting)
        began = time.monotonic()
        for row, frame in enumerate(frames := frames[times < SECONDS]):
            time.sleep(max(began + times[row] - time.monotonic(), 0))
            data = bytes(frame["data"][: frame["length"]])
            for radio in radios:
                radio.sendall(beast(data, int(frame["clock"]), frame["signal"]))
            if row == len(frames) // 2:
                midway()
        time.sleep(0.5)  # readsb drops what it has not yet read of a connection that ends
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


@contextlib.contextmanager
def readsb(addresses, uuid, *options, protocol="beast_reduce_plus_out"):
    """With a connector to each address, as ultrafeeder's lines also give. Yields its input port."""
    (radio,) = free_ports(1)
    options += "--net-only", "--quiet", "--net-bind-address", "127.0.0.1", "--net-bi-port", radio
    lines = [f"--net-connector={a.replace(':', ',')},{protocol},uuid={uuid}" for a in addresses]
    with running("readsb", *options, *lines) as process:
        for _ in addresses:
            wait_for_line(process, "Connection established")
        yield radio


@needs("readsb")
def test_readsb_loses_nothing_on_the_documented_lines_while_a_node_is_silent(cluster):
    ultrafeeders = "--net-beast-reduce-interval=0.5", "--net-ro-interval-beast-reduce=0.12"
    addresses = cluster.wait_ready()["feed"][:2]
    pid = cluster.node("ingest-0")["pid"]  # now, as readsb reduces frames that come in a bunch
    with readsb(addresses, uuid_of("r1"), *ultrafeeders) as radio:
        try:
            clocks = play(radio, lambda: os.kill(pid, signal.SIGSTOP))
            assert_recorded_once(cluster, "r1", clocks)
        finally:
            os.kill(pid, signal.SIGCONT)
        cluster.wait_ready()
        assert_recorded_once(cluster, "r1", clocks)


@needs("readsb")
@pytest.mark.parametrize(
    ("names", "option", "protocol"),
    [
        (("r2", "r3"), "--net-ingest", "beast_reduce_plus_out"),  # as releases up to 0.6 advised
        (("r4", "r5"), "--debug=D", "beast_out"),
    ],
)
def test_a_hub_keeps_every_copy_with_the_documented_options(cluster, names, option, protocol):
    hub, listed = f"hub-{names[0]}", cluster.folder / "behind.csv"
    rows = (cluster.folder.parent / "receivers.csv").read_text().splitlines()
    listed.write_text("\n".join(row for row in rows if row.split(",")[0] in ("id", *names)))
    uuid = cluster.run("hubs", "add", hub, listed).stdout.strip()
    assert cluster.run("hubs", "add", hub, listed).stdout == ""
    addresses = cluster.wait_ready()["feed"][:2]
    with readsb(addresses, uuid, "--net-receiver-id", option, protocol=protocol) as radio:
        clocks = play(radio, greetings=[hello(uuid_of(name)) for name in (*names, "stranger")])
        shown = [line.split() for line in cluster.run("hubs", "list").stdout.splitlines()]
    assert [hub, "yes", "2", "2", "2", "1"] in shown
    assert [hub, uuid_of("stranger")[:8]] in [words[:2] for words in shown]
    for name in names:
        assert_recorded_once(cluster, name, clocks)

import csv
import socket
import time
from collections import Counter
from contextlib import ExitStack

import pyarrow.parquet as pq
import pytest

from tests.core.intake.streams import beast, hello, position, with_parity
from tests.support.cluster import Cluster, skywatch, uuid_of, write_inputs


@pytest.mark.cluster
def test_a_stopped_cluster_exports_all_that_was_sent_before_the_stop(tmp_path):
    sent = [position(0x4CA000, serial) for serial in range(100)]
    with Cluster.up(tmp_path / "cluster", *write_inputs(tmp_path)) as cluster:
        for receiver, address in zip(("r0", "r1"), cluster.status()["feed"], strict=True):
            host, port = address.split(":")
            with socket.create_connection((host, int(port))) as connection:
                connection.sendall(hello(uuid_of(receiver)) + b"".join(map(beast, sent)))
    cluster.run("export", "receptions", "--out", tmp_path / "out.parquet")
    rows = pq.read_table(tmp_path / "out.parquet").to_pylist()
    assert len({row["id"] for row in rows}) == len(rows) == 200
    for receiver in ("r0", "r1"):
        assert [row["frame"] for row in rows if row["receiver"] == receiver] == sent


@pytest.mark.cluster
def test_an_export_keeps_callsigns_when_it_is_scored(tmp_path):
    name, no_fix, all_call = (
        with_parity(bytes.fromhex(frame))
        for frame in ("8d4ca000202cc371c32ce0", "8d4ca00100a59000000000", "5d4ca001")
    )
    inputs, out = write_inputs(tmp_path, ("r0", "r1", "r2")), tmp_path / "out.csv"
    with Cluster.up(tmp_path / "cluster", *inputs) as cluster, ExitStack() as stack:
        host, port = cluster.status()["feed"][0].split(":")
        links = [stack.enter_context(socket.create_connection((host, int(port)))) for _ in range(3)]
        for row, link in enumerate(links):
            link.sendall(hello(uuid_of(f"r{row}")))
        for beat in range(8):
            frames = position(0x4CA000, beat + 1), name, no_fix, *[all_call] * (beat == 7)
            for link in links:
                link.sendall(b"".join(map(beast, frames)))
            time.sleep(0.5)
    said = cluster.run("export", "receptions", "--all-frames", "--out", out).stdout
    with out.open() as file:
        others = Counter(row["frame"] for row in csv.DictReader(file) if not row["id"])
    assert others == {name.hex(): 3, no_fix.hex(): 24, all_call.hex(): 3}
    assert "24 receptions and 30 other frames" in said
    cluster.run("export", "receptions", "--out", plain := tmp_path / "plain.parquet")
    assert pq.read_table(plain)["id"].null_count == 0 and pq.read_metadata(plain).num_rows == 24
    assert pq.read_metadata(f"{plain}.others").num_rows == 30
    for export in (out, plain):
        skywatch("score", export, "--receivers", inputs[0], "--out", scored := tmp_path / "scored")
        assert pq.read_table(scored / "verdicts.parquet")["callsign"][-1].as_py() == "KLM1023"


def test_a_date_without_hyphens_is_not_taken_for_unix_seconds(tmp_path):
    arguments = "--until", "20270108", "--out", tmp_path / "out.parquet", "--dir", tmp_path
    assert "write a date as" in skywatch("export", "receptions", *arguments, check=False).stderr

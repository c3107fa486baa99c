import socket

import pyarrow.parquet as pq
import pytest

from tests.core.intake.streams import beast, hello, position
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


def test_a_date_without_hyphens_is_not_taken_for_unix_seconds(tmp_path):
    arguments = "--until", "20270108", "--out", tmp_path / "out.parquet", "--dir", tmp_path
    assert "write a date as" in skywatch("export", "receptions", *arguments, check=False).stderr

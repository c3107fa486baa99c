"""What an earlier release stored still opens whole.

Each file in released/ is named for the commit that made it. It holds the backup of a tiny simulated
cluster, its inputs, its export, and some of what its operator received.
"""

import asyncio
import contextlib
import json
import shutil
from pathlib import Path
from types import SimpleNamespace

import pyarrow.parquet as pq
import pytest

from skywatch.client import Client
from tests.support.cluster import Cluster, skywatch

pytestmark = pytest.mark.cluster
RELEASES = [Path(__file__).with_name("released") / "e740dd0.tar.xz"]


@pytest.fixture(scope="module", params=RELEASES, ids=lambda path: path.name)
def old(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("released")
    shutil.unpack_archive(request.param, folder, filter="data")
    skywatch("restore", folder / "backup", "--out", folder / "cluster")
    inputs = folder / "receivers.csv", folder / "operators.geojson"
    with Cluster.up(folder / "cluster", *inputs) as cluster:
        received = json.loads((folder / "received.json").read_text())
        yield SimpleNamespace(cluster=cluster, folder=folder, **received)


async def alerts(old, count, after):
    stream = Client(old.cluster.status()["api"], old.token).alerts(after=after)
    async with asyncio.timeout(60), contextlib.aclosing(stream):
        return [await anext(stream) for _ in range(count)]


def test_its_receptions_are_exported(old, tmp_path):
    old.cluster.run("export", "receptions", "--out", tmp_path / "now.parquet")
    now, then = map(pq.read_table, (tmp_path / "now.parquet", old.folder / "receptions.parquet"))
    assert len(then) and now.sort_by("id").select(then.column_names).equals(then.sort_by("id"))


def test_its_verdicts_replay(old):
    replayed = old.cluster.run("replay", *(verdict["id"] for verdict in old.verdicts)).stdout
    by_id = {verdict["id"]: verdict for verdict in map(json.loads, replayed.splitlines())}
    assert by_id == {verdict["id"]: verdict for verdict in old.verdicts}


async def test_its_token_gets_its_alerts(old):
    assert await alerts(old, len(old.alerts), after=0) == old.alerts


async def test_its_open_incident_is_closed_and_sent_after_what_was_acknowledged(old):
    (alert,) = await alerts(old, 1, after=None)
    assert alert["seq"] == old.acknowledged + 1
    assert (alert["incident"], alert["state"]) == (old.alerts[0]["incident"], "closed")

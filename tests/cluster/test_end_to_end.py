"""The main job: Beast connections in, verdicts and alerts out, while nodes are killed."""

import asyncio
import contextlib
import json
import shutil
from collections import Counter

import numpy as np
import pyarrow.parquet as pq
import pytest

from skywatch.client import Client
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_export, check_order
from tests.support.cluster import Cluster, skywatch, write_operators

pytestmark = pytest.mark.cluster


def kill_two_nodes(run):
    for third, name in enumerate(("scorer-0a", "storage-1"), 1):
        run.wait_for_second(run.simulation.scenario.duration_s * third / 3)
        run.cluster.kill(name)


def play(folder, scenario):
    simulation = Simulation(scenario)
    write_world(folder, simulation)
    operators = write_operators(folder / "operators.geojson", ["world"])
    with Cluster.up(folder / "cluster", folder / "receivers.csv", operators) as cluster:
        run = Run(cluster, simulation)
        asyncio.run(run.play(lambda: kill_two_nodes(run), whole=True))
        cluster.wait_ready()
        yield run


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    yield from play(tmp_path_factory.mktemp("live"), SMALL)


def test_each_aircrafts_verdicts_come_in_order_with_no_gap(run):
    check_order(run)


def test_gross_spoofs_are_alerted_once_and_nothing_else_is(run):
    messages = np.concatenate(run.messages)
    seen = Counter(messages["episode"][messages["copies"] >= 3].tolist())
    spoofed = {f"{each.aircraft:06x}": seen[i] for i, each in enumerate(run.simulation.episodes)}
    covered = {aircraft for aircraft, count in spoofed.items() if count >= 40}
    opened = Counter(alert["aircraft"] for alert in run.alerts if alert["state"] == "opened")
    assert covered and covered <= opened.keys() <= spoofed.keys()
    assert set(opened.values()) == {1}
    assert [alert["seq"] for alert in run.alerts] == list(range(1, len(run.alerts) + 1))


def test_export_holds_every_reception_once(run, tmp_path):
    check_export(run, tmp_path)


def test_verdicts_replay_to_the_same_result(run):
    replayed = run.cluster.run("replay", "--sample", 1000).stdout.splitlines()
    assert len(replayed) == 1000
    received = {verdict["id"]: verdict["verdict"] for verdict in run.verdicts + run.late}
    assert all(one["verdict"] == received[one["id"]] for one in map(json.loads, replayed))


def test_the_operator_gets_every_verdict_and_nearly_all_have_a_seq(run, tmp_path):
    run.cluster.run("export", "verdicts", "--out", tmp_path / "verdicts.parquet")
    stored = pq.read_table(tmp_path / "verdicts.parquet")["id"].to_pylist()
    assert sorted(each["id"] for each in run.verdicts + run.late) == sorted(stored)
    assert len(run.verdicts) > 0.9 * len(stored)


async def alerts_through(status, token, last):
    stream = Client(status["api"], token).alerts(after=0)
    async with asyncio.timeout(60), contextlib.aclosing(stream):
        return [await anext(stream) for _ in range(last)]


def exported(cluster, path):
    cluster.run("export", "receptions", "--out", path)
    return pq.read_table(path).sort_by("id")


def test_a_backup_restores_into_a_new_cluster(run, tmp_path):
    old, backup, folder = run.cluster, tmp_path / "backup", tmp_path / "new"
    old.run("backup", "--out", backup)
    token = old.token()
    old.run("backup", "--out", backup)
    receptions = exported(old, tmp_path / "old.parquet")
    old.stop()
    alone = shutil.copytree(backup, tmp_path / "elsewhere" / "backup")
    assert "is encrypted" in skywatch("restore", alone, "--out", folder, check=False).stderr
    assert "--no-encrypt" in skywatch("views", backup, check=False).stderr
    skywatch("restore", backup, "--out", folder)
    files = old.folder.with_name("receivers.csv"), old.folder.with_name("operators.geojson")
    with Cluster.up(folder, *files) as new:
        assert asyncio.run(alerts_through(new.status(), token, len(run.alerts))) == run.alerts
        assert exported(new, tmp_path / "new.parquet").equals(receptions)
        new.run("replay", run.verdicts[0]["id"], run.alerts[-1]["verdict_id"])

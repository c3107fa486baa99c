"""`rescore` by the same release changes next to nothing, through corrections, joins and outages.

SKYWATCH_SEEDS=1000:1020 runs other worlds.
"""

import asyncio
import csv
import json
import os
import signal
import urllib.request
from dataclasses import replace
from random import Random

import pyarrow.parquet as pq
import pytest

from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run
from tests.support.cluster import Cluster, write_operators

pytestmark = pytest.mark.cluster

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:1").split(":")))
LEARNED_S = 45.0  # until then, a second more or less of learning changes many a verdict


def saved(rows, path):
    with path.open("w") as file:
        (writer := csv.DictWriter(file, rows[0])).writeheader()
        writer.writerows(rows)
    return path


def joined(cluster, rows):
    """The same receivers, as volunteers on probation."""
    code = cluster.run("joining", "invite", "--uses", len(rows)).stdout.strip()
    url, headers = f"{cluster.status()['api'][0]}/v1/join", {"Authorization": f"Bearer {code}"}
    for row in rows:
        site = json.dumps({name: float(row[name]) for name in ("lat", "lon", "alt_m")}).encode()
        with urllib.request.urlopen(urllib.request.Request(url, site, headers)) as response:
            yield row | {"id": json.load(response)["id"]}


@pytest.mark.parametrize("seed", SEEDS)
def test_the_same_release_changes_no_incident_and_under_1_in_100_verdicts(seed, tmp_path):
    random, world = Random(seed), replace(SMALL, seed=seed, world_seed=seed, duration_s=100)
    write_world(tmp_path, simulation := Simulation(world))
    rows = [*csv.DictReader((tmp_path / "receivers.csv").read_text().splitlines())]
    random.shuffle(rows)
    mistyped = [row | {"lon": -float(row["lon"])} for row in rows[:12]]
    first = saved(mistyped + rows[12:24], tmp_path / "first.csv")
    operators = write_operators(tmp_path / "operators.geojson", ["world"])

    def disturb():
        run.wait_for_second(random.uniform(2, 10))
        cluster.run("receivers", "add", saved(rows[6:12], tmp_path / "later.csv"))
        cluster.run("receivers", "approve", *(row["id"] for row in newcomers[:8]))
        run.wait_for_second(random.uniform(50, 70))
        nodes = [node["name"] for node in cluster.nodes(role=random.choice(["ingest", "scorer"]))]
        pids = cluster.signal(signal.SIGSTOP, *nodes[: random.choice([1, 2, 2])])
        run.wait_for_second(len(run.sent) + random.uniform(8, 15))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    with Cluster.up(tmp_path / "cluster", first, operators) as cluster:
        newcomers = [*joined(cluster, rows[24:])]
        cluster.run("receivers", "add", saved(rows[:6] + newcomers, tmp_path / "early.csv"))
        asyncio.run((run := Run(cluster, simulation)).play(disturb, whole=True))
        since, until = simulation.start + LEARNED_S, simulation.start + world.duration_s
        period = f"--since={since}", f"--until={until}"
        said = cluster.run("rescore", *period, "--out", tmp_path / "again").stdout
    print(said)
    assert run.alerts and not json.loads((tmp_path / "again/changed_incidents.json").read_text())
    changed = pq.read_metadata(tmp_path / "again/changed_verdicts.parquet").num_rows
    assert changed < 0.01 * sum(each["time"] >= since for each in run.verdicts), said

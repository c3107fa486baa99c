"""Under traffic, one machine's nodes restart with all their files spoiled, in each way in turn.

tests/storage/log/test_damaged_files.py does the same to each kind of the storage server's files.
"""

import asyncio
from dataclasses import replace
from pathlib import Path

import pytest

from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_order
from tests.support.cluster import Cluster, wait_until, write_operators
from tests.support.damage import DAMAGES

pytestmark = pytest.mark.cluster
ROLES = ("scorer", "gateway", "archiver", "storage")


def files_of(node):
    paths = Path(node["data_dir"]).rglob("*")
    return [each for each in paths if each.is_file() and "set-aside" not in each.parts]


def spoil_in_turn(run):
    cluster = run.cluster
    try:
        for damage in DAMAGES:
            nodes = [cluster.nodes(role=role)[0] for role in ROLES]
            wait_until(lambda nodes=nodes: all(map(files_of, nodes)), 120)
            cluster.kill(*(node["name"] for node in nodes))
            for path in (path for node in nodes for path in files_of(node)):
                damage(path)
            before = len(run.verdicts)
            cluster.start(*(node["name"] for node in nodes))
            cluster.wait_ready(120)
            assert len(run.verdicts) > before, damage.__name__
    finally:
        run.enough.set()


def test_the_service_carries_on_and_every_node_mends_itself(tmp_path):
    simulation = Simulation(replace(SMALL, duration_s=900))
    write_world(tmp_path, simulation)
    inputs = tmp_path / "receivers.csv", write_operators(tmp_path / "operators.geojson", ["world"])
    with Cluster.up(tmp_path / "cluster", *inputs, "--no-restart") as cluster:
        run = Run(cluster, simulation)
        asyncio.run(run.play(lambda: spoil_in_turn(run)))
        check_order(run)
        assert run.alerts and [each["seq"] for each in run.alerts] == [
            *range(1, len(run.alerts) + 1)
        ]
        cluster.run("replay", "--sample", 200)

"""Short spoofs come and go while the only fed ingest node is paused, and then a scorer dies."""

import asyncio
import os
import signal
import time
from dataclasses import replace

import pytest

from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.scenario import Attack, Jamming, Spoof
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run
from tests.support.cluster import Cluster, wait_until, write_operators

pytestmark = pytest.mark.cluster

# The pause begins before any clock is learned, and only clocks can show so small a spoof.
PAUSED_S, THAWED_S = 3, 42
SKY = replace(
    SMALL,
    attacks=(),
    copies=12,
    duration_s=50,
    quiet_s=25,
    jamming=Jamming(Attack(Spoof.JUMP, 2), aircraft=4, dropout=0, after_s=0, lasts_s=12),
)


class OneNode(Run):
    def _feed(self, addresses):
        super()._feed(addresses[:1])


def test_spoofs_that_a_paused_node_held_are_alerted_once_and_replay(tmp_path):
    simulation = Simulation(SKY)
    write_world(tmp_path, simulation)
    operators = write_operators(tmp_path / "operators.geojson", ["world"])
    with Cluster.up(tmp_path / "cluster", tmp_path / "receivers.csv", operators) as cluster:
        run = OneNode(cluster, simulation)
        ingest, writers = cluster.node("ingest-0")["pid"], cluster.active("scorer")

        def opened():
            return [alert for alert in run.alerts if alert["state"] == "opened"]

        def disturb():
            run.wait_for_second(PAUSED_S)
            os.kill(ingest, signal.SIGSTOP)
            run.wait_for_second(THAWED_S)
            os.kill(ingest, signal.SIGCONT)
            time.sleep(4)  # the look is about to be owed
            cluster.kill(*(node["name"] for node in writers))
            wait_until(lambda: len(opened()) >= 4, 60, cluster.log_text)

        asyncio.run(run.play(disturb))
        spoofed = sorted(f"{episode.aircraft:06x}" for episode in simulation.episodes)
        assert sorted(alert["aircraft"] for alert in opened()) == spoofed
        # The look sees no jump of 80d6a3, and too few ranges against it to rule out forgers.
        doubts = {a["aircraft"]: a["evidence"] for a in opened() if a["confidence"] != "confirmed"}
        assert list(doubts) == ["80d6a3"] and "each of a few receivers" in doubts["80d6a3"]
        replayed = cluster.run("replay", *(alert["verdict_id"] for alert in opened()))
        assert len(replayed.stdout.splitlines()) == replayed.stderr.count("finds it again") == 4
        assert "came out differently" not in cluster.log_text()

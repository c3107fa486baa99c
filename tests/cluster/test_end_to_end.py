"""The main job: Beast connections in, verdicts and alerts out, while nodes are killed."""

import asyncio
import contextlib
import json
import time
from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from skywatch.client import Client
from skywatch.simulator.live import feed
from skywatch.simulator.saving import write_world
from skywatch.simulator.scenario import FAR_AIRPORT, SCENARIOS, Attack, Spoof
from skywatch.simulator.simulation import Simulation
from tests.support.cluster import Cluster, skywatch, write_operators

pytestmark = pytest.mark.cluster

SMALL = replace(
    SCENARIOS["demo"],
    receivers=40,
    aircraft=60,
    duration_s=55,
    quiet_s=8,
    attacks=(FAR_AIRPORT, Attack(Spoof.JUMP, 200)),
    attacks_per_minute=40,
    other_frames=1,
    routine_faults=False,
)


class Run:
    """What the feeders sent and the operator received."""

    def __init__(self, cluster, simulation):
        self.cluster, self.simulation = cluster, simulation
        self.sent, self.messages, self.verdicts, self.alerts = [], [], [], []
        self.complete_through = 0.0

    async def play(self):
        status, token = self.cluster.status(), self.cluster.token()
        client = Client(status["api"], token)
        async with asyncio.TaskGroup() as tasks:
            listening = [*map(tasks.create_task, (self._verdicts(client), self._alerts(client)))]
            tasks.create_task(self._kill())
            await asyncio.to_thread(self._feed, status["feed"])
            ended = time.time()
            async with asyncio.timeout(120):
                while self.complete_through < ended + 3:
                    await asyncio.sleep(0.2)
            for task in listening:
                task.cancel()

    def _feed(self, addresses):
        for fed in feed(self.simulation, addresses):
            self.sent.append(fed.second.frames[fed.connection >= 0])
            self.messages.append(fed.second.messages)

    async def _kill(self):
        for third, name in enumerate(("scorer-0a", "storage-1"), 1):
            while len(self.sent) < self.simulation.scenario.duration_s * third / 3:
                await asyncio.sleep(0.1)
            await asyncio.to_thread(self.cluster.kill, name)

    async def _verdicts(self, client):
        async for event in client.verdicts():
            if event.kind == "verdicts":
                self.verdicts += [each | {"received": time.time()} for each in event.data]
            elif event.kind == "status":
                self.complete_through = time.time() - event.data["lag_s"]

    async def _alerts(self, client):
        async for alert in client.alerts(after=0):
            self.alerts.append(alert)


def play(folder, scenario):
    simulation = Simulation(scenario)
    write_world(folder, simulation)
    operators = write_operators(folder / "operators.geojson", ["world"])
    with Cluster.up(folder / "cluster", folder / "receivers.csv", operators) as cluster:
        run = Run(cluster, simulation)
        asyncio.run(run.play())
        cluster.wait_ready()
        yield run


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    yield from play(tmp_path_factory.mktemp("live"), SMALL)


def test_each_aircrafts_verdicts_come_in_order_with_no_gap(run):
    seqs = defaultdict(list)
    for verdict in run.verdicts:
        if verdict["revision"] == 0:
            seqs[verdict["aircraft"]].append(verdict["seq"])
    assert seqs
    assert all(each == list(range(each[0], each[0] + len(each))) for each in seqs.values())
    assert len({verdict["id"] for verdict in run.verdicts}) == len(run.verdicts)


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
    run.cluster.run("export", "receptions", "--out", tmp_path / "all.parquet")
    table = pq.read_table(tmp_path / "all.parquet").to_pydict()
    assert len(set(table["id"])) == len(table["id"])
    stored = Counter(zip(table["receiver"], table["frame"], strict=True))
    sent = np.concatenate(run.sent)
    kind, code = sent["data"][:, 0], sent["data"][:, 4] >> 3
    squitter = (kind >> 3 == 17) | (kind == 18 << 3)
    positions = sent[squitter & (code >= 9) & (code <= 22) & (code != 19)]
    ids = run.simulation.ids
    assert stored == Counter((ids[each["receiver"]], bytes(each["data"])) for each in positions)


def test_verdicts_replay_to_the_same_result(run):
    replayed = run.cluster.run("replay", "--sample", 1000).stdout.splitlines()
    assert len(replayed) == 1000
    received = {verdict["id"]: verdict for verdict in run.verdicts}
    pairs = [
        (one, received[one["id"]]) for one in map(json.loads, replayed) if one["id"] in received
    ]
    assert len(pairs) > 900  # the rest have no position yet, and so no operator
    assert all(one["verdict"] == other["verdict"] for one, other in pairs)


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
    skywatch("restore", backup, "--out", folder)
    files = old.folder.with_name("receivers.csv"), old.folder.with_name("operators.geojson")
    with Cluster.up(folder, *files) as new:
        assert asyncio.run(alerts_through(new.status(), token, len(run.alerts))) == run.alerts
        assert exported(new, tmp_path / "new.parquet").equals(receptions)
        new.run("replay", run.verdicts[0]["id"], run.alerts[-1]["verdict_id"])

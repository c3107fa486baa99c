"""Whole nodes through a long cut and its repair, in random worlds, against what the feeders wrote.

SKYWATCH_SEEDS=0:300 pytest tests/live/ingest/test_long_backlogs.py
"""

import asyncio
import os
from collections import Counter
from dataclasses import dataclass

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.core.intake.records import EXCESS
from skywatch.live.ingest import node as ingest
from skywatch.live.ingest.peers import courier, reports
from skywatch.live.ingest.recording import ledger, parcels, sifting
from tests.live.ingest.simulation import RECEIVERS, keys_of, simulate
from tests.live.ingest.virtual_time import now

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:4").split(":")))
MISHAPS = "crash", "stop", "freeze", "cut"


@pytest.fixture(autouse=True)
def _small_steps(monkeypatch):
    monkeypatch.setattr(parcels, "SIFTED_RECEPTIONS", 600)
    monkeypatch.setattr(parcels, "CARRIED_RECEPTIONS", 60)
    monkeypatch.setattr(parcels, "MOST_LEFT", 600)
    monkeypatch.setattr(parcels, "MOST_OLD", 150)
    monkeypatch.setattr(parcels, "IN_ORDER_S", 30)  # or so small a backlog would go by at once


@dataclass
class Cut:
    """Of the first node's data centre."""

    lasts_s: float
    paths_s: tuple = (0.0,)  # each connection has one of them
    rates: tuple = (8.0,)
    mishaps: tuple = ()  # each is a kind, a node, the seconds from the repair, and its length

    async def __call__(self, cluster):
        cluster.give_each_a_datacenter()
        await cluster.begin()
        cluster.began, draw = now(), cluster.random
        self.began, self.ended = now() + 15, now() + 15 + self.lasts_s
        async with asyncio.TaskGroup() as tasks:
            for row in range(RECEIVERS):
                rate = draw.choice(self.rates)
                for first in (row, row + 1):
                    path_s = draw.choice(self.paths_s)
                    tasks.create_task(cluster.feed(row, first, path_s, rate, self.ended + 20))
            for kind, index, at_s, lasts_s in (
                ("cut", 0, -self.lasts_s, self.lasts_s),
                *self.mishaps,
            ):
                tasks.create_task(self._harm(cluster, kind, index, self.ended + at_s, lasts_s))
        await cluster.settle()

    async def _harm(self, cluster, kind, index, time, lasts_s):
        await asyncio.sleep(time - now())
        await cluster.harm(kind, index % len(cluster.specs), lasts_s)

    def judged_per_reception(self, cluster):
        """Of those that were sent in the cut."""
        copies = cluster.receptions()
        judged = Counter(keys_of(copies[copies["flags"] & EXCESS == 0]))
        sent = (
            key for key, [(_, at), *_] in cluster.writes.items() if self.began < at < self.ended
        )
        return np.mean([judged[key] for key in sent])


async def any_world(cluster):
    draw = cluster.random
    cluster.is_uneven = draw.random() < 0.5
    cluster.counterless = {row for row in range(RECEIVERS) if draw.random() < 0.2}
    lasts_s = draw.choice([8, 40, 100])
    times_s = [draw.choice([-lasts_s, 2, 10]) * draw.random() for _ in range(draw.randrange(4))]
    mishaps = [(draw.choice(MISHAPS), draw.randrange(3), s, 8 * draw.random()) for s in times_s]
    await Cut(lasts_s, (0.0, 0.0, 0.05, 0.3, 3.0), (2.0, 8.0, 20.0), mishaps)(cluster)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_reception_is_recorded_to_be_judged_and_keeps_its_first_time(seed, tmp_path):
    cluster = simulate(any_world, seed, tmp_path)

    assert not cluster.breaches(), cluster.story
    assert len(cluster.receptions()) > 500


@pytest.mark.parametrize(
    "mishaps",
    [(), [("crash", 0, 1.0, 4)], [("crash", 0, -1.0, 4)], [("crash", 1, -60, 4)]],
    ids=["alone", "it crashes in mid-drain", "or just before", "a survivor restarts"],
)
def test_hardly_any_of_a_backlog_is_judged_again(mishaps, tmp_path):
    """The two survivors record some twice, since their paths differ."""
    cluster = simulate(cut := Cut(120, (0.0, 0.05, 0.3), mishaps=mishaps), 5, tmp_path)

    assert not cluster.breaches()
    assert 1 <= cut.judged_per_reception(cluster) < 1.1


def test_receipts_that_no_one_answer_could_hold_are_asked_for_in_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(parcels, "SIFTED_RECEPTIONS", 10_000)
    monkeypatch.setattr(ledger, "MOST_FOUND", 1000)
    monkeypatch.setattr(courier, "_SECONDS_ASKED", 1000 // 5)
    cluster = simulate(cut := Cut(120), 2, tmp_path)

    assert 1 <= cut.judged_per_reception(cluster) < 1.1


def test_a_cut_of_thirteen_minutes_is_sifted_too_and_then_no_receipt_is_left_on_a_disk(tmp_path):
    async def and_a_while(cluster):
        await cut(cluster)
        assert any(tmp_path.rglob("receipts/*"))
        await asyncio.sleep(90)

    cut = Cut(780, rates=(0.5,))
    cluster = simulate(and_a_while, 2, tmp_path)

    assert not cluster.breaches()
    assert 1 <= cut.judged_per_reception(cluster) < 1.02
    assert not any(tmp_path.rglob("receipts/*"))


def test_a_cut_off_node_reads_no_more_often_than_a_busy_survivor(tmp_path, monkeypatch):
    """These feeds are too sparse to be steady, so a node that has the time reads each tick."""

    def resting(node, through, resting=ingest._Ingest._resting):
        found = resting(node, through)
        return found if found is None else found | (node._node.spec.index > 0)

    monkeypatch.setattr(ingest._Ingest, "_resting", resting)
    cluster = simulate(cut := Cut(120, rates=(4.0,)), 2, tmp_path)

    copies = cluster.receptions()
    copies = copies[(cut.began < copies["server_time"]) & (copies["server_time"] < cut.ended)]
    assert not cluster.breaches()
    assert len(copies) < 1.15 * len({*keys_of(copies)})


def test_beside_nodes_of_the_last_release_a_backlog_is_recorded_whole(tmp_path, monkeypatch):
    def as_before(report, encode=reports.encode_report):
        return encode(replace(report, holds_from=np.inf, has_receipts=False))

    monkeypatch.setattr(reports, "encode_report", as_before)
    monkeypatch.setattr(courier.Courier, "_answer", lambda *_: asyncio.sleep(0))
    cluster = simulate(cut := Cut(40), 2, tmp_path)

    assert not cluster.breaches() and cut.judged_per_reception(cluster) > 1.5


def drop_the_sooner(monkeypatch):
    def keep(copies, matches, left, latest, keep=sifting._keep):
        keep(copies, matches, left, latest)
        left["server_time"][left["flags"] & EXCESS > 0] += 1

    monkeypatch.setattr(sifting, "_keep", keep)


def judge_none_of_the_rest(monkeypatch):
    def keep(copies, matches, left, latest, keep=sifting._keep):
        keep(copies, matches, left, latest)
        left["flags"] |= EXCESS

    monkeypatch.setattr(sifting, "_keep", keep)


@pytest.mark.parametrize(
    ("plant", "breach"),
    [(drop_the_sooner, "first time lost"), (judge_none_of_the_rest, "unjudged")],
)
def test_a_planted_bug_is_found(plant, breach, tmp_path, monkeypatch):
    plant(monkeypatch)

    clusters = (simulate(any_world, seed, tmp_path / str(seed)) for seed in range(20))
    assert any(breach in cluster.breaches() for cluster in clusters)

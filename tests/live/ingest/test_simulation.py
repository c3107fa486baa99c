import asyncio
import os
from collections import Counter
from itertools import product

import pytest

from skywatch.live.ingest.recording import parcels, spares
from skywatch.live.ingest.recording.holding import Holding
from tests.live.ingest.simulation import RECEIVERS, keys_of, simulate
from tests.live.ingest.virtual_time import now

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:6").split(":")))


async def torment(cluster):
    await cluster.run(60)


async def calm(cluster):
    await cluster.run(30, fault_every_s=0)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_reception_is_recorded_once_and_none_is_only_in_memory_for_a_second(seed, tmp_path):
    cluster = simulate(torment, seed, tmp_path)

    assert not cluster.breaches(), cluster.story
    assert len(cluster.receptions()) > 200


@pytest.mark.parametrize("fault_every_s", [0, 3.0])
@pytest.mark.parametrize("seed", SEEDS)
def test_so_it_is_when_each_connection_stalls_redials_and_lacks_frames(
    seed, fault_every_s, tmp_path
):
    async def uneven(cluster):
        cluster.is_uneven, cluster.receipt_s = True, cluster.random.choice([0, 0.3, 0.5])
        await cluster.run(40, fault_every_s)

    cluster = simulate(uneven, seed, tmp_path)

    assert not cluster.breaches(), cluster.story
    assert len(cluster.receptions()) > 200


def test_a_node_whose_disk_fails_keeps_its_feeders_and_lets_no_spare_wait(tmp_path):
    async def with_no_disk(cluster):
        cluster.is_uneven = True
        running = asyncio.create_task(cluster.run(30, fault_every_s=0))
        await asyncio.sleep(8)
        problems = []
        for life in cluster.lives.values():
            life.refusals.append((now(), now() + 60))
        while not running.done():
            problems += [each for life in cluster.lives.values() for each in life.node.problems()]
            await asyncio.sleep(0.1)
        assert not any("refusing" in each for each in problems)

    assert not simulate(with_no_disk, 2, tmp_path).breaches()


def test_a_copy_that_waits_for_a_crashed_nodes_receipt_leaves_the_disk_time(tmp_path):
    """It had also rested in its socket, and then its own log stalled."""
    cluster = simulate(torment, 246, tmp_path)

    assert 0.75 < max(cluster.seconds_in_memory().values()) < 0.81


def test_with_no_fault_most_second_copies_are_dropped(tmp_path):
    cluster = simulate(calm, 1, tmp_path)

    recorded = Counter(keys_of(cluster.receptions()))
    twice = [recorded[key] for key, writes in cluster.writes.items() if len(writes) == 2]
    assert not cluster.breaches()
    assert len(twice) > 200 and twice.count(1) > 0.7 * len(twice)


@pytest.mark.parametrize("seed", [0, 1, 2, 6], ids=["far", "near", "long", "long and far"])
@pytest.mark.parametrize("receipt_s", [0, 0.5])
def test_over_like_paths_hardly_any_is_recorded_twice(seed, receipt_s, tmp_path):
    async def alike(cluster):
        cluster.receipt_s = receipt_s
        await cluster.begin()
        cluster.began = now()
        places = product(range(RECEIVERS), range(2))
        await asyncio.gather(*(cluster.feed(r, r + i, 0.0, 20.0, now() + 30) for r, i in places))
        await cluster.settle()

    cluster = simulate(alike, seed, tmp_path)

    receptions = cluster.receptions()
    recorded = Counter(keys_of(receptions[receptions["server_time"] > cluster.began + 4]))
    assert not cluster.breaches()
    assert len(recorded) > 2000 and recorded.total() < 1.05 * len(recorded)


def test_a_seed_repeats(tmp_path):
    first, second = (simulate(torment, 2, tmp_path / name) for name in "ab")

    assert first.receptions().tolist() == second.receptions().tolist()


@pytest.mark.parametrize(
    ("owner", "name", "value", "breach"),
    [
        (parcels, "HOLD_AFTER_S", 1.3, "only in memory for over 1 s"),
        (spares, "IN_MEMORY_S", 2.0, "only in memory for over 1 s"),
        (Holding, "numbers", lambda _: [], "lost"),
        (parcels, "next_parcel", lambda _: 0, "twice"),
    ],
    ids=["held late", "a long wait for receipts", "the disk is ignored", "the log is ignored"],
)
def test_a_planted_bug_is_found(owner, name, value, breach, tmp_path, monkeypatch):
    monkeypatch.setattr(owner, name, value)

    clusters = (simulate(torment, seed, tmp_path / str(seed)) for seed in range(40))
    assert any(breach in cluster.breaches() for cluster in clusters)

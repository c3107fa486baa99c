import os
from collections import Counter

import pytest

from skywatch.live.ingest.recording import deduplication, parcels
from skywatch.live.ingest.recording.holding import Holding
from tests.live.ingest.simulation import keys_of, simulate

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


def test_a_copy_that_waits_for_a_crashed_nodes_receipt_leaves_the_disk_time(tmp_path):
    """It had also rested in its socket, and then its own log stalled."""
    cluster = simulate(torment, 246, tmp_path)

    assert 0.8 < max(cluster.seconds_in_memory().values()) < 0.91


def test_with_no_fault_most_second_copies_are_dropped(tmp_path):
    cluster = simulate(calm, 1, tmp_path)

    recorded = Counter(keys_of(cluster.receptions()))
    twice = [recorded[key] for key, writes in cluster.writes.items() if len(writes) == 2]
    assert not cluster.breaches()
    assert len(twice) > 200 and twice.count(1) > 0.7 * len(twice)


def test_a_seed_repeats(tmp_path):
    first, second = (simulate(torment, 2, tmp_path / name) for name in "ab")

    assert first.receptions().tolist() == second.receptions().tolist()


@pytest.mark.parametrize(
    ("owner", "name", "value", "breach"),
    [
        (parcels, "HOLD_AFTER_S", 1.3, "only in memory for over 1 s"),
        (deduplication, "LONGEST_WAIT_S", 2.0, "only in memory for over 1 s"),
        (Holding, "numbers", lambda _: [], "lost"),
        (parcels, "next_parcel", lambda _: 0, "twice"),
    ],
    ids=["held late", "a long wait for receipts", "the disk is ignored", "the log is ignored"],
)
def test_a_planted_bug_is_found(owner, name, value, breach, tmp_path, monkeypatch):
    monkeypatch.setattr(owner, name, value)

    clusters = (simulate(torment, seed, tmp_path / str(seed)) for seed in range(40))
    assert any(breach in cluster.breaches() for cluster in clusters)

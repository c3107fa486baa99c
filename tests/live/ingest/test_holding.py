import errno
import os

import pytest

from skywatch.core.intake.records import empty_batch
from skywatch.live.ingest.cutter import Cut
from skywatch.live.ingest.holding import RESERVE_BYTES, Holding


def cut(through):
    return Cut(through, empty_batch(), b"")


@pytest.mark.parametrize("good_syncs", [0, 1])
def test_what_a_full_disk_refused_is_held_with_the_next_batch(tmp_path, monkeypatch, good_syncs):
    syncs = iter(range(good_syncs))

    def sync(_file):
        if next(syncs, None) is None:
            raise OSError(errno.ENOSPC, "No space left on device")

    holding = Holding(tmp_path)
    with monkeypatch.context() as full:
        full.setattr(os, "fsync", sync)
        holding.hold([cut(1.0), cut(1.1)])
    holding.hold([cut(1.2)])
    assert [each.through for each in Holding(tmp_path).after(0.9)] == [1.0, 1.1, 1.2]
    holding.release(1.2)
    assert not list(tmp_path.iterdir())


def test_batches_are_held_on_a_disk_that_others_keep_full(tmp_path, monkeypatch):
    holding, reserve = Holding(tmp_path), tmp_path / "reserve"
    assert holding.reserve()
    assert reserve.stat().st_blocks * 512 >= RESERVE_BYTES

    def sync(_file):
        if sum(path.stat().st_size for path in tmp_path.iterdir()) > room:
            raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", sync)
    times = [tick / 10 for tick in range(10, 60)]
    for time in times:
        room = sum(path.stat().st_size for path in tmp_path.iterdir())
        holding.hold([cut(time)])
    assert [each.through for each in Holding(tmp_path).after(0.9)] == times
    holding.release(6.0)
    assert holding.reserve()
    assert [path.stat().st_size for path in tmp_path.iterdir()] == [RESERVE_BYTES]

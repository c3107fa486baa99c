import errno
import os

import pytest

from skywatch.ingest.cutter import Cut
from skywatch.ingest.holding import Holding
from skywatch.intake.records import empty_batch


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

import asyncio
import errno
import os
import threading

import pytest

from skywatch.cluster.supervision import disk
from skywatch.cluster.supervision.disk import DiskWatch
from tests.live.ingest.rig import until


def test_a_disk_is_not_judged_by_its_first_minutes(tmp_path, monkeypatch):
    watch, estimates = DiskWatch(tmp_path), {}
    for now in range(0, 1000, 10):
        monkeypatch.setattr(watch, "free_bytes", lambda now=now: (86_400 + 990 - now) * 1000)
        watch.sample(now)
        estimates[now] = watch.days_until_full()
    assert estimates[120] is estimates[890] is None
    assert estimates[990] == pytest.approx(1.0)


@pytest.mark.parametrize("fault", [errno.EIO, errno.EROFS, "hangs"])
async def test_a_disk_has_failed_for_as_long_as_it_takes_no_writes(tmp_path, monkeypatch, fault):
    def fsync(_descriptor):
        if fault == "hangs":
            mended.wait(30)
        elif not mended.is_set():
            raise OSError(fault, "broken")

    watch, mended = DiskWatch(tmp_path), threading.Event()
    monkeypatch.setattr(disk, "SAMPLE_EVERY_S", 0.01)
    monkeypatch.setattr(os, "fsync", fsync)
    trying = asyncio.create_task(watch.keep_trying(tmp_path))
    await until(lambda: watch.has_failed)
    mended.set()
    await until(lambda: not watch.has_failed)
    trying.cancel()


def test_a_full_disk_has_not_failed(tmp_path, monkeypatch):
    def fsync(_descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", fsync)
    assert disk._takes_writes(tmp_path)

import pytest

from skywatch.cluster.supervision.disk import DiskWatch


def test_a_disk_is_not_judged_by_its_first_minutes(tmp_path, monkeypatch):
    watch, estimates = DiskWatch(tmp_path), {}
    for now in range(0, 1000, 10):
        monkeypatch.setattr(watch, "free_bytes", lambda now=now: (86_400 + 990 - now) * 1000)
        watch.sample(now)
        estimates[now] = watch.days_until_full()
    assert estimates[120] is estimates[890] is None
    assert estimates[990] == pytest.approx(1.0)

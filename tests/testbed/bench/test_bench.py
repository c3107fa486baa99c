"""The benchmark and `replay`, through the command line, on a small real cluster."""

import contextlib
import json
import subprocess
import sys

import psutil
import pytest

from tests.support.cluster import Cluster, skywatch, wait_until

pytestmark = pytest.mark.cluster

SMALL = ("mixed", *(f"--set={change}" for change in ("receivers=30", "aircraft=40", "operators=2")))


def test_a_run_is_timed_and_its_verdicts_replay(tmp_path):
    skywatch("simulate", *SMALL, "--world-only", "--out", tmp_path)
    inputs = tmp_path / "receivers.csv", tmp_path / "operators.geojson"
    with Cluster.up(tmp_path / "cluster", *inputs) as cluster:
        assert "no verdict yet" in cluster.run("replay", "--sample", 5, check=False).stderr
        cluster.run("bench", *SMALL, "--set=duration_s=15", "--set=quiet_s=5", "--out", tmp_path)
        report = json.loads((tmp_path / "report.json").read_text())
        assert report["verdict_wait_s"]["count"] > 300
        assert report["verdict_wait_s"]["missing"] < 5
        assert report["load"]["receptions_per_s"] > 100 and report["cost"]["cores"] > 0

        sampled = cluster.run("replay", "--sample", 200).stdout.splitlines()
        ids = [json.loads(line)["id"] for line in sampled]
        assert len(set(ids)) == 200
        assert cluster.run("replay", ids[0]).stdout.splitlines() == sampled[:1]
        for unknown, why in (
            ("abcdef-1-0-1799150000", "there is no verdict"),
            ("x", "not a verdict"),
        ):
            refused = cluster.run("replay", unknown, check=False)
            assert refused.returncode == 1 and why in refused.stderr

        check_no_worker_outlives_sigterm(tmp_path / "cluster", tmp_path / "stopped")


def test_a_small_world_reports_its_fault_and_its_data_centres(tmp_path):
    sizes = "receivers=30", "aircraft=40", "hub_receivers=5", "hub_aircraft=5", "operators=2"
    changes = (*sizes, "streams=9", "worldwide=1", "quiet_s=0", "duration_s=10")
    fault = "--fault=reconnect", "--fault-after=3", "--fault-s=2"
    options = "--scale=0.01", *(f"--set={change}" for change in changes), *fault
    done = skywatch("bench", "world", *options, "--out", tmp_path, check=False)

    assert "from_s=0" in done.stdout, done.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    resumed = report["fault"]["streams_current_after_s"]
    assert (resumed["count"], resumed["missing"]) == (9, 0)
    assert report["fault"]["meanwhile"]["verdict_wait_s"]["max"] > 1.5
    assert report["wrong"]["verdicts_out_of_order"] == 0
    assert report["wrong"]["of_all_aircraft_no_verdict"] == 0
    assert len(report["gbit_s_between_datacenters"]) == 6
    repair = report["where_the_time_went"]["repair"]
    assert repair["over_after_s"]["streams behind"]["of"] == 9
    assert repair["roles"]["ingest"]["cores"] > 0 and repair["timed"]["typical"]["all"] > 0


def check_no_worker_outlives_sigterm(cluster, out):
    arguments = ["bench", *SMALL, "--set=duration_s=3600", "--dir", cluster, "--out", out]
    with subprocess.Popen([sys.executable, "-m", "skywatch", *arguments]) as bench:
        try:
            wait_until(lambda: len(list(out.glob("*.part"))) == 7)
            workers = psutil.Process(bench.pid).children(recursive=True)
        finally:
            bench.terminate()
    assert len(workers) >= 3
    wait_until(lambda: not any(map(is_alive, workers)))


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False

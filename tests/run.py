"""Runs every test, on as many cores as there are. This is `make test`.

First it compiles, so that the workers do not each do so. Then come the tests that start no servers,
one to a core. Last come those that do, with two cores each, and with the schedules of faults on
cores of their own.
"""

import asyncio
import json
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import click
import psutil

from skywatch.cluster.supervision.compiling import run_compile_jobs
from tests.conftest import DURATIONS
from tests.support.releases import RELEASES, compile_release

_REPORTS = Path("build/tests")
_BYTES_A_WORKER = 2 << 30
_SCHEDULES = 6  # in tests/faults
_CORES_A_CLUSTER = 2
_SLOW_S = 15
_began = time.monotonic()


def say(text):
    minutes, seconds = divmod(round(time.monotonic() - _began), 60)
    print(f"[{minutes}:{seconds:02}] {text}", flush=True)


def pytest(name, cores, workers, *selection):
    """Returns whether they passed. Their output is printed whole, since two runs may overlap."""
    workers = max(min(workers, psutil.virtual_memory().total // _BYTES_A_WORKER), 1)
    say(f"{name}: starting {workers} workers on {len(cores)} cores")
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, "-m", "pytest", "-q"]
    command += [f"-n{workers}", "--durations=15", f"--junitxml={_REPORTS / name}.xml", *selection]
    with (output := _REPORTS / f"{name}.log").open("w") as file:
        failed = subprocess.run(command, stdout=file, stderr=file).returncode
    say(f"{name}:\n{output.read_text()}")
    return not failed


def cluster_runs(cores):
    """The arguments of each run of pytest that goes on at once.

    A schedule may go beyond its own cores, since a slow restart leaves it too little traffic.
    """
    own = _SCHEDULES * _CORES_A_CLUSTER
    if len(cores) < 2 * own:
        return [("clusters", cores, len(cores) // (2 * _CORES_A_CLUSTER), "-mcluster")]
    rest = cores[own:]
    return [
        ("faults", cores, _SCHEDULES, "-mcluster", "tests/faults"),
        ("clusters", rest, len(rest) // _CORES_A_CLUSTER, "-mcluster", "--ignore=tests/faults"),
    ]


def write_durations():
    seconds = Counter()
    for report in _REPORTS.glob("*.xml"):
        for test in ElementTree.parse(report).iter("testcase"):
            for group in test.iterfind("properties/property[@name='group']"):
                seconds[group.get("value")] += float(test.get("time"))
    slow = {group: round(each) for group, each in seconds.most_common() if each >= _SLOW_S}
    DURATIONS.write_text(json.dumps(slow, indent=1) + "\n")


@click.command(help=__doc__)
@click.option("--store-durations", is_flag=True, help="Only note what was slow in the last run.")
def main(store_durations):
    if store_durations:
        return write_durations()
    cores = sorted(os.sched_getaffinity(0))
    _REPORTS.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(max(len(cores) // 4, 1)) as pool:
        releases = pool.map(compile_release, RELEASES)
        asyncio.run(run_compile_jobs(_REPORTS, lambda done: say(f"compiled {done}")))
        passed = [pytest("others", cores, len(cores), "-mnot cluster")]
        list(releases)
    with ThreadPoolExecutor() as pool:
        passed += pool.map(lambda run: pytest(*run), cluster_runs(cores))
    say("Every run passed." if all(passed) else "Some tests FAILED.")
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()

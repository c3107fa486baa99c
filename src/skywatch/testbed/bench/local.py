"""A whole benchmark on one machine: a new cluster, and a process for each part."""

import asyncio
import contextlib
import math
import multiprocessing
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Final

from skywatch.base.children import dying_with_parent
from skywatch.base.errors import InputError, SkywatchError
from skywatch.cluster.config import Config, load_config
from skywatch.cluster.supervision.control import read_status
from skywatch.testbed.bench.clients import run_clients
from skywatch.testbed.bench.load import run_load
from skywatch.testbed.bench.meter import run_meter
from skywatch.testbed.bench.plan import Part, Plan
from skywatch.testbed.simulator.live import Route
from skywatch.testbed.simulator.scenario import Scenario

LEAD_S: Final = 15.0
"""For the load to build its world and connect."""
_READY_S: Final = 300.0
_FRAMES_PER_FEEDER: Final = 400_000
_RECEIVERS_PER_FEEDER: Final = 2000
_AIRCRAFT_PER_LISTENER: Final = 10_000


@contextlib.contextmanager
def new_cluster(folder: Path) -> Iterator[Config]:
    """Run `skywatch up` on the receivers and operators in the folder."""
    home = folder / "cluster"
    if home.exists():
        raise InputError(f"{home} exists; give it as --dir while it runs, or choose another --out")
    inputs = ["--receivers", folder / "receivers.csv", "--operators", folder / "operators.geojson"]
    command = [sys.executable, "-m", "skywatch", "up", "--dir", str(home), *map(str, inputs)]
    with (
        (folder / "up.log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log, preexec_fn=dying_with_parent()) as up,
    ):
        try:
            deadline = time.monotonic() + _READY_S
            while not _is_ready(home):
                if up.poll() is not None or time.monotonic() > deadline:
                    raise SkywatchError(f"the cluster did not become ready; see {log.name}")
                time.sleep(0.5)
            yield load_config(home)
        finally:
            up.terminate()


def run_parts(plan: Plan, folder: Path, share: Part | None, *, meter: bool) -> None:
    """Run this machine's share of the feeders and of the operators, each in enough processes."""
    feeders = _split(share, _feeders_needed(plan.scenario) * (1 + (plan.route != Route.ONCE)))
    listeners = _split(share, plan.scenario.aircraft / _AIRCRAFT_PER_LISTENER)
    config, spawn = load_config(folder), multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(len(feeders) + len(listeners) + 1, spawn, _end_with_parent) as pool:
        jobs = [pool.submit(run_load, plan, config, part) for part in feeders]
        jobs += [pool.submit(_listen, plan, config, part) for part in listeners]
        if meter:
            jobs.append(pool.submit(run_meter, plan, config))
        try:
            for job in as_completed(jobs):
                job.result()
        finally:  # else the pool would wait for the others to reach the end of the run
            for worker in multiprocessing.active_children():
                worker.kill()


def _end_with_parent() -> None:
    def watch() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=watch, daemon=True).start()


def _feeders_needed(scenario: Scenario) -> float:
    frames = 2 * scenario.aircraft * scenario.copies * (1 + scenario.other_frames)
    return max(frames / _FRAMES_PER_FEEDER, scenario.receivers / _RECEIVERS_PER_FEEDER)


def _split(share: Part | None, needed: float) -> list[Part]:
    if share is None:
        return []
    index, machines = share
    each = math.ceil(needed / machines)
    return [(index * each + process, machines * each) for process in range(each)]


def _listen(plan: Plan, config: Config, part: Part) -> None:
    asyncio.run(run_clients(plan, config, part))


def _is_ready(home: Path) -> bool:
    with contextlib.suppress(SkywatchError):
        return read_status(load_config(home)).ready
    return False

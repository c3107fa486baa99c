"""A whole benchmark on one machine: a new cluster, and a process for each part."""

import contextlib
import math
import multiprocessing
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ProcessPoolExecutor, as_completed, wait
from functools import partial
from pathlib import Path
from typing import Final

import uvloop

from skywatch.base.children import dying_with_parent
from skywatch.base.errors import InputError, SkywatchError
from skywatch.cluster.config import Config, Role, load_config
from skywatch.cluster.supervision.control import read_status
from skywatch.testbed.bench.clients import Stream, run_clients, timed_streams, untimed_streams
from skywatch.testbed.bench.faults import MEASURING_S, inflict
from skywatch.testbed.bench.load import Feeders, feed_addresses, run_load
from skywatch.testbed.bench.meter import run_meter
from skywatch.testbed.bench.plan import Part, Plan
from skywatch.testbed.bench.watcher import run_watcher
from skywatch.testbed.simulator.live import Route
from skywatch.testbed.simulator.scenario import Scenario

LEAD_S: Final = 15.0
"""For the load to build its world and connect, and a second more for each so many receivers."""
RECEIVERS_A_SECOND: Final = 3000
_READY_S: Final = 300.0
_FRAMES_PER_FEEDER: Final = 1_000_000
_RECEIVERS_PER_FEEDER: Final = 5000
_AIRCRAFT_PER_LISTENER: Final = 10_000
_AIRCRAFT_PER_READER: Final = 60_000


@contextlib.contextmanager
def new_cluster(folder: Path, *options: str) -> Iterator[Config]:
    """Run `skywatch up` on the receivers and operators in the folder."""
    home = folder / "cluster"
    if home.exists():
        raise InputError(f"{home} exists; give it as --dir while it runs, or choose another --out")
    inputs = ["--receivers", folder / "receivers.csv", "--operators", folder / "operators.geojson"]
    command = [sys.executable, "-m", "skywatch", "up", "--dir", str(home), *map(str, inputs)]
    command += options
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
    """Run this machine's share of the feeders and of the operators, each in enough processes.

    With `meter` it is one of the cluster's machines, and also inflicts its part of the fault.
    """
    config, spawn = load_config(folder), multiprocessing.get_context("spawn")
    if plan.fault:
        plan.fault.victims(config.layout)
    work = [*_shared_work(plan, config, share)] if share else []
    if meter:
        work += [partial(run_meter, plan, config), *(_near_work(plan, config) if plan.near else ())]
    if meter and share:
        work.append(partial(run_watcher, plan, config))
    with ProcessPoolExecutor(len(work), spawn, _end_with_parent) as pool:
        jobs = [pool.submit(each) for each in work]
        try:
            if meter and plan.fault:
                patience_s = plan.harmed[0] - MEASURING_S - time.time()
                for job in wait(jobs, patience_s, FIRST_EXCEPTION).done:
                    job.result()
                inflict(plan.fault, config, plan.harmed[0])
            for job in as_completed(jobs):
                job.result()
        finally:  # else the pool would wait for the others to reach the end of the run
            for worker in multiprocessing.active_children():
                worker.kill()


def _shared_work(plan: Plan, config: Config, share: Part) -> Iterator[Callable[[], None]]:
    scenario, listen = plan.scenario, partial(_listen, plan, config, urls=config.api_urls)
    for part in _split(share, scenario.aircraft / _AIRCRAFT_PER_LISTENER):
        yield partial(listen, str(part[0]), timed_streams(scenario, part))
    if not plan.near:
        for part in _split(share, _feeders_needed(scenario) * (1 + (plan.route != Route.ONCE))):
            yield partial(run_load, plan, config, Feeders(part))
        for part in _split(share, _readers_needed(scenario)):
            yield partial(listen, f"untimed-{part[0]}", untimed_streams(scenario, part))


def _near_work(plan: Plan, config: Config) -> Iterator[Callable[[], None]]:
    """A receiver's two connections come from two processes, which simulate the same frames."""
    own = {node.machine for node in config.local_nodes}
    machines = feed_addresses(plan, config.layout)
    for place, (address, machine) in enumerate(machines.items()):
        for second in range(1 + (plan.route is Route.TWICE)) if machine in own else ():
            share = (place - second) % len(machines), len(machines)
            for part in _split(share, _feeders_needed(plan.scenario)):
                yield partial(run_load, plan, config, Feeders(part, address, bool(second)))
    gateways = [node for node in config.layout.with_role(Role.GATEWAY) if node.ports]
    for place, (node, url) in enumerate(zip(gateways, config.api_urls, strict=True)):
        if node.machine in own:
            streams = untimed_streams(plan.scenario, (place, len(gateways)))
            yield partial(_listen, plan, config, f"untimed-{place}", streams, [url])


def _end_with_parent() -> None:
    def watch() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=watch, daemon=True).start()


def _feeders_needed(scenario: Scenario) -> float:
    copies = scenario.aircraft * scenario.copies + scenario.hub_aircraft * scenario.hub_copies
    frames = 2 * copies * (1 + scenario.other_frames)
    return max(frames / _FRAMES_PER_FEEDER, scenario.receivers / _RECEIVERS_PER_FEEDER)


def _readers_needed(scenario: Scenario) -> float:
    """For the untimed streams."""
    streams = untimed_streams(scenario, (0, 1))
    skies = sum(1 if s.operator < 0 else (not s.is_alerts) / scenario.operators for s in streams)
    return skies * scenario.aircraft / _AIRCRAFT_PER_READER


def _split(share: Part, needed: float) -> list[Part]:
    index, machines = share
    each = math.ceil(needed / machines)
    return [(index * each + process, machines * each) for process in range(each)]


def _listen(plan: Plan, config: Config, name: str, streams: list[Stream], urls: list[str]) -> None:
    uvloop.run(run_clients(plan, config, name, streams, urls))


def _is_ready(home: Path) -> bool:
    with contextlib.suppress(SkywatchError):
        return read_status(load_config(home)).ready
    return False

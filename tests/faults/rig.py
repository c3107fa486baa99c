"""Runs feeders and operators against a cluster, while something else harms it."""

import contextlib
import itertools
import json
import math
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import msgspec
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import shapely
from shapely.geometry import mapping, shape

from skywatch.history.archive.tables.deriving import restored
from skywatch.history.archive.tables.parts import table_of
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.scenario import (
    FAR_AIRPORT,
    SCENARIOS,
    Attack,
    Jamming,
    Scenario,
    Spoof,
)
from skywatch.testbed.simulator.simulation import Simulation
from tests.faults.catalogue import FAULTS
from tests.faults.credentials import ROTATION, rotate
from tests.faults.datacenters import (
    DATACENTER_FAULTS,
    SPREAD_ROLLING,
    Geography,
    ReleasedSpreadFleet,
    SpreadFleet,
)
from tests.faults.feeders import run_feeders
from tests.faults.fleet import Fleet
from tests.faults.habits import Crowd
from tests.faults.membership import FLEET_FAULTS
from tests.faults.nemesis import Nemesis
from tests.faults.network import NETWORK_FAULTS, RoutedFleet
from tests.faults.operators import Habit, Listener, authority_of, run_operators
from tests.faults.record import FLOOD, Replay, append
from tests.faults.rolling import (
    FROM_RELEASE,
    LAST_RELEASE,
    ROLLING,
    build_next,
    roll_from_release,
    roll_to_next,
)
from tests.faults.tables import verdicts_after_faults
from tests.faults.upgrades import (
    PYTHON,
    RELEASES,
    UPGRADES,
    ReleasedCluster,
    ReleasedFleet,
    check_out,
)
from tests.faults.webhooks import endpoints
from tests.support.cluster import SKYWATCH, Cluster, uuid_of

ALL_FAULTS = FAULTS | FLEET_FAULTS | NETWORK_FAULTS | DATACENTER_FAULTS | UPGRADES
ALL_FAULTS |= {ROLLING: roll_to_next, FROM_RELEASE: roll_from_release, ROTATION: rotate}
_RELEASES = RELEASES | {FROM_RELEASE: LAST_RELEASE}
QUIET_S = 15
"""For the clocks to be learned, before the first spoof or fault."""
CALM_S = 28
"""After a repair: the 20 s that are excused, and some that are not."""

_SPOOFS = Scenario(
    duration_s=7200,
    quiet_s=QUIET_S,
    attacks=(
        FAR_AIRPORT,
        Attack(Spoof.JUMP, 200),
        Attack(Spoof.JUMP, 20),
        Attack(Spoof.FROZEN),
        Attack(Spoof.JUMP, 200, entering=True),
    ),
    attack_s=45,
    other_frames=1,
)
WORLDS = {
    "small": replace(
        _SPOOFS,
        receivers=50,
        aircraft=100,
        copies=8,
        operators=2,
        attacks_per_minute=12,
        jamming=Jamming(aircraft=20, after_s=2, lasts_s=60),
    ),
    "medium": replace(
        _SPOOFS,
        receivers=300,
        aircraft=800,
        attacks_per_minute=40,
        jamming=Jamming(aircraft=100, after_s=2, lasts_s=120),
    ),
    "crowded": replace(  # with enough feeders for an ingest node to send some on
        _SPOOFS,
        receivers=1400,
        aircraft=1400,
        attacks_per_minute=40,
        jamming=Jamming(aircraft=100, after_s=2, lasts_s=120),
    ),
    "peak": replace(
        SCENARIOS["peak"],
        duration_s=7200,
        quiet_s=QUIET_S,
        attacks=_SPOOFS.attacks,
        jamming=Jamming(after_s=25),
    ),
}
WORLDS["counterless"] = replace(WORLDS["small"], clocks="missing")
_RECEIVERS_PER_PROCESS = 1400
_PATIENCE_S = 400
_STRETCH_S = 100  # at peak, exporting that takes about 4 GB of scratch
_EXPORT = pa.schema(
    {"id": "i8", "receiver": "str", "server_time": "f8"}
    | {"clock": "i8", "signal": "u1", "frame": "binary"}
)
_ARCHIVED = pa.schema({"node": "str", "saved": "f8", "id": "i8"})


def write_inputs(folder, scenario):
    """The simulator's world, with a receiver to flood from and an operator for all other air."""
    simulation = Simulation(scenario)
    write_world(folder, simulation)
    with (folder / "receivers.csv").open("a") as receivers:
        print(f"{FLOOD},{uuid_of(FLOOD)},-60,-150,0", file=receivers)
    regions = simulation.operators
    taken = shapely.union_all([shape(each["geometry"]) for each in regions["features"]])
    rest = mapping(shapely.box(-180, -90, 180, 90) - taken)
    regions["features"].append({"type": "Feature", "properties": {"id": "rest"}, "geometry": rest})
    (folder / "operators.geojson").write_text(json.dumps(regions))
    return folder / "receivers.csv", folder / "operators.geojson"


def run_locally(
    folder,
    scenario,
    faults,
    calm_s=CALM_S,
    other_processor=True,
    crowd=Crowd(),  # noqa: B008
    geography=Geography(),  # noqa: B008
):
    """Start a cluster, put it through the named faults in turn, and leave the record."""
    inputs = write_inputs(folder, scenario)
    for name in {*_RELEASES, ROLLING, SPREAD_ROLLING}.intersection(faults):
        check_out(folder, _RELEASES[name]) if name in _RELEASES else build_next(folder)
        with Cluster.up(folder / "rehearsal", *inputs):
            pass  # which compiles this release beforehand, as the runbook says to
    with _cluster_for(faults, geography, folder / "cluster", *inputs) as cluster:
        nemesis = Nemesis(cluster, folder, random.Random(scenario.seed))
        with load(folder, scenario, cluster, crowd), _weighing(folder, cluster):
            time.sleep(QUIET_S)
            for name in faults:
                fault = nemesis.inflict(name, ALL_FAULTS[name])
                if not fault.recovered:
                    break
                time.sleep(max(fault.ended + calm_s - time.time(), 3))
        collect(folder, cluster.folder, other_processor)
        _list_archived(folder, cluster.nodes(role="archiver"))


def _cluster_for(faults, geography, *paths):
    if SPREAD_ROLLING in faults:
        return ReleasedSpreadFleet.up(*paths, geography)
    if DATACENTER_FAULTS.keys() & faults:
        return SpreadFleet.up(*paths, geography)
    if any(name.startswith("upgrade-machines") for name in faults):
        return ReleasedFleet.up(*paths)
    if UPGRADES.keys() & faults:
        return ReleasedCluster.up(*paths, "--no-restart")
    if NETWORK_FAULTS.keys() & faults:
        return RoutedFleet.up(*paths)
    if FLEET_FAULTS.keys() & faults or ROTATION in faults:
        return Fleet.up(*paths)
    return Cluster.up(*paths, "--no-restart")


@contextlib.contextmanager
def load(folder, scenario, cluster, crowd, webhook_port=0):
    """The sky runs from the start of the block to its end. With no `crowd`, `feed` supplies it."""
    status, authority = cluster.status(), authority_of(cluster.folder)
    listeners = _listeners(folder, scenario, cluster)
    parts, spawn = math.ceil(scenario.receivers / _RECEIVERS_PER_PROCESS), _spawning()
    feeding = parts if crowd else 0
    together = spawn.Barrier(parts + feeding + 1, timeout=600)
    began, stop, finish = (spawn.Value("d") for _ in range(3))
    sending = folder, scenario, crowd, status["feed"], together, began, stop
    listening = folder, status["api"], authority, together, finish
    hooked = [each.operator for each in listeners if each.habit is Habit.RESTLESS]
    with contextlib.ExitStack() as stack:
        stack.enter_context(endpoints(folder, hooked, cluster, status["api"][0], webhook_port))
        for i in range(parts):
            stack.enter_context(_process(run_operators, listeners[i::parts], *listening))
        stack.callback(lambda: setattr(finish, "value", time.time() + 3))
        for i in range(feeding):
            stack.enter_context(_process(run_feeders, (i, parts), *sending))
        stack.callback(lambda: setattr(stop, "value", time.time() + 2))
        together.wait()
        began.value = math.ceil(time.time()) + 2 + 2 * feeding
        together.wait()
        time.sleep(max(began.value - time.time(), 0))
        yield


def feed(folder, scenario, cluster, crowd, part, start, seconds):
    """One part of the crowd, for when one machine's network cannot carry it all."""
    times = (SimpleNamespace(value=each) for each in (start, start + seconds))
    folder.mkdir(parents=True, exist_ok=True)
    addresses = cluster.status()["feed"]
    run_feeders(part, folder, scenario, crowd, addresses, threading.Barrier(1), *times)


def _spawning():
    return multiprocessing.get_context("spawn")


@contextlib.contextmanager
def _process(target, *arguments):
    process = _spawning().Process(target=target, name=target.__name__, args=arguments, daemon=True)
    process.start()
    yield
    process.join()
    assert process.exitcode == 0, f"{target.__name__} failed"


def _listeners(folder, scenario, cluster):
    operators = [f"op{number + 1}" for number in range(scenario.operators)] + ["rest"]

    with ThreadPoolExecutor(4) as threads:
        tokens = dict(zip(operators, threads.map(cluster.token, operators), strict=True))
    (folder / "tokens.json").write_text(json.dumps(tokens))
    middle = operators[scenario.operators // 2 :]  # where the jamming is
    habits = {Habit.STEADY: operators, Habit.RESTLESS: middle[:4], Habit.LATECOMER: middle[:1]}
    return [Listener(each, habit) for habit in Habit for each in habits[habit]]


@contextlib.contextmanager
def _weighing(folder, cluster):
    done = threading.Event()

    def weigh():
        while not done.wait(1):
            with contextlib.suppress(psutil.Error):
                for child in psutil.Process(cluster.process.pid).children():
                    size = {"pid": child.pid, "mib": child.memory_info().rss >> 20}
                    size |= {"node": [child.name()], "time": time.time()}
                    append(folder / "memory.jsonl", size)

    with ThreadPoolExecutor(1) as thread:
        weighed = thread.submit(weigh)
        try:
            yield
        finally:
            done.set()
        weighed.result()


def collect(folder, cluster_folder, other_processor=True):
    """Ask the cluster for its receptions, and to replay verdicts that operators were sent."""
    generic = {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""} if other_processor else {}
    old = ["--old-python", python] if (python := folder / PYTHON).exists() else []
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        exported = threads.submit(_export, folder, cluster_folder)
        sample = "a sample", 200, cluster_folder, [*old, "--sample", "200"], generic
        replays = [threads.submit(_replay, *sample)]
        for fault, ids in verdicts_after_faults(folder):
            replays.append(threads.submit(_replay, fault, len(ids), cluster_folder, old + ids))
    exported.result()
    (folder / "replay.json").write_bytes(msgspec.json.encode([each.result() for each in replays]))


def _export(folder, cluster_folder):
    """A long run goes in stretches, to save room. What a cluster cannot export counts as lost."""
    times = pq.ParquetFile(folder / "messages.parquet").read(["time"])["time"].to_numpy()
    edges = [None, *range(int(times.min()) + _STRETCH_S, int(times.max()), _STRETCH_S), None]
    (scratch := folder / "scratch").mkdir(exist_ok=True)

    def export(number, since, until):
        path = scratch / f"export-{number}.parquet"
        limits = [f"--{name}={at}" for name, at in (("since", since), ("until", until)) if at]
        done = _ask(["export", "receptions", "--dir", cluster_folder, "--out", path, *limits], {})
        if done.returncode:
            print(f"export failed: {done.stderr.decode()}", file=sys.stderr)
            pq.write_table(_EXPORT.empty_table(), path)
        shutil.move(path, folder / path.name)

    with ThreadPoolExecutor(2) as threads:
        list(threads.map(export, itertools.count(), edges, edges[1:]))


def _list_archived(folder, archivers):
    tables = [_ARCHIVED.empty_table()]
    for node in archivers:
        for path in Path(node["data_dir"]).glob("segments/*/*/receptions-*.parquet"):
            ids = restored(table_of(path.read_bytes()))["id"]
            columns = [pa.repeat(each, len(ids)) for each in (node["name"], path.stat().st_mtime)]
            tables.append(pa.table([*columns, ids], schema=_ARCHIVED))
    pq.write_table(pa.concat_tables(tables), folder / "archived.parquet")


def _replay(what, asked, cluster_folder, arguments, environment=None):
    done = _ask(["replay", "--dir", cluster_folder, *arguments], environment or {})
    verdicts = [*map(msgspec.Raw, done.stdout.splitlines())]
    return Replay(what, asked, done.returncode, done.stderr.decode()[-2000:], verdicts)


def _ask(arguments, environment):
    command = ["timeout", str(_PATIENCE_S), *SKYWATCH, *arguments]
    return subprocess.run(command, capture_output=True, env=os.environ | environment)

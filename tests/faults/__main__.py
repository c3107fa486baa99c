"""The fault suite: `python -m tests.faults --help`."""

import os
import random
import shutil
import signal
import sys
import threading
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import click

from skywatch.testbed.simulator.live import Route
from tests.faults import rig
from tests.faults.bugs import BUGS, plant
from tests.faults.catalogue import FAULTS
from tests.faults.datacenters import DATACENTER_FAULTS, LOSSES, SPREAD_ROLLING, Geography
from tests.faults.habits import Crowd, Feeding
from tests.faults.membership import FLEET_FAULTS
from tests.faults.operators import authority_of, resume_alerts
from tests.faults.promises import check
from tests.support.cluster import Cluster

FOLDER = click.Path(file_okay=False, path_type=Path, resolve_path=True)
out_option = click.option("--out", type=FOLDER, required=True, help="Gets the record.")
cluster_option = click.option("--dir", "cluster", type=FOLDER, required=True, help="Any machine's.")
feeders_option = click.option(
    "--feeders", type=click.Choice(Feeding, case_sensitive=False), default=Feeding.PROMPT
)
route_option = click.option(
    "--route",
    type=click.Choice([Route.ONCE, Route.TWICE], case_sensitive=False),
    default=Route.ONCE,
    help="Whether each receiver has one connection or two.",
)
uneven_option = click.option(
    "--uneven", is_flag=True, help="Some second connections are slower, miss frames, or are absent."
)
seed_option = click.option("--seed", default=0)
jobs_option = click.option("--jobs", default=1, help="Clusters at a time. Each needs two cores.")


def world_option(default):
    return click.option("--world", type=click.Choice(list(rig.WORLDS)), default=default)


@click.group()
def main():
    """Harm a cluster under load, and check its promises from outside."""


@main.command()
@click.argument("faults", nargs=-1, type=click.Choice(list(rig.ALL_FAULTS)), metavar="[FAULT]...")
@out_option
@world_option("medium")
@feeders_option
@route_option
@uneven_option
@seed_option
@jobs_option
@click.option("--each", default=6, help="Faults for each cluster.")
def local(faults, out, world, feeders, route, uneven, seed, jobs, each):
    """Run the named faults, or all but partitions and upgrades. Keeps the records of failures."""
    faults = faults or [*random.Random(seed).sample(list(FAULTS), len(FAULTS)), *FLEET_FAULTS]
    batches = _batches(faults, each, alone=FLEET_FAULTS)
    with ProcessPoolExecutor(jobs) as pool:
        runs = [
            pool.submit(_run, out, world, Crowd(feeders, route, uneven), seed + i, batch)
            for i, batch in enumerate(batches)
        ]
    sys.exit(not all(run.result() for run in runs))


@main.command()
@click.argument("faults", nargs=-1, type=click.Choice([*DATACENTER_FAULTS]), metavar="[FAULT]...")
@out_option
@world_option("peak")
@uneven_option
@seed_option
@jobs_option
@click.option("--each", default=4, help="Faults for each cluster.")
@click.option("--machines", default=9, type=click.IntRange(3))
@click.option("--lost", "lost_s", default=Geography().lost_s, help="Seconds that each fault lasts.")
@click.option("--mtu", default=Geography().mtu, help="The largest packet, in bytes.")
def datacenters(faults, out, world, uneven, seed, jobs, each, **shape):
    """Lose each of three distant data centres in every way, heal a machine, and upgrade."""
    faults, crowd = faults or [*LOSSES, SPREAD_ROLLING], Crowd(route=Route.TWICE, uneven=uneven)
    batches = _batches(faults, each, alone=[SPREAD_ROLLING])
    with ProcessPoolExecutor(jobs) as pool:
        runs = [
            pool.submit(_run, out, world, crowd, seed + i, batch, Geography(**shape))
            for i, batch in enumerate(batches)
        ]
    sys.exit(not all(run.result() for run in runs))


def _batches(faults, each, alone):
    """The faults for each cluster."""
    shared = [name for name in faults if name not in alone]
    batches = [shared[first : first + each] for first in range(0, len(shared), each)]
    return batches + [[name] for name in faults if name in alone]


def _run(out, world, crowd, seed, faults, geography=None):
    folder = out / f"seed-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    try:
        scenario = replace(rig.WORLDS[world], seed=seed)
        rig.run_locally(folder, scenario, faults, crowd=crowd, geography=geography or Geography())
        report = check(folder)
        passed = not report.breaches
    except Exception:
        report, passed = traceback.format_exc(), False
    again = f"local --feeders {crowd.feeding} --route {crowd.route}"
    if geography:
        again = "datacenters --machines {} --lost {} --mtu {}".format(*geography)
    again += " --uneven" * crowd.uneven
    again += f" --world {world} --seed {seed} --each {len(faults)}"
    click.echo(f"{'passed' if passed else 'FAILED'}: {again} {' '.join(faults)}\n{report}\n")
    if passed:
        shutil.rmtree(folder)
    return passed


@main.command()
@click.argument("names", nargs=-1, type=click.Choice(list(BUGS)), metavar="[BUG]...")
@out_option
@jobs_option
def bugs(names, out, jobs):
    """Plant each bug in a cluster of its own.

    Passes if each breaks its promise, and the same run with no bug keeps that promise.
    """
    chosen = {name: BUGS[name] for name in names or BUGS}
    with ProcessPoolExecutor(jobs) as pool:
        trials = {(bug.fault, bug.route) for bug in chosen.values()}
        controls = {each: pool.submit(_try, out / "-".join(each), *each) for each in trials}
        runs = {
            name: pool.submit(_try, _place(out, name), bug.fault, bug.route, bug)
            for name, bug in chosen.items()
        }
        caught = [
            _judge(out, name, runs[name].result(), controls[bug.fault, bug.route].result())
            for name, bug in chosen.items()
        ]
    sys.exit(not all(caught))


def _place(out, name):
    return out / name.replace(" ", "-")


def _try(folder, fault, route, bug=None):
    """Returns the breaches. Only the record of a sound run with no bug is deleted."""
    shutil.rmtree(folder, ignore_errors=True)
    os.environ["PYTHONPATH"] = str(plant(bug, folder)) if bug else ""
    crowd = Crowd(route=route)
    rig.run_locally(folder, rig.WORLDS["medium"], [fault], other_processor=False, crowd=crowd)
    if not (breaches := check(folder).breaches) and not bug:
        shutil.rmtree(folder)
    return breaches


def _judge(out, name, broken, broken_anyway):
    promise = BUGS[name].breaks
    outcome = (
        "UNPROVEN" if promise in broken_anyway else "caught" if promise in broken else "MISSED"
    )
    counts = ", ".join(f"{each} ({breach.during.total()})" for each, breach in broken.items())
    click.echo(f"{outcome}: {name}: broke {counts or 'nothing'}")
    if outcome == "caught":
        shutil.rmtree(_place(out, name))
    return outcome == "caught"


@main.command()
@out_option
@world_option("peak")
def inputs(out, world):
    """Write the receivers and operators, for `skywatch init`."""
    rig.write_inputs(out, rig.WORLDS[world])


@main.command()
@out_option
@cluster_option
@world_option("peak")
@feeders_option
@route_option
@uneven_option
@seed_option
@click.option("--seconds", default=600)
@click.option("--webhook-port", default=0, help="The cluster posts alerts to it. By default, any.")
@click.option("--listen-only", is_flag=True, help="`feed` runs on other machines.")
def load(out, cluster, world, feeders, route, uneven, seed, seconds, webhook_port, listen_only):
    """Feed and listen to a running cluster, while you harm it and write OUT/faults.jsonl.

    SIGTERM ends the run early, with a whole record.
    """
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    scenario = replace(rig.WORLDS[world], seed=seed)
    rig.write_inputs(out, scenario)
    crowd = None if listen_only else Crowd(feeders, route, uneven)
    with rig.load(out, scenario, Cluster(cluster), crowd, webhook_port):
        click.echo(f"feeding from {time.time():.0f}")
        stopped.wait(seconds)


@main.command()
@out_option
@cluster_option
@world_option("peak")
@feeders_option
@route_option
@uneven_option
@seed_option
@click.option("--seconds", default=600)
@click.option("--start", type=float, required=True, help="Unix seconds, the same for all parts.")
@click.option("--part", type=(int, int), required=True, help="I N: every Nth receiver from I.")
def feed(out, cluster, world, feeders, route, uneven, seed, seconds, start, part):
    """Feed beside `load --listen-only`. Afterwards, copy the files in OUT to its record."""
    scenario = replace(rig.WORLDS[world], seed=seed)
    rig.feed(out, scenario, Cluster(cluster), Crowd(feeders, route, uneven), part, start, seconds)


@main.command()
@click.argument("url")
@out_option
@cluster_option
def resume(url, out, cluster):
    """While `load` runs, open 80 alert streams from the first alert on the gateway at URL."""
    resume_alerts(out, url, authority_of(cluster))


@main.command("check")
@out_option
@click.option("--dir", "cluster", type=FOLDER, help="Export and replay from this cluster first.")
def check_record(out, cluster):
    """Check a record."""
    if cluster:
        rig.collect(out, cluster)
    click.echo(report := check(out))
    sys.exit(bool(report.breaches))


if __name__ == "__main__":
    main()

"""How long alerts and verdicts wait while leaders change: `python -m benchmarks.failover --help`.

Six machines in three distant data centres, as in the fault rig, so it needs root and five cores.
Spoofs begin all the time, so there is an alert to time in every tick or two.
"""

import contextlib
import io
import itertools
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import click
import numpy as np
import psutil
import zstandard

from skywatch.testbed.bench.faults import MEASURING_S, ration
from skywatch.testbed.simulator.live import Route
from skywatch.testbed.simulator.scenario import Attack, Jamming, Spoof
from tests.faults import rig
from tests.faults.datacenters import Geography, SpreadFleet
from tests.faults.habits import Crowd
from tests.faults.network import and_back

WORLD = replace(
    rig.WORLDS["small"],
    receivers=100,
    aircraft=500,
    attacks_per_minute=150,
    attack_s=8,
    jamming=None,
)
LATE_S, CALM_S = 5.0, 5


class ThreeShards(SpreadFleet):
    """Each data centre has a writer, so most shards outlive any one dispatcher."""

    def _init(self, *arguments):
        super()._init(*arguments, "--shards", 3)


class Stage:
    def __init__(self, fleet):
        self.fleet, self.marks = fleet, []

    def mark(self, what):
        """What follows is timed under this name."""
        self.marks.append((time.time(), what))
        click.echo(f"{time.time():.2f} {what}")

    def on_duty(self, role):
        return self.fleet.active(role)[0]["machine"]

    @contextlib.contextmanager
    def cutting(self, datacenter):
        inside, outside = self.fleet.within(datacenter), self.fleet.outside(datacenter)
        for machine in inside:
            self.fleet.ask_last(machine)
        with self.fleet.dropping(and_back([*itertools.product(inside, outside)])):
            self.mark(f"{datacenter} is cut off")
            yield

    def restart(self, machine):
        supervisor = self.fleet.ask_last(machine)
        self.mark(f"{machine} restarts")
        began = time.time()
        supervisor.stop()
        click.echo(f"  it stopped in {time.time() - began:.1f} s")
        supervisor.launch()
        time.sleep(30)

    def starve(self, machine, share, period_s, seconds):
        """All of its processes run for that share of each period."""
        root = psutil.Process(self.fleet.ask_last(machine).process.pid)
        self.mark(f"{machine} has {share:.0%} of each {period_s} s")
        self.stutter([each.pid for each in root.children(recursive=True)], share, period_s, seconds)

    def stutter(self, pids, share, period_s, seconds):
        until = time.time() + seconds
        while time.time() < until:
            for number, part in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, number)
                time.sleep(part * period_s)

    def ration(self, node, times):
        """One process alone, to that many times less processor time than it has just needed."""
        self.fleet.ask_last(node["machine"])
        self.marks.append((time.time() + MEASURING_S, f"{node['name']} has 1/{times}"))
        click.echo(
            "  it needed {:.2f} cores, and had {:.2f}".format(*ration([node["pid"]], times, 20))
        )

    def settle(self):
        self.mark("repair")
        self.fleet.wait_ready()


def cut(stage, datacenter, seconds):
    with stage.cutting(datacenter):
        time.sleep(seconds)


def restart_in_cut(stage):
    with stage.cutting("dc2"):
        time.sleep(30)
        storing = [node["machine"] for node in stage.fleet.nodes(role="storage")]
        stage.restart(next(each for each in storing if each in stage.fleet.outside("dc2")))


def cut_beside_slow(stage):
    """The last data centre has one replica of some logs, on the machine that is starved."""
    with ThreadPoolExecutor(1) as thread:
        thread.submit(stage.starve, stage.fleet.within("dc3")[0], 0.3, 0.15, 25)
        time.sleep(13)
        cut(stage, "dc1", 12)


def cut_beside_starved(stage):
    """A survivor's ingest node reads late. Halfway, the other data centre's writers pause."""
    node = stage.fleet.nodes(role="ingest", datacenter="dc3")[0]
    scorers = [each["pid"] for each in stage.fleet.nodes(role="scorer", datacenter="dc1")]
    with stage.cutting("dc2"), ThreadPoolExecutor(1) as thread:
        time.sleep(8)
        stage.mark(f"{node['name']} is starved")
        starving = thread.submit(stage.stutter, [node["pid"]], 0.1, 4, 60)
        time.sleep(30)
        stage.mark("scorers pause")
        stage.stutter(scorers, 0, 3, 1)
        starving.result()
        stage.mark("it is well again")
        time.sleep(20)


def lose_two(stage):
    supervisors = [stage.fleet.ask_last(stage.fleet.within(each)[0]) for each in ("dc1", "dc2")]
    stage.mark("two machines die")
    for each in supervisors:
        each.stop(signal.SIGKILL)
    time.sleep(10)
    stage.mark("they stay dead")
    time.sleep(25)
    for each in supervisors:
        each.launch()


FAULTS = {
    "cut-dispatcher": lambda s: cut(s, s.fleet.datacenter_of(s.on_duty("dispatcher")), 12),
    "cut-middle": lambda s: cut(s, "dc2", 12),
    "cut-beside-slow": cut_beside_slow,
    "cut-beside-starved": cut_beside_starved,
    "lose-two": lose_two,
    "restart-dispatcher": lambda s: s.restart(s.on_duty("dispatcher")),
    "restart-in-cut": restart_in_cut,
    "stall-machine": lambda s: s.starve(s.on_duty("scorer"), 0.5, 1.6, 20),
    "ration-server": lambda s: s.ration(s.fleet.nodes(role="storage", datacenter="dc2")[0], 2),
    "ration-writer": lambda s: s.ration(s.fleet.active("scorer")[0], 3),
    "ration-dispatcher": lambda s: s.ration(s.fleet.active("dispatcher")[0], 5),
}


def received(folder, kind):
    """When each came, and what it holds, for the clients that stay with their gateways."""
    for path in folder.glob(f"{kind}-*.steady.jsonl.zst"):
        with zstandard.open(path) as file:
            for row in map(json.loads, io.BufferedReader(file)):
                yield row["received"], row["data"]


def report(folder, marks):
    """An alert's own wait runs from its tick, and so leaves out the shard's failover."""
    told = sorted(received(folder, "alerts"), key=lambda each: -each[0])
    firsts = {(each["incident"], each["state"]): (at, each) for at, each in told}  # some join later
    alerts = [(at, each) for at, each in firsts.values() if each["state"] != "updated"]
    verdicts = [(at, v) for at, each in received(folder, "verdicts") for v in each]
    waits = {
        "alert, from its tick": [(each["issued"], at) for at, each in alerts],
        "alert, from sending": [(e["time"], at) for at, e in alerts if e["state"] == "opened"],
        "verdict": [(each["time"], at) for at, each in verdicts if not each["revision"]],
    }
    statuses = [*received(folder, "status")]
    for (since, what), (until, _) in itertools.pairwise(marks):
        delayed = [each["delayed"] for at, each in statuses if since < at <= until]
        click.echo(f"{since:.2f} {what}: {sum(delayed)} of {len(delayed)} statuses say `delayed`")
        for name, pairs in waits.items():
            began, came = np.array(pairs).T
            own = (came > since) & (came <= until)
            if len(waits_s := (came - began)[own]):
                typical, p99, worst = np.percentile(waits_s, [50, 99, 100])
                late = f"{np.mean(waits_s > LATE_S):.1%} of {len(waits_s)} late"
                when = f"at {came[own][waits_s.argmax()] - since:.1f} s"
                click.echo(f"  {name:21} {typical:.2f}; {p99:.2f}; {worst:.2f} {when}; {late}")


@click.command()
@click.argument("faults", nargs=-1, type=click.Choice([*FAULTS]), required=True)
@click.option("--out", type=click.Path(path_type=Path, resolve_path=True), required=True)
@click.option("--seed", default=0)
@click.option("--machines", default=6, help="Those beyond six only compute.")
@click.option(
    "--spoofed", default=0, help="More aircraft, all spoofed just before the first fault."
)
@click.option("--aircraft", default=WORLD.aircraft, help="With a receiver for every five.")
def main(faults, out, seed, machines, spoofed, aircraft):
    """Prints the typical wait, the slowest 1% and the longest, in seconds, for each fault."""
    shutil.rmtree(out, ignore_errors=True)
    jamming = Jamming(Attack(Spoof.JUMP, 20), spoofed, 0.0, CALM_S - 1, 60) if spoofed else None
    sizes = {"receivers": aircraft // 5, "aircraft": aircraft + spoofed}
    world = replace(WORLD, seed=seed, jamming=jamming, **sizes)
    inputs = rig.write_inputs(out, world)
    with ThreeShards.up(out / "cluster", *inputs, Geography(machines)) as fleet:
        stage = Stage(fleet)
        with rig.load(out, world, fleet, Crowd(route=Route.TWICE)):
            time.sleep(rig.QUIET_S)
            stage.mark("no fault")
            time.sleep(CALM_S)
            for name in faults:
                FAULTS[name](stage)
                stage.settle()
            stage.mark("end")
    report(out, stage.marks)


if __name__ == "__main__":
    main()

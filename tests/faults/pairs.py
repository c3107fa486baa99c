"""Two faults at once, on any two roles: `python -m tests.faults.pairs --help`. It needs root.

Each machine has a network namespace and a file system of its own, in one of three data centres.
A kill or a pause strikes the role's node, and any other fault the machine that it is on.
"""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path

import click

from skywatch.cluster.access import access_of
from skywatch.cluster.config import load_config
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.witness import Witness
from skywatch.testbed.simulator.live import Route
from skywatch.testbed.storage.power import Volume
from tests.faults import rig
from tests.faults.catalogue import ROLES
from tests.faults.datacenters import Geography, SpreadFleet
from tests.faults.habits import Crowd
from tests.faults.nemesis import Nemesis
from tests.faults.network import and_back
from tests.faults.promises import check
from tests.faults.tables import each_slice, open_record

APART_S, ON_TIME_S, RECOVERY_S = 5, 20, 35
_FREEZE, _THAW = 0xC0045877, 0xC0045878
_LATE = """
    select floor(time) as second, count(*), count_if(wait_s > 5), max(received) from waits
    where not hidden and time between ? and ? group by all
"""


class FleetOnVolumes(SpreadFleet):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.volumes = {}

    def _wrapper(self, machine):
        """With no mounts of its own, which would keep another machine's volume from a cut."""
        return "nsenter", f"--net=/run/netns/{super()._wrapper(machine)[-1]}"

    def _serve(self, machine):
        folder = self._folder / machine
        written = folder.rename(folder.with_suffix(".written"))
        self.volumes[machine] = self._stack.enter_context(Volume(folder, "ext4"))
        shutil.copytree(written, folder, dirs_exist_ok=True)
        subprocess.run(["sync", "--file-system", folder], check=True)
        super()._serve(machine)


class Target:
    def __init__(self, n, name):
        self.n, self.name, self.machine = n, name, n.nodes[name]["machine"]
        self.names = n.named(machine=self.machine)
        self.supervisor = n.cluster.ask_last(self.machine)
        self.volume, self.data = n.cluster.volumes[self.machine], self.supervisor.folder / "data"
        self.copy = n.folder / f"copy-of-{self.machine}"

    def take_copy(self):
        shutil.rmtree(self.copy, ignore_errors=True)
        self.n.freeze(*self.names)
        shutil.copytree(self.data, self.copy)
        self.n.thaw(*self.names)

    def forget_memory(self):
        access = access_of(load_config(self.supervisor.folder))
        if any(server.machine == self.machine for server in access.servers):
            Witness(access, self.machine, Disk(self.data)).keep(None)


@contextlib.contextmanager
def kill(n, target):
    n.kill(target.name)
    yield
    n.note_return([target.name])
    target.supervisor.start(target.name)


@contextlib.contextmanager
def pause(n, target):
    n.freeze(target.name)
    yield
    n.thaw(target.name)


@contextlib.contextmanager
def reboot(n, target):
    n.note_harm(target.names)
    began = time.time()
    target.supervisor.process.terminate()
    target.supervisor.process.wait(150)
    target.forget_memory()
    yield
    n.fault.absent.append((began, time.time()))
    target.supervisor.launch()


@contextlib.contextmanager
def power_loss(n, target):
    """All that was not synced is gone."""
    n.fault.hushed += n.addresses("api", target.names)
    with n.cluster.unplugging(target.machine):
        n.freeze(*target.names)
        target.volume.cut()
        n.kill(*target.names)
        target.supervisor.stop(signal.SIGKILL)
        target.volume.power_on()
        target.forget_memory()
        yield
    n.note_return(target.names)
    target.supervisor.launch()


@contextlib.contextmanager
def cut(n, target):
    n.note_harm(target.names)
    others, began = [each for each in n.cluster.founders if each != target.machine], time.time()
    with n.cluster.dropping(and_back([(target.machine, other) for other in others])):
        yield
    n.fault.absent.append((began, time.time()))


@contextlib.contextmanager
def full_disk(n, target):
    n.note_harm(target.names)
    with target.volume.filled():
        yield


@contextlib.contextmanager
def slow_disk(n, target):
    """Writes are held for 0.5 s in every 0.55 s."""
    n.note_harm(target.names)
    done, folder = threading.Event(), os.open(target.data, os.O_RDONLY)

    def stutter():
        while not done.wait(0.05):
            fcntl.ioctl(folder, _FREEZE)
            time.sleep(0.5)
            fcntl.ioctl(folder, _THAW)

    (thread := threading.Thread(target=stutter)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()
        os.close(folder)


@contextlib.contextmanager
def other_disk(n, target, *, is_old):
    """The machine is back at once, and is catching up for as long as the fault lasts."""
    n.kill(*target.names)
    target.supervisor.stop(signal.SIGKILL)
    shutil.rmtree(target.data)
    if is_old:
        shutil.move(target.copy, target.data)
    n.note_return(target.names)
    target.supervisor.launch()
    yield


HARMS = {
    "kill": kill,
    "pause": pause,
    "reboot": reboot,
    "power-loss": power_loss,
    "cut": cut,
    "full-disk": full_disk,
    "slow-disk": slow_disk,
    "old-disk": partial(other_disk, is_old=True),
    "empty-disk": partial(other_disk, is_old=False),
}
PAIRS = ["{}:{}+{}:{}".format(*each) for each in product(HARMS, ROLES, repeat=2)]


def _choose(n, role, but=None):
    """The one on duty, unless that is on the machine which the first fault has struck."""
    nodes = [n.nodes[name] for name in n.named(role=role) if n.nodes[name]["machine"] != but]
    on_duty = [node for node in nodes if node["facts"].get("duty") != "standby"]
    return Target(n, n.rng.choice(on_duty or nodes)["name"])


def strike(pair, second_s, times, n):
    """The first lasts. The second passes, and `times` gets when it began and each ended."""
    (first, first_role), (second, second_role) = (each.split(":") for each in pair.split("+"))
    one = _choose(n, first_role)
    other = _choose(n, second_role, but=one.machine)
    for harm, target in ((first, one), (second, other)):
        if harm == "old-disk":
            target.take_copy()
            time.sleep(APART_S)
    n.say(f"{first} of {one.name} on {one.machine}")
    with HARMS[first](n, one):
        time.sleep(APART_S)
        times.append(time.time())
        n.say(f"{second} of {other.name} on {other.machine}")
        with HARMS[second](n, other):
            time.sleep(second_s)
        n.say("the second has passed")
        times.append(time.time())
        time.sleep(RECOVERY_S)
        times.append(time.time())


def _outcomes(folder, times):
    """For each pair, from when the last second with a p99 of over 5 s had been delivered."""
    db, seconds = open_record(folder), {pair: {} for pair in times}
    for _ in each_slice(db):
        for pair, (began, _, ended) in times.items():
            for second, *figures in db.execute(_LATE, [began, ended - 6]).fetchall():
                count, late, received = seconds[pair].get(second, (0, 0, 0))
                seconds[pair][second] = (
                    count + figures[0],
                    late + figures[1],
                    max(received, figures[2]),
                )
    for pair, (began, passed, ended) in times.items():
        late_until = (at for count, late, at in seconds[pair].values() if late > count / 100)
        until = max(late_until, default=began)
        is_on_time = until < min(passed, began + ON_TIME_S)
        outcome = "on time" if is_on_time else "recovers" if until < ended else "waits"
        yield pair, outcome, until - began


def run(folder, pairs, machines, seed):
    """Returns each pair's outcome, and whether every promise held that does not concern speed."""
    for each in (folder, logs := folder.with_suffix(".logs")):
        shutil.rmtree(each, ignore_errors=True)
    scenario, times = replace(rig.WORLDS["small"], seed=seed), {}
    inputs, second_s = rig.write_inputs(folder, scenario), 8 if machines < 5 else ON_TIME_S + 10
    with FleetOnVolumes.up(folder / "cluster", *inputs, Geography(machines)) as cluster:
        nemesis = Nemesis(cluster, folder, random.Random(seed))
        with rig.load(folder, scenario, cluster, Crowd(route=Route.TWICE)):
            time.sleep(rig.QUIET_S)
            for pair in pairs:
                harm = partial(strike, pair, second_s, times.setdefault(pair, []))
                if not nemesis.inflict(pair, harm).recovered:
                    break
            time.sleep(rig.CALM_S)
        rig.collect(folder, cluster.folder, other_processor=False)
        for machine in cluster.founders:
            shutil.copytree(folder / "cluster" / machine / "logs", logs / machine)
        shutil.copy(folder / "story.txt", logs)
    report, outcomes = check(folder), [*_outcomes(folder, times)]
    click.echo(f"seed {seed}\n{report}")
    for pair, outcome, late_s in outcomes:
        click.echo(f"{pair}: {outcome}, late for {late_s:.0f} s after the second began")
    if is_sound := all("(speed)" in promise for promise in report.breaches):
        shutil.rmtree(folder)
    return [outcome for _, outcome, _ in outcomes], is_sound


@click.command()
@click.argument("pairs", nargs=-1, type=click.Choice(PAIRS), metavar="[HARM:ROLE+HARM:ROLE]...")
@click.option("--out", type=click.Path(path_type=Path, resolve_path=True), required=True)
@click.option("--machines", default=3, type=click.IntRange(3))
@click.option("--sample", default=len(HARMS) ** 2, help="Pairs to draw, if none is named.")
@click.option("--each", default=4, help="Pairs for each cluster.")
@click.option("--jobs", default=1, help="Clusters at a time. Each needs two cores or more.")
@click.option("--seed", default=0)
def main(pairs, out, machines, sample, each, jobs, seed):
    """Harms: kill, pause, reboot, power-loss, cut, full-disk, slow-disk, old-disk, empty-disk.

    A draw goes through every two harms in turn, on roles that are taken at random.
    """
    draw, harms = random.Random(seed), [*product(HARMS, repeat=2)]
    draw.shuffle(harms)
    pairs = pairs or [
        "+".join(f"{harm}:{draw.choice(ROLES)}" for harm in harms[number % len(harms)])
        for number in range(sample)
    ]
    with ProcessPoolExecutor(jobs, max_tasks_per_child=1) as pool:
        runs = [
            pool.submit(run, out / f"seed-{seed + at}", pairs[at : at + each], machines, seed + at)
            for at in range(0, len(pairs), each)
        ]
    results = [each.result() for each in runs]
    click.echo(dict(Counter(outcome for outcomes, _ in results for outcome in outcomes)))
    sys.exit(not all(is_sound for _, is_sound in results))


if __name__ == "__main__":
    main()

"""Harms a cluster on this machine, knowing only what `skywatch status` says about it."""

import contextlib
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.faults.record import Fault, append
from tests.support.cluster import is_gone, uuid_of, wait_until

RECOVERY_S = 120


class Nemesis:
    def __init__(self, cluster, folder, rng):
        self.cluster, self.rng, self._folder = cluster, rng, folder
        self._frozen = {}  # since when

    def inflict(self, name, harm):
        """Run `harm(self)`, which also repairs, and then wait until the cluster is ready again."""
        self.survey()
        self.fault = Fault(name, time.time())
        harm(self)
        self.fault.ended = time.time()
        try:
            self.cluster.wait_ready(RECOVERY_S)
        except AssertionError as error:
            self.fault.recovered = False
            self.say(f"not ready: {error}")
        else:
            self.say(f"ready {time.time() - self.fault.ended:.0f} s after the repair")
        append(self._folder / "faults.jsonl", self.fault)
        return self.fault

    def say(self, text):
        with (self._folder / "story.txt").open("a") as story:
            print(f"{time.time():.1f} {time.strftime('%T')} {self.fault.name}: {text}", file=story)

    def survey(self):
        self.status = self.cluster.status()
        self.nodes = {node["name"]: node for node in self.status["nodes"]}

    def settle(self):
        self.cluster.wait_ready()
        self.survey()

    def named(self, **wanted):
        return [name for name, node in self.nodes.items() if wanted.items() <= node.items()]

    def one(self, role):
        """A node that is on duty, if the role has standbys."""
        names = self.named(role=role)
        on_duty = [name for name in names if self.nodes[name]["facts"].get("duty") != "standby"]
        return self.rng.choice(on_duty or names)

    def machines(self):
        """Each one's nodes, in a random order."""
        machines = sorted({node["machine"] for node in self.nodes.values()})
        return [self.named(machine=each) for each in self.rng.sample(machines, len(machines))]

    def kill(self, *names, how=signal.SIGKILL):
        if how == signal.SIGKILL:
            self._note_crash(names)
        pids = self._signal(how, names)
        wait_until(lambda: all(map(is_gone, pids)))

    def freeze(self, *names):
        gateways = {*names}.intersection(self.named(role="gateway"))
        self.fault.hushed += [self._address("api", name) for name in gateways]
        self._frozen |= dict.fromkeys(names, time.time())
        self._signal(signal.SIGSTOP, names)

    def thaw(self, *names):
        self._signal(signal.SIGCONT, names)
        for name in names:
            del self._frozen[name]

    def start(self, *names):
        self.say(f"start {' '.join(names)}")
        with ThreadPoolExecutor(len(names)) as threads:
            list(threads.map(self.cluster.start, names))
        self.survey()

    def kill_supervisor(self):
        self.say("kill `up`")
        self._note_crash(self.nodes)
        self.cluster.stop(signal.SIGKILL)

    def destroy_machine(self, machine):
        self.say(f"destroy {machine}")
        self._note_crash(self.named(machine=machine))
        self.cluster.destroy(machine)

    def hold(self, seconds):
        """Leave the harm in place. `status` must not call the cluster ready meanwhile."""
        deadline = time.time() + seconds
        self.fault.called_ready |= self.cluster.run("status", "--json", check=False).returncode == 0
        time.sleep(max(deadline - time.time(), 0))

    @contextlib.contextmanager
    def outage(self, harmed):
        began, self.fault.mute = time.time(), {*self.named(role="gateway")} <= {*harmed}
        yield
        self.fault.outage = began, time.time()

    def add_idle_receivers(self, count):
        ids = [f"idle{number}" for number in range(count)]
        rows = (
            f"{each},{uuid_of(each)},{self.rng.uniform(-60, -20)},{self.rng.uniform(-170, 170)},0"
            for each in ids
        )
        (path := self._folder / "idle.csv").write_text("\n".join(["id,uuid,lat,lon,alt_m", *rows]))
        self.cluster.run("receivers", "add", path)

    def disk(self, name):
        return Path(self.nodes[name]["data_dir"])

    def copy_disk(self, name):
        shutil.copytree(self.disk(name), self._folder / f"copy-of-{name}")

    def empty_disk(self, name):
        self.say(f"empty the disk of {name}")
        shutil.rmtree(self.disk(name))
        self.disk(name).mkdir()

    def put_back_copy(self, name):
        self.say(f"give {name} its old disk")
        shutil.rmtree(self.disk(name))
        (self._folder / f"copy-of-{name}").rename(self.disk(name))

    def damage(self, name, how, count=3):
        """Files are drawn by size, and `how` takes one's bytes and gives what is left of them."""
        files = sorted(path for path in self.disk(name).rglob("*") if path.is_file())
        weights = [path.stat().st_size ** 0.5 for path in files]
        for path in sorted({*self.rng.choices(files, weights, k=count)} if any(weights) else ()):
            self.damage_file(name, path.relative_to(self.disk(name)), how)

    def damage_file(self, name, file, how):
        self.say(f"damage {name}/{file}")
        path = self.disk(name) / file
        path.write_bytes(how(bytearray(path.read_bytes()), self.rng))

    def _signal(self, number, names):
        self.say(f"{number.name} {' '.join(names)}")
        pids = [self.nodes[name]["pid"] for name in names]
        assert all(pids), f"a node has died by itself: {dict(zip(names, pids, strict=True))}"
        for pid in pids:
            os.kill(pid, number)
        return pids

    def _note_crash(self, names):
        for name in names:
            stopped = self._frozen.pop(name, time.time())
            if self.nodes[name]["role"] == "ingest":
                self.fault.crashed.append((self._address("feed", name), stopped))

    def _address(self, kind, name):
        """`status` lists addresses by the nodes' numbers, but nodes by machine."""
        return self.status[kind][sorted(self.named(role=self.nodes[name]["role"])).index(name)]

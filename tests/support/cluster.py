"""Runs a real cluster through the command line, as an administrator would.

with Cluster.up(tmp_path / "cluster", *write_inputs(tmp_path)) as cluster:
    cluster.kill("scorer-0a")
    cluster.wait_ready()
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import uuid

import psutil

from skywatch.base.children import dying_with_parent
from skywatch.cluster.health import CHILDREN

READY_S = 240
WORLD = [[[-180, -90], [180, -90], [180, 90], [-180, 90], [-180, -90]]]
SKYWATCH = (sys.executable, "-m", "skywatch")


def skywatch(*arguments, check=True):
    done = subprocess.run([*SKYWATCH, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0 or not check, f"{arguments}: {done.stdout}{done.stderr}"
    return done


def wait_until(condition, timeout_s=60, describe=lambda: "the condition never held"):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, describe()
        time.sleep(0.2)
    return result


def uuid_of(receiver):
    return str(uuid.uuid5(uuid.NAMESPACE_OID, receiver))


def write_receivers(path, ids):
    rows = (f"{name},{uuid_of(name)},{60 + row / 10},24.8,50" for row, name in enumerate(ids))
    path.write_text("\n".join(["id,uuid,lat,lon,alt_m", *rows]))
    return path


def write_operators(path, ids):
    region = {"type": "Polygon", "coordinates": WORLD}
    features = [{"type": "Feature", "properties": {"id": name}, "geometry": region} for name in ids]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path


def write_inputs(folder, receivers=("r0", "r1", "r2"), operators=("world",)):
    """Receivers near Helsinki, whose UUIDs `uuid_of` gives, and operators of the whole globe."""
    return (
        write_receivers(folder / "receivers.csv", receivers),
        write_operators(folder / "operators.geojson", operators),
    )


def is_gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


class Cluster:
    """One supervisor: `up`, or `serve` for one machine. It dies with the test process."""

    def __init__(self, folder, *command):
        self.folder = folder
        self.process = None
        self.wrapper = ()  # a command to run it under
        self._command = [*SKYWATCH, *map(str, command), "--dir", str(folder)]
        self._output = folder.with_name(f"{folder.name}.out")

    @classmethod
    @contextlib.contextmanager
    def up(cls, folder, receivers, operators, *options):
        """Start a whole cluster, and wait until it is ready."""
        with cls(folder, "up", "--receivers", receivers, "--operators", operators, *options) as it:
            it.wait_ready()
            yield it

    def __enter__(self):
        self.launch()
        return self

    def __exit__(self, *_):
        self.stop()

    def launch(self):
        command = [*self.wrapper, *self._command]
        with self._output.open("a") as output:
            self.process = subprocess.Popen(
                command, stdout=output, stderr=output, preexec_fn=dying_with_parent()
            )

    def stop(self, number=signal.SIGTERM):
        self.process.send_signal(number)
        self.process.send_signal(signal.SIGCONT)
        return self.process.wait(60)

    def run(self, *arguments, check=True):
        return skywatch(*arguments, "--dir", self.folder, check=check)

    def status(self, *, watchers=False):
        """A dispatcher's children come and go with its tenures, so most tests leave those out."""
        status = json.loads(self.run("status", "--json", check=False).stdout)
        status["nodes"] = [e for e in status["nodes"] if watchers or e["role"] not in CHILDREN]
        return status

    def wait_ready(self, timeout_s=READY_S):
        def ready():
            assert self.process.poll() is None, self._output.read_text()
            status = self.status()
            return status["ready"] and status

        return wait_until(ready, timeout_s, lambda: f"{self.folder}: {self.status()['problems']}")

    def nodes(self, **wanted):
        """Those that `status` lists with the given fields, such as role="storage"."""
        return [node for node in self.status()["nodes"] if wanted.items() <= node.items()]

    def node(self, name):
        return self.nodes(name=name)[0]

    def active(self, role):
        return [node for node in self.nodes(role=role) if node["facts"].get("duty") == "active"]

    def token(self, operator="world"):
        return self.run("token", operator).stdout.strip()

    def signal(self, number, *names):
        pids = [node["pid"] for node in self.nodes() if node["name"] in names]
        assert len(pids) == len(names) and all(pids)
        for pid in pids:
            os.kill(pid, number)
        return pids

    def kill(self, *names):
        pids = self.signal(signal.SIGKILL, *names)
        wait_until(lambda: all(map(is_gone, pids)))

    def start(self, *names):
        for name in names:
            self.run("start", name)

    def log_text(self):
        paths = [self._output, *(self.folder / "logs").iterdir()]
        return "".join(path.read_text() for path in paths)

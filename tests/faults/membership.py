"""Faults that add and remove machines. Each needs a `Fleet` to itself."""

import subprocess
import time

from tests.faults.catalogue import bounce, crash, empty_disks, machine, one
from tests.support.cluster import SKYWATCH

_PATIENCE_S = 300
_PARTING_S = 15  # for a receiver's two connections to find different nodes


def add_machine(n):
    """A replica dies while lanes are being moved. Afterwards any machine may crash."""
    _add(n)
    with _begin(n, "machines", "balance") as balancing:
        time.sleep(n.rng.uniform(0, 3))
        bounce(one("storage"), n)
        assert balancing.wait() == 0, balancing.stderr.read()
    n.cluster.run("reshard", 2)
    n.settle()
    crash(machine, n)


def remove_machine(n):
    """The command is killed and run again. Then a machine that stays loses its disks."""
    leaving = _add(n)
    n.cluster.forget(leaving)
    with _begin(n, "machines", "remove", leaving) as removing:
        time.sleep(n.rng.uniform(0, 4))
        removing.terminate()
    _remove(n, leaving)


def remove_dead_machine(n):
    n.destroy_machine(leaving := _add(n))
    _remove(n, leaving)


def _add(n):
    """Returns one of the machines that were there before."""
    old = n.nodes[n.one("storage")]["machine"]
    n.say("add m4")
    n.cluster.add("m4")
    n.settle()
    return old


def _remove(n, leaving):
    with _begin(n, "machines", "remove", leaving) as removing:
        assert removing.wait() == 0, removing.stderr.read()
    n.settle()
    n.publish_addresses()
    time.sleep(_PARTING_S)
    n.settle()
    empty_disks(machine, n)


def _begin(n, *arguments):
    """Returns when the command has announced its first step."""
    n.say(" ".join(arguments))
    command = ["timeout", str(_PATIENCE_S), *SKYWATCH, *arguments, "--dir", n.cluster.folder]
    process = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    n.say(process.stderr.readline().strip())
    return process


FLEET_FAULTS = {
    "add-machine": add_machine,
    "remove-machine": remove_machine,
    "remove-dead-machine": remove_dead_machine,
}

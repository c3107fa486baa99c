"""Faults that add, remove and stop whole machines. Each needs a `Fleet` to itself."""

import shutil
import signal
import subprocess
import time

from skywatch.cluster.config import CONFIG_FILE
from tests.faults.catalogue import DOWN_S, bounce, crash, empty_disks, machine, one
from tests.support.cluster import SKYWATCH, wait_until

_PATIENCE_S = 300
_PARTED_S = 15  # with no alarm, which lapses while a feeder dials
_PARTING_S = 90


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
    _remove(n, leaving, "--lose-backlog")


def grow_and_roll_back(n):
    """Three grow to five, while one crashes at any step. Then one comes back on its earlier folder.

    It starts beside the two that missed the last writes, before the two that have them.
    """
    old, *stale = n.rng.sample(n.cluster.founders, 3)
    (storage,), config = (
        n.named(machine=old, role="storage"),
        n.cluster.supervisor(old).folder / CONFIG_FILE,
    )
    n.kill(storage)
    earlier, disk = config.read_bytes(), config.with_name("data") / storage
    shutil.copytree(disk, copy := n.folder / "earlier")
    n.start(storage)
    n.settle()
    for name in (added := ("m4", "m5")):
        n.say(f"add {name}")
        n.cluster.add(name)
    time.sleep(n.rng.uniform(10, 60))
    n.survey()
    _end(n, crashed := n.rng.choice(n.cluster.founders))
    time.sleep(DOWN_S)
    _launch(n, crashed)
    n.cluster.wait_ready(_PATIENCE_S)
    n.settle()
    _end(n, *stale)
    time.sleep(DOWN_S)
    _end(n, old, *added)
    with n.outage(n.nodes):
        shutil.rmtree(disk)
        copy.rename(disk)
        config.write_bytes(earlier)
        _launch(n, old)
        time.sleep(DOWN_S)
        _launch(n, *stale)
        time.sleep(DOWN_S)
    _launch(n, *added)


def stop_in_turn(n):
    """All are stopped in order, and any two must make a majority again without the third."""
    for name in n.rng.sample(n.cluster.founders, 3):
        _end(n, name, how=signal.SIGTERM)
    *two, third = n.rng.sample(n.cluster.founders, 3)
    _launch(n, *two)
    asked = n.cluster.supervisor(two[0])
    wait_until(lambda: asked.run("tokens", "list", check=False).returncode == 0)
    _launch(n, third)


def _end(n, *machines, how=signal.SIGKILL):
    for name in machines:
        n.say(f"{how.name} {name}")
        n.note_crash(n.named(machine=name))
        n.cluster.supervisor(name).stop(how)


def _launch(n, *machines):
    for name in machines:
        n.say(f"serve {name}")
        n.cluster.supervisor(name).launch()


def _add(n):
    """Returns one of the machines that were there before."""
    old = n.nodes[n.one("storage")]["machine"]
    n.say("add m4")
    n.cluster.add("m4")
    n.settle()
    return old


def _remove(n, leaving, *options):
    with _begin(n, "machines", "remove", leaving, *options) as removing:
        assert removing.wait() == 0, removing.stderr.read()
    n.settle()
    n.publish_addresses()
    _wait_until_parted(n)
    n.settle()
    empty_disks(machine, n)


def _wait_until_parted(n):
    """A receiver that feeds one machine twice is promised no more than one with one connection."""
    alarmed = time.monotonic()

    def parted():
        nonlocal alarmed
        if any("both their connections" in each for each in n.cluster.status()["alarms"]):
            alarmed = time.monotonic()
        return time.monotonic() - alarmed > _PARTED_S

    wait_until(parted, _PARTING_S, lambda: "some receivers' two connections never parted")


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
    "grow-and-roll-back": grow_and_roll_back,
    "stop-in-turn": stop_in_turn,
}

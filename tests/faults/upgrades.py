"""Upgrades from a release, which is taken from the repository's history.

A run that names one of these starts on that release. Other faults may come between them.
"""

import subprocess
from pathlib import Path

from tests.faults.fleet import Fleet
from tests.support.cluster import SKYWATCH, Cluster

RELEASES = "e740dd0", "e0cc51e"
"""Oldest first."""


def check_out(release, record):
    """Its source is kept beside the record."""
    (source := record / "released").mkdir()
    repository = Path(__file__).parents[2]
    archive = subprocess.check_output(["git", "archive", f"{release}:src"], cwd=repository)
    subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)


def _released(cluster_folder):
    """The words that make a command run the release that was checked out."""
    return "env", f"PYTHONPATH={cluster_folder.parent / 'released'}"


class ReleasedFleet(Fleet):
    def old_machines(self):
        return [name for name, each in self._running.items() if each._command[0] == "env"]

    def upgrade(self, machine):
        _upgrade(self._running[machine])

    def _wrapper(self, _machine):
        return _released(self._folder)

    def _init(self, *arguments):
        command = *_released(self._folder), *SKYWATCH, "init", *map(str, arguments)
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class ReleasedCluster(Cluster):
    def __init__(self, folder, *command):
        super().__init__(folder, *command)
        self._command[:0] = _released(folder)


def _upgrade(supervisor):
    assert supervisor.stop() == 0
    del supervisor._command[: supervisor._command.index(SKYWATCH[0])]
    supervisor.launch()


def upgrade_machine(n):
    """One more of the three, as the runbook says."""
    n.say(f"upgrade {(machine := n.rng.choice(n.cluster.old_machines()))}")
    n.cluster.upgrade(machine)


def upgrade_up(n):
    n.say("upgrade `up`")
    _upgrade(n.cluster)


UPGRADES = {"upgrade-machine": upgrade_machine, "upgrade-up": upgrade_up}

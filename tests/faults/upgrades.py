"""Upgrades from each release, which is taken from the repository's history.

A run that names one of these starts on its release. The whole cluster stops for it.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from tests.faults.fleet import Fleet
from tests.support.cluster import SKYWATCH, Cluster
from tests.support.releases import python_of, write_python

RELEASES = {
    "upgrade-up": "9566138",
    "upgrade-machines": "9566138",
    "upgrade-up-from-second": "4e097ac",
    "upgrade-machines-from-second": "4e097ac",
    "upgrade-up-from-first": "cb68ade",
    "upgrade-machines-from-first": "cb68ade",
}
PYTHON = "released/python"
"""In the record: a Python that runs the release."""


def use_source(record, source):
    """Has the record's release be this source."""
    (record / PYTHON).parent.mkdir()
    write_python(record / PYTHON, source)


def check_out(record, release):
    use_source(record, python_of(release).with_name("src"))


class ReleasedCluster(Cluster):
    """Its commands are the release's too, until it is upgraded."""

    def __init__(self, folder, *command):
        super().__init__(folder, *command)
        self._command[0] = _python_above(folder)

    def run(self, *arguments, check=True):
        return _run(self._command[0], *arguments, "--dir", self.folder, check=check)

    @property
    def supervisors(self):
        return [self]


class ReleasedFleet(Fleet):
    MACHINE = ReleasedCluster

    @property
    def supervisors(self):
        return list(self._running.values())

    def _init(self, *arguments):
        _run(_python_above(self._folder), "init", *arguments, check=True)


def _python_above(folder):
    return str(next(path for up in folder.parents if (path := up / PYTHON).exists()))


def _run(python, *arguments, check):
    command = [python, *SKYWATCH[1:], *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=check)


def upgrade(n):
    n.say("upgrade")
    n.note_harm(n.nodes)
    with ThreadPoolExecutor() as threads:
        assert not any(threads.map(Cluster.stop, n.cluster.supervisors))
    for supervisor in n.cluster.supervisors:
        supervisor._command[0] = SKYWATCH[0]
        supervisor.launch()


UPGRADES = dict.fromkeys(RELEASES, upgrade)

"""Earlier releases, from the repository's history. They stay in build/ with their compiled code."""

import fcntl
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.cluster.released.samples import unpack

RELEASES = ("cb68ade", "4e097ac", "9566138", "2335af33", "d751e578", "24ade7bd")
_REPOSITORY = Path(__file__).parents[2]
_FOLDER = _REPOSITORY / "build" / "releases"


def write_python(path, source):
    """Makes `path` a program that runs this Python on that source."""
    path.write_text(f'#!/bin/sh\nPYTHONPATH="{source}" exec "{sys.executable}" "$@"\n')
    path.chmod(0o755)
    return path


def python_of(release):
    """A Python that runs the release. Tests that run side by side share it."""
    (folder := _FOLDER / release).mkdir(parents=True, exist_ok=True)
    with (folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (python := folder / "python").exists():
            archive = subprocess.check_output(["git", "archive", release, "src"], cwd=_REPOSITORY)
            subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
            write_python(python, folder / "src")
    return python


def compile_release(release):
    """Has the release score its own sample, so that no test waits for its compiler."""
    with tempfile.TemporaryDirectory() as name:
        folder = unpack(release, Path(name))
        score = "-m", "skywatch", "score", "receptions.parquet", "--receivers", "receivers.csv"
        command = [python_of(release), *score, "--out", "out"]
        subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL)

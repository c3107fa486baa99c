"""Upgrades one machine at a time: from the last release to this source, and from this source to a
test build with a later engine and tick format."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import skywatch
from tests.faults.upgrades import PYTHON, use_source
from tests.support.cluster import SKYWATCH

ROLLING = "upgrade-machines-rolling"
FROM_RELEASE = "upgrade-machines-rolling-from-release"
LAST_RELEASE = "24ade7bd"
_EDITS = [
    ("base/edition.py", r"SUPPORTED: Final = \(.*?(\d+),?\)", r"SUPPORTED = (\1, \1 + 1)"),
    ("core/model/model.py", r'ENGINE_VERSION: Final = "(\d+)"', r"ENGINE_VERSION = str(\1 + 1)"),
    ("formats/tick.py", r"\nFORMAT:", r"\nfrom skywatch.base import edition\nFORMAT:"),
    ("formats/tick.py", r"_EARLIER_FORMATS: Final = \(", r'_EARLIER_FORMATS = ("tick/99", '),
    (
        "formats/tick.py",
        r"return pack\(FORMAT,",
        r'return pack("tick/99" if edition.in_force == edition.SUPPORTED[1] else FORMAT,',
    ),
]


def build_next(record):
    """This source then stands for the release, and commands run the test build."""
    source = Path(skywatch.__file__).parent
    copy = shutil.copytree(source, record / "next" / "skywatch")
    for name, old, new in _EDITS:
        text, count = re.subn(old, new, (copy / name).read_text())
        assert count == 1, f"{name} has changed: find a new place for this edit"
        (copy / name).write_text(text)
    use_source(record, source.parent)
    os.environ["PYTHONPATH"] = str(copy.parent)


def roll(n, last=0):
    """One machine goes back on the way. After the last step, none can."""
    old, new = str(n.folder / PYTHON), SKYWATCH[0]
    first, *others = n.cluster.supervisors

    def restart(supervisor, python):
        n.say(f"{supervisor.folder.name} to the {'old' if python == old else 'new'} release")
        n.note_harm(n.named(machine=supervisor.folder.name))
        assert not supervisor.stop()
        supervisor._command[0] = python
        supervisor.launch()
        n.settle()

    restart(first, new)
    assert "different releases" in first.run("upgrade", "--finish", check=False).stderr
    restart(first, old)
    for supervisor in (*others[last:], first, *others[:last]):
        restart(supervisor, new)
    first.run("upgrade", "--finish")
    n.settle()
    command = [old, *SKYWATCH[1:], "tokens", "list", "--dir", first.folder]
    assert "no way back" in subprocess.run(command, capture_output=True, text=True).stderr


def roll_from_release(n):
    """The second machine is last, so that its old scorer has only new calibrators to teach."""
    roll(n, last=1)


def roll_to_next(n):
    roll(n)
    first = n.cluster.supervisors[0]
    blocks = first.folder.glob("data/storage-*/jetstream/*/streams/shard-*/msgs/*.blk")
    assert any(b"tick/99\n" in block.read_bytes() for block in blocks)

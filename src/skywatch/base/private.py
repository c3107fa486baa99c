"""Files that hold secrets, or that must never be seen half written."""

import os
import shutil
import tempfile
from pathlib import Path


def write_private(path: Path, content: bytes) -> None:
    """Replace a file atomically and durably, readable by its owner alone."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as file:
        try:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
            Path(file.name).replace(path)
        finally:
            Path(file.name).unlink(missing_ok=True)  # on a full disk, half a file is left
    sync(path.parent)


def copy_folder(source: Path, target: Path) -> None:
    """Returns once the copy would survive a loss of power."""
    shutil.copytree(source, target, dirs_exist_ok=True)
    sync(*target.rglob("*"), target, target.parent)


def sync(*paths: Path) -> None:
    """Each file's content, or folder's names, in turn."""
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

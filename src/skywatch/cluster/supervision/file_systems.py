"""Whether storage's data would outlast a power cut on the file system that holds it."""

from pathlib import Path
from typing import Final

import psutil

from skywatch.base.errors import InputError
from skywatch.cluster.ownership import holds_files
from skywatch.storage.log.server.program import is_recent

SAFE: Final = ("ext4", "xfs")
"""They save a new file's name when the file is synced, which earlier servers count on."""
SYNCS_FOLDERS: Final = "2.15.4"
"""The first nats-server that does not."""

_IN_MEMORY: Final = ("tmpfs", "ramfs")
_UNFIT: Final = (
    *("nfs", "nfs4", "cifs", "smb3"),  # machines would share it, and so could fail together
    *("vfat", "exfat", "msdos", "ntfs", "ntfs3", "ext2"),  # a cut can damage files that are synced
)


def require_safe_file_system(data: Path, server_version: str) -> None:
    """Unless the folder has data, which would be no safer for a machine that does not start."""
    if not holds_files(data) and (risk := risk_to(data, server_version)):
        raise InputError(f"{risk}. If this is only a trial, add --trial")


def risk_to(data: Path, server_version: str) -> str | None:
    """Returns what the folder's file system puts at risk, if anything."""
    kind = _kind_at(data.resolve())
    advice = "Keep the data on ext4 or XFS"
    if kind in _UNFIT:
        return f"{data} is on {kind}, where storage can lose what it has confirmed. {advice}"
    if kind in _IN_MEMORY:
        return f"{data} is in memory ({kind}), so a power cut empties it. {advice}"
    if kind in SAFE or is_recent(server_version, SYNCS_FOLDERS):
        return None
    return (
        f"{data} is on {kind}, where a power cut may lose storage's newest files. {advice}, "
        f"or give nats-server {SYNCS_FOLDERS} or later to `skywatch use-nats`"
    )


def _kind_at(path: Path) -> str:
    """Returns the kind of the nearest mount above a path. Of two in one place, the later counts."""
    mounts = {Path(each.mountpoint): each.fstype for each in psutil.disk_partitions(all=True)}
    above = (mounts[folder] for folder in (path, *path.parents) if folder in mounts)
    return next(above, "a file system of unknown kind")

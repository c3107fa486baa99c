"""Copies what a backup lists into the folder from which a new cluster will load it."""

from functools import partial
from pathlib import Path

from skywatch.base.errors import FormatError
from skywatch.cluster.backups.folder import ARCHIVE_FOLDER, SavedLogs
from skywatch.cluster.backups.sealing import Rewrite, opening, unlock
from skywatch.history.archive.bucket import Bucket
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import Manifest
from skywatch.history.archive.shelf import Shelf, put
from skywatch.history.backups.listing import listed_in
from skywatch.history.backups.places import Backup


def take(
    backup: Backup, target: Path, bucket: Bucket | None = None, rewrite: Rewrite | None = None
) -> None:
    """Refuses a damaged backup before it writes anything. The archive goes to any `bucket`."""
    archive = bucket or Folder(target / ARCHIVE_FOLDER)
    with SavedLogs.reading(backup.folder) as saved:
        unlock(saved, backup.key_file)
        saved.check()
        source = backup.archive(saved.cluster_id() or "", saved.cipher)
        manifests = _manifests(saved, source)
        saved.copy_to(target, rewrite or opening(backup.key_file))
        for segment, manifest in manifests:
            read = partial(source.read, source.name_of(segment))
            put(archive, archive.name_of(segment), manifest, read)


def _manifests(saved: SavedLogs, source: Shelf) -> list[tuple[Segment, Manifest]]:
    found, spans = [], saved.spans()
    for listed in listed_in(saved):
        if listed.can_be_left(spans):
            continue
        name = source.name_of(listed.segment)
        manifest = None if source.sound_bytes(name) is None else source.manifest(name)
        if not (manifest and manifest.fits(listed.segment.ends)):
            raise FormatError(
                f"segment {name} of the backup's archive is missing or damaged; "
                "`skywatch backup` mends it while the cluster runs"
            )
        found.append((listed.segment, manifest))
    return found

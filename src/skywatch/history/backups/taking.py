"""Copies what a backup lists into the folder from which a new cluster will load it."""

from pathlib import Path

from skywatch.base.errors import FormatError
from skywatch.cluster.backups.folder import ARCHIVE_FOLDER, SavedLogs
from skywatch.history.archive.folder import MANIFEST, Folder
from skywatch.history.archive.manifest import Manifest
from skywatch.history.backups.listing import listed_in


def take(backup: Path, target: Path) -> None:
    """Refuses a damaged backup before it writes anything."""
    source, archive = Folder(backup / ARCHIVE_FOLDER), Folder(target / ARCHIVE_FOLDER)
    with SavedLogs.reading(backup) as saved:
        saved.check()
        manifests = _manifests(saved, source)
        saved.copy_to(target)
        for name, manifest in manifests.items():
            for file in manifest.files:
                archive.stage(name, {file.name: source.read(name, file.name)})
            archive.finish(name, source.read(name, MANIFEST))


def _manifests(saved: SavedLogs, source: Folder) -> dict[str, Manifest]:
    found, spans = {}, saved.spans()
    for listed in listed_in(saved):
        if listed.can_be_left(spans):
            continue
        name = listed.segment.name
        if source.sound_bytes(name) is None or not (manifest := source.manifest(name)):
            raise FormatError(
                f"segment {name} of the backup's archive is missing or damaged; "
                "`skywatch backup` mends it while the cluster runs"
            )
        found[name] = manifest
    return found

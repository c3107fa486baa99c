"""One archiver's folder. Every method blocks on the disk.

A segment is put together in `incoming/`, its manifest last, and then moves to `segments/`. So
`segments/` never holds half a segment.
"""

import errno
import os
import shutil
from pathlib import Path
from typing import Final, NamedTuple

from skywatch.base.errors import FormatError
from skywatch.base.private import sync, write_private
from skywatch.history.archive.catalogue import Segment, number_of
from skywatch.history.archive.manifest import File, Manifest, decode_manifest

MANIFEST: Final = "manifest.json"
_ROOM_BYTES: Final = 256 << 20  # more than a failed segment gives back


class Folder:
    def __init__(self, root: Path) -> None:
        self._root = root

    def name_of(self, segment: Segment) -> str:
        return segment.name

    def read(self, name: str, file: str, offset: int = 0, size: int = -1) -> bytes:
        """From the segment, finished or not. Empty if it cannot be read."""
        # The last look is for a segment that was moved between the first two.
        for folder in (self._finished(name), self._incoming(name), self._finished(name)):
            try:
                with (folder / file).open("rb") as stream:
                    stream.seek(offset)
                    return stream.read(size)
            except OSError:
                continue
        return b""

    def manifest(self, name: str) -> Manifest | None:
        """None unless the manifest is sound, and every file is there with the right size."""
        folder = self._finished(name)
        try:
            manifest = decode_manifest((folder / MANIFEST).read_bytes())
            sizes = ((folder / file.name).stat().st_size == file.size for file in manifest.files)
            return manifest if all(sizes) else None
        except (OSError, FormatError):
            return None

    def sound_bytes(self, name: str) -> int | None:
        """The size of a finished segment, or None if any of it fails its checksum."""
        manifest = self.manifest(name)
        if manifest and all(file.matches(self.read(name, file.name)) for file in manifest.files):
            return sum(file.size for file in manifest.files)
        return None

    def has(self, segment: Segment) -> bool:
        """This very one, by its manifest. Disks that are put back leave others of the same name."""
        return bool((manifest := self.manifest(segment.name)) and manifest.fits(segment.ends))

    def has_sound(self, segment: Segment) -> bool:
        return self.has(segment) and self.sound_bytes(segment.name) is not None

    def has_finished(self, name: str) -> bool:
        return self._finished(name).exists()

    def has_any(self, name: str) -> bool:
        return self.has_finished(name) or self._incoming(name).exists()

    def draft(self, name: str) -> "Draft":
        return Draft(self, name)

    def has_staged(self, name: str, file: File) -> bool:
        path = self._incoming(name) / file.name
        return path.exists() and file.matches(path.read_bytes())

    def stage(self, name: str, contents: dict[str, bytes]) -> None:
        for file, data in contents.items():
            write_private(self._incoming(name) / file, data)

    def finish(self, name: str, manifest: bytes) -> None:
        """Move a staged segment into place, over any damaged or thicker copy, and sync it."""
        staged, folder = self._incoming(name), self._finished(name)
        listed = {file.name for file in decode_manifest(manifest).files}
        # The thread of a cancelled attempt may have moved or discarded them since they were staged.
        if missing := [file for file in listed if not (staged / file).exists()]:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), staged / missing[0])
        for path in [path for path in staged.glob("*") if path.name not in listed]:
            path.unlink()  # from an attempt that was cut short
        self.stage(name, {MANIFEST: manifest})
        sync(staged.parent, self._root)
        folder.parent.mkdir(parents=True, exist_ok=True)
        shutil.rmtree(folder, ignore_errors=True)
        staged.rename(folder)
        sync(folder.parent, folder.parent.parent, self._root)

    def discard_staged(self, name: str) -> None:
        """Also whatever the release before staged for the same number under another name."""
        for folder in self._incoming(name).parent.glob(f"{number_of(name):08d}*"):
            shutil.rmtree(folder, ignore_errors=True)

    def remove(self, name: str) -> None:
        self.discard_staged(name)
        if (folder := self._finished(name)).exists():
            self._incoming(name).parent.mkdir(mode=0o700, exist_ok=True)
            folder.rename(self._incoming(name))
            self.discard_staged(name)

    def check_writable(self) -> None:
        """Raises OSError unless a segment could be written now."""
        write_private(probe := self._root / "incoming" / "probe", b"probe")
        probe.unlink()
        if shutil.disk_usage(self._root).free < _ROOM_BYTES:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _finished(self, name: str) -> Path:
        return self._root / "segments" / name

    def _incoming(self, name: str) -> Path:
        return self._root / "incoming" / Path(name).name


class Draft(NamedTuple):
    """One segment on its way in, with the methods of an upload."""

    folder: Folder
    name: str

    def has_staged(self, file: File) -> bool:
        return self.folder.has_staged(self.name, file)

    def stage(self, contents: dict[str, bytes]) -> None:
        self.folder.stage(self.name, contents)

    def finish(self, manifest: bytes) -> None:
        self.folder.finish(self.name, manifest)

    def abandon(self) -> None:
        """What is staged stays, for the next attempt."""

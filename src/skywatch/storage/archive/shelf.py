"""One archiver's folder. Every method blocks on the disk.

A segment is put together in `incoming/`, its manifest last, and moves to `segments/` only once the
catalogue lists it. So `segments/` never holds a row twice, nor half a segment.
"""

import secrets
import shutil
import time
from pathlib import Path
from typing import Final

from skywatch.base.errors import FormatError
from skywatch.base.private import sync, write_private
from skywatch.storage.archive.parts import File, Manifest, decode_manifest

MANIFEST: Final = "manifest.json"


def new_name(number: int, now: float) -> str:
    """The random part keeps apart the segments that two archivers stage for one number."""
    return f"{time.strftime('%Y-%m-%d', time.gmtime(now))}/{number:08d}-{secrets.token_hex(4)}"


def number_of(name: str) -> int:
    return int(Path(name).name.partition("-")[0])


class Shelf:
    def __init__(self, root: Path) -> None:
        self._root = root

    def read(self, name: str, file: str, offset: int = 0, size: int = -1) -> bytes:
        """From the segment, listed or not. Empty if it cannot be read."""
        # The last look is for a segment that was moved between the first two.
        for folder in (self._listed(name), self._incoming(name), self._listed(name)):
            try:
                with (folder / file).open("rb") as stream:
                    stream.seek(offset)
                    return stream.read(size)
            except OSError:
                continue
        return b""

    def manifest(self, name: str, *, listed: bool = True) -> Manifest | None:
        """None unless the manifest is sound, and every file is there with the right size."""
        folder = self._listed(name) if listed else self._incoming(name)
        try:
            manifest = decode_manifest((folder / MANIFEST).read_bytes())
            sizes = ((folder / file.name).stat().st_size == file.size for file in manifest.files)
            return manifest if all(sizes) else None
        except (OSError, FormatError):
            return None

    def sound_bytes(self, name: str) -> int | None:
        """The size of a listed segment, or None if any of it fails its checksum."""
        manifest = self.manifest(name)
        if manifest and all(file.matches(self.read(name, file.name)) for file in manifest.files):
            return sum(file.size for file in manifest.files)
        return None

    def has_staged(self, name: str, file: File) -> bool:
        path = self._incoming(name) / file.name
        return path.exists() and file.matches(path.read_bytes())

    def stage(self, name: str, contents: dict[str, bytes]) -> None:
        for file, data in contents.items():
            write_private(self._incoming(name) / file, data)
        if MANIFEST in contents:  # nothing counts on the files before that
            sync(self._incoming(name).parent, self._root)

    def promote(self, name: str) -> None:
        """Move a staged segment into place, over any damaged or thicker copy."""
        folder = self._listed(name)
        folder.parent.mkdir(parents=True, exist_ok=True)
        shutil.rmtree(folder, ignore_errors=True)
        self._incoming(name).rename(folder)
        if manifest := self.manifest(name):  # a share that came too late was written again
            listed = {MANIFEST, *(file.name for file in manifest.files)}
            for path in [path for path in folder.iterdir() if path.name not in listed]:
                path.unlink()
        sync(folder.parent, folder.parent.parent, self._root)

    def discard(self, name: str) -> None:
        shutil.rmtree(self._incoming(name), ignore_errors=True)

    def discard_rivals(self, name: str) -> None:
        """Drop the staged segments that lost this listed segment's number to it."""
        ours = self._incoming(name)
        for folder in ours.parent.glob(f"{number_of(name):08d}-*"):
            if folder != ours:
                shutil.rmtree(folder, ignore_errors=True)

    def free_bytes(self) -> int:
        return shutil.disk_usage(self._root).free

    def _listed(self, name: str) -> Path:
        return self._root / "segments" / name

    def _incoming(self, name: str) -> Path:
        return self._root / "incoming" / Path(name).name

"""Segments in an S3-compatible store. Every method blocks on the network: use `in_thread`.

The store is trusted with nothing but keeping what it has been seen to hold. Each upload is a new
*version*, `segments/NAME/VERSION/`, so no object that anybody relies on is ever overwritten. Its
manifest goes last, once every file has been read back. A version is deleted only by one who has
just read a later one whole, so the latest sound version never is, whoever pauses or dies.
"""

import asyncio
import contextlib
import operator
import secrets
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Final, NamedTuple, Self, TypeVar

from skywatch.base.errors import FormatError
from skywatch.cluster.registry import ObjectStore
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.folder import MANIFEST
from skywatch.history.archive.manifest import File, Manifest, decode_manifest
from skywatch.history.archive.s3 import Objects, StoreError

_THREADS: Final = ThreadPoolExecutor(12)
_T = TypeVar("_T")


async def in_thread(work: Callable[..., _T], *arguments: object) -> _T:
    """Apart from the threads that wait for disks, which a stalled store would else use up."""
    return await asyncio.get_running_loop().run_in_executor(_THREADS, work, *arguments)


def address_of(place: ObjectStore | None) -> str:
    """Whatever the key is."""
    return f"{place.endpoint} {place.url}" if place else ""


class Version(NamedTuple):
    """One whose files are all there, with the right sizes."""

    folder: str
    manifest: Manifest


class Bucket:
    def __init__(self, objects: Objects, root: str) -> None:
        self._objects, self._root = objects, root

    @classmethod
    def at(cls, place: ObjectStore, root: str) -> Self:
        """A cluster's root is its id, so a restored one never touches its predecessor's."""
        return cls(Objects(place), root)

    def within(self, folder: str) -> "Bucket":
        return Bucket(self._objects, f"{self._root}/{folder}")

    def name_of(self, segment: Segment) -> str:
        """A cluster whose disks were put back gives old numbers to new segments."""
        return f"{segment.name}-{round(1000 * segment.time)}"

    def versions(self, name: str) -> list[Version]:
        """The latest first."""
        found = []
        for folder, sizes in sorted(self.files(name).items(), reverse=True):
            with contextlib.suppress(FormatError):
                if MANIFEST in sizes:
                    manifest = decode_manifest(self.get(folder, MANIFEST))
                    if all(sizes.get(file.name) == file.size for file in manifest.files):
                        found.append(Version(folder, manifest))
        return found

    def manifest(self, name: str) -> Manifest | None:
        return next((version.manifest for version in self.versions(name)), None)

    def has_finished(self, name: str) -> bool:
        """Though it may have been damaged since."""
        return bool(self.finished(name))

    def finished(self, name: str) -> list[str]:
        """The folders of the versions that have a manifest, sound or not. The latest first."""
        return sorted((each for each, sizes in self.files(name).items() if MANIFEST in sizes))[::-1]

    def sound_bytes(self, name: str) -> int | None:
        """Reads a version against its checksums, and deletes any before it. None if all fail."""
        for folder, manifest in self.versions(name):
            if all(file.matches(self.get(folder, file.name)) for file in manifest.files):
                with contextlib.suppress(StoreError):  # a restore's key may only read
                    self._delete(name, partial(operator.gt, folder))
                return sum(file.size for file in manifest.files)
        return None

    def read(self, name: str, file: str) -> bytes:
        """From the latest version. Empty if there is none."""
        return next((self.get(version.folder, file) for version in self.versions(name)), b"")

    def get(self, folder: str, file: str) -> bytes:
        """Empty if it is not there."""
        return self._objects.get(f"{folder}/{file}")

    def put(self, folder: str, file: str, data: bytes) -> None:
        """Returns once it has been read back."""
        self._objects.put(f"{folder}/{file}", data)
        if self.get(folder, file) != data:
            raise StoreError("the object store gave back other bytes than it was sent")

    def draft(self, name: str) -> "Upload":
        """Of a version that is later than all those that are there now."""
        taken = (folder.rpartition("/")[2].partition("-")[0] for folder in self.files(name))
        number = 1 + max((int(each) for each in taken if each.isdecimal()), default=0)
        return Upload(self, name, f"{self._folder(name)}/{number:06d}-{secrets.token_hex(6)}")

    def check_usable(self) -> None:
        """Raises StoreError unless the store lists, writes, reads and deletes."""
        upload = self.draft("probe")
        upload.stage({"probe": secrets.token_bytes(64)})
        self._delete("probe", lambda _folder: True)

    def _delete(self, name: str, is_unwanted: Callable[[str], bool]) -> None:
        for folder, sizes in self.files(name).items():
            if is_unwanted(folder):
                # The manifest first, so that what is left is not taken for damage.
                files = sorted(sizes, key=lambda file: file != MANIFEST)
                self._objects.delete([f"{folder}/{file}" for file in files])

    def files(self, name: str) -> dict[str, dict[str, int]]:
        """Each version's folder, with the sizes of its files."""
        found: dict[str, dict[str, int]] = defaultdict(dict)
        for path, size in self._objects.sizes(self._folder(name)).items():
            folder, _, file = path.rpartition("/")
            found[folder][file] = size
        return found

    def _folder(self, name: str) -> str:
        return f"{self._root}/segments/{name}"


class Upload:
    """One attempt at a version."""

    def __init__(self, bucket: Bucket, name: str, folder: str) -> None:
        self._bucket, self._name, self.folder = bucket, name, folder
        self._staged: dict[str, File] = {}
        self._sealed = False

    def has_staged(self, file: File) -> bool:
        return self._staged.get(file.name) == file

    def stage(self, contents: dict[str, bytes]) -> None:
        for file, data in contents.items():
            self._staged.pop(file, None)
            self._bucket.put(self.folder, file, data)
            self._staged[file] = File.of(file, data)

    def finish(self, manifest: bytes) -> None:
        assert all(map(self.has_staged, decode_manifest(manifest).files))
        self._sealed = True
        self._bucket.put(self.folder, MANIFEST, manifest)
        if [each.folder for each in self._bucket.versions(self._name)][:1] == [self.folder]:
            self._bucket._delete(self._name, lambda other: other < self.folder)
        elif self._bucket.sound_bytes(self._name) is None:  # else a rival's is later, and stays
            raise StoreError("the object store does not list what it was sent")

    def abandon(self) -> None:
        """Not once the manifest may have arrived, since others may have relied on that."""
        if not self._sealed:
            with contextlib.suppress(StoreError):  # the next version's upload clears it away
                self._bucket._delete(self._name, lambda other: other == self.folder)

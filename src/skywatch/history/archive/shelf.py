"""What keeps segments: a folder, an object store, or a backup in either."""

from collections.abc import Callable
from typing import Protocol

from skywatch.base.errors import FormatError
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.manifest import File, Manifest, encode_manifest


class Arrival(Protocol):
    """One segment on its way to a shelf."""

    def has_staged(self, file: File, /) -> bool: ...
    def stage(self, contents: dict[str, bytes]) -> None: ...
    def finish(self, manifest: bytes) -> None: ...
    def abandon(self) -> None: ...


class Shelf(Protocol):
    def name_of(self, segment: Segment) -> str: ...
    def has_finished(self, name: str) -> bool: ...
    def sound_bytes(self, name: str) -> int | None: ...
    def manifest(self, name: str) -> Manifest | None: ...
    def read(self, name: str, file: str) -> bytes: ...
    def draft(self, name: str) -> Arrival: ...


def put(shelf: Shelf, name: str, manifest: Manifest, read: Callable[[str], bytes]) -> None:
    """Replaces any other copy of the segment, and returns once this one is safe. Blocks."""
    draft = shelf.draft(name)
    try:
        for file in manifest.files:
            if not file.matches(data := read(file.name)):
                raise FormatError(f"{file.name} of segment {name} is damaged")
            draft.stage({file.name: data})
        draft.finish(encode_manifest(manifest))
    finally:
        draft.abandon()

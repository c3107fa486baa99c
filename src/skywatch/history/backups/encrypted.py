"""The archive of an encrypted backup.

A segment's files and its manifest are each encrypted. A plain manifest lists the results, so the
shelf underneath finishes, checks and replaces them as it does any segment.
"""

from skywatch.base.errors import InputError
from skywatch.cluster.backups.cipher import Cipher
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.folder import MANIFEST
from skywatch.history.archive.manifest import (
    ENCRYPTED_MANIFEST,
    File,
    Manifest,
    Part,
    decode_manifest,
    encode_manifest,
)
from skywatch.history.archive.shelf import Arrival, Shelf


def require_plain(name: str, manifest: Manifest | None) -> None:
    """A backup whose logs were lost knows no key, and must not write over what it cannot read."""
    if _inner_manifest(manifest):
        raise InputError(f"the backup's segment {name} is encrypted: give --encrypt, and its --key")


class EncryptedShelf:
    def __init__(self, shelf: Shelf, cipher: Cipher) -> None:
        self._shelf, self._cipher = shelf, cipher

    def name_of(self, segment: Segment) -> str:
        return self._shelf.name_of(segment)

    def has_finished(self, name: str) -> bool:
        return self._shelf.has_finished(name)

    def sound_bytes(self, name: str) -> int | None:
        return self._shelf.sound_bytes(name)

    def manifest(self, name: str) -> Manifest | None:
        file = _inner_manifest(self._shelf.manifest(name))
        if not (file and file.matches(data := self._shelf.read(name, ENCRYPTED_MANIFEST))):
            return None
        if (plain := self._cipher.decrypt(f"{name}/{ENCRYPTED_MANIFEST}", data)) is None:
            raise InputError(f"the backup's segment {name} is encrypted with another key")
        return decode_manifest(plain)

    def read(self, name: str, file: str) -> bytes:
        file = ENCRYPTED_MANIFEST if file == MANIFEST else file
        return self._cipher.decrypt(f"{name}/{file}", self._shelf.read(name, file)) or b""

    def draft(self, name: str) -> Arrival:
        return _Draft(self._shelf.draft(name), self._cipher, name)


class _Draft:
    def __init__(self, draft: Arrival, cipher: Cipher, name: str) -> None:
        self._draft, self._cipher, self._name = draft, cipher, name
        self._files: dict[str, File] = {}

    def has_staged(self, _file: File, /) -> bool:
        return False

    def stage(self, contents: dict[str, bytes]) -> None:
        for file, plain in contents.items():
            self._draft.stage({file: (data := self._cipher.encrypt(f"{self._name}/{file}", plain))})
            self._files[file] = File.of(file, data)

    def finish(self, manifest: bytes) -> None:
        self.stage({ENCRYPTED_MANIFEST: manifest})
        self._draft.finish(encode_manifest(Manifest([Part("whole", {}, self._files)])))

    def abandon(self) -> None:
        self._draft.abandon()


def _inner_manifest(outer: Manifest | None) -> File | None:
    return (
        next((file for file in outer.files if file.name == ENCRYPTED_MANIFEST), None)
        if outer
        else None
    )

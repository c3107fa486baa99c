"""A segment's list of files. They come in parts, whose files are written and read together."""

import hashlib
import operator
from typing import Final, Literal, Self, TypeAlias

import msgspec

from skywatch.base.errors import FormatError

OTHER_FRAMES: Final = ("squitters", "unplaced")
"""The tables of the recorded frames that are no receptions."""
ENCRYPTED_MANIFEST: Final = "manifest.encrypted"
"""A manifest that lists this file only wraps an encrypted backup's copy."""

Kind: TypeAlias = Literal[
    "index",  # what each reception entry and tick held, and the uptimes
    "traffic",  # one shard's receptions, squitters and verdicts
    "whole",  # entries that are kept as they are: model versions and checkpoints
    "alerts",
    "receptions",  # this and the next are of `archive/1`
    "verdicts",
]


class File(msgspec.Struct, frozen=True):
    name: str
    size: int
    sha256: str

    @classmethod
    def of(cls, name: str, data: bytes) -> Self:
        return cls(name, len(data), hashlib.sha256(data).hexdigest())

    def matches(self, data: bytes) -> bool:
        return hashlib.sha256(data).hexdigest() == self.sha256


class Part(msgspec.Struct, frozen=True):
    kind: Kind
    ranges: dict[str, tuple[int, int]]  # by log: the first entry and the last
    files: dict[str, File] = {}  # by table; an empty table has no file
    shard: tuple[int, int] = (0, 1)  # it has only the aircraft of this shard, of this many
    times: tuple[float, float] | None = None  # when its messages were sent and judged, if known
    times_have_others: bool = False  # earlier releases left `OTHER_FRAMES` out of them

    @property
    def times_of_all(self) -> tuple[float, float] | None:
        is_known = self.times_have_others or self.files.keys().isdisjoint(OTHER_FRAMES)
        return self.times if is_known else None


class Manifest(msgspec.Struct, frozen=True):
    parts: list[Part]
    thinned: bool = False  # only what incidents need is left
    suspects: list[int] = []  # the aircraft with a verdict in it that belongs to an incident
    format: Literal["archive/1", "archive/2", "archive/3"] = "archive/3"
    given_up: bool = False  # it is `thinned` only by damage, so the retention has yet to see to it

    @property
    def has_expired(self) -> bool:
        return self.thinned and not self.given_up

    @property
    def files(self) -> list[File]:
        return [file for part in self.parts for file in part.files.values()]

    def fits(self, ends: dict[str, int]) -> bool:
        """Whether it can be of the segment with these `ends`, and not another history's namesake.

        Only the index is sure to reach them, and only if no earlier format or retention shaped it.
        """
        if any(file.name == ENCRYPTED_MANIFEST for file in self.files):
            return False
        compare = operator.eq if self.format == "archive/3" and not self.thinned else operator.le
        ranges = (each for p in self.parts if p.kind == "index" for each in p.ranges.items())
        return all(compare(last, ends.get(log, 0)) for log, (_, last) in ranges)


class _Sealed(msgspec.Struct):
    sha256: str
    manifest: msgspec.Raw


def encode_manifest(manifest: Manifest) -> bytes:
    text = msgspec.json.encode(manifest)
    return msgspec.json.encode(_Sealed(hashlib.sha256(text).hexdigest(), msgspec.Raw(text)))


def decode_manifest(data: bytes) -> Manifest:
    try:
        sealed = msgspec.json.decode(data, type=_Sealed)
        if hashlib.sha256(sealed.manifest).hexdigest() != sealed.sha256:
            raise FormatError("damaged manifest: its checksum is wrong")
        return msgspec.json.decode(sealed.manifest, type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"damaged manifest: {error}") from error

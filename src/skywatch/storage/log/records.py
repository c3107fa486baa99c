"""What a lane stores: parts of entries, and fences.

A fence holds no data. It repeats where its lane had got to, under an epoch and a floor that may be
higher. So a lane's last record always tells its whole state, and one kind of write serves to fence
a writer, to prove that a lane ends here, and to announce a trim.
"""

import struct
import zlib
from typing import Final, NamedTuple, Self

from skywatch.base.errors import FormatError

PART_BYTES: Final = 1 << 20  # short enough not to hold up other logs on the same connection or disk
ENTRY_BYTES: Final = 1 << 30

_FORMAT: Final = b"SWL1"
_SEAL: Final = struct.Struct("<4sI")  # the format, and the CRC-32 of all that follows
_HEADER: Final = struct.Struct("<QQHHQQ?")


class End(NamedTuple):
    """The last whole entry. Its number and epoch identify it."""

    number: int
    epoch: int


class Record(NamedTuple):
    epoch: int = 0
    number: int = 0  # of the entry
    part: int = 0
    parts: int = 1  # at least, if the entry is still growing
    parent: int = 0  # the epoch of the last whole entry before this record
    floor: int = 1  # entries before this one are trimmed
    is_fence: bool = True
    data: bytes = b""

    @property
    def completes(self) -> bool:
        return self.part + 1 == self.parts

    @property
    def end(self) -> End:
        if not self.completes:
            return End(self.number - 1, self.parent)
        return End(self.number, self.parent if self.is_fence else self.epoch)

    def fence(self, epoch: int = 0, floor: int = 0) -> Self:
        """The fence that may follow this record."""
        return self._replace(
            epoch=max(epoch, self.epoch),
            floor=max(floor, self.floor),
            parent=self.end.epoch,
            is_fence=True,
            data=b"",
        )

    def encode(self) -> bytes:
        header = _HEADER.pack(*self[:-1])
        checksum = zlib.crc32(self.data, zlib.crc32(header))
        return b"".join((_SEAL.pack(_FORMAT, checksum), header, self.data))


def decode(raw: bytes) -> Record:
    start = _SEAL.size + _HEADER.size
    if len(raw) < start or not raw.startswith(_FORMAT):
        raise FormatError(f"expected a {_FORMAT.decode()} record, found {raw[:8]!r}")
    if _SEAL.unpack_from(raw)[1] != zlib.crc32(memoryview(raw)[_SEAL.size :]):
        raise FormatError("a record does not match its checksum")
    return Record._make((*_HEADER.unpack_from(raw, _SEAL.size), raw[start:]))

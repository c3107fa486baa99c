"""What a stopped server's folder holds. This is the only code that knows JetStream's files."""

import json
import shutil
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import Final, NamedTuple

from skywatch.base.errors import FormatError
from skywatch.log.access import ACCOUNT, SYSTEM
from skywatch.log.records import decode
from skywatch.log.server.highway import highway_hash

ROOM_BYTES: Final = 32 << 20  # with less free, a disk counts as full
META: Final = "_meta_"  # the Raft group of all servers, which says what lanes there are
SET_ASIDE: Final = "set-aside"
_CHECKED_BLOCKS: Final = 8  # of 8 MB, at each lane's end; the keeper checks the rest while running

_MESSAGE: Final = struct.Struct("<IQ8xH")  # length, sequence, time, subject length
_HASH_BYTES: Final = 8
_HAS_HEADERS: Final = 1 << 31
_REMOVED: Final = 3 << 62  # set in the sequence of an erased message or a tombstone
_RAFT_TERM: Final = slice(8, 16)  # after the leader's id


class Position(NamedTuple):
    """The end of a Raft log. Raft elects only a replica whose position a majority do not exceed."""

    term: int = 0
    entries: int = 0


Positions = dict[str, Position]  # by Raft group


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._groups = folder / "jetstream" / SYSTEM / "_js_"
        self._lanes = folder / "jetstream" / ACCOUNT / "streams"
        self._notes = folder / "damaged"

    @property
    def is_full(self) -> bool:
        with suppress(FileNotFoundError):  # the folder is being replaced
            return shutil.disk_usage(self.folder).free < ROOM_BYTES
        return False

    def positions(self) -> Positions:
        """Of the groups that the server will be able to open."""
        groups = filter(_snapshots_check, self._groups.glob("*"))
        found = {group.name: _position(group) for group in groups}
        return {group: position for group, position in found.items() if position.entries}

    def lanes(self) -> dict[str, str]:
        """By Raft group, as far as the files say."""
        return {group.name: lane for group in self._groups.glob("*") if (lane := _lane_of(group))}

    def note_damage(self, lane: str) -> None:
        """The note stays until the replica has been set aside."""
        self._notes.mkdir(exist_ok=True)
        (self._notes / lane).touch()

    def damaged(self) -> list[str]:
        """The lanes noted, and META if it is."""
        return sorted(note.name for note in self._notes.glob("*"))

    def inspect(self) -> list[str]:
        """What is damaged, as far as a quick look shows.

        Bad records are not noted: if they are recent, the server restores them from its Raft log.
        """
        for group in self._groups.glob("*"):
            if not _snapshots_check(group) and (name := _lane_of(group)):
                self.note_damage(name)
        doubtful = [lane.name for lane in self._lanes.glob("*") if not _ends_well(lane)]
        return sorted({*self.damaged(), *doubtful})

    def set_aside(self, lane: str) -> Path:
        """Move a replica to where the server will not find it, so that it copies a new one."""
        target = self.folder / SET_ASIDE / f"{lane}-{time.time_ns()}"
        target.mkdir(parents=True)
        # The Raft log goes first: without it, even a replica left half moved has no say.
        groups = [group for group in self._groups.glob("*") if _lane_of(group) == lane]
        for folder in [*groups, *self._lanes.glob(lane)]:
            folder.rename(target / folder.name)
        (self._notes / lane).unlink(missing_ok=True)
        return target


def _lane_of(group: Path) -> str | None:
    if group.name == META:
        return META
    with suppress(OSError, ValueError, KeyError):
        return str(json.loads((group / "meta.inf").read_bytes())["metadata"]["stream"])
    return None


def _snapshots(group: Path) -> list[Path]:
    return list(group.glob("snapshots/snap.*[0-9]"))


def _snapshots_check(group: Path) -> bool:
    key = sha256(group.name.encode()).digest()
    contents = (path.read_bytes() for path in _snapshots(group))
    return all(highway_hash(key, data[:-_HASH_BYTES]) == data[-_HASH_BYTES:] for data in contents)


def _blocks(store: Path) -> list[Path]:
    return sorted(store.glob("msgs/[0-9]*.blk"), key=lambda block: int(block.stem))


def _messages(block: Path) -> Iterator[tuple[int, bytes]]:
    """Each live message's sequence and payload, up to any torn write."""
    data, start = block.read_bytes(), 0
    while start + _MESSAGE.size <= len(data):
        length, sequence, subject = _MESSAGE.unpack_from(data, start)
        body, end = start + _MESSAGE.size + subject, start + (length & ~_HAS_HEADERS)
        if length & _HAS_HEADERS:
            body += 4 + int.from_bytes(data[body : body + 4], "little")
        if not body + _HASH_BYTES <= end <= len(data):
            return
        if sequence and not sequence & _REMOVED:
            yield sequence, data[body : end - _HASH_BYTES]
        start = end


def _position(group: Path) -> Position:
    ends = [Position(*map(int, path.name.split(".")[1:])) for path in _snapshots(group)]
    for block in reversed(_blocks(group)):
        if messages := list(_messages(block)):
            index, entry = messages[-1]
            return max([Position(int.from_bytes(entry[_RAFT_TERM], "little"), index), *ends])
    return max(ends, default=Position())


def _ends_well(lane: Path) -> bool:
    previous, after_gap, floor = None, -1, 0
    try:
        for block in _blocks(lane)[-_CHECKED_BLOCKS:]:
            for sequence, payload in _messages(block):
                record = decode(payload)
                if previous not in (None, sequence - 1):
                    after_gap = record.number
                previous, floor = sequence, record.floor
    except FormatError:
        return False
    return after_gap < floor  # trimmed records may linger in the files, with gaps among them

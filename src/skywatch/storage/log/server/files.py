"""JetStream's file formats.

A lane's records and a Raft group's log are each a *store*: a folder of blocks of messages.
"""

import errno
import json
import os
import re
import string
import struct
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import Any, Final, NamedTuple

from skywatch.base.errors import FormatError
from skywatch.base.private import write_private

TERM_FILE: Final = "tav.idx"
DESCRIPTION: Final = "meta.inf"

_KEPT_FILE: Final = re.compile(r"\d+\.blk|snap\.\d+\.\d+|tav\.idx")
_MOST_ELECTIONS: Final = 1 << 32  # with no entry between them
_BAD_SECTOR: Final = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # the last two are ext4's and XFS's
_MESSAGE: Final = struct.Struct("<IQQH")  # length, sequence, time, subject length
_HASHED_FIELDS: Final = slice(4, 20)  # sequence and time
_HASH_BYTES: Final = 8
_HAS_HEADERS: Final = 1 << 31
_ERASED: Final = 1 << 63  # in a sequence
_TOMBSTONE: Final = 1 << 62
_RAFT_ENTRY: Final = struct.Struct("<8xQ24xH")  # its term, and how many commands follow
_PURGE: Final = b"\0\5"  # a command for the lane, and which
_SET_PEERS, _ADD_PEER, _REMOVE_PEER = b"\2", b"\3", b"\4"  # commands for the group
_SNAPSHOT_PEERS: Final = 20  # where they begin
# Two marks, and then as varints: its messages, bytes, first sequence and last sequence.
_LANE_STATE: Final = re.compile(rb"\x2a.(?:[\x80-\xff]*[\0-\x7f]){3}([\x80-\xff]*[\0-\x7f])", re.S)
_PEERS: Final = struct.Struct("<II")  # the group's size, and how many ids follow
_ID_BYTES: Final = 8
_ID_DIGITS: Final = string.digits + string.ascii_uppercase + string.ascii_lowercase


class Position(NamedTuple):
    """The end of a Raft log. Raft elects only a replica whose position a majority do not exceed."""

    term: int = 0
    entries: int = 0


class Tail(NamedTuple):
    """The end of a store as a quick look finds it, with no check of its seals."""

    end: Position = Position()
    block: int = 0  # the one with its last entry
    offset: int = 0  # at which that entry begins
    is_torn: bool = False  # part of another follows
    changed_ns: int = 0  # when any of its files last did
    size: int = 0  # of them all


def blocks(store: Path) -> list[Path]:
    return sorted(store.glob("msgs/[0-9]*.blk"), key=lambda block: int(block.stem))


def messages(block: Path) -> Iterator[tuple[int, bytes]]:
    """Each live message's sequence and payload, up to any torn write."""
    return _live(_stored(block))


def write_tombstone(store: Path, sequence: int) -> None:
    """Tell a store with no messages where it had got to, as a purge of all of them would have."""
    number = max((int(block.stem) for block in blocks(store)), default=0) + 1
    header = _MESSAGE.pack(_MESSAGE.size + _HASH_BYTES, sequence | _TOMBSTONE, time.time_ns(), 0)
    block = store / "msgs" / f"{number}.blk"
    write_private(block, header + _message_seal(block, header))


def is_readable(path: Path) -> bool:
    try:
        path.read_bytes()
    except OSError as error:
        if error.errno not in _BAD_SECTOR:
            raise
        return False
    return True


def metadata(store: Path) -> Any:
    data = (store / DESCRIPTION).read_bytes()
    if _seal(store.name, data).hex().encode() != (store / "meta.sum").read_bytes():
        raise FormatError(f"{store}: {DESCRIPTION} does not match its checksum")
    return json.loads(data)


def has_wild_term(group: Path) -> bool:
    """The file has no checksum. Its peers would adopt any term, even the last one that there is."""
    path = group / TERM_FILE
    term = int.from_bytes(path.read_bytes()[:8], "little") if path.exists() else 0
    return term > _MOST_ELECTIONS and term > position(group).term + _MOST_ELECTIONS


def snapshots_check(group: Path) -> bool:
    contents = (path.read_bytes() for path in _snapshots(group))
    return all(_seal(group.name, data[:-_HASH_BYTES]) == data[-_HASH_BYTES:] for data in contents)


def position(group: Path) -> Position:
    return max([snapshot_position(group), *(end for end, _ in _raft_entries(group))])


def snapshot_position(group: Path) -> Position:
    return max(map(_end_of, _snapshots(group)), default=Position())


def lane_by_description(group: Path) -> str | None:
    """Returns the lane that a group says it belongs to, with no check of the seal."""
    with suppress(OSError, ValueError, KeyError, TypeError):
        return str(json.loads((group / DESCRIPTION).read_bytes())["metadata"]["stream"])
    return None


def stamp(store: Path) -> Tail:
    """Returns only when its files last changed, and their size."""
    stats = [*_files_of(str(store))]
    changed_ns = max((each.st_ctime_ns for each in stats), default=0)
    return Tail(changed_ns=changed_ns, size=sum(each.st_size for each in stats))


def tail(store: Path, known: Tail) -> Tail:
    """Of a Raft group. It reads only the headers that follow those of an earlier look."""
    *_, changed_ns, size = stamp(store)
    if (changed_ns, size) == (known.changed_ns, known.size):
        return known
    found, is_torn = Tail(), False
    for block in reversed(blocks(store)):
        found = _tail_of(block, known)
        is_torn |= found.is_torn
        if found.end.entries:
            break
    end = max(found.end, snapshot_position(store))
    return found._replace(end=end, is_torn=is_torn, changed_ns=changed_ns, size=size)


def peer_id(server_name: str) -> str:
    digest = sha256(server_name.encode()).digest()
    return "".join(_ID_DIGITS[byte % len(_ID_DIGITS)] for byte in digest[:_ID_BYTES])


def voters(group: Path) -> frozenset[str]:
    """The ids of the group's members, as of the end of this log. Empty if it names too few."""
    size, ids = 0, set[str]()
    if snapshot := max(_snapshots(group), key=_end_of, default=None):
        size, ids = _peers(snapshot.read_bytes()[_SNAPSHOT_PEERS:])
    for _, command in _group_commands(group):
        kind, data = command[:1], command[1:]
        if kind == _SET_PEERS:
            size, ids = _peers(data)
        elif kind in (_ADD_PEER, _REMOVE_PEER):
            ids = ids | {data.decode()} if kind == _ADD_PEER else ids - {data.decode()}
            size = len(ids)
    return frozenset(ids if len(ids) == size else ())


def addition_of(group: Path, peer: str) -> Position | None:
    """The entry that adds this member, if the log has no later change of members."""
    changes = [(at, it) for at, it in _group_commands(group) if it[:1] in (_ADD_PEER, _REMOVE_PEER)]
    return changes[-1][0] if changes and changes[-1][1] == _ADD_PEER + peer.encode() else None


def noted_voters(group: Path) -> frozenset[str]:
    """As the server last noted them beside the log. This checks no seal, and so loads no Numba."""
    with suppress(OSError, struct.error, ValueError):
        return frozenset(_peers((group / "peers.idx").read_bytes())[1])
    return frozenset()


def applied(group: Path) -> int:
    """Returns the lane's last sequence as of the group's snapshot. Only later ones are replayed."""
    if not (snapshot := max(_snapshots(group), key=_end_of, default=None)):
        return 0
    data = snapshot.read_bytes()
    peer_bytes = int.from_bytes(data[_SNAPSHOT_PEERS - 4 : _SNAPSHOT_PEERS], "little")
    state = data[_SNAPSHOT_PEERS + peer_bytes : -_HASH_BYTES]
    if not (found := _LANE_STATE.match(state)):
        raise FormatError(f"{snapshot} does not describe a lane")
    return sum((byte & 0x7F) << 7 * place for place, byte in enumerate(found[1]))


def purged(group: Path) -> int:
    """The last sequence that any purge since the group's snapshot drops, or 0."""
    commands = (command for _, command in _group_commands(group))
    purges = (json.loads(c.removeprefix(_PURGE)) for c in commands if c.startswith(_PURGE))
    return max((int(purge["request"]["seq"]) - 1 for purge in purges), default=0)


def _files_of(store: str) -> Iterator[os.stat_result]:
    """Without `Path`, which would take most of the time of a look."""
    for folder in (store, f"{store}/msgs", f"{store}/snapshots"):
        with suppress(FileNotFoundError), os.scandir(folder) as entries:
            yield from (entry.stat() for entry in entries if _KEPT_FILE.fullmatch(entry.name))


def _tail_of(block: Path, known: Tail) -> Tail:
    with block.open("rb", buffering=0) as file:
        size, number = os.fstat(file.fileno()).st_size, int(block.stem)

        def message_at(start: int) -> tuple[int, Position]:
            """Returns its length, and its position if it is a live entry."""
            wanted = _MESSAGE.size + _RAFT_ENTRY.size
            data = os.pread(file.fileno(), wanted, start).ljust(wanted, b"\0")
            length, sequence, _, _ = _MESSAGE.unpack_from(data)
            if not sequence or sequence & (_ERASED | _TOMBSTONE):
                return length, Position()
            return length, Position(_RAFT_ENTRY.unpack_from(data, _MESSAGE.size)[0], sequence)

        is_known = number == known.block and message_at(known.offset)[1] == known.end
        start, end, offset = known.offset if is_known else 0, Position(), 0
        while start < size:
            length, position = message_at(start)
            if not _MESSAGE.size + _HASH_BYTES <= length <= size - start:
                break
            end, offset = (position, start) if position.entries else (end, offset)
            start += length
    return Tail(end, number, offset, is_torn=start != size)


def _stored(block: Path) -> Iterator[bytes]:
    data, start = block.read_bytes(), 0
    while start + _MESSAGE.size <= len(data):
        end = start + (_MESSAGE.unpack_from(data, start)[0] & ~_HAS_HEADERS)
        if not start + _MESSAGE.size + _HASH_BYTES <= end <= len(data):
            return
        yield data[start:end]
        start = end


def _sound(block: Path) -> Iterator[bytes]:
    """Of a Raft log, whose messages have no subject or headers, up to any that is damaged."""
    for stored in _stored(block):
        if _message_seal(block, stored[:-_HASH_BYTES]) != stored[-_HASH_BYTES:]:
            return
        yield stored


def _live(stored: Iterable[bytes]) -> Iterator[tuple[int, bytes]]:
    for message in stored:
        length, sequence, _, subject = _MESSAGE.unpack_from(message)
        body = _MESSAGE.size + subject
        if length & _HAS_HEADERS:
            body += 4 + int.from_bytes(message[body : body + 4], "little")
        if sequence and not sequence & (_ERASED | _TOMBSTONE):
            yield sequence, message[body:-_HASH_BYTES]


def _message_seal(block: Path, message: bytes) -> bytes:
    name = f"{block.parents[1].name}-{block.stem}"
    return _seal(name, message[_HASHED_FIELDS] + message[_MESSAGE.size :])


def _seal(name: str, data: bytes) -> bytes:
    # Not at the top: every node imports this file, and Numba takes long to load.
    from skywatch.storage.log.server.highway import highway_hash

    return highway_hash(sha256(name.encode()).digest(), data)


def _snapshots(group: Path) -> list[Path]:
    return list(group.glob("snapshots/snap.*[0-9]"))


def _end_of(snapshot: Path) -> Position:
    return Position(*map(int, snapshot.name.split(".")[1:]))


def _peers(data: bytes) -> tuple[int, set[str]]:
    size, count = _PEERS.unpack_from(data)
    starts = range(_PEERS.size, _PEERS.size + count * _ID_BYTES, _ID_BYTES)
    return size, {data[start : start + _ID_BYTES].decode() for start in starts}


def _raft_entries(group: Path) -> Iterator[tuple[Position, bytes]]:
    """Those that follow the snapshot with no gap or damage. The server will discard any others."""
    last = snapshot_position(group).entries
    for block in blocks(group):
        for index, entry in _live(_sound(block)):
            if index == last + 1:
                last = index
                yield Position(_RAFT_ENTRY.unpack_from(entry)[0], index), entry


def _group_commands(group: Path) -> Iterator[tuple[Position, bytes]]:
    for at, entry in _raft_entries(group):
        start = _RAFT_ENTRY.size
        for _ in range(_RAFT_ENTRY.unpack_from(entry)[1]):
            end = start + 4 + int.from_bytes(entry[start : start + 4], "little")
            yield at, entry[start + 4 : end]
            start = end

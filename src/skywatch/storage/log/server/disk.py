"""What a server's folder holds. Only this and `files` know how JetStream stores things."""

import math
import shutil
import time
from collections.abc import Container, Iterable, Mapping
from contextlib import suppress
from itertools import chain, pairwise
from pathlib import Path
from typing import Final

import structlog

from skywatch.base.errors import FormatError
from skywatch.storage.log.access import ACCOUNT, SYSTEM
from skywatch.storage.log.records import decode
from skywatch.storage.log.server import files
from skywatch.storage.log.server.files import Position, Tail

ROOM_BYTES: Final = 32 << 20  # with less free, a disk counts as full
META: Final = "_meta_"  # the Raft group of all servers, which says what lanes there are
RECORDS: Final = "/records"
SET_ASIDE: Final = "set-aside"
_CHECKED_BLOCKS: Final = (
    2  # of 8 MB, at each end of a lane; the keeper checks the rest while running
)


Positions = dict[str, Position]  # by Raft group
Voters = Mapping[
    str, frozenset[str]
]  # by Raft group: the ids of its members, as one replica has them

_log = structlog.get_logger()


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
        groups = filter(files.snapshots_check, self._groups.glob("*"))
        found = {group.name: files.position(group) for group in groups}
        return {group: position for group, position in found.items() if position.entries}

    def tails(self, known: Mapping[str, Tail], *, records: bool = True) -> dict[str, Tail]:
        """Of each Raft group's log, and with `records`, its lane's stamp under `RECORDS`.

        The server may be running, and what it is deleting is left out.
        """
        found = {}
        for group in self._groups.glob("*"):
            with suppress(OSError):
                found[group.name] = files.tail(group, known.get(group.name, Tail()))
                if records and (lane := files.lane_by_description(group)):
                    found[group.name + RECORDS] = files.stamp(self._lanes / lane)
        return found

    def unfit_to_lead(self, damaged: Container[str]) -> set[str]:
        """Returns the groups of those lanes, and of any that lacks its newest records."""
        return {
            group
            for group, lane in self.lanes().items()
            if lane in damaged
            or (group != META and not _has_its_end(self._lanes / lane, self._groups / group))
        }

    def snapshot_end(self, group: str) -> Position:
        """A replica whose log ends before this must copy the lane, to follow this server."""
        return files.snapshot_position(self._groups / group)

    def voters(self, groups: Iterable[str]) -> Voters:
        return {group: files.voters(self._groups / group) for group in groups}

    def addition(self, peer: str, group: str) -> Position | None:
        return files.addition_of(self._groups / group, peer)

    def noted_servers(self) -> frozenset[str]:
        return files.noted_voters(self._groups / META)

    def lanes(self) -> dict[str, str]:
        """By Raft group, as far as the files say."""
        return {group.name: lane for group in self._groups.glob("*") if (lane := _lane_of(group))}

    def forget_replicas(self) -> None:
        """All but those that were set aside."""
        for folder in filter(Path.exists, (self.folder / "jetstream", self._notes)):
            shutil.rmtree(folder)

    def note_damage(self, lane: str) -> None:
        """The note stays until the replica has been set aside."""
        self._notes.mkdir(exist_ok=True)
        (self._notes / lane).touch()

    def damaged(self) -> list[str]:
        """The lanes noted, and META if it is."""
        return sorted(note.name for note in self._notes.glob("*"))

    def remove_unusable_files(self) -> None:
        """Set aside what cannot be read, and terms that would leave no room for an election.

        What is left is like a disk that has forgotten something, which the gate allows for.
        """
        stores = [(group, _lane_of(group)) for group in self._groups.glob("*")]
        for store, name in stores + [(lane, lane.name) for lane in self._lanes.glob("*")]:
            sampled = _sampled(files.blocks(store)) if store.name == name != META else []
            unread = [block for block, is_read in sampled if not is_read]
            for path in set(filter(Path.is_file, store.rglob("*"))).difference(unread):
                if not files.is_readable(path):
                    self._move_aside(store.name, path)
                    if name:
                        self.note_damage(name)
            if files.has_wild_term(store):
                self._move_aside(store.name, store / files.TERM_FILE)

    def inspect(self) -> list[str]:
        """What is damaged, as far as a quick look shows.

        Recent bad records are not noted, since the server restores them from its Raft log.
        """
        for group in self._groups.glob("*"):
            if not files.snapshots_check(group) and (name := _lane_of(group)):
                self.note_damage(name)
        groups = {lane: self._groups / group for group, lane in self.lanes().items()}
        doubtful = []
        for lane in self._lanes.glob("*"):
            applied, purged = _settled(groups.get(lane.name))
            if hole := _first_hole(lane, applied, purged):
                doubtful.append(lane.name)
                if hole <= applied:
                    self.note_damage(lane.name)
        return sorted({*self.damaged(), *doubtful})

    def finish_purges(self) -> None:
        """Make good a purge that a loss of power left half done.

        A purge deletes a lane's synced files at once, while those that it keeps may never have been
        synced. The Raft log still has their records. But a replica with no files takes itself for
        new, and waits for a leader to copy from; if all do, the lane never has one again.
        """
        for group, lane in self.lanes().items():
            store = self._lanes / lane
            emptied = not any(any(files.messages(block)) for block in reversed(files.blocks(store)))
            if emptied and store.exists() and (purged := files.purged(self._groups / group)):
                _log.info("finishing an interrupted purge", lane=lane)
                files.write_tombstone(store, purged)

    def set_aside(self, lane: str) -> Path:
        """Move a replica to where the server will not find it, so that it copies a new one."""
        # The Raft log goes first: without it, even a replica left half moved has no say.
        groups = [group for group in self._groups.glob("*") if _lane_of(group) == lane]
        target = self._move_aside(lane, *groups, *self._lanes.glob(lane))
        (self._notes / lane).unlink(missing_ok=True)
        return target

    def set_aside_nameless(self) -> None:
        """Groups that the server would refuse, and that no longer say whose they are."""
        refused = (group for group in self._groups.glob("*") if not files.snapshots_check(group))
        if nameless := [group for group in refused if not _lane_of(group)]:
            for lane in {lane.name for lane in self._lanes.glob("*")} - set(self.lanes().values()):
                self.note_damage(lane)
            self._move_aside("nameless", *nameless)

    def set_aside_unsealed_descriptions(self) -> None:
        """Have the server write them again, which it does only if they are missing.

        It writes a store's description and then its checksum, so a crash can part them for good.
        The gate could then never tell a Raft group's lane, and so could finish none of its purges.
        """
        for store in (*self._groups.glob("*"), *self._lanes.glob("*")):
            try:
                files.metadata(store)
            except (OSError, FormatError):
                if (store / files.DESCRIPTION).exists():
                    self._move_aside(store.name, store / files.DESCRIPTION)

    def _move_aside(self, name: str, *paths: Path) -> Path:
        target = self.folder / SET_ASIDE / f"{name}-{time.time_ns()}"
        target.mkdir(parents=True)
        for path in paths:
            _log.warning("setting aside", path=str(path), to=str(target))
            path.rename(target / path.name)
        return target


def _lane_of(group: Path) -> str | None:
    if group.name == META:
        return META
    with suppress(OSError, FormatError, KeyError):
        return str(files.metadata(group)["metadata"]["stream"])
    return None


def _settled(group: Path | None) -> tuple[int, int]:
    """Returns the last sequence that a lane's Raft log cannot restore, and the last it purges."""
    with suppress(OSError, FormatError):
        if group and files.snapshots_check(group):
            return files.applied(group), files.purged(group)
    return 0, 0


def _has_its_end(lane: Path, group: Path) -> bool:
    with suppress(OSError, FormatError):
        return _last_sequence(lane) >= files.applied(group)
    return False


def _last_sequence(lane: Path) -> int:
    held = ([*files.messages(block)] for block in reversed(files.blocks(lane)))
    return next((messages[-1][0] for messages in held if messages), 0)


def _first_hole(lane: Path, applied: int, purged: int) -> int | None:
    """Returns the first sequence that is bad or missing, and not trimmed, of those looked at.

    Trimmed records may linger in the files, with gaps among them. A replica that is still being
    copied has yet to get the record that tells of its trim.
    """
    holes: list[tuple[int, int, float]] = []  # its first and last sequence, and an entry after it
    previous, floor = (0 if _last_sequence(lane) >= applied else None), 0
    for block, is_read in _sampled(files.blocks(lane)):
        previous = previous if is_read else None
        for sequence, payload in files.messages(block) if is_read else ():
            first = sequence if previous is None else previous + 1
            try:
                record = decode(payload)
                holes += [(first, sequence - 1, record.number)] * (first < sequence)
                floor = record.floor
            except FormatError:
                holes.append((first, sequence, math.inf))
            previous = sequence
    return next((first for first, last, after in holes if last > purged and after >= floor), None)


def _sampled(blocks: list[Path]) -> list[tuple[Path, bool]]:
    """Tells which to read: those at each end, and on both sides of one that is missing."""
    cuts = (pair for pair in pairwise(blocks) if int(pair[1].stem) > int(pair[0].stem) + 1)
    read = {*blocks[:_CHECKED_BLOCKS], *blocks[-_CHECKED_BLOCKS:], *chain(*cuts)}
    return [(block, block in read) for block in blocks]

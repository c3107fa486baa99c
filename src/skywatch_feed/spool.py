"""The pieces that are not yet known to be recorded.

They are usually acknowledged within a second, and never leave memory. Only those that wait longer
go to an SQLite file, since volunteers keep it on SD cards that wear out.
"""

import sqlite3
from collections import deque
from itertools import islice
from pathlib import Path
from typing import Final, NamedTuple

_VERSION: Final = 1
_SCHEMA: Final = "create table pieces (number integer primary key, time real, data blob);"


class SpoolError(Exception):
    """The message is for the volunteer."""


class Held(NamedTuple):
    number: int
    time: float
    data: bytes


class Spool:
    def __init__(self, path: Path, most_bytes: int) -> None:
        self._most_bytes = most_bytes
        self._recent: deque[Held] = deque()  # all newer than those in the file
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            self._db = sqlite3.connect(path, timeout=0)
            self._db.executescript("pragma locking_mode = exclusive; pragma journal_mode = wal;")
            if not (version := self._one("pragma user_version")):
                self._db.executescript(
                    f"begin; {_SCHEMA} pragma user_version = {_VERSION}; commit;"
                )
            elif version != _VERSION:
                raise SpoolError(f"{path} is a spool of version {version}, not {_VERSION}")
            self.bytes = self._one("select coalesce(sum(length(data)), 0) from pieces")
            self._last = self._last_saved = self._one("select coalesce(max(number), 0) from pieces")
        except (OSError, sqlite3.Error) as error:
            raise SpoolError(f"cannot use {path} as a spool: {error}") from error

    def close(self) -> None:
        self.save()
        self._db.close()

    def add(self, data: bytes, now: float) -> bool:
        """False if the spool is full."""
        if self.bytes + len(data) > self._most_bytes:
            return False
        self._last += 1
        self._recent.append(Held(self._last, now, data))
        self.bytes += len(data)
        return True

    def waited_s(self, now: float) -> float:
        """The age of the oldest piece that is only in memory."""
        return abs(now - self._recent[0].time) if self._recent else 0.0

    def save(self) -> None:
        """Write every piece that is in memory, and forget for good those that are recorded."""
        self._db.executemany(
            "insert into pieces (number, time, data) values (?, ?, ?)", self._recent
        )
        self._db.commit()
        if self._recent:
            self._last_saved = self._recent[-1].number
            self._recent.clear()

    def after(self, number: int, count: int) -> list[Held]:
        if number < self._last_saved:
            query = "select number, time, data from pieces where number > ? order by number limit ?"
            return [Held(*row) for row in self._db.execute(query, (number, count))]
        return list(islice((piece for piece in self._recent if piece.number > number), count))

    def recorded(self, number: int) -> None:
        """Drop every piece up to this one."""
        if self._last_saved:
            where = "from pieces where number <= ?"
            self.bytes -= self._one(f"select coalesce(sum(length(data)), 0) {where}", number)
            self._db.execute(f"delete {where}", (number,))
            if number >= self._last_saved:
                self._db.commit()
                self._last_saved = 0
        while self._recent and self._recent[0].number <= number:
            self.bytes -= len(self._recent.popleft().data)

    def _one(self, query: str, *values: object) -> int:
        return int(self._db.execute(query, values).fetchone()[0])

"""SQLite tables that give right answers or are found to be damaged.

Each row ends with its own checksum, and `progress` holds the sum of them all. A damaged key hides
its row from a search, and so from its checksum. So the tables and indexes whose names end in `#`
are kept twice, and each search is made in both.
"""

import functools
import re
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from typing import Any

import msgspec

_PREAMBLE = """
-- With no shared memory, a bad disk gives errors and not signals.
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA cell_size_check = ON;
CREATE TABLE IF NOT EXISTS progress (one INTEGER PRIMARY KEY, step, checksum, total, crc);
"""

_encode = msgspec.msgpack.Encoder().encode


class Damaged(Exception):
    """The file does not hold what was written to it."""


def sound(row: Sequence[Any] | None) -> Sequence[Any]:
    """A row that must exist, without its checksum."""
    if row is None or zlib.crc32(_encode(row[:-1])) != row[-1]:
        raise Damaged("a row is missing or changed")
    return row[:-1]


@functools.lru_cache(1024)
def _twice(sql: str) -> tuple[str, str]:
    return sql.replace("#", ""), sql.replace("#", "_again")


class CheckedTables:
    """A copy of a log, so it may be deleted at any time. For one thread at a time.

    `audit` checks all of it, and each row is checked again whenever it is read.
    """

    def __init__(self, path: str, schema: str) -> None:
        schema = "".join(_twice(schema))
        self._tables = {*re.findall(r"CREATE TABLE IF NOT EXISTS (\w+)", schema)}
        self._db = sqlite3.connect(path)
        self._total = 0
        try:
            self._db.executescript(_PREAMBLE + schema)
        except Exception:
            self.close()
            raise

    def audit(self) -> None:
        """Call this before adding to a file that has been used before."""
        db = self._db
        if db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
            raise Damaged("its structure is broken")
        rows = (row for table in self._tables for row in db.execute(f"SELECT * FROM {table}"))
        self._total = sum(row[-1] for row in rows if sound(row))
        if self._total != self._progress()[2]:
            raise Damaged("rows are missing")

    def close(self) -> None:
        self._db.close()

    def progress(self) -> tuple[int, int]:
        """The number of the last entry taken in, and its checksum."""
        step, checksum, _ = self._progress()
        return step, checksum

    def _progress(self) -> Sequence[int]:
        row = self._db.execute("SELECT * FROM progress").fetchone()
        return sound(row)[1:] if row else (0, 0, 0)

    def _reach(self, number: int, entry: bytes) -> None:
        """Every transaction ends with this."""
        self._write("REPLACE INTO progress", (1, number, zlib.crc32(entry), self._total))

    def _search(self, query: str, values: Sequence[object]) -> Iterator[Sequence[Any]]:
        for row, again in zip_longest(*(self._db.execute(each, values) for each in _twice(query))):
            yield sound(row if row == again else None)

    def _find(self, where: str, *values: object) -> Sequence[Any] | None:
        return next(self._search(f"SELECT * FROM {where}", values), None)

    def _replace(self, table: str, key: str, *row: object) -> None:
        """`key` names the row's first columns, with commas between them."""
        self._delete(table, key, *row[: key.count(",") + 1])
        self._insert(table, *row)

    def _delete(self, table: str, key: str, *values: object) -> None:
        for old in {*_twice(f"FROM {table} WHERE ({key}) = ({marks_for(values)})")}:
            self._total -= sum(crc for (crc,) in self._db.execute(f"SELECT crc {old}", values))
            self._db.execute(f"DELETE {old}", values)

    def _insert(self, table: str, *row: object) -> None:
        """Unless a row has that key."""
        self._total += self._write(f"INSERT OR IGNORE INTO {table}", row)

    def _write(self, verb: str, row: Sequence[object]) -> int:
        """Returns the row's checksum, times the copies of it that were written."""
        crc = zlib.crc32(_encode(row))
        statements = {*_twice(f"{verb} VALUES ({marks_for(row)}, ?)")}
        return crc * sum(self._db.execute(each, (*row, crc)).rowcount for each in statements)


def marks_for(values: Sequence[object]) -> str:
    """SQL's placeholders for these values."""
    return ", ".join("?" * len(values))

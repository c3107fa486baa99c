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


@functools.cache
def _writing(verb: str, table: str, columns: int) -> set[str]:
    return {*_twice(f"{verb} INTO {table} VALUES ({marks_for(range(columns))})")}


@functools.cache
def _with_key(table: str, key: str) -> set[str]:
    marks = ", ".join(f"?{place}" for place in range(1, key.count(",") + 2))
    return {*_twice(f"FROM {table} WHERE ({key}) = ({marks})")}


@functools.cache
def _summing(table: str, key: str) -> str:
    copies = " UNION ALL ".join(f"SELECT crc {rows}" for rows in _with_key(table, key))
    return f"SELECT sum(crc) FROM ({copies})"


class CheckedTables:
    """A copy of a log, so it may be deleted at any time. For one thread at a time.

    `audit` checks all of it, and each row is checked again whenever it is read.
    """

    def __init__(self, path: str, schema: str) -> None:
        schema = "".join(_twice(schema))
        self._tables = {*re.findall(r"CREATE TABLE IF NOT EXISTS (\w+)", schema)}
        self._db = sqlite3.connect(path)
        self._cursor, self._total = self._db.cursor(), 0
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
        self._write("REPLACE", "progress", (1, number, zlib.crc32(entry), self._total))

    def _search(self, query: str, values: Sequence[object]) -> Iterator[Sequence[Any]]:
        for row, again in zip_longest(*(self._db.execute(each, values) for each in _twice(query))):
            yield sound(row if row == again else None)

    def _find(self, where: str, *values: object) -> Sequence[Any] | None:
        return next(self._search(f"SELECT * FROM {where}", values), None)

    def _replace(self, table: str, key: str, *row: object) -> None:
        """`key` names the row's first columns, with commas between them."""
        old = self._checksums(table, key, row[: key.count(",") + 1])
        self._total += self._write("REPLACE", table, row) - (old or 0)

    def _delete(self, table: str, key: str, *values: object) -> None:
        if (old := self._checksums(table, key, values)) is not None:
            self._total -= old
            for rows in _with_key(table, key):
                self._db.execute(f"DELETE {rows}", values)

    def _insert(self, table: str, *row: object) -> None:
        """Unless a row has that key."""
        self._total += self._write("INSERT OR IGNORE", table, row)

    def _checksums(self, table: str, key: str, values: Sequence[object]) -> int | None:
        """The sum over the copies of that row, if there are any."""
        total: int | None = self._db.execute(_summing(table, key), values).fetchone()[0]
        return total

    def _write(self, verb: str, table: str, row: Sequence[object]) -> int:
        """Returns the row's checksum, times the copies of it that were written."""
        row, copies = (*row, crc := zlib.crc32(_encode(row))), 0
        for statement in _writing(verb, table, len(row)):
            copies += self._cursor.execute(statement, row).rowcount
        return crc * copies


def marks_for(values: Sequence[object]) -> str:
    """SQL's placeholders for these values."""
    return ", ".join("?" * len(values))

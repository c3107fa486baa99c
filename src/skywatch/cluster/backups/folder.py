"""A backup's folder: every log's entries in `logs.sqlite`, and the archive in `archive/`."""

import contextlib
import sqlite3
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Final, Self

from skywatch.base.errors import FormatError, InputError

FORMAT: Final = "backup/1"
LOGS_FILE: Final = "logs.sqlite"
ARCHIVE_FOLDER: Final = "archive"

_SCHEMA: Final = """
    CREATE TABLE IF NOT EXISTS about (format TEXT, cluster_id TEXT);
    CREATE TABLE IF NOT EXISTS logs (name TEXT PRIMARY KEY, is_ledger INTEGER);
    CREATE TABLE IF NOT EXISTS entries (
        log TEXT, number INTEGER, crc INTEGER, data BLOB, PRIMARY KEY (log, number)
    );
"""


class SavedLogs:
    def __init__(self, database: sqlite3.Connection, path: Path) -> None:
        self._database, self._path = database, path

    @classmethod
    @contextlib.contextmanager
    def reading(cls, folder: Path) -> Iterator[Self]:
        if not (folder / LOGS_FILE).exists():
            raise InputError(f"{folder} is not a backup: it has no {LOGS_FILE}")
        with cls._opened(folder) as saved:
            if saved._cluster_id() is None:
                raise InputError(f"the backup in {folder} was never finished")
            yield saved

    @classmethod
    @contextlib.contextmanager
    def writing(cls, folder: Path, cluster_id: str) -> Iterator[Self]:
        """One transaction, so a backup that fails leaves the one before it whole."""
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        (folder / LOGS_FILE).touch(0o600)
        with cls._opened(folder) as saved, saved._database as database:
            database.executescript(_SCHEMA)
            database.execute("BEGIN IMMEDIATE")
            if saved._cluster_id() is None:
                database.execute("INSERT INTO about VALUES (?, ?)", (FORMAT, cluster_id))
            if saved._cluster_id() != cluster_id:
                raise InputError(f"{folder} holds the backup of another cluster")
            yield saved

    @classmethod
    @contextlib.contextmanager
    def _opened(cls, folder: Path) -> Iterator[Self]:
        path = folder / LOGS_FILE
        try:
            with contextlib.closing(sqlite3.connect(path)) as database:
                yield cls(database, path)
        except sqlite3.Error as error:
            raise FormatError(f"{path}: {error}") from error

    def logs(self) -> dict[str, bool]:
        """Whether each is a ledger."""
        return dict(self._database.execute("SELECT name, is_ledger FROM logs"))

    def span(self, log: str) -> range:
        query = "SELECT min(number), max(number) FROM entries WHERE log = ?"
        first, last = self._database.execute(query, (log,)).fetchone()
        return range(first or 1, (last or 0) + 1)

    def get(self, log: str, number: int) -> bytes:
        query = "SELECT crc, data FROM entries WHERE log = ? AND number = ?"
        row = self._database.execute(query, (log, number)).fetchone()
        if row is None or row[0] != zlib.crc32(row[1]):
            raise FormatError(f"{self._path}: entry {number} of {log} is missing or damaged")
        return bytes(row[1])

    def begin_at(self, log: str, is_ledger: bool, first: int) -> None:
        self._database.execute("INSERT OR IGNORE INTO logs VALUES (?, ?)", (log, is_ledger))
        self._database.execute("DELETE FROM entries WHERE log = ? AND number < ?", (log, first))

    def add(self, log: str, number: int, data: bytes) -> None:
        row = log, number, zlib.crc32(data), data
        self._database.execute("INSERT INTO entries VALUES (?, ?, ?, ?)", row)

    def _cluster_id(self) -> str | None:
        row = self._database.execute("SELECT format, cluster_id FROM about").fetchone()
        if row and row[0] != FORMAT:
            raise FormatError(f"{self._path}: expected format {FORMAT}, found {row[0]}")
        return str(row[1]) if row else None

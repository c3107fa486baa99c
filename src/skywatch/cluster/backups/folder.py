"""A backup's folder: every log's entries in `logs.sqlite`, and the archive in `archive/`."""

import contextlib
import os
import shutil
import sqlite3
import tempfile
import zlib
from collections.abc import Callable, Iterator
from itertools import count
from pathlib import Path
from typing import Any, Final, Self

from skywatch.base.errors import FormatError, InputError
from skywatch.base.packing import unpack
from skywatch.base.private import sync
from skywatch.cluster.backups.cipher import Cipher
from skywatch.cluster.logs import REGISTRY
from skywatch.cluster.registry import FORMAT as REGISTRY_FORMAT
from skywatch.cluster.registry import Change, Registry

FORMAT: Final = "backup/1"
ENCRYPTED_FORMAT: Final = "encrypted-backup/1"
LOGS_FILE: Final = "logs.sqlite"
ARCHIVE_FOLDER: Final = "archive"

_SCHEMA: Final = """
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS about (format TEXT, cluster_id TEXT);
    CREATE TABLE IF NOT EXISTS sealed_to (public_key BLOB);
    CREATE TABLE IF NOT EXISTS logs (name TEXT PRIMARY KEY, is_ledger INTEGER);
    CREATE TABLE IF NOT EXISTS entries (
        log TEXT, number INTEGER, crc INTEGER, data BLOB, PRIMARY KEY (log, number)
    );
"""


class SavedLogs:
    def __init__(self, database: sqlite3.Connection, path: Path) -> None:
        self._database, self._path = database, path
        self.cipher: Cipher | None = None  # without it, entries are read and added as they lie

    @classmethod
    @contextlib.contextmanager
    def reading(cls, folder: Path) -> Iterator[Self]:
        if not (folder / LOGS_FILE).exists():
            raise InputError(f"{folder} is not a backup: it has no {LOGS_FILE}")
        with _recoverable(folder) as readable, cls._opened(readable) as saved:
            saved._database.execute("BEGIN")  # so that no backup commits meanwhile
            if saved.cluster_id() is None:
                raise InputError(f"the backup in {folder} was never finished")
            yield saved

    @classmethod
    @contextlib.contextmanager
    def writing(cls, folder: Path, cluster_id: str, form: str = FORMAT) -> Iterator[Self]:
        """One transaction, so a backup that fails leaves the one before it whole.

        One that exists keeps its format.
        """
        _create(folder)
        with cls._opened(folder) as saved, saved._database as database:
            database.executescript(_SCHEMA)
            database.execute("BEGIN IMMEDIATE")
            if saved.cluster_id() is None:
                database.execute("INSERT INTO about VALUES (?, ?)", (form, cluster_id))
            if saved.cluster_id() != cluster_id:
                raise InputError(f"{folder} holds the backup of another cluster")
            saved._check_structure()
            yield saved

    @classmethod
    def is_malformed(cls, folder: Path) -> bool:
        """Beyond what copying an entry again would mend."""
        if not (folder / LOGS_FILE).exists():
            return False
        try:
            with cls._opened(folder) as saved:
                saved._check_structure()
        except FormatError as error:
            code = getattr(error.__cause__, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
            return code & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
        return False

    @classmethod
    def salvage(cls, folder: Path, target: Path) -> bool:
        """Copies all that is still sound to a new database. False if its cluster is not known."""
        with cls._opened(folder) as old:
            old._database.text_factory = lambda text: text.decode(errors="replace")
            old._database.execute("PRAGMA writable_schema = ON")  # so a file may be cut short
            about = [*old._readable("format, cluster_id", "about")]
            if not (about and about[0][0] in (FORMAT, ENCRYPTED_FORMAT)):
                return False
            with cls.writing(target, about[0][1], about[0][0]) as new:
                keys = [*old._readable("CAST(public_key AS BLOB)", "sealed_to")]
                new._database.executemany("INSERT INTO sealed_to VALUES (?)", keys)
                ledgers = dict(old._readable("name, is_ledger", "logs"))
                for row, log, number in old._readable("rowid, log, number", "entries"):
                    if (data := old._remains_of(row, log, number)) is not None:
                        new.add_log(log, bool(ledgers.get(log)))
                        new.add(log, number, data)
        return True

    @classmethod
    @contextlib.contextmanager
    def _opened(cls, folder: Path) -> Iterator[Self]:
        path = folder / LOGS_FILE
        try:
            with contextlib.closing(sqlite3.connect(path, check_same_thread=False)) as database:
                yield cls(database, path)
        except (sqlite3.Error, UnicodeDecodeError) as error:  # SQLite's message may quote damage
            raise FormatError(f"{path}: {error}") from error

    def is_encrypted(self) -> bool:
        return (ENCRYPTED_FORMAT,) in self._database.execute("SELECT format FROM about").fetchall()

    def unlock(self, cipher: Cipher) -> bool:
        """False if it has entries, and this opens none."""
        self.cipher = cipher
        names = self._database.execute("SELECT log, number FROM entries").fetchall()
        return not names or any(self.sound(*name) is not None for name in names)

    def logs(self) -> dict[str, bool]:
        """Whether each is a ledger."""
        return dict(self._database.execute("SELECT name, is_ledger FROM logs"))

    def span(self, log: str) -> range:
        query = "SELECT min(number), max(number) FROM entries WHERE log = ?"
        first, last = self._database.execute(query, (log,)).fetchone()
        return range(first or 1, (last or 0) + 1)

    def spans(self) -> dict[str, range]:
        return {log: self.span(log) for log in self.logs()}

    def get(self, log: str, number: int) -> bytes:
        if (data := self.sound(log, number)) is None:
            raise FormatError(f"{self._path}: entry {number} of {log} is missing or damaged")
        return data

    def sound(self, log: str, number: int) -> bytes | None:
        data = self._sound_where("log = ? AND number = ?", log, number)
        return self.cipher.decrypt(f"{log}/{number}", data or b"") if self.cipher else data

    def first_unsound(self, log: str, first: int) -> int:
        """The first entry from there on that is missing or damaged."""
        return next(number for number in count(first) if self.sound(log, number) is None)

    def registry(self, rewrite: Callable[[bytes], bytes] = bytes) -> Registry:
        registry = Registry()
        for number in self.span(REGISTRY):
            registry.apply(unpack(REGISTRY_FORMAT, rewrite(self.get(REGISTRY, number)), Change))
        return registry

    def rewrite_registry(self, rewrite: Callable[[bytes], bytes]) -> None:
        for number in self.span(REGISTRY):
            if (new := rewrite(old := self.get(REGISTRY, number))) != old:
                self.add(REGISTRY, number, new)

    def public_key(self) -> bytes | None:
        return next(iter(self.public_keys()), None)

    def public_keys(self) -> set[bytes]:
        """More than one if it is damaged."""
        query = "SELECT CAST(public_key AS BLOB) FROM sealed_to"
        return {bytes(key or b"") for (key,) in self._database.execute(query)}

    def set_public_key(self, key: bytes) -> None:
        """Twice, since nothing would open what was sealed to a damaged one."""
        self._database.execute("DELETE FROM sealed_to")
        self._database.execute("INSERT INTO sealed_to VALUES (?), (?)", (key, key))

    def check(self) -> None:
        self._check_structure()
        for log, span in self.spans().items():
            for number in span:
                self.get(log, number)

    def copy_to(self, folder: Path, rewrite: Callable[[bytes], bytes] = bytes) -> None:
        """The copy is not encrypted."""
        _create(folder)
        with self._opened(folder) as copy:
            self._database.backup(copy._database)
            with copy._database:
                for log, span in self.spans().items() if self.cipher else ():
                    for number in span:
                        copy.add(log, number, self.get(log, number))
                copy._database.execute("UPDATE about SET format = ?", (FORMAT,))
                copy.rewrite_registry(rewrite)
        sync(folder, folder.parent)

    def add_log(self, log: str, is_ledger: bool) -> None:
        self._database.execute("INSERT OR REPLACE INTO logs VALUES (?, ?)", (log, is_ledger))

    def begin_at(self, log: str, first: int) -> None:
        self._database.execute("DELETE FROM entries WHERE log = ? AND number < ?", (log, first))

    def add(self, log: str, number: int, data: bytes) -> None:
        data = self.cipher.encrypt(f"{log}/{number}", data) if self.cipher else data
        row = log, number, zlib.crc32(data), data
        self._database.execute("INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)", row)

    def _sound_where(self, condition: str, *values: object) -> bytes | None:
        query = f"SELECT crc, CAST(data AS BLOB) FROM entries WHERE {condition}"
        row = self._database.execute(query, values).fetchone()
        return bytes(row[1]) if row and row[0] == zlib.crc32(row[1] or b"") else None

    def _remains_of(self, row: int, log: str, number: int) -> bytes | None:
        """The index must agree on its name, unless the index is what cannot be read."""
        with contextlib.suppress(sqlite3.DatabaseError):
            return self.sound(log, number)
        with contextlib.suppress(sqlite3.DatabaseError):
            return self._sound_where("rowid = ?", row)
        return None

    def _readable(self, columns: str, table: str) -> Iterator[Any]:
        """The rows from each end, as far as the damage."""
        for order in ("ASC", "DESC"):
            with contextlib.suppress(sqlite3.DatabaseError, UnicodeDecodeError):
                query = f"SELECT {columns} FROM {table} NOT INDEXED ORDER BY rowid {order}"
                yield from self._database.execute(query)
                return

    def _check_structure(self) -> None:
        (finding,) = self._database.execute("PRAGMA integrity_check(1)").fetchone()
        if finding != "ok":
            raise FormatError(f"{self._path} is damaged: {finding}")

    def cluster_id(self) -> str | None:
        row = self._database.execute("SELECT format, cluster_id FROM about").fetchone()
        if row and row[0] not in (FORMAT, ENCRYPTED_FORMAT):
            raise FormatError(f"{self._path}: expected format {FORMAT}, found {row[0]}")
        return str(row[1]) if row else None


@contextlib.contextmanager
def _recoverable(folder: Path) -> Iterator[Path]:
    """A killed run leaves a journal, which SQLite must roll back before it reads."""
    path = folder / LOGS_FILE
    journal = path.with_name(f"{LOGS_FILE}-journal")
    if not journal.exists() or all(os.access(each, os.W_OK) for each in (folder, path, journal)):
        yield folder
        return
    with tempfile.TemporaryDirectory() as copy:
        for each in (path, journal):
            shutil.copyfile(each, Path(copy, each.name))
        yield Path(copy)


def _create(folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    (folder / LOGS_FILE).touch(0o600)

"""The SQLite spool of earlier releases. It is not copied, since the disk may be full."""

import contextlib
import errno
import logging
import sqlite3
from pathlib import Path
from typing import Final

from skywatch_feed.moments import Moment
from skywatch_feed.segments import Held, Segment
from skywatch_feed.wire import PIECE_BYTES

SIGNATURE: Final = b"SQLite format 3\0"
LAST_NUMBER: Final = 1 << 40
"""Its pieces' numbers are lower, and all later ones' are higher."""

_QUERY = """
    select number, time, data from pieces
    where number > ? and typeof(time) = 'real' and typeof(data) = 'blob' order by number limit 1
"""
_ERRNOS = {
    sqlite3.SQLITE_IOERR: errno.EIO,
    sqlite3.SQLITE_NOMEM: errno.ENOMEM,
    sqlite3.SQLITE_FULL: errno.ENOSPC,
    sqlite3.SQLITE_BUSY: errno.EBUSY,
    sqlite3.SQLITE_CANTOPEN: errno.EAGAIN,
}  # of the errors that say nothing of what is in the file
_log = logging.getLogger(__name__)


def take_over(path: Path, target: Path) -> None:
    """Rename it, with its write-ahead log. Raises OSError, as when an earlier release runs."""
    try:
        with contextlib.closing(_connect(path)) as db:
            db.execute("pragma user_version")
    except sqlite3.Error as error:
        if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
            raise BlockingIOError("another feeder is using it") from error
    with contextlib.suppress(FileNotFoundError):
        Path(f"{path}-wal").rename(f"{target}-wal")
    path.rename(target)


class FirstSpool(Segment):
    def __init__(self, path: Path) -> None:
        super().__init__(path, LAST_NUMBER)

    @property
    def counted_bytes(self) -> int:
        """Its file never shrinks, so its size does not say what is left in it."""
        return 0

    def after(self, number: int, count: int) -> list[Held]:
        pieces: list[Held] = []
        try:
            with contextlib.closing(_connect(self.path)) as db:
                while len(pieces) < count and (piece := self._next(db, number)):
                    pieces.append(piece)
                    number = piece.number
        except sqlite3.Error as error:
            self._require_damage(error)
            self.is_unread = True
        return pieces

    def remove(self) -> None:
        super().remove()
        with contextlib.suppress(OSError):
            if not self.path.exists():
                Path(f"{self.path}-wal").unlink()

    def _set_aside(self) -> Path:
        aside = super()._set_aside()
        Path(f"{self.path}-wal").rename(f"{aside}-wal")
        return aside

    def _require_damage(self, error: Exception) -> None:
        """Raises OSError if the same read may yet succeed."""
        if number := _ERRNOS.get(getattr(error, "sqlite_errorcode", 0) & 0xFF):
            self._take_for_damage(OSError(number, str(error)))

    def _next(self, db: sqlite3.Connection, number: int) -> Held | None:
        """It steps over a damaged page by asking for ever higher numbers."""
        skipped = 0
        while number + skipped < LAST_NUMBER:
            try:
                if not (row := db.execute(_QUERY, (number + skipped,)).fetchone()):
                    return None
                found, wall, data = row
                if number < found < LAST_NUMBER and len(data) < 2 * PIECE_BYTES and wall < 1e10:
                    return Held(found, Moment(0, max(wall, 0.0), max(wall, 0.0)), data)
            except (sqlite3.Error, UnicodeDecodeError) as error:
                self._require_damage(error)
            if not self.is_unread:
                _log.error("part of %s is damaged, and its frames are lost", self.path)
            self.is_unread, skipped = True, skipped + 1 + skipped // 8
        return None


def _connect(path: Path) -> sqlite3.Connection:
    db = sqlite3.connect(path, timeout=0)
    # The first needs no shared file, and the second lets a file that was cut short be read.
    db.executescript("pragma locking_mode = exclusive; pragma writable_schema = on;")
    return db

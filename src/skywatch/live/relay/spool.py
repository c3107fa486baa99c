"""The pieces that are not yet known to be recorded, in an SQLite file.

A piece is bound to one ingest node, on disk, before it is first sent. If that node dies without
answering, only its log can say whether the piece is in it, so the piece waits for its return.
"""

import secrets
import sqlite3
from pathlib import Path
from typing import Final, NamedTuple

from skywatch.base.errors import FormatError, SkywatchError

_VERSION: Final = 1
_SCHEMA: Final = """
create table spool (id integer not null);
create table pieces (
    number integer primary key autoincrement, time real, data blob, node text, bound real
);
create index by_node on pieces (node, number);
"""


class Held(NamedTuple):
    number: int
    time: float
    data: bytes


class Spool:
    """Changes are saved by `save`, and by `take`."""

    def __init__(self, path: Path, most_bytes: int) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._most_bytes = most_bytes
        try:
            self._db = sqlite3.connect(path, timeout=0)
            self._db.executescript("pragma locking_mode = exclusive; pragma journal_mode = wal;")
            if not (version := self._one("pragma user_version")):
                self._db.executescript(
                    f"begin; {_SCHEMA} insert into spool values ({secrets.randbits(63)});"
                    f"pragma user_version = {_VERSION}; commit;"
                )
            elif version != _VERSION:
                raise FormatError(f"{path} is a spool of version {version}, not {_VERSION}")
            self.id = self._one("select id from spool")
            self.bytes = self._one("select coalesce(sum(length(data)), 0) from pieces")
        except sqlite3.Error as error:
            raise SkywatchError(f"cannot use {path} as a spool: {error}") from error

    def close(self) -> None:
        self.save()
        self._db.close()

    def save(self) -> None:
        self._db.commit()

    def add(self, data: bytes, now: float) -> bool:
        """False if the spool is full."""
        if self.bytes + len(data) > self._most_bytes:
            return False
        self._db.execute("insert into pieces (time, data) values (?, ?)", (now, data))
        self.bytes += len(data)
        return True

    def take(self, node: str, after: int, count: int, now: float, *, bind: bool) -> list[Held]:
        """The node's next pieces. With `bind`, the oldest unsent ones become its if it has none."""
        query = "select number, time, data from pieces where node = ? and number > ?"
        query += " order by number limit ?"
        if bind and not self._db.execute(query, (node, after, 1)).fetchall():
            unsent = "select number from pieces where node is null order by number limit ?"
            update = f"update pieces set node = ?, bound = ? where number in ({unsent})"
            self._db.execute(update, (node, now, count))
            self.save()
        return [Held(*row) for row in self._db.execute(query, (node, after, count))]

    def recorded(self, node: str, number: int) -> None:
        where = "from pieces where node = ? and number <= ?"
        self.bytes -= self._one(f"select coalesce(sum(length(data)), 0) {where}", node, number)
        self._db.execute(f"delete {where}", (node, number))

    def bound_nodes(self) -> set[str]:
        query = "select distinct node from pieces where node is not null"
        return {node for (node,) in self._db.execute(query)}

    def release(self, node: str, bound_before: float) -> int:
        """Give up on a node's answer: its old pieces become unsent, under new numbers."""
        where, values = "from pieces where node = ? and bound < ?", (node, bound_before)
        self._db.execute(f"insert into pieces (time, data) select time, data {where}", values)
        return self._db.execute(f"delete {where}", values).rowcount

    def _one(self, query: str, *values: object) -> int:
        return int(self._db.execute(query, values).fetchone()[0])

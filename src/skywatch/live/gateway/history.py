"""The tables that find past alerts by incident, time, aircraft and area event."""

import math
import re
import sqlite3
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import zip_longest
from typing import Annotated, Any, Final, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from skywatch.base.unix_time import UnixTime
from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.reports import Account, Flight, Footprint
from skywatch.formats.steps import decode_step
from skywatch.live.delivery.stories import Story
from skywatch.storage.log import Entry

FILE: Final = "history-4.sqlite"
"""The number changes with the tables, since a new file is simply filled from the log."""
ANY_FILE: Final = "history-*.sqlite*"

_SCHEMA = """
-- With no shared memory, a bad disk gives errors and not signals.
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA cell_size_check = ON;
-- Each row ends with its own checksum. `total` is the sum of those of all the other tables.
CREATE TABLE IF NOT EXISTS progress (one INTEGER PRIMARY KEY, step, checksum, total, crc);
CREATE TABLE IF NOT EXISTS alerts (id INTEGER PRIMARY KEY, alert, crc);
CREATE TABLE IF NOT EXISTS incidents (incident PRIMARY KEY, opened, worst, crc) WITHOUT ROWID;
"""
_SEARCHED = """
CREATE TABLE IF NOT EXISTS sent# (
    operator, seq, time, incident, alert, crc, PRIMARY KEY (operator, seq)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS sent_by_time# ON sent# (operator, time);
CREATE INDEX IF NOT EXISTS sent_by_incident# ON sent# (incident, operator, time);
-- An incident's labels are its address, and every callsign and area event that it has had.
CREATE TABLE IF NOT EXISTS labels# (
    label, incident, crc, PRIMARY KEY (label, incident)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS events# (event PRIMARY KEY, summary, crc) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS mergers# (heir, event, crc, PRIMARY KEY (heir, event)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS noticed# (
    operator, time, event, crc, PRIMARY KEY (operator, time, event)
) WITHOUT ROWID;
-- A flight's key is its area event, a slash, and then what sets it apart.
CREATE TABLE IF NOT EXISTS flights# (key PRIMARY KEY, flight, crc) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS footprints# (event PRIMARY KEY, footprint, crc);
CREATE TABLE IF NOT EXISTS gaps# (operator, gap, crc, PRIMARY KEY (operator, gap)) WITHOUT ROWID;
"""
"""A damaged key hides its row from a search, and so from its checksum. So these are kept twice."""


def _twice(sql: str) -> tuple[str, str]:
    """For each copy of the tables and indexes whose names end in `#`."""
    return sql.replace("#", ""), sql.replace("#", "_again")


_SCHEMA += "".join(_twice(_SEARCHED))
_TABLES = re.findall(r"CREATE TABLE IF NOT EXISTS (?!progress)(\w+)", _SCHEMA)

_encode = msgspec.msgpack.Encoder().encode
_alert = msgspec.msgpack.Decoder(Alert).decode
_event = msgspec.msgpack.Decoder(AreaEvent).decode
_flight = msgspec.msgpack.Decoder(Flight).decode
_footprint = msgspec.msgpack.Decoder(Footprint).decode


class Window(msgspec.Struct, forbid_unknown_fields=True):
    """From `since` up to but not including `until`, by when things were saved."""

    since: UnixTime | None = None
    until: UnixTime = math.inf
    order: Literal["oldest", "newest"] = "oldest"
    limit: Annotated[int, msgspec.Meta(ge=1, le=5000)] = 5000


class Search(Window):
    aircraft: str | None = None  # an address or a callsign
    area_event: str | None = None


class Damaged(Exception):
    """The file does not hold what was written to it."""


class _Row(NamedTuple):
    time: float
    name: str
    alert: int = 0


def _sound(row: Sequence[Any] | None) -> Sequence[Any]:
    """A row that must exist, without its checksum."""
    if row is None or zlib.crc32(_encode(row[:-1])) != row[-1]:
        raise Damaged("a row is missing or changed")
    return row[:-1]


class AlertTables:
    """A copy of the alert log, so it may be deleted at any time. For one thread at a time.

    `audit` checks all of it, and each row is checked again whenever it is read. Each search
    is made in both copies.
    """

    def __init__(self, path: str) -> None:
        self._db = sqlite3.connect(path)
        self._total = 0
        try:
            self._db.executescript(_SCHEMA)
        except Exception:
            self.close()
            raise

    def audit(self) -> None:
        """Call this before adding to a file that has been used before."""
        db = self._db
        if db.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
            raise Damaged("its structure is broken")
        rows = (row for table in _TABLES for row in db.execute(f"SELECT * FROM {table}"))
        self._total = sum(row[-1] for row in rows if _sound(row))
        if self._total != self._progress()[2]:
            raise Damaged("rows are missing")

    def close(self) -> None:
        self._db.close()

    def progress(self) -> tuple[int, int]:
        """The last step taken in, and its checksum."""
        step, checksum, _ = self._progress()
        return step, checksum

    def add(self, entries: Sequence[Entry]) -> None:
        with self._db:
            for step in (decode_step(entry.data) for entry in entries):
                for delivery in step.deliveries:
                    self._add_alert(delivery, step.time)
                for account in step.accounts:
                    self._add_account(account)
                for notice in step.notices:
                    self._add_notice(notice, step.time)
                for told in step.gaps:
                    self._insert("gaps#", *told.seqs, told.gap.gap)
            row = 1, entries[-1].number, zlib.crc32(entries[-1].data), self._total
            self._write("REPLACE INTO progress", row)

    def after(self, operator: str, seq: int, limit: int) -> list[Delivery]:
        """Those that follow with no gap. Only the log can tell a restore's leap from damage."""
        query = "SELECT * FROM sent WHERE operator = ? AND seq > ? ORDER BY seq LIMIT ?"
        rows = map(_sound, self._db.execute(query, (operator, seq, limit)).fetchall())
        deliveries = []
        for expected, (_, number, *_, alert) in enumerate(rows, seq + 1):
            if number != expected:
                break
            deliveries.append(Delivery(self._alert(alert), {operator: number}))
        return deliveries

    def incident(self, operator: str, name: str) -> tuple[Story, list[Alert]] | None:
        """With the alerts that this operator was sent of it, if there were any."""
        rows = self._search(
            "SELECT * FROM sent# INDEXED BY sent_by_incident#"
            " WHERE incident = ? AND operator = ? ORDER BY seq",
            (name, operator),
        )
        alerts = [self._alert(row[-1]) for row in rows]
        return (self._story(name, alerts[-1]), alerts) if alerts else None

    def incidents(self, operator: str, search: Search) -> tuple[list[Story], float | None]:
        """Each as its last alert in the page left it, and the time to go on from."""
        labels = [label.strip().lower() for label in (search.aircraft, search.area_event) if label]
        source = "sent# INDEXED BY sent_by_time#"
        if labels:
            found = " INTERSECT ".join(
                ["SELECT incident FROM labels# WHERE label = ?"] * len(labels)
            )
            source = f"({found}) CROSS JOIN sent# INDEXED BY sent_by_incident# USING (incident)"
        select = f"SELECT sent#.* FROM {source}"
        rows, more = self._page(select, labels, operator, search, lambda row: _Row(*row[2:]))
        last = {row.name: row.alert for row in sorted(rows, key=lambda row: row.alert)}
        names = dict.fromkeys(row.name for row in rows)
        return [self._story(name, self._alert(last[name])) for name in names], more

    def event(self, name: str) -> AreaEvent | None:
        """As its last notice left it."""
        row = self._find("events# WHERE event = ?", name)
        return _event(row[1]) if row else None

    def merged_into(self, name: str) -> list[str]:
        """The events that have become part of this one, by however many steps."""
        found = [row[1] for row in self._search("SELECT * FROM mergers# WHERE heir = ?", [name])]
        return [each for merged in found for each in (*self.merged_into(merged), merged)]

    def account(self, name: str) -> Account:
        """All that has been saved of an area event's flights."""
        query = "SELECT * FROM flights# WHERE key > ? AND key < ?"
        rows = self._search(query, (f"{name}/", f"{name}0"))
        return Account(name, [_flight(row[1]) for row in rows], self._footprint(name))

    def noticed(self, operator: str, name: str) -> bool:
        """Whether the operator was sent a notice of this event."""
        return bool(self._find("noticed# WHERE operator = ? AND event = ?", operator, name))

    def was_sent_gap(self, operator: str, name: str) -> bool:
        return bool(self._find("gaps# WHERE operator = ? AND gap = ?", operator, name))

    def events(self, operator: str, window: Window) -> tuple[list[AreaEvent], float | None]:
        """Those that opened or ended in the window, and the time to go on from."""
        rows, more = self._page(
            "SELECT * FROM noticed#", [], operator, window, lambda row: _Row(*row[1:])
        )
        return [*filter(None, map(self.event, dict.fromkeys(row.name for row in rows)))], more

    def _page(
        self,
        select: str,
        values: Iterable[str],
        operator: str,
        window: Window,
        shaped: Callable[[Sequence[Any]], _Row],
    ) -> tuple[list[_Row], float | None]:
        """A page ends between two times, so that going on from a time misses and repeats none."""
        newest = window.order == "newest"
        found = self._search(
            f"{select} WHERE operator = ? AND time >= ? AND time < ?"
            f" ORDER BY time {'DESC' if newest else 'ASC'}",
            (*values, operator, window.since or 0.0, window.until),
        )
        rows: list[_Row] = []
        for row in map(shaped, found):
            if len(rows) >= window.limit and row.time != rows[-1].time:
                return rows, rows[-1].time if newest else row.time
            rows.append(row)
        return rows, None

    def _search(self, query: str, values: Sequence[object]) -> Iterator[Sequence[Any]]:
        for row, again in zip_longest(*(self._db.execute(each, values) for each in _twice(query))):
            yield _sound(row if row == again else None)

    def _find(self, where: str, *values: object) -> Sequence[Any] | None:
        return next(self._search(f"SELECT * FROM {where}", values), None)

    def _progress(self) -> Sequence[int]:
        row = self._db.execute("SELECT * FROM progress").fetchone()
        return _sound(row)[1:] if row else (0, 0, 0)

    def _alert(self, number: int) -> Alert:
        row = self._db.execute("SELECT * FROM alerts WHERE id = ?", (number,)).fetchone()
        return _alert(_sound(row)[1])

    def _incident(self, name: str) -> Sequence[Any]:
        query = "SELECT * FROM incidents WHERE incident = ?"
        return _sound(self._db.execute(query, (name,)).fetchone())

    def _footprint(self, name: str) -> Footprint | None:
        row = self._find("footprints# WHERE event = ?", name)
        return _footprint(row[1]) if row else None

    def _story(self, name: str, latest: Alert) -> Story:
        _, opened, worst = self._incident(name)
        return Story(self._alert(opened), latest, self._alert(worst) if worst != opened else None)

    def _add_alert(self, delivery: Delivery, time: float) -> None:
        alert, name = delivery.alert, delivery.alert.incident
        (number,) = self._db.execute("SELECT ifnull(max(id), 0) + 1 FROM alerts").fetchone()
        self._insert("alerts", number, _encode(alert))
        self._insert("incidents", name, number, number)
        if alert.state == "updated":
            story = self._story(name, alert)
            story.take(alert)
            if story.worst is alert:
                self._replace("incidents", "incident", name, self._incident(name)[1], number)
        for operator, seq in delivery.seqs.items():
            self._insert("sent#", operator, seq, time, name, number)
        for label in filter(None, (alert.aircraft, alert.callsign, alert.area_event)):
            self._insert("labels#", label.lower(), name)

    def _add_notice(self, notice: Notice, time: float) -> None:
        event, name = notice.event, notice.event.area_event
        self._replace("events#", "event", name, _encode(event))
        for operator in notice.seqs:
            self._insert("noticed#", operator, time, name)
        if event.merged_into:
            self._insert("mergers#", event.merged_into, name)
            for _, incident in [*self._search("SELECT * FROM labels# WHERE label = ?", [name])]:
                self._insert("labels#", event.merged_into, incident)
            self._add_account(replace(self.account(name), area_event=event.merged_into))

    def _add_account(self, account: Account) -> None:
        name, footprint = account.area_event, account.footprint
        for flight in account.flights:
            key = f"{name}/{flight.aircraft}-{flight.since:.0f}"
            if row := self._find("flights# WHERE key = ?", key):
                flight.add(_flight(row[1]))
            self._replace("flights#", "key", key, _encode(flight))
        known = footprint and self._footprint(name)
        if footprint and not (known and len(known.struck) >= len(footprint.struck)):
            self._replace("footprints#", "event", name, _encode(footprint))

    def _replace(self, table: str, key: str, *row: object) -> None:
        for old in {*_twice(f"FROM {table} WHERE {key} = ?")}:
            self._total -= sum(crc for (crc,) in self._db.execute(f"SELECT crc {old}", row[:1]))
            self._db.execute(f"DELETE {old}", row[:1])
        self._insert(table, *row)

    def _insert(self, table: str, *row: object) -> None:
        """Unless a row has that key."""
        self._total += self._write(f"INSERT OR IGNORE INTO {table}", row)

    def _write(self, verb: str, row: Sequence[object]) -> int:
        """The row's checksum, times the copies of it that were written."""
        crc = zlib.crc32(_encode(row))
        statements = {*_twice(f"{verb} VALUES (?{', ?' * len(row)})")}
        return crc * sum(self._db.execute(each, (*row, crc)).rowcount for each in statements)

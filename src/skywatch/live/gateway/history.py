"""The tables that find past alerts by incident, time, aircraft and area event."""

import math
import sqlite3
import zlib
from collections.abc import Iterable, Sequence
from typing import Annotated, Final, Literal, NamedTuple

import msgspec

from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.steps import decode_step
from skywatch.live.delivery.stories import Story
from skywatch.storage.log import Entry

FILE: Final = "history-1.sqlite"
"""The number changes with the tables, since a new file is simply filled from the log."""

_TABLES = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS progress (one INTEGER PRIMARY KEY, step, checksum);
CREATE TABLE IF NOT EXISTS alerts (id INTEGER PRIMARY KEY, alert);
CREATE TABLE IF NOT EXISTS incidents (incident PRIMARY KEY, opened, worst) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS sent (
    operator, seq, time, incident, alert, PRIMARY KEY (operator, seq)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS sent_by_time ON sent (operator, time);
CREATE INDEX IF NOT EXISTS sent_by_incident ON sent (incident, operator, time);
-- An incident's labels are its address, and every callsign and area event that it has had.
CREATE TABLE IF NOT EXISTS labels (label, incident, PRIMARY KEY (label, incident)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS events (event PRIMARY KEY, summary) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS noticed (
    operator, time, event, PRIMARY KEY (operator, time, event)
) WITHOUT ROWID;
"""

_Time = Annotated[float, msgspec.Meta(ge=0)]
_encode = msgspec.msgpack.Encoder().encode
_alert = msgspec.msgpack.Decoder(Alert).decode
_event = msgspec.msgpack.Decoder(AreaEvent).decode


class Window(msgspec.Struct, forbid_unknown_fields=True):
    """From `since` up to but not including `until`, by when things were saved."""

    since: _Time | None = None
    until: _Time = math.inf
    order: Literal["oldest", "newest"] = "oldest"
    limit: Annotated[int, msgspec.Meta(ge=1, le=5000)] = 5000


class Search(Window):
    aircraft: str | None = None  # an address or a callsign
    area_event: str | None = None


class _Row(NamedTuple):
    time: float
    name: str
    alert: int


class AlertTables:
    """A copy of the alert log, so it may be deleted at any time. For one thread at a time."""

    def __init__(self, path: str) -> None:
        self._db = sqlite3.connect(path)
        self._db.executescript(_TABLES)

    def close(self) -> None:
        self._db.close()

    def progress(self) -> tuple[int, int]:
        """The last step taken in, and its checksum."""
        row = self._db.execute("SELECT step, checksum FROM progress").fetchone()
        return (row[0], row[1]) if row else (0, 0)

    def add(self, entries: Sequence[Entry]) -> None:
        with self._db:
            for step in (decode_step(entry.data) for entry in entries):
                for delivery in step.deliveries:
                    self._add_alert(delivery, step.time)
                for notice in step.notices:
                    self._add_notice(notice, step.time)
            last = entries[-1].number, zlib.crc32(entries[-1].data)
            self._db.execute("REPLACE INTO progress VALUES (1, ?, ?)", last)

    def after(self, operator: str, seq: int, limit: int) -> list[Delivery]:
        rows = self._db.execute(
            "SELECT seq, alerts.alert FROM sent JOIN alerts ON id = sent.alert"
            " WHERE operator = ? AND seq > ? ORDER BY seq LIMIT ?",
            (operator, seq, limit),
        )
        return [Delivery(_alert(data), {operator: number}) for number, data in rows]

    def incident(self, operator: str, name: str) -> tuple[Story, list[Alert]] | None:
        """With the alerts that this operator was sent of it, if there were any."""
        rows = self._db.execute(
            "SELECT alerts.alert FROM sent INDEXED BY sent_by_incident"
            " JOIN alerts ON id = sent.alert WHERE incident = ? AND operator = ? ORDER BY seq",
            (name, operator),
        )
        alerts = [_alert(data) for (data,) in rows]
        return (self._story(name, alerts[-1]), alerts) if alerts else None

    def incidents(self, operator: str, search: Search) -> tuple[list[Story], float | None]:
        """Each as its last alert in the page left it, and the time to go on from."""
        labels = [label.strip().lower() for label in (search.aircraft, search.area_event) if label]
        source = "sent INDEXED BY sent_by_time"
        if labels:
            found = " INTERSECT ".join(
                ["SELECT incident FROM labels WHERE label = ?"] * len(labels)
            )
            source = f"({found}) CROSS JOIN sent INDEXED BY sent_by_incident USING (incident)"
        rows, more = self._page(
            f"SELECT time, incident, alert FROM {source}", labels, operator, search
        )
        last = {row.name: row.alert for row in sorted(rows, key=lambda row: row.alert)}
        names = dict.fromkeys(row.name for row in rows)
        return [self._story(name, self._alert(last[name])) for name in names], more

    def event(self, name: str) -> AreaEvent | None:
        """As its last notice left it."""
        row = self._db.execute("SELECT summary FROM events WHERE event = ?", (name,)).fetchone()
        return _event(row[0]) if row else None

    def events(self, operator: str, window: Window) -> tuple[list[AreaEvent], float | None]:
        """Those that opened or ended in the window, and the time to go on from."""
        rows, more = self._page("SELECT time, event, 0 FROM noticed", [], operator, window)
        return [*filter(None, map(self.event, dict.fromkeys(row.name for row in rows)))], more

    def _page(
        self, select: str, values: Iterable[str], operator: str, window: Window
    ) -> tuple[list[_Row], float | None]:
        """A page ends between two times, so that going on from a time misses and repeats none."""
        newest = window.order == "newest"
        cursor = self._db.execute(
            f"{select} WHERE operator = ? AND time >= ? AND time < ?"
            f" ORDER BY time {'DESC' if newest else 'ASC'}",
            (*values, operator, window.since or 0.0, window.until),
        )
        rows: list[_Row] = []
        for row in map(_Row._make, cursor):
            if len(rows) >= window.limit and row.time != rows[-1].time:
                return rows, rows[-1].time if newest else row.time
            rows.append(row)
        return rows, None

    def _alert(self, row: int) -> Alert:
        return _alert(
            self._db.execute("SELECT alert FROM alerts WHERE id = ?", (row,)).fetchone()[0]
        )

    def _story(self, name: str, latest: Alert) -> Story:
        query = "SELECT opened, worst FROM incidents WHERE incident = ?"
        opened, worst = self._db.execute(query, (name,)).fetchone()
        return Story(self._alert(opened), latest, self._alert(worst) if worst != opened else None)

    def _add_alert(self, delivery: Delivery, time: float) -> None:
        db, alert, name = self._db, delivery.alert, delivery.alert.incident
        row = db.execute("INSERT INTO alerts (alert) VALUES (?)", (_encode(alert),)).lastrowid
        db.execute("INSERT OR IGNORE INTO incidents VALUES (?, ?, ?)", (name, row, row))
        if alert.state == "updated":
            story = self._story(name, alert)
            story.take(alert)
            if story.worst is alert:
                db.execute("UPDATE incidents SET worst = ? WHERE incident = ?", (row, name))
        sent = ((operator, seq, time, name, row) for operator, seq in delivery.seqs.items())
        db.executemany("INSERT INTO sent VALUES (?, ?, ?, ?, ?)", sent)
        labels = filter(None, (alert.aircraft, alert.callsign, alert.area_event))
        db.executemany(
            "INSERT OR IGNORE INTO labels VALUES (?, ?)", ((each.lower(), name) for each in labels)
        )

    def _add_notice(self, notice: Notice, time: float) -> None:
        db, event, name = self._db, notice.event, notice.event.area_event
        db.execute("REPLACE INTO events VALUES (?, ?)", (name, _encode(event)))
        noticed = ((operator, time, name) for operator in notice.seqs)
        db.executemany("INSERT OR IGNORE INTO noticed VALUES (?, ?, ?)", noticed)
        if event.merged_into:
            db.execute(
                "INSERT OR IGNORE INTO labels SELECT ?, incident FROM labels WHERE label = ?",
                (event.merged_into, name),
            )

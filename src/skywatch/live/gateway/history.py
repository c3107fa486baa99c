"""The tables that find what the alert log holds, by time, aircraft and area event."""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import chain
from typing import Any, Final, Literal, NamedTuple, TypeAlias

import msgspec
from msgspec.structs import replace

from skywatch.core.intake.records import TICK_S
from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.coverage import Gap, GapNotice
from skywatch.formats.reports import Account, Flight, Footprint
from skywatch.formats.spells import LAPSES_S, Spell
from skywatch.formats.steps import Position, Step, decode_step
from skywatch.live.delivery.passes import HOUR_S
from skywatch.live.delivery.reading import POSITION_STEP_S
from skywatch.live.delivery.stories import Story
from skywatch.live.gateway.checked_tables import CheckedTables, marks_for, sound
from skywatch.live.gateway.reports.digests import digest_of
from skywatch.live.gateway.searches import Search, SpellSearch, Window, callsign_label
from skywatch.migrations.spells import spells_in
from skywatch.storage.log import Entry

FILE: Final = "history-9.sqlite"
"""The number changes with the tables, since a new file is simply filled from the log."""
ANY_FILE: Final = "history-*.sqlite*"

_SCHEMA = """
CREATE TABLE IF NOT EXISTS alerts (id INTEGER PRIMARY KEY, alert, crc);
CREATE TABLE IF NOT EXISTS incidents (incident PRIMARY KEY, opened, worst, crc) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS sent# (
    operator, seq, time, name, alert, crc, PRIMARY KEY (operator, seq)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS sent_by_time# ON sent# (operator, time);
CREATE INDEX IF NOT EXISTS sent_by_name# ON sent# (name, operator, time);
-- An incident's or a spell's labels are its address, and each callsign and area event it has had.
CREATE TABLE IF NOT EXISTS labels# (label, name, crc, PRIMARY KEY (label, name)) WITHOUT ROWID;
-- How long each thing that an operator was sent went on. It lasted less than 2 ** size seconds.
CREATE TABLE IF NOT EXISTS spans# (
    name, operator, kind, size, since, until, crc, PRIMARY KEY (name, operator)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS spans_by_size# ON spans# (kind, operator, size, since);
CREATE INDEX IF NOT EXISTS spans_by_start# ON spans# (kind, operator, since);
CREATE TABLE IF NOT EXISTS spells# (name PRIMARY KEY, spell, crc) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS open_spells# (name PRIMARY KEY, last_seen, crc) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS open_spells_by_age# ON open_spells# (last_seen);
-- The spells that began in each hour: their names, and their digest unless one has changed since.
CREATE TABLE IF NOT EXISTS begun# (hour, name, crc, PRIMARY KEY (hour, name)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS digests# (hour INTEGER PRIMARY KEY, digest, crc);
CREATE INDEX IF NOT EXISTS stale_digests# ON digests# (hour) WHERE digest IS NULL;
CREATE TABLE IF NOT EXISTS members# (
    event, operator, aircraft, joined, spell, crc, PRIMARY KEY (event, operator, aircraft)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS events# (event PRIMARY KEY, summary, crc) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS mergers# (heir, event, crc, PRIMARY KEY (heir, event)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS noticed# (
    operator, time, event, crc, PRIMARY KEY (operator, time, event)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS noticed_by_event# ON noticed# (event, operator, time);
-- A flight's key is its area event, a slash, and then what sets it apart.
CREATE TABLE IF NOT EXISTS flights# (key PRIMARY KEY, flight, crc) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS footprints# (event PRIMARY KEY, footprint, crc);
CREATE TABLE IF NOT EXISTS gaps# (
    operator, gap, issued, notice, crc, PRIMARY KEY (operator, gap, issued)
) WITHOUT ROWID;
-- The unbroken times in which messages were being judged.
CREATE TABLE IF NOT EXISTS runs# (since PRIMARY KEY, until, run, crc) WITHOUT ROWID;
"""
_ENDLESS = 34  # the size of a span that goes on: longer than all Unix time
_STEP_DUE_S = POSITION_STEP_S + 2.0
_TICK_DUE_S = 5.0
_AHEAD_S = 600.0  # of the last step, for which what goes on is taken to last
_MOST_MERGERS = 16  # of one spell, that are followed
_SIZES = f"(VALUES {', '.join(f'({size})' for size in range(_ENDLESS + 1))})"

_Kind: TypeAlias = Literal["incident", "spell", "event", "gap"]

_encode = msgspec.msgpack.Encoder().encode
_alert = msgspec.msgpack.Decoder(Alert).decode
_event = msgspec.msgpack.Decoder(AreaEvent).decode
_flight = msgspec.msgpack.Decoder(Flight).decode
_footprint = msgspec.msgpack.Decoder(Footprint).decode
_spell = msgspec.msgpack.Decoder(Spell).decode
_gap = msgspec.msgpack.Decoder(Gap).decode


class _Row(NamedTuple):
    time: float
    name: str
    alert: int = 0


class _Run(NamedTuple):
    since: float
    until: float
    position: Position  # at its last step
    epoch: int  # of that step's writer

    def goes_on_to(self, step: Step[Any], epoch: int) -> bool:
        """A cluster that hears nothing has hardly any ticks, and one that is stopped has none.

        A restart and a failover both bring a new writer, but after a failover no tick is missing.
        """
        before, after = self.position, step.position
        ticks = max(map(int.__sub__, after.numbers, before.numbers), default=0)
        ticks = ticks if before.generation == after.generation else max(after.numbers)
        waited_s = step.time - self.until
        each_s = _TICK_DUE_S if waited_s <= _STEP_DUE_S and epoch == self.epoch else TICK_S
        return waited_s <= min(_TICK_DUE_S + ticks * each_s, 2 * _STEP_DUE_S)


class AlertTables(CheckedTables):
    """Each search returns a page, and the time to go on from if the window holds more."""

    def __init__(self, path: str) -> None:
        super().__init__(path, _SCHEMA)
        self._hour = 0  # in which digests were last renewed
        self._changed_hours: set[int] = set()  # whose digests `add` has yet to drop

    def add(self, entries: Sequence[Entry]) -> None:
        with self._db:
            run = self._last_run()
            for step, epoch in ((decode_step(entry.data), entry.epoch) for entry in entries):
                if run and not run.goes_on_to(step, epoch):
                    self._end_run(run)
                    run = None
                run = _Run(run.since if run else step.time, step.time, step.position, epoch)
                for delivery in step.deliveries:
                    self._add_alert(delivery, step.time)
                parted = {each.summary.area_event for each in step.events if each.lost}
                for spell in spells_in(step):
                    if parted:
                        self._take_out(spell, parted)
                    self._add_spell(spell, step.time)
                for account in step.accounts:
                    self._add_account(account)
                for notice in step.notices:
                    self._add_notice(notice, step.time)
                for told in step.gaps:
                    self._add_gap(told)
            assert run
            self._replace("runs#", "since", *run[:2], _encode(run))
            self._end_lapsed_spells(step.watched_until)
            while self._changed_hours:
                self._replace("digests#", "hour", self._changed_hours.pop(), None)
            if (hour := int(step.time // HOUR_S)) > self._hour:
                self._renew_digests(hour)
            self._reach(entries[-1].number, entries[-1].data)

    def after(self, operator: str, seq: int, limit: int) -> list[Delivery]:
        """Those that follow with no gap. Only the log can tell a restore's leap from damage."""
        query = "SELECT * FROM sent WHERE operator = ? AND seq > ? ORDER BY seq LIMIT ?"
        rows = map(sound, self._db.execute(query, (operator, seq, limit)).fetchall())
        deliveries = []
        for expected, (_, number, *_, alert) in enumerate(rows, seq + 1):
            if number != expected:
                break
            deliveries.append(Delivery(self._alert(alert), {operator: number}))
        return deliveries

    def incident(self, operator: str, name: str) -> tuple[Story, list[Alert]] | None:
        """With the alerts that this operator was sent of it, if there were any."""
        alerts = [self._alert(row.alert) for row in self._sent(operator, name)]
        return (self._story(name, alerts[-1]), alerts) if alerts else None

    def incidents(self, operator: str, search: Search) -> tuple[list[Story], float | None]:
        """Each as its last alert in the page left it.

        One that went on in the window with no alert is as its last before left it, or its first.
        """
        index = "sent_by_name#" if search.labels() else "sent_by_time#"
        found = self._ordered(f"sent# INDEXED BY {index}", "time", operator, search)
        rows, more = _page((_Row(*row[2:]) for row in found), search)
        last = {row.name: row.alert for row in sorted(rows, key=lambda row: row.alert)}
        quiet = []
        for name in self._across_ends("incident", operator, search):
            if name not in last:
                sent = self._sent(operator, name)
                before = [row for row in sent if row.time < search.until]
                if not before or before[-1].time < search.since:
                    quiet.append(row := (before or sent[:1])[-1])
                    last[name] = row.alert
        names = _merged(rows, quiet, search)
        return [self._story(name, self._alert(last[name])) for name in names], more

    def spells(self, operator: str, search: SpellSearch) -> tuple[list[Spell], float | None]:
        """Each as last known."""
        names, more = self._overlapping("spell", operator, search)
        return [*filter(None, map(self._spell, names))], more

    def digests(self, since: float, until: float) -> list[bytes]:
        """Returns those of the hours that this period touches."""
        query = "SELECT * FROM digests# WHERE hour >= ? AND hour <= ? ORDER BY hour"
        rows = self._search(query, (since // HOUR_S, until // HOUR_S))
        return [digest or self._digest(hour) for hour, digest in rows]

    def spells_of(self, event: str) -> list[Spell]:
        """Every operator's, with those of the events that have become part of it."""
        events = [event, *self.merged_into(event)]
        members = f"SELECT name FROM labels# WHERE label IN ({marks_for(events)})"
        rows = self._search(f"SELECT * FROM spells# WHERE name IN ({members})", events)
        return [each for each in (_spell(row[1]) for row in rows) if not each.merged_into]

    def spells_since(self, time: float) -> list[Spell]:
        """Every operator's, and those of nobody's airspace, that began from that time on."""
        query = "SELECT spells#.* FROM begun# CROSS JOIN spells# USING (name) WHERE hour >= ?"
        spells = (_spell(row[1]) for row in self._search(query, [time // HOUR_S]))
        return [spell for spell in spells if spell.since >= time]

    def joined(self, operator: str, event: str, since: float) -> list[tuple[float, Spell]]:
        """Returns when each of the operator's aircraft joined the event, and with which spell.

        Only those that joined from that time on are given, the newest first.
        """
        rows = self._search(
            "SELECT * FROM members# WHERE event = ? AND operator = ? AND joined >= ?"
            " ORDER BY joined DESC, aircraft",
            (event, operator, since),
        )
        return [(time, spell) for *_, time, name in rows if (spell := self._heir(name))]

    def was_sent_event(self, operator: str, name: str) -> bool:
        """Whether the operator was sent a notice of it, or one of its aircraft."""
        member = self._find("members# WHERE event = ? AND operator = ?", name, operator)
        return bool(member) or self.noticed(operator, name)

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
        return bool(self._notice_times(operator, name))

    def events(self, operator: str, window: Window) -> tuple[list[AreaEvent], float | None]:
        """Those that had a notice in the window, or went on in it with none."""
        found = self._ordered("noticed#", "time", operator, window)
        rows, more = _page((_Row(*row[1:]) for row in found), window)
        quiet = []
        for name in self._across_ends("event", operator, window):
            times = self._notice_times(operator, name)
            if not any(window.since <= time < window.until for time in times):
                quiet.append(_Row(times[0], name))
        return [*filter(None, map(self.event, _merged(rows, quiet, window)))], more

    def gap(self, operator: str, name: str) -> Gap | None:
        """As its last notice to this operator left it."""
        return next(reversed(self.notices_of_gap(operator, name)), None)

    def notices_of_gap(self, operator: str, name: str) -> list[Gap]:
        query = "SELECT * FROM gaps# WHERE operator = ? AND gap = ? ORDER BY issued"
        return [_gap(row[3]) for row in self._search(query, (operator, name))]

    def runs(self, since: float, until: float) -> list[tuple[float, float]]:
        """From the one before the period. The last may go on until its next step is overdue."""
        first = "SELECT ifnull(max(since), 0) FROM runs# WHERE since <= ?"
        query = f"SELECT * FROM runs# WHERE since >= ({first}) AND since < ? ORDER BY 1"
        last, rows = self._last_run(), self._search(query, (since, until))
        long = ((a, b) for a, b, _ in rows if b - a > _TICK_DUE_S)
        return [(a, b + _STEP_DUE_S * bool(last and a == last.since)) for a, b in long]

    def _last_run(self) -> _Run | None:
        row = self._find("runs# ORDER BY since DESC LIMIT 1")
        return msgspec.msgpack.decode(row[2], type=_Run) if row else None

    def _end_run(self, run: _Run) -> None:
        if run.until - run.since > _TICK_DUE_S:
            self._replace("runs#", "since", *run[:2], _encode(run))
        else:  # an idle cluster would add one with each step
            self._delete("runs#", "since", run.since)

    def gaps(self, operator: str, window: Window) -> tuple[list[Gap], float | None]:
        names, more = self._overlapping("gap", operator, window)
        return [*filter(None, (self.gap(operator, name) for name in names))], more

    def _overlapping(
        self, kind: _Kind, operator: str, window: Window
    ) -> tuple[list[str], float | None]:
        """Paged by when they began. Those that began before the window count from its start."""
        index = "sqlite_autoindex_spans#_1" if window.labels() else "spans_by_start#"
        spans = f"(SELECT * FROM spans# INDEXED BY {index} WHERE kind = '{kind}')"
        found = self._ordered(spans, "since", operator, window)
        later = (_Row(since, name) for name, *_, since, _ in found)
        begun = self._across(kind, operator, window, window.since)
        earlier = [_Row(window.since, name) for name in begun]
        parts = (earlier, later) if window.order == "oldest" else (later, earlier)
        rows, more = _page(chain(*parts), window)
        return [row.name for row in rows], more

    def _across_ends(self, kind: _Kind, operator: str, window: Window) -> list[str]:
        """Those that went on as the window began, or as it ended."""
        ends = [time for time in (window.since, window.until) if time < math.inf]
        names = (name for time in ends for name in self._across(kind, operator, window, time))
        return [*dict.fromkeys(names)]

    def _across(self, kind: _Kind, operator: str, window: Window, time: float) -> list[str]:
        """Those with the window's labels that began before that time, and lasted until it."""
        if (last := self._last_run()) and time > last.until + _AHEAD_S:
            return []
        matches, labels = _matching(window)
        rows = self._search(
            f"SELECT spans#.* FROM {_SIZES} AS sizes CROSS JOIN spans# INDEXED BY spans_by_size#"
            " ON size = sizes.column1 AND since > ? - (1 << sizes.column1)"
            f" WHERE kind = ? AND operator = ? AND since < ? AND until >= ? {matches}"
            " ORDER BY since, name",
            (time, kind, operator, time, time, *labels),
        )
        return [row[0] for row in rows]

    def _ordered(
        self, source: str, time: str, operator: str, window: Window
    ) -> Iterator[Sequence[Any]]:
        """The operator's rows that have the window's labels, and whose column `time` is in it."""
        matches, labels = _matching(window)
        return self._search(
            f"SELECT * FROM {source} WHERE operator = ? AND {time} >= ? AND {time} < ? {matches}"
            f" ORDER BY {time} {'DESC' if window.order == 'newest' else 'ASC'}",
            (operator, window.since, window.until, *labels),
        )

    def _sent(self, operator: str, name: str) -> list[_Row]:
        rows = self._search(
            "SELECT * FROM sent# INDEXED BY sent_by_name#"
            " WHERE name = ? AND operator = ? ORDER BY seq",
            (name, operator),
        )
        return [_Row(*row[2:]) for row in rows]

    def _notice_times(self, operator: str, name: str) -> list[float]:
        query = "SELECT * FROM noticed# WHERE event = ? AND operator = ? ORDER BY time"
        return [row[1] for row in self._search(query, (name, operator))]

    def _alert(self, number: int) -> Alert:
        row = self._db.execute("SELECT * FROM alerts WHERE id = ?", (number,)).fetchone()
        return _alert(sound(row)[1])

    def _incident(self, name: str) -> Sequence[Any]:
        query = "SELECT * FROM incidents WHERE incident = ?"
        return sound(self._db.execute(query, (name,)).fetchone())

    def _spell(self, name: str) -> Spell | None:
        row = self._find("spells# WHERE name = ?", name)
        return _spell(row[1]) if row else None

    def _heir(self, name: str) -> Spell | None:
        """The spell itself, unless it has become part of another."""
        spell = self._spell(name)
        for _ in range(_MOST_MERGERS):
            spell = self._spell(spell.merged_into) if spell and spell.merged_into else spell
        return None if not spell or spell.merged_into else spell

    def _digest(self, hour: int) -> bytes:
        query = "SELECT spells#.* FROM begun# CROSS JOIN spells# USING (name) WHERE hour = ?"
        return digest_of([_spell(row[1]) for row in self._search(query, [hour])])

    def _renew_digests(self, hour: int) -> None:
        """Of the hours before this one."""
        query = "SELECT * FROM digests# WHERE digest IS NULL AND hour < ?"
        for stale, _ in [*self._search(query, [hour])]:
            self._replace("digests#", "hour", stale, self._digest(stale))
        self._hour = hour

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
        story = self._story(name, alert)
        if alert.state == "updated":
            story.take(alert)
            if story.worst is alert:
                self._replace("incidents", "incident", name, self._incident(name)[1], number)
        else:
            until = time if alert.state == "closed" else None
            self._add_span("incident", name, delivery.seqs, story.spoofed_from, until)
        for operator, seq in delivery.seqs.items():
            self._insert("sent#", operator, seq, time, name, number)
        self._label(name, alert.aircraft, alert.callsign, alert.area_event)

    def _add_spell(self, version: Spell, time: float) -> None:
        known = self._spell(name := version.key)
        spell = version.after(known) if known else version
        self._replace("spells#", "name", name, _encode(spell))
        if spell.ending:
            self._delete("open_spells#", "name", name)
        else:
            self._replace("open_spells#", "name", name, spell.last_seen)
        hour, before = (int(each.since // HOUR_S) for each in (spell, known or spell))
        self._changed_hours |= {hour, before}
        operators = frozenset[str]() if spell.merged_into else spell.operators
        if known and (spell.merged_into or hour != before):
            self._delete("begun#", "hour, name", before, name)
        for operator in known.operators - operators if known else ():
            self._delete("spans#", "name, operator", name, operator)
        if spell.merged_into:
            return
        if known := known if known and not known.merged_into else None:
            is_same_span = (known.since, known.until) == (spell.since, spell.until)
        if not known or hour != before:
            self._insert("begun#", hour, name)
        added = operators - known.operators if known else operators
        spanned = added if known and is_same_span else operators
        self._add_span("spell", name, spanned, spell.since, spell.until)
        if spell.incident and spanned:  # a second look may have found it to have begun earlier
            query = "SELECT * FROM spans# WHERE name = ? AND since > ?"
            for _, operator, *_, until in [*self._search(query, (spell.incident, spell.since))]:
                until = until if until < math.inf else None
                self._add_span("incident", spell.incident, [operator], spell.since, until)
        if spell.incident and spell.area_event:  # it may have closed before its event was known
            self._insert("labels#", spell.area_event, spell.incident)
        is_same_event = known and known.area_event == spell.area_event
        if not (known and is_same_event and known.callsign == spell.callsign):
            self._label(name, spell.aircraft, spell.callsign, spell.area_event)
        if spell.area_event:
            for operator in added if is_same_event else operators:
                self._insert("members#", spell.area_event, operator, spell.aircraft, time, name)

    def _take_out(self, spell: Spell, parted: set[str]) -> None:
        """An event that parts no longer lists the spells that it gave up, as a merged one does."""
        event = (self._spell(spell.key) or spell).area_event
        if event in parted and event != spell.area_event:
            for name in filter(None, (spell.key, spell.incident)):
                self._delete("labels#", "label, name", event, name)
            for operator in spell.operators:
                key = event, operator, spell.aircraft
                self._delete("members#", "event, operator, aircraft", *key)

    def _end_lapsed_spells(self, time: float) -> None:
        query = "SELECT * FROM open_spells# WHERE last_seen < ? ORDER BY last_seen, name"
        for name, _ in [*self._search(query, [time - LAPSES_S])]:
            if spell := self._spell(name):
                self._add_spell(spell.as_of(time), time)

    def _add_notice(self, notice: Notice, time: float) -> None:
        event, name = notice.event, notice.event.area_event
        self._replace("events#", "event", name, _encode(event))
        for operator in notice.seqs:
            self._insert("noticed#", operator, time, name)
        until = time if event.state == "ended" else None
        self._add_span("event", name, notice.seqs, event.spoofed_from, until)
        if event.merged_into:
            self._insert("mergers#", event.merged_into, name)
            for _, member in [*self._search("SELECT * FROM labels# WHERE label = ?", [name])]:
                self._insert("labels#", event.merged_into, member)
            for row in [*self._search("SELECT * FROM members# WHERE event = ?", [name])]:
                self._insert("members#", event.merged_into, *row[1:3], time, row[4])
            self._add_account(replace(self.account(name), area_event=event.merged_into))

    def _add_gap(self, notice: GapNotice) -> None:
        (operator,), gap = notice.seqs, notice.gap
        self._replace("gaps#", "operator, gap, issued", operator, gap.gap, gap.issued, _encode(gap))
        self._add_span("gap", gap.gap, [operator], gap.since, gap.issued if gap.ending else None)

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

    def _add_span(
        self, kind: _Kind, name: str, operators: Iterable[str], since: float, until: float | None
    ) -> None:
        size = _ENDLESS if until is None else math.ceil(max(until - since, 0)).bit_length()
        ends = since, math.inf if until is None else until
        for operator in operators:
            self._replace("spans#", "name, operator", name, operator, kind, size, *ends)

    def _label(self, name: str, aircraft: str, callsign: str | None, event: str | None) -> None:
        for label in filter(None, (aircraft, callsign and callsign_label(callsign), event)):
            self._insert("labels#", label, name)


def _matching(window: Window) -> tuple[str, list[str]]:
    """Returns SQL's further conditions on a `name`, and their values."""
    groups = window.labels()
    each = "AND name IN (SELECT name FROM labels# WHERE label IN ({}))"
    return " ".join(each.format(marks_for(group)) for group in groups), [*chain(*groups)]


def _page(found: Iterable[_Row], window: Window) -> tuple[list[_Row], float | None]:
    """A page ends between two times, so that going on from a time misses no row."""
    rows: list[_Row] = []
    for row in found:
        if len(rows) >= window.limit and row.time != rows[-1].time:
            return rows, rows[-1].time if window.order == "newest" else row.time
        rows.append(row)
    return rows, None


def _merged(rows: list[_Row], others: list[_Row], window: Window) -> list[str]:
    """Returns each name once, in the window's order."""
    every = sorted(rows + others, key=lambda row: row.time, reverse=window.order == "newest")
    return [*dict.fromkeys(row.name for row in every)]

"""Runs a tick's frames and verdicts past each aircraft's row. No verdict waits for it."""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.cache import lined_zeros, prefetch
from skywatch.base.geo import to_lat_lon
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.records import join
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.context import Change, Output, Tick
from skywatch.core.engine.judging.timing.ranges import HIGHEST_M
from skywatch.core.engine.outcome import FIXED, NO_FIX, Fixed, NoFix, Outcome, Verdict, VerdictRow
from skywatch.core.engine.roster import Roster
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.records import Aircraft
from skywatch.core.engine.tracking import degraded, lateness, no_fix
from skywatch.core.engine.tracking.gathering import pressure_altitude_m
from skywatch.core.engine.tracking.pursuits import Pursuits
from skywatch.core.engine.tracking.records import CLEAN, FOLLOWED, TIMED, UNCHECKED, Followed, Timed
from skywatch.core.engine.tracking.table import Table, key_of
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.fixes import UNPLACED_S
from skywatch.core.intake.frames import UNGRADED, grade_of_nacp, has_position
from skywatch.core.intake.keyed import find, home_of
from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, HEARSAY, NO_NACP, Batch

CENSUS_S: Final = 5.0
"""Each aircraft that has a fix is counted once in each such period, at its first position.

So it is counted from the same copies that would have listed it, even if those get no verdict."""

_REMEMBERED_S = 600.0
_KINDS = NO_FIX, NO_FIX, FIXED, TIMED  # of an `_Output`
_VERDICTS_AHEAD = 16
_BLANK = np.zeros(1, FOLLOWED)
_BLANK["lat"] = _BLANK["lon"] = np.nan
_LOSS = {"lat": "route_lat", "lon": "route_lon", "recovered": "again"} | {
    name: name for name in ("since", "fix_time", "lat_per_s", "lon_per_s")
}
"""When and where a fix was lost: the fields of a row, and those of a listing."""


class _Tick(NamedTuple):
    now: float
    sites: Array
    feeds: Rows[Feed]
    delays: Array


class _Output(NamedTuple):
    no_fix: Rows[NoFix]
    degraded: Rows[NoFix]
    fixed: Rows[Fixed]
    timed: Rows[Timed]


class Tracker:
    def __init__(self) -> None:
        self.followed, self.pursuits = Table(FOLLOWED, _REMEMBERED_S), Pursuits()
        self._out = _room_for(0)

    def tick(
        self, batch: Batch, tick: Tick, judged: Output, roster: Roster
    ) -> tuple[Array, Array, Array, Array]:
        """Returns an outcome's `no_fix`, `degraded`, `fixed` and `tracks`.

        It also places suspects in `judged`.
        """
        verdicts = np.asarray(judged.verdicts)[: judged.counts["verdicts"][0]]
        has_suspects = _take_verdicts(self.followed.rows, verdicts)
        own = _Tick(tick.now, tick.sites, tick.feeds, tick.delays)
        unplaced, poor, census, timed = self._take(batch, own)
        if not has_suspects:
            points = self.pursuits.tick(timed, verdicts[:0], self.followed.rows, roster, tick)
            return unplaced, poor, census, points
        changes = np.asarray(judged.changes)[: judged.counts["changes"][0]]
        alerted = changes["verdict"]  # each alert has its own copy
        rows = np.flatnonzero((verdicts["verdict"] == Verdict.SUSPECT.value) & ~verdicts["late"])
        alerts = np.flatnonzero((changes["change"] < Change.CLOSED.value) & ~alerted["late"])
        suspects = join([verdicts.take(rows), alerted.take(alerts)])
        points = self.pursuits.tick(timed, suspects, self.followed.rows, roster, tick)
        verdicts.put(rows, suspects[: len(rows)])
        if len(alerts):
            alerted[alerts] = suspects[len(rows) :]
        return unplaced, poor, census, points

    def name(self, roster: Roster, slots: Array, now: float) -> None:
        """Of those slots, an aircraft that has only been heard with no fix keeps its callsign."""
        _name(self.followed.rows, roster.sky.aircraft, roster.sky.addresses, slots, float(now))

    def defer_to(self, told: Outcome) -> None:
        """Repeat none of another engine's points, and date and place each loss as it did."""
        if len(points := told.tracks):
            table = self.pursuits.table
            rows, (own, theirs) = table.rows, table.match(points["aircraft"])
            rows["told"][own] = np.maximum(rows["told"][own], points["time"][theirs])
        if len(listings := told.no_fix[~told.no_fix["regained"]]):
            rows, (own, theirs) = self.followed.rows, self.followed.match(listings["aircraft"])
            stands = rows["placed"][own] <= listings["time"][theirs]
            for field, listed in _LOSS.items():
                rows[field][own[stands]] = listings[listed][theirs[stands]]
        if len(listings := told.degraded[~told.degraded["regained"]]):
            rows, (own, theirs) = self.followed.rows, self.followed.match(listings["aircraft"])
            degraded.defer_to(rows, own, listings["since"][theirs])

    def _take(self, batch: Batch, tick: _Tick) -> list[Array]:
        if (most := max(len(batch.receptions), len(batch.unplaced))) > len(self._out[0]):
            self._out = _room_for(2 * most)
        table, out = self.followed, self._out
        found: list[list[Array]] = [[] for _ in out]
        for copies, are_positions in ((batch.receptions, True), (batch.unplaced, False)):
            while len(copies):
                table.make_room(tick.now)
                done, counts, table.room = _take_copies(
                    table.rows, table.room, copies, are_positions, tick, _Output(*out)
                )
                for parts, rows, count in zip(found, out, counts, strict=True):
                    parts.append(rows[:count].view(np.uint8).copy())
                copies = copies[done:]
        return [*map(join, found, _KINDS)]


def _room_for(copies: int) -> list[Array]:
    """Hardly any of it is ever touched."""
    return [lined_zeros((copies,), kind, sparse=True) for kind in _KINDS]


@kernel
def _take_copies(
    table: Array, room: int, copies: Array, are_positions: bool, tick: _Tick, out: _Output
) -> tuple[int, tuple[int, int, int, int], int]:
    """Until the table is full. Returns the copies taken, each output's rows, and the room left."""
    listed, poor, counted, timed, census = 0, 0, 0, 0, int(tick.now / CENSUS_S)
    last_key = slot = 0
    for row, copy in enumerate(copies):
        if not room:
            return row, (listed, poor, counted, timed), room
        prefetch(table[home_of(table, key_of(copies[min(row + 48, len(copies) - 1)].head))], 0, 1)
        time = lateness.sent_at(copy, tick.delays)
        if copy.flags & (BACKLOG | HEARSAY | EXCESS) or time < tick.now - no_fix.STANDS_S:
            continue
        feed, key = tick.feeds[int(copy.receiver)], key_of(copy.head)
        if key != last_key:
            last_key, slot = key, find(table, key)
        aircraft: Followed = table[slot]
        if not aircraft.key or aircraft.touched < tick.now - _REMEMBERED_S:
            room -= not aircraft.key
            table[slot] = _BLANK[0]
            aircraft.key, aircraft.first_receiver = key, feed.first_row
        aircraft.touched = tick.now
        aircraft.corroborated = aircraft.corroborated or feed.first_row != aircraft.first_receiver
        head, body = int(np.int64(copy.head)), int(np.int64(copy.body))
        if are_positions and has_position(body):
            if degraded.take_position(aircraft, body, copy.receiver, time):
                degraded.describe(aircraft, out.degraded[poor])
                poor += 1
            has_news = no_fix.take_position(aircraft, copy.receiver, time)
            if aircraft.census != census and aircraft.corroborated and _is_placed(aircraft, time):
                _count(aircraft, census, tick.sites[copy.receiver], out.fixed[counted])
                counted += 1
        else:
            grade = grade_of_nacp(body) if head >> 31 and not copy.flags & NO_NACP else UNGRADED
            if grade != UNGRADED:
                degraded.take_nacp(aircraft, grade, copy.receiver, time)
                if time < aircraft.placed + UNPLACED_S:  # so it was passed on for that alone
                    continue
            has_news = no_fix.take_other(aircraft, head, body, copy.receiver, copy.connection, time)
        if has_news:
            no_fix.describe(aircraft, tick.sites, out.no_fix[listed])
            listed += 1
        if copy.flags & CLOCKED and (aircraft.suspect or no_fix.is_likely(aircraft)):
            _note_timed(aircraft, copy, time, out.timed[timed])
            timed += 1
    return len(copies), (listed, poor, counted, timed), room


@kernel
def _name(table: Array, fleet: Rows[Aircraft], addresses: Array, slots: Array, now: float) -> None:
    for row, slot in enumerate(slots):
        if not (row and slot == slots[row - 1]) and not fleet[slot].callsign:
            known: Followed = table[find(table, key_of(addresses[slot]))]
            fleet[slot].callsign = known.callsign * (known.heard > now - no_fix.STANDS_S)


@kernel
def _take_verdicts(table: Array, verdicts: Rows[VerdictRow]) -> bool:
    """Note each aircraft's callsign, and where it is. Returns whether any is suspect."""
    has_suspects = False
    for row, verdict in enumerate(verdicts):
        ahead = verdicts[min(row + _VERDICTS_AHEAD, len(verdicts) - 1)]
        prefetch(table[home_of(table, key_of(ahead.head))], 0, 1)
        aircraft: Followed = table[find(table, key_of(verdict.head))]
        is_current = not (verdict.late or verdict.outvoted or verdict.revision)
        has_suspects |= verdict.verdict == Verdict.SUSPECT.value
        if not is_current or not aircraft.key:
            continue
        aircraft.suspect = verdict.incident != 0
        if aircraft.usual_nic == UNGRADED and verdict.witnesses:
            aircraft.witnesses = verdict.witnesses
        if aircraft.listed:
            continue
        aircraft.callsign = int(np.int64(verdict.callsign)) or aircraft.callsign
        is_believed = verdict.verdict == Verdict.CLEAN.value or not (
            verdict.incident or verdict.verdict == Verdict.SUSPECT.value
        )
        lat = verdict.lat if is_believed else verdict.true_lat
        lon = verdict.lon if is_believed else verdict.true_lon
        if not math.isnan(lat):
            if is_believed and aircraft.belief:
                degraded.take_place(aircraft, lat, lon, verdict.time)
            aircraft.lat, aircraft.lon, aircraft.fix_time = lat, lon, verdict.time
            altitude_m = pressure_altitude_m(verdict.head, int(np.int64(verdict.body)))
            aircraft.last_altitude_m = int(altitude_m) if altitude_m < HIGHEST_M else 0
        aircraft.belief = CLEAN if verdict.verdict == Verdict.CLEAN.value else UNCHECKED
        aircraft.belief *= is_believed and aircraft.fix_time > 0.0
    return has_suspects


@inner
def _note_timed(aircraft: Followed, copy: Record, time: float, timed: Timed) -> None:
    timed.time, timed.reading_s = time, clock_seconds(copy.clock, copy.flags)
    timed.head, timed.body, timed.receiver = copy.head, copy.body, copy.receiver
    timed.last_placed = aircraft.fix_time if aircraft.last_altitude_m else 0.0
    timed.last_altitude_m = aircraft.last_altitude_m


@inner
def _is_placed(aircraft: Followed, time: float) -> bool:
    """Whether its believed place is recent, and not from before a silence or a lost fix."""
    return bool(aircraft.belief) and aircraft.fix_time > max(time - no_fix.STANDS_S, aircraft.told)


@inner
def _count(aircraft: Followed, census: int, site: Record, fixed: Fixed) -> None:
    """Also note how it has moved since the last census."""
    fixed.aircraft, fixed.lat, fixed.lon = aircraft.key - 1, aircraft.lat, aircraft.lon
    fixed.altitude_m, fixed.clean = aircraft.last_altitude_m, aircraft.belief == CLEAN
    fixed.callsign = aircraft.callsign
    fixed.heard_lat, fixed.heard_lon = to_lat_lon((site.x, site.y, site.z))
    flown_s = aircraft.fix_time - aircraft.census_time
    if aircraft.census and flown_s > 1.0:
        aircraft.lat_per_s = (aircraft.lat - aircraft.census_lat) / flown_s
        aircraft.lon_per_s = ((aircraft.lon - aircraft.census_lon + 180) % 360 - 180) / flown_s
    aircraft.census, aircraft.census_time = census, aircraft.fix_time
    aircraft.census_lat, aircraft.census_lon = aircraft.lat, aircraft.lon

"""The filters of all the aircraft that are being tracked."""

from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array, inner, kernel
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import COPY
from skywatch.core.engine.judging.context import Tick as JudgingTick
from skywatch.core.engine.judging.records import Sky
from skywatch.core.engine.judging.timing.ranges import MAX_RANGES, RANGE
from skywatch.core.engine.outcome import TRACK_POINT, TrackPoint, VerdictRow
from skywatch.core.engine.roster import Roster
from skywatch.core.engine.sequencing.records import NONE
from skywatch.core.engine.tracking import altitude, gathering, pursuing, suspects
from skywatch.core.engine.tracking.flight import FLIGHT
from skywatch.core.engine.tracking.records import (
    BELIEF,
    MOST_COPIES,
    PURSUIT,
    TIMED,
    Followed,
    Tick,
    Timed,
)
from skywatch.core.engine.tracking.table import Table, key_of
from skywatch.core.intake.keyed import find


class _Input(NamedTuple):
    copies: Rows[Timed]
    copy_slots: Array  # in the sky
    verdicts: Rows[VerdictRow]
    verdict_slots: Array
    followed: Array


class Pursuits:
    def __init__(self) -> None:
        self.table = Table(PURSUIT, pursuing.REMEMBERED_S)
        sizes = (MOST_COPIES, COPY), (MAX_RANGES + 1, RANGE), (2, FLIGHT), (1, BELIEF), (1, TIMED)
        self._scratch = [np.zeros(*each) for each in sizes]
        self._has_run = False

    def tick(
        self, copies: Array, verdicts: Array, followed: Array, roster: Roster, at: JudgingTick
    ) -> Array:
        """Take in TIMED copies, place these suspect verdicts, and return the points now due."""
        points = np.empty(len(copies), TRACK_POINT)
        if self._has_run and not len(copies) + len(verdicts):
            return points
        self._has_run = True  # so that it is compiled at the start, and not at the first attack
        heads = copies["head"].astype(np.uint32), verdicts["head"]
        self.table.make_room(at.now, len(np.unique(np.concatenate(heads) & 0xFFFFFF)))
        copy_slots, verdict_slots = map(roster.known_slots, heads)
        given = _Input(copies, copy_slots, verdicts, verdict_slots, followed)
        tick = Tick(at.now, at.issued, at.clocks, *self._scratch)
        added, count = _pursue(self.table.rows, given, roster.sky, tick, points)
        self.table.room -= added
        return points[:count].copy()


@kernel
def _pursue(
    table: Array, given: _Input, sky: Sky, tick: Tick, points: Rows[TrackPoint]
) -> tuple[int, int]:
    """Returns how many aircraft it added to the table, and how many points it made."""
    added = 0
    for copy in given.copies:
        if gathering.is_usable(copy, tick.clocks):
            added += not table[find(table, key_of(copy.head))].key
            pursuit = pursuing.pursuit_of(table, copy.head, tick.now)
            if not (pursuit.belief.altitude_time or altitude.is_doubted(pursuit.belief)):
                pursuit.belief.altitude_m = copy.last_altitude_m
                pursuit.belief.altitude_time = copy.last_placed
            gathering.gather(pursuit, copy, tick.clocks)
    for row, slot in enumerate(given.verdict_slots):
        if slot != NONE:
            verdict, head = given.verdicts[row], int(np.int64(given.verdicts[row].head))
            added += not table[find(table, key_of(head))].key
            pursuit = pursuing.pursuit_of(table, head, tick.now)
            suspects.locate(verdict, pursuit, slot, sky, tick)
            suspects.reroute(verdict, sky.aircraft[slot], sky)
    return added, _make_points(table, given, sky, tick, points)


@inner
def _make_points(
    table: Array, given: _Input, sky: Sky, tick: Tick, points: Rows[TrackPoint]
) -> int:
    count = 0
    for row, slot in enumerate(given.copy_slots):
        key, point = key_of(given.copies[row].head), points[count]
        pursuit = table[find(table, key)]
        if not pursuit.key or pursuit.touched < tick.now or tick.now < pursuit.due:
            continue
        aircraft: Followed = given.followed[find(given.followed, key)]
        point.aircraft, point.callsign, point.no_fix = key - 1, aircraft.callsign, aircraft.listed
        point.incident = 0 if slot == NONE else sky.aircraft[slot].incident.began
        if (point.no_fix or point.incident) and pursuing.make_point(pursuit, point, tick):
            count += 1
            if slot != NONE:
                sighted = sky.aircraft[slot].sighted
                sighted.time, sighted.lat, sighted.lon = point.time, point.lat, point.lon
    return count

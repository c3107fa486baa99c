"""From which bearings each receiver hears aircraft directly, and from which only a reflection.

A reflection is up to 3 us late for as long as an aircraft stays on its bearings, while every other
aircraft vouches for the clock. So copies are counted by sector of the compass, for hours.

A sector is published as *direct* once it and the two beside it have agreed with the line. Where
hardly any receiver has an echo, so is every sector of one that has shown none.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import east_north_up
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.consensus import Consensus, against_others, sight
from skywatch.core.learning.clocks.tracks import points
from skywatch.core.learning.clocks.window import point_of
from skywatch.core.model.clocks import ECHO_M2, SECTORS, sector_of

SECTOR = np.dtype([(name, "u2") for name in ("copies", "late", "early", "accuser", "accusers")])
"""The copies that could have shown an echo, those that did, and of how many aircraft."""

_REVIEW_EVERY_S: Final = 4.0
_LEAST_M, _SIGMAS, _MOST_M = 200.0, 3.0, 1200.0  # of a misfit that is taken for an echo
_TELLING_M: Final = 500.0  # a copy that could hide more is not counted
_MEMORY: Final = 1024  # copies
_FEWEST: Final = 6  # copies, to show anything of a sector
_LASTING_SHARE, _STRAY_SHARE = 0.25, 0.05
_RARE: Final = 0.005  # of sectors
_MOVED_M: Final = 100.0
_ALL: Final = (1 << SECTORS) - 1


class Bearings:
    def __init__(self) -> None:
        self.sectors: Array = np.zeros((0, SECTORS), SECTOR)
        self._places: Array = np.zeros((0, 3))  # from which they were counted
        self._due = -math.inf

    def add_sites(self, count: int) -> None:
        added = (0, count - len(self.sectors)), (0, 0)
        self.sectors, self._places = np.pad(self.sectors, added), np.pad(self._places, added)

    def review(self, tracks: Array, now: float) -> None:
        """Bring each track's `direct` and `echoing` sectors up to date, now and then."""
        if now >= self._due:
            self._due, places = now + _REVIEW_EVERY_S, points(tracks)
            moved = np.linalg.norm(places - self._places, axis=1) > _MOVED_M
            self.sectors[moved], self._places[moved] = (
                0,
                places[moved],
            )  # it feigned echoes
            _review(self.sectors, tracks, np.zeros(len(tracks), np.bool_))


@inner
def note(sectors: Array, tracks: Array, message: Record, witnesses: Array, fit: Consensus) -> None:
    """Count a message, given the `fit` of all its witnesses to an honest claim.

    One witness that is out shifts the fit for the rest, so they then count for nothing.
    """
    worst, worst_m, worst_score = -1, 0.0, 0.0
    for index, witness in enumerate(witnesses):
        late_m, least_m2 = _misfit(tracks, witness, fit)
        score = late_m * late_m / least_m2 * (1.0 + 0.1 * (late_m > 0.0))  # of two, the later
        if score > max(worst_score, 1.0) and not witness.echoes:
            worst, worst_m, worst_score = index, late_m, score
    for index, witness in enumerate(witnesses):
        late_m, least_m2 = _misfit(tracks, witness, fit)
        if index == worst or (worst < 0 and least_m2 < _TELLING_M**2):
            out_m = worst_m if index == worst else late_m * (late_m * late_m > least_m2)
            if abs(out_m) < _MOST_M:
                _count(sectors[witness.receiver, witness.sector], message.aircraft & 0xFFFF, out_m)


@inner
def is_near_echo(track: Record, message: Record) -> bool:
    """Whether it came from a sector that is known to echo, or one beside it, where echoes end."""
    if not track.echoing:
        return False
    _, east, north, _ = sight(message, track, east_north_up(point_of(message)))
    sector, near = sector_of(east, north), 0
    for step in range(SECTORS - 1, SECTORS + 2):
        near |= int(np.int64(track.echoing)) >> (sector + step) % SECTORS & 1
    return near != 0


@inner
def _misfit(tracks: Array, witness: Record, fit: Consensus) -> tuple[float, float]:
    """How late it is, and the square of the least that counts. Echoes swell its own noise."""
    late_m, variance_m2 = against_others(fit, witness)
    variance_m2 -= tracks[witness.receiver].noise_m2 + ECHO_M2 * witness.echoes
    return late_m, _LEAST_M**2 + _SIGMAS**2 * max(variance_m2, 0.0)


@inner
def _count(sector: Record, aircraft: int, out_m: float) -> None:
    if sector.copies == _MEMORY:
        sector.copies, sector.late, sector.early = _MEMORY // 2, sector.late // 2, sector.early // 2
    sector.copies += 1
    if out_m:
        sector.late, sector.early = sector.late + (out_m > 0.0), sector.early + (out_m < 0.0)
        sector.accusers = min(sector.accusers + (aircraft != sector.accuser), 2)
        sector.accuser = aircraft
    elif sector.late + sector.early < _STRAY_SHARE * sector.copies:
        sector.accusers = sector.accuser = 0


@kernel
def _review(sectors: Array, tracks: Array, blameless: Array) -> None:
    tested = faulty = 0
    for receiver, track in enumerate(tracks):
        agreeing = echoing = astray = 0
        for index, sector in enumerate(sectors[receiver]):
            if sector.copies >= _FEWEST:
                out = sector.late + sector.early
                lasting = max(_FEWEST, _LASTING_SHARE * sector.copies) * (sector.accusers > 1)
                agreeing |= (out <= _STRAY_SHARE * sector.copies) << index
                echoing |= (0 < lasting <= sector.late) << index
                tested, astray = tested + 1, astray + (0 < lasting <= out)
        beside = (agreeing << 1 | agreeing >> SECTORS - 1) & (
            agreeing >> 1 | agreeing << SECTORS - 1
        )
        track.direct, track.echoing = agreeing & beside, echoing
        faulty, blameless[receiver] = faulty + astray, not astray
    for receiver, track in enumerate(tracks):
        if blameless[receiver] and faulty + 0.5 < _RARE * tested:
            track.direct = _ALL

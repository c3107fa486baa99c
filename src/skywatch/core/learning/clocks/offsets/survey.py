"""Decides which districts to survey for a shared offset, and acts on what is found."""

from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.learning.aircraft import grown, new_table
from skywatch.core.learning.clocks.offsets import corrections, fit
from skywatch.core.learning.clocks.offsets.differences import SPAN_S, Traffic, observed
from skywatch.core.learning.clocks.tracks import FRESH_S, VOUCHERS, forget_lines, points
from skywatch.core.learning.clocks.window import Window
from skywatch.core.model.clocks import Proof

_DISTRICT_M: Final = 400e3
_SURROUNDINGS_M: Final = 600e3
_MOST_MEMBERS: Final = 32
_STARVED_SHARE: Final = 0.35  # of a district's clocks, that no three aircraft vouch for
_FOLLOW_EVERY_S: Final = 3.0
_ROUTINE_EVERY_S: Final = 10.0
_LONGEST_WAIT_S: Final = 40.0
_PATIENCE_S: Final = 15.0  # for a first result, before clocks are acquired without one
_HELD_S: Final = 1.5  # no clock is acquired until the next call has decided again
_AMPLE: Final = 500  # differences, in which a shared offset would have been found
_SURVEYS_A_SECOND: Final = 12
_FIRST_SURVEYS_A_SECOND: Final = 48
"""No clock comes before its district's first, and until then the calibrator has little to do."""


class _Finding(NamedTuple):
    addresses: Array
    members: Array
    places: Array  # where those were taken to be


@dataclass
class _District:
    receivers: Array
    surroundings: Array  # whose copies it is surveyed from
    surveyed: float = -np.inf
    due: float = -np.inf
    failures: int = 0
    starved: bool = False
    first_tried: float = np.inf
    undecided: bool = False  # its last survey neither bore out its claims nor found their offset
    cleared: bool = False  # its claims were once found true, so its clocks were learned rightly
    offset_until: float = -np.inf
    finding: _Finding | None = None  # the offset that its clocks were learned under


class Surveyor:
    def __init__(self, receivers: int) -> None:
        self._districts: list[_District] = []
        self._home = np.zeros(0, np.int64)
        self._corrections = new_table(corrections.CORRECTION, receivers)
        self._routine_at = -np.inf

    def add_sites(self, places: Array) -> None:
        """A district is the receivers round one of them, that no earlier district has taken."""
        self._corrections = grown(self._corrections, len(places))
        listed = points(places)
        self._home = home = np.append(self._home, np.full(len(places) - len(self._home), -1))
        seeds = [district.receivers[0] for district in self._districts]
        squares_m2 = (listed**2).sum(axis=1)
        for number in range(len(places)):
            if number == len(seeds):
                if home.min(initial=0) >= 0:
                    break
                seeds.append(home.argmin())
                self._districts.append(_District(home[:0], home[:0]))
            seed, district = seeds[number], self._districts[number]
            away_m2 = squares_m2 + squares_m2[seed] - 2 * listed @ listed[seed]
            home[(home < 0) & (away_m2 < _DISTRICT_M**2)] = number
            district.receivers = np.flatnonzero(home == number)
            district.surroundings = np.flatnonzero(away_m2 < _SURROUNDINGS_M**2)

    def restart(self) -> None:
        """Forget what was found, since every clock is to be learned again."""
        self._districts = [_District(old.receivers, old.surroundings) for old in self._districts]

    def resume(self, tracks: Array) -> None:
        """Clocks that another calibrator has learned are not to be forgotten for an offset."""
        for district in self._districts:
            district.cleared = bool(tracks["island"][district.receivers].any())

    def survey(self, window: Window, tracks: Array, now: float) -> None:
        """Call this once a second, before the new messages are used."""
        for district in self._districts:
            if district.finding and district.offset_until > now:
                self._review(district, district.finding, tracks, now)
        for district in self._chosen(tracks, now):
            self._survey(district, window, tracks, now)
        for district in self._districts:
            untried = district.starved and not district.cleared and district.first_tried > now
            if untried or (district.undecided and now < district.first_tried + _PATIENCE_S):
                tracks["due"][district.receivers] = now + _HELD_S  # it still awaits its turn
            shifted = district.offset_until > now
            if shifted or (district.starved and district.surveyed > now - corrections.LASTS_S):
                rows = district.receivers
                corrections.apply(self._corrections, window, tracks, rows, now, shifted)

    def _review(self, district: _District, finding: _Finding, tracks: Array, now: float) -> None:
        """Two sites that are wrong alike can feign an offset. It falls when a survey moves them."""
        members = tracks[finding.members]
        moved = np.linalg.norm(finding.places - points(members), axis=1) > fit.LEAST_M
        if np.count_nonzero(moved & (members["proof"] >= Proof.SURVEYED)) > 1:
            offsets_m = np.zeros((len(finding.addresses), 2))
            corrections.note(self._corrections, finding.addresses, offsets_m, now)
            forget_lines(tracks, district.surroundings, now)
            district.finding, district.due = None, now

    def _chosen(self, tracks: Array, now: float) -> list[_District]:
        """Those whose clocks are starved or that have an offset, and now and then one more."""
        heard = now - tracks["heard"] < SPAN_S
        fresh = (tracks["island"] > 0) & (now - tracks["vouched"][:, VOUCHERS - 1] < FRESH_S)
        hearing, starved = (
            np.bincount(self._home, each, len(self._districts)) for each in (heard, heard & ~fresh)
        )
        active = sorted(np.flatnonzero(hearing), key=lambda row: self._districts[row].surveyed)
        again, first, urgent, routine = (list[_District]() for _ in range(4))
        for row in active:
            district = self._districts[row]
            district.starved = starved[row] > _STARVED_SHARE * hearing[row]
            if district.undecided and district.surveyed == district.first_tried:
                again.append(district)  # it may only have had too little traffic yet
            elif (district.starved or district.offset_until > now) and district.due <= now:
                (first if district.first_tried > now else urgent).append(district)
            elif district.surveyed + _ROUTINE_EVERY_S <= now:
                routine.append(district)
        chosen = again + first[:_FIRST_SURVEYS_A_SECOND] + urgent[:_SURVEYS_A_SECOND]
        if now < self._routine_at:
            return chosen
        self._routine_at = now + 2.0
        return chosen + routine[:1]

    def _survey(self, district: _District, window: Window, tracks: Array, now: float) -> None:
        members = _members(district, tracks, now)
        members = members[:: 1 + len(members) // _MOST_MEMBERS]
        traffic = observed(window, tracks, members, now)
        district.surveyed, district.first_tried = now, min(district.first_tried, now)
        enough, found, district.undecided = fit.is_enough(traffic), None, False
        if enough and fit.is_misscaled(traffic):
            district.due = now + _FOLLOW_EVERY_S
            forget_lines(tracks, district.receivers, now + _ROUTINE_EVERY_S)
        elif enough and _is_borne_out(traffic, district):
            self._note(traffic, fit.no_offset(traffic), now)
            district.cleared, district.offset_until = True, -np.inf
            district.failures, district.due = 0, now + _ROUTINE_EVERY_S
        elif enough and (found := _offsets(traffic, district, now)):
            self._note(traffic, found, now)
            if not district.cleared and district.offset_until == -np.inf:
                forget_lines(tracks, district.receivers, now)
            if not district.cleared and found.offset_m.any():
                shifted = traffic.addresses[found.known & found.offset_m.any(axis=1)]
                district.finding = _Finding(shifted, members, points(tracks[members]))
            district.offset_until = now + corrections.LASTS_S
            district.failures, district.due = 0, now + _FOLLOW_EVERY_S
        elif now < district.first_tried + _PATIENCE_S and not district.cleared:
            district.undecided = not fit.is_honest_but_for_suspects(traffic)  # they teach nothing
        else:
            district.failures += 1
            district.due = now + min(1.5 ** min(district.failures, 20), _LONGEST_WAIT_S)

    def _note(self, traffic: Traffic, found: fit.Offsets, now: float) -> None:
        addresses, offsets_m = traffic.addresses[found.known], found.offset_m[found.known]
        corrections.note(self._corrections, addresses, offsets_m, now)


def _is_borne_out(traffic: Traffic, district: _District) -> bool:
    """A first clearing is for good."""
    return fit.is_honest(traffic) if district.cleared else fit.is_surely_honest(traffic)


def _offsets(traffic: Traffic, district: _District, now: float) -> fit.Offsets | None:
    """Clocks that are vouched for tell the honest aircraft from the rest by themselves.

    Before an offset that all share can be found, some of them seem to bear each other out.
    """
    found, is_early = fit.shared_offset(traffic), now < district.first_tried + _FOLLOW_EVERY_S
    is_ample = len(traffic.differences.miss_m) >= _AMPLE
    may_sift = district.starved and (district.cleared or is_ample or not is_early)
    return fit.honest_few(traffic) if may_sift and not found else found


def _members(district: _District, tracks: Array, now: float) -> Array:
    return np.asarray(district.surroundings[now - tracks["heard"][district.surroundings] < SPAN_S])

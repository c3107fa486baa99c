"""Fits the parties that are due, and acts on what is found."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.learning.clocks.sites import belief, company, priors, proof
from skywatch.core.learning.clocks.sites.arrivals import SPAN_S, Arrivals, chosen, heard_by
from skywatch.core.learning.clocks.sites.fit import Fit, Listing, fit
from skywatch.core.learning.clocks.sites.frames import apart_m, heights_m, shifts_to
from skywatch.core.learning.clocks.sites.lines import first_lines
from skywatch.core.learning.clocks.sites.party import MOST_MEMBERS, Party
from skywatch.core.learning.clocks.sites.schedule import Schedule
from skywatch.core.learning.clocks.tracks import MOVED_M, MOVING, new_tracks, points, rounding_m2
from skywatch.core.learning.clocks.unproven import CARE, note_blurred
from skywatch.core.learning.clocks.window import Window, empty_window
from skywatch.core.model.clocks import Proof
from skywatch.core.model.sites import make_sites

_VISIT_STEPS, _OFFSET_STEPS = 3, 5  # what they cost, in steps of a fit
_FEWEST_AIRCRAFT: Final = 3
_BLUNDER_M: Final = 20e3  # a listing that is further out says nothing of the place
_BENDING_M: Final = 700.0  # a site that was so far out may have led its neighbours' clocks astray


class SiteSurveyor:
    def __init__(self) -> None:
        self._parties: list[Party] = []
        self._homes: Array = np.zeros(0, int)  # each receiver's party
        self._schedule = Schedule()

    def add_sites(self, listed: Array, tracks: Array) -> None:
        self._listed = listed
        added = len(listed) - len(self._homes)
        self._homes = np.append(self._homes, np.full(added, company.NO_PARTY))
        self._settle(tracks)

    def survey(self, window: Window, tracks: Array, now: float) -> None:
        """Call this once a second."""
        for row in self._schedule.due(tracks, now):
            self._visit(self._parties[row], window, tracks, now)
            tracks["disputed"][self._parties[row].hosts] = False
            self._schedule.spend(_VISIT_STEPS)
        note_blurred(tracks, self._listed, self._homes, np.zeros(len(self._parties), CARE))

    def _settle(self, tracks: Array) -> None:
        company.settle(self._homes, points(tracks))
        sizes = np.bincount(self._homes, minlength=len(self._parties))
        hosts = np.split(np.argsort(self._homes, kind="stable"), sizes.cumsum())[:-1]
        self._parties += [Party(each) for each in hosts[len(self._parties) :]]
        for party, each in zip(self._parties, hosts, strict=True):
            party.hosts = each
        self._schedule.add_parties(self._homes)

    def _visit(self, party: Party, window: Window, tracks: Array, now: float) -> None:
        _seat(party, window, tracks, now)
        rows = party.members["receiver"].copy()
        arrivals = chosen(window, heard_by(window, tracks, rows, now))
        if len(np.unique(arrivals.messages["aircraft"])) < _FEWEST_AIRCRAFT:
            return
        old, hosting = tracks[rows], np.isin(rows, party.hosts)
        proven = old["proof"] == Proof.PROVEN
        found = self._fit(party, tracks, arrivals, proven)
        tracks["strained"][rows] |= belief.is_strained(found)
        usual = hosting & (belief.is_sound(found) | ~proven)
        self._schedule.noise_m[rows[usual]] = found.noise_m[usual]
        doubtful = belief.is_spoofed(found, old) or belief.contradicts_proof(found, old)
        if not doubtful and belief.moves_a_site(found, old):
            doubtful = belief.could_be_offset(window, tracks, rows, now)
            self._schedule.spend(_OFFSET_STEPS)
        if doubtful:
            self._start_afresh(party, tracks, arrivals)
        else:
            self._adopt(party, found, tracks)
            misfit = ~belief.is_sound(found) & belief.is_outnumbered(found, arrivals)
            proof.withdraw(tracks, rows[hosting & misfit & ~proven])
        loose = belief.is_in_question(found, old)
        if (asked := hosting & loose & (tracks["proof"][rows] == Proof.PROVEN)).any():
            proof.withdraw(tracks, rows[asked & self._have_left(rows, loose, tracks, arrivals)])
            self._schedule.put_off(rows[asked])

    def _have_left(self, rows: Array, loose: Array, tracks: Array, arrivals: Arrivals) -> Array:
        """No misfit ends a proof, but only a better place. So these sites may go anywhere.

        So may any that the fit then leads off, or their fault would be laid on a neighbour.
        """
        old, found = tracks[rows], self._fit_loosely(rows, loose, tracks, arrivals)
        if (led := belief.is_led_off(found, old) & ~loose).any():
            found = self._fit_loosely(rows, loose | led, tracks, arrivals)
        return belief.has_left(found, arrivals, old, loose | led)

    def _fit_loosely(self, rows: Array, loose: Array, tracks: Array, arrivals: Arrivals) -> Fit:
        old, party = tracks[rows], Party(rows)
        party.admit(rows, tracks)
        disputed = loose & old["disputed"]
        party.members["origin"][disputed] = old["rival"][disputed]
        return self._fit(party, tracks, arrivals, (old["proof"] == Proof.PROVEN) & ~loose, loose)

    def _start_afresh(self, party: Party, tracks: Array, arrivals: Arrivals) -> None:
        """It may be the earlier traffic that lied."""
        rows, afresh = party.members["receiver"].copy(), Party(party.hosts)
        old, hosting = tracks[rows], np.isin(rows, party.hosts)
        afresh.admit(rows, tracks)
        found = self._fit(afresh, tracks, arrivals, np.zeros_like(hosting))
        likelier = belief.suits_listings_better(found, old, self._listed[rows])
        if likelier and not belief.is_spoofed(found, old):
            refuted = hosting & belief.is_sound(found) & belief.has_moved(found, old)
            tracks["proof"][rows[refuted]] = Proof.FOUND
            self._adopt(party, found, tracks)

    def _fit(
        self,
        party: Party,
        tracks: Array,
        arrivals: Arrivals,
        proven: Array,
        loose: Array | bool = False,
    ) -> Fit:
        lines = first_lines(arrivals, party.places, tracks["island"][party.members["receiver"]] > 0)
        found = fit(party, self._listing(party, tracks, proven, loose), arrivals, lines)
        self._schedule.spend(found.steps)
        return found

    def _adopt(self, party: Party, found: Fit, tracks: Array) -> None:
        rows = found.members["receiver"]
        party.members, party.normal, party.pull = found.members, found.normal, found.pull
        led = belief.is_moved_with_neighbours(found, self._listed[rows])
        old, hosting = tracks[rows], np.isin(rows, party.hosts)
        sound = belief.is_sound(found) & ~led
        settled = hosting & sound & (tracks["moves"][rows] < MOVING)
        proof.publish(tracks, self._listed[rows], found, sound, settled)
        far = apart_m(points(old), points(tracks[rows])) > _BENDING_M
        if (sound & (far | (old["proof"] == Proof.FOUND))).any():
            rows, lines, vague_m = (
                each[hosting & sound] for each in (rows, found.lines, found.members["vague_m"])
            )
            proof.drop_bent_lines(tracks, rows, lines, vague_m)
        party.dismiss(led | (found.moved_m > MOVED_M))

    def _listing(self, party: Party, tracks: Array, proven: Array, loose: Array | bool) -> Listing:
        rows, origins = party.members["receiver"], party.members["origin"]
        listed = self._listed[rows]
        blunder = np.linalg.norm(points(listed) - origins, axis=1) > _BLUNDER_M
        middle = np.where((proven | blunder)[:, None], points(tracks[rows]), points(listed))
        shift_m = shifts_to(origins, middle)
        shift_m[loose] = 0.0
        shift_m[:, 2] = listed["alt_m"] - heights_m(origins.copy())
        place = priors.place(np.maximum(rounding_m2(listed, 0.01), rounding_m2(listed, 0.1)) / 2.0)
        place.variances_m2[blunder | loose] = _BLUNDER_M**2
        place.variances_m2[proven] = proof.PROVEN_M**2
        return Listing(shift_m, place, listed["alt_m"])


def _seat(party: Party, window: Window, tracks: Array, now: float) -> None:
    """Seat each host that is heard, and guests beside them. A silent guest gives up its seat."""
    rows = party.members["receiver"]
    silent = (now - tracks["heard"][rows] > 4.0 * SPAN_S) & ~np.isin(rows, party.hosts)
    if (leaving := silent | party.has_strayed(tracks)).any():
        party.dismiss(leaving)
    hosts = party.hosts[now - tracks["heard"][party.hosts] < SPAN_S]
    party.admit(np.setdiff1d(hosts, party.members["receiver"]), tracks)
    if (seats := MOST_MEMBERS - len(party.members)) > 0:
        rows = party.members["receiver"]
        party.admit(company.guests(window, tracks, hosts, rows, seats, now), tracks)


def warm_fits() -> None:
    """Compile a visit. The first real one comes while clocks are waiting to be published."""
    places, window = make_sites(["warm"], [0.0], [0.0], [0.0]).places, empty_window(1)
    tracks, surveyor, party = new_tracks(places, 0), SiteSurveyor(), Party(np.arange(1))
    surveyor.add_sites(places, tracks)
    party.admit(party.hosts, tracks)
    arrivals = chosen(window, heard_by(window, tracks, party.hosts, 0.0))
    none = np.zeros(1, bool)
    surveyor._adopt(party, surveyor._fit(party, tracks, arrivals, none), tracks)
    proof.withdraw(tracks, party.hosts)
    belief.could_be_offset(window, tracks, party.hosts, 0.0)

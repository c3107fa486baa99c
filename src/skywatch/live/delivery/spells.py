"""Keeps each aircraft's pasts, feeds them the shards' outcomes, and says what is to be saved.

It decides nothing about a spell: `pasts.merge` does. Whatever it has taken in from before
`SAVED_WITHIN_S` ago has been saved, or outdated, so a successor reads only that much again.
"""

import math
from bisect import bisect_right
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Mapping
from copy import copy
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, Final, TypeAlias

import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import LONG_WAIT, Outcome, TimeBasis, Verdict, incident_id
from skywatch.core.engine.tracking import no_fix
from skywatch.formats.alerts import Alert
from skywatch.formats.reports import Place
from skywatch.formats.routes import NOBODY, Recipients, Routes
from skywatch.formats.spells import LAPSES_S, TIMED_TO_S, Effect, Respite, Sign, Spell
from skywatch.live.delivery import evidence, pasts
from skywatch.live.delivery.belated import Stretch, Stretches
from skywatch.live.delivery.claims import Claims
from skywatch.live.delivery.evidence import Evidence, Judged, place_of
from skywatch.live.delivery.pasts import QUIET_S, UNHEARD_S, Merged, Past

SAVE_EVERY_S: Final = 60.0
"""A spell that only goes on is saved this often."""
SAVED_WITHIN_S: Final = QUIET_S + 2
KEPT_S: Final = 1800.0
"""After its last evidence, a past still takes in a backlog's."""

_FAR_KM = 100.0  # a smaller offset may show only to clocks, and so be hidden by their failure
_OF_WITNESSES, _AVERAGED = 0.75, 60  # must hear a message for it to acquit; over so many
_FRESH_S, _VAGUEST_KM = 60.0, 100.0  # of a place that still says where its aircraft is
_POINT = ["aircraft", "time", "lat", "lon", "radius_m", "altitude_m"]
_since = attrgetter("since")

_Name: TypeAlias = str  # of a past among its aircraft's: its incident, or else its effect


@dataclass(slots=True)
class Followed:
    """A spell as it stands, and what else area events need to know of it."""

    spell: Spell
    saved: Spell | None = None
    saved_at: float = 0.0
    heard: tuple[float, float] = (math.nan, math.nan)  # roughly, of late
    learned: float = 0.0  # when it was first heard of, if that was in a backlog
    course: tuple[float, float] = (math.nan, math.nan)  # degrees a second, as it was struck
    is_repeated: bool = False  # it has had such a spell before, and no event explained that
    was_placed: bool = False  # on the map of interference
    promised: str | None = None  # the event that its alert named, which it is about to join
    alert: Alert | None = None  # the newest that found it suspect
    claims: Claims | None = None

    @property
    def is_shown(self) -> bool:
        return not self.spell.is_provisional or bool(self.spell.area_event or self.saved)

    def take_alert(self, alert: Alert) -> None:
        self.alert, self.claims = alert, self.claims or Claims(self.spell.since, alert)
        self.claims.take(alert)


@dataclass(slots=True)
class _Aircraft:
    pasts: dict[_Name, Past] = field(default_factory=dict)
    touched: float = 0.0
    was_off: bool = False  # it had stopped all ADS-B at its last listing
    witnesses: float = 0.0  # of its suspect messages, on average
    estimate: Place | None = None  # where the crowd last put it, while it was suspect

    def losses(self, name: _Name) -> tuple[Spell, ...]:
        return self.pasts["no_fix"].spells if name != "no_fix" and "no_fix" in self.pasts else ()

    def at(self, name: _Name, time: float = math.inf) -> Spell | None:
        """Returns the last spell that had begun by then."""
        spells = self.pasts[name].spells if name in self.pasts else ()
        return spells[place - 1] if (place := bisect_right(spells, time, key=_since)) else None

    def spoofed_at(self, time: float) -> Spell | None:
        spells = (self.at(name, time) for name in self.pasts)
        return next((e for e in spells if e and e.incident and _covers(e, time)), None)


class Spells:
    def __init__(self, saved: Iterable[Spell] = (), judged: float = 0.0) -> None:
        self.followed: dict[str, Followed] = {}  # by key: those that events may need, oldest first
        self._unsaved: dict[str, Followed] = {}
        self._aircraft = OrderedDict[int, _Aircraft]()  # the longest untouched first
        self._unplaced: dict[int, float] = {}  # when each has just found its fix again
        self._stretches, self._judged = Stretches(), judged
        own = defaultdict[tuple[int, _Name], list[Spell]](list)
        for spell in map(copy, sorted(saved, key=_since)):
            self.followed[spell.key] = Followed(spell, copy(spell), heard=spell.heard)
            own[int(spell.aircraft, 16), _name_of(spell)].append(spell)
        for (address, name), spells in own.items():
            self._touch(address, spells[-1].last_seen).pasts[name] = pasts.recalled(spells)

    def take_alert(self, alert: Alert, operators: Iterable[str]) -> Followed | None:
        """Returns the spell that the alert tells of."""
        address, name = int(alert.aircraft, 16), alert.incident
        known = self._touch(address).pasts.get(name, Past()).spells
        if alert.state in ("closed", "widened", "paused") and not known:
            return None  # its spell ended so long ago that it has been forgotten
        known_from = math.inf if not known else known[0].since * (len(known) < pasts.MOST_SPELLS)
        first, *rest = evidence.of_alert(alert, operators, known_from)
        while isinstance(first, Spell) and self._is_anothers(first):
            first = replace(first, since=(since := round(first.since - 0.001, 3)), named_at=since)
        for new in self._merge(address, name, first, *rest):
            new.learned = alert.issued * (alert.issued > alert.last_suspect + QUIET_S)
        each = self._at(address, name, alert.last_suspect)
        if each and alert.state in ("opened", "updated"):
            each.heard = alert.heard_lat, alert.heard_lon
            each.take_alert(alert)
        return each

    def take_audience(self, incident: str, operators: Iterable[str]) -> None:
        each = self.of_incident(incident)
        if each and not each.spell.operators.issuperset(operators):
            spell, seen = each.spell, each.spell.last_seen
            run = Spell(spell.aircraft, "spoofed", seen, seen, incident=incident)
            self._merge(
                int(spell.aircraft, 16), incident, replace(run, operators=frozenset(operators))
            )

    def take(self, outcome: Outcome, routes: Routes | None) -> None:
        """Takes all but the changes to incidents, which come first and as alerts."""
        if outcome.verdicts["incident"].any():
            named = outcome.verdicts[outcome.verdicts["incident"] != 0]
            for row in named[[*Judged._fields]].tolist():
                self._take_verdict(Judged(*row))
        if len(outcome.belated):
            sent = routes.belated if routes else NOBODY
            for stretch in self._stretches.take(outcome.belated, sent, outcome.issued):
                self._take_stretch(stretch)
        for effect in ("no_fix", "degraded"):
            if len(rows := getattr(outcome, effect)):
                self._take_listings(effect, rows, getattr(routes, effect, NOBODY), outcome.issued)
        if len(outcome.tracks):
            self._take_tracks(outcome.tracks, routes.tracks if routes else NOBODY)
        if self._unplaced and len(fixed := outcome.fixed):
            for address, lat, lon in fixed[["aircraft", "lat", "lon"]].tolist():
                if self._unplaced.pop(address, None):
                    at = place_of(outcome.issued, lat, lon, 0, math.nan)
                    for name in self._touch(address).pasts.keys() & {"no_fix", "degraded"}:
                        self._merge(address, name, Respite(Sign.HEARD, at.time, at.time, at))

    def of_incident(self, name: str) -> Followed | None:
        """Returns its newest spell."""
        return self._at(int(name[:6], 16), name, math.inf)

    def note_events(self, spells: Iterable[Spell]) -> None:
        """These have been put into an area event."""
        keys = (each.key for each in spells)
        self._unsaved |= {key: self.followed[key] for key in keys if key in self.followed}

    def places(self, now: float) -> dict[int, Place]:
        """Returns where the aircraft are that are affected now, as far as that is known.

        A spell that was over before it could be seen so is given once, at its last place.
        """
        places = {}
        for each in self.followed.values():
            spell, last = each.spell, each.spell.last or each.spell.struck
            if not (last and each.is_shown and (last.radius_km or 0.0) <= _VAGUEST_KM):
                continue
            is_now = spell.last_seen > now - QUIET_S and last.time > now - _FRESH_S
            if (is_now and not spell.ending) or not each.was_placed:
                places[int(spell.aircraft, 16)], each.was_placed = last, True
        return places

    def review(
        self, judged: float, spent_of: Callable[[Mapping[str, Spell], float], set[str]]
    ) -> None:
        """Take in that nothing more was heard by `judged`, and forget what is old."""
        self._judged = judged = max(judged, self._judged)
        self._stretches.forget_old(judged)
        for spell in [each.spell for each in self.followed.values() if not each.spell.ending]:
            if spell.last_seen < judged - UNHEARD_S:
                self._reread(self._touch(int(spell.aircraft, 16)), _name_of(spell), spell.last_seen)
        for key in spent_of({key: each.spell for key, each in self.followed.items()}, judged):
            if key not in self._unsaved and self.followed[key].learned <= judged - UNHEARD_S:
                del self.followed[key]
        while self._aircraft and next(iter(self._aircraft.values())).touched < judged - KEPT_S:
            self._aircraft.popitem(last=False)
        self._unplaced = {at: t for at, t in self._unplaced.items() if t > judged - 2 * QUIET_S}

    def save(self, judged: float) -> list[Spell]:
        """Returns a version of each spell that has changed enough since its last."""
        versions = []
        for key, each in [*self._unsaved.items()]:
            if each.is_shown and _is_due(each, judged):
                each.saved, each.saved_at = copy(each.spell), judged
                versions.append(each.saved)
            if not each.is_shown or each.saved == each.spell:
                del self._unsaved[key]
        return versions

    def _is_anothers(self, run: Spell) -> bool:
        """Two incidents may give one time as their start, and a key must tell them apart."""
        each = self.followed.get(run.key)
        return bool(each and each.spell.incident != run.incident)

    def _touch(self, address: int, time: float = 0.0) -> _Aircraft:
        aircraft = self._aircraft.get(address) or self._aircraft.setdefault(address, _Aircraft())
        aircraft.touched = max(aircraft.touched, self._judged, time)
        self._aircraft.move_to_end(address)
        return aircraft

    def _at(self, address: int, name: _Name, time: float) -> Followed | None:
        spell = self._aircraft[address].at(name, time) if address in self._aircraft else None
        return self.followed.get(spell.key) if spell else None

    def _merge(self, address: int, name: _Name, *found: Evidence) -> list[Followed]:
        """Returns the spells that this has begun."""
        aircraft, begun = self._touch(address, found[0].since), []
        if name not in aircraft.pasts:
            self._forget_pasts(aircraft)
        for each in found:
            past = aircraft.pasts.get(name) or Past()
            merged = pasts.merge(past, each, aircraft.losses(name), self._judged)
            begun += self._adopt(aircraft, name, merged)
        return begun

    def _reread(self, aircraft: _Aircraft, name: _Name, since: float, until: float = 0.0) -> None:
        span, losses = (since, max(since, until)), aircraft.losses(name)
        self._adopt(aircraft, name, pasts.reread(aircraft.pasts[name], *span, losses, self._judged))

    def _adopt(self, aircraft: _Aircraft, name: _Name, merged: Merged) -> list[Followed]:
        before, begun = aircraft.pasts.get(name) or Past(), []
        aircraft.pasts[name] = merged.past
        for spell in merged.changed:
            if not (each := self.followed.get(key := spell.key)):
                known = next((e for e in before.spells[::-1] if e.named_at == spell.named_at), None)
                is_saved = known and (known.area_event or not known.is_provisional)
                each = self.followed[key] = Followed(spell, known if is_saved else None)
                each.heard = spell.heard
                begun += [each] * (not known)
                if not known and (older := aircraft.at(name, spell.since - 1e-4)):
                    self._succeed(each, older)
            each.spell = spell
            self._unsaved[key] = each
            if spell.merged_into:
                del self.followed[key]
                if not each.saved:
                    del self._unsaved[key]
        if name == "no_fix" and len(aircraft.pasts) > 1 and merged.changed:
            since = min(each.since for each in merged.changed)
            for other in aircraft.pasts.keys() - {name}:
                self._reread(aircraft, other, since, max(e.last_seen for e in merged.changed))
        return begun

    def _succeed(self, each: Followed, older: Spell) -> None:
        if not older.incident:
            each.is_repeated = not older.area_event
        elif (before := self.followed.get(older.key)) and (alert := before.alert):
            each.alert, each.heard = alert, before.heard
            each.claims = Claims(each.spell.since, replace(alert, lat=None, lon=None))

    def _forget_pasts(self, aircraft: _Aircraft) -> None:
        """One that is never left alone for long would keep a past for every incident."""
        for name, past in [*aircraft.pasts.items()]:
            newest = past.spells[-1] if past.spells else None
            is_old = newest and newest.last_seen < self._judged - KEPT_S
            if newest and is_old and newest.key not in self.followed:
                del aircraft.pasts[name]

    def _take_verdict(self, row: Judged) -> None:
        address, is_suspect = row.head & 0xFFFFFF, row.verdict == Verdict.SUSPECT
        name, aircraft = incident_id(address, row.incident), self._aircraft.get(address)
        is_undated = row.late and row.time_basis == TimeBasis.ARRIVED
        is_undated |= is_suspect and row.waited_s == LONG_WAIT
        if not (aircraft and (newest := aircraft.at(name))) or is_undated:
            return
        if is_suspect:
            row = row._replace(time=row.time - row.waited_s)
            usual = aircraft.witnesses or row.witnesses
            aircraft.witnesses = usual + (row.witnesses - usual) / _AVERAGED
            if not (row.late or math.isnan(row.true_lat)):
                where = row.true_lat, row.true_lon, row.true_radius_km
                aircraft.estimate = place_of(row.time, *where, math.nan)
        elif row.revision or (newest.ending and row.time > newest.last_seen + LAPSES_S):
            return
        each = self.followed.get(newest.key)
        # Without clocks clearing takes minutes, but a far spoof would still show to its hearers.
        is_far = each and each.alert and (each.alert.largest_offset_km or 0.0) >= _FAR_KM
        is_acquittal = is_far and row.witnesses >= max(_OF_WITNESSES * aircraft.witnesses, 2)
        self._merge(address, name, *evidence.of_verdict(row, newest, bool(is_acquittal)))
        each = self._at(address, name, row.time) if is_suspect else None
        if each and each.claims and each.claims.wants(row.time):
            each.claims.take_verdict(row.time, *row[-5:])

    def _take_stretch(self, stretch: Stretch) -> None:
        row = stretch.run
        fix = self._last_fix(row, row["altitude_m"])
        name = "degraded" if row["degraded"] else "no_fix"
        for each in self._merge(row["aircraft"], name, *evidence.of_stretch(stretch, fix)):
            each.learned = stretch.grew

    def _take_listings(self, effect: Effect, rows: Array, sent: Recipients, now: float) -> None:
        is_taken = rows["corroborated"] & (rows["regained"] | np.isfinite(rows["route_true_lat"]))
        audiences = _audiences(sent, is_taken & ~rows["regained"])
        for number in np.flatnonzero(is_taken).tolist():
            row = dict(zip(rows.dtype.names or (), rows[number].item(), strict=True))
            if not row["regained"]:
                self._take_listing(effect, row, frozenset(audiences[number]))
                continue
            # Figures are believed only after a poll, during which it was still listed.
            time, self._unplaced[row["aircraft"]] = round(row["time"], 3), now
            until = max(time, now) if effect == "degraded" else time
            self._merge(row["aircraft"], effect, Respite(Sign.SOUND, time, until))

    def _take_listing(self, effect: Effect, row: dict[str, Any], operators: frozenset[str]) -> None:
        address, is_off = row["aircraft"], False
        aircraft = self._touch(address)
        is_first, known = not aircraft.at(effect), aircraft.at(effect, row["time"])
        is_same = bool(known and known.last_seen > row["since"])
        if effect == "no_fix":
            # As ADS-B is switched on again, other frames may come just before the first position.
            is_off = row["adsb_off"] or (aircraft.was_off and is_same)
            aircraft.was_off = row["adsb_off"]
            if not is_same and abs(row["since"] - row["fix_time"]) <= TIMED_TO_S:
                sound = round(row["since"], 3)  # an earlier `fix_time` may be only an arrival
                self._merge(address, effect, Respite(Sign.SOUND, sound, sound))
        fix = self._last_fix(row, row["fix_altitude_m"] or row["altitude_m"])
        run = evidence.of_listing(row, effect, is_off, fix)
        run.operators = operators
        for new in self._merge(address, effect, run):
            new.is_repeated |= is_first and row["again"]
        if each := self._at(address, effect, run.last_seen):
            each.heard = run.heard
            if run.last and (effect == "degraded" or math.isnan(each.course[0])):
                each.course = row["lat_per_s"], row["lon_per_s"]

    def _last_fix(self, row: dict[str, Any], altitude_m: float) -> Place | None:
        """A suspect's is the crowd's estimate, whose radius only its verdict gave."""
        if not (time := row["fix_time"]):
            return None
        fix = place_of(time, row["route_lat"], row["route_lon"], 0, altitude_m)
        aircraft = self._aircraft.get(row["aircraft"])
        if aircraft and (spoofed := aircraft.spoofed_at(time)):
            places = (each for each in (aircraft.estimate, spoofed.last) if each)
            known = min(places, key=lambda each: abs(each.time - time), default=None)
            return known and replace(known, altitude_ft=fix.altitude_ft)
        return fix

    def _take_tracks(self, points: Array, sent: Recipients) -> None:
        audiences = _audiences(sent, np.ones(len(points), bool))
        for row, (address, time, lat, lon, radius_m, altitude_m) in enumerate(
            points[_POINT].tolist()
        ):
            if not (aircraft := self._aircraft.get(address)):
                continue
            place = place_of(time, lat, lon, radius_m / 1000, altitude_m)
            for spell in aircraft.at("no_fix", place.time), aircraft.spoofed_at(place.time):
                if spell and spell.dated and _covers(spell, place.time):
                    runs = aircraft.pasts[name := _name_of(spell)].runs
                    run = runs[bisect_right(runs, place.time, key=_since) - 1]
                    placed = evidence.of_point(place, spell, run)
                    placed.operators = frozenset(() if spell.incident else audiences[row])
                    self._merge(address, name, placed)


def _audiences(sent: Recipients, is_wanted: Array) -> defaultdict[int, set[str]]:
    audiences = defaultdict[int, set[str]](set)
    for operator, row in sent.pairs(is_wanted):
        audiences[row].add(operator)
    return audiences


def _name_of(spell: Spell) -> _Name:
    return spell.incident or spell.effect


def _covers(spell: Spell, time: float) -> bool:
    return spell.since <= time <= spell.last_seen + no_fix.EVERY_S


def _is_due(each: Followed, judged: float) -> bool:
    spell, saved = each.spell, each.saved
    if (
        not saved
        or _gist(spell) != _gist(saved)
        or spell.last_seen > saved.last_seen + SAVE_EVERY_S
    ):
        return True
    is_quiet = spell.last_seen < judged - QUIET_S and judged >= each.saved_at + QUIET_S
    return bool(is_quiet or (spell.ending and not spell.respites)) and spell != saved


def _gist(spell: Spell) -> tuple[object, ...]:
    known = spell.callsign, spell.witnessed, not spell.struck, not spell.levels_ft
    return spell.since, spell.ending, spell.merged_into, spell.area_event, spell.operators, known

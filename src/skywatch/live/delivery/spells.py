"""Follows each aircraft's spells through the shards' outcomes, and says which are to be saved.

Only the saved versions are part of the dispatcher's state. A successor goes on from those.
"""

import functools
import math
from collections.abc import Callable, Iterable
from copy import copy
from dataclasses import dataclass
from typing import Any, Final, Literal

import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.core.engine.callsigns import callsign_of
from skywatch.core.engine.judging.incidents import CLEARING_S
from skywatch.core.engine.outcome import Outcome, Verdict, incident_id
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.core.engine.tracking import no_fix
from skywatch.formats.alerts import Alert
from skywatch.formats.reports import Place
from skywatch.formats.routes import NOBODY, Recipients, Routes
from skywatch.formats.spells import Effect, Spell
from skywatch.live.delivery.belated import Stretch, Stretches
from skywatch.live.delivery.claims import Claims

UNHEARD_S: Final = 90.0
"""A spell of which nothing is heard for this long ends. A suspect has an alert each minute."""
QUIET_S: Final = no_fix.STANDS_S
"""A spell is saved once it has been quiet for this long, since it may have been heard last."""
SAVE_EVERY_S: Final = 60.0

_PAUSE_S = 10.0  # of clean verdicts, which part two spells of one incident
_UNDATED_S = 120.0  # as old as a backlog that nothing dates is taken to be
_FAR_KM = 100.0  # a smaller offset may show only to clocks, and so be hidden by their failure
_OF_WITNESSES, _MESSAGES = 0.75, 2 * CLEARING_S  # must be heard, and not suspect, to end a far one
_FRESH_S, _VAGUEST_KM = 60.0, 100.0  # of a place that still says where its aircraft is
_POINT = ["aircraft", "time", "lat", "lon", "radius_m", "altitude_m"]
_callsign_of = functools.lru_cache(4096)(callsign_of)
_VERDICT = ["head", "incident", "time", "verdict", "witnesses", "revision", "late"]
_VERDICT += ["lat", "lon", "true_lat", "true_lon", "true_radius_km"]


@dataclass(slots=True)
class Followed:
    """A spell as it stands, and what else is known of its aircraft."""

    spell: Spell
    saved: Spell | None = None
    heard: tuple[float, float] = (math.nan, math.nan)  # roughly, of late
    heard_at: float = 0.0  # under this effect or not
    learned: float = 0.0  # when it was first heard of, if that was in a backlog
    course: tuple[float, float] = (math.nan, math.nan)  # degrees a second, as it was struck
    is_provisional: bool = False  # it has stopped all ADS-B, so this is a spell only in an event
    was_off: bool = False  # at its last listing
    is_repeated: bool = False  # it has had such a spell before, and no event explained that
    promised: str | None = None  # the event that its alert named, which it is about to join
    alert: Alert | None = None  # the newest that found it suspect
    claims: Claims | None = None
    witnesses: float = 0.0  # of its suspect messages, on average
    acquittals: int = 0  # messages since the last of those, which about as many heard
    cleared: Place | None = None  # the first clean one
    silent_until: float = 0.0  # the end of a silence between that and the last suspect one
    is_over: bool = False  # its aircraft has been found sound since

    def take_alert(self, alert: Alert) -> None:
        self.alert, self.claims = alert, self.claims or Claims(self.spell.since, alert)
        self.claims.take(alert)


class Spells:
    def __init__(self, saved: Iterable[Spell] = ()) -> None:
        self.followed: dict[str, Followed] = {}  # by key, oldest first
        self._by_aircraft: dict[tuple[int, Effect], dict[str, Followed]] = {}  # those again
        self._newest: dict[tuple[int, Effect], Followed] = {}
        self._unplaced: dict[int, Followed] = {}  # those that have just recovered, by aircraft
        self._stretches = Stretches()
        for spell in sorted(saved, key=lambda each: each.since):
            self._begin(copy(spell)).saved = spell
            self.followed[spell.key].is_provisional = not spell.witnessed

    def take_alert(self, alert: Alert) -> Followed:
        """Returns the spell that the alert tells of."""
        told, each = Spell.of(alert), self.of_incident(alert.incident)
        if not each:
            each = self._begin(told)
        elif alert.state == "closed":
            each.spell.ending = each.spell.ending or (
                _ending(each) if alert.ending != "unheard" else told.ending
            )
            each.spell.last_seen = max(each.spell.last_seen, alert.spoofed_until or 0.0)
        else:
            each = self._suspected(each, told.last_seen)
            each.spell.callsign = told.callsign or each.spell.callsign
            each.spell.flew_at(alert.altitude_ft)
            if told.last and told.last.time >= each.spell.since:
                each.spell.was_at(told.last)
        if alert.state != "closed":
            each.heard = told.heard
            each.take_alert(alert)
        return each

    def take(self, outcome: Outcome, routes: Routes | None) -> None:
        """Takes all but the changes to incidents, which come first and as alerts."""
        if len(outcome.belated):
            sent = routes.belated if routes else NOBODY
            self._take_stretches(self._stretches.take(outcome.belated, sent, outcome.issued))
        self._take_listings("no_fix", outcome.no_fix, routes.no_fix if routes else NOBODY)
        self._take_listings("degraded", outcome.degraded, routes.degraded if routes else NOBODY)
        if outcome.verdicts["incident"].any():
            self._take_verdicts(outcome.verdicts)
        if len(outcome.tracks):
            self._take_tracks(outcome.tracks)
        if self._unplaced and len(fixed := outcome.fixed):
            for row in fixed[np.isin(fixed["aircraft"], [*self._unplaced])]:
                if each := self._unplaced.pop(int(row["aircraft"]), None):
                    each.spell.ended_at(_place(outcome.issued, row["lat"], row["lon"], 0, math.nan))

    def recall(self, earlier: "Spells") -> None:
        """Add what another has made of ticks that the last dispatcher read, and had not saved."""
        for key, each in earlier._newest.items():
            if (own := self._newest.get(key)) and own.spell.key == each.spell.key:
                ending, own.spell = own.spell.ending, each.spell.after(own.spell)
                own.spell.ending, own.heard_at = ending, max(own.heard_at, each.heard_at)
                if 0 < own.silent_until <= each.heard_at + QUIET_S:  # it was only the handover
                    own.silent_until = each.silent_until
                    own.spell.ending = _ending(own) if own.is_over else ending

    def of_incident(self, name: str) -> Followed | None:
        """Returns its newest spell."""
        each = self._newest.get((int(name[:6], 16), "spoofed"))
        return each if each and each.spell.incident == name else None

    def places(self, now: float) -> dict[int, Place]:
        """Returns where the aircraft are that are affected now, as far as that is known."""
        return {
            address: last
            for (address, _), each in self._newest.items()
            if (last := each.spell.last)
            and each.spell.last_seen > now - QUIET_S
            and is_shown(each)
            and not each.spell.ending
            and last.time > now - _FRESH_S
            and (last.radius_km or 0.0) <= _VAGUEST_KM
        }

    def review(
        self, judged: float, spent_of: Callable[[dict[str, Spell], float], set[str]]
    ) -> None:
        """End those that have gone unheard by `judged`, and forget old ones."""
        self._stretches.forget_old(judged)
        spent = spent_of({key: each.spell for key, each in self.followed.items()}, judged)
        for key, each in [*self.followed.items()]:
            spell, is_news = each.spell, each.learned > judged - UNHEARD_S
            if not spell.ending and (
                each.heard_at < judged - UNHEARD_S or spell.has_lapsed(judged)
            ):
                spell.ending = "unheard"
            elif key in spent and not (is_news or _is_due(each, judged)):
                name = int(spell.aircraft, 16), spell.effect
                del self.followed[key], self._by_aircraft[name][key]
                if not self._by_aircraft[name]:
                    del self._by_aircraft[name]
                if self._newest.get(name) is each:
                    del self._newest[name]
        self._unplaced = {
            address: each
            for address, each in self._unplaced.items()
            if each.spell.last_seen > judged - 2 * QUIET_S
        }

    def is_any_due(self, judged: float) -> bool:
        return any(_is_due(each, judged) for each in self.followed.values())

    def save(self, judged: float) -> list[Spell]:
        """Returns a version of each spell that has changed enough since its last."""
        versions = []
        for each in self.followed.values():
            if _is_due(each, judged):
                each.saved = copy(each.spell)
                versions.append(each.saved)
        return versions

    def _begin(self, spell: Spell) -> Followed:
        name = int(spell.aircraft, 16), spell.effect
        self.followed[spell.key] = each = Followed(spell, None, spell.heard, spell.last_seen)
        self._by_aircraft.setdefault(name, {})[spell.key] = each
        each.is_over = spell.ending == "recovered"
        older = self._newest.get(name)
        if older and older.spell.since > spell.since and spell.effect != "spoofed":
            older = each  # it was heard in a backlog
        else:
            self._newest[name] = each
        if older:
            older.spell.ending = older.spell.ending or "unheard"
        return each

    def _take_stretches(self, stretches: Iterable[Stretch]) -> None:
        for stretch in stretches:
            effect: Effect = "degraded" if stretch.run["degraded"] else "no_fix"
            known = [*self._by_aircraft.get((stretch.run["aircraft"], effect), {}).values()]
            self._take_stretch(stretch, f"{stretch.run['aircraft']:06x}", effect, known)

    def _take_stretch(
        self, stretch: Stretch, aircraft: str, effect: Effect, known: list[Followed]
    ) -> None:
        """A spell keeps its start. So what came well before one is a spell of its own."""
        run = stretch.run
        since, until = round(run["since"], 3), round(run["until"], 3)
        each = next((e for e in known if _goes_on_at(e.spell, since, run["seen_to_begin"])), None)
        if not (each or run["dated"]) and any(
            e.spell.last_seen > since - _UNDATED_S for e in known
        ):
            return  # it is most likely that one again
        if not each:
            heard = round(2 * run["route_true_lat"]) / 2, round(2 * run["route_true_lon"]) / 2
            known.append(each := self._begin(Spell(aircraft, effect, since, since, heard=heard)))
            each.spell.seen_to_begin, each.learned = run["seen_to_begin"], stretch.grew
        spell = each.spell
        later = (e.spell.since for e in known if e.spell.since > spell.since)
        next_at = min(later, default=math.inf)
        if until >= spell.last_seen - no_fix.EVERY_S:
            spell.last_seen = max(spell.last_seen, min(until, next_at))
            if run["regained"] and until < next_at:
                spell.ending = "recovered"
            elif until > each.heard_at + no_fix.EVERY_S and next_at == math.inf:
                spell.ending = None
        each.heard_at = max(each.heard_at, spell.last_seen)
        each.is_provisional, spell.witnessed = False, spell.witnessed or stretch.is_witnessed
        spell.operators |= stretch.operators
        spell.callsign = spell.callsign or _callsign_of(run["callsign"])
        spell.flew_at(_feet(run["altitude_m"]))
        if run["fix_time"]:
            at = _place(run["fix_time"], run["route_lat"], run["route_lon"], 0, run["altitude_m"])
            spell.began_near(at)

    def _take_listings(self, effect: Effect, rows: Array, sent: Recipients) -> None:
        if not len(rows):
            return
        taken: dict[int, Spell] = {}
        is_taken = rows["corroborated"] & (rows["regained"] | np.isfinite(rows["route_true_lat"]))
        for number in np.flatnonzero(is_taken).tolist():
            row = dict(zip(rows.dtype.names or (), rows[number].item(), strict=True))
            address, time = row["aircraft"], round(row["time"], 3)
            each = self._newest.get((address, effect))
            if not row["regained"]:
                taken[number] = self._listed(each, effect, row).spell
            elif each and not each.spell.ending:
                if time > (seen := each.spell.last_seen) + QUIET_S:  # it may have had it for long
                    each.spell.ending = "unheard"
                    continue
                each.spell.last_seen = max(seen, min(time, seen + no_fix.EVERY_S))
                each.spell.ending, self._unplaced[address] = "recovered", each
        if taken:
            for operator, number in sent.pairs(is_taken & ~rows["regained"]):
                if operator not in (spell := taken[number]).operators:
                    spell.operators |= {operator}

    def _listed(self, each: Followed | None, effect: Effect, row: dict[str, Any]) -> Followed:
        since, time = round(row["since"], 3), round(row["time"], 3)
        heard = round(2 * row["route_true_lat"]) / 2, round(2 * row["route_true_lon"]) / 2
        is_same = each and (
            since == each.spell.since
            or (since < each.spell.last_seen and each.spell.ending != "recovered")
            or (each.learned and _goes_on_at(each.spell, since, False))
        )
        if not (each and is_same):
            is_repeated = not each.spell.area_event if each else row["again"]
            each = self._begin(Spell(f"{row['aircraft']:06x}", effect, since, time, heard=heard))
            each.spell.seen_to_begin, each.is_provisional = row["lost_there"], True
            each.is_repeated = is_repeated
        spell, is_degraded = each.spell, effect == "degraded"
        spell.last_seen, spell.ending = max(spell.last_seen, time), None
        # As ADS-B is switched on again, other frames may come just before the first position.
        each.is_provisional &= row["adsb_off"] or each.was_off
        each.was_off = row["adsb_off"]
        spell.witnessed |= row["witnesses"] > 1 and not each.is_provisional
        spell.flew_at(_feet(row["altitude_m"]))
        each.heard, each.heard_at = heard, spell.last_seen
        if row["callsign"]:
            spell.callsign = _callsign_of(row["callsign"])
        if row["fix_time"] and (is_degraded or (row["lost_there"] and math.isnan(each.course[0]))):
            each.course = row["lat_per_s"], row["lon_per_s"]
            altitude_m = row["fix_altitude_m"] or row["altitude_m"]
            spell.was_at(_place(row["fix_time"], row["route_lat"], row["route_lon"], 0, altitude_m))
        return each

    def _take_verdicts(self, verdicts: Array) -> None:
        rows = verdicts[verdicts["incident"] != 0][_VERDICT].tolist()
        for head, began, time, verdict, witnesses, revision, is_late, *places in rows:
            if not (each := self.of_incident(incident_id(head & 0xFFFFFF, began))):
                continue
            if verdict == Verdict.SUSPECT:
                each = self._suspected(each, round(time, 3))
                usual = each.witnesses or witnesses
                each.witnesses = usual + (witnesses - usual) / _MESSAGES
                if each.claims and each.claims.wants(time):
                    each.claims.take_verdict(time, *places)
            elif not (revision or is_late or each.is_over):
                if not each.cleared and time > each.heard_at + QUIET_S:
                    each.silent_until = time
                each.heard_at = max(each.heard_at, time)
                each.acquittals += witnesses >= max(_OF_WITNESSES * each.witnesses, 2)
                if verdict == Verdict.CLEAN and not each.cleared:
                    each.cleared = _place(time, places[0], places[1], 0.0, math.nan)
                if _has_recovered(each, time if verdict == Verdict.CLEAN else 0.0):
                    each.spell.ending, each.is_over = _ending(each), True
                    if each.cleared and not each.silent_until:
                        each.spell.ended_at(each.cleared)

    def _suspected(self, each: Followed, time: float) -> Followed:
        """Returns the spell that this is part of, which is a new one after a recovery."""
        spell = each.spell
        if time <= spell.last_seen:
            return each
        if each.is_over:
            before, alert = spell, each.alert
            spell = Spell(before.aircraft, "spoofed", time, time, None, before.callsign)
            spell.incident, spell.operators = before.incident, before.operators
            spell.heard, spell.seen_to_begin, spell.witnessed = each.heard, True, True
            each = self._begin(spell)
            each.alert = alert
            each.claims = Claims(time, replace(alert, lat=None, lon=None)) if alert else None
        spell.last_seen, spell.ending, each.heard_at = time, None, max(each.heard_at, time)
        each.acquittals, each.cleared, each.silent_until = 0, None, 0.0
        return each

    def _take_tracks(self, tracks: Array) -> None:
        for address, time, lat, lon, radius_m, altitude_m in tracks[_POINT].tolist():
            for effect in ("no_fix", "spoofed"):
                each = self._newest.get((address, effect))
                # An aircraft is still tracked while its incident is being cleared.
                if each and each.spell.since <= time <= each.spell.last_seen + no_fix.EVERY_S:
                    each.spell.was_at(_place(time, lat, lon, radius_m / 1000, altitude_m))


def is_shown(each: Followed) -> bool:
    return not each.is_provisional or bool(each.spell.area_event or each.saved)


def _goes_on_at(spell: Spell, time: float, was_just_sound: bool) -> bool:
    """Feeds hear a spell's ends some seconds apart."""
    is_over = was_just_sound or spell.ending == "recovered"
    return spell.since - QUIET_S / 2 <= time <= spell.last_seen + (0.0 if is_over else QUIET_S)


def _ending(each: Followed) -> Literal["recovered", "unheard"]:
    return "unheard" if each.silent_until else "recovered"


def _has_recovered(each: Followed, clean_at: float) -> bool:
    """Without clocks clearing takes minutes, but a far spoof would still show to its hearers."""
    if each.cleared and clean_at >= each.cleared.time + _PAUSE_S:
        return True
    offset_km = each.alert and each.alert.largest_offset_km
    return bool(each.witnesses and (offset_km or 0.0) >= _FAR_KM and each.acquittals >= _MESSAGES)


def _is_due(each: Followed, judged: float) -> bool:
    spell, saved = each.spell, each.saved
    if not saved:
        return is_shown(each)
    is_quiet = spell.ending or spell.last_seen < judged - QUIET_S
    if is_quiet or spell.last_seen > saved.last_seen + SAVE_EVERY_S:
        return spell != saved
    return _gist(spell) != _gist(saved)


def _gist(spell: Spell) -> tuple[object, ...]:
    known = spell.callsign, spell.witnessed, not spell.struck, not spell.levels_ft
    return spell.ending, spell.area_event, spell.operators, known


def _place(time: float, lat: float, lon: float, radius_km: float, altitude_m: float) -> Place:
    where = round(float(lat), 4), round(float(lon), 4), round(radius_km, 2)
    return Place(round(float(time), 3), *where, _feet(altitude_m))


def _feet(metres: float) -> int | None:
    return None if math.isnan(metres) else round(float(metres) / FOOT_M)

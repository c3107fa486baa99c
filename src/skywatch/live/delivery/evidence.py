"""What each kind of row in an outcome shows of a spell: a run under its effect, or a respite."""

import functools
import math
from collections.abc import Iterable
from typing import Any, Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from skywatch.core.engine.callsigns import callsign_of
from skywatch.core.engine.judging.reasons import EVIDENCE, Reason
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.formats.alerts import Alert
from skywatch.formats.reports import Place
from skywatch.formats.spells import PLACES_START_S, TIMED_TO_S, Effect, Respite, Sign, Spell, moved
from skywatch.live.delivery.belated import Stretch

Evidence: TypeAlias = Spell | Respite

_MESSAGE_S: Final = 0.5  # of an aircraft's time, that each of its positions accounts for
_SLOWEST_DRAG_KM_S: Final = 0.01
_GRADUAL: Final = tuple(
    EVIDENCE[each].finding for each in (Reason.TIMING, Reason.GROWTH, Reason.FINGERPRINT)
)
"""Evidence that shows an error only once it has grown, and so not when it began."""
_callsign_of = functools.lru_cache(4096)(callsign_of)


class Judged(NamedTuple):
    """The fields of a verdict that bear on a spell."""

    head: int
    incident: int
    time: float
    time_basis: int
    waited_s: int
    verdict: int
    witnesses: int
    revision: int
    late: bool
    callsign: int
    lat: float
    lon: float
    true_lat: float
    true_lon: float
    true_radius_km: float


def of_alert(alert: Alert, operators: Iterable[str], known_from: float) -> list[Evidence]:
    """An incident may pause, so its first false message and its latest are two runs.

    The first is given only if it comes before the start that is known.
    """
    until = alert.last_suspect
    since = min(alert.spoofed_from or until, until)
    latest = Spell(alert.aircraft, "spoofed", until, until, None, alert.callsign, alert.incident)
    latest.operators, latest.witnessed, latest.callsign_at = frozenset(operators), True, alert.time
    latest.heard, latest.seen_to_begin = (alert.heard_lat, alert.heard_lon), True
    first = replace(latest, named_at=since, since=since, last_seen=since)
    if alert.state == "opened" and alert.evidence.startswith(_GRADUAL):
        crept_s = (alert.offset_km or 0.0) / _SLOWEST_DRAG_KM_S - (alert.time - since)
        first.unseen_s = round(min(max(crept_s, 0.0), PLACES_START_S), 3)
    runs: list[Evidence] = [first, latest] if since < known_from else [latest]
    if alert.state == "paused":
        return [first, latest, *(Respite(s, until, alert.time) for s in (Sign.HEARD, Sign.CLEAN))]
    if alert.state == "closed":
        sign = Sign.GONE if alert.ending == "unheard" else Sign.CLEARED
        closed = Respite(sign, at := max(alert.issued, until + _MESSAGE_S), at)
        return [*runs, closed] if alert.spoofed_until else [closed]
    latest.flew_at(alert.altitude_ft)
    if alert.true_lat is not None and alert.true_lon is not None:
        place = Place(
            alert.time, alert.true_lat, alert.true_lon, alert.true_radius_km, alert.altitude_ft
        )
        latest.was_at(place)
        first.began_near(place)
    # No verdict names an incident before it opens. So that time is not known to be a silence.
    return [*runs, Respite(Sign.HEARD, until, alert.issued)] if alert.state == "opened" else runs


def of_verdict(row: Judged, like: Spell, is_acquittal: bool) -> list[Evidence]:
    """`like` is a spell of its incident."""
    time = row.time
    if row.verdict == Verdict.SUSPECT:
        run = _like(like, time)
        run.callsign, run.callsign_at = _callsign_of(row.callsign) if row.callsign else None, time
        run.operators, run.heard, run.seen_to_begin = like.operators, like.heard, True
        return [run]
    signs: list[Evidence] = [Respite(Sign.HEARD, time, time)]
    if is_acquittal:
        signs.append(Respite(Sign.ACQUITTED, time, time + _MESSAGE_S))
    if row.verdict == Verdict.CLEAN:
        place = None if math.isnan(row.lat) else place_of(time, row.lat, row.lon, 0.0, math.nan)
        signs.append(Respite(Sign.CLEAN, time, time, place))
    return signs


def of_listing(row: dict[str, Any], effect: Effect, is_off: bool, fix: Place | None) -> Spell:
    """`fix` is where it was last placed."""
    since, time = round(row["since"], 3), round(row["time"], 3)
    run = _of_row(row, effect, since, max(since, time))
    run.seen_to_begin, run.is_provisional = row["lost_there"], is_off
    run.witnessed = row["witnesses"] > 1 and not is_off
    if fix and (effect == "degraded" or row["lost_there"]):
        run.was_at(fix)
    return run


def of_stretch(stretch: Stretch, fix: Place | None) -> list[Evidence]:
    row = stretch.run
    since, until = round(row["since"], 3), round(row["until"], 3)
    run = _of_row(row, "degraded" if row["degraded"] else "no_fix", since, until)
    run.seen_to_begin, run.dated = row["seen_to_begin"], row["dated"]
    run.witnessed, run.operators = stretch.is_witnessed, frozenset(stretch.operators)
    if fix:
        run.began_near(fix)
    # In whole seconds, so that the hundreds of feeds round a hub give only a few.
    at = max(math.floor(until), since + 0.001)
    after = [Respite(Sign.SOUND, at, at + 1)] * row["regained"]
    before = [Respite(Sign.SOUND, math.floor(since), since)] * run.seen_to_begin
    return [run, *before, *after]


def of_point(place: Place, spell: Spell, within: Spell) -> Spell:
    """A track shows nothing of a spell's times. So it only places a run that is known."""
    run = _like(spell, min(place.time, within.last_seen))
    run.last, run.witnessed, run.is_provisional = place, False, True
    if place.time <= spell.since + PLACES_START_S:
        run.struck = moved(place, run.since, TIMED_TO_S)
    run.flew_at(place.altitude_ft)
    return run


def place_of(time: float, lat: float, lon: float, radius_km: float, altitude_m: float) -> Place:
    where = round(float(lat), 4), round(float(lon), 4), round(radius_km, 2)
    return Place(round(float(time), 3), *where, _feet(altitude_m))


def _like(spell: Spell, time: float) -> Spell:
    return Spell(spell.aircraft, spell.effect, time, time, incident=spell.incident, witnessed=True)


def _of_row(row: dict[str, Any], effect: Effect, since: float, until: float) -> Spell:
    heard = round(2 * row["route_true_lat"]) / 2, round(2 * row["route_true_lon"]) / 2
    run = Spell(f"{row['aircraft']:06x}", effect, since, until, heard=heard, callsign_at=until)
    run.callsign = _callsign_of(row["callsign"]) if row["callsign"] else None
    run.flew_at(_feet(row["altitude_m"]))
    return run


def _feet(metres: float) -> int | None:
    return None if math.isnan(metres) else round(float(metres) / FOOT_M)

"""The one rule for spells. Nothing else begins, widens, joins, parts or ends one.

A `Past` holds what is known of one aircraft under one effect: the runs in which it was heard so,
and the respites in which it was heard otherwise. Adding evidence is a union, and the spells are
read off the result. So the same evidence gives the same spells, in any order and however often
it comes. Only their keys depend on what was known first. See journal/one-rule-for-spells.md.
"""

import functools
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from operator import attrgetter
from typing import Final, NamedTuple

from msgspec.structs import replace

from skywatch.core.engine.judging.incidents import CLEARING_S
from skywatch.core.engine.tracking import no_fix
from skywatch.formats.reports import Place
from skywatch.formats.spells import (
    LAPSES_S,
    PLACES_START_S,
    TIMED_TO_S,
    Respite,
    Sign,
    Spell,
    moved,
    sharpest,
)

UNHEARD_S: Final = 90.0
"""A spell of whose aircraft nothing is heard for this long ends."""
QUIET_S: Final = no_fix.STANDS_S
"""A longer silence may hide the end of an effect, or a new beginning."""
PAUSE_S: Final = 10.0
"""Of clean verdicts, which part two spells of one incident."""
MOST_SPELLS: Final = 128
"""Of one past. Evidence from before the oldest can no longer join a spell that was forgotten."""

_MOST_RUNS, _MOST_RESPITES = 32, 2048  # of one spell; and of one sign
_UNDATED_S = 120.0  # as old as a backlog that nothing dates is taken to be
_BLUR_S = no_fix.EVERY_S  # by which feeds and listings differ over the end of an effect
_BRIDGED_S = {Sign.HEARD: QUIET_S, Sign.ACQUITTED: 0.15, Sign.CLEAN: 1.5}
"""Respites that are this close are kept as one. The other signs are each a proof by itself."""
_PROOFS = Sign.SOUND, Sign.CLEARED, Sign.GONE
_since, _last_seen, _until = attrgetter("since"), attrgetter("last_seen"), attrgetter("until")


class Past(NamedTuple):
    """Each of these is in the order of time."""

    runs: tuple[Spell, ...] = ()
    arrivals: tuple[Spell, ...] = ()  # the runs that are not dated
    respites: tuple[tuple[Respite, ...], ...] = ((),) * len(Sign)
    spells: tuple[Spell, ...] = ()


class Merged(NamedTuple):
    past: Past
    changed: list[Spell]  # new versions, with those that are now `merged_into` another


def merge(past: Past, evidence: Spell | Respite, losses: Sequence[Spell], judged: float) -> Merged:
    """`losses` are the aircraft's spells of `no_fix`, unless this past is of those.

    Every message that was sent by `judged`, and was not held up, has been taken in.
    """
    if isinstance(evidence, Respite):
        respites = [*past.respites]
        respites[evidence.sign], since, until = _with_respite(respites[evidence.sign], evidence)
        past = past._replace(respites=(*respites,))
    elif evidence.dated:
        runs, since, until = _with_run(past.runs, evidence)
        past = past._replace(runs=runs)
    else:
        runs, since, until = _with_run(past.arrivals, evidence)
        past = past._replace(arrivals=runs)
    return reread(past, since, until, losses, judged)


def reread(
    past: Past, since: float, until: float, losses: Sequence[Spell], judged: float
) -> Merged:
    """Reads anew the spells that a change in that time can touch, so that others cost nothing."""
    known, reach = past.spells, until + (_UNDATED_S if past.arrivals else _BLUR_S)
    first = bisect_left(known, since - (2 * _BLUR_S if losses else 0.0), key=_since) - 1
    stop = bisect_right(known, reach, key=_since) + 1
    start, first = known[first].since if first >= 0 else -math.inf, max(first, 0)
    end = known[stop].since if stop < len(known) else math.inf
    losses = _overlapping(losses, start - QUIET_S, end + QUIET_S)
    found = [*_spells(past, _runs(past, start, end, losses), end, losses, judged)]
    changed = _name(found, known[first:stop], [*known[:first], *known[stop:], *losses])
    past = past._replace(spells=(*known[:first], *found, *known[stop:]))
    return Merged(_bounded(past), changed)


def recalled(saved: Sequence[Spell]) -> Past:
    """The past that these spells, oldest first, can be read from again."""
    past = Past(spells=(*saved,))
    runs, respites = {True: past.runs, False: past.arrivals}, [*past.respites]
    for spell in saved:
        runs[spell.dated], *_ = _with_run(runs[spell.dated], spell)
        ended = Respite(Sign.SOUND, at := max(spell.last_seen, spell.since + 1e-4), at)
        for each in [ended] if spell.ending == "recovered" else spell.respites:
            respites[each.sign], *_ = _with_respite(respites[each.sign], each)
    return Past(runs[True], runs[False], (*respites,), past.spells)


def _with_run(runs: tuple[Spell, ...], run: Spell) -> tuple[tuple[Spell, ...], float, float]:
    """Runs are kept as one wherever nothing could part them."""
    gap_s = PAUSE_S - 1 if run.effect == "spoofed" else 0.0
    first = bisect_left(runs, run.since - gap_s, key=_last_seen)
    stop = bisect_right(runs, run.last_seen + gap_s, key=_since)
    run = functools.reduce(_joined, [*runs[first:stop], run])
    return (*runs[:first], run, *runs[stop:]), run.since, run.last_seen


def _with_respite(
    known: tuple[Respite, ...], new: Respite
) -> tuple[tuple[Respite, ...], float, float]:
    if (gap_s := _BRIDGED_S.get(new.sign)) is None:
        first = bisect_left(known, new.since, key=_since)
        stop = bisect_right(known, new.since, key=_since)
    else:
        first = bisect_left(known, new.since - gap_s, key=_until)
        stop = bisect_right(known, new.until + gap_s, key=_since)
    if parts := known[first:stop]:
        place = min(filter(None, (e.place for e in (*parts, new))), key=_order, default=None)
        since, until = min(parts[0].since, new.since), max(parts[-1].until, new.until)
        new = Respite(new.sign, since, until, place)
    return (*known[:first], new, *known[stop:])[-_MOST_RESPITES:], new.since, new.until


def _joined(one: Spell, other: Spell) -> Spell:
    """Each fact is a least, a greatest or a union, so neither order nor repetition matters."""
    first = other if other.since < one.since else one
    named = max(one, other, key=lambda e: (bool(e.callsign), e.callsign_at, e.callsign or ""))
    levels = (one.levels_ft or ()) + (other.levels_ft or ())
    is_tied, is_known = one.since == other.since, other.operators <= one.operators
    return replace(
        first,
        last_seen=max(one.last_seen, other.last_seen),
        callsign=named.callsign,
        callsign_at=named.callsign_at,
        struck=sharpest(one.struck, other.struck),
        last=max(filter(None, (one.last, other.last)), key=_order, default=None),
        levels_ft=(min(levels), max(levels)) if levels else None,
        operators=one.operators if is_known else one.operators | other.operators,
        seen_to_begin=first.seen_to_begin or (is_tied and other.seen_to_begin),
        witnessed=one.witnessed or other.witnessed,
        unseen_s=max(round(e.unseen_s - (e.since - first.since), 3) for e in (one, other)),
        dated=one.dated and other.dated,
        is_provisional=one.is_provisional and other.is_provisional,
    )


def _order(place: Place) -> tuple[float, ...]:
    return place.time, -(place.radius_km or 0.0), place.lat, place.lon, place.altitude_ft or 0


def _overlapping(spells: Sequence[Spell], since: float, until: float) -> Sequence[Spell]:
    first = bisect_left(spells, since, key=_last_seen)
    return spells[first : bisect_right(spells, until, key=_since)]


def _runs(past: Past, start: float, end: float, losses: Sequence[Spell]) -> list[Spell]:
    """Those that count, of the ones that begin in that time.

    An arrival is no sending. So an undated run is taken for any dated one that it may be.
    """
    runs = [*_overlapping(past.runs, start, end)]
    for run in _overlapping(past.arrivals, start, end):
        if not _overlapping(past.runs, run.since - _UNDATED_S, run.last_seen):
            runs.append(run)
    if runs and losses and runs[0].effect == "degraded":
        runs = [piece for run in runs for piece in _outside(run, losses)]
    return sorted((each for each in runs if start <= each.since < end), key=_since)


def _outside(run: Spell, losses: Sequence[Spell]) -> Iterator[Spell]:
    """An aircraft with no fix reports the poorest figures, but it is not degraded."""
    if not (losses := _overlapping(losses, run.since, run.last_seen)):
        yield run
        return
    starts = [run.since, *(each.last_seen for each in losses)]
    ends = [*(each.since for each in losses), run.last_seen]
    for since, until in zip(starts, ends, strict=True):
        if until - since > no_fix.AFTER_S:
            is_first = since == run.since
            yield replace(
                run,
                since=since,
                last_seen=until,
                seen_to_begin=run.seen_to_begin and is_first,
                last=run.last if run.last and since <= run.last.time <= until else None,
            )


def _spells(
    past: Past, runs: list[Spell], end: float, losses: Sequence[Spell], judged: float
) -> Iterator[Spell]:
    spell = None
    for place, run in enumerate(runs):
        spell = _joined(spell, run) if spell else run
        later = runs[place + 1] if place + 1 < len(runs) else None
        after = _After(past, spell, later.since if later else end, losses)
        if not later or after.is_over or _are_apart(spell, later, losses):
            yield after.finished(judged)
            spell = None


def _are_apart(spell: Spell, later: Spell, losses: Sequence[Spell]) -> bool:
    """A spoof goes on through a silence, as its incident does."""
    is_cut = any(spell.last_seen - _BLUR_S <= each.since < later.since for each in losses)
    return is_cut or (spell.effect != "spoofed" and later.since > spell.last_seen + QUIET_S)


class _After:
    """What was heard between a spell and the start of the next."""

    def __init__(self, past: Past, spell: Spell, next_at: float, losses: Sequence[Spell]) -> None:
        self._spell, self._next_at, seen = spell, next_at, spell.last_seen
        self._heard, self._acquitted, self._clean = (
            _within(past.respites[sign], seen, next_at) for sign in _BRIDGED_S
        )
        proofs = [each for sign in _PROOFS if (each := self._first(past.respites[sign]))]
        self._losses = losses = _overlapping(losses, seen, min(next_at, seen + LAPSES_S))
        if spell.effect == "degraded":
            ends = (each.last_seen for each in losses if each.ending == "recovered")
            proofs += [Respite(Sign.SOUND, at, at) for at in ends if at <= next_at]
        if (clean := self._clean) and clean[-1].until >= clean[0].since + PAUSE_S:
            proofs.append(Respite(Sign.CLEAN, at := clean[0].since + PAUSE_S, at))
        elif sum(each.until - each.since for each in self._acquitted) >= CLEARING_S:
            proofs.append(Respite(Sign.ACQUITTED, at := self._acquitted[0].since + CLEARING_S, at))
        self._proof = min(proofs, key=_since, default=None)
        self.is_over = bool(proofs)

    def finished(self, judged: float) -> Spell:
        seen, proof, heard_until = self._spell.last_seen, self._proof, self._heard_until()
        spell = replace(self._spell, ending=None, respites=(), is_whole=True)
        spell.gave_way = bool(self._losses) and self._losses[0].since <= seen + 2 * _BLUR_S
        if (struck := spell.struck) and struck.time != spell.since:
            is_near = abs(struck.time - spell.since) <= PLACES_START_S
            spell.struck = moved(struck, spell.since) if is_near else None
        if proof and self._sound_at(proof) <= heard_until + QUIET_S:
            spell.ending = "recovered"
            if spell.effect != "spoofed":
                lost_at = self._losses[0].since if spell.gave_way else math.inf
                until = min(proof.since, seen + _BLUR_S, lost_at, self._next_at - 0.001)
                spell.last_seen = max(seen, round(until, 3))
            self._place_end(spell)
        elif proof:
            spell.ending, spell.respites = "unheard", (replace(proof, sign=Sign.GONE),)
        elif (
            self._next_at < math.inf or heard_until < judged - UNHEARD_S or spell.has_lapsed(judged)
        ):
            spell.ending = "unheard"
        else:
            spell.ending = "unheard" if spell.gave_way else None  # until it is heard to recover
            spell.respites = (*self._heard, *self._acquitted, *self._clean)
        return spell

    def _first(self, proofs: Sequence[Respite]) -> Respite | None:
        """One from before this spell began is of the last."""
        spell = self._spell
        for each in proofs[bisect_right(proofs, spell.since, key=_since) :]:
            if each.until >= spell.last_seen - (_BLUR_S if each.sign == Sign.SOUND else 0.0):
                return each if each.since <= self._next_at else None
        return None

    def _heard_until(self) -> float:
        """With no silence since the spell."""
        until, lost = self._spell.last_seen, ((e.since, e.last_seen) for e in self._losses)
        for since, end in sorted([*((e.since, e.until) for e in self._heard), *lost]):
            if since > until + QUIET_S:
                break
            until = max(until, end)
        return until

    def _sound_at(self, proof: Respite) -> float:
        """When the recovery first showed."""
        if proof.sign == Sign.GONE:
            return math.inf
        if self._clean:
            return min(self._clean[0].since, proof.since)
        return self._spell.last_seen if proof.sign == Sign.CLEARED else proof.since

    def _place_end(self, spell: Spell) -> None:
        """A true position from soon after the end may be sharper than the last before it."""
        seen, last = spell.last_seen, spell.last
        places = (each.place for each in (*self._clean, *self._heard) if each.place)
        if soon := next((each for each in places if 0 <= each.time - seen <= 2 * QUIET_S), None):
            place = replace(moved(soon, seen, TIMED_TO_S), altitude_ft=last and last.altitude_ft)
            if not last or sharpest(moved(last, seen, TIMED_TO_S), place) is place:
                spell.last = place


def _within(respites: Sequence[Respite], since: float, until: float) -> list[Respite]:
    if not respites:
        return []
    first = bisect_right(respites, since, key=_until)
    return [
        Respite(each.sign, max(each.since, since), min(each.until, until), each.place)
        for each in respites[first : bisect_left(respites, until, key=_since)]
    ]


def _name(found: list[Spell], known: Sequence[Spell], others: list[Spell]) -> list[Spell]:
    """Gives each the key and the event of a known one that it overlaps. Returns what is new.

    Of several, one that is in an event lives on, and else the oldest.
    """
    changed, taken = [], set[float]()
    for place, spell in enumerate(found):
        own = [e for e in _overlapping(known, spell.since, spell.last_seen) if not _abut(e, spell)]
        free = (each for each in own if each.named_at not in taken)
        elder = min(free, key=lambda each: not each.area_event, default=None)
        spell.named_at = elder.named_at if elder else _unused(spell.since, [*known, *others], taken)
        spell.area_event = next((e.area_event for e in (elder, *own) if e and e.area_event), None)
        taken.add(spell.named_at)
        if elder and spell == elder:
            found[place] = elder
        else:
            changed.append(spell)
    for gone in (each for each in known if each.named_at not in taken):
        heir = min([*found, *others], key=functools.partial(_apart_s, gone), default=gone)
        changed.append(replace(gone, merged_into=heir.key, ending=gone.ending or "unheard"))
    return changed


def _abut(one: Spell, other: Spell) -> bool:
    first, second = sorted((one, other), key=_since)
    return first.since < first.last_seen == second.since < second.last_seen


def _unused(time: float, spells: list[Spell], taken: set[float]) -> float:
    """One that has been widened or parted may have kept this time in its key."""
    used = taken.union(each.named_at for each in spells)
    while time in used:
        time = round(time + 0.001, 3)
    return time


def _apart_s(one: Spell, other: Spell) -> float:
    return max(one.since, other.since) - min(one.last_seen, other.last_seen)


def _bounded(past: Past) -> Past:
    """Forgets the oldest spells, and the oldest gaps inside a long one."""
    if len(spells := past.spells) > MOST_SPELLS:
        spells = spells[-MOST_SPELLS:]
        runs, arrivals = ((*_overlapping(each, spells[0].since, math.inf),) for each in past[:2])
        past = Past(runs, arrivals, past.respites, spells)
    runs = past.runs
    first = bisect_left(runs, spells[-1].since, key=_since) if spells else len(runs)
    if len(runs) - first > _MOST_RUNS and runs[first + 1].last_seen <= spells[-1].last_seen:
        past = past._replace(
            runs=(*runs[:first], _joined(*runs[first : first + 2]), *runs[first + 2 :])
        )
    return past

"""One aircraft's turn in a tick: judge what is ready, settle what is complete, notice silence.

A message is looked at twice. It is *judged* as early as its order allows, from its track's
standing, which is sound because a claim that continues a track is as right as that track. It is
*settled* once its late copies are in, and only then adds to the standing. A jump cannot wait for
that, and is tested at once.
"""

import math
from typing import NamedTuple

from skywatch.base.geo import distance_m, to_lat_lon
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.engine import grouping, incidents, jumps, ordering, sampling, standing, verdicts
from skywatch.engine.context import Output, Reason, Work
from skywatch.engine.fingerprint import evidence as fingerprint
from skywatch.engine.fingerprint.crowd import Crowd
from skywatch.engine.fingerprint.panel import Scratch
from skywatch.engine.outcome import Verdict
from skywatch.engine.position import motion
from skywatch.engine.position import tracks as tracking
from skywatch.engine.state import GONE, NONE, Sky
from skywatch.engine.timing import ranges, steady
from skywatch.engine.warming import BLOCK, warm_visits

LOST_S = 10.0

_FORGOTTEN_S = 120.0
_JUMP_WAIT_S = 0.6  # for copies that could convict
_LINGER_S = 0.6  # so that settling shares the next message's visit
_PROMPT_S = 1.5
_GROSS_JUMP_M = 30_000.0
_VERIFIED_KM = 10.0


class Tick(NamedTuple):
    now: float
    issued: float
    sites: Array
    clocks: Array
    feeds: Array
    spans: Array
    crowd: Crowd
    scratch: Scratch


@kernel
def visit(sky: Sky, slots: Array, tick: Tick, work: Work, out: Output) -> None:
    for first in range(0, len(slots), BLOCK):
        warm_visits(sky, slots[first : first + BLOCK], work.cursors)
        for slot in slots[first : first + BLOCK]:
            sky.due[slot] = _visit(sky, slot, tick, work, out)


@inner
def _visit(sky: Sky, slot: int, tick: Tick, work: Work, out: Output) -> float:
    """Returns when the aircraft is next due."""
    aircraft, messages = sky.aircraft[slot], sky.messages
    count, index = aircraft.open, aircraft.newest
    for place in range(count - 1, -1, -1):
        work.open[place], index = index, messages[index].older
    while True:
        # In the order of their deadlines, so that a backlog is treated as live traffic would be.
        waiting = ordering.next_in_order(aircraft, sky.tracks[slot], messages, work.open, count)
        place = ordering.next_to_settle(messages, work.open, count)
        judge_at = math.inf if waiting == NONE else ordering.ready_at(aircraft, messages[waiting])
        settle_at = math.inf if place == NONE else ordering.settles_at(messages[work.open[place]])
        if judge_at <= tick.now and not _settles_first(messages, work.open, place, waiting):
            judge_at = _judge(sky, slot, waiting, count, tick, work, out)
            if judge_at <= tick.now:
                continue
        elif judge_at <= tick.now:
            settle_at = tick.now
        if settle_at > tick.now:
            break
        _settle(sky, slot, work.open[place], tick, work, out)
        count = _close(sky, aircraft, work.open, count, place)
    settle_at += _LINGER_S
    return min(judge_at, settle_at, _mind_silence(aircraft, sky.addresses[slot], tick.now, out))


@inner
def _settles_first(messages: Array, open_: Array, place: int, waiting: int) -> bool:
    if place == NONE or not messages[open_[place]].judged:
        return False
    apart_s = messages[waiting].claim.time - messages[open_[place]].claim.time
    return bool(apart_s > ordering.SETTLE_S)


@inner
def _judge(
    sky: Sky, slot: int, index: int, count: int, tick: Tick, work: Work, out: Output
) -> float:
    """Issue a message's first verdict, or return a later time at which to try again."""
    aircraft, tracks, message = sky.aircraft[slot], sky.tracks[slot], sky.messages[index]
    claim = message.claim
    if not message.placed:
        tracking.place(aircraft, tracks, sky.messages, index, work.blank_track)
        _note_gross_jump(aircraft, tracks, message, work)
    if not message.corroborated:
        wait_until = ordering.gives_up_at(tracks, message)
        if tick.now < wait_until:
            return wait_until
    old, reason = jumps.abandoned_track(tracks, message), Reason.NONE.value
    if old != NONE and message.corroborated:
        reason, tested = jumps.test(sky, work, tick.clocks, tick.crowd, tracks[old], count)
        undecided = not reason and tested >= 2 and not aircraft.incident.began
        if undecided and tick.now < claim.time + _JUMP_WAIT_S:
            return float(claim.time + _JUMP_WAIT_S)
    if reason and message.track != NONE:
        track = tracks[message.track]
        standing.convict(track, reason, claim.time)
        there, radius_m = jumps.expected(tracks[old], message)
        if radius_m < steady.radius_at(track.truth, claim.time):
            steady.note_truth(track.truth, claim, there, radius_m)
    message.seq = aircraft.next_seq
    if reason and message.track == NONE:
        _issue_undecoded_suspect(aircraft, tracks[old], message, reason, sky.copies, tick, out)
    else:
        _issue(aircraft, tracks, message, sky.copies, tick, out)
    _sample_previous(sky, slot, count, tick, work, out)
    aircraft.next_seq += 1
    aircraft.last_time, aircraft.last_spread_s = claim.time, message.spread_s
    aircraft.last_issued, aircraft.last_heard = tick.issued, message.arrived
    aircraft.last_body[message.body >> 34 & 1] = message.body
    aircraft.lost = False
    return 0.0


@inner
def _issue(
    aircraft: Record, tracks: Array, message: Record, copies: Array, tick: Tick, out: Output
) -> None:
    """Issue a first verdict, or a revision if the result has changed."""
    which = tracking.track_of(tracks, message)
    track, time = tracks[max(which, 0)], message.claim.time
    kind, resolution_km = Verdict.INSUFFICIENT_COVERAGE.value, math.nan
    if which != NONE and message.corroborated:
        kind, resolution_km = standing.judge(track, aircraft.incident, time)
    if message.judged and (kind == message.verdict or kind == Verdict.INSUFFICIENT_COVERAGE.value):
        return
    verdict, offset_km = verdicts.begin(message, copies, kind, resolution_km, out), 0.0
    if kind == Verdict.SUSPECT.value:
        lat, lon, verdict.true_radius_km, offset_km = standing.truth(track, message.claim)
        verdict.true_lat, verdict.true_lon = lat, lon
    if which != NONE:
        finding = track.fingerprint.finding
        verdict.witnesses = min(finding.witnesses, 255)
        verdict.unexpected = min(finding.unexpected, 255)
        verdict.missing = min(finding.missing, 255)
    if not message.judged:
        verdicts.route(aircraft, message, verdict, copies, tick.sites)
    verdicts.finish(aircraft, message, verdict, offset_km, track.reason, tick.issued, out)


@inner
def _issue_undecoded_suspect(
    aircraft: Record,
    old: Record,
    message: Record,
    reason: int,
    copies: Array,
    tick: Tick,
    out: Output,
) -> None:
    """The claim is false wherever it decodes to, so the alert need not wait for a pair."""
    verdict = verdicts.begin(message, copies, Verdict.SUSPECT.value, math.nan, out)
    there, radius_m = jumps.expected(old, message)
    verdict.true_lat, verdict.true_lon = to_lat_lon(there)
    verdict.true_radius_km = 1e-3 * radius_m
    least_km = 1e-3 * distance_m(there, tracking.decode_on(old, message.body)[2])
    verdicts.route(aircraft, message, verdict, copies, tick.sites)
    verdicts.finish(aircraft, message, verdict, least_km, reason, tick.issued, out)


@inner
def _note_gross_jump(aircraft: Record, tracks: Array, message: Record, work: Work) -> None:
    if message.track == NONE or aircraft.incident.began:
        return
    track, old, claim = tracks[message.track], tracks[1 - message.track], message.claim
    if track.messages == 1 and track.jumped and old.corroborated >= 4:
        miss_m = motion.miss_m(old.motion, (claim.x, claim.y, claim.z), claim.time)
        if miss_m > _GROSS_JUMP_M:
            there = jumps.expected_claim(old, claim.time, work.claims[0])
            fingerprint.note_jump(track.fingerprint, claim, there)


@inner
def _sample_previous(sky: Sky, slot: int, count: int, tick: Tick, work: Work, out: Output) -> None:
    """The message before the one just judged has most of its copies, and is still fresh."""
    aircraft, tracks = sky.aircraft[slot], sky.tracks[slot]
    for place in range(count):
        message = sky.messages[work.open[place]]
        if message.judged and message.seq + 1 == aircraft.next_seq and message.corroborated:
            which = tracking.track_of(tracks, message)
            fresh = tick.now - message.claim.time < _PROMPT_S + ordering.SETTLE_S
            if which != NONE and fresh and message.share > sampling.draw(message):
                heard = grouping.gather(message, sky.copies, work.heard, work.seen, work.gatherings)
                track, warned = tracks[which], aircraft.incident.began != 0
                sampling.send_prompt(message, track, warned, work.heard, heard, tick.feeds, out)


@inner
def _settle(sky: Sky, slot: int, index: int, tick: Tick, work: Work, out: Output) -> None:
    aircraft, tracks, message = sky.aircraft[slot], sky.tracks[slot], sky.messages[index]
    which = tracking.track_of(tracks, message)
    if which == NONE or message.spread_s >= grouping.UNKNOWN_AGE_S:
        return
    track, claim, warned = tracks[which], message.claim, aircraft.incident.began != 0
    track.well_heard += 0.1 * (message.corroborated - track.well_heard)
    count = grouping.gather(message, sky.copies, work.heard, work.seen, work.gatherings)
    timed = ranges.load(work.ranges, work.heard, count, tick.clocks, claim.time)
    if steady.weigh(track, message, work.ranges, timed, warned):
        standing.convict(track, Reason.TIMING.value, claim.time)
    by_timing_km = standing.timing_resolution_km(track, claim.time)
    fingerprint.absorb(track.fingerprint, claim, work.heard, count, tick.crowd)
    verified = by_timing_km < _VERIFIED_KM
    if fingerprint.assess(track.fingerprint, verified, tick.crowd, tick.spans, tick.scratch):
        if track.fingerprint.finding.suspect and by_timing_km == math.inf:
            standing.convict(track, Reason.FINGERPRINT.value, claim.time)
        elif not warned:
            sampling.send_tally(message, track, out)
    if message.count > message.count_judged:
        _issue(aircraft, tracks, message, sky.copies, tick, out)
    if count >= 2 and not aircraft.incident.began:
        sampling.send_settled(message, track, work.heard, count, out)


@inner
def _close(sky: Sky, aircraft: Record, open_: Array, count: int, place: int) -> int:
    index = open_[place]
    if place + 1 == count:
        aircraft.newest = sky.messages[index].older
    else:
        sky.messages[open_[place + 1]].older = sky.messages[index].older
    for later in range(place + 1, count):
        open_[later - 1] = open_[later]
    grouping.close(sky, index)
    aircraft.open -= 1
    return count - 1


@inner
def _mind_silence(aircraft: Record, address: int, now: float, out: Output) -> float:
    if aircraft.open:
        return math.inf
    if not aircraft.lost:
        if now < aircraft.last_heard + LOST_S:
            return float(aircraft.last_heard + LOST_S)
        aircraft.lost = True
        lost, route = out.lost[out.counts[0].lost], aircraft.route
        out.counts[0].lost += 1
        lost.aircraft, lost.route_lat, lost.route_lon = address, route.lat, route.lon
        lost.route_true_lat, lost.route_true_lon = route.true_lat, route.true_lon
    until = aircraft.last_heard + (incidents.UNHEARD_S if aircraft.incident.began else _FORGOTTEN_S)
    if now < until:
        return float(until)
    if aircraft.incident.began:
        incidents.abandon(aircraft, address, out)
    return GONE

"""Puts each message on the track that it continues, or starts one.

A message continues a track if, decoded near it, it lands where the track was heading. Any other
message is a stray. Two strays of opposite parity start a track, so a pair never straddles a jump.

One parity cannot see a jump by a whole number of its zones. So a track is *torn*, and not clean,
while its messages pair with strays of the other parity. After three such strays they leave it.
"""

import math

from skywatch.base.geo import Point, distance_m, dot, minus, to_point
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Tick, Work
from skywatch.core.engine.sequencing.dating import LONGEST_BATCH_S
from skywatch.core.engine.sequencing.position import cpr, motion, pairs
from skywatch.core.engine.sequencing.records import NONE, Aircraft, Message, Track
from skywatch.core.physics import FASTEST_M_S

GAP_S = 10.0
"""A track unheard for this long starts again, and has to be shown clean anew."""
LEAST_INTERVAL_S = 0.2
"""Positions go out at least 0.4 s apart. A quicker run is a backlog that nothing gave away."""

_FORGOTTEN_S = 40.0
_INTERVAL_S = 0.8  # from one position to the next, with room for rough times
_FULL_CREDIT = 10
_HELD_S = 3.0  # for which what two receivers heard gives no way to what one did
_SPELL_S, _MISSED_S = 12.0, 1.3
_BOTH = 0b11
_TEARING_STRAYS = 3
_PATH_S = 150.0  # further than this much flight is a jump
_TURN_M_S2 = 5.0
_HOVERING_M_S = 15.0
_STEADY, _BRISK_M_S = 8, 60.0
_PLACE_NOISE_M = 12.0  # the two parities round to different grids
_USUAL_HEIGHT_M = 6000.0


@inner
def place(
    aircraft: Aircraft,
    tracks: Rows[Track],
    messages: Rows[Message],
    index: int,
    open_: Array,
    tick: Tick,
    work: Work,
) -> bool:
    """Decode a message and set its track. Messages must come in order, each with a fresh `fit`.

    Returns whether the track began again after a gap. Its past is then in `work.old_track`.
    """
    message = messages[index]
    claim, resumed = message.claim, False
    message.placed = True
    if not cpr.has_position(message.body):
        return False
    unproven = message.fit != NONE and not tracks[message.fit].clean_since
    if unproven and pairs.is_ghost(messages, open_, message, claim.lat, claim.lon, tick.sites):
        tracks[message.fit] = work.blank_track[0]
        fit(tracks, message)
    which, lat, lon, point = int(message.fit), claim.lat, claim.lon, (claim.x, claim.y, claim.z)
    odd = cpr.is_odd(message.body)
    parities = 1 << odd | (0 if which == NONE else tracks[which].parities)
    if which == NONE:
        lat, lon, partner_corroborated = _decode_stray(
            aircraft, tracks, messages, open_, message, tick.sites
        )
        parities = _BOTH if message.corroborated and partner_corroborated else 0
        _keep_stray(aircraft, tracks, message)
        if math.isnan(lat):
            return False
        if pairs.is_ghost(messages, open_, message, lat, lon, tick.sites):
            return False
        which = int(
            _worth(aircraft, tracks[0], claim.time) > _worth(aircraft, tracks[1], claim.time)
        )
        held = tracks[which].corroborated and claim.time - tracks[which].motion.time < _HELD_S
        if held and not (message.corroborated or partner_corroborated):
            return False
        if held and _keeps_its_spell(aircraft, tracks[which], claim.time):
            return False
        point = to_point(lat, lon, _height_m(message.body, _USUAL_HEIGHT_M))
        _restart(aircraft, tracks, which, point, claim.time, work.blank_track)
        aircraft.loose_body[0] = aircraft.loose_body[1] = 0  # or a later jump could pair with them
        tracks[which].alt_m = _USUAL_HEIGHT_M
        tracks[which].corroborated = partner_corroborated and not message.corroborated
        tracks[which].jumped = _is_live(tracks[1 - which], claim.time)
    elif claim.time - tracks[which].motion.time > GAP_S:
        work.old_track[0] = tracks[which]
        if not tracks[which].leap_m and tracks[1 - which].motion.time < tracks[which].began:
            tracks[1 - which] = work.blank_track[0]  # or this would seem to leap from it once more
        _restart(aircraft, tracks, which, point, claim.time, work.blank_track)
        old, resumed = work.old_track[0], True
        tracks[which].alt_m, tracks[which].corroborated = old.alt_m, old.corroborated
    else:
        message.hurried = _is_hurried(tracks[which], message)
        message.hurried &= message.third == NONE or aircraft.last_strong
        motion.update(tracks[which].motion, point, claim.time, message.spread_s)
    track = tracks[which]
    track.lat, track.lon, track.alt_m = lat, lon, _height_m(message.body, track.alt_m)
    track.x, track.y, track.z = point
    track.strays *= odd != cpr.is_odd(track.stray_body)
    track.torn = _pairs_elsewhere(track, message)
    track.messages, track.parities = track.messages + 1, parities
    speed = motion.velocity(track.motion)
    aircraft.hovering = track.messages > 4 and dot(speed, speed) < _HOVERING_M_S * _HOVERING_M_S
    credit = -2 if message.hurried and not message.backed else int(message.corroborated)
    track.corroborated = min(max(track.corroborated + credit, 0), _FULL_CREDIT)
    claim.lat, claim.lon, claim.alt_m = lat, lon, track.alt_m
    claim.x, claim.y, claim.z = point
    message.track, message.generation = which, track.generation
    return resumed


@inner
def decode_on(track: Track, body: int) -> tuple[float, float, Point]:
    lat, lon = cpr.decode_near(body, track.lat, track.lon)
    if math.isnan(lat):
        return lat, lon, (math.nan, math.nan, math.nan)
    return lat, lon, to_point(lat, lon, _height_m(body, track.alt_m))


@inner
def fit(tracks: Rows[Track], message: Message) -> None:
    """Note how a message that is still waiting would go on the tracks as they stand.

    `fit` is the track that it continues, `claim` its position there, and `miss` says how narrowly.
    `lead_s` is how long after the latest claim it was sent, to judge by its position alone, give
    or take `blur_s`. That is NaN if the track is too slow or its heading unsure, or if the message
    is off its path.
    """
    claim = message.claim
    which, claim.lat, claim.lon, point, message.miss = _continued(tracks, message)
    claim.x, claim.y, claim.z = point
    latest = 0 if tracks[0].motion.time > tracks[1].motion.time else 1
    track, message.fit, message.lead_s = tracks[latest], which, math.nan
    message.steady = False
    if which == 1 - latest:
        return
    if which == NONE:
        point = decode_on(track, message.body)[2]
    message.lead_s, speed_m_s = _lead_s(track, point)
    if not math.isnan(message.lead_s):
        message.blur_s = _PLACE_NOISE_M / speed_m_s
        message.steady = which == latest and track.messages >= _STEADY and speed_m_s > _BRISK_M_S


@inner
def time_by_place(track: Track, message: Message) -> float:
    """Of a message that fits this track. NaN unless the track is steady."""
    lead_s, speed_m_s = _lead_s(track, (message.claim.x, message.claim.y, message.claim.z))
    steady = track.messages >= _STEADY and speed_m_s > _BRISK_M_S
    return track.motion.time + lead_s if steady else math.nan


@inner
def _lead_s(track: Track, point: Point) -> tuple[float, float]:
    """Also the track's speed."""
    speed = motion.velocity(track.motion)
    speed2 = dot(speed, speed)
    if speed2 < max(_HOVERING_M_S**2, 4.0 * track.motion.speed_m2_s2):
        return math.nan, 0.0
    step = minus(point, (float(track.x), float(track.y), float(track.z)))
    along_s, flown_s2 = dot(step, speed) / speed2, dot(step, step) / speed2
    width_m = 300.0 + _TURN_M_S2 * flown_s2 / 2.0
    if (flown_s2 - along_s * along_s) * speed2 < width_m * width_m and flown_s2 < _PATH_S**2:
        return math.copysign(math.sqrt(flown_s2), along_s), math.sqrt(speed2)
    return math.nan, 0.0


@inner
def is_established(track: Track) -> bool:
    """Whether the track says well enough where its aircraft is heading to test a jump from it."""
    speed = motion.velocity(track.motion)
    return track.corroborated >= 4 and dot(speed, speed) < FASTEST_M_S * FASTEST_M_S


@inner
def is_confirmed(track: Track) -> bool:
    """A pair with one false frame decodes to a wrong zone, which only one parity then follows."""
    return track.parities == _BOTH


@inner
def track_of(tracks: Rows[Track], message: Message) -> int:
    """The message's track, unless that has since been replaced."""
    if message.track != NONE and tracks[message.track].generation == message.generation:
        return int(message.track)
    return NONE


@inner
def _continued(tracks: Rows[Track], message: Message) -> tuple[int, float, float, Point, float]:
    """The track, the position on it, and its miss as a share of the most that is no jump."""
    time = message.claim.time
    best, least = (NONE, math.nan, math.nan, (math.nan, math.nan, math.nan), math.inf), math.inf
    for which in range(2):
        track = tracks[which]
        if _is_live(track, time):
            lat, lon, point = decode_on(track, message.body)
            miss_m = motion.miss_m(track.motion, point, time)
            reach_m = motion.reach_m(track.motion, time, message.spread_s)
            # The surer track wins, or an abandoned one's widening reach would steal messages.
            cost = miss_m + reach_m + 1e6 * (track.messages > 2 and not is_confirmed(track))
            if miss_m < reach_m and cost < least and not _has_changed_zone(track, message):
                best, least = (which, lat, lon, point, miss_m / reach_m), cost
    return best


@inner
def _keep_stray(aircraft: Aircraft, tracks: Rows[Track], message: Message) -> None:
    """For a partner. One receiver's frame does not displace a recent one that two heard."""
    odd, time = cpr.is_odd(message.body), message.claim.time
    held = aircraft.loose_body[odd] and time - aircraft.loose_time[odd] < _HELD_S
    if message.corroborated:
        _note_stray(tracks[0], message)
        _note_stray(tracks[1], message)
    elif held and aircraft.loose_corroborated[odd]:
        return
    aircraft.loose_corroborated[odd] = message.corroborated
    aircraft.loose_clock[odd] = message.stamp.clock
    aircraft.loose_body[odd], aircraft.loose_time[odd] = message.body, time


@inner
def _note_stray(track: Track, message: Message) -> None:
    """A backlog's frames can pair with live ones too, but come quickly and in both parities."""
    time = message.claim.time
    if cpr.is_odd(message.body) != cpr.is_odd(track.stray_body):
        if _has_changed_zone(track, message):
            return
        track.strays = 0
    paced = not track.strays or time - track.stray_time > LEAST_INTERVAL_S
    track.stray_body, track.stray_time = message.body, time
    track.strays = min(track.strays + paced, _TEARING_STRAYS)


@inner
def _has_changed_zone(track: Track, message: Message) -> bool:
    return track.strays >= _TEARING_STRAYS and _pairs_elsewhere(track, message)


@inner
def _pairs_elsewhere(track: Track, message: Message) -> bool:
    if not track.strays or cpr.is_odd(message.body) == cpr.is_odd(track.stray_body):
        return False
    lat, lon, _ = pairs.decode(
        message, track.stray_body, abs(message.claim.time - track.stray_time)
    )
    here = float(track.x), float(track.y), float(track.z)
    return not math.isnan(lat) and distance_m(to_point(lat, lon, 0.0), here) > pairs.HALF_ZONE_M


@inner
def _is_hurried(track: Track, message: Message) -> bool:
    """Note the pace. Feeds that flush in batches bunch a few messages, but never a run of them."""
    time, slack_s = message.claim.time, min(2.0 * message.spread_s, LONGEST_BATCH_S)
    hurried: bool = time + slack_s - track.paced < LEAST_INTERVAL_S
    track.paced = min(max(track.paced + 2.0 * LEAST_INTERVAL_S, time - slack_s), time + slack_s)
    return hurried


@inner
def _decode_stray(
    aircraft: Aircraft,
    tracks: Rows[Track],
    messages: Rows[Message],
    open_: Array,
    message: Message,
    sites: Array,
) -> tuple[float, float, bool]:
    """Pair with the nearest stray in time: the last one judged, or one that is still waiting.

    Of those within one interval, the nearest in place is taken. The others may be from another
    aircraft with this address, and would decode to a zone where neither is.
    """
    other = 1 - cpr.is_odd(message.body)
    apart_s = pairs.seconds_apart(message, aircraft.loose_time[other], aircraft.loose_clock[other])
    apart_s = apart_s if aircraft.loose_body[other] else math.inf
    lat, lon, apart_m = pairs.decode(message, aircraft.loose_body[other], apart_s)
    parted = apart_s > _INTERVAL_S and aircraft.last_time > aircraft.loose_time[other]
    if parted and not math.isnan(lat) and pairs.is_far(message, lat, lon, sites):
        lat, lon, apart_m = math.nan, math.nan, math.inf  # they may be of two jumps
    corroborated = aircraft.loose_corroborated[other] != 0
    for index in open_[::-1]:
        waiting = messages[index]
        away_s = pairs.seconds_apart(message, waiting.claim.time, waiting.stamp.clock)
        timely = away_s < min(max(apart_s, _INTERVAL_S), pairs.LONGEST_S)
        useful = timely and not waiting.placed and cpr.is_odd(waiting.body) == other
        if useful and _continued(tracks, waiting)[0] == NONE:
            pair = pairs.decode(message, waiting.body, away_s)
            if apart_s >= _INTERVAL_S or pair[2] < apart_m:
                (lat, lon, apart_m), apart_s, corroborated = pair, away_s, waiting.corroborated
    return lat, lon, corroborated


@inner
def _restart(
    aircraft: Aircraft,
    tracks: Rows[Track],
    which: int,
    point: Point,
    time: float,
    blank_track: Rows[Track],
) -> None:
    tracks[which] = blank_track[0]
    aircraft.generations += 1
    tracks[which].generation, tracks[which].began = aircraft.generations, time
    tracks[which].paced = time
    motion.start(tracks[which].motion, point, time)


@inner
def _is_live(track: Track, time: float) -> bool:
    return bool(track.generation and time - track.motion.time < _FORGOTTEN_S)


@inner
def _worth(aircraft: Aircraft, track: Track, time: float) -> float:
    """Seconds of credit. A lone receiver's inventions cannot push out a corroborated track."""
    besieged = track.generation == aircraft.main_generation and time - aircraft.doubted_at < GAP_S
    credit = 1e3 if besieged and track.corroborated else float(track.corroborated)
    return credit - min(time - track.motion.time, 1e3)


@inner
def _keeps_its_spell(aircraft: Aircraft, track: Track, time: float) -> bool:
    """Three aircraft on one address take turns on its tracks, each for long enough to be tallied.

    Otherwise two of them would push each other out at every pair, and neither be judged.
    """
    heard = is_confirmed(track) and time - track.motion.time < _MISSED_S
    crowded = time < aircraft.sharing.until
    return crowded and heard and time - track.began < _SPELL_S


@inner
def _height_m(body: int, otherwise_m: float) -> float:
    alt_m = cpr.altitude_m(body)
    return otherwise_m if math.isnan(alt_m) else alt_m

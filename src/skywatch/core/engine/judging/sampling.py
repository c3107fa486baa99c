"""Picks the messages that learning sees, by a hash of their bytes, so that a replay agrees."""

import math

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.judging import standing
from skywatch.core.engine.judging.context import Output, Tick
from skywatch.core.engine.judging.records import Sky, Track
from skywatch.core.engine.judging.timing import height
from skywatch.core.engine.judging.timing.honest import is_barometric
from skywatch.core.engine.judging.timing.truth import radius_at
from skywatch.core.engine.samples import (
    DOUBTED,
    FOR_LATE,
    FOR_ZONES,
    HEIGHTLESS,
    JUMPED,
    SLOW_S,
    SUSPECT,
    VERIFIED,
    Sample,
    SampledCopy,
)
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.position import motion
from skywatch.core.engine.sequencing.records import Message, is_convicted
from skywatch.core.engine.sequencing.warming import warm_feeds
from skywatch.core.intake.records import HEARSAY

_LEAST_COPIES = 6
_SETTLED_EVERY = 5
_LONE_EVERY = 3  # a message with one witness teaches only about that witness
_VERIFIED_KM = 3.0
_JUMP_LASTED, _JUMP_S = 4, 60.0  # more messages than a one-second glitch has


@inner
def send_prompt(sky: Sky, slot: int, message: Message, which: int, tick: Tick, out: Output) -> None:
    """Offer a message. Of a track in trouble every second one is taken, to keep zones current."""
    track, counts = sky.tracks[slot, which], out.counts[0]
    if not tick.teaches or (not message.corroborated and message.seq % _LONE_EVERY):
        return
    warned = sky.aircraft[slot].incident.began != 0
    troubled = message.corroborated and not track.clean_since and (warned or track.jumped)
    drawn = message.share > _draw(message)
    if drawn or (troubled and message.seq % 2 == 0):
        sample = out.prompt[counts.prompt]
        sample.first = counts.prompt_copies
        _fill(sample, out.prompt_copies, sky, slot, message, which, tick.feeds)
        sample.standing += FOR_ZONES * (not drawn)
        counts.prompt, counts.prompt_copies = counts.prompt + 1, sample.first + sample.count


@inner
def send_settled(
    sky: Sky, slot: int, message: Message, which: int, tick: Tick, out: Output
) -> None:
    """Offer a message whose late copies are in."""
    counts = out.counts[0]
    if not (tick.teaches and message.corroborated and message.share > _draw(message)):
        return
    fair = message.seq % _SETTLED_EVERY == 0
    if fair or _is_wanted_late(message, sky.copies, tick.feeds):
        sample = out.settled[counts.settled]
        sample.first = counts.settled_copies
        _fill(sample, out.settled_copies, sky, slot, message, which, tick.feeds)
        sample.standing += FOR_LATE * (not fair)
        counts.settled, counts.settled_copies = counts.settled + 1, sample.first + sample.count


@inner
def _is_wanted_late(message: Message, copies: Rows[Copy], feeds: Rows[Feed]) -> bool:
    for copy in copies[message.copies + message.count_judged : message.copies + message.count]:
        slow = copy.receiver < len(feeds) and feeds[copy.receiver].delay_s > SLOW_S
        if slow and feeds[copy.receiver].share > _draw(message):
            return True
    return False


@inner
def send_tally(message: Message, track: Track, out: Output) -> None:
    counts, time = out.counts[0], message.claim.time
    out.tallies[counts.tallies] = track.fingerprint.tally
    tally = out.tallies[counts.tallies]
    counts.tallies += 1
    tally.aircraft, tally.doubted = message.head & 0xFFFFFF, standing.is_doubted(track, time)
    tally.resolution_km = standing.resolution_km(track, time)


@inner
def _draw(message: Message) -> float:
    """A number from 0 to 1. A copy is wanted if its receiver's `share` is above it."""
    return float((message.body + message.seq) * 0x2545F4914F6CDD1D >> 40 & 0xFFFF) / 0x10000


@inner
def _fill(
    sample: Sample,
    sampled: Rows[SampledCopy],
    sky: Sky,
    slot: int,
    message: Message,
    which: int,
    feeds: Rows[Feed],
) -> None:
    """Its copies go into `sampled`, from its `first` row on."""
    _describe(sample, message, sky.tracks[slot], which, sky.aircraft[slot].incident.began != 0)
    _add_copies(sample, message, sky.copies, feeds, sampled)


@inner
def _add_copies(
    sample: Sample,
    message: Message,
    copies: Rows[Copy],
    feeds: Rows[Feed],
    sampled: Rows[SampledCopy],
) -> None:
    """Those that are wanted, and enough others to check them against."""
    own, drawn = copies[message.copies : message.copies + message.count], _draw(message)
    spare, count, hearers = _LEAST_COPIES, 0, 0
    warm_feeds(own, feeds)
    for copy in own:
        hearers += not copy.flags & HEARSAY
        spare -= copy.receiver < len(feeds) and feeds[copy.receiver].share > drawn
    for index in range(len(own) - 1, -1, -1):
        copy = own[index]
        if copy.receiver >= len(feeds):
            continue
        wanted = feeds[copy.receiver].share > drawn
        if wanted or (spare > 0 and not copy.flags & HEARSAY):
            spare -= not wanted
            row, late_s = sampled[sample.first + count], copy.heard - message.claim.time
            row.reading_s, row.receiver = copy.reading_s, copy.receiver
            row.late_ms = int(1000.0 * min(max(late_s, -30.0), 30.0))
            row.signal, row.flags, row.connection = copy.signal, copy.flags, copy.connection
            count += 1
    sample.count, sample.hearers = count, hearers


@inner
def _describe(
    sample: Sample, message: Message, tracks: Rows[Track], which: int, warned: bool
) -> None:
    claim, track, old = message.claim, tracks[which], tracks[1 - which]
    time = sample.time = claim.time
    sample.x, sample.y, sample.z = claim.x, claim.y, claim.z
    sample.aircraft = message.head & 0xFFFFFF
    velocity = motion.velocity(track.motion)
    for axis in range(3):
        sample.velocity[axis] = int(min(max(velocity[axis], -3e4), 3e4))
    suspect, unproven = is_convicted(track, time), not track.clean_since
    jumped = track.jumped and unproven and time - track.began < _JUMP_S
    jumped = jumped and track.messages >= _JUMP_LASTED and old.motion.time < track.began
    doubted = suspect or (warned and unproven) or standing.is_doubted(track, time)
    verified = standing.timing_resolution_km(track, time) < _VERIFIED_KM and not doubted
    sample.standing = DOUBTED * doubted + SUSPECT * suspect + JUMPED * jumped + VERIFIED * verified
    heightless = not is_barometric(message.body) or height.is_doubted(track, time)
    sample.standing += HEIGHTLESS * heightless
    truth = track.truth
    place = claim.x + truth.dx, claim.y + truth.dy, claim.z + truth.dz
    radius_m = radius_at(truth, time) if suspect else math.inf
    if jumped and motion.reach_m(old.motion, time, message.spread_s) < radius_m:
        place = motion.predict(old.motion, time)
        radius_m = motion.reach_m(old.motion, time, message.spread_s)
    sample.true_x, sample.true_y, sample.true_z = place
    sample.true_radius_m = radius_m

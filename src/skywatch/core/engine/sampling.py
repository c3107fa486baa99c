"""Picks the messages that learning sees, by a hash of their bytes, so that a replay agrees."""

from skywatch.base.geo import to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine import standing
from skywatch.core.engine.context import Output
from skywatch.core.engine.timing import steady

_LEAST_COPIES = 6
_LOCATED_M = 3000.0


@inner
def draw(message: Record) -> float:
    """A number from 0 to 1. A copy is wanted if its receiver's `share` is above it."""
    return float((message.body + message.seq) * 0x2545F4914F6CDD1D >> 40 & 0xFFFF) / 0x10000


@inner
def send_prompt(
    message: Record,
    track: Record,
    warned: bool,
    heard: Array,
    count: int,
    feeds: Array,
    out: Output,
) -> None:
    """An aircraft with an incident is sent as doubted, and at its true position if it is suspect.

    Otherwise the clocks of a region where every aircraft is spoofed would starve.
    """
    counts, drawn, time = out.counts[0], draw(message), message.claim.time
    suspect = standing.is_convicted(track, time)
    if suspect and steady.radius_at(track.truth, time) > _LOCATED_M:
        return
    spare = _LEAST_COPIES
    for index in range(count):
        spare -= feeds[heard[index].receiver].share > drawn
    first = counts.prompt_copies
    for index in range(count):
        wanted = feeds[heard[index].receiver].share > drawn
        if wanted or spare > 0:
            spare -= not wanted
            out.prompt_copies[counts.prompt_copies] = heard[index]
            counts.prompt_copies += 1
    sample = out.prompt[counts.prompt]
    _describe(sample, message, track, first, counts.prompt_copies - first)
    sample.doubted |= suspect or (warned and not track.clean_since)
    if suspect:
        claim, truth = sample.claim, track.truth
        claim.x, claim.y, claim.z = claim.x + truth.dx, claim.y + truth.dy, claim.z + truth.dz
        claim.lat, claim.lon = to_lat_lon((claim.x, claim.y, claim.z))
    counts.prompt += 1


@inner
def send_settled(message: Record, track: Record, heard: Array, count: int, out: Output) -> None:
    counts = out.counts[0]
    for index in range(count):
        out.settled_copies[counts.settled_copies + index] = heard[index]
    _describe(out.settled[counts.settled], message, track, counts.settled_copies, count)
    counts.settled += 1
    counts.settled_copies += count


@inner
def send_tally(message: Record, track: Record, out: Output) -> None:
    counts, time = out.counts[0], message.claim.time
    out.tallies[counts.tallies] = track.fingerprint.tally
    tally = out.tallies[counts.tallies]
    counts.tallies += 1
    tally.aircraft, tally.doubted = message.head & 0xFFFFFF, standing.is_doubted(track, time)
    tally.resolution_km = standing.resolution_km(track, time)


@inner
def _describe(sample: Record, message: Record, track: Record, first: int, count: int) -> None:
    time, motion = message.claim.time, track.motion
    sample.claim, sample.aircraft = message.claim, message.head & 0xFFFFFF
    sample.first, sample.count = first, count
    sample.velocity[0], sample.velocity[1], sample.velocity[2] = motion.vx, motion.vy, motion.vz
    sample.steady_s = time - track.began
    sample.clean_s = max(time - track.clean_since, 0.0) if track.clean_since else 0.0
    sample.resolution_km = standing.resolution_km(track, time)
    sample.doubted = standing.is_doubted(track, time)

"""How fine a clean verdict must be to count towards clearing an incident.

It must be able to see the incident's offset, as measured. But a spoof can shrink, and the
fingerprint would take that for its end. So only arrival times clear a claim that has not jumped
back to where the aircraft should be, and they must rule out its distance from there.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING

from skywatch.base.geo import Point, minus, moved
from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Row
from skywatch.core.engine.sequencing.position import motion
from skywatch.core.engine.sequencing.position.motion import Motion

if TYPE_CHECKING:  # its records contain those of this folder
    from skywatch.core.engine.judging.records import Incident, Track


class Reckoning(Row):
    """Where the aircraft should be: on from its last believed track, or its claim less jumps."""

    origin: Motion  # of the last track that was believed; its time is 0 if none is known
    dx: Float32  # the sum of the jumps since
    dy: Float32
    dz: Float32
    slack_m: Float32
    ended_m: Float32  # its leap from a convicted track
    aside_m: Float32  # how far it began from both reckonings of the aircraft's place; 0 if unknown
    is_back: bool  # it began on one of them


COARSEST_TIMING_KM = 30.0
"""Beyond this the straight-line fit of arrival times overstates what it can see."""

_WANDER_M_S = 10.0
_LEAST_ASIDE_M, _MOST_SLACK_M = 1000.0, 2000.0
_TIMED_M = 1e3 * COARSEST_TIMING_KM


@inner
def note_jump(track: Track, old: Track, point: Point, time: float, warned: bool) -> None:
    """The track began at this point, after an established one."""
    own = track.reckoning
    own.ended_m = track.leap_m if old.reason else 0.0
    shift, slack_m = minus(point, motion.predict(old.motion, time)), 0.0
    if old.clean_since or not warned:
        own.origin = old.motion
    else:
        before = old.reckoning
        own.origin, slack_m = before.origin, before.slack_m
        shift = moved(shift, (float(before.dx), float(before.dy), float(before.dz)), 1.0)
    own.dx, own.dy, own.dz = shift
    own.slack_m = slack_m + motion.reach_m(old.motion, time, 0.0)
    if warned and own.origin.time:
        wander_m = min(_WANDER_M_S * (time - own.origin.time), _MOST_SLACK_M)
        flown_on_m = motion.miss_m(own.origin, point, time) - wander_m
        unshifted_m = motion.level_m(shift, point) - min(own.slack_m, _MOST_SLACK_M)
        own.aside_m = min(unshifted_m, flown_on_m)
        own.is_back = own.aside_m < _LEAST_ASIDE_M


@inner
def needed_km(track: Track, incident: Incident) -> float:
    """A track that is right to within half of its leap shows the other half to have been false."""
    own = track.reckoning
    offset_km = max(incident.offset_km, 0.5e-3 * own.ended_m)
    unseen_m = math.inf if own.is_back else min(own.aside_m or _TIMED_M, _TIMED_M)
    return min(offset_km, 1e-3 * unseen_m)

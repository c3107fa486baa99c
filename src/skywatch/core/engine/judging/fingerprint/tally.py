"""Who heard a run of one aircraft's messages, how often, how strongly and how late."""

import math
from typing import Annotated, Final

import numpy as np

from skywatch.base.cache import offset_of, prefetch
from skywatch.base.exact import log
from skywatch.base.geo import Point
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Float32, Float64, Int8, Int16, Int32, Row, Rows, UInt32, dtype_of
from skywatch.core.engine.copies import Claim, Copy
from skywatch.core.engine.judging.fingerprint.crowd import MAST, Mast
from skywatch.core.model.radios import RADIO

MOST_HEARERS: Final = 24

LEVEL_DB: Final = np.array([20 * log(max(byte, 1) / 255) / log(10) for byte in range(256)])
"""The Beast signal byte in dBFS. A byte of 0 means that the level is unknown."""
_QUARTER_DB: Final = np.round(4 * LEVEL_DB).astype(np.int16)
_DELAY_AT, _PRIORITY_AT = offset_of(RADIO, "delay_s"), offset_of(MAST, "priority")


class Tally(Row):
    start: Float64  # when the first message was sent
    end: Float64
    x: Float64  # sums over the claims
    y: Float64
    z: Float64
    alt_m: Float64
    aircraft: UInt32
    resolution_km: Float32  # of the track's verdict; infinite unless clean
    weight: Float32  # how far it is independent of the track's last tally, 0 to 1
    margin: Float32  # the track's log-odds of its claim over being 100 km out
    floor: Int32  # only receivers of a higher priority than this were counted
    receiver: Annotated[Rows[Int32], MOST_HEARERS]
    quarter_db: Annotated[Rows[Int16], MOST_HEARERS]  # sums of levels
    late_ms: Annotated[
        Rows[Int16], MOST_HEARERS
    ]  # sums of arrival, less the time sent and the usual delay
    heard: Annotated[Rows[Int8], MOST_HEARERS]
    measured: Annotated[Rows[Int8], MOST_HEARERS]  # copies that had a level
    hearers: Int8
    messages: Int8
    doubted: bool


TALLY = dtype_of(Tally)


@inner
def begin(tally: Tally, time: float) -> None:
    tally.start = time
    tally.x = tally.y = tally.z = tally.alt_m = 0.0
    tally.floor = tally.hearers = tally.messages = 0


@inner
def add(
    tally: Tally, claim: Claim, copies: Rows[Copy], count: int, masts: Rows[Mast], radios: Array
) -> None:
    tally.end = claim.time
    tally.x += claim.x
    tally.y += claim.y
    tally.z += claim.z
    tally.alt_m += claim.alt_m
    tally.messages += 1
    for copy in copies[:count]:
        prefetch(radios[copy.receiver], _DELAY_AT, _DELAY_AT + 1)
        if count > MOST_HEARERS:
            prefetch(masts[copy.receiver], _PRIORITY_AT, _PRIORITY_AT + 1)
    for copy in copies[:count]:
        slot = _slot(tally, copy.receiver, masts)
        if slot >= 0:
            late_s = copy.heard - claim.time - radios[copy.receiver].delay_s
            tally.late_ms[slot] += math.floor(1000 * min(max(late_s, -3.0), 3.0) + 0.5)
            tally.heard[slot] += 1
            if copy.signal:
                tally.quarter_db[slot] += _QUARTER_DB[copy.signal]
                tally.measured[slot] += 1


@inner
def _slot(tally: Tally, receiver: int, masts: Rows[Mast]) -> int:
    """Where this receiver is counted, or -1. A full tally gives up its lowest priority."""
    if tally.floor and masts[receiver].priority <= tally.floor:
        return -1
    for slot in range(tally.hearers):
        if tally.receiver[slot] == receiver:
            return slot
    if tally.hearers < MOST_HEARERS:
        slot = int(tally.hearers)
        tally.hearers += 1
    else:
        slot, tally.floor = -1, masts[receiver].priority
        for other in range(MOST_HEARERS):
            if masts[tally.receiver[other]].priority < tally.floor:
                slot, tally.floor = other, masts[tally.receiver[other]].priority
        if slot < 0:
            return -1
    tally.receiver[slot] = receiver
    tally.quarter_db[slot] = tally.late_ms[slot] = tally.heard[slot] = tally.measured[slot] = 0
    return slot


@inner
def mean_level_db(tally: Tally, slot: int) -> float:
    return tally.quarter_db[slot] / (4 * tally.measured[slot])


@inner
def copies_per_message(tally: Tally) -> float:
    copies = 0
    for slot in range(tally.hearers):
        copies += tally.heard[slot]
    return copies / tally.messages


@inner
def claimed(tally: Tally) -> tuple[Point, float]:
    """The mean of the claims, and its height in kilometres."""
    n = tally.messages
    return (tally.x / n, tally.y / n, tally.z / n), tally.alt_m / n / 1000

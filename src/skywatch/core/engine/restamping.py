"""Mends the times that an ingest node gave while its clock was behind.

A paused virtual machine wakes with its old time. Until it learns better, what it reads seems to
come before it was sent. So the zeros of most receivers in one *sweep*, whose copies share a node
and a stamp, put them later than that node does. The sweep is then dated by those zeros.

Zeros that are late look the same, but put a prompt log's copies in the future. So nothing is moved
past the scorer's clock, nor if near it, and learning still sees what shows a zero to be late. A
young zero often is, and has no say.

The vote takes in every aircraft. So it is held before the engine's tick, and saved with it.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.sequencing.proofs import APART_S
from skywatch.core.intake.clock import clock_seconds, is_time
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, GPS_CLOCK, HEARSAY, RECEPTION, Batch
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.model.radios import is_set_aside, unknown_radios

_DECISIVE: Final = 8  # a lead of so many receivers, so that a sweep's vote costs next to nothing
_RECENT_S: Final = 0.6  # a stamp so near to the latest possible time is believed
_PROMPT_S: Final = 1.2  # a lead of one counts only this near to now, as one counter may have leapt
_KEPT_S: Final = 3.0  # a sweep's second copies are recorded later, and may have no counter
_SWEEP: Final = np.dtype([("ingest", "i8"), ("stamp", "f8"), ("time", "f8")], align=True)
_VOTE: Final = np.dtype([*_SWEEP.descr, ("lead", "i8")], align=True)


class Restamp(NamedTuple):
    """The sweep that this node gave this stamp was at this time."""

    ingest: int
    stamp: float
    time: float
    is_guess: bool = False  # it begets no other, or they would go on while no zero has a say


def warm() -> None:
    copies, radios = np.zeros(1, RECEPTION), unknown_radios(1)
    restamps = early_sweeps([copies], radios, 1.0, [Restamp(0, 0.0, 1.0)])
    restamped(Batch(copies, copies[:0]), radios, restamps)


def early_sweeps(
    receptions: Iterable[Array],
    radios: Array,
    issued: float,
    earlier: Sequence[Restamp],
    is_behind: bool = False,
) -> list[Restamp]:
    """Of a tick, given the last tick's. One with no vote is as far out as those just before it.

    A shard that `is_behind` takes every log as a backlog, a stride at a time.
    """
    found = {each[:2]: each for each in earlier if each.time > issued - _KEPT_S}
    for copies in (receptions := [*receptions]):
        if not (found or _votes(copies, radios, issued)["lead"].any()):
            continue
        # An entry is in the order of its receivers, so if it has several sweeps each voted alone.
        order = np.lexsort([copies["server_time"], copies["connection"] >> 8])
        for ingest, stamp, voted, lead in _votes(copies.take(order), radios, issued).tolist():
            sweep = Restamp(ingest, stamp, voted)
            if voted and lead == 1 and (is_behind or _is_in_backlog(sweep, receptions)):
                voted = 0.0
            own = (it for it in found.values() if it.ingest == ingest and not it.is_guess)
            guesses = (stamp + it.time - it.stamp for it in own if it.stamp <= stamp < it.time)
            if time := voted or min(max(guesses, default=0.0), issued):
                found.setdefault((ingest, stamp), Restamp(ingest, stamp, time, not voted))
    return [*found.values()]


def _votes(copies: Array, radios: Array, issued: float) -> Array:
    sweeps = np.empty(len(copies), _VOTE)
    return sweeps[: _vote(copies, radios, issued + SAME_S, sweeps)]


def _is_in_backlog(sweep: Restamp, receptions: Iterable[Array]) -> bool:
    """Whether its node gave stamps in the time that it is said to have skipped.

    A backlog has sweeps of every age, so any counter's leap would bring some of them to now.
    """
    own = (each["server_time"][each["connection"] >> 8 == sweep.ingest] for each in receptions)
    return any(((at > sweep.stamp + _PROMPT_S) & (at < sweep.time - SAME_S)).any() for at in own)


def restamped(batch: Batch, radios: Array, restamps: Sequence[Restamp]) -> Batch:
    if not restamps:
        return batch
    batch = batch._replace(receptions=batch.receptions.copy(), unplaced=batch.unplaced.copy())
    for copies in (batch.receptions, batch.unplaced):
        _mend(copies, radios, np.array([each[:3] for each in restamps], _SWEEP))
    return batch


@kernel
def _vote(copies: Array, radios: Array, latest: float, sweeps: Array) -> int:
    """Lists those that are early, and with no `time` those that may be. Returns their count."""
    count = first = lead = 0
    for row, copy in enumerate(copies):
        after = copies[min(row + 1, len(copies) - 1)]
        ends = after.server_time != copy.server_time or row + 1 == len(copies)
        ends |= after.connection >> 8 != copy.connection >> 8
        lead = -_DECISIVE if copy.server_time > latest - _RECENT_S else lead
        if abs(lead) < _DECISIVE and (ends or after.receiver != copy.receiver):
            early_s = _early_s(copy, radios, latest)
            excused_s = copy.lag_s
            if early_s > APART_S and 0 <= radios[copy.receiver].connection != copy.connection:
                excused_s += radios[copy.receiver].delay_s  # this path may be the faster
            lead += int(early_s - excused_s > APART_S) - int(early_s <= APART_S)
        if ends and lead >= 0:
            sweep, count = sweeps[count], count + 1
            sweep.ingest, sweep.stamp, sweep.lead = copy.connection >> 8, copy.server_time, lead
            time = _time_of(copies[first : row + 1], radios, latest) if lead else 0.0
            sweep.time = time * (lead > 1 or time > latest - _PROMPT_S)
        if ends:
            first, lead = row + 1, 0
    return count


@inner
def _time_of(sweep: Array, radios: Array, latest: float) -> float:
    time = float(sweep[0].server_time)
    for copy in sweep:
        early_s = _early_s(copy, radios, latest)
        if early_s > APART_S:
            time = max(time, copy.server_time - copy.lag_s + early_s)
    return time


@kernel
def _mend(copies: Array, radios: Array, sweeps: Array) -> None:
    """A counter with no zero keeps its lag, since a later time is a safe one."""
    for copy in copies:
        for sweep in sweeps:
            if sweep.stamp == copy.server_time and sweep.ingest == copy.connection >> 8:
                early_s = _early_s(copy, radios, sweep.time + SAME_S)
                if copy.flags & CLOCKED and not math.isnan(early_s):
                    moved_s = sweep.time - sweep.stamp - early_s * (early_s > APART_S)
                    copy.lag_s = max(copy.lag_s + moved_s, 0.0)
                    copy.flags = copy.flags & (0xFF - BACKLOG) | BACKLOG * (copy.lag_s > LIVE_S)
                copy.server_time = sweep.time
                break


@inner
def _early_s(copy: Record, radios: Array, latest: float) -> float:
    """How much later than its node its zero has it, if that can be. NaN if no zero tells.

    Intake takes counters that leap far ahead of its clock for a spool's, and names no format.
    """
    if copy.receiver >= len(radios) or copy.flags & HEARSAY or not is_time(copy.clock):
        return math.nan
    radio, heard = radios[copy.receiver], copy.server_time - copy.lag_s
    holds = radio.zero_since <= copy.server_time < radio.zero_ends
    if not holds or radio.young or is_set_aside(radio):
        return math.nan
    for flags in (CLOCKED, CLOCKED | GPS_CLOCK):
        by_zero = radio.zero + clock_seconds(copy.clock, flags) + radio.delay_s
        if heard < by_zero <= latest:
            return float(by_zero - heard)
    return 0.0

"""How late each feed delivers, by comparing copies of the same message.

A delay is of one path. Copies that come by another are on *trial*, and that path takes over once
several have come in a row.

Such comparisons miss a delay that all feeds gain at once. Zeros show it, and date coupled
counters' copies by it. So the two must have one level, or one sending would have two times.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.samples import FASTEST_S, SLOW_S
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, HEARSAY
from skywatch.core.model import paths

_TRIAL: Final = np.dtype(
    [("floor", "f8"), ("connection", "i8"), ("copies", "i8"), ("error_s", "f8")], align=True
)
DELAY: Final = np.dtype(
    [(name, "f8") for name in ("delay_s", "spread_s", "copies", "rounds")]
    + [(name, "f8") for name in ("new_copies", "new_error_s", "new_size_s")]
    + [("floor", "f8"), ("connection", "i8"), ("trial", _TRIAL), ("redated", "?")],
    align=True,
)

_ZEROED_SPREAD_S: Final = 0.05
_QUEUED_SPREAD_S: Final = 0.08
_FAR_S: Final = 0.25
_ENOUGH_COPIES: Final = 6
_TRIAL_COPIES: Final = 4
_TRIAL_SPREAD_S: Final = 0.6
_UNUSABLE: Final = BACKLOG | HEARSAY


def start(radios: Array) -> Array:
    """A delay from before a restart is a first guess only."""
    delays = np.zeros(len(radios), DELAY)
    known = np.isfinite(radios["delay_spread_s"])
    for name in ("delay_s", "floor", "connection"):
        delays[name] = radios[name]
    delays["delay_s"][radios["behind_s"] > 0.0] = 0.0  # that is `behind`'s, and lapses with it
    queued = radios["queued"] != 0
    delays["floor"][queued], delays["connection"][queued] = np.nan, paths.ANY_CONNECTION
    delays["spread_s"] = np.where(known, radios["delay_spread_s"], 1.0)
    delays["copies"], delays["rounds"] = _ENOUGH_COPIES * known, 2 * known
    return delays


def end_round(delays: Array, radios: Array, zeroed: Array, lateness: Array) -> None:
    """Learn from the copies compared since the last round, and write the result to `radios`.

    The PATHs of `zeroed` counters overrule it, and so does the LATENESS of other feeds.
    """
    _step(delays)
    delays["redated"] = (radios["queued"] != 0) | (radios["behind_s"] > 0.0)
    known = (delays["copies"] >= _ENOUGH_COPIES) & (delays["rounds"] >= 2)
    known |= np.isfinite(radios["delay_spread_s"])
    late_s = _level(delays, known, radios, zeroed) if known.any() else 0.0
    _correct(delays, known, radios, zeroed, late_s)
    _follow_zeros(delays, lateness, late_s)
    radios["delay_s"] = np.maximum(delays["delay_s"], 0.0) * known
    radios["delay_spread_s"] = np.where(known, delays["spread_s"], np.inf)
    radios["floor"] = np.where(known, delays["floor"], np.nan)
    radios["connection"] = np.where(known, delays["connection"], paths.ANY_CONNECTION)


def _level(delays: Array, known: Array, radios: Array, zeroed: Array) -> float:
    """Shift all delays until the fastest have next to none, unless zeros show that they do.

    Returns how late the zeros are. They are, if feeds with no counter are faster than all with one.
    """
    learned, rows = delays["delay_s"][known], zeroed["receiver"]
    fastest_s = np.partition(learned, len(learned) // 20)[len(learned) // 20]
    shift_s = FASTEST_S - max(fastest_s, -LIVE_S)
    same = known[rows] & (np.abs(zeroed["floor"] - delays["floor"][rows]) < paths.SAME_FLOOR_S)
    shown_s = zeroed["floor"] - radios["zero"][rows]
    lacking_s = (shown_s - delays["delay_s"][rows] - shift_s)[same & (shown_s < LIVE_S)]
    short_s = float(np.median(lacking_s)) if len(lacking_s) else 0.0
    short_s *= abs(short_s) > paths.SAME_FLOOR_S
    delays["delay_s"][known] += shift_s + max(short_s, 0.0)
    return max(-short_s, 0.0)


@kernel
def _follow_zeros(delays: Array, lateness: Array, late_s: float) -> None:
    """Overrule the delay of a feed with no counter, if all its copies that zeros date belie it."""
    for row, feed in enumerate(delays):
        shown = lateness[row]
        delay_s = min(max(feed.delay_s, shown.lowest_s + late_s), shown.highest_s + late_s)
        belied = abs(delay_s - feed.delay_s) > _FAR_S and -paths.SAME_FLOOR_S < delay_s < LIVE_S
        if belied and math.isnan(feed.floor):
            feed.delay_s, feed.connection = max(delay_s, FASTEST_S), shown.connection


@kernel
def _correct(delays: Array, known: Array, radios: Array, zeroed: Array, late_s: float) -> None:
    for path in zeroed:
        feed, delay_s = delays[path.receiver], path.floor - radios[path.receiver].zero + late_s
        if known[path.receiver]:
            detour_s = paths.detour_s(feed, path.connection, path.floor)
            right = abs(feed.delay_s + detour_s - delay_s) < paths.SAME_FLOOR_S
        else:
            right = delay_s < SLOW_S
        if not right and -paths.SAME_FLOOR_S < delay_s < LIVE_S:
            feed.floor, feed.connection = path.floor, path.connection
            feed.delay_s = max(delay_s, FASTEST_S)  # less would raise all the others each round
            feed.spread_s = feed.spread_s if known[path.receiver] else _ZEROED_SPREAD_S
            known[path.receiver] = True


def leave_to_zeros(radios: Array, proven: Array) -> None:
    """A queued feed's zero takes in its delay, on any path. But its counter may step unseen.

    So its path is that of the last copy that was `proven` by a coupling.
    """
    rows = np.flatnonzero(radios["queued"])
    radios["delay_s"][rows], radios["delay_spread_s"][rows] = 0.0, _QUEUED_SPREAD_S
    copies = proven[rows]
    floors = copies["seen"] - copies["lag_s"] - copies["reading_s"]
    radios["floor"][rows] = np.where(copies["held"], floors, np.nan)
    radios["connection"][rows] = copies["connection"]


@kernel
def compare(delays: Array, messages: Array, copies: Array) -> None:
    """Sum each copy's lateness against the others', which count by their steadiness."""
    for message in messages:
        own = copies[message.first : message.first + message.count]
        total = weighted_s = 0.0
        for copy in own:
            feed = delays[copy.receiver]
            late_s, weight = _lateness(copy, feed, message.time)
            total += weight
            weighted_s += weight * late_s
        for copy in own:
            feed = delays[copy.receiver]
            late_s, weight = _lateness(copy, feed, message.time)
            others = 1 - weight / total
            if weight and others > 0.01:
                _learn(feed, copy, message.time, late_s - weighted_s / total, others)


@inner
def _floor(copy: Record, time: float) -> float:
    return float(time + 1e-3 * copy.late_ms - copy.reading_s)


@inner
def _lateness(copy: Record, feed: Record, time: float) -> tuple[float, float]:
    """How much later than expected it came, and how much that counts."""
    if copy.flags & _UNUSABLE or feed.redated:  # that would only hand the others' errors back
        return 0.0, 0.0
    late_s = 1e-3 * copy.late_ms - feed.delay_s
    detour_s = paths.detour_s(feed, copy.connection, _floor(copy, time))
    if math.isnan(detour_s):
        return late_s, 1 / max(feed.spread_s, _TRIAL_SPREAD_S) ** 2
    return late_s - detour_s, 1 / (feed.spread_s**2 + detour_s**2 + 0.001)


@inner
def _learn(feed: Record, copy: Record, time: float, error_s: float, others: float) -> None:
    floor, trial = _floor(copy, time), feed.trial
    detour_s = paths.detour_s(feed, copy.connection, floor)
    limit_s = 3 * feed.spread_s + 0.05  # a stall must not move the estimate far
    if abs(detour_s) < paths.SAME_FLOOR_S:
        clipped_s = min(max(error_s, -limit_s), limit_s)
        feed.new_copies += 1
        feed.new_error_s += clipped_s
        feed.new_size_s += abs(clipped_s) / np.sqrt(others)
    if detour_s == 0.0:
        feed.connection, trial.copies = copy.connection, 0
        feed.floor = feed.floor if math.isnan(floor) else floor
        return
    if not trial.copies or paths.detour_s(trial, copy.connection, floor) != 0.0:
        trial.floor, trial.connection, trial.copies, trial.error_s = floor, copy.connection, 0, 0.0
    trial.copies += 1
    trial.error_s += (error_s - trial.error_s) / trial.copies
    if trial.copies == _TRIAL_COPIES:
        feed.floor, feed.connection, trial.copies = floor, copy.connection, 0
        feed.delay_s += 0.0 if math.isnan(detour_s) else detour_s
        if abs(trial.error_s) > limit_s / 2:  # all that was learned is of no more use
            feed.delay_s += trial.error_s
            feed.spread_s = max(feed.spread_s, abs(trial.error_s) / 2)
            feed.copies, feed.rounds = _TRIAL_COPIES, 2


@kernel
def _step(delays: Array) -> None:
    for feed in delays:
        if feed.new_copies:
            kept = min((feed.rounds / (feed.rounds + 2)) ** 2, 0.9)
            feed.copies = feed.copies * kept + feed.new_copies
            feed.rounds += 1
            feed.delay_s += feed.new_error_s / feed.copies
            size_s = 1.25 * feed.new_size_s  # the mean size of an error, as one sigma
            feed.spread_s += (size_s - feed.new_copies * feed.spread_s) / (feed.copies + 1)
            feed.new_copies = feed.new_error_s = feed.new_size_s = 0.0

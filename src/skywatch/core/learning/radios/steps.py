"""Notices a change of gain: every aircraft gets louder or quieter at one receiver, at once.

Each copy is compared with the same aircraft's recent level at the same receiver, from the same of
its two antennas. Claimed positions play no part, so no spoofing can look like a step.
The same comparison shows levels that are invented, since they owe nothing to the aircraft.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.cache import LINE, offset_of, prefetch
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.judging.fingerprint.tally import LEVEL_DB
from skywatch.core.intake.records import HEARSAY
from skywatch.core.learning.ahead import soon_after

_LINKS: Final = 61
"""Aircraft followed at each receiver. One whose address falls in a taken slot is passed over."""
_LINK_LIFE_S: Final = 12.0
_MESSAGE_EVERY_S: Final = 0.5
_STEP_DB: Final = 4.0
"""The size of step that the running sums look for. They find smaller ones more slowly."""
_SURE: Final = 6.0
_MOST_FROM_A_COPY: Final = 3.0
_FEWEST_AIRCRAFT: Final = 3
_MEASURE_ROUNDS: Final = 6
_MEMORY, _ENOUGH = 300.0, 60.0  # copies
_IDLE, _STILL_IDLE = 0.85, 0.75  # of `within_db` to `between_db`

_LINK: Final = np.dtype(
    [
        ("seen", "f8"),
        ("aircraft", "u4"),
        ("usual_db", "f4", 2),  # the last copy's antenna first
        ("variance_db2", "f4"),
        ("copies", "i2"),
        ("last_db", "i2"),  # in hundredths
    ],
    align=True,
)

STEP: Final = np.dtype(
    [
        ("links", _LINK, _LINKS),
        ("case", "f8", 2),  # log-likelihood ratios of a rise and of a fall
        ("backing", "i8", 2),  # a bit for each link behind them
        ("caution", "f8"),  # added to `_SURE` by recent false alarms
        ("change_db", "f8"),  # the sum of changes while measuring
        ("changes", "f8"),
        ("within_db", "f4"),  # the running change of level from an aircraft's last copy
        ("between_db", "f4"),  # and from the receiver's last, of another aircraft
        ("last_db", "f4"),
        ("last_slot", "i4"),
        ("compared", "f4"),
        ("slow", "?"),  # its feed is read from the settled samples, and not from the prompt ones
        ("idle", "?"),  # its levels say nothing of the aircraft
        ("measuring", "i4"),  # rounds left until a step has been measured
        ("step_db", "f8"),  # set in the round in which it has been, else NaN
    ],
    align=True,
)
_CASE_AT: Final = offset_of(STEP, "case")


@kernel
def note(steps: Array, messages: Array, copies: Array, settled: bool) -> None:
    for row, message in enumerate(messages):
        coming = soon_after(messages, row)
        for copy in copies[coming.first : coming.first + coming.count]:
            prefetch(steps[copy.receiver].links[coming.aircraft % _LINKS], 0, 1)
            prefetch(steps[copy.receiver], _CASE_AT, _CASE_AT + 2 * LINE)
        slot, time = message.aircraft % _LINKS, message.time
        for copy in copies[message.first : message.first + message.count]:
            radio = steps[copy.receiver]
            if radio.slow != settled:
                continue
            link = radio.links[slot]
            if time - link.seen > _LINK_LIFE_S:
                link.aircraft, link.copies = message.aircraft, 0
            if link.aircraft == message.aircraft and copy.signal and not copy.flags & HEARSAY:
                _compare(radio, slot, LEVEL_DB[copy.signal], time)


@inner
def _compare(radio: Record, slot: int, level_db: float, time: float) -> None:
    link = radio.links[slot]
    usual = link.usual_db
    if not link.copies:
        usual[0] = usual[1] = level_db
        link.variance_db2 = 16.0
    if math.floor((time - link.seen) / _MESSAGE_EVERY_S + 0.5) % 2:
        usual[0], usual[1] = usual[1], usual[0]
    elif link.copies and slot != radio.last_slot:
        _note_changes(radio, level_db - link.last_db / 100.0, level_db - radio.last_db)
    link.last_db, radio.last_db, radio.last_slot = round(100.0 * level_db), level_db, slot
    link.seen, link.copies = time, min(link.copies + 1, 4)
    change_db = level_db - usual[0]
    if radio.measuring:
        radio.change_db += change_db * (link.copies > 3)
        radio.changes += link.copies > 3
        return
    if link.copies > 3:
        _accuse(radio, slot, change_db, link.variance_db2 + 2.0)
    usual[0] += 0.35 * change_db
    usual[1] += 0.1 * change_db
    link.variance_db2 += (min(change_db * change_db, 100.0) - link.variance_db2) / 8


@inner
def _note_changes(radio: Record, within_db: float, between_db: float) -> None:
    radio.compared = min(radio.compared + 1.0, _MEMORY)
    radio.within_db += (abs(within_db) - radio.within_db) / radio.compared
    radio.between_db += (abs(between_db) - radio.between_db) / radio.compared


@inner
def _accuse(radio: Record, slot: int, change_db: float, variance_db2: float) -> None:
    for side in range(2):
        ratio = ((1 - 2 * side) * change_db - _STEP_DB / 2) * _STEP_DB / variance_db2
        radio.case[side] += min(max(ratio, -_MOST_FROM_A_COPY), _MOST_FROM_A_COPY)
        radio.backing[side] |= (ratio > 0) << slot
        if radio.case[side] <= 0:
            radio.case[side] = radio.backing[side] = 0
        sure = radio.case[side] > _SURE + radio.caution
        if sure and _bits(radio.backing[side]) >= _FEWEST_AIRCRAFT:
            radio.measuring = _MEASURE_ROUNDS
            radio.case[side] = radio.backing[side] = 0


@inner
def _bits(mask: int) -> int:
    count = 0
    while mask:
        mask, count = mask & (mask - 1), count + 1
    return count


@kernel
def end_round(steps: Array) -> None:
    """Only a step's last rounds are measured, since autogain often flips back within a second."""
    for radio in steps:
        radio.step_db = math.nan
        bar_db = (_STILL_IDLE if radio.idle else _IDLE) * radio.between_db
        radio.idle = radio.compared > _ENOUGH and radio.within_db > max(bar_db, 1.0)
        if radio.measuring == 1:
            radio.step_db = radio.change_db / max(radio.changes, 1.0)
            radio.caution += abs(radio.step_db) < _STEP_DB / 2
            for slot in range(_LINKS):
                radio.links[slot].usual_db[0] += radio.step_db
                radio.links[slot].usual_db[1] += radio.step_db
        radio.caution *= 0.999
        radio.measuring = max(radio.measuring - 1, 0)
        if radio.measuring > 2:
            radio.change_db = radio.changes = 0.0

"""Notices a change of gain: every aircraft gets louder or quieter at one receiver, at once.

Each copy is compared with the same aircraft's recent level at the same receiver. Claimed positions
play no part, so no spoofing can look like a step.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.engine.fingerprint.tally import LEVEL_DB

_LINKS: Final = 61
"""Aircraft followed at each receiver. One whose address falls in a taken slot is passed over."""
_LINK_LIFE_S: Final = 12.0
_SMALLEST_DB: Final = 2.0
_SIGMAS: Final = 5.0
_MEASURE_ROUNDS: Final = 5

STEP: Final = np.dtype(
    [
        ("aircraft", "u4", _LINKS),
        ("seen", "f8", _LINKS),
        ("usual_db", "f4", _LINKS),
        ("rounds", "f4", _LINKS),  # behind `usual_db`
        ("new_db", "f4", _LINKS),  # the sum over this round
        ("new_copies", "f4", _LINKS),
        ("change_db", "f8"),  # the recent sum of links' changes
        ("changes", "f8"),
        ("variance_db2", "f8"),  # of one link's change; 0 until it is learned
        ("measuring", "i4"),  # rounds left until a step has been measured
        ("step_db", "f8"),  # set in the round in which it has been, else NaN
    ],
    align=True,
)


@kernel
def note(steps: Array, messages: Array, copies: Array) -> None:
    for message in messages:
        link = message.aircraft % _LINKS
        for copy in copies[message.first : message.first + message.count]:
            radio = steps[copy.receiver]
            if message.claim.time - radio.seen[link] > _LINK_LIFE_S:
                radio.aircraft[link], radio.rounds[link] = message.aircraft, 0
            if radio.aircraft[link] == message.aircraft and copy.signal:
                radio.seen[link] = message.claim.time
                radio.new_db[link] += LEVEL_DB[copy.signal]
                radio.new_copies[link] += 1


@kernel
def end_round(steps: Array) -> None:
    for radio in steps:
        radio.step_db = math.nan
        change_db, changes = _changes(radio)
        if radio.measuring:
            _measure(radio, change_db, changes)
        else:
            _watch(radio, change_db, changes)
        for link in range(_LINKS):
            if radio.new_copies[link] and not radio.measuring:
                radio.rounds[link] = min(radio.rounds[link] + 1, 6)
                level_db = radio.new_db[link] / radio.new_copies[link]
                radio.usual_db[link] += (level_db - radio.usual_db[link]) / radio.rounds[link]
            radio.new_db[link] = radio.new_copies[link] = 0


@inner
def _changes(radio: Record) -> tuple[float, float]:
    """This round's sum and number of changes. One banking aircraft cannot add much."""
    variance_db2 = radio.variance_db2 or 25.0
    limit_db = 40.0 if radio.measuring else 3 * math.sqrt(variance_db2)
    total_db = count = 0.0
    for link in range(_LINKS):
        if radio.new_copies[link] and radio.rounds[link] >= 2:
            change_db = radio.new_db[link] / radio.new_copies[link] - radio.usual_db[link]
            change_db = min(max(change_db, -limit_db), limit_db)
            total_db += change_db
            count += 1
            if not radio.measuring:
                variance_db2 += (change_db * change_db - variance_db2) / 150
    radio.variance_db2 = max(variance_db2, 0.5)
    return total_db, count


@inner
def _watch(radio: Record, change_db: float, changes: float) -> None:
    radio.change_db = radio.change_db / 2 + change_db
    radio.changes = radio.changes / 2 + changes
    for total_db, count in ((change_db, changes), (radio.change_db, radio.changes)):
        beyond_chance = total_db * total_db > _SIGMAS * _SIGMAS * radio.variance_db2 * count
        if count >= 4 and beyond_chance and abs(total_db) > _SMALLEST_DB * count:
            radio.measuring = _MEASURE_ROUNDS
            radio.change_db = radio.changes = 0.0


@inner
def _measure(radio: Record, change_db: float, changes: float) -> None:
    """The first rounds are left out, since autogain often flips back within a second."""
    radio.measuring -= 1
    if radio.measuring < _MEASURE_ROUNDS - 2:
        radio.change_db += change_db
        radio.changes += changes
    if not radio.measuring:
        radio.step_db = radio.change_db / max(radio.changes, 1.0)
        radio.change_db = radio.changes = 0.0
        for link in range(_LINKS):
            radio.usual_db[link] += radio.step_db

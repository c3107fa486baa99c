"""Finds an aircraft's open messages by their bytes, at a cost that does not grow with their number.

Nearly always they are few, and their list is searched. A backlog or a flood gets a hash table, for
as long as its copies are being grouped. A repeat is filed there under its second too.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Work
from skywatch.core.engine.sequencing.records import FEW_OPEN, NONE, Aircraft, Message, bit_of
from skywatch.core.intake.frames import hash_of

_MOST_ALIKE: Final = 16  # in one second. A transponder sends two or three.


@inner
def second_of(time: float) -> int:
    """For `Message.filed`, so it is never 0."""
    return int(time) & 0x7FFF | 0x8000


@inner
def first_with_bytes(
    aircraft: Aircraft, messages: Rows[Message], reception: Record, work: Work
) -> int:
    """Or NONE. It may leave out repeats."""
    body = int(np.int64(reception.body))
    if aircraft.open > FEW_OPEN:
        return int(work.open[0]) if _look_up(aircraft, messages, reception, 0, 0, work) else NONE
    index = aircraft.newest if aircraft.open_bits & bit_of(body) else NONE
    while index != NONE and not _has_bytes(messages[index], reception):
        index = messages[index].older
    return int(index)


@inner
def all_with_bytes(
    aircraft: Aircraft, messages: Rows[Message], reception: Record, time: float, work: Work
) -> int:
    """Put them in `work.open`, and return their count. It may leave out those far from `time`."""
    count, index = 0, aircraft.newest
    if aircraft.open > FEW_OPEN:
        for filed in (second_of(time + 1.0), second_of(time), second_of(time - 1.0), 0):
            count = _look_up(aircraft, messages, reception, filed, count, work)
        return count
    while index != NONE:
        work.open[count] = index
        count, index = count + _has_bytes(messages[index], reception), messages[index].older
    return count


@inner
def _has_bytes(message: Message, reception: Record) -> bool:
    return bool(message.body == np.int64(reception.body) and message.head == reception.head)


@inner
def _look_up(
    aircraft: Aircraft,
    messages: Rows[Message],
    reception: Record,
    filed: int,
    count: int,
    work: Work,
) -> int:
    """Add those with its bytes that are so filed to `work.open`, the newest first."""
    _bring_up_to_date(aircraft, messages, reception.head & 0xFFFFFF, work)
    index, most = work.buckets[_bucket(reception.body, filed, work)], count + _MOST_ALIKE
    while index != NONE and count < most:
        if messages[index].filed == filed and _has_bytes(messages[index], reception):
            work.open[count], count = index, count + 1
        index = work.links[index]
    return count


@inner
def _bring_up_to_date(
    aircraft: Aircraft, messages: Rows[Message], address: int, work: Work
) -> None:
    table = work.filing[0]
    if table.address != address or aircraft.open > table.size:
        table.address, table.newest = address, NONE
        table.size = min(2 * aircraft.open, len(work.buckets))
        work.buckets[: table.size] = NONE
    count, index = 0, aircraft.newest
    while index != table.newest:
        work.line[count], count, index = index, count + 1, messages[index].older
    for index in work.line[:count][::-1]:
        bucket = _bucket(messages[index].body, messages[index].filed, work)
        work.links[index], work.buckets[bucket] = work.buckets[bucket], index
    table.newest = aircraft.newest


@inner
def _bucket(body: int, filed: int, work: Work) -> int:
    hashed = hash_of(int(np.int64(filed)), int(np.int64(body))) >> 32 & 0x7FFF_FFFF
    return hashed * work.filing[0].size >> 31

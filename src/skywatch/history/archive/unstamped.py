"""Finds twins among rows with neither counter nor stamp, as early releases recorded them.

Their streams' order is lost, so the copies of some bytes are lined up by themselves, one connection
against another. Where they overlap, their levels are the same series, until one of them ends.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.repeats import SAME_S
from skywatch.history.archive.lining_up import SAME_WITHIN_S
from skywatch.history.archive.streams import are_undated, least_of_equals, mixed
from skywatch.history.archive.tables.contents import sent

NONE: Final = -1

_COMPARED, _TELLING_CHANGES = 16, 4  # rows of two series, and changes of level among them


def lives(rows: Array) -> tuple[Array, Array]:
    """The first time of each row's connection, and its last. An undated backlog may be read long
    after its feeder has left, so it prolongs none."""
    feeds, times = mixed(rows["receiver"], rows["connection"]), sent(rows)
    opened = least_of_equals(feeds, times)
    return opened, -least_of_equals(feeds, -np.where(are_undated(rows), opened, times))


@inner
def line_up_all(rows: Array, start: int, end: int) -> None:
    own = _stream_from(rows, start, end)
    while own[1] < end:
        own, other = _stream_from(rows, own[1], end), _stream_from(rows, start, end)
        while other != own:
            _line_up(rows, own, other)
            other = _stream_from(rows, other[1], end)


@inner
def _stream_from(rows: Array, first: int, end: int) -> tuple[int, int]:
    last = first
    while last < end and rows[last].connection == rows[first].connection:
        last += 1
    return first, last


@inner
def _line_up(rows: Array, own: tuple[int, int], other: tuple[int, int]) -> None:
    oldest, twin, proven = other[0], NONE, False
    for place in range(own[0], own[1]):
        row = rows[place]
        while oldest < other[1] and rows[oldest].sent < row.sent - SAME_WITHIN_S:
            oldest += 1
        twin = twin + 1 if NONE < twin < other[1] - 1 else NONE
        if row.root != place:
            twin = NONE
            continue
        in_step = twin != NONE and _may_be_twins(rows, place, twin, own[0])
        if not (in_step and (proven or not _are_far_apart(row, rows[twin]))):
            twin, proven = _overlap(rows, place, own, (oldest, other[1]))
        if twin != NONE:
            rows[rows[twin].root].joined_by = own[0]
            join_to(rows, place, rows[twin].root)


@inner
def _overlap(
    rows: Array, place: int, own: tuple[int, int], other: tuple[int, int]
) -> tuple[int, bool]:
    """The twin from which the two series agree best, or NONE. Also whether that is proven."""
    row, best, best_rank = rows[place], NONE, (False, False, 0.0)
    for twin in range(other[0], other[1]):
        if rows[twin].sent > row.sent + SAME_WITHIN_S:
            break
        whole = place == own[0] and twin == other[0] and own[1] - place == other[1] - twin
        if not (whole or _have_met(row, rows[twin])):
            continue
        most, length, changes = min(own[1] - place, other[1] - twin, _COMPARED), 0, 0
        unnamed = most  # how far they agree before two rows that are both named
        while length < most and _may_be_twins(rows, place + length, twin + length, own[0]):
            if rows[place + length].named and rows[rows[rows[twin + length].root].chosen].named:
                unnamed = min(unnamed, length)
            changes += length and rows[place + length].signal != rows[place + length - 1].signal
            length += 1
        proven = length == most and changes >= _TELLING_CHANGES
        length = length if proven else min(length, unnamed)
        apart_s = abs(row.sent - rows[twin].sent)
        if row.undated or rows[twin].undated:
            begins = place == own[0] or twin == other[0] or rows[place - 1].root != place - 1
            fits, merit = begins and length == most, float(length)
        else:
            alone = own[1] - own[0] == other[1] - other[0] == 1
            fits = length > 0 and (alone or apart_s <= LIVE_S)
            merit = _COMPARED + 1.0 / (1.0 + apart_s)  # a time that fits beats any length
        if (fits or proven) and (best == NONE or (proven, length == most, merit) > best_rank):
            best, best_rank = twin, (proven, length == most, merit)
    return best, best_rank[0]


@inner
def _may_be_twins(rows: Array, place: int, twin: int, stream: int) -> bool:
    row, other, root = rows[place], rows[twin], rows[rows[twin].root]
    if row.signal != other.signal or root.joined_by == stream:
        return False
    later_s = row.sent - rows[root.earliest].sent
    if row.undated != other.undated:  # the undated one was sent by its time at the latest
        dated, undated = (other, row) if row.undated else (row, other)
        if dated.sent > undated.sent + LIVE_S:
            return False
    return bool(abs(later_s) <= SAME_WITHIN_S or row.clock)


@inner
def _have_met(row: Record, other: Record) -> bool:
    """Whether either can have come while both connections existed."""
    if row.undated or other.undated:
        return bool(row.opened <= other.closed and other.opened <= row.closed)
    since, until = max(row.opened, other.opened), min(row.closed, other.closed)
    at_once = abs(row.sent - other.sent) < SAME_S
    return bool(at_once or since <= row.sent <= until or since <= other.sent <= until)


@inner
def _are_far_apart(row: Record, other: Record) -> bool:
    dated = not (row.undated or other.undated)
    return bool(dated and abs(row.sent - other.sent) > LIVE_S)


@inner
def join_to(rows: Array, place: int, to: int) -> None:
    row, root = rows[place], rows[to]
    row.root, chosen = to, rows[root.chosen]
    if row.server_time < rows[root.earliest].server_time:
        root.earliest = place
    if (row.named, -row.server_time) > (chosen.named, -chosen.server_time):
        root.chosen = place

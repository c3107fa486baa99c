"""Finds the rows of the reception logs that are one reception, which came on several connections.

A counter settles it. With none, the connections' streams are lined up. In doubt, both rows stay.
Where a repeat and a copy give the same bytes no rule is right, so every merged row is listed.
"""

from collections.abc import Callable
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.records import join
from skywatch.core.intake.records import CLOCKED, RECEPTION
from skywatch.core.intake.repeats import SAME_S
from skywatch.history.archive.heard import NO_ID
from skywatch.history.archive.lining_up import receptions_of
from skywatch.history.archive.streams import are_undated, least_of_equals, mixed
from skywatch.history.archive.tables.contents import sent
from skywatch.history.archive.unstamped import NONE, join_to, line_up_all, lives

TWIN: Final = np.dtype([("of", "i8"), ("server_time", "f8"), ("id", "i8"), ("logged_time", "f8")])
"""One of several logged rows that were merged: the id and time of the result, and then its own."""

_ROW: Final = np.dtype(
    [
        *((name, RECEPTION[name]) for name in RECEPTION.names or ()),
        ("sent", "f8"),
        ("opened", "f8"),  # its connection
        ("closed", "f8"),
        ("root", "i4"),  # the row that stands for its reception. The next three are for that one.
        ("earliest", "i4"),
        ("chosen", "i4"),
        ("joined_by", "i4"),  # a row of the last connection that had a twin of it
        ("named", "?"),
        ("undated", "?"),
    ],
    align=True,
)


def once(rows: Array, named: Array, tell: Callable[[Array], None] = lambda _: None) -> Array:
    """Each reception's first row, but with the id that a verdict names, if one does.

    If verdicts name two rows of one reception, as when one came over ten minutes late, both stay.
    `tell` is given the TWINs, if there may be any.
    """
    keys = mixed(rows["body"], rows["head"], rows["receiver"], rows["clock"], rows["id"] == NO_ID)
    in_order = np.sort(keys)
    repeated = pc.is_in(keys, pa.array(in_order[1:][in_order[1:] == in_order[:-1]]))
    if not (suspected := repeated.to_numpy(zero_copy_only=False)).any():
        return rows
    alike = rows.compress(suspected)
    streams = alike["id"], alike["server_time"], alike["connection"], keys[suspected]
    order = np.lexsort(streams)
    alike, found = alike.take(order), np.zeros(len(alike), _ROW)
    found[list(RECEPTION.names or ())] = alike
    found["sent"], found["undated"] = sent(alike), are_undated(alike)
    found["named"] = are_named(alike, named)
    if not alike["stamp"].all():
        found["opened"], found["closed"] = (each[suspected][order] for each in lives(rows))
    _root_by_counters(found)
    if (unsettled := np.flatnonzero(found["root"] == NONE)).size:
        lined = np.isin(rows["receiver"], alike["receiver"][unsettled]) & (rows["id"] != NO_ID)
        receptions = np.zeros(len(rows), np.int64)
        receptions[lined] = receptions_of(rows.compress(lined))
        receptions = receptions[suspected][order][unsettled]
        found["root"][unsettled] = least_of_equals(receptions, unsettled)
    _merge(found)
    roots = np.flatnonzero(found["root"] == np.arange(len(found)))
    chosen, earliest, kept = found["chosen"][roots], found["earliest"][roots], found["named"].copy()
    kept[chosen] = True
    alike["id"] = found["id"]
    for name in ("server_time", "lag_s"):
        alike[name][chosen] = found[name][earliest]
    merged_into = np.where(kept, np.arange(len(found)), found["chosen"][found["root"]])
    tell(_twins(found, alike, merged_into))
    return join([rows.compress(~suspected), alike.compress(kept)])


def _twins(logged: Array, results: Array, merged_into: Array) -> Array:
    is_twin = (np.bincount(merged_into)[merged_into] > 1) & (logged["id"] != NO_ID)
    twins, into = np.empty(np.count_nonzero(is_twin), TWIN), merged_into[is_twin]
    twins["of"], twins["server_time"] = results["id"][into], results["server_time"][into]
    twins["id"], twins["logged_time"] = logged["id"][is_twin], logged["server_time"][is_twin]
    return twins


def logged_rows(ids: Array, twins: Array) -> tuple[pa.Array, pa.Array]:
    """Returns, for each of these receptions, the ids of its logged rows and their times.

    Both lists are in the order of time, and null for a reception that was logged once.
    """
    places = pc.index_in(twins["of"].copy(), pa.array(ids.copy())).fill_null(-1).to_numpy()
    twins, places = twins[places >= 0], places[places >= 0]
    twins = twins.take(np.lexsort((twins["id"], twins["logged_time"], places)))
    counts = np.bincount(places, minlength=len(ids))
    offsets, unmerged = np.append(0, counts.cumsum()).astype(np.int32), pa.array(counts == 0)
    return (
        pa.ListArray.from_arrays(offsets, twins["id"].copy(), mask=unmerged),
        pa.ListArray.from_arrays(offsets, twins["logged_time"].copy(), mask=unmerged),
    )


def are_named(rows: Array, named: Array) -> Array:
    return np.asarray(pc.is_in(rows["id"].copy(), pa.array(named.copy())))


@kernel
def _root_by_counters(rows: Array) -> None:
    """Equal rows are next to each other, by connection, and then in the order of its stream.

    Leaves NONE where several connections have them, and stamps must tell.
    """
    end = 0
    while end < len(rows):
        start, end = end, _end_of_equals(rows, end)
        counted = _has_counter(rows[start:end])
        shared = rows[start].connection != rows[end - 1].connection
        unsettled = shared and _has_stamp(rows[start:end])
        for place in range(start, end):
            rows[place].root = start if counted else NONE if unsettled else place


@kernel
def _merge(rows: Array) -> None:
    end = 0
    while end < len(rows):
        start, end = end, _end_of_equals(rows, end)
        for place in range(start, end):
            row = rows[place]
            row.earliest, row.chosen, row.joined_by = place, place, NONE
            if row.root != place:
                rows[row.root].joined_by = place
                join_to(rows, place, row.root)
        if not _has_counter(rows[start:end]):
            if not _has_stamp(rows[start:end]):
                line_up_all(rows, start, end)
            _pass_on_names(rows, start, end)


@inner
def _has_stamp(rows: Array) -> bool:
    found = False
    for row in rows:
        found |= row.stamp != 0
    return found


@inner
def _end_of_equals(rows: Array, start: int) -> int:
    end = start + 1
    while end < len(rows) and _are_equal(rows[start], rows[end]):
        end += 1
    return end


@inner
def _are_equal(row: Record, other: Record) -> bool:
    same = (row.receiver, row.clock, row.head) == (other.receiver, other.clock, other.head)
    return bool(same and row.body == other.body and (row.id == NO_ID) == (other.id == NO_ID))


@inner
def _has_counter(rows: Array) -> bool:
    """A reading that one connection repeats is stuck, though a new one takes it for running."""
    stuck = False
    for place, row in enumerate(rows):
        before = rows[max(place - 1, 0)]
        again = row.connection == before.connection and row.sent - before.sent >= SAME_S
        stuck |= again and not row.flags & CLOCKED
    return bool(rows[0].clock and not stuck)


@inner
def _pass_on_names(rows: Array, start: int, end: int) -> None:
    """The engine counts an undated backlog's repeats, and names whichever copies bring the count
    past its own. If such a copy's twin is named too, its id goes to a copy that was passed over."""
    for place in range(start, end):
        row = rows[place]
        if row.named and row.undated and rows[row.root].chosen != place:
            spare = _passed_over(rows, start, place)
            if spare != NONE:
                other = rows[spare]
                row.id, row.named, other.id, other.named = other.id, False, row.id, True
                rows[other.root].chosen = spare


@inner
def _passed_over(rows: Array, start: int, place: int) -> int:
    """An earlier copy of its backlog that no verdict names, if possible one with no twin."""
    found = NONE
    for spare in range(place - 1, start - 1, -1):
        other, root = rows[spare], rows[rows[spare].root]
        if other.connection != rows[place].connection or not other.undated:
            break
        if not rows[root.chosen].named:
            if root.joined_by == NONE:
                return spare
            found = spare
    return found

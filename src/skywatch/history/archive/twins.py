"""Finds the rows of the reception logs that are one reception, which came on several connections.

A counter settles it. With none, a stamp does, which stands for the frames before it in the stream.
That leaves a new connection's first rows, streams that run in circles, and what earlier releases
recorded. Those are lined up, one connection against another: where they overlap, their signal
levels are the same series, and it runs on until one of them ends. Steady levels also agree by
chance, so an overlap can only begin while both connections exist. In doubt, both rows stay.
"""

from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.records import join
from skywatch.core.intake import stamps
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, RECEPTION, YOUNG
from skywatch.core.intake.repeats import SAME_S
from skywatch.history.archive.lives import are_undated, feeds_of, in_streams, least_of_equals, lives
from skywatch.history.archive.tables.contents import sent

SAME_WITHIN_S: Final = 600.0

_MIXER: Final = np.uint64(0x9E3779B97F4A7C15)
_COMPARED, _TELLING_CHANGES = 16, 4  # rows of two series, and changes of level among them
_SURE_CHANGES: Final = 7  # all different, are enough with no other sign that both had connected
_ECHOED_CHANGES: Final = 2  # are enough where the stamps and intervals agree too
_SLOWER_S: Final = 10.0  # a path may be, and so seem to begin after another has ended
_AT_ONCE_S: Final = 0.1  # two nodes' sweeps
_NONE: Final = -1

_ROW: Final = np.dtype(
    [
        *((name, RECEPTION[name]) for name in RECEPTION.names or ()),
        ("opened", "f8"),  # when its connection is known to have existed
        ("closed", "f8"),
        ("slower_s", "f8"),  # the most by which a connection of its receiver has trailed another
        ("sequel", "u4"),  # like its stamp, but of the rows that follow it on its connection
        ("queued", "?"),  # that was made to a paused node, and only its age shows when
        ("root", "i4"),  # the row that stands for its reception. The others are for that one.
        ("joined_by", "i4"),  # the first row of the last connection that had a twin of it
        ("earliest", "i4"),
        ("chosen", "i4"),
        ("named", "?"),
        ("telling", "?"),  # its stamp is whole, and its connection gave no equal row the same
        ("telling_sequel", "?"),
    ],
    align=True,
)


def once(rows: Array, named: Array) -> Array:
    """Each reception's first row, but with the id that a verdict names, if one does.

    If verdicts name two rows of one reception, as when one came over ten minutes late, both stay.
    """
    keys = rows["body"] * _MIXER ^ rows["head"]
    keys = (keys * _MIXER ^ rows["receiver"].astype("u8")) * _MIXER ^ rows["clock"].astype("u8")
    in_order = np.sort(keys)
    repeated = pc.is_in(keys, pa.array(in_order[1:][in_order[1:] == in_order[:-1]]))
    if not (suspected := repeated.to_numpy(zero_copy_only=False)).any():
        return rows
    alike = rows.compress(suspected)
    streams = alike["id"], alike["server_time"], alike["connection"], keys[suspected]
    order = np.lexsort(streams)
    alike, found = alike.take(order), np.zeros(len(alike), _ROW)
    found[list(RECEPTION.names or ())] = alike
    found["stamp"] = stamps.split(alike["stamp"])[1]
    found["opened"], found["closed"] = (each[suspected][order] for each in lives(rows))
    if (stamped := found["stamp"] != 0).any():
        read = _read_stamps(found.compress(stamped), keys[suspected][order][stamped])
        found[stamped] = read
        unsure = read["receiver"][read["stamp"] < stamps.WHOLE]
        found["sequel"] = _sequels(rows, unsure)[suspected][order]
        found["telling_sequel"] = _are_telling(found, keys[suspected][order], found["sequel"])
    found["named"] = pc.is_in(alike["id"].copy(), pa.array(named.copy()))
    _merge(found)
    roots = np.flatnonzero(found["root"] == np.arange(len(found)))
    chosen, earliest, kept = found["chosen"][roots], found["earliest"][roots], found["named"].copy()
    kept[chosen] = True
    alike["id"] = found["id"]
    for name in ("server_time", "lag_s"):
        alike[name][chosen] = found[name][earliest]
    return join([rows.compress(~suspected), alike.compress(kept)])


def _read_stamps(rows: Array, keys: Array) -> Array:
    """Marks the telling ones. Their twins also show how early an undated backlog began, so that
    its first rows, whose own stamps prove nothing, can be lined up."""
    rows["telling"] = _are_telling(rows, keys, rows["stamp"])
    keys = keys * _MIXER ^ rows["stamp"]
    twins_sent = least_of_equals(keys, np.where(rows["telling"], sent(rows), np.inf))
    twins_sent[~rows["telling"]] = np.inf
    rows["slower_s"] = _slower_s(rows, keys, twins_sent)
    began = least_of_equals(feeds_of(rows), twins_sent)
    placed = are_undated(rows) & (rows["stamp"] < stamps.WHOLE) & np.isfinite(began)
    rows["opened"][placed] = np.minimum(began, rows["opened"])[placed]
    rows["queued"] = are_undated(rows) & (rows["flags"] & YOUNG != 0) & ~placed
    return rows


def _are_telling(rows: Array, keys: Array, hashes: Array) -> Array:
    keys = (keys * _MIXER ^ hashes) * _MIXER ^ rows["connection"]
    _, each, counts = np.unique(keys, return_inverse=True, return_counts=True)
    return np.asarray((hashes >= stamps.WHOLE) & (counts[each] == 1))


def _slower_s(rows: Array, keys: Array, twins_sent: Array) -> Array:
    """By the twins that came while the first's connection was open, and would have had a repeat."""
    times = sent(rows)
    closed = least_of_equals(keys, np.where(times == twins_sent, rows["closed"], np.inf))
    shown = rows["telling"] & (times <= closed)
    return -least_of_equals(rows["receiver"].copy(), np.where(shown, twins_sent - times, 0.0))


def _sequels(rows: Array, receivers: Array) -> Array:
    """Stamps those receivers' streams backwards, for a new connection's first rows to go by."""
    places = np.flatnonzero(np.isin(rows["receiver"], receivers) & (rows["stamp"] != 0))
    backwards = in_streams(rows, places)[::-1]
    sequels = np.zeros(len(rows), "u4")
    sequels[backwards] = stamps.of_streams(rows.take(backwards), feeds_of(rows.take(backwards)))
    return sequels


@kernel
def _merge(rows: Array) -> None:
    """Equal rows are next to each other, by connection, and then in the order of its stream."""
    for place, row in enumerate(rows):
        row.root, row.earliest, row.chosen, row.joined_by = place, place, place, _NONE
    start = 0
    for end in range(1, len(rows) + 1):
        if end == len(rows) or not _are_equal(rows[start], rows[end]):
            if _has_counter(rows[start:end]):
                for place in range(start + 1, end):
                    _join(rows, place, start)
            else:
                if end == start + 2:
                    _allow_other_stamp(rows[start], rows[start + 1])
                _line_up_all(rows, start, end)
                _pass_on_names(rows, start, end)
            start = end


@inner
def _are_equal(row: Record, other: Record) -> bool:
    same = (row.receiver, row.clock, row.head) == (other.receiver, other.clock, other.head)
    return bool(same and row.body == other.body)


@inner
def _has_counter(rows: Array) -> bool:
    """A reading that one connection repeats is stuck, though a new one takes it for running."""
    stuck = False
    for place, row in enumerate(rows):
        before = rows[max(place - 1, 0)]
        again = row.connection == before.connection and _sent(row) - _sent(before) >= SAME_S
        stuck |= again and not row.flags & CLOCKED
    return bool(rows[0].clock and not stuck)


@inner
def _allow_other_stamp(row: Record, other: Record) -> None:
    """For the only two rows of their bytes. Had a repeat come while both connections existed, one
    would have it twice. So if their stamps differ, one connection has left out other frames."""
    covered = _would_have_both(row, other) and _would_have_both(other, row)
    near_s = LIVE_S if stamps.agree(row.stamp, other.stamp) else SAME_S
    alike = abs(_sent(row) - _sent(other)) < near_s
    if not (alike or _is_undated(row) or _is_undated(other)):
        covered &= not _may_be_either_side(row, other)
    if covered and not _stamps_agree(row, other):
        row.stamp, row.sequel, row.telling = stamps.FIRST, stamps.FIRST, False


@inner
def _would_have_both(row: Record, other: Record) -> bool:
    """If `row` is undated: whether one connection was surely open as the other's row was sent."""
    if not _is_undated(row) or _is_undated(other):
        return not _is_undated(row)
    throughout = other.opened <= row.closed < row.server_time <= other.closed
    return bool(throughout or row.opened <= _sent(other) <= row.closed)


@inner
def _stamps_agree(row: Record, other: Record) -> bool:
    """Sequels count only beside a short stamp. Within a tick, ids need not follow the stream."""
    whole = min(row.stamp, other.stamp) >= stamps.WHOLE
    return stamps.agree(row.stamp, other.stamp) and (
        whole or stamps.agree(row.sequel, other.sequel)
    )


@inner
def _line_up_all(rows: Array, start: int, end: int) -> None:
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
    oldest, twin, proven = other[0], _NONE, False
    for place in range(own[0], own[1]):
        row = rows[place]
        while oldest < other[1] and _sent(rows[oldest]) < _sent(row) - SAME_WITHIN_S:
            oldest += 1
        twin = twin + 1 if _NONE < twin < other[1] - 1 else _NONE
        if row.root != place:
            twin = _NONE
            continue
        in_step = twin != _NONE and _may_be_twins(rows, place, twin, own[0])
        if not (in_step and (proven or not _are_far_apart(row, rows[twin]))):
            twin, proven = _overlap(rows, place, own, (oldest, other[1]))
        if twin != _NONE:
            rows[rows[twin].root].joined_by = own[0]
            _join(rows, place, rows[twin].root)


@inner
def _overlap(
    rows: Array, place: int, own: tuple[int, int], other: tuple[int, int]
) -> tuple[int, bool]:
    """The twin from which the two series agree best, or NONE. Also whether that is proven."""
    row, best, best_rank = rows[place], _NONE, (False, False, 0.0)
    for twin in range(other[0], other[1]):
        if _sent(rows[twin]) > _sent(row) + SAME_WITHIN_S:
            break
        if _stamps_prove(row, rows[twin]) and _may_be_twins(rows, place, twin, own[0]):
            return twin, True
        whole = place == own[0] and twin == other[0] and own[1] - place == other[1] - twin
        same = whole and _is_same_series(rows, own, twin)
        guessed = whole and not (row.stamp or rows[twin].stamp)
        met = same or guessed or _have_met(row, rows[twin])
        if not (met or _may_go_on(rows, place, own, twin) or _may_go_on(rows, twin, other, place)):
            continue
        most, length, changes = min(own[1] - place, other[1] - twin, _COMPARED), 0, 0
        stamped = False
        unnamed = most  # how far they agree before two rows that are both named
        while length < most and _may_be_twins(rows, place + length, twin + length, own[0]):
            if rows[place + length].named and rows[rows[rows[twin + length].root].chosen].named:
                unnamed = min(unnamed, length)
            changes += length and rows[place + length].signal != rows[place + length - 1].signal
            stamped |= _stamps_prove(rows[place + length], rows[twin + length])
            length += 1
        if not met and (length < most or _new_changes(rows[place : place + most]) < _SURE_CHANGES):
            continue
        proven = stamped or (length == most and (same or changes >= _TELLING_CHANGES))
        last, last_twin = place + length - 1, twin + length - 1
        length = length if proven else min(length, unnamed)
        apart_s = abs(_sent(row) - _sent(rows[twin]))
        if _is_undated(row) or _is_undated(rows[twin]):
            begins = place == own[0] or twin == other[0] or rows[place - 1].root != place - 1
            fits, merit = begins and length == most, float(length)
        else:
            alone = own[1] - own[0] == other[1] - other[0] == 1
            fits = length > 0 and (alone or apart_s <= LIVE_S)
            if not alone and _may_hand_over(row, rows[twin]):
                fits &= apart_s < _AT_ONCE_S and length == most
            if fits and last + 1 < place + _COMPARED:
                fits = not _lacks_repeat(rows, last, last_twin, other[1])
                fits &= not _lacks_repeat(rows, last_twin, last, own[1])
            merit = _COMPARED + 1.0 / (1.0 + apart_s)  # a time that fits beats any length
        if (fits or proven) and (best == _NONE or (proven, length == most, merit) > best_rank):
            best, best_rank = twin, (proven, length == most, merit)
    return best, best_rank[0]


@inner
def _may_hand_over(row: Record, other: Record) -> bool:
    """Whether their connections may only seem to overlap, as the older one's path was slower."""
    old, new = (row, other) if row.opened < other.opened else (other, row)
    return bool(old.stamp and old.opened < new.opened - LIVE_S and old.closed < new.opened + LIVE_S)


@inner
def _may_be_either_side(row: Record, other: Record) -> bool:
    """Whether one can have been heard before both connections existed, and the other after."""
    old, new = (row, other) if row.opened < other.opened else (other, row)
    before = old.opened < new.opened - LIVE_S and _sent(old) < new.opened + LIVE_S
    return bool(before and _sent(new) > old.closed - LIVE_S)


@inner
def _may_go_on(rows: Array, place: int, own: tuple[int, int], twin: int) -> bool:
    """Whether a row begins a stamped backlog, whose connection may be far older than it seems."""
    row = rows[place]
    return bool(place == own[0] and row.stamp and _is_undated(row) and not _is_undated(rows[twin]))


@inner
def _new_changes(rows: Array) -> int:
    """Of level. One that has come before says nothing more, as levels may run in a circle."""
    count = 0
    for place in range(1, len(rows)):
        change = rows[place - 1].signal, rows[place].signal
        new = change[0] != change[1]
        for earlier in range(1, place):
            new &= change != (rows[earlier - 1].signal, rows[earlier].signal)
        count += new
    return count


@inner
def _is_same_series(rows: Array, own: tuple[int, int], twin: int) -> bool:
    """For stamped series of equal length. Either both connections were there before it began, or
    one echoes the other: the same stamps at the same intervals, through changes of level."""
    row, other = rows[own[0]], rows[twin]
    if not (row.stamp and other.stamp) or _is_undated(row) or _is_undated(other):
        return False
    if max(row.opened, other.opened) < min(_sent(row), _sent(other)):
        return True
    slower_s = _sent(row) - _sent(other)
    same, changes = abs(slower_s) <= _SLOWER_S, 0
    for place in range(own[0] + 1, own[1]):
        row, other = rows[place], rows[twin + place - own[0]]
        same &= row.stamp == other.stamp and abs(_sent(row) - _sent(other) - slower_s) < SAME_S
        changes += row.signal != rows[place - 1].signal
    return bool(same and changes >= _ECHOED_CHANGES)


@inner
def _lacks_repeat(rows: Array, last: int, twin: int, twins_end: int) -> bool:
    """Whether, if a line-up ended with these rows, the first's connection outlived the other's
    next repeat. Then it would have had that too, so their stamps agree by chance."""
    row, slower_s = rows[last], _sent(rows[twin]) - _sent(rows[last])
    if not row.stamp or twin + 1 == twins_end or abs(slower_s) < SAME_S:
        return False
    return bool(_sent(rows[twin + 1]) - slower_s + SAME_S < row.closed)


@inner
def _pass_on_names(rows: Array, start: int, end: int) -> None:
    """The engine counts an undated backlog's repeats, and names whichever copies bring the count
    past its own. If such a copy's twin is named too, its id goes to a copy that was passed over."""
    for place in range(start, end):
        row = rows[place]
        if row.named and _is_undated(row) and rows[row.root].chosen != place:
            spare = _passed_over(rows, start, place)
            if spare != _NONE:
                other = rows[spare]
                row.id, row.named, other.id, other.named = other.id, False, row.id, True
                rows[other.root].chosen = spare


@inner
def _passed_over(rows: Array, start: int, place: int) -> int:
    """An earlier copy of its backlog that no verdict names, if possible one with no twin."""
    found = _NONE
    for spare in range(place - 1, start - 1, -1):
        other, root = rows[spare], rows[rows[spare].root]
        if other.connection != rows[place].connection or not _is_undated(other):
            break
        if not rows[root.chosen].named:
            if root.joined_by == _NONE:
                return spare
            found = spare
    return found


@inner
def _may_be_twins(rows: Array, place: int, twin: int, stream: int) -> bool:
    row, other, root = rows[place], rows[twin], rows[rows[twin].root]
    if row.signal != other.signal or root.joined_by == stream:
        return False
    if not _stamps_agree(row, other):
        return False
    later_s = _sent(row) - _sent(rows[root.earliest])
    if _is_undated(row) != _is_undated(other):  # the undated one was sent by its time at the latest
        dated, undated = (other, row) if _is_undated(row) else (row, other)
        if _sent(dated) > _sent(undated) + LIVE_S:
            return False
    return bool(abs(later_s) <= SAME_WITHIN_S or row.clock)


@inner
def _stamps_prove(row: Record, other: Record) -> bool:
    """The times must allow it too, or a stream that runs in a long circle would lose a lap."""
    if min(row.stamp, other.stamp) < stamps.WHOLE:
        same = row.sequel == other.sequel and row.telling_sequel and other.telling_sequel
    else:
        same = row.stamp == other.stamp and row.telling and other.telling
    if not same:
        return False
    near = abs(_sent(row) - _sent(other)) <= _SLOWER_S + max(row.slower_s, other.slower_s)
    return bool(near or _is_undated(row) or _is_undated(other) or _have_met(row, other))


@inner
def _have_met(row: Record, other: Record) -> bool:
    """Whether either can have come while both connections existed."""
    if _is_undated(row) or _is_undated(other):
        met = row.opened <= other.closed and other.opened <= row.closed
        return bool(met and not (_may_precede(row, other) or _may_precede(other, row)))
    since, until = max(row.opened, other.opened), min(row.closed, other.closed)
    apart_s = abs(_sent(row) - _sent(other))
    at_once = apart_s < SAME_S or (apart_s > LIVE_S and abs(apart_s - row.slower_s) < SAME_S)
    return bool(at_once or since <= _sent(row) <= until or since <= _sent(other) <= until)


@inner
def _may_precede(row: Record, other: Record) -> bool:
    """Whether a row can have come before the other's connection began, and the other after its
    own had ended. A stamp that is short, and the shorter, says nothing against that."""
    unsure = other.queued or (_is_undated(other) and 0 < row.stamp < min(other.stamp, stamps.WHOLE))
    return bool(unsure and _sent(row) < other.opened and row.closed < other.server_time)


@inner
def _are_far_apart(row: Record, other: Record) -> bool:
    dated = not (_is_undated(row) or _is_undated(other))
    return bool(dated and abs(_sent(row) - _sent(other)) > LIVE_S)


@inner
def _join(rows: Array, place: int, to: int) -> None:
    row, root = rows[place], rows[to]
    row.root, chosen = to, rows[root.chosen]
    if row.server_time < rows[root.earliest].server_time:
        root.earliest = place
    if (row.named, -row.server_time) > (chosen.named, -chosen.server_time):
        root.chosen = place


@inner
def _sent(row: Record) -> float:
    return float(row.server_time - row.lag_s)


@inner
def _is_undated(row: Record) -> bool:
    """A relay's backlog is dated by the time for which it was held."""
    return bool(row.flags & BACKLOG and not row.lag_s)

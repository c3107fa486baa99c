"""Lines up the streams of a receiver's connections, to find twins that no counter shows.

The connections carry parts of one stream, and each may leave frames out. A *line-up* pairs equal
rows of two of them, in order. Each pair counts for it by how seldom chance would give that pair,
and each run of rows that one connection must then have left out counts against it. Scores are
natural logarithms of odds. Where the connections must overlap, a line-up that leaves nothing out
wins. Failing that, the best is believed if it scores enough, and otherwise all rows stay.
See journal/lining-up-streams.md.
"""

import math
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record, inner, jit, kernel
from skywatch.core.intake import stamps
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.repeats import SAME_S
from skywatch.history.archive.streams import in_streams

SAME_WITHIN_S: Final = 600.0

_PROOF: Final = 7.0  # is needed unless the connections' times show that they overlap
_LACK: Final = 3.0  # against a line-up, for one row that is left out
_SKIPPED_GAP: Final = 21.0  # against a stall that also left rows out. It is likelier a gap.
_HINT: Final = 1.0
_TIE: Final = 1e-6  # goes to the line-up that keeps more rows
_RAREST: Final = 200.0  # rows, within which any repeated bytes may come again at one level
_SLOWER_S: Final = 10.0  # a path may be, and so seem to begin after another has ended
_AT_ONCE_S: Final = 0.15  # two nodes' sweeps
_SLIP_S: Final = 0.7  # less than from one sending of any bytes to the next
_MOST_TRIED, _HOPELESS = 64, 45.0  # line-ups at a time, and how far one may trail the best
_FIRST_ROWS: Final = 4  # of a stream, which are tried against every equal row
_MOVING: Final = 16  # rows with no repeat show that an aircraft neither wobbles nor is frozen
_NONE: Final = -1


class _Stream(NamedTuple):
    rows: Array  # STREAMED
    by_key: Array  # the places of its rows, by key and then in order
    keys: Array  # in that order
    times: Array
    by_time: Array  # the places of its rows, by key and then by time
    sorted_times: Array
    began: float  # minus infinity if with an undated backlog
    ended: float


class _Pair(NamedTuple):
    """The last of a line-up."""

    score: float
    old: int
    new: int
    before: int  # the pair, or NONE
    whole: bool  # it needs no row to have been left out
    at_once: bool  # every pair's rows came together, and that alone stands in for proof


def receptions_of(rows: Array) -> Array:
    """For each row, the place of the one that stands for its reception."""
    streamed = in_streams(rows)
    given = streamed.take(np.argsort(streamed["place"]))
    roots, rings = np.arange(len(rows)), np.arange(len(rows))
    for own in _split(streamed, streamed["source"]):
        slower_s = _SLOWER_S
        for old, new in _neighbours([_indexed(each) for each in _split(own, own["stream"])]):
            if new.began > old.ended + slower_s:
                continue
            ones, others = _twins(old, new, slower_s)
            ones, others = old.rows.take(ones), new.rows.take(others)
            _unite(ones["place"].copy(), others["place"].copy(), given, roots, rings)
            apart_s = np.abs(ones["sent"] - others["sent"])[ones["dated"] & others["dated"]]
            slower_s = max(slower_s, _SLOWER_S + apart_s.max(initial=0.0))
    return roots


def _split(rows: Array, by: Array) -> list[Array]:
    return np.split(rows, np.flatnonzero(np.diff(by)) + 1)


def _indexed(rows: Array) -> _Stream:
    order = np.argsort(rows["key"], kind="stable")
    began, ended = rows["opened"][0] if rows["dated"][0] else -np.inf, rows["came"][-1]
    keys, times = rows["key"], rows["sent"]
    by_time = np.lexsort((times, keys))
    return _Stream(rows, order, keys[order], times[order], by_time, times[by_time], began, ended)


def _neighbours(streams: list[_Stream]) -> Iterator[tuple[_Stream, _Stream]]:
    """The older and newer of any two that may have twins. Those longest together come first."""
    streams.sort(key=lambda each: each.rows["opened"][0])
    opened = np.array([each.rows["opened"][0] for each in streams])
    ended = [each.times.max() for each in streams]
    pairs = [
        (min(opened[new] - min(end, ended[new]), 0.0), old, new)
        for old, end in enumerate(ended)
        for new in range(old + 1, np.searchsorted(opened, end + SAME_WITHIN_S, "right"))
    ]
    return ((streams[old], streams[new]) for _, old, new in sorted(pairs))


@kernel
def _unite(ones: Array, others: Array, rows: Array, roots: Array, rings: Array) -> None:
    """`rings` leads round the rows of each reception, of which no two are of one stream."""
    for place, one in enumerate(ones):
        other, mine, theirs = others[place], one, others[place]
        while rows[mine].stream != rows[theirs].stream and _are_near(rows[mine].sent, rows[theirs]):
            theirs = rings[theirs]
            mine = rings[mine] if theirs == other else mine
            if (mine, theirs) == (one, other):
                while roots[theirs] != roots[one]:
                    roots[theirs], theirs = roots[one], rings[theirs]
                rings[one], rings[other] = rings[other], rings[one]
                break


def _twins(old: _Stream, new: _Stream, slower_s: float) -> tuple[Array, Array]:
    """Their places in each."""
    twins = np.full(len(new.rows), _NONE)
    _line_up(old, new, slower_s, twins)
    _add_strays(old, new, twins)
    return twins[twins != _NONE], np.flatnonzero(twins != _NONE)


@jit
def _line_up(old: _Stream, new: _Stream, slower_s: float, twins: Array) -> None:
    """A beam search along the newer stream."""
    owed = _first_owed(old.rows, new.rows[0]), _first_owed(new.rows, old.rows[0])
    overlap = owed[0] < len(old.rows) and owed[1] < len(new.rows)
    pairs, tried = [_Pair(0.0, 0, 0, _NONE, False, False)][:0], [0][:0]
    best, best_rank = _NONE, (False, -2.0 * _TIE)
    for place, row in enumerate(new.rows):
        if row.sent > old.ended + SAME_WITHIN_S:
            continue
        lasts = [pairs[each] for each in tried]
        for twin in _candidates(old, new, place, lasts):
            evidence = _evidence(old.rows[twin], row, len(old.rows) + len(new.rows))
            evidence *= _times_allow(old.rows[twin], row, slower_s, overlap)
            if not evidence and _came_too_late(old.rows[twin], row):
                continue
            pair = _begin(old.rows, new.rows, twin, place, evidence, owed)
            for before in tried[: len(lasts)]:
                if pairs[before].old < twin:
                    longer = _extend(
                        old.rows, new.rows, twin, place, evidence, pairs[before], before
                    )
                    pair = longer if _worth(longer) > _worth(pair) else pair
            lacking = min(len(old.rows) - twin, len(new.rows) - place) - 1
            score = _worth(pair) - _lack(lacking)
            flawless = overlap and pair.whole and not lacking
            if (flawless, score - _TIE) > best_rank:
                best, best_rank = len(pairs), (flawless, score)
            tried.append(len(pairs))
            pairs.append(pair)
        ranked = [(_lack(place - pairs[n].new) - _worth(pairs[n]), -n) for n in tried]
        ranked.sort()
        tried = [-n for cost, n in ranked[:_MOST_TRIED] if cost < ranked[0][0] + _HOPELESS]
    while best != _NONE:
        twins[pairs[best].new], best = pairs[best].old, pairs[best].before


@jit
def _candidates(old: _Stream, new: _Stream, place: int, lasts: list[_Pair]) -> list[int]:
    """Of the equal rows: the first, the nearest in time, and the next of each line-up."""
    row = new.rows[place]
    start, end = _equals(old, row)
    places, times = old.by_key[start:end], old.times[start:end]
    if place < _FIRST_ROWS or end - start <= _FIRST_ROWS:
        return list(np.sort(_equals_near(old, row)))
    nearest = int(np.searchsorted(times, row.sent))
    found = [0, nearest - 1, nearest]
    for last in lasts:
        found.append(int(np.searchsorted(places, last.old + 1)))
    for last in lasts[:1]:
        due = row.sent + old.rows[last.old].sent - new.rows[last.new].sent
        found.append(int(np.searchsorted(times, due - SAME_S)))
    if row.telling and not (lasts and _stamps_tell(old.rows[lasts[0].old], new.rows[place - 1])):
        since = np.searchsorted(times, row.sent - SAME_WITHIN_S)
        near = range(since, np.searchsorted(times, row.sent + SAME_WITHIN_S))
        found.extend([n for n in near if _stamps_tell(old.rows[places[n]], row)])
    found = sorted(set(found))
    return [places[n] for n in found if 0 <= n < len(places) and _are_near(times[n], row)]


@inner
def _begin(
    olds: Array, news: Array, old: int, new: int, evidence: float, owed: tuple[int, int]
) -> _Pair:
    one, other = olds[old], news[new]
    lacking = max(min(old, new), max(old - owed[0], 0) + max(new - owed[1], 0))
    whole = not lacking and _may_be_same(one, other)
    score = evidence - (_lack(lacking) if lacking else _PROOF * (not whole))
    if owed[0] < len(olds) and owed[1] < len(news) and _have_met(one, other):
        return _Pair(score, old, new, _NONE, whole, False)
    at_once = _came_at_once(one, other) and not lacking
    return _Pair(score - _PROOF, old, new, _NONE, whole, at_once)


@inner
def _extend(
    olds: Array, news: Array, old: int, new: int, evidence: float, last: _Pair, before: int
) -> _Pair:
    one, other, last_one, last_other = olds[old], news[new], olds[last.old], news[last.new]
    lack = _lack(old - last.old - 1) + _lack(new - last.new - 1)
    unexplained = not one.complete or stamps.agree(last_one.stamp, last_other.stamp)
    if unexplained and not _may_be_same(one, other):
        lack = max(lack, _LACK)
    score, whole = last.score + evidence - lack, last.whole and not lack
    if one.dated and other.dated and last_one.dated and last_other.dated:
        waited_s = one.sent - last_one.sent
        slip_s = abs(other.sent - last_other.sent - waited_s)
        if slip_s > (LIVE_S if one.batched or other.batched else _SLIP_S):
            score -= _LACK * (not _stamps_tell(one, other))
            score -= _SKIPPED_GAP * (lack > 0 and slip_s > LIVE_S)
            whole &= slip_s <= LIVE_S or one.varied
        elif evidence > _HINT and slip_s < _AT_ONCE_S and waited_s > SAME_S:
            score += _HINT
    at_once = last.at_once and _came_at_once(one, other)
    return _Pair(score, old, new, before, whole, at_once)


@inner
def _evidence(one: Record, other: Record, rows: int) -> float:
    """That two equal rows, which a line-up has come to, are twins."""
    if not (one.complete or _may_be_same(one, other)):
        return 0.0
    score = _HINT * _stamps_tell(one, other)
    if not (one.circling or other.circling):
        score = math.log(min(one.apart, other.apart, rows, _RAREST))
    if one.only and other.only:
        fixes, repeats = one.fixes + other.fixes, one.repeats + other.repeats
        score += 2.0 * math.log(max(0.5 * fixes / (repeats + 1), 1.0))
    if _stamps_tell(one, other) and not one.complete:
        score += _PROOF  # of rows that are not here to be compared
    if _are_owed(one, other) and max(one.after - other.sent, other.after - one.sent) <= LIVE_S:
        score += _HINT if _came_at_once(one, other) else 0.5 * _HINT
    return score


@jit
def _add_strays(old: _Stream, new: _Stream, twins: Array) -> None:
    """Sure twins that are out of line, as when a relay sends its spool late."""
    taken, lined = np.zeros(len(old.rows), np.bool_), (twins != _NONE).any()
    taken[twins[twins != _NONE]] = True
    for place in np.flatnonzero(twins == _NONE):
        row = new.rows[place]
        for twin in _equals_near(old, row):
            other = old.rows[twin]
            if not taken[twin] and _are_sure(other, row, lined):
                twins[place], taken[twin] = twin, True
                break


@inner
def _are_sure(one: Record, other: Record, lined: bool) -> bool:
    """Whether equal rows are twins in any order. `lined` if their streams have others."""
    near = one.dated and other.dated and abs(one.sent - other.sent) <= LIVE_S
    if near and _never_repeats(one, other) and max(one.fixes, other.fixes) >= _MOVING:
        return True
    sure = _stamps_tell(one, other) or _never_repeats(one, other)
    sure |= one.only and other.only and _came_at_once(one, other)
    return lined and sure and _are_owed(one, other)


@inner
def _equals(stream: _Stream, row: Record) -> tuple[int, int]:
    start = np.searchsorted(stream.keys, row.key)
    return int(start), int(np.searchsorted(stream.keys, row.key, side="right"))


@jit
def _equals_near(stream: _Stream, row: Record) -> Array:
    """The places of the equal rows that were sent near enough to be its twins."""
    start, end = _equals(stream, row)
    times = stream.sorted_times[start:end]
    since = np.searchsorted(times, row.sent - SAME_WITHIN_S)
    until = np.searchsorted(times, row.sent + SAME_WITHIN_S, side="right")
    return stream.by_time[start + since : start + until]


@inner
def _worth(pair: _Pair) -> float:
    return pair.score + _PROOF * pair.at_once


@inner
def _lack(rows: int) -> float:
    return _LACK + 2.0 * math.log(rows) if rows else 0.0


@inner
def _times_allow(one: Record, other: Record, slower_s: float, overlap: bool) -> bool:
    """Whether equal rows count as evidence. A replay or a long circle has them too, but later."""
    dated, apart_s = one.dated and other.dated, abs(one.sent - other.sent)
    if _are_owed(one, other) or (apart_s <= LIVE_S if dated else overlap and _have_met(one, other)):
        return True
    if overlap and _never_repeats(one, other) and apart_s <= slower_s:
        return True
    if overlap and one.wavers and _stamps_tell(one, other):
        return True
    told = _stamps_tell(one, other) and one.varied and other.varied
    alike = told or (one.wavers and stamps.agree(one.stamp, other.stamp))
    return bool(alike and (apart_s <= slower_s or not dated))


@inner
def _is_owed(row: Record, other: Record) -> bool:
    """Whether a row was heard after the other's connection opened, even if its path is slow."""
    return bool(max(row.after - LIVE_S, row.opened + _AT_ONCE_S) >= other.opened)


@inner
def _are_owed(one: Record, other: Record) -> bool:
    return _is_owed(one, other) and _is_owed(other, one)


@inner
def _first_owed(rows: Array, other: Record) -> int:
    place = 0
    while place < len(rows) and not _is_owed(rows[place], other):
        place += 1
    return place


@inner
def _have_met(one: Record, other: Record) -> bool:
    return bool(min(one.sent, other.sent) >= max(one.opened, other.opened) - SAME_S)


@inner
def _came_at_once(one: Record, other: Record) -> bool:
    return bool(one.dated and other.dated and abs(one.sent - other.sent) < _AT_ONCE_S)


@inner
def _came_too_late(one: Record, other: Record) -> bool:
    """Whether a dated row came well after an undated one."""
    first, last = (one, other) if one.sent < other.sent else (other, one)
    return bool(last.dated and not first.dated and last.sent > first.sent + LIVE_S)


@inner
def _are_near(sent: float, row: Record) -> bool:
    return bool(abs(sent - row.sent) <= SAME_WITHIN_S)


@inner
def _may_be_same(one: Record, other: Record) -> bool:
    """With no sign of a repeat, stamps that differ show only that other frames were left out."""
    return bool((one.only and other.only) or stamps.agree(one.stamp, other.stamp))


@inner
def _never_repeats(one: Record, other: Record) -> bool:
    """Of their aircraft, in either stream."""
    return bool(one.repeats == other.repeats == 0)


@inner
def _stamps_tell(one: Record, other: Record) -> bool:
    return bool(one.stamp == other.stamp and one.telling and other.telling)

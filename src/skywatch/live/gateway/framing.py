"""Puts an operator's items into server-sent events, in compiled code.

`sent` is how far its stream has got. For each shard it has the last entry that is done, and of the
next entry how many kinds, and how many items of the kind after those.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.cache import prefetch
from skywatch.base.jit import Array, inner, kernel
from skywatch.live.gateway.spelling import put, put_integer

KINDS: Final = (b"verdicts", b"late", b"lost", b"no_fix", b"tracks")
"""The events that one tick can make, in the order in which they are sent."""
LETTERS: Final = " vlgn"  # in an id, by how many of those have been sent
NUMBER, KINDS_SENT, ITEMS_SENT = range(3)  # the rows of `sent`
_STATUS_BYTES: Final = 32 << 10
_NAMES = np.frombuffer(b"".join(KINDS), np.uint8)
_NAME_STARTS = np.cumsum([0, *map(len, KINDS)])
_LETTERS = np.frombuffer(LETTERS.encode(), np.uint8)


class Items(NamedTuple):
    """Some ticks' JSON, and who is sent which of it."""

    text: Array
    starts: Array  # of each item in the text, and of the end. An item ends with a comma.
    picks: Array  # items
    spans: Array  # of the picks: by operator, tick and kind
    ticks: Array  # for each, in the order of sending: its shard, its number and its excerpt
    issued: Array  # by tick
    afters: Array  # by excerpt and operator: it has all that follows this entry


@kernel
def add_picks(
    picks: Array,
    filled: int,
    spans: Array,
    tick: int,
    kind: int,
    who: Array,
    rows: Array,
    is_late: Array,
    first: int,
    wanted: Array,
) -> int:
    """Adds one table's recipients, and returns how many picks are then `filled`.

    `who` has their places among the sheet's operators, or -1, and then where their `rows` start.
    The table's items begin with the `first`. Late verdicts are the kind after the timely ones.
    """
    count = len(who) // 2
    for at, operator in enumerate(who[:count]):
        for lateness in range((operator >= 0) * (2 if len(is_late) else 1)):
            start = filled
            for row in rows[who[count + at] : who[count + at + 1]]:
                if not len(is_late) or is_late[row] == lateness:
                    picks[filled], wanted[first + row] = first + row, 1
                    filled += 1
            span = spans[operator, tick, kind + lateness]
            span[0], span[1] = start, filled
    return filled


@inner
def head_bytes(shards: int) -> int:
    """The most that comes before an event's data."""
    return 128 + 32 * shards


@kernel
def write_id(out: Array, cluster: bytes, sent: Array, since: float) -> int:
    return _put_id(out, 0, cluster, sent, since)


@kernel
def write_events(
    out: Array,
    items: Items,
    operator: int,
    cluster: bytes,
    sent: Array,
    since: float,
    room: int,
    data_bytes: int,
    may_split: bool,
    status: bytes,
    written: int,
) -> tuple[int, bool]:
    """Returns the bytes that it wrote, and whether those are all. It moves `sent` past them.

    It ends with the event that takes it past `room`. Many ticks share an event, until that is full
    or a tick has another kind to send. A backlog is written faster than it travels, so a `status`
    is repeated by bytes, of which the stream has `written` so many before.
    """
    at = begin = data = 0
    open_kind = -1
    for tick, (shard, number, excerpt) in enumerate(items.ticks):
        is_next = items.afters[excerpt, operator] <= sent[NUMBER, shard] < number
        if not is_next or items.issued[tick] < since:
            continue
        _advance(sent, shard, number - 1)
        for kind in range(sent[KINDS_SENT, shard], len(KINDS)):
            first, stop = items.spans[operator, tick, kind]
            skip = sent[ITEMS_SENT, shard] if kind == sent[KINDS_SENT, shard] else 0
            for pick in range(first + skip, stop):
                index = items.picks[pick]
                if pick + 1 < stop:  # an operator's items are scattered among the others'
                    ahead = items.picks[pick + 1]
                    prefetch(items.text, items.starts[ahead], items.starts[ahead + 1])
                item = items.text[items.starts[index] : items.starts[index + 1]]
                is_full = at - data + len(item) >= data_bytes and (may_split or pick == first)
                if open_kind >= 0 and (open_kind != kind or is_full):
                    at = _close(out, begin, data, at, open_kind, cluster, sent, since)
                    at = _put_status(out, begin, at, cluster, sent, since, status, written)
                    if at >= room:
                        return at, False
                    open_kind = -1
                if open_kind < 0:
                    begin, open_kind = at, kind
                    at = data = begin + head_bytes(sent.shape[1])
                at = put(out, at, item)
                is_last = pick + 1 == stop
                sent[KINDS_SENT, shard] = kind + is_last
                sent[ITEMS_SENT, shard] = 0 if is_last else pick + 1 - first
        _advance(sent, shard, number)
    if open_kind >= 0:
        at = _close(out, begin, data, at, open_kind, cluster, sent, since)
        at = _put_status(out, begin, at, cluster, sent, since, status, written)
    return at, True


@inner
def _advance(sent: Array, shard: int, number: int) -> None:
    if number > sent[NUMBER, shard]:
        sent[NUMBER, shard], sent[KINDS_SENT, shard], sent[ITEMS_SENT, shard] = number, 0, 0


@inner
def _close(
    out: Array, at: int, data: int, end: int, kind: int, cluster: bytes, sent: Array, since: float
) -> int:
    """The id is known only now, so the data has left room for the longest, and moves back."""
    at = put(out, put(out, at, b"event: "), _NAMES[_NAME_STARTS[kind] : _NAME_STARTS[kind + 1]])
    at = _put_id(out, put(out, at, b"\nid: "), cluster, sent, since)
    return put(out, put(out, put(out, at, b"\ndata: ["), out[data : end - 1]), b"]\n\n")


@inner
def _put_status(
    out: Array,
    begin: int,
    at: int,
    cluster: bytes,
    sent: Array,
    since: float,
    status: bytes,
    written: int,
) -> int:
    if not len(status) or (written + begin) // _STATUS_BYTES == (written + at) // _STATUS_BYTES:
        return at
    at = _put_id(out, put(out, at, b"event: status\nid: "), cluster, sent, since)
    return put(out, put(out, put(out, at, b"\ndata: "), status), b"\n\n")


@inner
def _put_id(out: Array, at: int, cluster: bytes, sent: Array, since: float) -> int:
    at = put(out, at, cluster)
    for shard in range(sent.shape[1]):
        at = put_integer(out, put(out, at, b"."), sent[NUMBER, shard])
        kinds, count = sent[KINDS_SENT, shard], sent[ITEMS_SENT, shard]
        if kinds:
            at = put(out, at, _LETTERS[kinds : kinds + 1])
        if count:
            at = put_integer(out, put(out, at, b"_"), count)
    return put_integer(out, put(out, at, b"~"), round(since * 1000)) if since else at

"""Receptions point at their verdict, so that neither frames nor lists of ids are stored twice.

Both tables have a column `message`. A reception with a `message` has the frame of the verdict with
the same one, and any other has its own. A verdict whose `receptions` is null used exactly the
receptions with its `message` that are marked `used`, in the order of their ids. Whatever does not
fit that is spelled out, so nothing depends on what the engine did.
"""

import secrets
from collections.abc import Iterator
from typing import Final, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array, inner, jit, kernel
from skywatch.base.records import runs
from skywatch.core.intake.records import RECEPTION
from skywatch.history.archive.tables.deriving import first_ids, reduced, restored
from skywatch.history.archive.tables.frames import Aircraft, among, frame_column, heads_and_bodies
from skywatch.history.archive.tables.records import by_receiver, columns_of, records_of
from skywatch.history.archive.tables.verdicts import replaced, with_floats

_PIECE_ROWS: Final = 600_000
_BAND_DEGREES: Final = 5
_SLOTS_PER_S: Final = 2.5  # a little more than an aircraft sends
_FIELDS: Final = ("receiver_row", *(RECEPTION.names or ()))
_HashTable: TypeAlias = tuple[Array, Array, Array, np.uint64]
"""Heads, bodies, slots that each hold a row of those or -1, and the hash's multiplier."""
_Lists: TypeAlias = tuple[Array, Array, Array]
"""The ids that verdicts name, the row that each would have, and how many each verdict names."""


def link(
    receptions: Array, verdicts: pa.Table, first_message: int
) -> tuple[Iterator[pa.Table], pa.Table]:
    """The receptions to store, a piece at a time, and the verdicts.

    `receptions` are in the order of their ids.
    """
    heads, bodies = heads_and_bodies(verdicts["frame"])
    owners = _owners(receptions, heads, bodies)
    firsts = first_ids(receptions)
    used, implied = _implied_lists(receptions, firsts, owners, verdicts["receptions"])
    pointed_at = np.zeros(len(verdicts) + 1, bool)  # the last takes those with no owner
    pointed_at[owners] = True
    order, messages = _arranged(verdicts, heads & 0xFFFFFF, pointed_at[:-1])
    messages += first_message
    lists = verdicts["receptions"].take(pa.array(np.arange(len(verdicts)), mask=implied))
    verdicts = replaced(verdicts, "receptions", lists)
    verdicts = verdicts.append_column("message", pa.array(messages, mask=~pointed_at[:-1])).take(
        order
    )

    return _pieces(receptions, firsts, owners, np.append(messages, 0), used), verdicts


def _pieces(
    receptions: Array, firsts: Array, owners: Array, messages: Array, used: Array
) -> Iterator[pa.Table]:
    order, clock = by_receiver(receptions), 0
    for rows in np.array_split(order, len(order) // _PIECE_ROWS + 1):
        own = (pointers := owners.take(rows)) < 0
        plain = columns_of(receptions, rows, without=("id", "head", "body"))
        columns = reduced(plain, firsts.take(rows), clock) | {
            "message": pa.array(messages.take(pointers), mask=own),
            "used": used.take(rows),
            "own_frame": _own_frames(receptions.take(rows[own]), own),
        }
        clock = int(receptions["clock"][rows[-1:]].sum())
        yield pa.table(columns)


class Unlinked(NamedTuple):
    receptions: Array  # in the order of the file
    owners: Array  # each one's row of the verdicts, or -1
    used: Array


def unlink(
    table: pa.Table,
    verdicts: pa.Table,
    aircraft: Aircraft,
    sent: tuple[float, float] | None = None,
    receivers: frozenset[int] | None = None,
) -> Unlinked:
    """The receptions that point at these verdicts, and those of these aircraft that point at none.

    Of the verdicts it needs only `frame` and `message`.
    """
    table, own = restored(table), table["message"].is_null().to_numpy()
    found = pc.index_in(table["message"], verdicts["message"].combine_chunks(), skip_nulls=True)
    owners, own_rows = found.fill_null(-1).to_numpy(), np.flatnonzero(own)
    own_heads, own_bodies = heads_and_bodies(table["own_frame"].drop_null())
    kept, frames = owners >= 0, owners.copy()
    kept[own_rows] = True if aircraft is None else among(aircraft)(own_heads)
    frames[own_rows] = len(verdicts) + np.arange(len(own_rows))
    if receivers is not None:
        kept &= among(receivers)(table["receiver_row"].to_numpy())
    if sent:
        times = table["server_time"].to_numpy() - table["lag_s"].to_numpy()
        kept &= (times >= sent[0]) & (times < sent[1])
    columns = {name: table[name] for name in table.column_names if name in _FIELDS}
    table = pa.table(columns | {"used": table["used"], "owner": owners, "frame": frames})
    table = table if kept.all() else table.filter(kept)
    heads, bodies = heads_and_bodies(verdicts["frame"])
    frames = table["frame"].to_numpy()
    table = table.append_column("head", [np.append(heads, own_heads).take(frames)])
    table = table.append_column("body", [np.append(bodies, own_bodies).take(frames)])
    return Unlinked(records_of(table, RECEPTION), *(table[n].to_numpy() for n in ("owner", "used")))


def with_lists(verdicts: pa.Table, unlinked: Unlinked) -> pa.Table:
    """With every verdict's `receptions`."""
    stored, ids = verdicts["receptions"], unlinked.receptions["id"][unlinked.used]
    owners = unlinked.owners[unlinked.used]
    offsets = np.append(0, np.bincount(owners, minlength=len(stored)).cumsum()).astype(np.int32)
    implied = pa.ListArray.from_arrays(offsets, _gathered(ids, owners, offsets))
    both = pa.concat_arrays([implied, stored.combine_chunks().cast(implied.type)])
    lists = both.take(np.arange(len(stored)) + len(stored) * stored.is_valid().to_numpy())
    return replaced(verdicts, "receptions", lists)


@jit
def _gathered(ids: Array, owners: Array, offsets: Array) -> Array:
    """Each verdict's ids, rising. They are few, and come nearly in order."""
    gathered, ends = np.empty_like(ids), offsets.copy()
    for row in range(len(ids)):
        place = ends[owners[row]]
        ends[owners[row]] += 1
        while place > offsets[owners[row]] and gathered[place - 1] > ids[row]:
            gathered[place] = gathered[place - 1]
            place -= 1
        gathered[place] = ids[row]
    return gathered


def _owners(receptions: Array, heads: Array, bodies: Array) -> Array:
    """For each reception, the row of the last verdict on the same frame, or -1."""
    if not len(heads) or not len(receptions):
        return np.full(len(receptions), -1, np.int32)
    slots = np.full(2 << len(heads).bit_length(), -1, np.int32)
    owners = np.empty(len(receptions), np.int32)
    mixer = np.uint64(secrets.randbits(64) | 1)  # so that no feeder can choose frames that collide
    _look_up(receptions, (heads, bodies, slots, mixer), owners)
    return owners


@kernel
def _look_up(receptions: Array, table: _HashTable, owners: Array) -> None:
    heads, bodies, slots, _ = table
    for row in range(len(heads)):
        slots[_slot(heads[row], bodies[row], table)] = row
    for place in range(len(receptions)):
        owners[place] = slots[_slot(receptions[place].head, receptions[place].body, table)]


@inner
def _slot(head: np.uint32, body: np.uint64, table: _HashTable) -> int:
    """Where this frame's row is, or would go."""
    heads, bodies, slots, mixer = table
    last = len(slots) - 1
    slot = int(np.int64((np.uint64(head) * mixer ^ body) * mixer >> np.uint64(36))) & last
    while slots[slot] >= 0 and (heads[slots[slot]] != head or bodies[slots[slot]] != body):
        slot = (slot + 1) & last
    return slot


def _implied_lists(
    receptions: Array, firsts: Array, owners: Array, lists: pa.ChunkedArray
) -> tuple[Array, Array]:
    """Which receptions to mark as used, and which verdicts' lists those marks give."""
    used, implied = np.zeros(len(receptions), bool), np.zeros(len(lists), bool)
    if len(receptions):
        named = pc.list_flatten(lists).to_numpy().astype(np.int64)
        counts = pc.list_value_length(lists).fill_null(0).to_numpy().astype(np.int64)
        starts = np.append(0, np.flatnonzero(firsts[1:] != firsts[:-1]) + 1)
        _find_places(firsts[starts], starts, named, places := np.empty_like(named))
        _mark(receptions, owners, (named, places, counts), used, implied)
    return used, implied


@kernel
def _find_places(firsts: Array, starts: Array, wanted: Array, places: Array) -> None:
    """Where each wanted id is, if it is there at all.

    Ids come in runs, one for each entry. Searching among those stays in the processor's cache.
    """
    for row, number in enumerate(wanted):
        run, count = 0, len(firsts)
        while count > 1:
            half = count // 2
            run += half * (firsts[run + half] <= number)
            count -= half
        places[row] = starts[run] + number - firsts[run]


@kernel
def _mark(receptions: Array, owners: Array, lists: _Lists, used: Array, implied: Array) -> None:
    named, places, counts = lists
    end = 0
    for verdict, count in enumerate(counts):
        start, end, fits = end, end + count, True
        for row in range(start, end):
            place = places[row]
            fits = fits and 0 <= place < len(owners) and owners[place] == verdict
            fits = fits and receptions[place].id == named[row]
            fits = fits and (row == start or named[row] > named[row - 1])
        implied[verdict] = fits
        for row in range(start, end if fits else start):
            used[places[row]] = True


def _arranged(verdicts: pa.Table, addresses: Array, needed: Array) -> tuple[Array, Array]:
    """An order of rows, by aircraft from west to east in bands, and each row's `message`.

    Its low byte tells the time, and the rest counts aircraft. So one receiver's pointers, which go
    to neighbours at about one time, differ little in every byte.
    """
    order = np.argsort(addresses, kind="stable")
    _, starts, counts = np.unique(addresses[order], return_index=True, return_counts=True)
    lasts = order[starts + counts - 1]
    lat, lon = (verdicts[name].take(lasts).cast(pa.float64()).to_numpy() for name in ("lat", "lon"))
    arranged = np.lexsort((lon, np.floor(lat / _BAND_DEGREES)))
    starts, counts = starts[arranged], counts[arranged]
    order, messages = order[runs(starts, counts)], np.zeros(len(order), np.int64)
    if len(rows := order[needed[order]]):
        times = np.nan_to_num(with_floats(verdicts.select(["time"]))["time"].to_numpy()[rows])
        first, last = np.quantile(times[:: len(times) // 1000 + 1], [0.01, 0.99])
        slots = ((times - first) * min(_SLOTS_PER_S, 200 / (last - first + 1))).clip(0, 255)
        _number(rows, addresses, slots.astype(np.int64), messages)
    return order, messages


@kernel
def _number(rows: Array, addresses: Array, slots: Array, messages: Array) -> None:
    start, last = -256, -1
    for place, row in enumerate(rows):
        if not place or addresses[row] != addresses[rows[place - 1]]:
            start = (last // 256 + 1) * 256
        messages[row] = last = max(last + 1, start + slots[place])


def _own_frames(receptions: Array, own: Array) -> pa.Array:
    """`receptions` are the rows that `own` picks. The dictionary is sorted, and so compresses."""
    heads, bodies = receptions["head"].copy(), receptions["body"].copy()
    lasts = _owners(receptions, heads, bodies)
    rows = np.flatnonzero(lasts == np.arange(len(lasts)))
    rows = rows[np.lexsort((bodies[rows], heads[rows]))]
    codes, indices = np.empty(len(lasts), np.int32), np.zeros(len(own), np.int32)
    codes[rows] = np.arange(len(rows))
    indices[own] = codes[lasts]
    frames = frame_column(heads[rows], bodies[rows]).cast(pa.binary())
    return pa.DictionaryArray.from_arrays(pa.array(indices, mask=~own), frames)

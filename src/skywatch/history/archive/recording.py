"""Turns the rows of the reception logs into a recording: each reception once, by server time.

A receiver with two connections has each reception recorded twice, perhaps hours apart. So the rows
are spread over temporary files by aircraft, merged there, and spread again by time. Memory does not
grow with the archive.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array, inner, kernel
from skywatch.base.records import join
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.frames import frame_bytes
from skywatch.core.intake.records import CLOCKED, FRAME, RECEPTION
from skywatch.history.archive.tables.contents import sent
from skywatch.history.archive.tables.frames import from_hex, heads_and_bodies

PIECE_ROWS: Final = 1_000_000
_MOST_PIECES: Final = 1 << 16
_THREADS: Final = 3
SAME_WITHIN_S: Final = 600.0
_MARGINS_S: Final = (30.0, SAME_WITHIN_S)  # between two copies' times, with a counter and without
_NO_REPEAT_WITHIN_S: Final = 0.2  # an aircraft sends its position every 0.4 to 0.6 s
_MIXER: Final = np.uint64(0x9E3779B97F4A7C15)
_NAMED: Final = np.dtype([("id", "i8"), ("head", "u4")])
_T = TypeVar("_T")


class Period(NamedTuple):
    since: float = -math.inf
    until: float = math.inf  # not included

    def has(self, times: Array) -> Array:
        inside: Array = (times >= self.since) & (times < self.until)
        return inside

    def widened(self, margin_s: float) -> "Period":
        return Period(self.since - margin_s, self.until + margin_s)


ALWAYS: Final = Period()


class Recording:
    """Of the receptions that were sent in a period. `folder` needs 40 bytes for each row.

    Add everything from `SAME_WITHIN_S` before it to as long after, and then take the frames.
    """

    def __init__(self, folder: Path, rows: int, period: Period = ALWAYS) -> None:
        self._folder, self._period = folder, period
        self._pieces = min(max(math.ceil(rows / PIECE_ROWS), 1), _MOST_PIECES)
        self._receptions = _Spread(folder / "receptions", RECEPTION, self._by_aircraft)
        self._named = _Spread(folder / "named", _NAMED, self._by_aircraft)
        self._times = [np.zeros(1)]  # a sample, which is never empty

    def add_receptions(self, receptions: Array) -> None:
        if self._period != ALWAYS:
            times, clocked = sent(receptions), receptions["flags"] & CLOCKED != 0
            near, far = (self._period.widened(s).has(times) for s in _MARGINS_S)
            receptions = receptions.compress(np.where(clocked, near, far))
        self._receptions.add(receptions)
        self._times.append(receptions["server_time"][:: max(PIECE_ROWS // 100, 1)].copy())

    def add_verdicts(self, verdicts: pa.Table) -> None:
        """The ids that they name are the ones that are kept."""
        if self._period != ALWAYS:
            wide = self._period.widened(SAME_WITHIN_S)
            verdicts = verdicts.filter(wide.has(verdicts["time"].to_numpy()))
        lists = verdicts["receptions"]
        named = np.zeros(len(ids := pc.list_flatten(lists)), _NAMED)
        heads, _ = heads_and_bodies(from_hex(verdicts["frame"]))
        named["id"], named["head"] = ids, heads[pc.list_parent_indices(lists).to_numpy()]
        self._named.add(named)

    def frames(self) -> Iterator[Array]:
        """FRAME arrays, in order."""
        times = np.sort(np.concatenate(self._times))
        edges = times[np.arange(1, self._pieces) * len(times) // self._pieces]
        by_time = _Spread(
            self._folder / "merged",
            RECEPTION,
            lambda rows: np.searchsorted(edges, rows["server_time"], "right"),
        )
        self._receptions.flush()
        self._named.flush()
        for merged in self._each(
            lambda i: once(self._receptions.take(i), self._named.take(i)["id"])
        ):
            inside = self._period.has(sent(merged))
            by_time.add(merged if inside.all() else merged.compress(inside))
        by_time.flush()
        yield from self._each(lambda piece: _as_frames(by_time.take(piece)))

    def _by_aircraft(self, records: Array) -> Array:
        return shard_of(records["head"], self._pieces)

    def _each(self, work: Callable[[int], _T]) -> Iterator[_T]:
        with ThreadPoolExecutor(_THREADS) as threads:
            ahead = deque[Future[_T]]()
            for piece in range(self._pieces):
                ahead.append(threads.submit(work, piece))
                if len(ahead) > _THREADS:
                    yield ahead.popleft().result()
            yield from (future.result() for future in ahead)


class _Spread:
    """Records in a file for each piece."""

    def __init__(self, folder: Path, dtype: np.dtype[np.void], piece_of: Callable[[Array], Array]):
        folder.mkdir()
        self._folder, self._dtype, self._piece_of = folder, dtype, piece_of
        self._held: list[Array] = []
        self._rows = 0

    def add(self, records: Array) -> None:
        self._held.append(records)
        self._rows += len(records)
        if self._rows >= PIECE_ROWS:
            self.flush()

    def flush(self) -> None:
        records, self._held, self._rows = join(self._held, self._dtype), [], 0
        pieces = self._piece_of(records).astype(np.uint16)
        ordered = records.take(np.argsort(pieces, kind="stable"))
        for piece, rows in enumerate(np.split(ordered, np.bincount(pieces).cumsum()[:-1])):
            if len(rows):
                with (self._folder / str(piece)).open("ab") as file:
                    file.write(rows.data)

    def take(self, piece: int) -> Array:
        path = self._folder / str(piece)
        records = np.fromfile(path, self._dtype) if path.exists() else np.zeros(0, self._dtype)
        path.unlink(missing_ok=True)
        return records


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
    alike = alike.take(np.lexsort((sent(alike), keys[suspected])))
    is_named = pc.is_in(alike["id"].copy(), pa.array(named.copy())).to_numpy(zero_copy_only=False)
    kept = np.zeros(len(alike), np.bool_)
    _merge(alike, is_named, kept)
    return join([rows.compress(~suspected), alike.compress(kept)])


@kernel
def _merge(rows: Array, is_named: Array, kept: Array) -> None:
    """Equal rows are next to each other, in the order that they were sent."""
    start = 0
    for end in range(1, len(rows) + 1):
        if end < len(rows) and _is_same_reception(rows, start, end):
            continue
        chosen = first = start
        for row in range(start, end):
            kept[row] = is_named[row]
            first = row if rows[row].server_time < rows[first].server_time else first
            earlier = rows[row].server_time < rows[chosen].server_time
            if is_named[row] > is_named[chosen] or (is_named[row] == is_named[chosen] and earlier):
                chosen = row
        kept[chosen] = True
        rows[chosen].server_time, rows[chosen].lag_s = rows[first].server_time, rows[first].lag_s
        start = end


@inner
def _is_same_reception(rows: Array, start: int, place: int) -> bool:
    """Whether this row is another copy of those from `start` up to it."""
    first, row = rows[start], rows[place]
    if (first.receiver, first.clock, first.head) != (row.receiver, row.clock, row.head):
        return False
    if first.body != row.body:
        return False
    apart_s = (row.server_time - row.lag_s) - (first.server_time - first.lag_s)
    if (first.flags | row.flags) & CLOCKED or (row.clock != 0 and apart_s < _NO_REPEAT_WITHIN_S):
        return True
    for earlier in range(start, place):  # with no running counter, a repeat is a new transmission
        if rows[earlier].connection == row.connection:
            return False
    return bool(row.clock != 0 or apart_s <= SAME_WITHIN_S)


def _as_frames(receptions: Array) -> Array:
    """By server time, and each receiver's at one time in the order that it sent them."""
    columns = {name: receptions[name].copy() for name in ("server_time", "receiver", "clock", "id")}
    order = pc.sort_indices(pa.table(columns), [(name, "ascending") for name in columns])
    ordered, frames = receptions.take(order.to_numpy()), np.zeros(len(receptions), FRAME)
    for name in (*columns, "signal"):
        frames[name] = ordered[name]
    frames["length"], frames["data"] = 14, frame_bytes(ordered["head"], ordered["body"])
    return frames

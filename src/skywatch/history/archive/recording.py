"""Turns the rows of the reception logs into a recording: each reception once, by server time.

A receiver with two connections has each reception recorded twice, perhaps hours apart. So the rows
are spread over temporary files by aircraft, merged there, and spread again by time. Those with no
counter are merged by receiver, to be lined up as whole streams. Memory does not grow with the
archive.
"""

import math
import os
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array, kernel
from skywatch.base.records import dealt, join, stable_order
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.frames import frame_bytes
from skywatch.core.intake.records import FRAME, RECEPTION
from skywatch.core.model.sites import first_rows
from skywatch.history.archive.heard import NAMED, Heard
from skywatch.history.archive.selection import EVERYTHING, Selection
from skywatch.history.archive.tables.contents import sent
from skywatch.history.archive.twins import TWIN, are_named, logged_rows, once

PIECE_ROWS: Final = 1_000_000
_MOST_PIECES: Final = 1 << 16
_THREADS: Final = min(len(os.sched_getaffinity(0)), 8)  # each needs up to 0.4 GB
_T = TypeVar("_T")


class Piece(NamedTuple):
    frames: Array  # FRAME
    logged_ids: pa.Array  # for each frame; see `logged_rows`
    logged_times: pa.Array


class _Merged(NamedTuple):
    receptions: Array
    twins: Array


class Recording:
    """Of the receptions that were sent in a period and any spells. `folder` needs room for all.

    Add them and their twins, and then take the pieces.
    `ids` has the receiver of each row of the registry.
    """

    def __init__(
        self, folder: Path, rows: int, ids: Sequence[str], selection: Selection = EVERYTHING
    ) -> None:
        self._first_rows = first_rows(ids)
        self._folder, self._selection = folder, selection
        self._pieces = min(max(math.ceil(rows / PIECE_ROWS), 1), _MOST_PIECES)
        self._receptions = _Spread(folder / "receptions", RECEPTION, self._by_aircraft)
        self._named = _Spread(folder / "named", NAMED, self._by_aircraft)
        self._counterless = _Spread(folder / "counterless", RECEPTION, self._by_receiver)
        self._named_counterless = _Spread(folder / "named-rows", RECEPTION, self._by_receiver)
        self._counts = np.zeros(len(ids), np.int64)  # of each receiver's rows with no counter
        self._timed = _Spread(folder / "merged", RECEPTION, self._by_time)
        self._twins = _Spread(folder / "twins", TWIN, self._by_time)
        self._edges = np.zeros(0)  # of its pieces
        self._times = [np.zeros(1)]  # a sample, which is never empty

    def add(self, heard: Heard) -> None:
        """The ids that verdicts name are the ones that are kept."""
        receptions = heard.receptions
        if (self._first_rows != np.arange(len(self._first_rows))).any():
            receptions = receptions.copy()
            receptions["receiver"] = self._first_rows[receptions["receiver"]]
        self._receptions.add(receptions)
        np.add.at(self._counts, receptions["receiver"][receptions["clock"] == 0], 1)
        self._named.add(heard.named)
        self._times.append(receptions["server_time"][:: max(PIECE_ROWS // 100, 1)].copy())

    def pieces(self) -> Iterator[Piece]:
        """In order."""
        times = np.sort(np.concatenate(self._times))
        self._edges = times[np.arange(1, self._pieces) * len(times) // self._pieces]
        self._receptions.flush()
        self._named.flush()
        for merged, counterless, named in _each(self._merged_by_counters, self._pieces):
            self._keep(merged)
            self._counterless.add(counterless)
            self._named_counterless.add(named)
        self._counterless.flush()
        self._named_counterless.flush()
        for merged in _each(self._merged_by_streams, math.ceil(self._counts.sum() / PIECE_ROWS)):
            self._keep(merged)
        self._timed.flush()
        self._twins.flush()
        yield from _each(self._piece, self._pieces)

    def close(self) -> None:
        """After this, nothing more is written to the folder."""
        by_receiver = self._counterless, self._named_counterless
        for spread in (self._receptions, self._named, *by_receiver, self._timed, self._twins):
            spread.close()

    def _keep(self, merged: _Merged) -> None:
        self._timed.add(merged.receptions)
        self._twins.add(merged.twins)

    def _piece(self, piece: int) -> Piece:
        frames = _as_frames(self._timed.take(piece))
        return Piece(frames, *logged_rows(frames["id"], self._twins.take(piece)))

    def _merged_by_counters(self, piece: int) -> tuple[_Merged, Array, Array]:
        """Also the rows that have none, and those of them that verdicts name."""
        rows, named = self._receptions.take(piece), self._named.take(piece)["id"]
        others = rows.compress(rows["clock"] == 0)
        if not len(others):
            return self._merged(rows, named), others, others
        merged = self._merged(rows.compress(rows["clock"] != 0), named)
        return merged, others, others.compress(are_named(others, named))

    def _merged_by_streams(self, piece: int) -> _Merged:
        named = self._named_counterless.take(piece)["id"]
        return self._merged(self._counterless.take(piece), named)

    def _merged(self, rows: Array, named: Array) -> _Merged:
        twins: list[Array] = []
        merged = once(rows, named, twins.append)
        if self._selection != EVERYTHING:
            merged = merged.compress(self._selection.period.has(sent(merged)))
            merged = merged.compress(self._selection.in_spells(merged["head"], sent(merged)))
        return _Merged(merged, join(twins, TWIN))

    def _by_aircraft(self, records: Array) -> Array:
        return shard_of(records["head"], self._pieces)

    def _by_receiver(self, records: Array) -> Array:
        """One that has too many rows for a piece is shared out by aircraft."""
        firsts = (np.cumsum(self._counts) - self._counts) // PIECE_ROWS
        shares = np.maximum(self._counts // PIECE_ROWS, 1)[records["receiver"]]
        return np.asarray(firsts[records["receiver"]] + self._by_aircraft(records) % shares)

    def _by_time(self, records: Array) -> Array:
        return np.searchsorted(self._edges, records["server_time"], "right")


def _each(work: Callable[[int], _T], pieces: int) -> Iterator[_T]:
    with ThreadPoolExecutor(_THREADS) as threads:
        ahead = deque[Future[_T]]()
        for piece in range(pieces):
            ahead.append(threads.submit(work, piece))
            if len(ahead) > _THREADS:
                yield ahead.popleft().result()
        yield from (future.result() for future in ahead)


class _Spread:
    """Records in a file for each piece, in the order given. Threads deal and write them."""

    def __init__(self, folder: Path, dtype: np.dtype[np.void], piece_of: Callable[[Array], Array]):
        folder.mkdir()
        self._folder, self._dtype, self._piece_of = folder, dtype, piece_of
        self._held: list[Array] = []
        self._rows, self._sizes = 0, Counter[int]()
        self._threads = ThreadPoolExecutor(_THREADS)
        self._dealing, self._writing = deque[Future[list[Array]]](), deque[Future[None]]()

    def add(self, records: Array) -> None:
        self._held.append(records)
        self._rows += len(records)
        if self._rows >= PIECE_ROWS // 2:
            self.flush(leaving=_THREADS // 2)

    def flush(self, leaving: int = 0) -> None:
        self._dealing.append(self._threads.submit(self._deal, self._held))
        self._held, self._rows = [], 0
        while len(self._dealing) > leaving:
            pieces = self._dealing.popleft().result()
            self._writing.append(self._threads.submit(self._write, pieces, self._sizes.copy()))
            self._sizes.update({piece: rows.nbytes for piece, rows in enumerate(pieces)})
        while len(self._writing) > leaving:
            self._writing.popleft().result()

    def take(self, piece: int) -> Array:
        path = self._folder / str(piece)
        records = np.fromfile(path, self._dtype) if path.exists() else np.zeros(0, self._dtype)
        path.unlink(missing_ok=True)
        return records

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)

    def _deal(self, held: list[Array]) -> list[Array]:
        records = held[0] if len(held) == 1 else join(held, self._dtype)
        pieces = self._piece_of(records)
        return dealt(records, pieces, int(pieces.max(initial=0)) + 1)

    def _write(self, pieces: list[Array], starts: Counter[int]) -> None:
        for piece, rows in enumerate(pieces):
            if len(rows):
                (path := self._folder / str(piece)).touch()
                with path.open("r+b") as file:
                    file.seek(starts[piece])
                    file.write(rows.data)


def _as_frames(receptions: Array) -> Array:
    """By server time, and each receiver's at one time in the order that it sent them."""
    frames = np.zeros(len(receptions), FRAME)
    if not len(frames):
        return frames
    times = pa.array(receptions["server_time"].copy()).dictionary_encode()
    ranks = np.argsort(np.argsort(times.dictionary.to_numpy())).take(times.indices.to_numpy())
    ordered = receptions.take(stable_order(receptions["receiver"], ranks))
    order = np.arange(len(ordered))
    _order_bursts(ordered, order)
    _fill(ordered, frame_bytes(ordered["head"], ordered["body"]), order, frames)
    return frames


@kernel
def _order_bursts(rows: Array, order: Array) -> None:
    """Sorts the rows of one receiver and time by counter and id. Most are few, so by Shell."""
    start = 0
    for end in range(1, len(rows) + 1):
        first, after = rows[start], rows[min(end, len(rows) - 1)]
        same = (first.server_time, first.receiver) == (after.server_time, after.receiver)
        if same and end < len(rows):
            continue
        gap = end - start
        while gap > 1:
            gap = gap // 3 + 1 if gap > 16 else 1
            for place in range(start + gap, end):
                row = order[place]
                while place - gap >= start:
                    other = rows[order[place - gap]]
                    if (other.clock, other.id) <= (rows[row].clock, rows[row].id):
                        break
                    order[place] = order[place - gap]
                    place -= gap
                order[place] = row
        start = end


@kernel
def _fill(rows: Array, data: Array, order: Array, frames: Array) -> None:
    for place, frame in enumerate(frames):
        row = rows[order[place]]
        frame.id, frame.server_time, frame.clock = row.id, row.server_time, row.clock
        frame.receiver, frame.signal = row.receiver, row.signal
        frame.length = 14 if row.head >> 31 else 7  # the first bit of the downlink format tells
        for byte in range(frame.length):
            frame.data[byte] = data[order[place], byte]

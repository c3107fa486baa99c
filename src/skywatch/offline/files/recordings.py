"""Recordings: one row for each frame, in the order that the server saw them."""

import logging
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from skywatch.base.errors import InputError
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake.records import FRAME
from skywatch.offline.files.tables import Rows, is_parquet, is_text, read_csv, read_parquet
from skywatch.offline.files.writer import as_text_cells

COLUMNS = ("receiver", "server_time", "clock", "signal", "frame")
FIRST_TIME = 600.0
"""The engine takes a time of 0 to mean long ago."""

_DISORDER_S = 10.0
_ROUNDED_ROWS = 100
_COARSEST_S = 5
_LAST_TIME = 1e10  # in the year 2286, so milliseconds are refused
_HEX_DIGITS = np.array(["0123456789abcdef".find(chr(byte).lower()) for byte in range(256)])
_ROUNDED = r"^[^.,]*[1-9][^.,]*([.,]\d{0,9})?[eE]"
_UNROUNDED = r"[.,]\d{10,}[eE]|^\s*(\d[.,]?){12}"

_log = logging.getLogger(__name__)


def read_frames(paths: Sequence[Path], ids: Sequence[str]) -> Iterator[Array]:
    """FRAME arrays, none of them empty. `id` counts rows from 0, on through all the files.

    `receiver` is an index into `ids`. As in a live feed, a frame from an unknown receiver or one
    that cannot be a frame is passed over; a warning counts them. Any other bad value is an error.
    """
    receivers = _Receivers(ids)
    first_id, latest = 0, -np.inf
    for path in paths:
        skipped, kept = _Skipped(), 0
        parquet = is_parquet(path)
        for rows in read_parquet(path, COLUMNS, "receiver") if parquet else read_csv(path, COLUMNS):
            frames, usable, latest = _frames(rows, receivers, first_id, latest)
            first_id += len(rows)
            if usable < len(frames):
                unknown, junk = frames["receiver"] < 0, frames["length"] == 0
                skipped.add(rows, unknown, "receiver", "is not in the list of receivers")
                skipped.add(rows, junk & ~unknown, "frame", "is not 2, 7 or 14 bytes, raw or hex")
                frames = frames[~(unknown | junk)]
            if len(frames):
                kept += len(frames)
                yield frames
        skipped.report(kept)


def count_rows(paths: Sequence[Path]) -> int | None:
    """For a progress bar. None unless the files are Parquet, which says without being read."""
    try:
        return sum(pq.read_metadata(path).num_rows for path in paths)
    except pa.ArrowInvalid:
        return None


class _Skipped:
    def __init__(self) -> None:
        self._first: dict[str, str] = {}
        self._counts: Counter[str] = Counter()

    def add(self, rows: Rows, bad: Array, name: str, cause: str) -> None:
        if bad.any():
            self._first.setdefault(name, rows.describe(int(bad.argmax()), name, cause))
            self._counts[name] += int(bad.sum())

    def report(self, kept: int) -> None:
        for name, first in self._first.items():
            if not kept:
                raise InputError(f"{first}, and no row of this file can be used")
            _log.warning("Warning: %s. Rows skipped for this: %d", first, self._counts[name])


class _Receivers:
    """Finds receivers' rows. Batches of one Parquet row group share their dictionary of names."""

    def __init__(self, ids: Sequence[str]) -> None:
        self._ids = pa.array(ids, pa.string())
        self._cells = as_text_cells(self._ids)  # as an exported CSV has them
        self._names, self._rows = pa.nulls(0), np.full(1, -1, np.int32)

    def rows_of(self, column: pa.Array) -> Array:
        coded = column.dictionary_encode()
        if not coded.dictionary.equals(self._names):
            self._names = coded.dictionary
            names = self._names.cast(pa.string())
            rows = pc.coalesce(*(pc.index_in(names, each) for each in (self._ids, self._cells)))
            self._rows = np.append(rows.fill_null(-1), np.int32(-1))  # the last is for no name
        return np.asarray(self._rows.take(coded.indices.fill_null(len(self._names))))


def _frames(
    rows: Rows, receivers: _Receivers, first_id: int, latest: float
) -> tuple[Array, int, float]:
    """The frames, how many of them can be used, and the latest time so far."""
    for name in ("server_time", "clock"):
        _refuse_rounded(rows, name)
    frames = np.zeros(len(rows), FRAME)
    column = rows.columns["frame"]
    try:
        raw = column.cast(pa.large_binary())
    except pa.ArrowException as error:
        raise InputError(f"{rows.path}: frame holds {column.type}, not bytes or text") from error
    raw = raw.fill_null(b"")
    _, offsets, data = raw.buffers()
    times = _frozen(rows.unix_times("server_time", _LAST_TIME))
    _refuse_single_precision(rows, times)
    signals = rows.numbers("signal", 0, 255, empty=0)
    rows.refuse(signals % 1 != 0, "signal", "is not whole, as the Beast signal byte is")
    clocks = rows.numbers("clock", 0, 2**48 - 1, empty=0)
    rows.refuse(clocks % 1 != 0, "clock", "is not whole; give the raw count of 12 MHz ticks")
    _refuse_single_precision_clocks(rows, clocks)
    usable = _fill(
        frames,
        first_id,
        receivers.rows_of(rows.columns["receiver"]),
        times,
        _frozen(clocks),
        _frozen(signals),
        _frozen(np.frombuffer(offsets, np.int64)[raw.offset :]),
        _frozen(np.frombuffer(data or b"", np.uint8)),
        is_text(column),
    )
    _refuse_coarse_times(rows, frames, latest)
    early, latest = _first_early(times, latest)
    if early < len(times):
        cause = (
            f"is over {_DISORDER_S:g} s before an earlier row; give rows and files in time order"
        )
        raise InputError(rows.describe(early, "server_time", cause))
    cause = "is not Unix seconds; add the time at which the recording began"
    rows.refuse(times < FIRST_TIME, "server_time", cause)
    return frames, usable, latest


def _refuse_rounded(rows: Rows, name: str) -> None:
    """Other programs drop only trailing zeros, so most of their numbers have more digits."""
    if (short := rows.matches(name, _ROUNDED)).any() and rows.matches(name, _UNROUNDED).any():
        short = short & rows.matches(name, r"E\+")  # as only spreadsheets write it
    cause = "has been rounded by a spreadsheet; format the column to show every digit"
    rows.refuse(short, name, cause)


def _refuse_single_precision(rows: Rows, times: Array) -> None:
    """Also where the times were widened again. Then many must show it, as a few may by chance."""
    last = np.float32(times[-1])
    step_s = float(np.spacing(last))
    if step_s <= 0.01 or float(last) != times[-1]:
        return
    widened = len(times) >= _ROUNDED_ROWS and step_s > 1 and (times.astype("f4") == times).all()
    if rows.columns["server_time"].type == pa.float32() or (widened and np.ptp(times)):
        cause = f"was saved as float32, which rounds it to steps of {step_s:g} s; use float64"
        raise InputError(f"{rows.path}: server_time {cause}")


def _refuse_single_precision_clocks(rows: Rows, clocks: Array) -> None:
    """After six minutes of a receiver's uptime, float32 rounds its counter by kilometres."""
    if (clocks[:_ROUNDED_ROWS].astype("f4") != clocks[:_ROUNDED_ROWS]).any():
        return
    is_narrow = rows.columns["clock"].type == pa.float32() and clocks.max(initial=0) > 2**24
    large = np.unique(clocks[clocks > 2**32])
    if is_narrow or (len(large) >= _ROUNDED_ROWS and (large.astype("f4") == large).all()):
        cause = "was saved as float32, which rounds it too far to time anything; use int64"
        raise InputError(f"{rows.path}: clock {cause}")


def _refuse_coarse_times(rows: Rows, frames: Array, latest: float) -> None:
    """With no counter, intake dates a frame by its place in its batch. That fails in long ones."""
    times = frames["server_time"]
    if len(times) < _ROUNDED_ROWS or times[-1] % 1 or (times % 1).any() or frames["clock"].any():
        return
    seconds = np.unique(np.append(times, latest if latest.is_integer() else times[0]))
    step_s = np.gcd.reduce(seconds.astype(np.int64))
    if len(seconds) > 1 and step_s > _COARSEST_S:
        cause = f"is rounded to steps of {step_s} s, and no row has a clock to date it by"
        raise InputError(f"{rows.path}: server_time {cause}; give it to the second or better")


def _frozen(array: Array) -> Array:
    """Arrow's arrays are read-only or not by chance, and Numba would compile for each mixture."""
    array.flags.writeable = False
    return array


@kernel
def _first_early(times: Array, latest: float) -> tuple[int, float]:
    """Servers' clocks differ a little. More than that means rows or files out of order."""
    for row, time in enumerate(times):
        if time < latest - _DISORDER_S:
            return row, latest
        latest = max(latest, time)
    return len(times), latest


@kernel
def _fill(
    frames: Array,
    first_id: int,
    receivers: Array,
    times: Array,
    clocks: Array,
    signals: Array,
    offsets: Array,
    data: Array,
    is_text: bool,
) -> int:
    usable = 0
    for i in range(len(frames)):
        frame = frames[i]
        frame.id, frame.receiver, frame.server_time = first_id + i, receivers[i], times[i]
        frame.clock, frame.signal = clocks[i], signals[i]
        _fill_bytes(frame, data, offsets[i], offsets[i + 1] - offsets[i], True)
        if not (frame.length or is_text):
            _fill_bytes(frame, data, offsets[i], offsets[i + 1] - offsets[i], False)
        usable += frame.length > 0 and frame.receiver >= 0
    return usable


@inner
def _fill_bytes(frame: Record, data: Array, at: int, size: int, is_hex: bool) -> None:
    """Leaves `length` at 0 unless this is a frame."""
    length = size >> is_hex
    if length << is_hex != size or (length != 2 and length != 7 and length != 14):
        return
    for i in range(length):
        if is_hex:
            byte = _HEX_DIGITS[data[at + 2 * i]] << 4 | _HEX_DIGITS[data[at + 2 * i + 1]]
            if byte < 0:
                return
            frame.data[i] = byte
        else:
            frame.data[i] = data[at + i]
    frame.length = length

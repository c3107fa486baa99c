"""The rows of `verdict_table` as JSON, in compiled code. A test holds the two alike."""

import math
import operator
import sys
from collections.abc import Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from skywatch.base.cache import LINE, prefetch
from skywatch.base.jit import Array, inner, kernel
from skywatch.core.engine.judging.fingerprint.rivals import FINEST_KM
from skywatch.core.engine.outcome import UNTOLD, Outcome, TimeBasis, Verdict, VerdictRow
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.intake.frames import frame_bytes
from skywatch.live.gateway.spelling import (
    put,
    put_callsign,
    put_decimal,
    put_hex,
    put_integer,
    put_unsigned,
)

_ROW_BYTES, _ID_BYTES = 880, 21  # at most, besides `issued` and a model's name

Piece: TypeAlias = tuple[bytes | memoryview, int]
"""Some items of a JSON array, without its brackets, and how many they are."""


class VerdictJson:
    """One tick's verdicts. Each is spelled only when it is sent, so its bytes are in the cache."""

    def __init__(self, outcome: Outcome) -> None:
        rows = np.ascontiguousarray(outcome.verdicts)
        issued, model = map(msgspec.json.encode, (float(outcome.issued), outcome.model))
        self._count, self._row_bytes = len(rows), _ROW_BYTES + len(issued) + len(model)
        self._longest = self._row_bytes + _ID_BYTES * int(rows["used"].max(initial=0))
        self._tick = (
            rows,
            np.ascontiguousarray(outcome.receptions),
            rows["used"].cumsum(dtype=np.int64),
            frame_bytes(rows["head"], rows["body"]),
            np.frombuffer(issued, np.uint8),
            np.frombuffer(model, np.uint8),
            int(outcome.issued),
        )

    def pieces(
        self, rows: Array, starts: Sequence[int], stops: Sequence[int], most_bytes: int
    ) -> list[Piece]:
        """Returns the start of each run of `rows`: those that surely fit, and at least one.

        The runs are in rising order. One that is repeated goes on from the rows that have fitted.
        """
        sizes = [*map(operator.sub, stops, starts)]
        room = min(most_bytes, max(sizes) * self._longest)
        total = min(len(sizes) * max(room, self._longest), sum(sizes) * self._longest)
        out, runs = np.empty(total, np.uint8), np.array((starts, stops, stops), np.int64)
        _write_runs(out, room - self._row_bytes, rows, runs, *self._tick)
        text, (begins, counts, ends) = out.data, runs.tolist()
        return [(text[a:b], count) for a, b, count in zip(begins, ends, counts, strict=True)]

    def array(self) -> bytes:
        rows = np.arange(self._count, dtype="u4")
        ((every, _),) = self.pieces(rows, [0], [self._count], sys.maxsize)
        return b"".join([b"[", every, b"]"])


@kernel
def _write_runs(
    out: Array,
    room: int,
    picked: Array,
    runs: Array,
    rows: Array,
    used: Array,
    ends: Array,
    frames: Array,
    issued: Array,
    model: Array,
    second: int,
) -> None:
    """A column of `runs` holds where a run of `picked` starts and stops. It gets where the text
    begins, how many rows fitted, and where the text ends.

    `room` is for each run, less what a row takes besides its ids.
    """
    at = done = 0
    for run in range(runs.shape[1]):
        first, begin, limit, count = max(runs[0, run], done), at, at + room, 0
        for index in picked[first : runs[1, run]]:
            row, aircraft = rows[index], frames[index, 1:4]
            if count and at + row.used * _ID_BYTES > limit:
                break
            _fetch_ahead(picked[first + count :], rows, used, ends, frames)
            at = _put_finding(out, _put_names(out, at, row, aircraft, second), row)
            at = put_hex(out, put(out, at, b',"frame":"'), frames[index])
            at = _put_time(out, at, row)
            at = put(out, put(out, at, b',"issued":'), issued)
            at = put_decimal(out, put(out, at, b',"lat":'), row.lat, 6)
            at = put_decimal(out, put(out, at, b',"lon":'), row.lon, 6)
            at = put(out, put(out, at, b',"model":'), model)
            at = _put_receptions(out, at, used[ends[index] - row.used : ends[index]])
            at = _put_incident(out, at, row, aircraft)
            at = put_callsign(out, put(out, at, b',"callsign":'), row.callsign)
            altitude_ft = cpr.altitude_m(np.int64(row.body).item()) / cpr.FOOT_M
            at = put_decimal(out, put(out, at, b',"altitude_ft":'), altitude_ft, 0)
            at = put(out, at, b',"outvoted":true},' if row.outvoted else b',"outvoted":false},')
            count += 1
        done = first + count
        runs[0, run], runs[1, run], runs[2, run] = begin, count, max(at - 1, begin)  # less a comma


@inner
def _fetch_ahead(picked: Array, rows: Array, used: Array, ends: Array, frames: Array) -> None:
    """An operator's rows are scattered among the others'. A row tells where its ids are."""
    if len(picked) > 4:
        prefetch(rows[picked[4]], 0, rows.itemsize + LINE)
        prefetch(ends[picked[4] :], 0, 1)
        prefetch(frames[picked[4]], 0, 1)
    if len(picked) > 2:
        end = ends[picked[2]] * used.itemsize
        prefetch(used, end - rows[picked[2]].used * used.itemsize, end + LINE)


@inner
def _put_names(out: Array, at: int, row: VerdictRow, aircraft: Array, second: int) -> int:
    at = put(out, put_hex(out, put(out, at, b'{"id":"'), aircraft), b"-late" if row.late else b"-")
    at = put_integer(out, at, row.late_number if row.late else row.seq)
    at = put_integer(out, put(out, at, b"-"), row.revision)
    at = put_integer(out, put(out, at, b"-"), second)
    at = put(out, put_hex(out, put(out, at, b'","aircraft":"'), aircraft), b'","seq":')
    if row.late:
        at = put(out, at, b'null,"after_seq":')
        at = put(out, at, b"null") if row.seq == UNTOLD else put_integer(out, at, row.seq)
    else:
        at = put(out, put_integer(out, at, row.seq), b',"after_seq":null')
    return put_integer(out, put(out, at, b',"revision":'), row.revision)


@inner
def _stated_km(km: float) -> float:
    return float(np.ceil(np.float64(km) * 100) / 100)


@inner
def _put_finding(out: Array, at: int, row: VerdictRow) -> int:
    verdict, resolution_km = row.verdict, _stated_km(row.resolution_km)
    is_checked = row.vertical_resolution_km > 0 and not np.isnan(resolution_km)
    vertical_km = _stated_km(row.vertical_resolution_km) if is_checked else math.nan
    name = b'"suspect"' if verdict == Verdict.SUSPECT.value else b'"insufficient_coverage"'
    at = put(
        out, put(out, at, b',"verdict":'), b'"clean"' if verdict == Verdict.CLEAN.value else name
    )
    at = put_decimal(out, put(out, at, b',"resolution_km":'), resolution_km, 2)
    at = put_decimal(out, put(out, at, b',"vertical_resolution_km":'), vertical_km, 2)
    basis = b'"fingerprint"' if resolution_km >= FINEST_KM else b'"timing"'
    return put(out, put(out, at, b',"basis":'), b"null" if np.isnan(resolution_km) else basis)


@inner
def _put_time(out: Array, at: int, row: VerdictRow) -> int:
    at = put(out, put_decimal(out, put(out, at, b'","time":'), row.time, 3), b',"time_basis":')
    basis = b'"sent"' if row.time_basis == TimeBasis.SENT.value else b'"arrived"'
    return put(out, at, b"null" if row.time_basis == TimeBasis.UNSTATED.value else basis)


@inner
def _put_receptions(out: Array, at: int, ids: Array) -> int:
    at = put(out, at, b',"receptions":[')
    for each in ids:
        at = put(out, put_unsigned(out, at, np.uint64(each)), b",")
    return put(out, at - min(len(ids), 1), b"]")


@inner
def _put_incident(out: Array, at: int, row: VerdictRow, aircraft: Array) -> int:
    if row.incident:
        at = put_hex(out, put(out, at, b',"incident":"'), aircraft)
        at = put(out, put_integer(out, put(out, at, b"-"), row.incident), b'","confidence":')
        at = put(out, at, b'"confirmed"' if row.confirmed else b'"unconfirmed"')
    else:
        at = put(out, at, b',"incident":null,"confidence":null')
    at = put_decimal(out, put(out, at, b',"true_lat":'), row.true_lat, 4)
    at = put_decimal(out, put(out, at, b',"true_lon":'), row.true_lon, 4)
    return put_decimal(out, put(out, at, b',"true_radius_km":'), row.true_radius_km, 2)

"""The rows of `verdict_table` as JSON, in compiled code. A test holds the two alike."""

import math

import msgspec
import numpy as np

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

_ROW_BYTES, _ID_BYTES = 880, 21  # at most, besides a model's name


def most_bytes(outcome: Outcome) -> int:
    """Of its verdicts' JSON. A letter of the model's name may take six."""
    row_bytes = _ROW_BYTES + 6 * len(outcome.model)
    return len(outcome.verdicts) * row_bytes + len(outcome.receptions) * _ID_BYTES


def write_verdicts(out: Array, at: int, ends: Array, outcome: Outcome) -> int:
    """Those for which `ends` is not zero, each with a comma. It gets where each one ends."""
    rows, ids = map(np.ascontiguousarray, (outcome.verdicts, outcome.receptions))
    issued, model = map(msgspec.json.encode, (float(outcome.issued), outcome.model))
    frames = frame_bytes(rows["head"], rows["body"])
    return _write_verdicts(out, at, ends, rows, ids, frames, issued, model, int(outcome.issued))


def verdict_array(outcome: Outcome) -> bytes:
    out, every = np.empty(most_bytes(outcome), np.uint8), np.ones(len(outcome.verdicts), np.int64)
    return b"[%b]" % out[: write_verdicts(out, 0, every, outcome)][:-1].tobytes()


@kernel
def _write_verdicts(
    out: Array,
    at: int,
    ends: Array,
    rows: Array,
    ids: Array,
    frames: Array,
    issued: bytes,
    model: bytes,
    second: int,
) -> int:
    used = 0
    for index in range(len(rows)):
        row, aircraft = rows[index], frames[index, 1:4]
        if ends[index]:
            at = _put_finding(out, _put_names(out, at, row, aircraft, second), row)
            at = put_hex(out, put(out, at, b',"frame":"'), frames[index])
            at = _put_time(out, at, row)
            at = put(out, put(out, at, b',"issued":'), issued)
            at = put_decimal(out, put(out, at, b',"lat":'), row.lat, 6)
            at = put_decimal(out, put(out, at, b',"lon":'), row.lon, 6)
            at = put(out, put(out, at, b',"model":'), model)
            at = _put_receptions(out, at, ids[used : used + row.used])
            at = _put_incident(out, at, row, aircraft)
            at = put_callsign(out, put(out, at, b',"callsign":'), row.callsign)
            altitude_ft = cpr.altitude_m(np.int64(row.body).item()) / cpr.FOOT_M
            at = put_decimal(out, put(out, at, b',"altitude_ft":'), altitude_ft, 0)
            at = put(out, at, b',"outvoted":true},' if row.outvoted else b',"outvoted":false},')
        ends[index], used = at, used + row.used
    return at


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

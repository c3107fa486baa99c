"""The rows of `verdict_table` as JSON, in compiled code. A test holds the two alike."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from skywatch.base.jit import Array, inner, jit, kernel
from skywatch.base.records import join
from skywatch.core.engine.callsigns import CHARACTERS, SHIFTS
from skywatch.core.engine.judging.fingerprint.rivals import FINEST_KM
from skywatch.core.engine.outcome import UNTOLD, VERDICT, Outcome, TimeBasis, Verdict, VerdictRow
from skywatch.core.engine.tables import altitudes_ft, stated_km, stated_vertical_km
from skywatch.core.intake.frames import frame_bytes
from skywatch.formats.routes import Recipients
from skywatch.live.gateway.spelling import put, put_decimal, put_hex, put_integer

_ROW_BYTES, _ID_BYTES = 880, 21  # at most, besides a model's name
_SPACE = ord(" ")


class _Ticks(NamedTuple):
    ends: Array  # of each one's rows
    seconds: Array
    texts: Array  # each one's `issued` and then its `model`, as JSON
    cuts: Array


class VerdictJson:
    """Every row of these outcomes, in order. Give many, since a call has a fixed cost."""

    def __init__(self, outcomes: Sequence[Outcome]) -> None:
        rows = join([each.verdicts for each in outcomes], VERDICT)
        used = join([each.receptions for each in outcomes], np.int64)
        texts = [msgspec.json.encode(v) for o in outcomes for v in (float(o.issued), o.model)]
        ticks = _Ticks(
            np.cumsum([len(each.verdicts) for each in outcomes], dtype=np.int64),
            np.array([each.issued for each in outcomes], np.int64),
            np.frombuffer(b"".join(texts), np.uint8),
            np.cumsum([0, *map(len, texts)]),
        )
        room = len(rows) * (_ROW_BYTES + max(map(len, texts), default=0)) + len(used) * _ID_BYTES
        self._text, self._cuts = np.empty(room, np.uint8), np.zeros(len(rows) + 1, np.int64)
        self._late = np.array(rows["late"])
        derived = (
            stated_km(rows["resolution_km"]),
            stated_vertical_km(rows),
            altitudes_ft(rows["body"]),
        )
        frames = frame_bytes(rows["head"], rows["body"])
        _write(self._text, self._cuts, rows, used, ticks, frames, *derived)

    def array(self) -> bytes:
        return b"[%b]" % self._text[: self._cuts[-1]][:-1].tobytes()

    def shares(self, recipients: Recipients, first: int) -> dict[str, tuple[bytes, bytes]]:
        """Each operator's verdicts and its late ones, as arrays without their brackets.

        The recipients' rows count from `first`.
        """
        rows, starts = recipients.rows.astype(np.int64) + first, np.array(recipients.starts)
        text, cuts = _gather(self._text, self._cuts, self._late, rows, starts)
        view = text.data
        pieces = (bytes(view[start:end][:-1]) for start, end in pairwise(cuts.tolist()))
        return {name: (next(pieces), next(pieces)) for name in recipients.operators}


@jit
def _gather(
    text: Array, cuts: Array, late: Array, rows: Array, starts: Array
) -> tuple[Array, Array]:
    size = at = 0
    for row in rows:
        size += cuts[row + 1] - cuts[row]
    out, ends = np.empty(size, np.uint8), np.zeros(2 * len(starts) - 1, np.int64)
    for piece in range(len(ends) - 1):
        for row in rows[starts[piece // 2] : starts[piece // 2 + 1]]:
            if late[row] == piece % 2:
                at = put(out, at, text[cuts[row] : cuts[row + 1]])
        ends[piece + 1] = at
    return out, ends


@kernel
def _write(
    out: Array,
    cuts: Array,
    rows: Array,
    used: Array,
    ticks: _Ticks,
    frames: Array,
    resolutions_km: Array,
    verticals_km: Array,
    altitudes_ft: Array,
) -> None:
    """Each object ends with a comma."""
    at = tick = first = 0
    for index, row in enumerate(rows):
        while index == ticks.ends[tick]:
            tick += 1
        aircraft, own = frames[index, 1:4], ticks.cuts[2 * tick :]
        at = _put_names(out, at, row, aircraft, ticks.seconds[tick])
        at = _put_finding(out, at, row.verdict, resolutions_km[index], verticals_km[index])
        at = put_hex(out, put(out, at, b',"frame":"'), frames[index])
        at = _put_time(out, at, row)
        at = put(out, put(out, at, b',"issued":'), ticks.texts[own[0] : own[1]])
        at = put_decimal(out, put(out, at, b',"lat":'), row.lat, 6)
        at = put_decimal(out, put(out, at, b',"lon":'), row.lon, 6)
        at = put(out, put(out, at, b',"model":'), ticks.texts[own[1] : own[2]])
        at = _put_receptions(out, at, used[first : first + row.used])
        at = _put_incident(out, at, row, aircraft)
        at = _put_callsign(out, put(out, at, b',"callsign":'), row.callsign)
        at = put_decimal(out, put(out, at, b',"altitude_ft":'), altitudes_ft[index], 0)
        at = put(out, at, b',"outvoted":true},' if row.outvoted else b',"outvoted":false},')
        cuts[index + 1], first = at, first + row.used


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
def _put_finding(
    out: Array, at: int, verdict: int, resolution_km: float, vertical_km: float
) -> int:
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
        at = put(out, put_integer(out, at, each), b",")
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


@inner
def _put_callsign(out: Array, at: int, code: int) -> int:
    if not code:
        return put(out, at, b"null")
    start = end = at = put(out, at, b'"')
    for shift in SHIFTS:
        out[at] = letter = CHARACTERS[code >> shift & 63]
        at += letter != _SPACE or at > start
        end = end if letter == _SPACE else at
    return put(out, end, b'"')

"""Verdicts and track points as operators see them, in `score`'s files and on the stream."""

import binascii

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array, kernel
from skywatch.base.records import join
from skywatch.core.engine.callsigns import callsign_column
from skywatch.core.engine.judging.fingerprint.rivals import FINEST_KM
from skywatch.core.engine.outcome import TRACK_POINT, UNTOLD, VERDICT, Outcome, Verdict
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.intake.frames import frame_bytes
from skywatch.core.physics import KNOT_M_S

_VERDICT_NAMES = pa.array([verdict.name.lower() for verdict in Verdict])
_BASES = pa.array(["timing", "fingerprint"])
_CONFIDENCES = pa.array(["unconfirmed", "confirmed"])
_TIME_BASES = pa.array([None, "arrived", "sent"])
_REASONS = pa.array(["suspect", "no_fix"])


def verdict_table(*outcomes: Outcome) -> pa.Table:
    """Every row, in order. A late verdict has a null `seq`, and only it can have an `after_seq`.

    Spells ids as `id_of` and `incident_id` do, a column at a time.
    """
    rows = join([o.verdicts for o in outcomes], VERDICT)
    used = join([o.receptions for o in outcomes], np.int64)
    tick = np.repeat(np.arange(len(outcomes)), [len(o.verdicts) for o in outcomes])
    issued = np.array([o.issued for o in outcomes], np.float64)
    frames = frame_bytes(rows["head"], rows["body"])
    aircraft = _hex(frames[:, 1:4])
    late, seqs = np.ascontiguousarray(rows["late"]), rows["seq"].astype(np.int64)
    seq, revision = pa.array(seqs, mask=late), pa.array(rows["revision"].astype(np.int64))
    late_numbers = pa.array(rows["late_number"][late]).cast(pa.string())
    labels = pc.replace_with_mask(
        seq.cast(pa.string()), late, pc.binary_join_element_wise("late", late_numbers, "")
    )
    second = pa.array(issued.astype(np.int64)).cast(pa.string()).take(tick)
    began = pa.array(np.ascontiguousarray(rows["incident"]), mask=rows["incident"] == 0)
    offsets = np.concatenate([[0], np.cumsum(rows["used"], dtype=np.int64)]).astype(np.int32)
    resolution_km = stated_km(rows["resolution_km"])
    return pa.table(
        {
            "id": _joined(aircraft, labels, revision, second),
            "aircraft": aircraft,
            "seq": seq,
            "after_seq": pa.array(seqs, mask=~late | (seqs == UNTOLD)),
            "revision": revision,
            "verdict": _VERDICT_NAMES.take(np.ascontiguousarray(rows["verdict"])),
            "resolution_km": _nullable(resolution_km),
            "vertical_resolution_km": _nullable(stated_vertical_km(rows)),
            "basis": basis_column(resolution_km),
            "frame": _hex(frames),
            "time": rows["time"].round(3),
            "time_basis": _TIME_BASES.take(np.ascontiguousarray(rows["time_basis"])),
            "issued": issued[tick],
            "lat": _nullable(rows["lat"].round(6)),
            "lon": _nullable(rows["lon"].round(6)),
            "model": pa.array([o.model for o in outcomes], pa.string()).take(tick),
            "receptions": pa.ListArray.from_arrays(offsets, used),
            "incident": _joined(aircraft, began),
            "confidence": confidence_column(rows["incident"] != 0, rows["confirmed"]),
            "true_lat": _nullable(rows["true_lat"].astype(float).round(4)),
            "true_lon": _nullable(rows["true_lon"].astype(float).round(4)),
            "true_radius_km": _nullable(rows["true_radius_km"].astype(float).round(2)),
            "callsign": callsign_column(rows["callsign"]),
            "altitude_ft": _nullable(altitudes_ft(rows["body"])).cast(pa.int32()),
            "outvoted": np.ascontiguousarray(rows["outvoted"]),
        }
    )


def track_table(*outcomes: Outcome) -> pa.Table:
    """Every track point, in order."""
    rows = join([o.tracks for o in outcomes], TRACK_POINT)
    issued = np.array([o.issued for o in outcomes], np.float64)
    aircraft = _hex(rows["aircraft"].astype(">u4").view(np.uint8).reshape(-1, 4)[:, 1:])
    began = pa.array(np.ascontiguousarray(rows["incident"]), mask=rows["incident"] == 0)
    return pa.table(
        {
            "aircraft": aircraft,
            "callsign": callsign_column(rows["callsign"]),
            "time": rows["time"].round(3),
            "issued": issued.repeat([len(o.tracks) for o in outcomes]),
            "incident": _joined(aircraft, began),
            "reason": _REASONS.take(rows["no_fix"].astype(np.int8)),
            "lat": rows["lat"].round(5),
            "lon": rows["lon"].round(5),
            "radius_km": np.ceil(rows["radius_m"].astype(float)) / 1000,
            "ground_speed_kt": _nullable((rows["speed_m_s"].astype(float) / KNOT_M_S).round(1)),
            "track_deg": _nullable(np.rint(10.0 * rows["track_deg"].astype(float)) % 3600 / 10),
            "altitude_ft": _nullable(np.rint(rows["altitude_m"] / cpr.FOOT_M)).cast(pa.int32()),
        }
    )


def stated_km(resolution_km: Array) -> Array:
    """A resolution as operators are told it."""
    stated: Array = np.ceil(resolution_km.astype(float) * 100) / 100
    return stated


def stated_vertical_km(verdicts: Array) -> Array:
    """Each verdict's vertical resolution as operators are told it. Only a `clean` one has any."""
    checked = (verdicts["vertical_resolution_km"] > 0) & ~np.isnan(verdicts["resolution_km"])
    return np.where(checked, stated_km(verdicts["vertical_resolution_km"]), np.nan)


def basis_column(resolution_km: Array) -> pa.Array:
    """What each `clean` rests on. Its resolution tells, since the two scales do not overlap."""
    coarse = (resolution_km >= FINEST_KM).astype(np.int8)
    return _BASES.take(pa.array(coarse, mask=np.isnan(resolution_km)))


def confidence_column(in_incident: Array, confirmed: Array) -> pa.Array:
    return _CONFIDENCES.take(pa.array(confirmed.astype(np.int8), mask=~in_incident))


def altitudes_ft(bodies: Array) -> Array:
    """The altitude that each message gives, in whole feet. NaN if it gives none."""
    altitudes_m = np.empty(len(bodies))
    _decode_altitudes(bodies.astype(np.int64), altitudes_m)
    return np.round(altitudes_m / cpr.FOOT_M)


@kernel
def _decode_altitudes(bodies: Array, altitudes_m: Array) -> None:
    for row, body in enumerate(bodies):
        altitudes_m[row] = cpr.altitude_m(body)


def _hex(rows: Array) -> pa.Array:
    offsets = np.arange(len(rows) + 1, dtype=np.int32) * np.int32(2 * rows.shape[1])
    digits = binascii.hexlify(rows.tobytes())
    return pa.StringArray.from_buffers(len(rows), pa.py_buffer(offsets), pa.py_buffer(digits))


def _joined(*columns: pa.Array) -> pa.Array:
    return pc.binary_join_element_wise(*(column.cast(pa.string()) for column in columns), "-")


def _nullable(values: Array) -> pa.Array:
    return pa.array(values, mask=np.isnan(values))

"""The rows of `track_table` as JSON, in compiled code. A test holds the two alike."""

import msgspec
import numpy as np

from skywatch.base.jit import Array, inner, kernel
from skywatch.core.engine.outcome import TRACK_POINT, Outcome, TrackPoint
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.core.physics import KNOT_M_S
from skywatch.live.gateway.spelling import put, put_address, put_callsign, put_decimal, put_integer

_POINT_BYTES = 400  # at most


def track_objects(outcome: Outcome) -> list[bytes]:
    """A JSON object for each point, in order."""
    points = np.ascontiguousarray(outcome.tracks)
    return _lines(points, outcome.issued) if len(points) else []


def warm() -> None:
    _lines(np.zeros(0, TRACK_POINT), 0.0)


def _lines(points: Array, issued: float) -> list[bytes]:
    out = np.empty(len(points) * _POINT_BYTES, np.uint8)
    end = _write_lines(out, points, np.frombuffer(msgspec.json.encode(float(issued)), np.uint8))
    return out[:end].tobytes().splitlines()


@kernel
def _write_lines(out: Array, points: Array, issued: Array) -> int:
    at = 0
    for point in points:
        at = put_address(out, put(out, at, b'{"aircraft":"'), point.aircraft)
        at = put_callsign(out, put(out, at, b'","callsign":'), point.callsign)
        at = put_decimal(out, put(out, at, b',"time":'), point.time, 3)
        at = put(out, put(out, at, b',"issued":'), issued)
        if point.incident:
            at = put_address(out, put(out, at, b',"incident":"'), point.aircraft)
            at = put(out, put_integer(out, put(out, at, b"-"), point.incident), b'"')
        else:
            at = put(out, at, b',"incident":null')
        at = put(out, at, b',"reason":"no_fix"' if point.no_fix else b',"reason":"suspect"')
        at = put(out, _put_motion(out, at, point), b"}\n")
    return at


@inner
def _put_motion(out: Array, at: int, point: TrackPoint) -> int:
    radius_km = np.ceil(np.float64(point.radius_m)) / 1000
    speed_kt = np.float64(point.speed_m_s) / KNOT_M_S
    track_deg = np.rint(10.0 * np.float64(point.track_deg)) % 3600 / 10
    altitude_ft = np.rint(np.float32(point.altitude_m) / np.float32(FOOT_M))
    at = put_decimal(out, put(out, at, b',"lat":'), point.lat, 5)
    at = put_decimal(out, put(out, at, b',"lon":'), point.lon, 5)
    at = put_decimal(out, put(out, at, b',"radius_km":'), radius_km, 3)
    at = put_decimal(out, put(out, at, b',"ground_speed_kt":'), speed_kt, 1)
    at = put_decimal(out, put(out, at, b',"track_deg":'), track_deg, 1)
    return put_decimal(out, put(out, at, b',"altitude_ft":'), altitude_ft + 0.0, 0)  # never -0

"""What an aircraft says about where it is: honestly, through a mishap, or spoofed."""

import math

from skywatch.base.jit import Array, Record, inner
from skywatch.testbed.simulator.chance import mix, uniform, wobble
from skywatch.testbed.simulator.earth import apart_m, east_north_m, shifted, towards
from skywatch.testbed.simulator.scenario import Loss, Mishap, Spoof
from skywatch.testbed.simulator.squitter import position_body, unplaced_body, velocity_body

_SILENT_GAP_S = 15.0  # a longer gap in a real trajectory is kept as a silence
_INERTIAL_VELOCITY = 0.3  # the share of aircraft whose velocity stays true while they are spoofed
_DEGRADED_ERROR_M = 50.0
_GROWING_S = 60.0  # half of all inertial errors build up over this long, and half appear at once


@inner
def speak(flight: Record, fixes: Array, message: Record) -> bool:
    """Fill in the flight's next message, unless it is silent."""
    now_s = flight.next_s
    if flight.silent_s <= now_s < flight.onset_s:
        return False
    if flight.last_fix and fixes[flight.fix + 1].time_s - fixes[flight.fix].time_s > _SILENT_GAP_S:
        return False
    spoofed = flight.onset_s <= now_s < flight.end_s
    troubled = flight.mishap_s <= now_s < flight.mishap_end_s and not spoofed
    message.time, message.first_seen = now_s, math.inf
    message.head, message.aircraft = flight.head, flight.head & 0xFFFFFF
    message.flight, message.episode = flight.number, flight.episode if spoofed else -1
    message.mishap, message.forgery = flight.mishap * troubled, flight.forgery
    message.true_lat, message.true_lon, message.true_alt_m = flight.lat, flight.lon, flight.alt_m
    message.key, message.power_db = flight.key, flight.power_db
    message.antenna = 1 if flight.antennas == 2 and flight.sent & 1 else -1
    _claim(flight, message, spoofed)
    return True


@inner
def lose_fix(flight: Record, message: Record) -> bool:
    """Take the position out of a message. False if the flight then does not send it at all."""
    is_blank, alt_m = flight.loss == Loss.BLANK, _pressure_altitude_m(flight)
    message.body = unplaced_body(18 * is_blank, alt_m, flight.sent & is_blank)
    message.lat = message.lon = message.error_m = math.nan
    message.mishap, message.other = Mishap.LOST_FIX.value, not is_blank
    return bool(flight.loss != Loss.NOTHING)


@inner
def nacp_of(flight: Record, time_s: float) -> int:
    if flight.no_fix_s <= time_s < flight.no_fix_end_s:
        return int(flight.no_fix_nacp)
    return int(flight.degraded_nacp if _is_degraded(flight, time_s) else flight.nacp)


@inner
def _is_degraded(flight: Record, time_s: float) -> bool:
    return bool(flight.degraded_s <= time_s < flight.degraded_end_s)


@inner
def _pressure_altitude_m(flight: Record) -> float:
    return float(flight.alt_m * flight.baro_scale + flight.baro_offset_m)


@inner
def _claim(flight: Record, message: Record, spoofed: bool) -> None:
    now_s, raised_m = flight.next_s, 0.0
    type_code = flight.degraded_code if _is_degraded(flight, now_s) else flight.type_code
    lat, lon = _navigated(flight, now_s)
    east_m_s = flight.speed_m_s * math.sin(flight.heading)
    north_m_s = flight.speed_m_s * math.cos(flight.heading)
    if spoofed:
        on_lat, on_lon = shifted(lat, lon, east_m_s, north_m_s)
        lat, lon = _spoofed(flight, lat, lon, now_s)
        if uniform(flight.key, 8) >= _INERTIAL_VELOCITY:
            on_lat, on_lon = _spoofed(flight, on_lat, on_lon, now_s + 1.0)
            east_m_s, north_m_s = east_north_m(lat, lon, on_lat, on_lon)
        type_code = flight.spoofed_code or type_code
        if flight.spoof == Spoof.ALTITUDE:
            raised_m = flight.size * 1000
    elif message.mishap:
        lat, lon = towards(lat, lon, flight.mishap_bearing, _mishap_m(flight, now_s))
        type_code = _declared(flight) if message.mishap == Mishap.INERTIAL else type_code
    alt_m = _pressure_altitude_m(flight) + raised_m
    odd = mix(mix(flight.key, 4), flight.sent) & 1  # real formats do not take turns
    message.body = position_body(type_code, lat, lon, alt_m, odd)
    message.velocity = velocity_body(east_m_s, north_m_s)
    if message.mishap == Mishap.LOST_FIX:
        message.body, lat, lon = unplaced_body(18, alt_m, odd), math.nan, math.nan
    message.lat, message.lon = lat, lon
    message.error_m = math.hypot(apart_m(flight.lat, flight.lon, lat, lon), raised_m)


@inner
def _navigated(flight: Record, now_s: float) -> tuple[float, float]:
    """An honest position: a little stale, and a little off."""
    age_s = flight.latency_s + (now_s + uniform(flight.key, 5)) % flight.fix_period_s
    behind_m = flight.speed_m_s * age_s
    error_m = flight.gnss_error_m + _DEGRADED_ERROR_M * _is_degraded(flight, now_s)
    east_m = error_m * wobble(mix(flight.key, 6), now_s / 60)
    north_m = error_m * wobble(mix(flight.key, 7), now_s / 60)
    east_m -= behind_m * math.sin(flight.heading)
    north_m -= behind_m * math.cos(flight.heading)
    return shifted(flight.lat, flight.lon, east_m, north_m)


@inner
def _mishap_m(flight: Record, now_s: float) -> float:
    grows = flight.mishap == Mishap.INERTIAL and uniform(flight.key, 9) < 0.5
    part = min((now_s - flight.mishap_s) / _GROWING_S, 1.0) if grows else 1.0
    return float(flight.mishap_m * part)


@inner
def _declared(flight: Record) -> int:
    """Any type code up to 18 whose containment radius (1, 2, 8, 20 NM, unknown) holds the error."""
    least = 14 if flight.mishap_m < 1500 else 15 if flight.mishap_m < 3300 else 16
    return least + int(uniform(flight.key, 10) * (19 - least))


@inner
def _spoofed(flight: Record, lat: float, lon: float, now_s: float) -> tuple[float, float]:
    if flight.spoof == Spoof.ALTITUDE:
        return lat, lon
    if flight.spoof == Spoof.JUMP:
        return towards(lat, lon, flight.bearing, flight.size * 1000)
    if flight.spoof == Spoof.DRAG:
        return towards(lat, lon, flight.bearing, flight.size * (now_s - flight.drag_from_s))
    if flight.spoof == Spoof.AIRPORT:  # at 60 kt, as seen in real events
        bearing = flight.bearing + (now_s - flight.onset_s) / 80
        return towards(flight.anchor_lat, flight.anchor_lon, bearing, 2500.0)
    if flight.spoof == Spoof.FROZEN and math.isnan(flight.anchor_lat):
        flight.anchor_lat, flight.anchor_lon = lat, lon
    return flight.anchor_lat, flight.anchor_lon

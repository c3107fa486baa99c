"""How an aircraft moves."""

import math
from enum import IntEnum

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.testbed.simulator.avionics import lose_fix, speak
from skywatch.testbed.simulator.chance import mix, normal, uniform
from skywatch.testbed.simulator.chatter import chatter, reply_only
from skywatch.testbed.simulator.earth import east_north_m, shifted, towards


class Craft(IntEnum):
    AIRLINER = 0
    LIGHT = 1
    HELICOPTER = 2


class Forgery(IntEnum):
    """What forging receivers do to a flight."""

    NONE = 0
    FRAMED = 1  # they time it as if it were `FRAMED_M` from where it is
    INVENTED = 2  # it does not exist, and they time it as if it did


FRAMED_M = 8000.0

FLIGHT = np.dtype(
    [
        *((name, "i8") for name in ("key", "number", "head", "type_code", "sent")),
        *((name, "f8") for name in ("next_s", "lat", "lon", "alt_m", "heading", "speed_m_s")),
        *((name, "f8") for name in ("to_lat", "to_lon", "to_alt_m", "cruise_m", "cruise_m_s")),
        ("hold_s", "f8"),  # left to spend in a hold, or hovering, before it lands
        *((name, "f8") for name in ("power_db", "gnss_error_m", "latency_s", "fix_period_s")),
        *((name, "f8") for name in ("baro_scale", "baro_offset_m")),
        *((name, "i8") for name in ("fix", "last_fix")),  # of a real route; 0 and 0 without one
        ("route_offset_s", "f8"),
        ("episode", "i8"),  # -1 if it has not been attacked
        *((name, "f8") for name in ("silent_s", "onset_s", "end_s")),  # in that order
        *((name, "f8") for name in ("size", "bearing", "anchor_lat", "anchor_lon")),
        ("drag_from_s", "f8"),
        *((name, "f8") for name in ("mishap_s", "mishap_end_s", "mishap_m", "mishap_bearing")),
        *((name, "f8") for name in ("no_fix_s", "no_fix_end_s")),
        *((name, "f8") for name in ("degraded_s", "degraded_end_s")),
        *((name, "f8") for name in ("off_s", "off_end_s")),  # its ADS-B is, while Mode S goes on
        ("course_key", "i8"),  # decides its doglegs; a formation shares one
        ("source", "i1"),  # that it is suffering from; -1 if none
        *((name, "u1") for name in ("nacp", "no_fix_nacp")),  # these may be `USUAL_NACP`
        *((name, "u1") for name in ("degraded_code", "degraded_nacp")),
        *((name, "u1") for name in ("spoof", "spoofed_code", "mishap", "forgery", "loss")),
        *((name, "u1") for name in ("craft", "antennas")),
        ("twin", "?"),  # it shares its address
        ("weaves", "?"),
        ("landed", "?"),
    ],
    align=True,
)

MESSAGE = np.dtype(
    [
        ("time", "f8"),  # when it was sent
        ("first_seen", "f8"),  # the earliest `server_time` of its copies; infinite if unheard
        ("body", "u8"),  # the 56-bit ME field
        ("head", "u4"),  # the first byte, then the address
        ("aircraft", "u4"),
        ("flight", "i4"),  # tells apart aircraft that share an address
        ("episode", "i4"),  # row in the run's episodes while it is spoofed, else -1
        *((name, "f8") for name in ("true_lat", "true_lon", "true_alt_m", "lat", "lon")),
        ("error_m", "f4"),  # along the ground from the truth to the claim, or of a spoofed altitude
        ("copies", "u2"),  # receivers that heard it and passed it on, liars aside
        ("timed", "u2"),  # those of them whose counter works
        ("forged", "u2"),  # copies from liars, and from the second radio of a merged feed
        ("witness", "i4"),  # one of the receivers that reported it
        ("mishap", "u1"),  # 0 if none; the claim and its error are NaN while the fix is lost
        ("forgery", "u1"),
        ("velocity", "u8"),  # the ME field of the velocity messages sent at about this time
        ("key", "i8"),  # of the flight, for its links' fading
        ("power_db", "f4"),
        ("antenna", "i1"),  # 1 top, -1 bottom
        ("chatters", "?"),  # its aircraft is sending other frames of its own: see chatter.py
        ("other", "?"),  # it is one of those, and so no message
    ],
    align=True,
)
"""The truth about one transmission."""


@kernel
def transmit(
    flights: Array, fixes: Array, until_s: float, messages: Array, all_frames: bool
) -> int:
    """Fly every aircraft up to this time, and return how many frames they sent."""
    count = 0
    for flight in flights:
        while flight.next_s < until_s and not flight.landed:
            if speak(flight, fixes, messages[count]):
                count += _beat(flight, messages, count, all_frames)
            flight.sent += 1
            interval_s = 0.4 + 0.2 * uniform(mix(flight.key, 1), flight.sent)
            flight.next_s += interval_s
            if flight.last_fix:
                follow(flight, fixes)
            else:
                _fly(flight, interval_s)
    return count


@inner
def _beat(flight: Record, messages: Array, position: int, all_frames: bool) -> int:
    """Complete what the flight sends with the position in that row. Returns how many frames."""
    message = messages[position]
    if flight.off_s <= message.time < flight.off_end_s:
        return int(reply_only(flight, message))
    has_fix = not flight.no_fix_s <= message.time < flight.no_fix_end_s
    message.chatters, message.other = all_frames or not has_fix, False
    if not message.chatters:
        return 1
    others = chatter(flight, messages, position)
    if has_fix or lose_fix(flight, message):
        return others + 1
    messages[position] = messages[position + others]
    return others


@inner
def _fly(flight: Record, interval_s: float) -> None:
    east_m, north_m = east_north_m(flight.lat, flight.lon, flight.to_lat, flight.to_lon)
    left_m = math.sqrt(east_m * east_m + north_m * north_m)
    airliner = flight.craft == Craft.AIRLINER
    target_m = min(flight.cruise_m, flight.to_alt_m + 0.052 * left_m)
    speed_m_s = min(flight.cruise_m_s, 75.0 + 0.022 * max(flight.alt_m - flight.to_alt_m, 0.0))
    turn_rad_s = min(4.6 / max(flight.speed_m_s, 1.0), 0.052 if airliner else 0.1)  # 25° of bank
    if flight.hold_s > 0 and left_m < (50e3 if airliner else 12e3):
        flight.hold_s -= interval_s
        target_m = flight.alt_m
        turn = math.pi if flight.hold_s % 130.0 < 70.0 else 0.0  # a racetrack
        if flight.craft == Craft.HELICOPTER and flight.key & 1:
            speed_m_s = 0.0
    else:
        leg = int(flight.next_s / (300.0 if airliner else 90.0) + uniform(flight.course_key, 2))
        dogleg = (
            normal(mix(flight.course_key, 3), leg) * (0.2 if airliner else 0.6) * (left_m > 8e3)
        )
        turn = math.atan2(east_m, north_m) + dogleg - flight.heading
        turn -= math.tau * math.floor(turn / math.tau + 0.5)
    if flight.weaves:
        phase_s = flight.next_s + 120.0 * uniform(flight.course_key, 40)
        turn = (phase_s % 60.0 < 40.0) * (math.pi if phase_s % 120.0 < 60.0 else -math.pi)
    flight.heading += _within(turn, turn_rad_s * interval_s)
    flight.speed_m_s += _within(speed_m_s - flight.speed_m_s, interval_s)
    flight.alt_m += _within(target_m - flight.alt_m, (13.0 if airliner else 4.0) * interval_s)
    flown_m = flight.speed_m_s * interval_s
    flight.lat, flight.lon = towards(flight.lat, flight.lon, flight.heading, flown_m)
    flight.landed = left_m < 3e3


@inner
def _within(value: float, limit: float) -> float:
    return max(-limit, min(limit, value))


@inner
def follow(flight: Record, fixes: Array) -> None:
    """Put the flight where its real route has it at the time of its next message."""
    time_s = flight.next_s + flight.route_offset_s
    while flight.fix + 1 < flight.last_fix and fixes[flight.fix + 1].time_s <= time_s:
        flight.fix += 1
    a, b = fixes[flight.fix], fixes[flight.fix + 1]
    part = (time_s - a.time_s) / (b.time_s - a.time_s)
    east_m, north_m = east_north_m(a.true_lat, a.true_lon, b.true_lat, b.true_lon)
    flight.lat, flight.lon = shifted(a.true_lat, a.true_lon, east_m * part, north_m * part)
    flight.alt_m = a.alt_m + (b.alt_m - a.alt_m) * part
    flight.heading = math.atan2(east_m, north_m)
    flight.speed_m_s = min(math.hypot(east_m, north_m) / (b.time_s - a.time_s), 300.0)
    flight.anchor_lat = a.lat + (b.lat - a.lat) * part if a.spoofed else flight.anchor_lat
    flight.anchor_lon = a.lon + (b.lon - a.lon) * part if a.spoofed else flight.anchor_lon
    flight.landed = part > 1.0


@kernel
def join_routes(flights: Array, fixes: Array) -> None:
    for flight in flights:
        follow(flight, fixes)

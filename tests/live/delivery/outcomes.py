"""Hand-made regions and outcomes, for testing everything downstream of the engine."""

import numpy as np
import shapely

from skywatch.cluster.registry import Operator, pack_region
from skywatch.core.engine.outcome import (
    FIXED,
    LOST,
    NO_FIX,
    TRACK_POINT,
    VERDICT,
    IncidentChange,
    Outcome,
    Verdict,
    incident_id,
    verdict_id,
)
from skywatch.live.delivery.fleets import callsign_codes

BEGAN = 1_800_000_000
WEST, EAST, NOWHERE = (50.0, 5.0), (50.0, 15.0), (0.0, 100.0)


def operator(name, *bounds):
    return Operator(name, pack_region(shapely.box(*bounds).__geo_interface__))


OPERATORS = [operator("west", 0, 40, 10, 60), operator("east", 10, 40, 20, 60)]


def verdict(aircraft, at, *, seq=1, heard=None, began=0, time=BEGAN, resolution_km=2.0):
    row = np.zeros(1, VERDICT)
    row["head"], row["seq"], row["incident"] = 0x8D << 24 | aircraft, seq, began
    row["time"], row["used"] = time, 3
    row["lat"], row["lon"] = row["route_lat"], row["route_lon"] = at
    row["route_true_lat"], row["route_true_lon"] = heard or (np.nan, np.nan)
    row["true_lat"], row["true_lon"] = heard or (np.nan, np.nan)
    row["true_radius_km"] = 3.0 if heard else np.nan
    row["verdict"] = Verdict.SUSPECT if began else Verdict.CLEAN
    row["resolution_km"] = np.nan if began else resolution_km
    return row


def late(aircraft, at, *, after_seq=1, **fields):
    row = verdict(aircraft, at, seq=after_seq, **fields)
    row["late"] = True
    return row


def lost(aircraft, at, callsign=None):
    return np.array([(aircraft, *at, np.nan, np.nan, *callsign_codes([callsign]))], LOST)


def scattered(count, centre, first, dtype):
    """Rows for so many aircraft, and places for them within about 100 km of the centre."""
    rows = np.zeros(count, dtype)
    rows["aircraft"] = first + np.arange(count)
    return rows, (centre + np.random.default_rng(first).uniform(-0.8, 0.8, (count, 2))).T


def with_fix(count, centre=WEST, first=0x10000):
    rows, places = scattered(count, centre, first, FIXED)
    rows["lat"], rows["lon"] = places
    return rows


def without_fix(count, since, time, centre=WEST, first=0x100, **fields):
    rows, places = scattered(count, centre, first, NO_FIX)
    rows["route_lat"], rows["route_lon"] = places
    rows["route_true_lat"], rows["route_true_lon"] = centre
    usual = {"witnesses": 4, "corroborated": True, "lost_there": True, "altitude_m": 9144}
    for name, value in (usual | {"since": since, "fix_time": since, "time": time} | fields).items():
        rows[name] = value
    return rows


def point(aircraft, at, *, time=BEGAN, began=0, **fields):
    row = np.zeros(1, TRACK_POINT)
    row["aircraft"], row["time"], (row["lat"], row["lon"]) = aircraft, time, at
    usual = {"radius_m": 250, "speed_m_s": 231.5, "track_deg": 90, "altitude_m": 9144}
    for name, value in (usual | {"incident": began, "no_fix": not began} | fields).items():
        row[name] = value
    return row


def change(aircraft, state, heard, *, at=None, began=BEGAN, issued=BEGAN, seq=1):
    lat, lon = at or heard
    return IncidentChange(
        incident=incident_id(aircraft, began),
        state=state,
        aircraft=f"{aircraft:06x}",
        verdict_id=verdict_id(aircraft, seq, 0, issued),
        issued=float(issued),
        time=issued - 0.5,
        evidence="Heard by 7 receivers that could not hear the claimed position.",
        lat=lat,
        lon=lon,
        true_lat=heard[0],
        true_lon=heard[1],
        true_radius_km=3.0,
        heard_lat=heard[0],
        heard_lon=heard[1],
        confidence="confirmed",
    )


def outcome(verdicts=(), changes=(), *, gone=(), issued=BEGAN):
    rows = np.zeros(len(verdicts), VERDICT)
    for index, row in enumerate(verdicts):
        rows[index] = row[0]
    return Outcome(
        issued=float(issued),
        model="m1",
        verdicts=rows,
        receptions=np.arange(rows["used"].sum(), dtype="i8"),
        lost=np.array([row[0] for row in gone], LOST),
        incidents=list(changes),
    )

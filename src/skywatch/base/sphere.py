"""Courses and distances on a round earth, good to half a percent. No verdict rests on these.

Each takes degrees and kilometres, as numbers or as arrays.
"""

from typing import Any, Final

import numpy as np

EARTH_KM: Final = 6371.0
KM_PER_NM: Final = 1.852


def apart_km(lat: Any, lon: Any, other_lat: Any, other_lon: Any) -> Any:
    east, north, up = _seen_from(lat, lon, other_lat, other_lon)
    return EARTH_KM * np.arctan2(np.hypot(east, north), up)


def course(lat: Any, lon: Any, to_lat: Any, to_lon: Any) -> Any:
    """Returns the degrees from true north in which the shortest way begins."""
    east, north, _ = _seen_from(lat, lon, to_lat, to_lon)
    return np.degrees(np.arctan2(east, north)) % 360


def travelled(lat: Any, lon: Any, course_deg: Any, distance_km: Any) -> tuple[Any, Any]:
    """Returns the latitude and longitude that far along the great circle."""
    start, bearing, arc = np.radians(lat), np.radians(course_deg), distance_km / EARTH_KM
    up, north, east = np.cos(arc), np.sin(arc) * np.cos(bearing), np.sin(arc) * np.sin(bearing)
    out = up * np.cos(start) - north * np.sin(start)
    along_axis = up * np.sin(start) + north * np.cos(start)
    end_lon = (lon + np.degrees(np.arctan2(east, out)) + 180) % 360 - 180
    return np.degrees(np.arctan2(along_axis, np.hypot(out, east))), end_lon


def _seen_from(lat: Any, lon: Any, other_lat: Any, other_lon: Any) -> tuple[Any, Any, Any]:
    """Returns the other's direction from the earth's centre, in the first's east, north and up."""
    own, other, across = np.radians(lat), np.radians(other_lat), np.radians(other_lon - lon)
    out = np.cos(other) * np.cos(across)
    return (
        np.cos(other) * np.sin(across),
        np.cos(own) * np.sin(other) - np.sin(own) * out,
        np.sin(own) * np.sin(other) + np.cos(own) * out,
    )

"""The operators' file: a GeoJSON FeatureCollection with a region or a fleet for each operator."""

import json
import re
from pathlib import Path
from typing import Any, NamedTuple

import shapely
from shapely.geometry.base import BaseGeometry

from skywatch.base.errors import InputError
from skywatch.cluster.registry import COARSEST_RESOLUTION_KM, Fleet, Operator, pack_region
from skywatch.live.airspace.shapes import area_of, read_features, text_of, union

MAX_ID_LENGTH = 100
MAX_VERTICES = 1_000_000
"""In one file. Each costs every process 19 bytes."""
MAX_FLEET = 10_000
"""Addresses and callsigns of one operator."""
_ANYWHERE = shapely.box(-180, -90, 180, 90)


class _Feature(NamedTuple):
    limit_km: float
    fleet: Fleet | None
    shape: BaseGeometry


def read_operators(path: Path) -> list[Operator]:
    """Regions come back split at the antimeridian. Features that share an `id` make one."""
    features: dict[str, list[_Feature]] = {}
    for name, feature in read_features(path, _feature):
        features.setdefault(name, []).append(feature)
    vertices = shapely.count_coordinates([it.shape for own in features.values() for it in own])
    if vertices > MAX_VERTICES:
        raise InputError(f"{path}: {vertices:,} vertices; simplify them to {MAX_VERTICES:,}")
    operators = []
    for name, own in features.items():
        limits_km, fleets, shapes = zip(*own, strict=True)
        if len({*fleets}) > 1:
            raise InputError(f"{path}: the features of {name!r} list different fleets")
        region = pack_region(json.loads(shapely.to_geojson(union([*shapes]))), fleets[0])
        operators.append(Operator(name, region, min(limits_km)))
    return operators


def _feature(properties: dict[str, Any], geometry: Any) -> tuple[str, _Feature]:
    name, fleet = text_of(properties, "id", MAX_ID_LENGTH), _fleet(properties)
    limit_km = _limit_km(properties.get("resolution_km"))
    shape = _ANYWHERE if fleet and geometry is None else area_of(geometry)
    return name, _Feature(limit_km, fleet, shape)


def _limit_km(limit_km: Any) -> float:
    if limit_km is None:
        return COARSEST_RESOLUTION_KM
    if type(limit_km) not in (int, float):
        found = f"the text {limit_km!r}" if isinstance(limit_km, str) else json.dumps(limit_km)
        raise InputError(f"`resolution_km` must be a number without quotes, not {found:.60}")
    if not 0 < limit_km <= COARSEST_RESOLUTION_KM:
        raise InputError(f"`resolution_km` must be above 0 and at most {COARSEST_RESOLUTION_KM:g}")
    return float(limit_km)


def _fleet(properties: dict[str, Any]) -> Fleet | None:
    """A GIS gives every feature every column, so null is no fleet. An empty list is a mistake."""
    if properties.get("addresses") is None and properties.get("callsign_prefixes") is None:
        return None
    addresses = _listed(properties, "addresses", "[0-9A-F]{6}", "six hex digits in quotes")
    callsigns = _listed(
        properties, "callsign_prefixes", "[0-9A-Z]{1,8}", "1 to 8 letters or digits"
    )
    if not 0 < len(addresses) + len(callsigns) <= MAX_FLEET:
        raise InputError(f"a fleet needs 1 to {MAX_FLEET:,} `addresses` or `callsign_prefixes`")
    return Fleet(tuple(int(each, 16) for each in addresses), tuple(callsigns))


def _listed(properties: dict[str, Any], name: str, form: str, what: str) -> list[str]:
    """From a list, or from text with commas."""
    value = properties.get(name) or []
    items = re.findall(r"[^\s,;]+", value) if isinstance(value, str) else value
    for item in items if isinstance(items, list) else [items]:
        if not (isinstance(item, str) and re.fullmatch(form, item.strip().upper())):
            raise InputError(f"each of `{name}` must be {what}, not {json.dumps(item):.60}")
    return sorted({item.strip().upper() for item in items})

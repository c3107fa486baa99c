"""Files of airspace: GeoJSON with a polygon for each FIR or sector, and a line for each route."""

import math
import re
from pathlib import Path
from typing import Any, Final, get_args

from skywatch.base.errors import InputError
from skywatch.cluster.registry import Airspace, AirspaceKind
from skywatch.live.airspace.shapes import area_of, line_of, read_features, text_of, type_of

LONGEST_TEXT: Final = 60
KINDS: Final[tuple[AirspaceKind, ...]] = get_args(AirspaceKind)

_NO_CEILING_FL: Final = 999
_WORDS: Final = {"GND": 0, "SFC": 0, "UNL": _NO_CEILING_FL}
_SPELLINGS: Final = {  # as in public files, of which EUROCONTROL's is the best known
    "id": "id|av_airspac",
    "name": "name|av_name",
    "lower_fl": "(lower|min)[ _]?(fl|flight)",
    "upper_fl": "(upper|max)[ _]?(fl|flight)",
}
_OTHER_LEVELS: Final = re.compile(r"(lower|upper)[ _]?(limit|level|alt\w*|ft)?|floor|ceiling")


def read_airspace(path: Path, kind: AirspaceKind | None, operator: str | None) -> list[Airspace]:
    """`kind` is for the areas that name none."""

    def read(written: dict[str, Any], geometry: Any) -> Airspace:
        own_kind, properties = _kind(written.get("kind"), geometry, kind), _known(written)
        name = text_of(properties, "name", LONGEST_TEXT) if properties["name"] else None
        id = name if name and not properties["id"] else text_of(properties, "id", LONGEST_TEXT)
        lower = math.floor(_level(properties, "lower_fl", 0))
        upper = math.ceil(_level(properties, "upper_fl", _NO_CEILING_FL))
        if lower >= upper:
            raise InputError("`lower_fl` must be below `upper_fl`")
        shape = line_of(geometry) if own_kind == "route" else area_of(geometry)
        ceiling = None if upper == _NO_CEILING_FL else upper
        return Airspace(own_kind, id, name, lower, ceiling, operator, shape.wkb)

    if not (found := read_features(path, read)):
        raise InputError(f"{path} has no features")
    return found


def _known(written: dict[str, Any]) -> dict[str, Any]:
    given = {key: value for key, value in written.items() if value not in (None, "")}
    known = {
        name: next((given[key] for key in given if re.fullmatch(spellings, key)), None)
        for name, spellings in _SPELLINGS.items()
    }
    if known["lower_fl"] is None and known["upper_fl"] is None:
        for key in filter(_OTHER_LEVELS.fullmatch, given):  # it may be in feet or in metres
            raise InputError(f"give `{key}` in flight levels, as `lower_fl` and `upper_fl`")
    return known


def _kind(named: Any, geometry: Any, usual: AirspaceKind | None) -> AirspaceKind:
    if not named and type_of(geometry) in ("LineString", "MultiLineString"):
        return "route"
    wanted = str(named).strip().lower().replace("uir", "fir") if named else usual
    for kind in KINDS:
        if kind == wanted:
            return kind
    raise InputError(
        f"its `kind` must be one of {', '.join(KINDS)}, not {named!r:.60}"
        if named
        else "it has no property `kind`, so say with --kind whether these are FIRs or sectors"
    )


def _level(properties: dict[str, Any], name: str, usual: int) -> float:
    value = properties.get(name)
    text = "" if value is None else str(value).strip().upper()
    if match := re.fullmatch(r"(?:FL ?)?(\d{1,3}(?:\.(?:\d|0+))?)", text):
        return float(match[1])
    if text and text not in _WORDS:
        raise InputError(
            f"`{name}` must be a flight level, such as 245, FL245, GND or UNL; not {value!r:.60}"
        )
    return _WORDS.get(text, usual)

"""A draft NOTAM in ICAO's layout, for a person to complete and issue."""

import math
import re
import textwrap
import unicodedata
from datetime import UTC, datetime
from typing import Any, Final

from skywatch.base.sphere import KM_PER_NM

ESTIMATED_S: Final = 3 * 3600
"""For how much longer an event is said to last, if it has not been heard to end."""
_MOST_NAMED = 12
_MOST_FIRS = 7  # that item A may hold
_FIR_CODE = re.compile(r"[A-Z]{4}(?=$|[^A-Z]|[FU]IR)")
_LEAST_NM = 5


def draft_notam(report: dict[str, Any], home: str) -> str:
    """It warns all levels, since those that were affected show only where aircraft flew.

    Each state issues its own, so it is for the FIR with the id `home` and that state's others.
    """
    event, area = report["event"], report["area"]
    centre = _angle(area["lat"], 2, "NS") + _angle(area["lon"], 3, "EW")
    radius_nm = min(max(math.ceil(area["radius_km"] / KM_PER_NM) + 1, _LEAST_NM), 999)
    is_over = event["state"] == "ended" and not event["unheard"]
    is_jamming = event["kind"] == "jamming"
    end = _time(report["until"] + 59) if is_over else f"{_time(event['issued'] + ESTIMATED_S)} EST"
    is_degraded = bool(event["degraded_count"])
    is_lost = is_jamming and bool(event["no_fix_count"] or not is_degraded)
    kinds = ["JAMMING"] * is_jamming + ["SPOOFING"] * bool(event["incident_count"])
    effects = ["LOSS OF"] * is_lost + ["DEGRADED"] * is_degraded
    effects += ["FALSE"] * bool(event["incident_count"])
    levels = ""
    if report["lowest_ft"] is not None:
        lowest, highest = (
            max(report["lowest_ft"] // 100, 0),
            max(-(-report["highest_ft"] // 100), 0),
        )
        levels = f" BTN FL{lowest:03d} AND FL{highest:03d}"
    text = (
        f"E) GNSS {' AND '.join(kinds)} SUSPECTED WI {radius_nm}NM RADIUS OF {centre}. "
        f"{' AND '.join(f'{each} ADS-B PSN' for each in effects)} OBS{levels}. "
        f"{_affected(report)}GNSS MAY BE UNRELIABLE AT ALL LEVELS. REPORT ANY GNSS ANOMALY TO ATC."
    )
    firs = _fir_codes(report["airspace"], home)
    qualifier = firs[0] if len(firs) == 1 else f"{firs[0][:2]}XX"
    return "\n".join(
        [
            "DRAFT, NOT ISSUED." + " REPLACE XXXX WITH THE FIR." * (qualifier == "XXXX"),
            f"Q) {qualifier}/QGWXX/IV/NBO/E/000/999/{centre}{radius_nm:03d}",
            f"A) {' '.join(firs)} B) {_time(report['since'])} C) {end}",
            *textwrap.wrap(text, 69, break_on_hyphens=False),
        ]
    )


def _fir_codes(airspace: list[dict[str, Any]], home: str) -> list[str]:
    if not (first := _FIR_CODE.match(home.upper())):
        return ["XXXX"]
    matches = (_FIR_CODE.match(each["id"].upper()) for each in airspace if each["kind"] == "fir")
    same_state = (match[0] for match in matches if match and match[0][:2] == first[0][:2])
    return [*dict.fromkeys([first[0], *same_state])][:_MOST_FIRS]


def _affected(report: dict[str, Any]) -> str:
    groups = {
        title: [_with_levels(each) for each in report["airspace"] if each["kind"] == kind]
        for kind, title in {"sector": "SECTORS", "route": "ATS RTE"}.items()
    }
    groups["AD"] = [each["icao"] for each in report["aerodromes"]]
    return "".join(
        f"{title} IN AREA: {', '.join(names[:_MOST_NAMED])}"
        f"{' AND OTHERS' * (len(names) > _MOST_NAMED)}. "
        for title, names in groups.items()
        if names
    )


def _with_levels(airspace: dict[str, Any]) -> str:
    """A bracket in a name could begin another item, so only plain characters are kept."""
    name = re.sub(r"[^A-Z0-9 /-]", "", unicodedata.normalize("NFKD", airspace["id"]).upper())
    if airspace["lowest_fl"] is None:
        return name
    return f"{name} OBS FL{airspace['lowest_fl']:03d}-FL{airspace['highest_fl']:03d}"


def _angle(degrees: float, digits: int, sides: str) -> str:
    whole, minutes = divmod(round(abs(degrees) * 60), 60)
    return f"{whole:0{digits}d}{minutes:02d}{sides[degrees < 0]}"


def _time(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%y%m%d%H%M}"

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
_BLANK = "XXXX"
_LATIN = re.compile(r"LATIN CAPITAL \w+ (?:(TH)ORN|([A-Z]{1,2})\b)")
_LEAST_NM = 5


def draft_notam(report: dict[str, Any], firs: list[str]) -> str:
    """It warns all levels, since those that were affected show only where aircraft flew.

    Each state issues its own, so `firs` are the codes of one state's.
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
    blanks = {"THE FIR": not firs, "EACH NAME IN LATIN LETTERS": _BLANK in text}
    to_fill = " AND ".join(what for what, is_blank in blanks.items() if is_blank)
    firs = firs[:_MOST_FIRS] or [_BLANK]
    qualifier = firs[0] if len(firs) == 1 else f"{firs[0][:2]}XX"
    return "\n".join(
        [
            "DRAFT, NOT ISSUED." + (to_fill and f" REPLACE {_BLANK} WITH {to_fill}."),
            f"Q) {qualifier}/QGWXX/IV/NBO/E/000/999/{centre}{radius_nm:03d}",
            f"A) {' '.join(firs)} B) {_time(report['since'])} C) {end}",
            *textwrap.wrap(text, 69, break_on_hyphens=False),
        ]
    )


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
    name = _plain(airspace["id"])
    if airspace["lowest_fl"] is None:
        return name
    return f"{name} OBS FL{airspace['lowest_fl']:03d}-FL{airspace['highest_fl']:03d}"


def _plain(name: str) -> str:
    """A NOTAM has only A to Z, and a bracket in a name could begin another item."""

    def latin(letter: str) -> str:
        match = _LATIN.match(unicodedata.name(letter, ""))
        return match[1] or match[2] if match else letter * (not unicodedata.combining(letter))

    letters = "".join(map(latin, unicodedata.normalize("NFKD", name).upper().replace("Ð", "D")))
    plain = " ".join(re.findall(r"(?:[^\W_]|[/-])+", letters))
    return plain if plain and plain.isascii() else _BLANK


def _angle(degrees: float, digits: int, sides: str) -> str:
    whole, minutes = divmod(round(abs(degrees) * 60), 60)
    return f"{whole:0{digits}d}{minutes:02d}{sides[degrees < 0]}"


def _time(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%y%m%d%H%M}"

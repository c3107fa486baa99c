"""A draft NOTAM in ICAO's layout, for a person to complete and issue."""

import math
import textwrap
from datetime import UTC, datetime
from typing import Any, Final

ESTIMATED_S: Final = 3 * 3600
"""For how much longer an event is said to last, if it has not been heard to end."""
_NM_KM = 1.852
_LEAST_NM = 5


def draft_notam(report: dict[str, Any]) -> str:
    """It warns all levels, since those that were affected show only where aircraft flew."""
    event, area = report["event"], report["area"]
    centre = _angle(area["lat"], 2, "NS") + _angle(area["lon"], 3, "EW")
    radius_nm = min(max(math.ceil(area["radius_km"] / _NM_KM) + 1, _LEAST_NM), 999)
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
        "GNSS MAY BE UNRELIABLE AT ALL LEVELS. REPORT ANY GNSS ANOMALY TO ATC."
    )
    return "\n".join(
        [
            "DRAFT, NOT ISSUED. REPLACE XXXX WITH THE FIR.",
            f"Q) XXXX/QGWXX/IV/NBO/E/000/999/{centre}{radius_nm:03d}",
            f"A) XXXX B) {_time(report['since'])} C) {end}",
            *textwrap.wrap(text, 69, break_on_hyphens=False),
        ]
    )


def _angle(degrees: float, digits: int, sides: str) -> str:
    whole, minutes = divmod(round(abs(degrees) * 60), 60)
    return f"{whole:0{digits}d}{minutes:02d}{sides[degrees < 0]}"


def _time(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%y%m%d%H%M}"

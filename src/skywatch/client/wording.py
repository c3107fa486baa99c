"""Area events and gaps in coverage, as a person reads them."""

from typing import Any


def area_event_in_words(event: dict[str, Any]) -> str:
    if event["merged_into"]:
        return f"It is part of {event['merged_into']}."
    counts = {"with no fix": event["no_fix_count"], "spoofed": event["spoofed_count"]}
    kinds = " and ".join(f"{count} {how}" for how, count in counts.items() if count)
    return (
        f"{event['aircraft_count'] or event['incident_count']} aircraft "
        f"within {event['struck_radius_km']:.0f} km "
        f"of {event['struck_lat']:.2f},{event['struck_lon']:.2f}{kinds and ': '}{kinds}."
        f"{' It is no longer heard, and may be going on.' if event.get('unheard') else ''}"
    )


def gap_in_words(gap: dict[str, Any]) -> str:
    where = f"within {gap['radius_km']:.0f} km of {gap['lat']:.2f},{gap['lon']:.2f}"
    if gap["ending"] == "restored":
        return f"The airspace {where} is heard again."
    levels = f"below {gap['below_ft']:,} ft" if gap["below_ft"] else "in part at every level"
    lapsed = " Its receivers have not come back, and no more will be said of it."
    return (
        f"No spoof can be alerted in {gap['area_km2']:,.0f} square km {where}, {levels}."
        f"{lapsed if gap['ending'] else ''}"
    )

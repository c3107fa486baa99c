"""The little that must outlive any engine: each aircraft's next `seq`, and its open incident.

Evidence can be gathered again in seconds, but these cannot. A later release that cannot read an
old snapshot starts from its carryover, so no field is ever changed or removed.
"""

import numpy as np
from numpy.lib.recfunctions import require_fields

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import IncidentChange, Outcome, Verdict, began_of

CARRYOVER = np.dtype(
    [
        ("last_time", "f8"),
        ("last_issued", "f8"),
        ("aircraft", "u4"),
        ("next_seq", "u4"),
        ("incident", "u4"),
        ("offset_km", "f4"),
        ("confirmed", "?"),  # engines 1 to 3 lack it
    ],
    align=True,
)


def with_departed(carryover: Array, departed: Array) -> Array:
    """The carryover of every address ever heard, from the two parts that a snapshot has."""
    return _overlaid(require_fields(departed, CARRYOVER), carryover)


def carryover_after(carryover: Array, outcome: Outcome) -> Array:
    """Bring a carryover up to date with a committed tick, without running it."""
    first = outcome.verdicts[(outcome.verdicts["revision"] == 0) & ~outcome.verdicts["late"]]
    rows = np.zeros(len(first), CARRYOVER)
    rows["aircraft"], rows["next_seq"] = first["head"] & 0xFFFFFF, first["seq"] + 1
    rows["last_time"], rows["last_issued"] = first["time"], outcome.issued
    before, carryover = carryover, _overlaid(carryover, rows)
    places = carryover["aircraft"].searchsorted(before["aircraft"])
    for name in ("incident", "offset_km", "confirmed"):
        carryover[name][places] = before[name]
    # Their offsets may have changed. Until the alerts are taken up, only fine evidence closes them.
    suspects = outcome.verdicts["head"][outcome.verdicts["verdict"] == Verdict.SUSPECT]
    carryover["offset_km"][np.isin(carryover["aircraft"], suspects & 0xFFFFFF)] = 0
    for change, began in lasting_changes(outcome):
        own = carryover["aircraft"] == int(change.aircraft, 16)
        carryover["incident"][own] = began
        carryover["confirmed"][own] = change.confidence == "confirmed"
    return carryover


def lasting_changes(outcome: Outcome) -> list[tuple[IncidentChange, int]]:
    """Each with the `began` of the incident that it leaves open, or 0.

    An incident that opens and closes in one tick is left out, since another may be open beside it.
    """
    opened, closed = (
        {each.incident for each in outcome.incidents if each.state == state}
        for state in ("opened", "closed")
    )
    brief = opened & closed
    lasting = (each for each in outcome.incidents if each.incident not in brief)
    alerts = (each for each in lasting if each.state not in ("widened", "paused"))
    return [(each, 0 if each.state == "closed" else began_of(each)) for each in alerts]


def _overlaid(older: Array, newer: Array) -> Array:
    """Each aircraft's last row."""
    newest_first = np.concatenate([older, newer], dtype=CARRYOVER)[::-1]
    rows: Array = newest_first[np.unique(newest_first["aircraft"], return_index=True)[1]]
    return rows

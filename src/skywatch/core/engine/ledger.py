"""The little that must outlive any engine: each aircraft's next `seq`, and its open incident.

Evidence can be gathered again in seconds, but these cannot. A later release that cannot read an
old snapshot starts from its ledger, so this layout never changes.
"""

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome

LEDGER = np.dtype(
    [
        ("last_time", "f8"),
        ("last_issued", "f8"),
        ("aircraft", "u4"),
        ("next_seq", "u4"),
        ("incident", "u4"),
        ("offset_km", "f4"),
    ],
    align=True,
)


def ledger_after(ledger: Array, outcome: Outcome) -> Array:
    """Bring a ledger up to date with a committed tick, without running it."""
    first = outcome.verdicts[(outcome.verdicts["revision"] == 0) & ~outcome.verdicts["late"]]
    rows = np.zeros(len(first), LEDGER)
    rows["aircraft"], rows["next_seq"] = first["head"] & 0xFFFFFF, first["seq"] + 1
    rows["last_time"], rows["last_issued"] = first["time"], outcome.issued
    rows["incident"] = first["incident"]  # its offset is unknown, so only fine evidence closes it
    newest_first = np.concatenate([ledger, rows], dtype=LEDGER)[::-1]
    ledger = newest_first[np.unique(newest_first["aircraft"], return_index=True)[1]]
    for change in outcome.incidents:
        began = 0 if change.state == "closed" else int(change.incident.partition("-")[2])
        ledger["incident"][ledger["aircraft"] == int(change.aircraft, 16)] = began
    return ledger

"""How a run got over its fault."""

from typing import Any, Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.bench.faults import Harm
from skywatch.testbed.bench.plan import Plan
from skywatch.testbed.bench.spreads import DEADLINE_S, Figures, alerting, share, spread, within
from skywatch.testbed.bench.waits import Attacks, Columns, Waits

_SOON_S: Final = 5.0, 20.0
"""After the repair. Spoofs that begin between these times should be alerted as usual."""


def recovery(plan: Plan, waits: Waits, owed: Array, attacks: Attacks, statuses: Columns) -> Figures:
    """Times are in seconds after the repair. Any that reaches `watched_s` may be longer."""
    assert plan.fault
    began, repaired = plan.harmed
    times, waits_s, clean = waits.time[owed], waits.wait_s[owed], waits.verdict[owed] == "clean"
    usual = len(times) / (plan.end - plan.measured_from)
    after = times >= repaired
    slow = np.bincount((times[after] - repaired).astype(int), waits_s[after] > DEADLINE_S)
    came = within(times + waits_s, began, repaired).sum()
    found: dict[str, Any] = {
        "watched_s": round(plan.end - repaired),
        "over_1_percent_slow_until_s": int(np.flatnonzero(slow > usual / 100).max(initial=-1)) + 1,
        "share_of_usual_rate_meanwhile": round(float(came / (repaired - began) / usual), 3),
    }
    for flag in ("delayed", "partial"):
        shown = statuses[flag] & (statuses["arrived"] < plan.end)
        until = statuses["arrived"][shown].max(initial=repaired)
        found[f"{flag}_until_s"] = round(float(until - repaired), 1)
    soon = repaired + _SOON_S[0], repaired + _SOON_S[1]
    first = began, began + DEADLINE_S  # the spoofs that come with a cut all begin then
    spans = {"first_5_s": first, "meanwhile": (began, repaired), "5_to_20_s_after": soon}
    for name, span in spans.items():
        found[name] = {
            "verdict_wait_s": spread(waits_s[within(times, *span)]),
            "clean_share": share(clean[within(times, *span)]),
            "onset_to_alert_s": alerting(attacks.wait_s[within(attacks.onset, *span)]),
        }
    if plan.fault.harm is Harm.RECONNECT:
        found["streams_current_after_s"] = spread(plan.read("resumes")["current"] - repaired)
    return found

"""The figures of a run, and what was wrong with its answers."""

from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
from scipy.special import gammaincinv

from skywatch.base.jit import Array
from skywatch.live.scoring.stragglers import STAGES
from skywatch.testbed.bench.cost import (
    between_datacenters,
    busiest_link,
    cost,
    crossings_by_role,
    traffic,
)
from skywatch.testbed.bench.everyone import check_everyone, steps
from skywatch.testbed.bench.meter import EVERY_S, PERIOD_S
from skywatch.testbed.bench.plan import Plan
from skywatch.testbed.bench.recovery import recovery
from skywatch.testbed.bench.spreads import DEADLINE_S, Figures, alerting, share, spread, within
from skywatch.testbed.bench.timing import where_the_time_went
from skywatch.testbed.bench.waits import FEED_DELAY_S, Columns, Waits, attack_waits, verdict_waits

AFTER_FAILURE_S: Final = 20.0
GROSS_M: Final = 100_000.0
FALSE_AN_HOUR: Final = 1e-3
"""The ceiling on false incidents, for each flight-hour."""

_BY_CHANCE: Final = 0.01  # that a run which is just at the ceiling is said to be over it
_MESSAGES_AN_HOUR: Final = 7200


class Failure(NamedTuple):
    machine: int  # its place in the layout, from 0
    after_s: float  # from the start


def figures(plan: Plan, failure: Failure | None = None) -> Figures:
    sent, copies, alerts = map(plan.read, ("sent", "copies", "alerts"))
    verdicts = plan.read("verdicts", is_noted=True)
    waits = verdict_waits(sent, copies, verdicts)
    attacks = attack_waits(sent, copies, verdicts, alerts)
    plan.write("attacks", 0, pa.table(attacks._asdict()))
    measured = waits.time >= plan.measured_from
    stranded = _stranded(plan, waits, failure)
    owed = measured & ~waits.slow_feed & ~stranded
    usage, statuses = plan.read("usage"), plan.read("statuses")
    told = within(statuses["arrived"], plan.measured_from, plan.end)
    periods = _periods(plan, waits.time[owed], waits.wait_s[owed], usage, statuses)
    wrong = waits.twice | np.isinf(waits.wait_s)
    _keep_doubts(plan, waits, owed & (waits.wait_s > DEADLINE_S) | wrong)
    honest_hours = (waits.sent["episode"] < 0).sum() * plan.one_in / _MESSAGES_AN_HOUR
    detection = _detection(sent, waits, measured, alerts)
    detection |= false_incidents(sent, alerts, float(honest_hours))
    last_verdict = float(verdicts["arrived"].max(initial=plan.end))
    everyone = check_everyone(plan, is_whole=failure is None)
    result = {
        "onset_to_alert_s": alerting(attacks.wait_s),
        "load": (load := _load(plan)),
        "verdict_wait_s": spread(waits.wait_s[owed]),
        "worst_10_s_p99": max(period.get("p99", 0.0) for period in periods),
        "all_verdicts_over_5_s_in_one_stage": _slow_stages(plan),
        "hub_wait_s": spread(waits.wait_s[owed & waits.sent["hub"]]),
        "elsewhere_wait_s": spread(waits.wait_s[owed & ~waits.sent["hub"]]),
        "late_verdicts": {
            "share": share(waits.late[measured], 6),
            "insufficient_share": share(waits.verdict[waits.late] == "insufficient_coverage"),
        },
        "left_out": {
            "slow_feed": int((measured & waits.slow_feed).sum()),
            "heard_only_by_failed_machine": int(stranded.sum()),
            "of_which_no_verdict": int((stranded & np.isinf(waits.wait_s)).sum()),
        },
        "delayed_share": share(statuses["delayed"][told]),
        "partial_share": share(statuses["partial"][told].astype(bool)),
        "lag_s": spread(statuses["lag_s"][told]),
        "last_verdict_after_end_s": round(last_verdict - plan.end, 1),
        "detection": detection,
        "wrong": _wrong(waits, stranded, alerts) | everyone | wrong_incidents(detection),
        "cost": cost(plan, usage),
        "bytes_a_reception": traffic(plan, load["receptions_per_s"]),
        "where_the_time_went": where_the_time_went(plan, waits, owed),
        "periods": periods,
    }
    if plan.has("crossings"):
        result["gbit_s_between_datacenters"] = between_datacenters(plan)
        result["gbit_s_by_role"] = crossings_by_role(plan)
    if plan.fault:
        result["fault"] = recovery(plan, waits, owed, attacks, statuses)
    if failure:
        began = plan.start + failure.after_s
        after = owed & within(waits.time, began, began + AFTER_FAILURE_S)
        result["after_failure_verdict_wait_s"] = spread(waits.wait_s[after])
        after = within(attacks.onset, began, began + AFTER_FAILURE_S)
        result["after_failure_onset_to_alert_s"] = alerting(attacks.wait_s[after])
    return result


def _keep_doubts(plan: Plan, waits: Waits, rows: Array) -> None:
    """The messages whose verdict was slow, missing or doubled, so that they can be traced."""
    columns = waits._asdict()
    columns |= columns.pop("sent")
    plan.write("doubts", 0, pa.table({name: column[rows] for name, column in columns.items()}))


def _stranded(plan: Plan, waits: Waits, failure: Failure | None) -> Array:
    """Heard only through machines that had failed."""
    if failure:
        began, repaired, failed = (
            plan.start + failure.after_s,
            np.inf,
            np.uint64(1 << failure.machine),
        )
    elif plan.fault:
        (began, repaired), failed = plan.harmed, plan.read("victims")["machines"][0]
    else:
        return np.zeros(len(waits.time), bool)
    meanwhile = within(waits.time, began - FEED_DELAY_S, repaired)
    return np.asarray(meanwhile & (waits.machines & ~failed == 0))


def _slow_stages(plan: Plan) -> Figures:
    """By the scorers' own traces, which cover untimed messages too."""
    counts = plan.read("counts")
    grown = counts["grown"] * (counts["time"] > plan.measured_from)

    def within_s(bound: str, stage: str) -> int:
        return int(grown[counts["name"] == f"slow_verdict_seconds_bucket {bound} {stage}"].sum())

    over = {name: within_s("+Inf", name) - within_s("5.0", name) for name in (*STAGES, "takeover")}
    return {stage: count for stage, count in over.items() if count}


def _load(plan: Plan) -> Figures:
    seconds = plan.read("seconds")
    rows = (seconds["until"] > plan.measured_from) & (seconds["until"] <= plan.end)
    span_s, by_shard = plan.end - plan.measured_from, seconds["by_shard"][rows].sum()
    return {
        "receptions_per_s": round(by_shard.sum() / span_s),
        "frames_per_s": round(seconds["frames"][rows].sum() / span_s),
        "frames_dropped_unconnected": int(seconds["dropped"][rows].sum()),
        "busiest_shard_over_mean": round(float(by_shard.max() / by_shard.mean()), 3),
        "own_cores": round(float(seconds["cpu_s"][rows].sum() / span_s), 2),
        "own_lateness_p99_s": round(float(np.median(seconds["late_p99_s"][rows])), 3),
        "own_lateness_max_s": round(float(seconds["late_max_s"][rows].max()), 3),
    }


def _detection(sent: Columns, waits: Waits, measured: Array, alerts: Columns) -> Figures:
    honest = measured & (waits.sent["episode"] < 0) & (waits.verdict != "")
    alerted = {int(aircraft, 16) for aircraft in alerts["aircraft"][alerts["state"] == "opened"]}
    spoofed = set(sent["aircraft"][sent["episode"] >= 0].tolist())
    return {
        "honest_clean_share": share(waits.verdict[honest] == "clean"),
        "spoofed_aircraft": len(spoofed),
        "spoofed_alerted": len(spoofed & alerted),
        "honest_alerted": len(alerted - spoofed),
    }


def false_incidents(sent: Columns, alerts: Columns, honest_hours: float) -> Figures:
    """Counts the incidents of aircraft that were never spoofed, however many operators got each."""
    spoofed = np.unique(sent["aircraft"][sent["episode"] >= 0])
    false = ~np.isin([int(aircraft, 16) for aircraft in alerts["aircraft"]], spoofed)
    confirmed = false & (alerts["confidence"] == "confirmed")
    return {
        "honest_flight_hours": round(honest_hours, 2),
        "false_incidents": len(set(alerts["incident"][false])),
        "false_and_confirmed": len(set(alerts["incident"][confirmed])),
    }


def wrong_incidents(found: Figures) -> Figures:
    """Of `false_incidents`: the confirmed ones, and all if they are clearly over the ceiling."""
    count, allowed = found["false_incidents"], FALSE_AN_HOUR * found["honest_flight_hours"]
    is_over = count > 0 and gammaincinv(count, _BY_CHANCE) > allowed
    return {
        "false_incidents_confirmed": found["false_and_confirmed"],
        "false_incidents_over_ceiling": count if is_over else 0,
    }


def _wrong(waits: Waits, stranded: Array, alerts: Columns) -> Figures:
    """Each count should be 0."""
    gross = waits.sent["error_m"] >= GROSS_M
    opened = alerts["state"] == "opened"
    openings = list(zip(alerts["operator"][opened], alerts["incident"][opened], strict=True))
    return {
        "messages_with_no_verdict": int((np.isinf(waits.wait_s) & ~stranded).sum()),
        "messages_judged_twice": int(waits.twice.sum()),
        "gross_spoofs_clean": int((gross & (waits.verdict == "clean")).sum()),
        "alert_seq_breaks": int((steps(alerts["operator"], alerts["seq"]) != 1).sum()),
        "incidents_opened_twice": len(openings) - len(set(openings)),
    }


def _periods(
    plan: Plan, times: Array, waits_s: Array, usage: Columns, statuses: Columns
) -> list[Figures]:
    periods, gbit_s = [], busiest_link(plan)
    for began in np.arange(plan.measured_from, plan.end, PERIOD_S).tolist():
        rows = (usage["time"] > began) & (usage["time"] <= began + PERIOD_S)
        readings = max(len(np.unique(usage["time"][rows])), 1)
        told = within(statuses["arrived"], began, began + PERIOD_S)
        link = [rate for at, rate in gbit_s.items() if began < at <= began + PERIOD_S]
        periods.append(
            {
                "from_s": round(began - plan.start),
                **spread(waits_s[within(times, began, began + PERIOD_S)]),
                **{flag: share(statuses[flag][told], 2) for flag in ("delayed", "partial")},
                "cores": round(usage["cpu_s"][rows].sum().item() / readings / EVERY_S, 2),
                "memory_gib": round(usage["memory_bytes"][rows].sum().item() / readings / 2**30, 2),
                **({"busiest_link_gbit_s": max(link)} if link else {}),
            }
        )
    return periods

"""Checks the verdicts of every aircraft, timed or not, against the messages that were heard."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skywatch.base.jit import Array
from skywatch.testbed.bench.plan import LATE, Plan
from skywatch.testbed.bench.spreads import Figures
from skywatch.testbed.bench.waits import Columns
from skywatch.testbed.simulator.simulation import DRAIN_S


def check_everyone(plan: Plan, *, is_whole: bool) -> Figures:
    """Each count should be 0. A machine that never returned may keep some messages for ever."""
    verdicts = plan.read("verdicts", "key", "operator", "aircraft", "seq", "issued", revision=0)
    messages = plan.read("messages")
    heard = np.zeros(len(messages["key"]), bool)
    for path in plan.parts("heard") if is_whole else ():
        part = pq.read_table(path)["heard"].to_numpy()[: len(heard)]
        heard[: len(part)] |= part
    if (ran_s := plan.end - plan.start) < plan.scenario.duration_s:
        heard &= messages["second"] < ran_s - DRAIN_S
    owed = np.setdiff1d(messages["key"][heard], plan.read("unsent")["key"])
    missing, spare = miscounted(messages["key"], owed, verdicts)
    doubted = np.isin(messages["key"], np.append(missing, spare))
    doubts = {name: column[doubted] for name, column in messages.items()}
    plan.write("miscounted", 0, pa.table(doubts | {"is_spare": np.isin(doubts["key"], spare)}))
    numbered = verdicts["seq"] != LATE
    streams = verdicts["operator"][numbered].astype(np.int64) << 24 | verdicts["aircraft"][numbered]
    return {
        "of_all_aircraft_no_verdict": len(missing),
        "of_all_aircraft_judged_twice": len(spare),
        "verdicts_out_of_order": int((steps(streams, verdicts["seq"][numbered]) <= 0).sum()),
    }


def miscounted(sent: Array, owed: Array, verdicts: Columns) -> tuple[Array, Array]:
    """The owed keys that have no verdict, and the keys with more verdicts than sendings.

    One verdict comes to many operators, each time with the same `seq` and `issued`.
    """
    order = np.lexsort([verdicts[name] for name in ("seq", "issued", "key")])
    is_new = np.arange(len(order)) == 0
    for name in "seq", "issued", "key":
        is_new[1:] |= np.diff(verdicts[name][order]) != 0
    judged, counts = np.unique(verdicts["key"][order[is_new]], return_counts=True)
    again, sent = judged[counts > 1], np.sort(sent)
    sendings = sent.searchsorted(again, "right") - sent.searchsorted(again)
    spare = again[counts[counts > 1] > np.maximum(sendings, 1)]  # a feeder may invent bytes
    return np.setdiff1d(owed, judged, assume_unique=True), spare


def steps(streams: Array, numbers: Array) -> Array:
    """The differences between each stream's successive numbers."""
    order = np.argsort(streams, kind="stable")
    return np.asarray(np.diff(numbers[order])[np.diff(streams[order]) == 0])

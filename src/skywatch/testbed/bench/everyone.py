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
    missing, spare = miscounted(messages["key"], messages["key"][heard], verdicts)
    missing = np.setdiff1d(missing, plan.read("unsent")["key"])
    doubted = _among(messages["key"], np.union1d(missing, spare))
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
    order = verdicts["key"].argsort()
    keys = verdicts["key"][order]
    differs = np.diff(verdicts["seq"][order]) != 0
    differs |= np.diff(verdicts["issued"][order]) != 0
    rows = order[_among(keys, np.unique(keys[1:][differs & (np.diff(keys) == 0)]))]
    distinct = np.unique(np.rec.fromarrays([verdicts[n][rows] for n in ("key", "seq", "issued")]))
    (again, counts), sent = np.unique(distinct["f0"], return_counts=True), np.sort(sent)
    sendings = sent.searchsorted(again, "right") - sent.searchsorted(again)
    spare = again[counts > np.maximum(sendings, 1)]  # a feeder may invent bytes
    owed = np.sort(owed)
    return np.unique(owed[~_among(owed, keys)]), spare


def _among(keys: Array, known: Array) -> Array:
    """`known` is sorted. With millions of keys this is many times quicker than `np.isin`."""
    return np.asarray(known.searchsorted(keys, "right") > known.searchsorted(keys))


def steps(streams: Array, numbers: Array) -> Array:
    """The differences between each stream's successive numbers."""
    order = np.argsort(streams, kind="stable")
    return np.asarray(np.diff(numbers[order])[np.diff(streams[order]) == 0])

"""Joins what was sent with what arrived. A verdict that never arrived has an infinite wait."""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.testbed.bench.plan import LATE
from skywatch.testbed.evaluation.incidents import OUT_KM

Columns = dict[str, Array]

FEED_DELAY_S: Final = 2.0
"""A message whose first copy takes longer than this to leave its feeder is promised no deadline."""


class Waits(NamedTuple):
    """A row for each timed message that some feeder wrote to the cluster."""

    time: Array
    wait_s: Array
    verdict: Array  # of revision 0, or ""
    machines: Array  # a bit for each machine that a copy went to
    slow_feed: Array
    late: Array  # it has a late verdict, and no `seq`
    twice: Array  # a further copy was taken for another message, and given a second verdict
    written: Array  # when its first copy left a feeder
    issued: Array
    sent: Columns


class Attacks(NamedTuple):
    """A row for each attack that two receivers heard."""

    aircraft: Array
    onset: Array  # of the first message heard that is 0.75 km out
    error_m: Array  # of that message
    hearers: Array  # of its median message
    suspect_s: Array  # from the onset until an operator had a suspect verdict
    wait_s: Array  # until one had an alert; infinite if none did while it lasted


def unique_rows(keys: Array) -> Array:
    """The rows whose key no other has, in order of key. A repeated frame cannot be timed."""
    _, firsts, counts = np.unique(keys, return_index=True, return_counts=True)
    return np.asarray(firsts[counts == 1])


def look_up(keys: Array, wanted: Array) -> tuple[Array, Array]:
    """For the `wanted` that are among the sorted `keys`: their own rows, and their keys' rows."""
    places = np.searchsorted(keys, wanted)
    rows = np.flatnonzero(places < len(keys))
    rows = rows[keys[places[rows]] == wanted[rows]]
    return rows, places[rows]


def verdict_waits(sent: Columns, copies: Columns, verdicts: Columns) -> Waits:
    sent = _take(sent, unique_rows(sent["key"]))
    count = len(sent["key"])
    written, machines = np.full(count, np.inf), np.zeros(count, np.uint64)
    rows, messages = look_up(sent["key"], copies["key"])
    np.minimum.at(written, messages, copies["written"][rows])
    np.bitwise_or.at(machines, messages, copies["machines"][rows])

    verdicts = _take(verdicts, np.flatnonzero(verdicts["revision"] == 0))
    arrived, issued = np.full(count, -np.inf), np.full(count, np.inf)
    verdict, seq = np.full(count, "", object), np.full(count, -1)
    rows, messages = look_up(sent["key"], verdicts["key"])
    np.minimum.at(issued, messages, verdicts["issued"][rows])
    first = verdicts["issued"][rows] == issued[messages]
    seq[messages[first]] = verdicts["seq"][rows[first]]
    first &= verdicts["seq"][rows] == seq[messages]
    twice = np.isin(np.arange(count), messages[~first])
    rows, messages = rows[first], messages[first]
    np.maximum.at(arrived, messages, verdicts["arrived"][rows])  # at the last of its operators
    verdict[messages] = verdicts["verdict"][rows]

    wait_s = np.where(np.isinf(issued), np.inf, arrived - sent["time"])
    slow_feed = written - sent["time"] > FEED_DELAY_S
    heard = np.flatnonzero(sent["timed"] & np.isfinite(written))
    late = seq == LATE
    columns = sent["time"], wait_s, verdict, machines, slow_feed, late, twice, written, issued
    return Waits._make([*(column[heard] for column in columns), _take(sent, heard)])


def attack_waits(sent: Columns, copies: Columns, verdicts: Columns, alerts: Columns) -> Attacks:
    sent = _take(sent, np.flatnonzero((sent["episode"] >= 0) & (sent["error_m"] >= 1000 * OUT_KM)))
    keys, groups = np.unique(copies["key"], return_inverse=True)
    rows, places = look_up(keys, sent["key"])
    counts = np.bincount(groups, copies["count"])[places]
    sent = _take(sent, rows)
    suspects = _take(verdicts, np.flatnonzero(verdicts["verdict"] == "suspect"))
    opened = _take(alerts, np.flatnonzero(alerts["state"] == "opened"))
    alerted = np.array([int(aircraft, 16) for aircraft in opened["aircraft"]])
    found = []
    for episode in np.unique(sent["episode"][counts >= 2]):
        own = np.flatnonzero(sent["episode"] == episode)
        first = own[sent["time"][own].argmin()]
        aircraft, onset = sent["aircraft"][first], sent["time"][first]
        suspected = suspects["arrived"][suspects["aircraft"] == aircraft].min(initial=np.inf)
        told = opened["arrived"][alerted == aircraft].min(initial=np.inf)
        wait_s = max(told - onset, 0.0) if told <= sent["time"][own].max() else np.inf
        facts = sent["error_m"][first], np.median(counts[own])
        found.append((aircraft, onset, *facts, suspected - onset, wait_s))
    columns = zip(*found, strict=True) if found else [()] * len(Attacks._fields)
    return Attacks._make(map(np.array, columns))


def _take(columns: Columns, rows: Array) -> Columns:
    return {name: column[rows] for name, column in columns.items()}

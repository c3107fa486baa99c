"""Joins what was sent with what arrived. A verdict that never arrived has an infinite wait."""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array

Columns = dict[str, Array]

SLACK_S: Final = 0.25
FEED_DELAY_S: Final = 2.0
"""A message whose first copy takes longer than this to leave its feeder is promised no deadline."""


class Waits(NamedTuple):
    """A row for each timed message that some feeder wrote to the cluster."""

    time: Array
    wait_s: Array
    verdict: Array  # of revision 0, or ""
    machines: Array  # a bit for each machine that a copy went to
    slow_feed: Array
    overtaken: Array  # no verdict, rightly: a later message had one before its first copy came
    twice: Array  # a very late copy was taken for another message, and given a second `seq`
    sent: Columns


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
    verdict = np.full(count, "", object)
    rows, messages = look_up(sent["key"], verdicts["key"])
    first_seq = np.full(count, np.iinfo(np.int64).max)
    np.minimum.at(first_seq, messages, verdicts["seq"][rows])
    first = verdicts["seq"][rows] == first_seq[messages]
    twice = np.isin(np.arange(count), messages[~first])
    rows, messages = rows[first], messages[first]
    np.maximum.at(arrived, messages, verdicts["arrived"][rows])  # at the last of its operators
    issued[messages], verdict[messages] = verdicts["issued"][rows], verdicts["verdict"][rows]

    missing = np.isinf(issued)
    wait_s = np.where(missing, np.inf, arrived - sent["time"])
    overtaken = missing & (written > _first_issued_later(sent, issued) - SLACK_S)
    slow_feed = written - sent["time"] > FEED_DELAY_S
    heard = np.flatnonzero(sent["timed"] & np.isfinite(written))
    columns = sent["time"], wait_s, verdict, machines, slow_feed, overtaken, twice
    return Waits._make([*(column[heard] for column in columns), _take(sent, heard)])


def alert_waits(sent: Columns, verdicts: Columns, alerts: Columns) -> tuple[Array, Array]:
    """For each `opened`: when the message that caused it was sent, and the wait.

    An operator whose region the aircraft entered only later was not owed the alert until then.
    """
    alerts = _take(alerts, np.flatnonzero(alerts["state"] == "opened"))
    causes = [name.split("-") for name in alerts["verdict_id"]]
    wanted = np.array([int(cause[0], 16) << 24 | int(cause[1]) for cause in causes], np.int64)
    given = verdicts["operator"] << 48 | verdicts["aircraft"] << 24 | verdicts["seq"]
    names, firsts = np.unique(given, return_index=True)
    rows, places = look_up(names, alerts["operator"] << 48 | wanted)
    sent = _take(sent, unique_rows(sent["key"]))
    known, messages = look_up(sent["key"], verdicts["key"][firsts[places]])
    return sent["time"][messages], alerts["arrived"][rows[known]] - sent["time"][messages]


def _first_issued_later(sent: Columns, issued: Array) -> Array:
    """For each message, when the first verdict on it or a later one of its aircraft was issued."""
    order = np.lexsort((sent["time"], sent["aircraft"]))
    first = np.empty(len(order))
    for rows in np.split(order, np.flatnonzero(np.diff(sent["aircraft"][order])) + 1):
        first[rows] = np.minimum.accumulate(issued[rows][::-1])[::-1]
    return first


def _take(columns: Columns, rows: Array) -> Columns:
    return {name: column[rows] for name, column in columns.items()}

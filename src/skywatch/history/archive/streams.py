"""Puts recorded rows back into their connections' streams, and says what each row can show.

The rows may be those of only some aircraft.
"""

from typing import Final

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array, jit
from skywatch.core.intake import stamps
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, YOUNG
from skywatch.core.intake.repeats import SAME_S
from skywatch.history.archive.tables.contents import sent

_MIXER: Final = np.uint64(0x9E3779B97F4A7C15)
_BATCHED: Final = 0.05  # of a stream's rows
_COMPLETE: Final = 0.95

STREAMED: Final = np.dtype(
    [
        ("place", "i8"),  # among the rows that were given
        ("source", "u8"),  # its receiver, and its aircraft if others' rows are missing
        ("stream", "i8"),
        ("key", "u8"),  # of its bytes, counter and level
        ("came", "f8"),
        ("sent", "f8"),  # at the latest
        ("after", "f8"),  # at the earliest, on a prompt path
        ("opened", "f8"),  # its connection was, by then
        ("stamp", "i8"),
        ("apart", "f4"),  # rows to the nearest one with its key
        ("fixes", "i4"),  # rows of its aircraft
        ("repeats", "i4"),  # those of them whose bytes come more than once
        ("dated", "?"),
        ("batched", "?"),  # its feeder writes so seldom that one aircraft's rows come together
        ("only", "?"),  # no other row has its bytes
        ("telling", "?"),  # its stamp is whole, and no row with its key has the same
        ("varied", "?"),  # every whole stamp is telling
        ("circling", "?"),  # another with its key follows the same rows
        ("wavers", "?"),  # at most half of its aircraft's rows have its level
        ("complete", "?"),  # nearly all of its receiver's rows were given
    ],
    align=True,
)
"""Every count is within the row's own stream."""


def in_streams(rows: Array) -> Array:
    """STREAMED rows by source, by connection, and then in the order that it sent them."""
    order = np.lexsort((rows["id"], rows["server_time"], rows["connection"], rows["receiver"]))
    rows, found = rows.take(order), np.zeros(len(rows), STREAMED)
    feeds, hashes = mixed(rows["receiver"], rows["connection"]), stamps.split(rows["stamp"])[1]
    sweeps, next_hashes = _runs(feeds, rows["server_time"]), stamps.after(rows, hashes)
    chained = _chained(sweeps, hashes.astype("i8"), next_hashes, rows["head"].copy())
    rows, found["place"], found["stamp"] = rows.take(chained), order[chained], hashes[chained]
    first = found["stamp"] == stamps.FIRST  # a connection's number is used again in the end
    found["stream"] = streams = _runs(feeds, np.cumsum(np.bincount(sweeps, first))[sweeps])
    follows = first | (found["stamp"] == np.roll(next_hashes[chained], 1))
    found["complete"] = _share_of_equals(rows["receiver"], follows) > _COMPLETE
    found["source"] = mixed(rows["receiver"], rows["head"] * ~found["complete"])
    _date(rows, found)
    order = np.argsort(found["source"], kind="stable")
    found = found.take(order)
    found["stream"] = _runs(found["source"], streams[order])
    _count(rows.take(order), found)
    return found


@jit
def _chained(sweeps: Array, hashes: Array, next_hashes: Array, heads: Array) -> Array:
    """Within a sweep, ids go by shard. But each row gives the stamp of the next."""
    order, taken = np.arange(len(sweeps)), np.zeros(len(sweeps), np.bool_)
    start = 0
    for end in range(1, len(sweeps) + 1):
        if end < len(sweeps) and sweeps[end] == sweeps[start]:
            continue
        if (hashes[start + 1 : end] != next_hashes[start : end - 1]).any():
            turns = _turns(heads[start:end])
            by_hash = start + np.argsort(hashes[start:end] << 32 | turns)
            held = hashes[by_hash]
            wanted = stamps.FIRST if held[0] == stamps.FIRST else next_hashes[order[start - 1]]
            if wanted not in held:
                given = set(next_hashes[start:end])
                for each in held:
                    wanted = wanted if each in given else each
            for place in range(start, end):
                at = np.searchsorted(held, wanted)
                while at < len(held) and taken[by_hash[at]]:
                    at += 1
                if at == len(held) or held[at] != wanted:
                    break
                order[place], taken[by_hash[at]] = by_hash[at], True
                wanted = next_hashes[by_hash[at]]
            own = order[start:end]
            if not taken[start:end].all() or (_turns(heads[own]) != turns[own - start]).any():
                order[start:end] = np.arange(start, end)
        start = end
    return order


@jit
def _turns(heads: Array) -> Array:
    """How many rows of its aircraft come before each."""
    order, turns = np.argsort(heads, kind="mergesort"), np.empty(len(heads), np.int64)
    turns[order] = np.arange(len(heads)) - np.searchsorted(heads[order], heads[order])
    return turns


def _date(rows: Array, found: Array) -> None:
    """A paused node counts a new connection's age from `LIVE_S` after it was made."""
    undated, times = are_undated(rows), sent(rows)
    age_s = stamps.split(rows["stamp"])[0] + LIVE_S * (undated & (rows["flags"] & YOUNG != 0))
    opened = least_of_equals(found["stream"], np.minimum(times, rows["server_time"] - age_s))
    last = np.maximum.accumulate(np.where(undated, 0, np.arange(len(rows))))
    known = ~undated[last] & (found["stream"][last] == found["stream"])
    found["came"], found["sent"], found["dated"] = rows["server_time"], times, ~undated
    found["opened"], found["after"] = opened, np.where(known, times[last], opened)
    earlier, later = _successive(mixed(found["stream"], rows["head"]))
    together = np.zeros(len(rows), bool)
    together[later] = ~undated[later] & (times[later] - times[earlier] < SAME_S)
    found["batched"] = _share_of_equals(found["stream"], together) > _BATCHED


def _count(rows: Array, found: Array) -> None:
    frames, streams = mixed(rows["body"], rows["head"], rows["clock"]), found["stream"]
    found["key"] = keys = mixed(frames, rows["signal"])
    found["only"] = _sum_of_equals(mixed(frames, streams)) == 1
    aircraft = mixed(streams, rows["head"])
    found["fixes"] = _sum_of_equals(aircraft)
    found["repeats"] = _sum_of_equals(aircraft, ~found["only"])
    found["wavers"] = 2 * _sum_of_equals(mixed(aircraft, rows["signal"])) <= found["fixes"]
    whole = found["stamp"] >= stamps.WHOLE
    found["telling"] = whole & (_sum_of_equals(mixed(keys, streams, found["stamp"])) == 1)
    found["varied"] = _sum_of_equals(streams, whole & ~found["telling"]) == 0
    usual = _sum_of_equals(mixed(keys, streams, np.roll(keys, 1))) > 1
    found["circling"], found["apart"] = usual | (whole & ~found["telling"]), np.inf
    earlier, later = _successive(mixed(keys, streams))
    for places in (earlier, later):
        found["apart"][places] = np.minimum(found["apart"][places], later - earlier)


def _successive(keys: Array) -> tuple[Array, Array]:
    """The places of the rows whose key comes again, and of the next row with that key."""
    order = np.argsort(keys, kind="stable")
    equal = keys[order[1:]] == keys[order[:-1]]
    return order[:-1][equal], order[1:][equal]


def _runs(*columns: Array) -> Array:
    """Numbers the runs of rows that are equal in every column."""
    return np.cumsum(np.append(0, np.any([each[1:] != each[:-1] for each in columns], axis=0)))


def mixed(first: Array, *others: Array) -> Array:
    """A key for each row of these columns."""
    keys = first.astype("u8")
    for column in others:
        keys = keys * _MIXER ^ column.astype("u8")
    return keys


def least_of_equals(keys: Array, values: Array) -> Array:
    """For each row, the least value of all that have its key."""
    each, least = _coded(keys), np.full(len(keys), np.inf)
    np.minimum.at(least, each, values.astype("f8"))
    return np.asarray(least[each])


def _sum_of_equals(keys: Array, values: Array | None = None) -> Array:
    return np.asarray(np.bincount(each := _coded(keys), values)[each])


def _share_of_equals(keys: Array, chosen: Array) -> Array:
    return np.asarray(_sum_of_equals(keys, chosen) / _sum_of_equals(keys))


def _coded(keys: Array) -> Array:
    return np.asarray(pa.array(np.ascontiguousarray(keys)).dictionary_encode().indices)


def are_undated(rows: Array) -> Array:
    """A relay's backlog is dated by the time for which it was held."""
    return np.asarray((rows["flags"] & BACKLOG != 0) & (rows["lag_s"] == 0))

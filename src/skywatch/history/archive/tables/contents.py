"""What a part holds, whichever format it is stored in, and how it is gathered from the logs."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.core.intake.records import RECEPTION
from skywatch.formats.alerts import alert_table, event_table
from skywatch.formats.receptions import decode_header, decode_shard, decode_uptimes
from skywatch.formats.steps import decode_step
from skywatch.formats.tick import decode_tick
from skywatch.history.archive.manifest import OTHER_FRAMES
from skywatch.history.archive.tables.entries import Row, span_row
from skywatch.history.archive.tables.records import entry_table, records_of
from skywatch.history.archive.tables.verdicts import points_table, ticks_table

_TICKS_AT_ONCE: Final = 40
_SENDING: Final = np.dtype([("server_time", "f8"), ("lag_s", RECEPTION["lag_s"])])


class Contents(NamedTuple):
    entries: Sequence[Row] = ()
    receptions: Array = np.zeros(0, RECEPTION)  # in the order of their ids
    verdicts: pa.Table | None = None  # as `ticks_table` gives; each aircraft's are in order
    others: dict[str, pa.Table] = {}  # noqa: RUF012  # every other table, by name

    def times(self) -> tuple[float, float] | None:
        others = filter(None, map(self.others.get, OTHER_FRAMES))
        times = [sent(self.receptions), *(sent(records_of(each, _SENDING)) for each in others)]
        for table in filter(None, (self.verdicts, self.others.get("tracks"))):
            times += [table[name].to_numpy() for name in ("time", "issued")]
        known = [float(f(each)) for each in times if len(each) for f in (np.nanmin, np.nanmax)]
        return (min(known), max(known)) if known else None

    def suspects(self) -> set[int]:
        return set() if self.verdicts is None else aircraft_in_incidents(self.verdicts)


def aircraft_in_incidents(table: pa.Table) -> set[int]:
    """Of verdicts or track points."""
    named = table["aircraft"].filter(table["incident"].is_valid())
    return {int(address, 16) for address in named.unique().to_pylist()}


def sent(receptions: Array) -> Array:
    """When each was sent, as far as its own feed shows."""
    times: Array = receptions["server_time"] - receptions["lag_s"]
    return times


def index(heard: list[Row], ticks: list[Row]) -> Contents:
    """`heard` are entries of reception logs, and `ticks` are from `tick_row`."""
    if not heard:
        return Contents(ticks)
    uptimes = entry_table(heard, [decode_uptimes(row.data) for row in heard], "receiver")
    return Contents([*map(span_row, heard), *ticks], others={"uptimes": uptimes})


def traffic(heard: list[Row], ticks: list[Row], shard: int, shards: int) -> Contents:
    """One shard's share of some reception entries, and what some of its ticks decided."""
    decided, points = [ticks_table([])], [points_table([])]
    for start in range(0, len(ticks), _TICKS_AT_ONCE):
        some = ticks[start : start + _TICKS_AT_ONCE]
        outcomes = [(row.number, decode_tick(row.data).outcome) for row in some]
        decided.append(ticks_table(outcomes))
        points.append(points_table(outcomes))
    verdicts, others = pa.concat_tables(decided), {"tracks": pa.concat_tables(points)}
    if not heard:
        return Contents(verdicts=verdicts, others=others)
    heard = sorted(heard, key=lambda row: int(row.log.rpartition("-")[2]))  # so that ids rise
    # Room for every shard's, of which only the pages that are written take memory.
    room = np.empty(sum(decode_header(row.data).count for row in heard), RECEPTION)
    count, squitters, unplaced = 0, [], []
    for row in heard:
        batch = decode_shard(row.data, shard, shards)
        start, count = count, count + len(batch.receptions)
        room[start:count].view(np.uint8)[:] = batch.receptions.view(np.uint8)  # quicker than fields
        squitters.append(batch.squitters)
        unplaced.append(batch.unplaced)
    others["squitters"] = entry_table(heard, squitters, "head")
    others["unplaced"] = entry_table(heard, unplaced, "head")
    return Contents((), room[:count], verdicts, others)


def alerts(rows: list[Row]) -> Contents:
    """Each alert once, though it may be sent again to operators who join its incident."""
    steps = [decode_step(row.data) for row in rows]
    made = alert_table(each for step in steps for each in step.deliveries if not each.repeat)
    events = event_table(notice for step in steps for notice in step.notices)
    return Contents(others={"alerts": made, "area_events": events})

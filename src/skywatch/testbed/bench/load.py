"""Feeds one part of the crowd, and notes what was sent, when, and through which machines."""

import time
from contextlib import ExitStack
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array, jit
from skywatch.cluster.config import Config, Layout, Port, Role
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import FRAME
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.bench.plan import Part, Plan, frame_keys, message_keys
from skywatch.testbed.simulator import live
from skywatch.testbed.simulator.flight import MESSAGE
from skywatch.testbed.simulator.live import Fed, Route, feed
from skywatch.testbed.simulator.simulation import Simulation

HUB_DEG: Final = 1.0
"""An aircraft within this of the scenario's centre counts as at the hub."""

_POSITION_TYPES: Final = np.isin(np.arange(256) >> 3, [*range(9, 19), *range(20, 23)])
_SQUITTERS: Final = np.isin(np.arange(256), [*range(17 << 3, 18 << 3), 18 << 3])

_COPIES = pa.schema(
    {"key": pa.uint64(), "written": pa.float64(), "machines": pa.uint64(), "count": pa.int64()}
)
_MESSAGES = pa.schema({"key": pa.uint64(), "second": pa.int32()})
_HEARD = pa.schema({"heard": pa.bool_()})  # a row for each of those, by this part's receivers
_UNSENT = pa.schema({"key": pa.uint64()})  # heard while a feeder had no connection
_SECONDS = pa.schema(
    {
        **dict.fromkeys(("until", "late_p99_s", "late_max_s", "cpu_s"), pa.float64()),
        **dict.fromkeys(("frames", "dropped"), pa.int64()),
        "by_shard": pa.list_(pa.int64()),
    }
)


class Feeders(NamedTuple):
    """What one process sends."""

    part: Part
    address: str | None = None  # the only one that it feeds, once
    is_second: bool = False  # another process has these receivers' first connections


def feed_addresses(plan: Plan, layout: Layout) -> dict[str, str]:
    """Each with its machine. Neighbours are in different data centres."""
    port: Port = "relay" if plan.route == Route.RELAY else "feed"
    ingests = layout.with_role(Role.INGEST)
    return {layout.address(node, port): node.machine for node in ingests if node.ports}


def run_load(plan: Plan, config: Config, feeders: Feeders) -> None:
    layout, name = config.layout, f"{feeders.part[0]}{'b' * feeders.is_second}"
    tls = config.tls.client_context() if config.tls else None
    simulation = Simulation(plan.scenario, part=feeders.part)
    names = [machine.name for machine in layout.machines]
    bits = {to: 1 << names.index(machine) for to, machine in feed_addresses(plan, layout).items()}
    addresses = [feeders.address] if feeders.address else list(bits)
    route = Route.ONCE if feeders.address and plan.route is Route.TWICE else plan.route
    with ExitStack() as stack:
        copies = stack.enter_context(table_writer(plan.path("copies", name), _COPIES))
        seconds = stack.enter_context(table_writer(plan.path("seconds", name), _SECONDS))
        heard = stack.enter_context(table_writer(plan.path("heard", name), _HEARD))
        unsent = stack.enter_context(table_writer(plan.path("unsent", name), _UNSENT))
        if first := name == "0":
            every = stack.enter_context(table_writer(plan.path("messages", 0), _MESSAGES))
            schema = _sent(plan, np.zeros(0, MESSAGE)).schema
            sent = stack.enter_context(table_writer(plan.path("sent", 0), schema))
        bit_of: list[int] = []
        counted, cpu_s = not feeders.is_second, time.process_time()
        for fed in feed(simulation, addresses, plan.start, route, tls):
            bit_of += [bits[each.address] for each in fed.connections[len(bit_of) :]]
            (rows, aircraft), messages = (
                _positions(fed.second.frames, fed.connection),
                fed.second.messages,
            )
            spoofed = np.isin(
                aircraft, messages["aircraft"][messages["episode"] >= 0], kind="table"
            )
            noted = rows[spoofed | (aircraft % plan.one_in == 0)]
            copies(_copies(fed, noted, np.array([*bit_of, 0], np.uint64), counted))
            by_shard = np.bincount(shard_of(aircraft, layout.shards), None, layout.shards)
            seconds(_second(fed, by_shard, -cpu_s + (cpu_s := time.process_time()), counted))
            heard(pa.table([messages["copies"] > 0], schema=_HEARD))
            lost = fed.second.frames["data"][fed.connection < 0]
            lost = lost[_SQUITTERS[lost[:, 0]] & _POSITION_TYPES[lost[:, 4]]]
            unsent(pa.table([np.unique(frame_keys(lost))], schema=_UNSENT))
            if first:
                sent(_sent(plan, messages))
                keys = message_keys(messages["head"], messages["body"])
                seconds_in = (messages["time"] - plan.start).astype(np.int32)
                every(pa.table([keys, seconds_in], schema=_MESSAGES))
            if plan.end < min(fed.second.until, plan.start + plan.scenario.duration_s):
                break


def warm() -> None:
    live.warm()
    _positions(np.zeros(0, FRAME), np.zeros(0, np.int32))


@jit
def _positions(frames: Array, connections: Array) -> tuple[Array, Array]:
    """The rows of those that were sent, and their addresses."""
    rows, aircraft, count = np.empty(len(frames), np.int64), np.empty(len(frames), np.uint32), 0
    for row, frame in enumerate(frames):
        data = frame.data
        rows[count], aircraft[count] = row, data[1] << 16 | data[2] << 8 | data[3]
        count += _SQUITTERS[data[0]] & _POSITION_TYPES[data[4]] & (connections[row] >= 0)
    return rows[:count], aircraft[:count]


def _copies(fed: Fed, rows: Array, bit_of: Array, counted: bool) -> pa.Table:
    """One row for each message: its first write, and the machines that its copies went to.

    `bit_of` is by connection, and ends with a zero for none.
    """
    keys = frame_keys(fed.second.frames["data"][rows])
    keys, firsts, groups = np.unique(keys, return_index=True, return_inverse=True)
    machines = np.zeros(len(keys), np.uint64)
    np.bitwise_or.at(machines, groups, bit_of[fed.connection[rows]] | bit_of[fed.twin[rows]])
    return pa.table(
        [keys, fed.written[rows[firsts]], machines, np.bincount(groups) * counted], schema=_COPIES
    )


def _second(fed: Fed, by_shard: Array, cpu_s: float, counted: bool) -> pa.Table:
    late_s = fed.late_s
    dropped = len(fed.written) - len(late_s)
    late = np.percentile(late_s[::16], 99) if len(late_s) else 0.0, late_s.max(initial=0.0)
    row = fed.second.until, *late, cpu_s, len(late_s) * counted, dropped, by_shard * counted
    return pa.table([[value] for value in row], schema=_SECONDS)


def _sent(plan: Plan, messages: Array) -> pa.Table:
    """The truth about the timed aircraft, and about every spoofed one."""
    timed = messages["aircraft"] % plan.one_in == 0
    rows = np.flatnonzero(timed | (messages["episode"] >= 0))
    kept = messages.take(rows)
    lat, lon = plan.scenario.centre
    off_deg = np.hypot(kept["true_lat"] - lat, (kept["true_lon"] - lon) * np.cos(np.radians(lat)))
    columns = {name: kept[name] for name in ("time", "aircraft", "episode", "error_m")}
    keys = message_keys(kept["head"], kept["body"])
    return pa.table({"key": keys, **columns, "timed": timed[rows], "hub": off_deg < HUB_DEG})

"""Feeds one part of the crowd, and notes what was sent, when, and through which machines."""

from contextlib import ExitStack
from typing import Final

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.cluster.config import Config, Port, Role
from skywatch.core.engine.sharding import shard_of
from skywatch.offline.files.writer import table_writer
from skywatch.testbed.bench.plan import Part, Plan, frame_keys, message_keys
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
_SECONDS = pa.schema(
    {
        **dict.fromkeys(("until", "late_p99_s", "late_max_s"), pa.float64()),
        **dict.fromkeys(("frames", "dropped"), pa.int64()),
        "by_shard": pa.list_(pa.int64()),
    }
)


def run_load(plan: Plan, config: Config, part: Part) -> None:
    layout = config.layout
    port: Port = "relay" if plan.route == Route.RELAY else "feed"
    tls = config.tls.client_context() if config.tls else None
    simulation = Simulation(plan.scenario, part=part)
    names = [machine.name for machine in layout.machines]
    bits = {
        layout.address(node, port): 1 << names.index(node.machine)
        for node in layout.with_role(Role.INGEST)
        if node.ports
    }
    with ExitStack() as stack:
        copies = stack.enter_context(table_writer(plan.path("copies", part[0]), _COPIES))
        seconds = stack.enter_context(table_writer(plan.path("seconds", part[0]), _SECONDS))
        if first := part[0] == 0:
            schema = _sent(plan, np.zeros(0, MESSAGE)).schema
            sent = stack.enter_context(table_writer(plan.path("sent", 0), schema))
        bit_of: list[int] = []
        for fed in feed(simulation, list(bits), plan.start, plan.route, tls):
            bit_of += [bits[each.address] for each in fed.connections[len(bit_of) :]]
            data = fed.second.frames["data"]
            is_position = _SQUITTERS[data[:, 0]] & _POSITION_TYPES[data[:, 4]]
            rows = np.flatnonzero(is_position & (fed.connection >= 0))
            addresses = np.ascontiguousarray(data[rows, :4]).view(">u4")[:, 0] & 0xFFFFFF
            messages = fed.second.messages
            spoofed = np.isin(addresses, messages["aircraft"][messages["episode"] >= 0])
            noted = rows[spoofed | (addresses % plan.one_in == 0)]
            copies(_copies(fed, noted, np.array([*bit_of, 0], np.uint64)))
            seconds(
                _second(fed, np.bincount(shard_of(addresses, layout.shards), None, layout.shards))
            )
            if first:
                sent(_sent(plan, messages))


def _copies(fed: Fed, rows: Array, bit_of: Array) -> pa.Table:
    """One row for each message: its first write, and the machines that its copies went to.

    `bit_of` is by connection, and ends with a zero for none.
    """
    keys = frame_keys(fed.second.frames["data"][rows])
    keys, firsts, groups = np.unique(keys, return_index=True, return_inverse=True)
    machines = np.zeros(len(keys), np.uint64)
    np.bitwise_or.at(machines, groups, bit_of[fed.connection[rows]] | bit_of[fed.twin[rows]])
    return pa.table(
        [keys, fed.written[rows[firsts]], machines, np.bincount(groups)], schema=_COPIES
    )


def _second(fed: Fed, by_shard: Array) -> pa.Table:
    late_s = fed.late_s
    late = np.percentile(late_s[::16], 99) if len(late_s) else 0.0, late_s.max(initial=0.0)
    row = fed.second.until, *late, len(late_s), len(fed.written) - len(late_s), by_shard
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

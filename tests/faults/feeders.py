"""The simulated crowd, writing down all that it sends."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skywatch.core.intake.frames import frame_bytes
from skywatch.core.intake.records import FRAME
from skywatch.testbed.simulator import beast, live
from skywatch.testbed.simulator.simulation import Simulation
from tests.faults.habits import HabitualLinks
from tests.faults.record import FLOOD, FLOOD_ADDRESSES, MOVED
from tests.faults.uneven import WITHHELD, SlowPath, UnevenLinks
from tests.support.cluster import uuid_of


def run_feeders(part, folder, scenario, crowd, addresses, together, start, stop):
    """One process's share. `start` and `stop` are shared times; `start` is set at the barrier."""
    simulation, (feeding, route, uneven) = Simulation(scenario, part=part), crowd
    live.warm()
    together.wait()
    together.wait()
    with contextlib.ExitStack() as stack:
        path = SlowPath()
        kind = partial(UnevenLinks, path) if uneven else HabitualLinks
        links = partial(kind, feeding, folder / MOVED["feed"], addresses)
        stack.enter_context(mock.patch.object(live, "Links", links))
        sent = stack.enter_context(_table_file(folder / f"sent-{part[0]}.parquet"))
        messages = stack.enter_context(_table_file(folder / "messages.parquet"))
        writing = stack.enter_context(ThreadPoolExecutor(1))
        seconds, jobs = _until(stop, live.feed(simulation, addresses, start.value, route)), []
        for fed, later in path.settled(seconds):
            jobs.append(writing.submit(sent, _receptions, fed, later, part[0], simulation, route))
            if part[0] == 0:
                jobs.append(writing.submit(messages, _messages, fed.second.messages))
    for job in jobs:
        job.result()
    rows = [
        {"part": part[0], "number": number, "habit": feeding.of(each.receiver), **vars(each)}
        for number, each in enumerate(fed.connections)
    ]
    lines = msgspec.json.Encoder().encode_lines(rows)
    (folder / f"connections-{part[0]}.jsonl").write_bytes(lines)


def _until(stop, seconds):
    with contextlib.closing(seconds):
        for fed in seconds:
            yield fed
            if 0 < stop.value <= fed.second.until:
                break


@contextlib.contextmanager
def _table_file(path):
    """Gives `write(make_table, *arguments)`, so that another thread can do all the work."""
    with contextlib.ExitStack() as stack:
        writers = []

        def write(make_table, *arguments):
            table = make_table(*arguments)
            if not writers:
                writer = pq.ParquetWriter(path, table.schema, compression="zstd")
                writers.append(stack.enter_context(writer))
            writers[0].write_table(table)

        yield write


def _receptions(fed, twin_written, part, simulation, route):
    """With two connections, also those that neither took, unless the receiver itself was down."""
    frames, offered = fed.second.frames, fed.connection >= 0
    alone = (fed.connection == WITHHELD) | (fed.twin == WITHHELD)
    if route is live.Route.TWICE:
        outages = live._outages(simulation)
        since_s = fed.second.until - outages["time"]
        down = outages["receiver"][(since_s > 0) & (since_s < outages["size"] + 2)]
        offered |= ~np.isin(frames["receiver"], down) & ~alone
    kind, code = frames["data"][:, 0], frames["data"][:, 4] >> 3
    squitter = (kind >> 3 == 17) | (kind == 18 << 3)
    chosen = squitter & (code >= 9) & (code <= 22) & (code != 19) & offered
    columns = {name: frames[name][chosen] for name in ("receiver", "clock", "signal")}
    return pa.table(
        columns
        | {
            "frame": _binary(frames["data"][chosen]),
            "written": np.where(fed.connection >= 0, fed.written, frames["server_time"])[chosen],
            "part": np.full(chosen.sum(), part, np.int8),
            "connection": fed.connection[chosen],
            "twin": fed.twin[chosen],
            "twin_later_s": np.where(fed.twin >= 0, twin_written - fed.written, 0)[chosen],
            "alone": alone[chosen],
        }
    )


def _messages(messages):
    columns = {name: messages[name] for name in ("time", "aircraft", "flight", "episode")}
    frames = _binary(frame_bytes(messages["head"], messages["body"]))
    for name in ("true_lat", "true_lon"):  # only while spoofed, to keep a long record small
        columns[name] = pa.array(messages[name], mask=messages["episode"] < 0)
    return pa.table(columns | {"frame": frames, "error_km": messages["error_m"] / 1000})


def _binary(rows):
    data = pa.py_buffer(np.ascontiguousarray(rows))
    return pa.Array.from_buffers(pa.binary(14), len(rows), [None, data])


def flood(address, seconds):
    """Send positions and noise down one connection as fast as the server takes them."""
    rng, frames = np.random.default_rng(0), np.zeros(20_000, FRAME)
    heads = 0x8D << 24 | rng.choice(np.uint32(FLOOD_ADDRESSES), len(frames))
    bodies = np.uint64(0x58 << 48) | rng.integers(1 << 48, size=len(frames), dtype=np.uint64)
    frames["data"], frames["length"], frames["signal"] = frame_bytes(heads, bodies), 14, 100
    data = beast.encode(frames)[0].tobytes() + rng.bytes(50_000)
    host, port = address.rsplit(":", 1)
    deadline = time.time() + seconds
    with socket.create_connection((host, int(port)), timeout=1) as connection:
        connection.sendall(beast.greeting(uuid_of(FLOOD)))
        while time.time() < deadline:
            with contextlib.suppress(TimeoutError):
                connection.sendall(data)

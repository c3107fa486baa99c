"""Cores that one ingest node takes for its share of a scenario, with six other frames a position.

    python -m benchmarks.ingest [SCENARIO [NODES [ROUTE [ENTRY_S [SHARDS]]]]]

The node is the real one, on simulated storage, and its feeders are another process. With the route
`twice`, two nodes share the process and one node's receivers, so together they do one node's work.
It commits every `ENTRY_S` for so many `SHARDS`, as in a cluster of that size.
"""

import asyncio
import gc
import multiprocessing
import os
import resource
import sys
import time
from collections import Counter
from dataclasses import replace
from typing import Any
from unittest import mock

import numpy as np
import uvloop

from skywatch.base.records import join
from skywatch.cluster.config import Layout
from skywatch.cluster.registry import Change, Receiver, uuid_digest
from skywatch.core.intake import passes
from skywatch.formats.receptions import decode_batch
from skywatch.live.ingest import node
from skywatch.live.ingest.batching import parser
from skywatch.live.ingest.connections import direct
from skywatch.live.ingest.peers import gossip
from skywatch.testbed.simulator.live import Route, feed
from skywatch.testbed.simulator.scenario import SCENARIOS, Scenario
from skywatch.testbed.simulator.simulation import Simulation
from tests.live.ingest.rig import Rig, until

WARM_S, RUN_S = 15, 15
STAGES: dict[Any, tuple[str, ...]] = {
    direct: ("_read",),
    parser: ("_parse_chunks",),
    passes: ("classify", "follow_feeds", "pick", "tell_spans"),
    node: ("numbered", "encode_entry"),
    gossip.Gossip: ("exchange",),
    node._Ingest: ("_record", "_resting"),
}
SPENT_NS = Counter[str]()


def time_stage(owner: Any, name: str) -> None:
    stage = getattr(owner, name)

    def timed(*arguments: Any, **named: Any) -> Any:
        began = time.thread_time_ns()
        result = stage(*arguments, **named)
        SPENT_NS[name] += time.thread_time_ns() - began
        return result

    setattr(owner, name, timed)


def send(scenario: Scenario, part: tuple[int, int], addresses: list[str], route: Route) -> None:
    for _ in feed(Simulation(scenario, part=part), addresses, route=route):
        pass


async def measure(scenario: Scenario, nodes: int, route: Route) -> None:
    rig, uuids = Rig(nodes=2 if route is Route.TWICE else 1), Simulation(scenario).uuids
    rows = (Receiver(str(row), 0, 0, 0, uuid_digest(uuid)) for row, uuid in enumerate(uuids))
    rig.registry.apply(Change(receivers=dict(enumerate(rows))))
    port = "relay" if route is Route.RELAY else "feed"
    addresses = [f"127.0.0.1:{spec.ports[port]}" for spec in rig.specs]
    start = multiprocessing.get_context("spawn").Process

    def entries() -> list[list[bytes]]:
        return [rig.world.entries(f"receptions-{spec.index}") for spec in rig.specs]

    async with rig:
        (sender := start(target=send, args=(scenario, (0, nodes), addresses, route))).start()
        await until(rig.headers, 300)
        await asyncio.sleep(WARM_S)
        for owner, names in STAGES.items():
            for name in names:
                time_stage(owner, name)
        gc.freeze()  # as a node does
        print(f"measuring process {os.getpid()}", flush=True)
        before, began, own = entries(), time.process_time(), time.thread_time()
        await asyncio.sleep(RUN_S)
        cores, main = (time.process_time() - began) / RUN_S, (time.thread_time() - own) / RUN_S
        new = [each for old, log in zip(before, entries(), strict=True) for each in log[len(old) :]]
        sender.terminate()
    copies = join([decode_batch(each).receptions for each in new])
    count = len(np.unique(copies[["receiver", "clock", "head", "body"]]))
    print(
        f"{cores:.3f} cores ({main:.3f} in its main thread), {count / RUN_S:,.0f} receptions/s,"
        f" each recorded {len(copies) / count:.2f} times"
        f" in {sum(map(len, new)) / count:.1f} bytes (load {os.getloadavg()[0]:.0f})"
    )
    print("ms a second:", *(f"{name} {ns / 1e6 / RUN_S:.0f}" for name, ns in SPENT_NS.items()))


def main(
    name: str = "peak",
    nodes: str = "3",
    route: str = "once",
    entry_s: str = "0.2",
    shards: str = "3",
) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    scenario = replace(SCENARIOS[name], other_frames=6, duration_s=120)
    with mock.patch.multiple(Layout, tick_s=float(entry_s), shards=int(shards)):
        uvloop.run(measure(scenario, int(nodes), Route(route)))


if __name__ == "__main__":
    main(*sys.argv[1:])

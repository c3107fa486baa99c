"""Six servers in three distant data centres, with a share of `world`'s logs and nothing else.

    unshare --net --mount python -m benchmarks.repair FOLDER [SHARE] [CUT_S] [MBIT_S] [SIZE]

Needs root. It times commits of ticks with no checkpoints, with them, and while a data centre that
was cut off copies its replicas. Only the routes are long: the writers are beside every server.
With a SIZE below 1, entries and the window for copies shrink alike, so copies take as long.
"""

import asyncio
import itertools
import os
import sys
import time
from collections import Counter
from contextlib import AsyncExitStack, ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import uvloop

from benchmarks.refill import run, until_copied
from skywatch.storage.log import Server, Store
from skywatch.storage.log.server.leaping import leap_past_absentees
from skywatch.testbed.storage import servers as rig
from skywatch.testbed.storage.traffic import supervise
from skywatch.testbed.storage.waiting import background
from tests.faults.datacenters import LOSS, ROUND_TRIPS_S
from tests.faults.delay_line import delay_line

PLACES = dict(zip("abcdef", itertools.cycle(("dc1", "dc2", "dc3")), strict=False))
HOSTS = {machine: f"10.0.{number}.2" for number, machine in enumerate(PLACES)}
TICK_S, PHASE_S, RETURN_S, KEPT_S, MTU = 0.4, 15, 10, 130, 60_000
RECEPTION_LOGS, RECEPTIONS_BYTES = 18, 600_000
SHARDS, TICK_BYTES, CHECKPOINT_BYTES, CHECKPOINT_S = 12, 330_000, 50_000_000, 60
LOST, CUT_LOAD = "dc2", 3  # the others are furthest apart, and record for it, twins and all
COUNTS = Counter()
NOISE = os.urandom(CHECKPOINT_BYTES)


class Spread(rig.Servers):
    def __init__(self, folder, stack, mbit_s):
        super().__init__(folder, "".join(PLACES))
        servers = tuple(Server(m, HOSTS[m], 4222, 6222, datacenter=PLACES[m]) for m in PLACES)
        self.access = self.access._replace(servers=servers, replicas=5)
        run("mount -t tmpfs none /run", "sysctl -qw net.ipv4.ip_forward=1")
        for m, host in HOSTS.items():
            run(
                f"ip netns add {m}",
                f"ip link add to-{m} up mtu {MTU} type veth peer name eth0 mtu {MTU} netns {m}",
                f"ip address add {host[:-1]}1/24 dev to-{m}",
                f"ip -n {m} address add {host}/24 dev eth0",
                f"ip -n {m} link set eth0 up",
                f"ip -n {m} route add default via {host[:-1]}1",
            )
        for table, (ends, trip_s) in enumerate(ROUND_TRIPS_S.items(), 1):
            stack.enter_context(delay_line(device := "-".join(ends), trip_s / 2, LOSS))
            run(
                f"ip link set {device} up mtu {MTU} txqueuelen 10000",
                f"sysctl -qw net.ipv4.conf.{device}.rp_filter=0 net.ipv4.conf.all.rp_filter=0",
                f"ip route add default dev {device} table {table}",
                f"tc qdisc add dev {device} root tbf rate {mbit_s}mbit burst 1m latency 100ms",
            )
            for one, other in itertools.permutations(PLACES, 2):
                if {PLACES[one], PLACES[other]} == {*ends}:
                    run(f"ip rule add pref 9 iif to-{one} to {HOSTS[other]} table {table}")

    def wrapper(self, machine):
        return ["nsenter", f"--net=/run/netns/{machine}"]

    def cut(self, place, verb):
        """From the writers and keepers too, who all run outside it."""
        for machine in (machine for machine in PLACES if PLACES[machine] == place):
            run(f"ip rule {verb} pref 1 to {HOSTS[machine]} iif lo blackhole")
        for one, other in itertools.permutations(PLACES, 2):
            if (PLACES[one] == place) != (PLACES[other] == place):
                run(f"ip rule {verb} pref 1 from {HOSTS[one]} to {HOSTS[other]} blackhole")

    def cpu_s(self):
        return sum(sum(psutil.Process(p.pid).cpu_times()[:2]) for p in self.processes.values())

    def memory(self):
        return max(psutil.Process(p.pid).memory_info().rss for p in self.processes.values())


async def write(log, size, waits_s):
    """One that is late has more to write. A wait is that of the entry's oldest tick."""
    writer, done = await log.take_over(), time.time() // TICK_S
    for lane in writer.lanes:
        lane.append = partial(sent, lane.append)
    while True:
        await asyncio.sleep((done + 1) * TICK_S - time.time())
        oldest, done = done + 1, max(time.time() // TICK_S, done + 1)
        await writer.append(data := NOISE[: int(size() * (done - oldest + 1))])
        waits_s.append(time.time() - oldest * TICK_S)
        COUNTS["written"] += len(data)


async def sent(append, after, raw):
    COUNTS["sent"] += len(raw)
    return await append(after, raw)


async def follow(store, name):
    """As a standby does, and counts what it fetches."""
    log = await store.log(name)
    for lane in log._lanes:
        lane.fetch = partial(counted, lane, lane.fetch)
    async for _ in log.follow(await log.last_hint() + 1):
        COUNTS["entries"] += 1


async def counted(lane, fetch, replica, start, limit):
    found = await fetch(replica, start, limit)
    COUNTS["requests"] += 1
    COUNTS["far" if lane.is_far(replica) else "near"] += sum(len(raw) for _, raw in found or ())
    return found


async def trim(logs):
    while True:
        await asyncio.sleep(15)
        for log in logs:
            if (before := log.writer.last - round(KEPT_S / TICK_S)) > 1:
                await log.trim(before)


async def checkpoint(ledgers, size):
    """As often as the whole has them, whatever the share."""
    async with asyncio.TaskGroup() as tasks:
        for ledger in itertools.cycle(ledgers):
            tasks.create_task(save(ledger, size))
            await asyncio.sleep(CHECKPOINT_S / SHARDS)


async def save(ledger, size):
    await ledger.trim(await ledger.append(NOISE[: int(CHECKPOINT_BYTES * size)]))


async def report(name, work, servers, waits_s):
    async def watch_links():
        while True:
            before, began = psutil.net_io_counters(pernic=True), time.monotonic()
            await asyncio.sleep(2)
            after, span_s = psutil.net_io_counters(pernic=True), time.monotonic() - began
            links = map("-".join, ROUND_TRIPS_S)
            rates.extend((after[it].bytes_sent - before[it].bytes_sent) / span_s for it in links)
            memory.append(servers.memory())

    for each in (*waits_s.values(), COUNTS):
        each.clear()
    rates, memory, began, cpu_s = [0], [0], time.monotonic(), servers.cpu_s()
    async with background(watch_links()):
        await work
    span_s = time.monotonic() - began
    spreads = {kind: np.quantile(each, [0.5, 0.99]) for kind, each in waits_s.items()}
    print(
        f"{name}: {span_s:.0f} s;",
        *(f"{kind} {median:.2f} s, p99 {p99:.2f};" for kind, (median, p99) in spreads.items()),
        f"each byte sent {COUNTS['sent'] / COUNTS['written']:.2f} times;",
        f"busiest link {max(rates) * 8e-9:.2f} Gbit/s, both ways;",
        f"{(servers.cpu_s() - cpu_s) / span_s:.2f} cores, {max(memory) / 2**30:.2f} GiB a server;",
        f"followers ask {COUNTS['requests'] / COUNTS['entries']:.1f} times an entry,",
        f"and get {COUNTS['far'] / (COUNTS['far'] + COUNTS['near']):.0%} from afar",
        flush=True,
    )


async def measure(servers, share, cut_s, size):
    async with AsyncExitStack() as stack:
        own = {m: await stack.enter_async_context(Store.connect(servers.access, m)) for m in PLACES}
        stores = itertools.cycle(own[machine] for machine in "acdf")

        async def opened(kind, count, open_one):
            numbers = range(max(round(count * share), 1))
            return [await open_one(next(stores), f"{kind}-{number}") for number in numbers]

        keeping = [supervise(servers, machine) for machine in PLACES]
        keeping += [leap_past_absentees(own[machine].links, machine) for machine in PLACES]
        await stack.enter_async_context(background(*keeping))
        heard = await opened("receptions", RECEPTION_LOGS, Store.log)
        shards = await opened("shard-0", SHARDS, Store.log)
        ledgers = await opened("checkpoints-0", SHARDS, Store.ledger)
        waits_s, load = {"receptions": [], "ticks": []}, size
        works = [
            write(log, lambda: RECEPTIONS_BYTES * load, waits_s["receptions"]) for log in heard
        ]
        works += [write(log, lambda: TICK_BYTES * size, waits_s["ticks"]) for log in shards]
        readers = [await stack.enter_async_context(Store.connect(servers.access, m)) for m in "ac"]
        works += [follow(store, log.name) for store in readers for log in shards]
        await stack.enter_async_context(background(*works, trim(heard)))
        await asyncio.sleep(15)
        await report("no checkpoints", asyncio.sleep(PHASE_S), servers, waits_s)
        async with background(checkpoint(ledgers, size)):
            await report("checkpoints", asyncio.sleep(PHASE_S), servers, waits_s)
        if cut_s:
            servers.cut(LOST, "add")
            await asyncio.sleep(10)
            load = CUT_LOAD * size
            await report("cut off", asyncio.sleep(cut_s), servers, waits_s)
            servers.cut(LOST, "del")
            load = size
            await report("return", asyncio.sleep(RETURN_S), servers, waits_s)
            await report("repair", until_copied(next(stores)), servers, waits_s)


def main(folder, share="0.33", cut_s="60", mbit_s="10000", size="1"):
    Path(folder).mkdir(parents=True)
    os.environ.setdefault("GOGC", "40")
    os.environ.setdefault("GOMAXPROCS", "2")
    window = f"storage._COPY_WINDOW_BYTES = int(storage._COPY_WINDOW_BYTES * {size})"
    rig._SERVE = f"from skywatch.storage.log.server import storage\n{window}{rig._SERVE}"
    with ExitStack() as stack, Spread(Path(folder), stack, mbit_s) as servers:
        uvloop.run(measure(servers, float(share), float(cut_s), float(size)))


if __name__ == "__main__":
    main(*sys.argv[1:])

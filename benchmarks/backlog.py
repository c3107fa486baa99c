"""How fast a full ingest node gets rid of the backlog of a cut, and what that costs live traffic.

    python -m benchmarks.backlog FOLDER [CUT_S [BUSY [SOONER_S [ALONE]]]]

A node with 6,667 receivers and 330,000 receptions a second has been cut off for `CUT_S`. A survivor
has recorded them, but for the `ALONE` share of receivers. Half of its paths are slower by up to
`SOONER_S`, so the node read some copies first. Recorder, courier, disk and encoding are the real
ones. Storage is simulated, 80 ms away, and 12 shards have time for a sixth of the most pace.
Reading takes the `BUSY` share of the node's thread. The survivor's answers share its process.
"""

import asyncio
import gc
import os
import resource
import sys
import time
from pathlib import Path

import numpy as np
import uvloop

from skywatch.core.intake.records import CLOCKED, EXCESS, RECEPTION, Batch, empty_batch
from skywatch.formats.receptions import Header, encode_entry, numbered
from skywatch.live.ingest import node
from skywatch.live.ingest.peers.courier import Courier
from skywatch.live.ingest.peers.reports import Report
from skywatch.live.ingest.recording.holding import Holding
from skywatch.live.ingest.recording.ledger import Ledger
from skywatch.live.ingest.recording.receipts import FIRST, receipts_for
from skywatch.live.ingest.recording.recorder import Outlet, Recorder
from skywatch.live.ingest.recording.spares import Spares, Tick
from skywatch.live.ingest.stance import TICK_S
from tests.storage.log.fake import MACHINES, World

START, READ_S, RECEIVERS, PER_READ, MESSAGES, SHARDS = 1.7e9, 0.4, 6667, 132_000, 24_000, 12
COMMIT_S, NOBODY = 0.25, np.zeros(0, np.int64)


class Disk(Holding):
    def free_bytes(self):
        return 0  # so it writes no spare files, which nothing reads here

    def room(self):
        return 1 << 40


class Stream:
    """A few receivers are far busier than the rest. Each read has new bytes and counters."""

    def __init__(self, sooner_s, alone):
        draw = np.random.default_rng(0)
        weights = draw.lognormal(0, 1.2, RECEIVERS)
        rows = np.sort(draw.choice(RECEIVERS, PER_READ, p=weights / weights.sum()))
        ages_s = draw.uniform(0, READ_S, PER_READ)
        copies = self._copies = np.zeros(PER_READ, RECEPTION)
        copies["receiver"], copies["flags"] = rows, CLOCKED
        copies["lag_s"] = np.round(ages_s[np.lexsort((-ages_s, rows))] * 128) / 128
        copies["signal"] = draw.integers(256, size=PER_READ)
        messages = draw.integers(MESSAGES, size=PER_READ)
        copies["head"] = 0x8D000000 + draw.integers(1 << 24, size=MESSAGES)[messages]
        copies["body"] = draw.integers(1 << 55, size=MESSAGES)[messages]
        copies["clock"] = draw.uniform(0, 1e12, RECEIVERS)[rows] - ages_s * 12e6
        self.shared = draw.random(RECEIVERS) >= alone
        self._slips = copies["lag_s"] < draw.uniform(-sooner_s, sooner_s, RECEIVERS)[rows]

    def read(self, number):
        copies = self._copies.copy()
        copies["server_time"] = START + number * READ_S
        copies["clock"] += round(number * READ_S * 12e6)
        copies["body"] += np.uint64(number + 1)
        return copies

    def survivors_receipts(self, number):
        slipped = self.read(number - 1).compress(self._slips)
        slipped["server_time"], slipped["lag_s"] = (
            START + number * READ_S,
            slipped["lag_s"] + READ_S,
        )
        copies = np.concatenate([slipped, self.read(number).compress(~self._slips)])
        receipts = receipts_for(copies, self.shared, np.zeros(0))
        receipts["rank"] = FIRST
        return receipts


def batch_of(copies):
    return empty_batch()._replace(receptions=copies)


async def cut_off(recorder, ledger, stream, reads):
    """As fast as it can be staged."""
    for number in range(reads):
        recorder.add(batch_of(stream.read(number)), through := START + number * READ_S, False)
        ledger.add(stream.survivors_receipts(number))
        await ledger.tidy(START, through)
        while len(recorder.to_hold()) > 8:
            await asyncio.sleep(0.001)


def keep_busy(seconds, work=np.arange(20_000) * 7919 % 20_011):  # noqa: B008
    """A tenth of it is in Python."""
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        np.sort(work, kind="heap"), sum(range(600))


async def measure(folder, cut_s=600.0, busy=0.6, sooner_s=0.05, alone=0.0):
    counts, late_s, entry_late_s = np.zeros(2, int), [], []

    async def commit(header: Header, batch: Batch):
        def encode():
            encode_entry(header, batch_of(numbered(batch.receptions, 0, SHARDS)), SHARDS)
            return np.bincount(batch.receptions["flags"] & EXCESS > 0, minlength=2)

        counts[:] += await asyncio.to_thread(encode) if header.count > 20_000 else encode()
        await asyncio.sleep(COMMIT_S)
        entry_late_s.append(time.time() - began - (header.through - repaired))

    node.warm()
    stream, reads, world = Stream(sooner_s, alone), round(cut_s / READ_S), World(0, spread=True)
    outlet, last = Outlet(commit, lambda _: asyncio.sleep(0)), Header(0.0, 0.0, 0, 0)
    recorder, ledger = Recorder(outlet, last, Disk(folder), READ_S), Ledger(folder / "receipts")
    recorder.shards, recorder.may_get_receipts = SHARDS, True
    name = MACHINES[::2].__getitem__
    courier = Courier(world.store("a").bus, 0, recorder.spares, Ledger(folder / "none"), name)
    survivor = Courier(world.store("c").bus, 1, Spares(), ledger, name)
    jobs = [asyncio.create_task(recorder.hold_while_slow())]
    await cut_off(recorder, ledger, stream, reads)
    kept = sum(each.stat().st_size for each in folder.glob("receipts/*"))
    print(f"{recorder.waiting:,} are held; receipts take {kept / 1e6:.0f} MB of disk", flush=True)
    work = courier.run(), survivor.run(), recorder.sift_backlogs(courier.ask)
    jobs += map(asyncio.create_task, (*work, recorder.commit_each_tick()))
    gc.freeze()
    began, repaired, through = time.time(), recorder.through, recorder.through
    spent_s, busy_s = -np.array([time.process_time(), time.thread_time()]), 0.0
    while recorder.backlog and not any(job.done() for job in jobs):
        await asyncio.sleep(TICK_S - (time.time() - began) % TICK_S + 0.002)
        before, through = through, repaired + (time.time() + 0.01 - began) // TICK_S * TICK_S
        late_s.append(time.time() - began - (before + TICK_S - repaired))
        keep_busy(busy * (through - before))
        busy_s += busy * (through - before)
        courier.hear([Report(1, True, 0, *[NOBODY] * 3, has_receipts=True)], NOBODY)
        recorder.spares.sift(empty_batch(), Tick(through, READ_S, before), None)
        recorder.add(empty_batch(), through, False)
        assert not recorder.is_full and recorder.oldest and recorder.holds_from
    for job in filter(asyncio.Task.done, jobs):
        job.result()
    whole_s, main_s = np.add(spent_s, [time.process_time(), time.thread_time()]) - busy_s
    print(
        f"gone in {time.time() - began:.0f} s, for {whole_s:.1f} s of cores,",
        f"{main_s:.1f} s of them in the node's thread;",
        "{:,} were recorded, and {:,} for their times;".format(*counts),
        "ticks began {:.3f} s late, and at most {:.2f};".format(np.median(late_s), max(late_s)),  # noqa: UP032
        f"entries were committed at most {max(entry_late_s):.2f} s after their end;",
        f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.2f} GiB at most",
        f"(load {os.getloadavg()[0]:.0f})",
    )


if __name__ == "__main__":
    Path(sys.argv[1]).mkdir(parents=True)
    uvloop.run(measure(Path(sys.argv[1]), *map(float, sys.argv[2:])))

"""How fast a busy ingest node gets rid of a backlog that it must record.

    python -m benchmarks.backlog [MILLIONS [BUSY [COMMIT_S]]]

The recorder is the real one, with 12 shards that have time to spare. Reading takes the `BUSY` share
of its thread, and brings 330,000 live receptions a second. Its disk takes 4 ms to give a parcel of
50,000, and holds no bytes. Another node's receipts keep coming, and match nothing.
"""

import asyncio
import sys
import time
from pathlib import Path

import numpy as np

from skywatch.core.intake.records import BACKLOG, CLOCKED, RECEPTION, Batch, empty_batch
from skywatch.formats.receptions import Header, encode_entry
from skywatch.live.ingest.recording.holding import Holding
from skywatch.live.ingest.recording.receipts import receipts_for
from skywatch.live.ingest.recording.recorder import Outlet, Recorder
from skywatch.live.ingest.recording.spares import Tick
from skywatch.live.ingest.stance import TICK_S

START, PER_TICK, RUN_S = 1e6, 66_000, 25
RANDOM = np.random.default_rng(0)
COPIES = np.zeros(PER_TICK, RECEPTION)
COPIES["receiver"], COPIES["flags"] = np.arange(PER_TICK) // 10, CLOCKED
COPIES["body"], COPIES["head"] = RANDOM.integers(1 << 24, size=(2, PER_TICK))


def batch_at(through: float, count: int = PER_TICK, flags: int = CLOCKED) -> Batch:
    copies = COPIES[:count].copy()
    copies["server_time"], copies["flags"] = through, flags
    return empty_batch()._replace(receptions=copies)


class Disk(Holding):
    def __init__(self) -> None:
        super().__init__(Path("/nonexistent"))
        self._shapes: dict[int, tuple[float, int]] = {}

    def reserve(self) -> bool:
        return True

    def room(self) -> int:
        return 1 << 40

    def release(self, numbers: list[int]) -> None: ...

    def hold(self, number: int, batch: Batch) -> None:
        copies = batch.receptions
        self._shapes[number] = copies["server_time"][:1].sum(), len(copies)

    def read(self, number: int) -> Batch:
        time.sleep(80e-9 * self._shapes[number][1])
        return batch_at(*self._shapes[number])


def hear_receipts(recorder: Recorder, through: float) -> None:
    others = batch_at(through).receptions
    others["clock"] = RANDOM.integers(1 << 40)
    recorder.spares.hear(receipts_for(others, np.ones(PER_TICK, bool), np.zeros(0)))


async def measure(millions: float = 150, busy: float = 0.6, commit_s: float = 0.25) -> None:
    async def commit(header: Header, batch: Batch) -> None:
        encode_entry(header, batch, 1)
        await asyncio.sleep(commit_s)

    outlet = Outlet(commit, lambda _: asyncio.sleep(0))
    recorder = Recorder(outlet, Header(0.0, 0.0, 0, 0), Disk(), 2 * TICK_S)
    recorder.shards, recorder.pace, ticks = 12, 1.5, round(millions * 1e6 / PER_TICK)
    now = recorder.spares.through = START + ticks * TICK_S
    jobs = [asyncio.create_task(recorder.hold_while_slow())]
    for tick in range(ticks):
        recorder.add(batch_at(through := START + tick * TICK_S, flags=BACKLOG), through, False)
        hear_receipts(recorder, through)
        while tick % 40 == 0 and recorder.to_hold():
            await asyncio.sleep(0.001)
    jobs.append(asyncio.create_task(recorder.commit_each_tick()))
    began, before, parcels = time.time(), recorder.waiting, len(recorder.unrecorded)
    through, spent_s = now, -time.thread_time()
    while time.time() < began + RUN_S:
        await asyncio.sleep(TICK_S - (time.time() - began) % TICK_S)
        last, through = through, now + round((time.time() - began) / TICK_S) * TICK_S
        for _ in range(round((through - last) / TICK_S)):
            until, spent_s = time.thread_time() + busy * TICK_S, spent_s - busy * TICK_S
            while time.thread_time() < until:
                np.sort(COPIES["body"])
        recorder.spares.sift(empty_batch(), Tick(through, 2 * TICK_S, last), None)
        for _ in range(round((through - last) / TICK_S)):
            recorder.add(batch_at(through), through, False)
        assert not recorder.is_full and recorder.oldest
    took_s = time.time() - began
    print(
        f"{parcels:,} parcels; the backlog shrank by {(before - recorder.waiting) / took_s:,.0f} a"
        f" second, for {(spent_s + time.thread_time()) / took_s:.2f} of the thread"
    )


if __name__ == "__main__":
    asyncio.run(measure(*map(float, sys.argv[1:])))

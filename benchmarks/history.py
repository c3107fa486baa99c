"""How fast a week's history is indexed and read, on three real storage nodes.

    python -m benchmarks.history

The log holds 100,000 incidents of four alerts each, all sent to one operator, in 121,000 steps.
A page's time runs from the question to its JSON. Filling the log takes most of the run,
which is about 20 minutes on a busy machine.
"""

import asyncio
import gc
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import uvloop

from skywatch.cluster.logs import ALERTS
from skywatch.formats.alerts import Alert, Delivery
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.steps import CHECKPOINT_STEPS
from skywatch.live.gateway.history import FILE, AlertTables
from skywatch.live.gateway.index import Index
from skywatch.live.gateway.searches import Search
from skywatch.storage.log import Log, Store
from skywatch.testbed.storage.servers import Servers
from tests.live.delivery.outcomes import BEGAN, WEST, change

INCIDENTS, STEPS, STEP_S = 100_000, 121_000, 5
LIFE = {0: "opened", 12: "updated", 24: "updated", 36: "closed"}  # by age in steps
EVENT = f"area-000000-{BEGAN}"  # every other incident is in it


async def fill(log: Log) -> None:
    writer, state, seq = await log.take_over(), Dispatcher(), 0
    for number in range(1, STEPS + 1):
        now, deliveries = BEGAN + number * STEP_S, []
        for age, word in LIFE.items():
            if 0 < (n := number - age) <= INCIDENTS:
                told = change(n % 20_000, word, WEST, began=BEGAN + n * STEP_S, issued=now)
                seq += 1
                deliveries.append(Delivery(Alert.of(told, EVENT if n % 2 else None), {"west": seq}))
                state.apply(deliveries[-1])
        whole = None if number % CHECKPOINT_STEPS else state
        await writer.append(encode_step(Step(now, Position(0, [0]), deliveries, state.seqs, whole)))


async def timed(index: Index, question: Callable[[AlertTables], object]) -> tuple[float, object]:
    start = time.perf_counter()
    answer = await index.ask(question)
    return time.perf_counter() - start, answer


async def pages(index: Index, search: Search) -> None:
    found, runs = set(), []
    more: float | None = 0.0
    while more is not None:
        start, asked = time.perf_counter(), msgspec.structs.replace(search, since=more)
        stories, more = await index.ask(lambda h, asked=asked: h.incidents("west", asked))
        msgspec.json.encode([story.told() for story in stories])
        runs.append(time.perf_counter() - start)
        found |= {story.opened.incident for story in stories}
    what = search.aircraft or search.area_event or "all"
    print(f"{what}: {len(found)} incidents in {len(runs)} pages, the slowest {max(runs):.3f} s")


async def main(servers: Servers, folder: Path) -> None:
    await servers.healthy()
    async with Store.connect(servers.access, "a") as store:
        await fill(log := await store.log(ALERTS))
        for start in ("from nothing", "from its file"):
            index = Index(await SavedAlerts.load(log), folder)
            running = asyncio.create_task(index.run())
            print(f"start {start}: {(await timed(index, AlertTables.progress))[0]:.2f} s")
            for search in (Search(), Search(aircraft="000007"), Search(area_event=EVENT)):
                await pages(index, search)
            seconds, _ = await timed(index, lambda h: h.incident("west", f"000007-{BEGAN + 35}"))
            print(f"one incident: {seconds:.4f} s")
            running.cancel()
            await asyncio.wait([running])
        print(f"{(folder / FILE).stat().st_size / 1e6:.0f} MB")


if __name__ == "__main__":
    gc.freeze()  # as a node does
    with tempfile.TemporaryDirectory() as scratch, Servers(Path(scratch)) as started:
        uvloop.run(main(started, Path(scratch)))

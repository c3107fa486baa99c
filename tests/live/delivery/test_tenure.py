import asyncio
import time

from skywatch.cluster.logs import ALERTS
from skywatch.live.delivery import reading, watcher_link
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.shards import READ_TICKS, ShardReader
from tests.live.delivery.outcomes import WEST, change, outcome
from tests.live.gateway.rig import Rig, Shard, make_tick, until


async def test_an_attack_stays_one_event_though_one_shard_is_caught_up_on_sooner(monkeypatch):
    read, start, began = ShardReader.read, Rig.start_dispatcher, int(time.time()) - 200

    async def slow_to_start(reader, query):
        if reader._log.endswith("1") and not query.after:
            await asyncio.sleep(2)
        return await read(reader, query)

    monkeypatch.setattr(reading, "ABREAST_S", 30)
    monkeypatch.setattr(watcher_link, "NAMING_S", 30)
    monkeypatch.setattr(ShardReader, "read", slow_to_start)
    for kind, later in ((Rig, "start_dispatcher"), (Shard, "say")):
        monkeypatch.setattr(kind, later, lambda *_: asyncio.sleep(0))
    async with Rig.running() as rig:
        for index, shard in enumerate(rig.shards):
            for tick in range(4 * READ_TICKS):
                state, now = {10: "opened", 200: "closed"}.get(tick), began + tick / 5
                aircraft = (2 * index + 1, 2 * index + 2) if state else ()
                changes = [change(each, state, WEST, began=began, issued=now) for each in aircraft]
                await shard.commit(make_tick(outcome((), changes, issued=now)))
        await start(rig, "a")
        alerts = await SavedAlerts.load(await rig.store.log(ALERTS))
        rig.create_task(alerts.follow())
        await until(lambda: alerts.last_seq("west") >= 8)
        events = {
            each.alert.incident: each.alert.area_event for each in await alerts.after("west", 0)
        }
    assert len(events) == 4 and len({*events.values()} - {None}) == 1 and all(events.values())

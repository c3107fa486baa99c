import asyncio

from msgspec.structs import replace

from skywatch.cluster.logs import INTERFERENCE
from skywatch.formats.reports import Place, decode_passes
from skywatch.live.delivery.passes import PassCounter
from tests.live.delivery.outcomes import BEGAN, WEST, outcome, with_fix, without_fix
from tests.storage.log.fake import simulate


def test_a_flight_counts_once_in_a_cell_and_again_in_the_next_hour():
    async def scenario(world):
        counter, fixed, store = PassCounter(), with_fix(10), world.store()
        fixed["lat"], fixed["lon"] = WEST
        for now in range(BEGAN - 60, BEGAN + 61, 5):
            jammed = fixed["aircraft"][: 3 * (BEGAN - 30 < now < BEGAN)].tolist()
            counter.take_affected(dict.fromkeys(jammed, Place(now, *WEST, 1, None)), now)
            counter.take(replace(outcome(issued=now), fixed=fixed[len(jammed) :]))
        saving = asyncio.create_task(counter.save(store))
        entries = (await store.ledger(INTERFERENCE)).read(1, 3)
        saved = [decode_passes(entry.data) async for entry in entries]
        saving.cancel()
        assert [each.time for each in saved] == [BEGAN - 60, BEGAN - 30, BEGAN]
        assert [each.counts.tolist() for each in saved] == [[[10, 0]], [[0, 3]], [[10, 0]]]

    simulate(scenario, 1)


def test_a_new_dispatcher_counts_a_flight_again_only_in_its_next_cell():
    counted, fixed = [], with_fix(10)
    for start, counter in (BEGAN, PassCounter()), (BEGAN + 120, PassCounter(BEGAN + 135)):
        for now in range(start, start + 121, 5):
            fixed["lat"], fixed["lon"] = at = WEST if now < BEGAN + 180 else (51.0, 5.0)
            counter.take(replace(outcome(issued=now), fixed=fixed, no_fix=without_fix(1, 0, now)))
            counter.take_affected({0x100: Place(now, *at, 1, None)}, now)
        entries = [counter._full.get_nowait().counts for _ in range(counter._full.qsize())]
        counted.append(sum(each.sum(axis=0) for each in entries).tolist())
    assert counted == [[11, 1], [11, 1]]

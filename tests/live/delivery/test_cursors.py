import asyncio

from skywatch.live.delivery.cursors import Cursors
from tests.storage.log.fake import simulate


def test_a_crowd_shares_one_read_and_none_is_given_one_that_began_before_it_asked():
    async def scenario(world):
        here, there = [await world.store(machine).ledger("acks") for machine in "ab"]
        cursors, latest, reads, found = Cursors(here), here.latest, [], asyncio.Event()

        async def slowly():
            reads.append(entry := await latest())
            found.set()
            await asyncio.sleep(60)
            return entry

        here.latest = slowly
        early = asyncio.create_task(cursors.get("west"))
        await found.wait()
        await Cursors(there).advance("west", 7)
        return await asyncio.gather(early, *(cursors.get("west") for _ in range(40))), len(reads)

    assert simulate(scenario, seed=0) == ([None] + [7] * 40, 2)

"""Real servers that each come back ahead in one lane, and behind in the others."""

import asyncio

import pytest

from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.reports import survey
from skywatch.testbed.storage.internals import each_ahead_in_one, withholding
from skywatch.testbed.storage.traffic import held
from skywatch.testbed.storage.waiting import background

pytestmark = pytest.mark.cluster


async def test_each_server_joins_every_lane_in_the_end_and_follows_either_peer(servers):
    await withholding(servers)


async def test_the_administrators_word_frees_a_server_whose_peer_died_before_its_turn(servers):
    async with each_ahead_in_one(servers) as (store, ledgers):
        while not all(each and each.running for each in (await survey(servers.access)).values()):
            await asyncio.sleep(0.1)
        reports = await survey(servers.access)
        waiting = next(machine for machine in "abc" if reports[machine].withheld)
        dead = next(machine for machine in "abc" if machine != waiting)
        for ledger in ledgers.values():
            await ledger.append(b"third")
        for group, name in Disk(servers.data_dir(dead)).lanes().items() - {(META, META)}:
            end = (await (lane := NatsLane(store.links, name)).fence()).position
            for machine in (each for each in "abc" if reports[each].is_in(group)):
                await held(lane, machine, end)  # or the dead one would have the only whole copy
        servers.kill(dead)
        async with background(*map(servers.rejoin, servers.processes)):
            await asyncio.sleep(2)
            assert (await survey(servers.access))[waiting].withheld
            servers.trust(*servers.processes)
            for ledger in ledgers.values():
                assert await ledger.append(b"fourth") == 4
                assert (await ledger.get(2)).data == b"second"
        servers.start(dead)
        await servers.healthy()

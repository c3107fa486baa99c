"""A leader never forgets a copy that stalled, even once the replica has had it from another."""

import json
import os

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.access import SYSTEM
from skywatch.storage.log.jetstream.connection import connection
from skywatch.storage.log.jetstream.groups import Group
from skywatch.storage.log.jetstream.lanes import NatsLane, call
from skywatch.storage.log.jetstream.placement import group_of
from skywatch.storage.log.jetstream.system import ask_server
from skywatch.storage.log.server.files import peer_id


@pytest.mark.cluster
async def test_a_replica_with_the_last_record_is_current_whatever_its_leader_says(
    servers, monkeypatch
):
    async def lacks_it(*_):
        return []

    access = servers.access
    async with Store.connect(access) as store:
        await (await store.ledger("x")).append(os.urandom(30 << 20))
        await servers.healthy()
        group = await group_of(store.links, "x_ledger")
        leader, follower = group.leader, group.members[1]
        async with connection(access, access.server(leader), SYSTEM) as client:
            said = await ask_server(client, leader, "SUBSZ", subscriptions=True, account=SYSTEM)
            subjects = (each["subject"] for each in said["data"]["subscriptions_list"])
            (subject,) = (each for each in subjects if each.startswith("$JSC.SYNC."))
            wanted = {"peer": peer_id(follower), "first_seq": 1, "last_seq": group.end}
            await client.publish(subject, json.dumps(wanted).encode(), reply="nobody")
            await client.flush()
        while follower not in Group.of(await call(store.links, "STREAM.INFO.x_ledger")).lagging:
            pass
        await servers.healthy(timeout_s=30)
        monkeypatch.setattr(NatsLane, "fetch", lacks_it)
        assert follower in (await group_of(store.links, "x_ledger")).behind

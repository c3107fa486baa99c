"""After a restore, alert numbers leap, and whatever a program brings it skips no new alert."""

from contextlib import aclosing

import pytest
from msgspec.structs import replace

from skywatch.client import Client
from skywatch.cluster import edits
from skywatch.live.gateway import sending
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.index import Index
from tests.live.delivery.outcomes import WEST, change
from tests.live.gateway.rig import Rig, Stream, until
from tests.live.gateway.test_resuming import status_of
from tests.live.gateway.test_streams import open_incidents

LEAP, SECOND_LEAP = 1_800_000_000_000, 1_800_000_600_000


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr(sending, "CHECK_S", 30)


async def two_alerts(rig, gateway, address, last):
    await open_incidents(rig, address)
    await until(lambda: gateway.app[GATEWAY].alerts.last_seq("west") == last)


async def restore(rig, gateway, leap_to):
    """The cluster becomes its own successor, under a new identity."""
    rig.dispatcher.cancel()
    step = await gateway.app[GATEWAY].alerts.log.last()
    await rig.registry.edit(lambda registry: edits.succeed(registry, step, leap_to))
    rig.layout = replace(rig.layout, cluster_id=f"beef{step:04}")
    await rig.start_dispatcher("b")
    await gateway.app[GATEWAY].lease.renew()


async def seqs_after(gateway, last, count):
    stream = await Stream.open(gateway, "alerts", last)
    return [(await stream.next("alert")).data["seq"] for _ in range(count)]


async def test_a_stream_from_anywhere_gets_all_later_alerts_across_two_restores(rig, monkeypatch):
    rebuilt = []
    monkeypatch.setattr(Index, "_rebuild", rebuilt.append)
    gateway = await rig.gateway()
    await two_alerts(rig, gateway, 1, 2)
    for address, leap in enumerate((LEAP, SECOND_LEAP), 2):
        await restore(rig, gateway, leap)
        await two_alerts(rig, gateway, address, leap + 2)
    saved = [1, 2, LEAP + 1, LEAP + 2, SECOND_LEAP + 1, SECOND_LEAP + 2]
    for each in (gateway, await rig.gateway("c")):  # from memory, and from the tables and the log
        for last in (0, 1, 2, 3, 900, LEAP, LEAP + 1, LEAP + 2, LEAP + 900, SECOND_LEAP + 1):
            later = [seq for seq in saved if seq > last]
            assert await seqs_after(each, last, len(later)) == later
        assert await status_of(each, "alerts", SECOND_LEAP + 3) == 400
    assert not rebuilt


async def test_an_old_clusters_number_is_taken_before_the_new_one_has_any_alert(rig):
    gateway = await rig.gateway()
    await restore(rig, gateway, LEAP)
    assert await status_of(gateway, "alerts", LEAP + 1) == 400
    waiting = await Stream.open(gateway, "alerts", 6)
    await two_alerts(rig, gateway, 1, LEAP + 2)
    assert (await waiting.next("alert")).data["seq"] == LEAP + 1


@pytest.mark.parametrize("forgotten", [(1, "closed"), (2, "opened")])
async def test_what_the_backup_left_open_is_closed_whatever_the_old_cluster_said(rig, forgotten):
    """Both worlds leave the same backup and cursor, and in one the closing is still owed."""
    async with Rig.running() as old:
        for address, state in (1, "opened"), forgotten:
            await old.shards[0].say(changes=[change(address, state, WEST)])
        _, cursor = await seqs_after(await old.gateway(), 0, 2)
    await rig.shards[0].say(changes=[opened := change(1, "opened", WEST)])
    gateway = await rig.gateway()
    assert (await seqs_after(gateway, 0, 1), cursor) == ([1], 2)
    await restore(rig, gateway, LEAP)
    await rig.shards[0].say(changes=[change(1, "closed", WEST)])
    alert = (await (await Stream.open(gateway, "alerts", cursor)).next("alert")).data
    assert (alert["incident"], alert["state"]) == (opened.incident, "closed")


async def test_an_ack_of_an_old_clusters_number_passes_no_new_alert(rig):
    gateway = await rig.gateway()
    await two_alerts(rig, gateway, 1, 2)
    await restore(rig, gateway, LEAP)
    await two_alerts(rig, gateway, 2, LEAP + 2)
    for seq, first in [(3, LEAP + 1), (LEAP + 1, LEAP + 2), (4, LEAP + 2)]:
        assert (await gateway.post("/v1/alerts/ack", json={"seq": seq})).status == 200
        assert await seqs_after(gateway, None, 1) == [first]
    assert (await gateway.post("/v1/alerts/ack", json={"seq": LEAP + 3})).status == 400


async def test_a_cursor_file_outlives_a_restore(rig, tmp_path):
    gateway = await rig.gateway()

    async def read(count, after=None):
        client = Client([str(gateway.make_url(""))], "west")
        async with aclosing(client.alerts(tmp_path / "cursor", after=after)) as alerts:
            return [(await anext(alerts))["seq"] for _ in range(count)]

    await two_alerts(rig, gateway, 1, 2)
    assert await read(2) == [1, 2]
    await restore(rig, gateway, LEAP)
    gateway = await rig.gateway("c")
    await two_alerts(rig, gateway, 2, LEAP + 2)
    assert await read(1) == [2]
    assert await read(2, after=3) == [LEAP + 1, LEAP + 2]
    assert await read(1, after=3) == [LEAP + 2]


async def test_a_cluster_that_an_earlier_release_restored_refuses_the_old_streams_numbers(rig):
    gateway = await rig.gateway()
    await two_alerts(rig, gateway, 1, 2)
    await restore(rig, gateway, 0)
    gateway = await rig.gateway("c")
    await two_alerts(rig, gateway, 2, 4)
    old, new = "cafe0123/west", gateway.app[GATEWAY].stream_name("west")
    for last, stream, status in [(2, old, 200), (3, old, 400), (3, new, 200)]:
        assert await status_of(gateway, "alerts", last, Skywatch_Stream=stream) == status


async def test_a_restored_cluster_closes_just_the_incidents_that_its_backup_left_open(rig):
    """It cannot tell whether the old cluster went on to close them, or died first."""
    gateway = await rig.gateway()
    first, second, third = (change(n, "opened", (35 + 7 * n, 5)) for n in (1, 2, 3))
    closings = [replace(each, state="closed") for each in (first, second)]
    await rig.shards[0].say(changes=[first, second, closings[0]])
    await until(lambda: gateway.app[GATEWAY].alerts.last_seq("west") == 3)
    await restore(rig, gateway, LEAP)
    await rig.shards[0].say(changes=[*closings, *closings, third])
    for last in 3, 4:
        stream = await Stream.open(gateway, "alerts", last)
        for incident, state in (second.incident, "closed"), (third.incident, "opened"):
            alert = (await stream.next("alert")).data
            assert (alert["incident"], alert["state"]) == (incident, state)

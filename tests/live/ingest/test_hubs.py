"""A hub's two connections part like a receiver's, and a hub that reduces frames is named."""

import asyncio
import contextlib
import itertools
import socket

import numpy as np
import pytest

from skywatch.cluster import edits
from skywatch.core.intake.records import FRAME
from skywatch.live.ingest.connections.reduction import Copies
from skywatch.live.ingest.enquiry import ask_nodes
from tests.core.intake.streams import beast, hello, position, with_parity
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_node import behind, messages
from tests.live.ingest.virtual_time import virtual
from tests.support.cluster import uuid_of

NAMES = "r0", "r1", "r2"


@contextlib.asynccontextmanager
async def with_hub(**options):
    async with Rig(**options) as rig:
        uuids = map(uuid_of, NAMES)
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids))
        yield rig


async def feed(links, seconds, done=lambda: False):
    """Each link is a reader, a writer, and the receivers that it forwards. Returns the count."""
    for serial in range(10 * seconds):
        for _, writer, names in links:
            writer.write(b"".join(behind(name, [serial]) for name in names))
        await asyncio.sleep(0.1)
        if done():
            break
    return serial + 1


def sent_away(links):
    return [reader.at_eof() for reader, *_ in links]


@pytest.mark.parametrize("nodes", [(0, 0), (0, 2)], ids=["one node", "two nodes"])
@virtual
async def test_one_of_a_hubs_two_connections_to_one_machine_is_sent_on(nodes):
    async with with_hub(nodes=3, machines="aba") as rig:
        links = [(*await rig.connect("hub", node), NAMES) for node in nodes]
        await feed(links, 8)
        assert rig.nodes[0].problems()  # so `status` waits
        await feed(links, 20, lambda: any(sent_away(links)))
        assert sent_away(links) == [True, False]
        links[0][1].close()
        links[0] = *await rig.connect("hub", 1), NAMES
        await feed(links, 30)
        assert sent_away(links) == [False, False]
        assert not any(node.problems() or node.alarms for node in rig.nodes.values())
        for _, writer, _ in links:
            writer.close()


@pytest.mark.parametrize("other", [("r2",), ()], ids=["forwards other receivers", "brings nothing"])
@pytest.mark.parametrize("nodes", [(0, 0), (0, 2)], ids=["one node", "two nodes"])
@virtual
async def test_a_hubs_connection_stays_unless_the_other_brings_the_same(nodes, other):
    async with with_hub(nodes=3, machines="aba") as rig:
        links = [
            (*await rig.connect("hub", node), names)
            for node, names in zip(nodes, (NAMES[:2], other), strict=True)
        ]
        await feed(links, 40)
        assert not any(sent_away(links))
        if other:
            assert "1 hubs keep both their connections" in rig.nodes[0].alarms["unparted"]
        for _, writer, _ in links:
            writer.close()


@virtual
async def test_a_hubs_only_connection_stays_though_its_receiver_feeds_the_same_node():
    async with with_hub(nodes=2) as rig:
        (reader, hub), (_, own) = await rig.connect("hub"), await rig.connect("r0")
        for serial in range(400):
            hub.write(behind("r0", [serial]))
            own.write(messages([serial]))
            await asyncio.sleep(0.1)
        assert not reader.at_eof()
        hub.close()
        own.close()


@virtual
async def test_a_hub_that_never_reads_has_one_connection_reset_and_loses_nothing():
    async with with_hub(nodes=2) as rig:
        address = "127.0.0.1", rig.specs[0].ports["feed"]
        with socket.create_connection(address) as older, socket.create_connection(address) as newer:
            for count, link in enumerate((older, newer), 1):
                link.sendall(hello(uuid_of("hub")))
                await until(lambda count=count: rig.nodes[0].facts.get("feeders") == count)
            with pytest.raises(ConnectionError):
                for serial in range(600):
                    newer.sendall(behind("r0", [serial]))
                    older.sendall(behind("r0", [serial]))
                    await asyncio.sleep(0.1)
            await until(lambda: set(rig.serials(0)) == set(range(serial + 1)))


def velocity(address, serial):
    return with_parity(b"\x8d" + address.to_bytes(3) + b"\x99\x00" + serial.to_bytes(5))


@pytest.mark.parametrize("reduces", [False, True])
@virtual
async def test_a_hub_that_forwards_one_copy_of_each_velocity_raises_an_alarm(reduces):
    async with with_hub() as rig:
        _, writer = await rig.connect("hub")
        for serial, name in itertools.product(range(100), NAMES):
            writer.write(behind(name, range(4 * serial, 4 * serial + 4)))
            if name == NAMES[serial % 3] or not reduces:
                writer.writelines(beast(velocity(0x4CA000 + n, serial)) for n in range(4))
            await asyncio.sleep(0.1 * (name == NAMES[-1]))
        (state,) = await ask_nodes(rig.world.store().bus)
        assert state.hubs["north"].is_reduced == reduces
        assert ("hub north forwards only" in rig.nodes[0].alarms.get("reduced", "")) == reduces
        writer.close()
        await until(lambda: not rig.nodes[0].alarms)


def findings(seed, reduces):
    """After each sweep of a sky whose receivers share more or less, and flush as they like."""
    rng, rows = np.random.default_rng(seed), []
    receivers, aircraft = rng.integers(3, 12), rng.integers(5, 30)
    delays, flushes = rng.uniform(0, 0.3, receivers), rng.choice([0.05, 0.2, 1.0], receivers)
    hears = rng.uniform(0.3, 0.9)
    for address, serial, kind in itertools.product(
        range(aircraft), range(120), (position, velocity)
    ):
        sent, hearers = (serial + rng.random()) / 2, np.flatnonzero(rng.random(receivers) < hears)
        arrivals = np.sort((np.ceil(sent / flushes) * flushes + delays)[hearers])
        data = list(kind(address, serial))
        rows += [(at, data) for at in arrivals[: 1 if reduces and kind is velocity else None]]
    frames = np.zeros(len(rows), FRAME)
    frames["server_time"], frames["data"] = zip(*rows, strict=True)
    copies, sweeps = Copies(), frames["server_time"] // 0.1
    for sweep in range(600):
        copies.note(frames[sweeps == sweep], sweep / 10)
        yield copies.are_reduced


@pytest.mark.parametrize("seed", range(6))
def test_only_a_hub_that_reduces_is_ever_named(seed):
    assert not any(findings(seed, reduces=False))
    assert any(findings(seed, reduces=True))

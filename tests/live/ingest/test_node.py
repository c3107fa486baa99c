import asyncio
import contextlib
import random
import select
import shutil
import socket
import time
from collections import Counter
from itertools import pairwise
from unittest import mock

import numpy as np
import pytest
import structlog.testing
from msgspec.structs import replace
from prometheus_client import REGISTRY

from skywatch.cluster import edits
from skywatch.cluster.registry import Author, Change, Receiver, uuid_digest
from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, YOUNG
from skywatch.formats.receptions import decode_batch
from skywatch.live.ingest import ending, stance
from skywatch.live.ingest import node as ingest
from skywatch.live.ingest.connections import acceptor, ports, sweep
from skywatch.live.ingest.connections.connection import Connection
from skywatch.live.ingest.connections.sweep import CONNECTIONS_PER_SENDER
from skywatch.live.ingest.enquiry import HubState, ask_nodes, receivers_in
from skywatch.live.ingest.for_scorers.slices import decode_watermark, subscribe_to_watermarks
from skywatch.live.ingest.peers import reports as peers
from skywatch.live.ingest.recording import parcels
from skywatch.live.ingest.stance import Health
from skywatch.testbed.simulator.beast import HEARTBEAT
from skywatch_feed.wire import Hello, Piece, encode
from tests.core.intake.streams import beast, hello, position, real_capture
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.virtual_time import freeze, now, virtual
from tests.support.cluster import uuid_of


def messages(serials):
    return b"".join(beast(position(0x4CA000 + serial % 100, serial)) for serial in serials)


async def ask_about(bus, receiver, nodes=1):
    return receivers_in(await ask_nodes(bus, receiver, nodes)).get(receiver)


async def closed(reader):
    with contextlib.suppress(ConnectionResetError):
        async with asyncio.timeout(60):
            assert await reader.read() == b""


async def cut_off(rig):
    """Until its ports begin to close. Another feeder gives it something to commit."""
    _, other = await rig.connect("r7")
    with structlog.testing.capture_logs() as logs:
        rig.world.isolate("a")
        other.write(messages([0]))
        other.close()
        await until(lambda: any(each["event"] == "refusing feeders" for each in logs))


async def send_away(rig, reader):
    """As a node does that is cut off, and has no more room."""
    await cut_off(rig)
    with mock.patch.object(parcels.Parcels, "is_full", True):
        await closed(reader)


def filter_or_skip(sock):
    try:
        acceptor.ignore_new_connections(sock)
    except OSError as error:
        pytest.skip(f"this kernel allows no socket filter: {error}")


def stall_commits(monkeypatch):
    """Until the event is set."""
    commit, recovered = ingest._Ingest._commit, asyncio.Event()

    async def slowly(*arguments):
        await recovered.wait()
        await commit(*arguments)

    monkeypatch.setattr(ingest._Ingest, "_commit", slowly)
    return recovered


def assert_chained(rig):
    """Entries follow one another in time, and ids count up through them."""
    headers = rig.headers()
    for before, after in pairwise(headers):
        assert before.through == after.since <= after.through
        assert before.first_id + before.count == after.first_id
    for header, entry in zip(headers, rig.world.entries("receptions-0"), strict=True):
        ids = decode_batch(entry).receptions["id"]
        assert ids.tolist() == [header.first_id + i for i in range(header.count)]


@virtual
async def test_every_reception_is_recorded_once_in_order_however_the_bytes_arrive():
    async with Rig() as rig:
        _, writer = await rig.connect()
        data, chance = hello(uuid_of("r1")) + messages(range(300)), random.Random(0)
        while data:
            size = chance.choice([1, 7, 500])
            writer.write(data[:size])
            data = data[size:]
            await asyncio.sleep(0.02)
        writer.close()
        await until(lambda: len(rig.serials(1)) >= 300)
    assert rig.serials(1) == list(range(300))
    assert_chained(rig)


@virtual
async def test_only_the_first_second_of_a_connection_is_flagged_young():
    async with Rig() as rig:
        _, writer = await rig.connect()
        writer.write(hello(uuid_of("r0")) + messages([1]))
        await until(lambda: rig.serials(0) == [1])
        await asyncio.sleep(1.1)
        writer.write(messages([2]))
        await until(lambda: rig.serials(0) == [1, 2])
        writer.close()
    assert (rig.receptions()["flags"] & YOUNG).tolist() == [YOUNG, 0]


@virtual
async def test_the_real_capture_gives_all_its_positions():
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        writer.write(real_capture())
        await until(lambda: sum(header.count for header in rig.headers()) >= 6673)
        writer.close()
    assert len(rig.receptions()) == 6673


@pytest.mark.parametrize(
    ("greeting", "reason"),
    [
        (hello(uuid_of("stranger")) + messages([1]), "unknown or revoked UUID"),
        (messages(range(300)), "no UUID"),
        (b"MSG,3,1,1,4CA000,1,,,,,,38000,,,60.1,24.9,,,0,0,0,0\r\n" * 100, "not Beast"),
        (b"\x1a\xe4half a uu", "no UUID"),
    ],
)
@virtual
async def test_a_feeder_that_does_not_name_a_receiver_is_refused(greeting, reason, monkeypatch):
    monkeypatch.setattr(acceptor, "HANDSHAKE_S", 1.0)
    with structlog.testing.capture_logs() as lines:
        async with Rig() as rig:
            reader, writer = await rig.connect()
            writer.write(greeting)
            await closed(reader)
    assert len(rig.receptions()) == 0
    assert any(reason in line.get("reason", "") for line in lines)
    assert uuid_of("stranger") not in str(lines)


@pytest.mark.parametrize("digest", [None, b"of a new UUID"])
@virtual
async def test_revoking_a_uuid_closes_its_connection_and_no_other(digest):
    async with Rig() as rig:
        (reader, _kept_open), (_, other) = await rig.connect("r0"), await rig.connect("r1")
        await until(lambda: rig.nodes[0].facts.get("feeders") == 2)
        rig.registry.apply(Change(receivers={0: Receiver("r0", 60, 25, 0, digest)}))
        await closed(reader)
        await until(lambda: rig.nodes[0].facts["feeders"] == 1)
        assert await ask_about(rig.world.store().bus, 0) is None
        assert (await ask_about(rig.world.store().bus, 1)).node == "ingest-0"
        other.write(messages([5]))
        await until(lambda: rig.serials(1) == [5])


def judged(rig, receiver):
    rows = rig.receptions()
    rows = rows[(rows["receiver"] == receiver) & (rows["flags"] & EXCESS == 0)]
    return (rows["body"] & 0xFFFFFFFF).tolist()


def behind(name, serials):
    source = bytes.fromhex(uuid_of(name).replace("-", ""))[:8]
    return b"\x1a\xe3" + source.replace(b"\x1a", b"\x1a\x1a") + messages(serials)


@pytest.mark.parametrize("route", ["beast", "relay", "behind a hub", "a whole hub"])
@virtual
async def test_what_a_paused_node_holds_of_a_revoked_feeder_is_recorded_and_not_judged(route):
    def sent(serial):
        if route == "relay":
            return encode(Piece(serial, 0.0, messages([serial])))
        return behind("r0", [serial]) if "hub" in route else messages([serial])

    async with Rig() as rig:
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), [uuid_of("r0")]))
        if route == "relay":
            _, link = await asyncio.open_connection("127.0.0.1", rig.specs[0].ports["relay"])
            link.write(encode(Hello(uuid_of("r0"), 0)))
        else:
            _, link = await rig.connect("hub" if "hub" in route else "r0")
        _, other = await rig.connect("r1")
        link.write(sent(1))
        await until(lambda: rig.serials(0) == [1] and rig.nodes[0].facts.get("feeders") == 2)
        rig.registry.unread.append(
            edits.revoke_hubs(rig.registry, ["north"])
            if route == "a whole hub"
            else edits.revoke_receivers(rig.registry, ["r0"])
        )
        link.write(sent(2) + sent(3))
        other.write(messages([1]))
        freeze(3)
        await until(lambda: judged(rig, 1) == [1])
        await asyncio.sleep(1)
        link.write(sent(4))
        other.write(messages([2]))
        await until(lambda: judged(rig, 1) == [1, 2])
        for each in (link, other):
            each.close()
    assert (rig.serials(0), judged(rig, 0)) == ([1, 2, 3], [1])


@pytest.mark.parametrize("route", ["beast", "new to a hub", "behind a new hub", "a whole hub"])
async def test_a_feeder_that_came_to_a_paused_node_and_was_then_revoked_is_recorded(route):
    async with Rig() as rig:
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), [uuid_of("r0")]))
        address = "127.0.0.1", rig.specs[0].ports["feed"]
        greeting = hello(uuid_of("r0" if route == "beast" else "hub"))
        await until(lambda: "feeders" in rig.nodes[0].facts)
        with socket.create_connection(address) as link:
            link.sendall(greeting)
            if route == "new to a hub":
                await until(lambda: rig.nodes[0].facts.get("feeders"))
            link.sendall(messages([1, 2]) if route == "beast" else behind("r0", [1, 2]))
            time.sleep(3)
            rig.registry.apply(
                edits.revoke_hubs(rig.registry, ["north"])
                if route == "a whole hub"
                else edits.revoke_receivers(rig.registry, ["r0"])
            )
            await until(lambda: rig.serials(0), timeout_s=20)
        await asyncio.sleep(2)
        with socket.create_connection(address) as link:
            link.sendall(greeting + behind("r0", [3]))
        await asyncio.sleep(1)
    assert (rig.serials(0), judged(rig, 0)) == ([1, 2], [])


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("sender", ["r0", "hub"])
@virtual
async def test_what_a_cut_off_node_reads_after_a_revocation_is_not_judged(sender, restarts):
    async def send(serial):
        held = len([*folder.glob("*.parcel")])
        link.write(behind("r0", [serial]))
        other.write(messages([serial]))
        await until(lambda: len([*folder.glob("*.parcel")]) > held)
        await asyncio.sleep(1)

    async with Rig(datacenters="xyz") as rig:
        registry, folder = rig.registry, rig.nodes[0].data_dir
        registry.apply(edits.put_hub(registry, "north", uuid_of("hub"), map(uuid_of, ["r0", "r1"])))
        (_, link), (_, other) = await rig.connect(sender), await rig.connect("r1")
        rig.world.isolate("a")
        await send(1)
        await send(2)
        hub = edits.revoke_hubs(registry, ["north"])
        change = hub if sender == "hub" else edits.revoke_receivers(registry, ["r0"])
        registry.unread.append(replace(change, author=Author(now(), "root")))
        await send(3)
        again = Change(receivers={0: registry.receivers[0]}, hubs=[registry.hubs["north"]])
        registry.unread.append(replace(again, author=Author(now(), "root")))
        await send(4)
        if restarts:
            await rig.crash(0)
            await registry.confirm()
        rig.world.cuts.clear()
        if restarts:
            await rig.start()
        await until(lambda: len(rig.receptions()) == 8)
        other.close()
    assert (rig.serials(0), judged(rig, 0), judged(rig, 1)) == (
        [1, 2, 3, 4],
        [1, 2, 4],
        [1, 2, 3, 4],
    )


@virtual
async def test_a_node_asks_the_registry_before_it_refuses_a_uuid():
    async with Rig() as rig:
        newcomer = Receiver("r8", 60, 25, 0, uuid_digest(uuid_of("r8")))
        rig.registry.unread.append(Change(receivers={8: newcomer}))
        _, writer = await rig.connect("r8")
        writer.write(messages([1]))
        await until(lambda: rig.serials(8) == [1], timeout_s=30)
        writer.close()


@virtual
async def test_with_no_majority_to_ask_an_unknown_uuid_keeps_its_connection_and_its_frames():
    async with Rig() as rig:
        newcomer = Receiver("r8", 60, 25, 0, uuid_digest(uuid_of("r8")))
        rig.registry.unread.append(Change(receivers={8: newcomer}))
        with mock.patch.object(rig.registry, "confirm", asyncio.Event().wait):
            (reader, writer), (refused, other) = [await rig.connect(n) for n in ("r8", "stranger")]
            for serial in (1, 2):
                for each in (writer, other):
                    each.write(messages([serial]))
                await asyncio.sleep(4)
        await until(lambda: rig.serials(8) == [1, 2], timeout_s=20)
        assert all(rig.receptions()["lag_s"] > [5.0, 2.5])  # it asks for 2 s before it reads
        assert (rig.receptions()["flags"] & (BACKLOG | EXCESS) == BACKLOG).tolist() == [True, True]
        await closed(refused)
        assert not reader.at_eof()
        writer.write(messages([3]))
        await until(lambda: rig.serials(8) == [1, 2, 3], timeout_s=20)
        writer.close()


@pytest.mark.parametrize("sender", ["r8", "hub"])
@pytest.mark.parametrize("end", [Rig.stop, Rig.crash])
@virtual
async def test_a_strangers_frames_outlive_its_node_while_there_is_no_majority(end, sender):
    async with Rig() as rig:
        folder, uuids = rig.nodes[0].data_dir, [uuid_of("r1"), uuid_of("r8")]
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids[:1]))
        rig.world.stopped |= {"b", "c"}
        rig.registry.confirm = asyncio.Event().wait
        await asyncio.sleep(1)
        _, writer = await rig.connect(sender)
        for serial in (1, 2):
            writer.write(behind("r8", [serial]))
            await until(lambda serial=serial: len([*folder.glob("*.doubt")]) == serial)
        writer.close()
        await end(rig, 0)
        rig.world.stopped.clear()
        rig.registry = Rig().registry  # which the first run's greeters never see
        rig.registry.apply(Change(receivers={8: Receiver("r8", 60, 25, 0, uuid_digest(uuids[1]))}))
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids))
        await rig.start()
        await until(lambda: not [*folder.glob("*.doubt")])
    assert rig.serials(8) == [1, 2]


@virtual
async def test_correcting_a_site_keeps_its_connection_and_loses_nothing():
    async with Rig() as rig:
        reader, writer = await rig.connect("r0")
        cut = len(messages([1])) + 5
        writer.write(messages([1, 2])[:cut])
        await until(lambda: rig.serials(0) == [1])
        moved = replace(rig.registry.receivers[0], lat=61.0)
        rig.registry.apply(edits.put_receivers(rig.registry, [moved]))
        writer.write(messages([1, 2])[cut:])
        await until(lambda: rig.serials(8) == [2], timeout_s=30)
        writer.write(messages([3]))
        await until(lambda: rig.serials(8) == [2, 3])
        rig.registry.apply(edits.revoke_receivers(rig.registry, ["r0"]))
        await closed(reader)


async def test_noise_floods_and_idle_connections_harm_no_other_feeder(monkeypatch):
    monkeypatch.setattr(acceptor, "MOST_HANDSHAKES", 16)
    async with Rig() as rig:
        idle = [await rig.connect() for _ in range(40)]
        floods = [await rig.connect("r0") for _ in range(CONNECTIONS_PER_SENDER + 2)]
        await closed(idle[0][0])
        await closed(floods[0][0])
        for _, writer in floods[2:]:
            writer.write(random.Random(1).randbytes(1 << 20) + b"\x1a" * (16 << 20))
        _, writer = await rig.connect("r1")
        writer.write(messages(range(100)))
        await until(lambda: rig.serials(1) == list(range(100)))
        assert floods[-1][1].transport.get_write_buffer_size() > 0


@pytest.mark.parametrize(
    "header",
    [
        b"PROXY TCP4 192.0.2.7 192.0.2.1 50000 30004\r\n",
        b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c" + bytes([192, 0, 2, 7, 192, 0, 2, 1, 1, 2, 3, 4]),
    ],
)
@virtual
async def test_a_proxy_header_is_required_when_configured_and_names_the_peer(header):
    with structlog.testing.capture_logs() as lines:
        async with Rig(proxy_protocol=True) as rig:
            for greeting in (hello(uuid_of("r2")), header + hello(uuid_of("stranger"))):
                reader, writer = await rig.connect()
                writer.write(greeting + messages([1]))
                await closed(reader)
            _, writer = await rig.connect()
            writer.write(header + hello(uuid_of("r2")) + messages([2]))
            await until(lambda: rig.serials(2) == [2])
    assert [line["peer"] for line in lines if "peer" in line] == ["127.0.0.1", "192.0.2.7"]


@virtual
async def test_cut_off_it_refuses_feeders_keeps_what_it_read_and_recovers():
    async with Rig() as rig:
        _reader, writer = await rig.connect("r0")
        rig.world.isolate("a")
        writer.write(messages(range(50)))
        await until(lambda: "refusing feeders" in rig.nodes[0].problems())
        await asyncio.sleep(0.1)  # the door's own task shuts it, a turn of the loop later
        writer.write(messages(range(50, 60)))
        assert "cannot record" in rig.nodes[0].problems()[0]
        with pytest.raises(ConnectionRefusedError):
            await rig.connect("r0")
        assert rig.serials(0) == []
        rig.world.cuts.clear()
        await until(lambda: not rig.nodes[0].problems())
        _, again = await rig.connect("r0")
        again.write(messages([60]))
        await until(lambda: rig.serials(0) == list(range(61)))
    assert_chained(rig)


@virtual
async def test_feeders_stay_and_lose_nothing_while_no_node_has_a_majority():
    async with Rig() as rig:
        reader, writer = await rig.connect("r0")
        rig.world.stopped |= {"b", "c"}
        writer.write(messages(range(10)))
        await until(lambda: rig.nodes[0].problems())
        await asyncio.sleep(2)
        assert not reader.at_eof() and "no majority" in rig.nodes[0].problems()[0]
        _, newcomer = await rig.connect("r1")
        for each in (writer, newcomer):
            each.write(messages(range(10, 20)))
        rig.world.stopped.clear()
        await until(lambda: len(rig.receptions()) == 30)
        writer.close()
        newcomer.close()
    assert rig.serials(0) == list(range(20))


async def test_after_a_cut_the_log_says_that_more_is_to_come_until_a_silenced_feeder_resends():
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        for serial in range(6000):
            writer.write(messages([serial]))
            await asyncio.sleep(0.01)
            if rig.serials(0):
                break
        rig.world.isolate("a")
        writer.write(messages([0]))
        await asyncio.sleep(8)
        rig.world.cuts.clear()
        repaired = now()
        await until(lambda: rig.headers()[-1].through > repaired + 1, timeout_s=20)
        assert rig.headers()[-1].backlog
        writer.write(messages([1]))
        await until(lambda: not rig.headers()[-1].backlog, timeout_s=15)
        writer.close()


@virtual
async def test_the_log_says_that_more_is_to_come_while_its_feeders_are_behind_a_queue():
    async with Rig() as rig:
        writers = [(await rig.connect(f"r{row}"))[1] for row in range(4)]

        async def send(lag_s, is_done):
            async with asyncio.timeout(30):
                while not (rig.headers() and is_done()):
                    clock = round((now() % 1e5 - lag_s) * 12e6)
                    for writer in writers:
                        writer.write(beast(position(0x4CA000 + clock % 100, clock % 2**32), clock))
                    await asyncio.sleep(0.05)

        await send(0, lambda: np.count_nonzero(rig.receptions()["flags"] == CLOCKED) > 40)
        await asyncio.sleep(4)
        await send(4, lambda: any(header.backlog for header in rig.headers()))
        await send(0, lambda: not rig.headers()[-1].backlog)
        for writer in writers:
            writer.close()


@virtual
async def test_a_node_that_hears_no_other_machine_refuses_feeders_without_waiting(monkeypatch):
    monkeypatch.setattr(stance, "STALLED_TICKS", 10_000)
    async with Rig() as rig:
        rig.world.isolate("a")
        await until(lambda: "refusing feeders" in rig.nodes[0].problems())
        rig.world.cuts.clear()


@virtual
async def test_a_feeder_that_ignores_being_sent_away_loses_nothing_once_the_node_recovers():
    async with Rig() as rig:
        reader, writer = await rig.connect("r0")
        await send_away(rig, reader)
        rig.world.cuts.clear()
        await until(lambda: not rig.nodes[0].problems(), timeout_s=50)
        writer.write(messages(range(10)))
        await until(lambda: rig.serials(0) == list(range(10)))
        writer.close()


async def test_a_feeder_that_only_writes_is_told_of_the_first_write_that_is_not_recorded():
    async with Rig() as rig:
        with socket.create_connection(("127.0.0.1", rig.specs[0].ports["feed"])) as feeder:
            feeder.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            feeder.sendall(hello(uuid_of("r0")))
            await until(lambda: rig.nodes[0].facts.get("feeders"))
            stopping, written = asyncio.create_task(rig.stop()), []
            with pytest.raises(ConnectionError):
                for serial in range(100_000):
                    feeder.sendall(messages([serial]))
                    written.append(serial)
                    await asyncio.sleep(0.01)
        await stopping
    assert rig.serials(0) == written


@virtual
async def test_frames_that_the_network_held_past_the_farewell_are_recorded():
    async with Rig() as rig:
        reader, writer = await rig.connect("r0")
        await send_away(rig, reader)
        await asyncio.sleep(acceptor.CLOSING_S + 1)
        writer.write(messages(range(10)))
        writer.close()
        await until(lambda: rig.nodes[0].facts["feeders"] == 0)
        rig.world.cuts.clear()
        await until(lambda: rig.serials(0) == list(range(10)))


def test_a_backlog_is_read_at_once_from_what_was_saved_and_a_flood_is_held_to_its_rate(monkeypatch):
    monkeypatch.setattr(sweep, "EARNED_BYTES", earned := 32 * 1024)
    feeders, swept = sweep.Feeders(), []
    feeder, ours = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with feeder:
        feeders.add(connection := Connection(ours, 0))
        for _ in range(2):
            feeders.sweep()
        feeder.sendall(bytes(5 * earned + 1))
        for _ in range(4):
            read = feeders.sweep()
            swept.append((len(connection.unread + read.reads.of(0)), read.behind))
            connection.unread = b""
        feeders.close(feeders)
    assert swept == [(3 * earned, True), (earned, True), (earned, True), (1, False)]


@virtual
async def test_a_backlog_is_read_to_its_end_though_the_farewell_is_over(monkeypatch):
    monkeypatch.setattr(ending, "STOP_TICKS", 5)
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        writer.write(messages(range(50_000)))
        writer.close()
        await rig.stop()
    assert len(rig.serials(0)) == 50_000


async def test_a_closing_port_makes_no_connection_that_it_will_not_read(monkeypatch):
    with socket.socket() as probe:
        filter_or_skip(probe)
    monkeypatch.setattr(acceptor, "CLOSING_S", 2.0)
    async with Rig() as rig:
        reader, _writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        stopping = asyncio.create_task(rig.stop())
        await closed(reader)
        with pytest.raises(ConnectionRefusedError):
            await rig.connect("r1")
        await stopping


@pytest.fixture
def half_open(monkeypatch):
    """The node's end of a connection opens only when data comes, as if the last ACK were late."""
    listen = ports.Ports._listen

    def deferring(*arguments):
        listener = listen(*arguments)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 600)
        return listener

    monkeypatch.setattr(ports.Ports, "_listen", deferring)


async def test_a_closing_port_waits_for_a_connection_that_only_the_feeder_has_opened(half_open):
    async with Rig() as rig:
        _reader, _writer = await rig.connect("r0")
        _, late = await rig.connect()
        await cut_off(rig)
        await asyncio.sleep(acceptor.CLOSING_S + 1)
        late.write(hello(uuid_of("r1")) + messages(range(10)))
        late.close()
        rig.world.cuts.clear()
        await until(lambda: rig.serials(1) == list(range(10)), timeout_s=20)


async def test_a_connection_that_stays_half_open_does_not_keep_a_port_shut(half_open, monkeypatch):
    monkeypatch.setattr(acceptor, "LONGEST_CLOSING_S", 1.0)
    async with Rig() as rig:
        _reader, _writer = await rig.connect("r0")
        _, _scanner = await rig.connect()
        await cut_off(rig)
        rig.world.cuts.clear()
        with structlog.testing.capture_logs() as logs:
            await until(lambda: any(each["event"] == "taking feeders" for each in logs), 20)
        _, writer = await rig.connect("r1")
        writer.write(messages([1]))
        await until(lambda: rig.serials(1) == [1], timeout_s=20)


@virtual
async def test_a_machine_that_was_slow_rests_before_it_asks_for_feeders(monkeypatch):
    monkeypatch.setattr(ingest, "_REPORT_TICKS", 1)
    monkeypatch.setattr(stance, "RESTING_TICKS", 5)
    async with Rig() as rig:
        bus = rig.nodes[0].store.bus
        async with bus.subscribe(peers.SUBJECT) as reports:
            monkeypatch.setattr(type(bus), "slow", property(lambda _: is_slow))
            is_slow, wants = False, []
            async for message in reports:
                wants.append(peers.decode_report(message.data).feeders is not None)
                is_slow = all(wants)
                if wants[-1] and not is_slow:
                    break
    assert wants.count(False) >= 5


@virtual
async def test_a_node_with_no_ports_has_no_say_in_whether_the_others_keep_up(monkeypatch):
    monkeypatch.setattr(ingest, "_REPORT_TICKS", 1)
    rig = Rig(nodes=2)
    rig.specs[1].ports.clear()
    async with rig, rig.world.store().bus.subscribe(peers.SUBJECT) as reports:
        heard = [peers.decode_report((await anext(reports)).data) for _ in range(10)]
    assert {report.ingest for report in heard} == {0}


@pytest.mark.parametrize("other", ["idle", "restarted", "well"])
@virtual
async def test_a_backlog_is_recorded_in_order_unless_another_node_kept_up_meanwhile(
    other, monkeypatch
):
    monkeypatch.setattr(ingest, "_REPORT_TICKS", 1)
    monkeypatch.setattr(ingest, "LIVE_S", 600)  # a busy host must not look like a freeze
    recovered = stall_commits(monkeypatch)
    async with Rig(nodes=2) as rig, rig.world.store().bus.subscribe(peers.SUBJECT) as inbox:

        async def reports_of(index, count):
            inbox.drain()
            while count:
                count -= peers.decode_report((await anext(inbox)).data).ingest == index

        _, writer = await rig.connect("r0")
        if other == "restarted":
            await rig.stop(1)
        with monkeypatch.context() as outage:
            if other == "idle":
                outage.setattr(type(rig.nodes[1].store.bus), "connected", property(lambda _: False))
            for serial in range(30):
                writer.write(messages([serial]))
                await reports_of(0, 1)
        if other == "restarted":
            await rig.start(1)
        await reports_of(1, 3)
        await reports_of(0, 2)
        recovered.set()
        await until(lambda: len(rig.serials(0)) == 30)
        writer.close()
    assert (rig.headers()[1].count < 20) == (other != "well")


@virtual
async def test_a_stalled_node_tells_shards_and_stays_in_order_for_as_long_as_they_wait(monkeypatch):
    monkeypatch.setattr(stance, "patience_after", lambda _outage_s: 600.0)
    recovered = stall_commits(monkeypatch)
    async with Rig(nodes=2) as rig, subscribe_to_watermarks(rig.world.store().bus) as inbox:
        _, writer = await rig.connect("r0")
        for serial in range(50):
            writer.write(messages([serial]))
            async with asyncio.timeout(60):
                while (mark := decode_watermark((await anext(inbox)).data)).through is not None:
                    pass
            assert mark.ingest == 0
        recovered.set()
        writer.close()


@virtual
async def test_a_node_that_sends_its_feeders_on_loses_nothing_that_they_sent(monkeypatch):
    monkeypatch.setattr(peers, "SPARE_FEEDERS", 1)
    monkeypatch.setattr(
        stance, "Health", lambda *told, **named: Health(*told, **named)._replace(slow=True)
    )
    monkeypatch.setattr(peers.Peers, "_movable", lambda _, rows: (list(rows), []))
    monkeypatch.setattr(peers, "SETTLED_REPORTS", 1)

    async def feed(receiver):
        reader, writer = await rig.connect(f"r{receiver}")
        await closed(reader)
        writer.write(messages([1]))  # already on its way
        writer.close()
        kept.append((await rig.connect(f"r{receiver}", index=1))[1])
        await until(lambda: rig.serials(receiver) == [1])

    async with Rig(nodes=2) as rig:
        kept, feeding = [], [asyncio.create_task(feed(receiver)) for receiver in range(8)]
        await until(lambda: sum(task.done() for task in feeding) >= 3)
        await until(lambda: rig.nodes[1].facts["feeders"] >= 3)
        assert not any(task.exception() for task in feeding if task.done())
        for task in feeding:
            task.cancel()


@virtual
async def test_two_connections_part_as_soon_as_the_other_node_is_back(monkeypatch):
    monkeypatch.setattr(stance, "RESTING_TICKS", 10_000)
    monkeypatch.setattr(peers, "SETTLED_REPORTS", 10_000)
    async with Rig(nodes=2) as rig:
        _reader, _writer = await rig.connect("r1")
        await cut_off(rig)
        rig.world.cuts.clear()
        await until(lambda: not any(node.problems() for node in rig.nodes.values()))
        older, _writer = await rig.connect("r0", index=1)
        await until(lambda: rig.nodes[1].facts["feeders"] == 1)
        _newer = await rig.connect("r0", index=1)
        await closed(older)


@virtual
async def test_two_connections_to_two_nodes_of_one_machine_are_parted():
    async with Rig(nodes=3, machines="aba") as rig:
        (reader, first), (_, second) = [await rig.connect("r0", index) for index in (0, 2)]
        for serial in range(1200):
            for writer in (first, second):
                writer.write(messages([serial]))
            await asyncio.sleep(0.05)
            if reader.at_eof():
                break
        assert reader.at_eof()
        first.close()
        second.close()


@virtual
async def test_a_feeder_that_names_itself_as_the_port_closes_loses_nothing():
    async with Rig() as rig:
        _, writer = await rig.connect()
        await cut_off(rig)
        writer.write(hello(uuid_of("r1")) + messages(range(10)))
        rig.world.cuts.clear()
        await until(lambda: rig.serials(1) == list(range(10)))


@virtual
async def test_a_crash_while_cut_off_loses_nothing_and_an_old_disk_repeats_nothing(tmp_path):
    async with Rig() as rig:
        folder = rig.nodes[0].data_dir

        def is_tidy():
            return [each for each in folder.iterdir() if each.suffix != ".damaged"] == [
                folder / "reserve"
            ]

        _reader, writer = await rig.connect("r0")
        rig.world.isolate("a")
        writer.write(messages(range(50)))
        await until(lambda: list(folder.glob("*.parcel")))
        await rig.crash(0)
        shutil.copytree(folder, tmp_path / "old")
        rig.world.cuts.clear()
        await rig.start()
        await until(lambda: rig.serials(0) == list(range(50)) and is_tidy())
        await rig.stop()
        shutil.copytree(tmp_path / "old", folder, dirs_exist_ok=True)
        (folder / "999999.parcel").write_bytes(b"damaged")
        await rig.start()
        await until(is_tidy)
    assert rig.serials(0) == list(range(50))
    assert_chained(rig)


@virtual
async def test_a_stop_records_all_that_was_sent_and_a_restart_carries_on_the_ids():
    async with Rig() as rig:
        for first in (0, 2000):
            _, writer = await rig.connect("r0")
            writer.write(messages(range(first, first + 2000)))
            await rig.stop()
            assert rig.serials(0) == list(range(first + 2000))
            await rig.start()
    assert_chained(rig)


@virtual
async def test_a_clock_that_steps_back_or_on_never_breaks_the_order_of_the_log(monkeypatch):
    recovered = stall_commits(monkeypatch)
    async with Rig(nodes=2) as rig:
        reader, writer = await rig.connect("r0")
        await asyncio.sleep(2.5)  # until the nodes have heard each other
        rig.clock_error_s = -300
        writer.write(messages([1]))
        await until(lambda: "refusing feeders" in rig.nodes[0].problems())
        await until(lambda: list(rig.nodes[0].data_dir.glob("*.parcel")))
        assert "behind its log" in rig.nodes[0].problems()[0] and not reader.at_eof()
        recovered.set()
        await until(lambda: rig.serials(0) == [1])
        rig.clock_error_s = 300
        await until(lambda: rig.serials(0) == [1] and not rig.nodes[0].problems())
    assert_chained(rig)


async def test_after_its_clock_stood_still_the_log_waits_for_a_silenced_feeder_to_resend():
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        while not rig.serials(0):
            writer.write(messages([0]))
            await asyncio.sleep(0.25)
        rig.clock_error_s = 60  # as when a paused virtual machine learns the time again
        woke = rig.nodes[0].now()
        await until(lambda: rig.headers()[-1].through > woke + 2, timeout_s=10)
        assert rig.headers()[-1].backlog
        writer.write(messages([1]))
        await until(lambda: not rig.headers()[-1].backlog, timeout_s=10)
        writer.close()


@virtual
async def test_an_idle_node_writes_nothing():
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        await asyncio.sleep(1)
        writer.close()
    assert rig.headers() == []


@virtual
async def test_a_receivers_connections_are_all_recorded_and_told_apart():
    async with Rig(nodes=2) as rig:
        links = [await rig.connect("r0", index) for index in (0, 0, 1)]
        for _, writer in links:
            writer.write(messages([1, 1]))
        await until(lambda: len(rig.receptions()) == 6)
        for _, writer in links:
            writer.close()
    assert list(Counter(rig.receptions()["connection"].tolist()).values()) == [2, 2, 2]


@pytest.mark.parametrize("nodes", [(0, 0), (0, 1)])
@virtual
async def test_one_uuid_at_two_stations_is_quarantined_but_not_two_connections(nodes, monkeypatch):
    monkeypatch.setattr(ingest, "_REPORT_TICKS", 1)
    monkeypatch.setattr(peers.Peers, "_to_part", lambda *_: {})
    async with Rig(nodes=2) as rig, asyncio.timeout(60):
        links = [await rig.connect(name, node) for name in ("r0", "r1") for node in nodes]
        bus, serial = rig.world.store().bus, 0
        while not (state := await ask_about(bus, 1, 2)) or not state.problem:
            for (_, writer), address in zip(links, (1, 1, 2, 3), strict=True):
                writer.write(beast(position(address, serial := serial + 1)))
            await asyncio.sleep(0.1)
        states = receivers_in(await ask_nodes(bus))
        for _, writer in links:
            writer.close()
    assert "Two different stations" in states[1].problem and states[0].problem is None


@virtual
async def test_feeders_stay_while_every_node_is_slow_and_what_they_send_is_held(monkeypatch):
    monkeypatch.setattr(ingest, "_REPORT_TICKS", 1)
    recovered = stall_commits(monkeypatch)
    async with Rig(nodes=2) as rig:
        links = [await rig.connect(f"r{index}", index) for index in range(2)]
        for _, writer in links:
            writer.write(messages(range(5)))
        await until(lambda: all(node.problems() for node in rig.nodes.values()))
        await asyncio.sleep(1)
        assert not any(reader.at_eof() for reader, _ in links)
        assert list(rig.nodes[0].data_dir.glob("*.parcel"))
        recovered.set()
        await until(lambda: len(rig.receptions()) == 10)
        for _, writer in links:
            writer.close()


@virtual
async def test_a_node_that_alone_is_behind_keeps_only_connections_until_it_is_full(monkeypatch):
    commit, recovered = ingest._Ingest._commit, asyncio.Event()

    async def slowly(self, *arguments):
        if not self._node.spec.index:
            await recovered.wait()
        await commit(self, *arguments)

    async def feed_until(condition):
        async with asyncio.timeout(60):
            while not condition():
                for _, writer in (only, spare, other):
                    writer.write(messages([len(sent)]))
                sent.append(len(sent))
                await asyncio.sleep(0.05)

    monkeypatch.setattr(ingest._Ingest, "_commit", slowly)
    async with Rig(nodes=2) as rig:
        sent, (only, spare) = [], [await rig.connect(name) for name in ("r0", "r1")]
        other = await rig.connect("r1", 1)
        await feed_until(spare[0].at_eof)
        enough = len(sent) + 20
        await feed_until(lambda: len(sent) > enough)
        assert not only[0].at_eof()
        with monkeypatch.context() as patch:
            patch.setattr(parcels, "MOST_WAITING", -1)
            patch.setattr(parcels, "HELD_BYTES", 2**62)
            await closed(only[0])
        recovered.set()
        for _, writer in (only, spare, other):
            writer.close()
        await until(lambda: sorted(rig.serials(0)) == sent)


@virtual
async def test_a_slow_machine_keeps_its_feeders_if_no_other_node_would_take_them(monkeypatch):
    recovered = stall_commits(monkeypatch)
    async with Rig() as rig:
        rig.world.slow.add("a")
        reader, writer = await rig.connect("r0")
        writer.write(messages([1]))
        await until(rig.nodes[0].problems)
        await asyncio.sleep(1)
        sent_away = reader.at_eof()
        recovered.set()
        writer.close()
    assert not sent_away


@contextlib.asynccontextmanager
async def two_deaf_connections_to_one_node():
    async with Rig(nodes=2) as rig:
        address = "127.0.0.1", rig.specs[0].ports["feed"]
        with socket.create_connection(address) as older, socket.create_connection(address) as newer:
            for count, link in enumerate((older, newer), 1):
                link.sendall(hello(uuid_of("r0")))
                await until(lambda count=count: rig.nodes[0].facts.get("feeders") == count)
            yield rig, older, newer


@virtual
async def test_one_of_a_deaf_feeders_two_connections_to_one_node_is_reset():
    async with two_deaf_connections_to_one_node() as (rig, older, newer):
        with pytest.raises(ConnectionError):
            for serial in range(1200):
                newer.sendall(messages([serial]))
                older.sendall(messages([serial]))
                await asyncio.sleep(0.05)
        newer.sendall(messages([serial + 1]))
        await until(lambda: set(rig.serials(0)) == set(range(serial + 2)))


async def test_one_of_an_idle_deaf_feeders_two_connections_to_one_node_is_reset():
    async with two_deaf_connections_to_one_node() as (rig, older, newer):
        for link in (older, newer):
            link.sendall(HEARTBEAT)
        await until(lambda: rig.nodes[0].facts["feeders"] == 1)
        with pytest.raises(ConnectionError):
            older.sendall(messages([1]))
        newer.sendall(messages([1]))
        await until(lambda: rig.serials(0) == [1])


def test_a_feeder_that_only_writes_loses_no_write_to_a_node_that_has_been_killed():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as feeder,
    ):
        sweep.Feeders().add(connection := Connection(server.accept()[0], 0))
        connection.socket.close()  # as the kernel does
        assert select.select([feeder], [], [], 60)[0]
        with pytest.raises(ConnectionError):
            feeder.send(messages([1]))


@virtual
async def test_a_hub_is_split_by_receiver_id_and_its_strangers_are_only_counted():
    async with Rig() as rig:
        uuids = [uuid_of("r1"), uuid_of("r2")]
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids))
        reader, writer = await rig.connect("hub")
        stream = behind("r1", [1, 2]) + behind("r2", [1]) + behind("r3", [7]) + behind("r1", [3])
        for start in range(0, len(stream), 35):
            writer.write(stream[start : start + 35])
            await asyncio.sleep(0.25)
        await until(lambda: len(rig.receptions()) == 4)
        (node,) = await ask_nodes(rig.world.store().bus)
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids[:1]))
        (shortened,) = await ask_nodes(rig.world.store().bus)
        rig.registry.apply(edits.revoke_hubs(rig.registry, ["north"]))
        await closed(reader)
    assert (rig.serials(1), rig.serials(2)) == ([1, 2, 3], [1])
    assert node.hubs == {"north": HubState(2, {uuid_of("r3")[:8]: 1})}
    assert set(node.receivers) == {1, 2} and set(shortened.receivers) == {1}


@virtual
async def test_a_receiver_that_joins_a_hub_during_a_cut_loses_nothing():
    async with Rig(datacenters="xyz") as rig:
        uuids = [uuid_of("r1"), uuid_of("r2")]
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids[:1]))
        _, writer = await rig.connect("hub")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        rig.world.stopped |= {"b", "c"}
        writer.write(behind("r1", [0]))
        await until(rig.nodes[0].problems)
        rig.registry.unread.append(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids))
        for serial in (1, 2):
            writer.write(b"".join(behind(name, [serial]) for name in ("r1", "r2", "r3")))
            await asyncio.sleep(0.5)
        rig.world.stopped.clear()
        await until(lambda: rig.serials(2) == [1, 2], timeout_s=20)
        writer.write(behind("r2", [3]))
        await until(lambda: 3 in rig.serials(2))
        writer.close()
    assert [sorted(rig.serials(row)) for row in (1, 2, 3)] == [[0, 1, 2], [1, 2, 3], []]
    assert all(rig.receptions()["flags"][rig.receptions()["receiver"] == 2][:2] & BACKLOG)


@pytest.mark.parametrize("name", ["r1", "renewed"])
@virtual
async def test_a_hubs_receiver_that_is_dropped_and_listed_again_between_two_reads_is_judged(name):
    def list_only(*names):
        uuids = [*map(uuid_of, names)]
        rig.registry.apply(edits.put_hub(rig.registry, "north", uuid_of("hub"), uuids))

    async with Rig() as rig:
        list_only("r1", "r2")
        _, writer = await rig.connect("hub")
        writer.write(behind("r1", [1]))
        await until(lambda: rig.serials(1))
        writer.write(behind(name, [2]))
        list_only("r2")
        renewed = Receiver("r1", 60, 25, 0, uuid_digest(uuid_of(name)))
        rig.registry.apply(Change(receivers={1: renewed}))
        list_only(name, "r2")
        await until(lambda: rig.serials(1) == [1, 2])
        writer.close()
    assert not any(rig.receptions()["flags"] & EXCESS)


@virtual
async def test_a_quarantine_follows_its_receiver_to_another_node():
    async with Rig(nodes=2) as rig, asyncio.timeout(25):
        reader, writer = await rig.connect("r0")
        writer.write(messages([1]) * 5000)
        writer.write_eof()
        await closed(reader)
        _, writer = await rig.connect("r0", 1)
        bus = rig.world.store().bus
        while not (state := await ask_about(bus, 0, 2)) or not state.problem:
            await asyncio.sleep(0.1)
        writer.close()
    assert state.node == "ingest-1" and "far more positions" in state.problem


def test_a_hubs_socket_holds_a_sweeps_worth_and_its_strangers_are_read_at_once():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as hub,
    ):
        feeders, ours = sweep.Feeders(), server.accept()[0]
        before = ours.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        ours.setblocking(False)
        feeders.add(connection := Connection(ours, "north"))
        assert ours.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) > before
        hub.sendall(bytes(1_000_000))
        assert not feeders.sweep().behind and len(connection.unread) > sweep.EARNED_BYTES
        connection.owed_for_strangers = 10 * sweep.STRANGERS_BYTES
        hub.sendall(bytes(1_000_000))
        assert [feeders.sweep().behind for _ in range(10)] == [True] * 9 + [False]
        feeders.close(feeders)


@pytest.mark.parametrize("dead", [0, 1])
@virtual
async def test_a_receivers_working_connection_answers_for_it_and_not_a_dead_one(dead):
    async with Rig(nodes=2) as rig:
        links = [await rig.connect("r0", index) for index in range(2)]
        links[1 - dead][1].write(messages([1]))
        await until(lambda: rig.serials(0) and rig.nodes[dead].facts.get("feeders"))
        answers = await ask_nodes(rig.world.store().bus, 0, 2)
        for _, writer in links:
            writer.close()
    assert len(answers) == 2 and receivers_in(answers)[0].node == f"ingest-{1 - dead}"


def test_a_sweep_leaves_a_resting_feeds_bytes_for_the_next():
    feeders, (ours, theirs) = sweep.Feeders(), socket.socketpair()
    with ours, theirs:
        ours.setblocking(False)
        feeders.add(connection := Connection(ours, 0))
        theirs.send(b"new")
        feeders.sweep(np.ones(1, bool))
        assert connection.unread == b"new"
        connection.feed, connection.unread = 0, b""
        theirs.send(b"steady")
        assert feeders.sweep(np.ones(1, bool)).reads.of(0) == b""
        assert feeders.sweep().reads.of(0) == b"steady"


@virtual
async def test_two_nodes_come_to_record_a_receiver_once_and_lose_nothing_when_one_crashes():
    async with Rig(nodes=2) as rig:
        writers, serials = [(await rig.connect("r1", index))[1] for index in range(2)], []

        async def send():
            serials.append(serial := len(serials))
            clock = int(now() % 1e5 % 1e7 * 12e6)
            for writer in writers:
                writer.write(beast(position(0x4CA000 + serial % 100, serial), clock))
            await asyncio.sleep(0.03)

        def dropped():
            return REGISTRY.get_sample_value("skywatch_second_copies_dropped_total")

        before = dropped()
        async with asyncio.timeout(60):
            while dropped() < before + 20:
                await send()
        writers.pop(0).close()
        await rig.crash(0)
        for _ in range(5):
            await send()
        writers[0].close()
    assert set(rig.serials(1)) == set(serials)
    assert len(rig.serials(1)) <= 2 * len(serials) - 20

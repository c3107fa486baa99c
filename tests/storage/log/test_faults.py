"""Real servers that are killed, frozen, and given empty, old or damaged disks."""

import asyncio
import os
import resource
import shutil
from types import SimpleNamespace

import pytest

from skywatch.cluster.config import Machine, Tls
from skywatch.cluster.planning.certificates import Authority
from skywatch.storage.log import Store
from skywatch.storage.log.access import SYSTEM
from skywatch.storage.log.jetstream.connection import connection
from skywatch.storage.log.jetstream.health import lane_groups
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.system import raft_states
from skywatch.storage.log.server import elections, files
from skywatch.storage.log.server.disk import META, SET_ASIDE, Disk
from skywatch.storage.log.server.gate import pass_gate
from skywatch.testbed.storage.internals import cut_after_trim
from skywatch.testbed.storage.servers import Servers
from skywatch.testbed.storage.traffic import lead, supervise, traffic
from skywatch.testbed.storage.waiting import background, until

pytestmark = pytest.mark.cluster


def largest_block(data_dir):
    blocks = data_dir.glob("jetstream/skywatch/streams/*/msgs/*.blk")
    return max(blocks, key=lambda path: path.stat().st_size)


def flip(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


async def test_a_log_outlives_each_server_and_its_leaders_are_placed_again(servers):
    async with traffic(servers) as flow, background(flow.flow()):
        for strike, repair, machine in [
            (servers.freeze, servers.thaw, "b"),
            (servers.kill, servers.start, "c"),
        ]:
            await flow.advance(25)
            await until(lambda: not flow.store.problem())
            groups = await lane_groups(flow.store.links)
            assert {group.leader for group in groups.values()} == {"b", "c"}
            strike(machine)
            await flow.advance(20)
            assert not (await flow.store.health()).ok
            repair(machine)
            await servers.healthy()
        await flow.check()


@pytest.fixture
def tls_servers(tmp_path):
    tls = Tls(*(tmp_path / name for name in ("ca.pem", "cert.pem", "key.pem")))
    Authority.create("test").enrol(Machine("any", "127.0.0.1", 0), tls)
    with Servers(tmp_path, tls=tls) as started:
        yield started


async def test_everything_killed_at_once_recovers_by_itself(tls_servers):
    servers = tls_servers
    async with traffic(servers) as flow, background(flow.flow()):
        await flow.advance()
        servers.kill(*"abc")
        assert not (await flow.store.health()).majority
        shutil.rmtree(servers.data_dir("b"))
        # Only Raft logs are synced at once, so a loss of power tears the lanes' own files.
        for block in servers.folder.glob("?/jetstream/skywatch/streams/*/msgs/*.blk"):
            os.truncate(block, block.stat().st_size * 2 // 3)
        servers.start(*"abc")
        await flow.advance()
        await servers.healthy()
        await flow.check()


async def test_a_power_cut_just_after_a_trim_stops_no_lane(servers):
    await cut_after_trim(servers)


@pytest.mark.parametrize("checksum", [None, "0123456789abcdef"], ids=["created", "updated"])
async def test_nor_if_the_servers_once_died_between_a_description_and_its_checksum(
    servers, checksum
):
    """nats-server 2.15.1 writes those in turn, and never again."""
    async with Store.connect(servers.access, "a") as store:
        await store.log("x")
    await servers.healthy()
    servers.kill(*"abc")
    checksums = list(servers.folder.glob("?/jetstream/*/*/*/meta.sum"))
    for path in checksums:
        path.write_text(checksum) if checksum else path.unlink()
    servers.start(*"abc")
    await servers.healthy()
    async with asyncio.timeout(100):
        await cut_after_trim(servers)
    assert len([files.metadata(path.parent) for path in checksums]) == 3 * 5


async def test_a_replica_that_started_without_a_leader_to_copy_from_is_brought_back(servers):
    def has_a_route():
        made = servers.times_said("a", "Route connection created")
        return made > servers.times_said("a", "Router connection closed")

    async with traffic(servers) as flow:
        await flow.write(5)
        await servers.healthy()
        for machine in "abc":
            servers.stop(machine)
            (servers.folder / f"{machine}.log").unlink()
        for block in servers.data_dir("a").glob("jetstream/skywatch/streams/*/msgs/*"):
            block.unlink()  # as if it had only just begun to copy them
        servers.start("a", "b")
        servers.trust("a", "b")
        while True:
            await until(has_a_route)
            await asyncio.sleep(0.5)  # its groups start once there is a route, and elect after 4 s
            if has_a_route():  # two servers that dial at once may each close the other's
                break
        servers.kill("b")
        await until(lambda: servers.said("a", "Draining and replaying snapshot"))
        async with background(supervise(servers, "a")):
            servers.start("b", "c")
            await until(lambda: servers.said("a", "metadata leader"))
            await servers.healthy()
            await flow.check()


async def test_a_dead_leader_is_replaced_on_the_keepers_request(servers, monkeypatch):
    """The request uses the servers' own wire format, so this fails if a release changes it."""
    pack = elections._VOTE_REQUEST.pack

    def far_ahead(term, candidate):
        return pack(term + 1000, candidate)

    monkeypatch.setattr(elections, "_VOTE_REQUEST", SimpleNamespace(pack=far_ahead))
    async with traffic(servers) as flow, background(supervise(servers, "a")):
        await flow.write(1)
        await until(lambda: not flow.store.problem())
        await servers.healthy()
        servers.kill("b")
        await flow.log.last()
        async with connection(servers.access, servers.access.server("c"), SYSTEM) as client:
            states, _ = await raft_states(client, "c")
        assert any(state.term > 1000 for state in states.values())


async def test_an_old_disk_and_a_stale_one_cannot_outvote_the_third(servers):
    async with traffic(servers) as flow:
        await flow.write(5)
        await until(lambda: not flow.store.problem())
        servers.kill("c")
        servers.freeze("b")
        shutil.copytree(servers.data_dir("b"), servers.folder / "old")
        servers.thaw("b")
        await flow.write(100)
        servers.kill("a", "b")
        flip(largest_block(servers.data_dir("a")), 50_000)  # its Raft log must count all the same
        shutil.rmtree(servers.data_dir("b"))
        (servers.folder / "old").rename(servers.data_dir("b"))

        servers.start("b", "c")
        await until(lambda: all(servers.said(m, "waiting for a to answer") for m in "bc"))
        assert set((await flow.store.health()).servers.values()) == {"unreachable"}
        async with background(supervise(servers, "a")):
            servers.start("a")
            await flow.write(5)
            await servers.healthy()
        await flow.check()


async def test_an_old_disk_that_is_the_furthest_in_one_group_has_no_vote_in_the_others(servers):
    disk, old = Disk(servers.data_dir("b")), servers.folder / "old"
    async with traffic(servers) as flow:
        lane = NatsLane(flow.store.links, "y_ledger")
        await (await flow.store.ledger("y")).append(b"first")
        await flow.write(5)
        await lead(flow.store.links, lane.name, "b")
        await servers.healthy()
        servers.kill("c")
        servers.freeze("b")
        shutil.copytree(disk.folder, old)
        servers.thaw("b")
        await flow.write(100)
        (idle,) = (group for group, name in disk.lanes().items() if name == lane.name)
        servers.kill("a")
        before = disk.positions()[idle]
        async with background(lane.fence()):  # which no other server can take
            await until(lambda: disk.positions()[idle] > before)
        servers.kill("b")
        for raft_log in (f"jetstream/system/_js_/{group}" for group in (idle, META)):
            shutil.rmtree(old / raft_log)
            (disk.folder / raft_log).rename(old / raft_log)
        shutil.rmtree(disk.folder)
        old.rename(disk.folder)

        (servers.folder / "c.log").unlink()
        servers.start("c", "b")
        servers.trust("c")  # as if it had only been cut off
        async with background(*(supervise(servers, machine) for machine in "bc")):
            async with asyncio.timeout(60):
                while not servers.said("c", "Route connection created"):  # a is slow to start
                    await pass_gate(servers.access, "a", Disk(servers.data_dir("a")))
                    await asyncio.sleep(0.05)
            await lane.fence()
            with pytest.raises(TimeoutError):  # only a majority that forgot could take it
                await asyncio.wait_for(flow.log.last(), 15)
            servers.start("a")
            await servers.healthy()
        await flow.check()


async def test_a_damaged_raft_log_and_a_stale_one_cannot_outvote_the_third(servers):
    async with traffic(servers) as flow:
        await flow.write(5)
        await until(lambda: not flow.store.problem())
        servers.kill("c")
        await flow.write(100)
        servers.kill("a", "b")
        logs = servers.data_dir("b").glob("jetstream/system/_js_/S-*/msgs/*.blk")
        damaged = max(logs, key=lambda path: path.stat().st_size)
        flip(damaged, damaged.stat().st_size // 2)
        whole, cut = (Disk(servers.data_dir(m)).positions()[damaged.parts[-3]] for m in "ab")
        assert cut.entries < whole.entries - 20  # the server will drop all after the damage

        for machine in "bc":
            (servers.folder / f"{machine}.log").unlink()
        servers.start("b", "c")
        await pass_gate(servers.access, "a", Disk(servers.data_dir("a")))  # and is slow to start
        ends = "to catch up first", "new stream leader"
        await until(lambda: any(servers.said(machine, end) for machine in "bc" for end in ends))
        servers.start("a")
        await flow.write(5)
        await servers.healthy()
        await flow.check()


async def test_two_servers_start_on_the_administrators_word(servers):
    async with traffic(servers) as flow:
        await flow.write(5)
        servers.kill("b", "c")
        servers.start("b")
        servers.trust("b")
        await flow.write(5)
        await flow.check("ab")


async def test_the_word_given_to_a_running_server_lets_no_later_start_in(servers):
    await servers.healthy()
    servers.trust("b")
    servers.kill("b", "c")
    (servers.folder / "b.log").unlink()
    servers.start("b")
    await until(lambda: servers.said("b", "storage is waiting") or servers.said("b", "word"))
    assert servers.said("b", "waiting for c to answer")


@pytest.mark.parametrize("offset", [50_000, 14], ids=["in a record", "in the server's own fields"])
async def test_a_damaged_replica_is_read_around_and_mended(servers, offset):
    async with traffic(servers) as flow:
        await flow.write(50)
        await servers.healthy()
        servers.stop("a")
        block = largest_block(servers.data_dir("a"))
        flip(block, offset)
        async with background(supervise(servers, "a")):
            servers.start("a")
            await flow.write(5)
            assert [entry.data async for entry in flow.log.read(1, 55)] == flow.written
            await servers.healthy()
        await flow.check()
        assert list(servers.data_dir("a").glob(f"{SET_ASIDE}/*/x_?/msgs/{block.name}"))


async def test_two_damaged_replicas_of_one_lane_are_mended_from_the_third(servers):
    async with traffic(servers) as flow:
        await flow.write(50)
        await servers.healthy()
        lane = largest_block(servers.data_dir("a")).relative_to(servers.data_dir("a"))
        for machine, offset in (("a", 50_000), ("b", 90_000)):
            servers.stop(machine)
            flip(servers.data_dir(machine) / lane, offset)
        async with background(flow.flow(), *(supervise(servers, machine) for machine in "ab")):
            servers.start("a", "b")
            await until(lambda: all(servers.said(m, "replacing a damaged") for m in "ab"))
            await servers.healthy()
            await flow.check()


async def test_a_server_whose_disk_refused_a_write_is_brought_back(servers):
    async with traffic(servers) as flow, background(flow.flow(), supervise(servers, "a")):
        await flow.advance()
        failing = servers.processes["a"]
        resource.prlimit(failing.pid, resource.RLIMIT_FSIZE, (100_000, 100_000))
        await until(lambda: servers.processes["a"] is not failing)
        await flow.advance()
        await servers.healthy()
        await flow.check()

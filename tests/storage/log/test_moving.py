"""Replicas move between machines while a log is being written."""

import asyncio
import shutil
from collections import Counter
from contextlib import suppress

import pytest

from skywatch.base.errors import FormatError
from skywatch.storage.log import Store
from skywatch.storage.log.access import SYSTEM
from skywatch.storage.log.jetstream.connection import connection
from skywatch.storage.log.jetstream.health import lane_groups
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.system import raft_states
from skywatch.storage.log.server import moving, scrub
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.files import peer_id
from skywatch.storage.log.server.gate import pass_gate
from skywatch.testbed.storage.servers import Servers
from skywatch.testbed.storage.traffic import lead, supervise, traffic
from skywatch.testbed.storage.waiting import background, until


async def settle(links, outgoing="", evenly=False):
    while (held := await moving.settle(links, [*outgoing], evenly)) is None or held & {*outgoing}:
        await asyncio.sleep(0.25)


async def expel(access, machine):
    staying = tuple(server for server in access.servers if server.machine != machine)
    async with Store.connect(access._replace(servers=staying), "a") as store:
        await until(lambda: store.bus.connected)
        assert await moving.strangers(store.links) == {peer_id(machine)}
        while ids := await moving.strangers(store.links):
            await moving.expel(store.links, ids)


def test_added_machines_get_their_share_of_every_kind_of_log():
    machines = "abcdef"
    lanes = [f"{kind}-{index}_a" for kind in ("receptions", "shard", "idle") for index in range(8)]
    holders = {lane: set("abc") for lane in lanes}

    def held(machine, kind=""):
        return sum(machine in each for lane, each in holders.items() if lane.startswith(kind))

    while move := moving.next_move(holders, {machine: machine for machine in machines}):
        holders[move.lane] = move.result(holders)
    assert {held(machine) for machine in machines} == {12}
    assert all(3 <= held(m, kind) <= 5 for m in machines for kind in ("receptions", "shard"))


@pytest.mark.cluster
async def test_replicas_move_off_a_live_server_back_to_it_and_off_a_dead_one(tmp_path):
    with Servers(tmp_path, "abcd") as servers:
        await servers.healthy()
        async with traffic(servers) as flow, background(flow.flow()):
            links = flow.store.links

            async def counts():
                groups = await lane_groups(links)
                return Counter(machine for group in groups.values() for machine in group.members)

            async def restart(machine):
                servers.kill(machine)
                await flow.advance()
                servers.start(machine)
                await servers.healthy()

            await flow.store.ledger("empty")
            await flow.store.log("y")
            await flow.advance()
            await restart("d")
            await settle(links, "d")
            assert await counts() == dict.fromkeys("abc", 5)
            await restart("c")  # its gate must not wait for what d held when it started
            await settle(links, evenly=True)
            assert sorted((await counts()).values()) == [3, 4, 4, 4]

            servers.kill("b")
            shutil.rmtree(servers.data_dir("b"))
            await settle(links, "b")
            await expel(servers.access, "b")
            await flow.advance()
            await flow.check("acd")
            async with connection(servers.access, servers.access.server("a"), SYSTEM) as client:
                states, _ = await raft_states(client, "a")
            assert {peer.name for peer in states[META].peers.values()} - {"a"} == {"c", "d"}


def test_the_registry_is_the_first_to_grow_and_the_last_to_shrink():
    def order(size, wanted):
        sizes, lanes = dict.fromkeys(["alerts_a", "registry_ledger", "shard_a"], size), []
        while step := moving.next_resize(sizes, wanted, dict.fromkeys(sizes, "abc"), "abcde"):
            sizes[step.lane] = step.to
            lanes.append(step.lane)
        return lanes

    assert order(3, 5)[:2] == order(5, 3)[-2:] == ["registry_ledger"] * 2


@pytest.mark.cluster
async def test_a_lane_that_has_yet_to_grow_is_read_by_a_majority_of_its_own(tmp_path):
    with Servers(tmp_path, "abcde") as servers:
        await servers.healthy()
        async with asyncio.timeout(120), Store.connect(servers.access) as store:
            await (ledger := await store.ledger("x")).append(b"saved")
            await servers.healthy()
            (group,) = (await lane_groups(store.links)).values()
            store.links.learn(servers.access._replace(replicas=5))
            servers.kill(group.current[0])
            assert await ledger.last_of_majority(1) == 1
            assert not await NatsLane(store.links, "x_ledger").are_most([group.leader])


@pytest.mark.cluster
async def test_lanes_grow_to_five_outlive_two_servers_and_shrink_to_three(tmp_path, monkeypatch):
    async def whole_elsewhere(lane, machine):
        return [each for each in await scrub.whole_elsewhere(lane, machine) if each not in mute]

    mute = []
    monkeypatch.setattr(moving, "whole_elsewhere", whole_elsewhere)
    with Servers(tmp_path, "abcdef") as servers:
        await servers.healthy()
        async with traffic(servers) as flow, background(flow.flow()):
            links = flow.store.links

            async def settled_at(size, outgoing=""):
                while await moving.settle(links, [*outgoing], size=size) is None:
                    await asyncio.sleep(0.25)
                groups = (await lane_groups(links)).values()
                assert {len(group.members) for group in groups} == {size}
                return [*groups]

            await flow.advance()
            links.learn(servers.access._replace(replicas=5))
            await settled_at(5)
            mute += "ef"  # they answer probes and serve no reads, as with full disks
            assert all({*group.members} <= {*"abcd"} for group in await settled_at(3, "ef"))
            mute.clear()
            first, second = await settled_at(5)
            dead = sorted({*first.members} & {*second.members} - {"a"})[:2]
            servers.kill(*dead)
            await flow.advance()
            while None in (await lane_groups(links) or {"": None}).values():
                await asyncio.sleep(0.25)
            links.learn(servers.access)
            for group in await settled_at(3, dead):
                assert not {*group.members} & {*dead}
            await flow.advance()
            written = [*flow.written]
            assert [entry.data async for entry in flow.log.read(1, len(written))] == written


@pytest.mark.cluster
async def test_a_server_is_vacated_though_it_died_while_a_replica_was_moving_to_it(tmp_path):
    with Servers(tmp_path, "abcd") as servers:
        await servers.healthy()
        async with asyncio.timeout(200), traffic(servers) as flow:
            await flow.write(5)
            links = flow.store.links
            await settle(links, "d")
            servers.kill("d")
            await NatsLane(links, "x_a").move_to("abd")
            await settle(links, "d")
            groups = (await lane_groups(links)).values()
            assert all(set(group.members) == set("abc") and not group.is_moving for group in groups)
            await flow.write(5)
            await flow.check("abc")


@pytest.mark.cluster
async def test_a_lane_with_no_leader_holds_up_only_its_own_machines(tmp_path):
    with Servers(tmp_path, "abcde") as servers:
        await servers.healthy()
        async with asyncio.timeout(120), Store.connect(servers.access, "a") as store:
            await store.ledger("stranded-0")
            (group,) = (await lane_groups(store.links)).values()
            assert sorted(group.members) == [*"cde"]
            servers.kill(*group.members[:2])
            while await lane_groups(store.links) != {"stranded-0_ledger": None}:
                await asyncio.sleep(0.25)
            while (held := await moving.settle(store.links, ["b", "c"])) is None:
                await asyncio.sleep(0.25)
            assert held == {*"cde"}


@pytest.mark.cluster
async def test_a_lane_that_cannot_move_lets_the_others_go_first(tmp_path, monkeypatch):
    async def whole_elsewhere(lane, machine):
        damaged.append(lane.name)
        return [] if lane.name == damaged[0] else await scrub.whole_elsewhere(lane, machine)

    damaged = []
    monkeypatch.setattr(moving, "whole_elsewhere", whole_elsewhere)
    with Servers(tmp_path, "abcd") as servers:
        await servers.healthy()
        async with asyncio.timeout(120), Store.connect(servers.access, "a") as store:
            await store.log("x-1")
            await servers.healthy()
            held, left = None, ["x-1_a", "x-1_b"]
            while held is None or left[1:]:
                held = await moving.settle(store.links, ["d"])
                groups = await lane_groups(store.links) or dict.fromkeys(left)
                left = [lane for lane, group in groups.items() if not group or "d" in group.members]
            assert "d" in held and left == damaged[:1] and len({*damaged}) == 2


@pytest.mark.cluster
async def test_all_get_in_though_only_the_added_replica_knows_of_a_move(tmp_path):
    """It needs three votes of four, and any two of the others could elect each other."""

    def parts(root):
        return root / f"jetstream/system/_js_/{group}", root / f"jetstream/skywatch/streams/{lane}"

    def crash_amid_the_move():
        while len(members) < 4:
            with suppress(OSError, FormatError):
                members.update(Disk(servers.data_dir(leader)).voters([group])[group])
        servers.kill(leader, *others, added)

    with Servers(tmp_path, "abcd") as servers:
        await servers.healthy()
        async with asyncio.timeout(240), Store.connect(servers.access, "a") as store:
            await (ledger := await store.ledger("x")).append(b"saved")
            await servers.healthy()
            ((lane, found),) = (await lane_groups(store.links)).items()
            (leader, *others), (added,), members = (
                found.members,
                {*"abcd"} - {*found.members},
                set(),
            )
            (group,) = Disk(servers.data_dir(leader)).lanes().keys() - {META}
            for machine in found.members:
                servers.freeze(machine)
                shutil.copytree(servers.data_dir(machine), tmp_path / "old" / machine)
                servers.thaw(machine)
            async with background(NatsLane(store.links, lane).move_to([leader, others[0], added])):
                await asyncio.to_thread(crash_amid_the_move)
            assert len(Disk(servers.data_dir(leader)).voters([group])[group]) == 4
            shutil.copytree(servers.data_dir(leader), tmp_path / "old" / added)
            for machine in "abcd":
                old = parts(tmp_path / "old" / machine)
                for part, earlier in zip(parts(servers.data_dir(machine)), old, strict=True):
                    shutil.rmtree(part, ignore_errors=True)
                    shutil.copytree(earlier, part)
            servers.start(*"abcd")
            await servers.healthy()
            assert await ledger.append(b"more") == 2 and (await ledger.get(1)).data == b"saved"


@pytest.mark.cluster
async def test_a_dead_servers_old_replicas_let_no_old_disk_outvote_the_furthest(tmp_path):
    with Servers(tmp_path, "abcd") as servers:
        await servers.healthy()
        async with traffic(servers) as flow:
            await flow.write(5)
            await settle(flow.store.links, "a")  # so that d holds both lanes
            servers.stop("d")  # so that it names its members in a snapshot
            await settle(flow.store.links, "d")
            await until(lambda: not flow.store.problem())
            servers.kill("c")
            servers.freeze("b")
            shutil.copytree(servers.data_dir("b"), tmp_path / "old")
            servers.thaw("b")
            await flow.write(100)
            servers.kill("a", "b")
            shutil.rmtree(servers.data_dir("b"))
            (tmp_path / "old").rename(servers.data_dir("b"))

            for machine, members in (("a", "abc"), ("d", "bcd")):
                disk = Disk(servers.data_dir(machine))
                voters = disk.voters(disk.lanes().keys() - {META})
                assert set(voters.values()) == {frozenset(map(peer_id, members))}

            for machine in "bcd":
                (tmp_path / f"{machine}.log").unlink()
            servers.start(*"bcd")
            await until(lambda: all(servers.said(m, "waiting for a to answer") for m in "bc"))
            await pass_gate(servers.access, "a", Disk(servers.data_dir("a")))  # but goes no further
            with pytest.raises(TimeoutError):  # only a majority that forgot could take it
                await asyncio.wait_for(flow.log.last(), 15)
            servers.start("a")
            async with background(*(supervise(servers, machine) for machine in "abcd")):
                await servers.healthy()
            await flow.check()


@pytest.mark.cluster
async def test_a_server_under_a_removed_machines_name_takes_replicas_and_leads(tmp_path):
    with Servers(tmp_path, "abcd") as servers:
        await servers.healthy()
        await expel(servers.access, "d")
        servers.kill("d")
        shutil.rmtree(servers.data_dir("d"))
        *staying, removed = servers.access.servers
        servers.access = servers.access._replace(servers=(*staying, removed._replace(life=2)))
        servers.start("d")
        async with asyncio.timeout(200), traffic(servers) as flow:  # its old name is barred for 300
            await flow.write(5)
            await settle(flow.store.links, "c")
            await lead(flow.store.links, "x_a", "d")
            servers.kill("b")
            servers.start("b")  # whose gate must know d
            await servers.healthy()
            await flow.check("abd")
            await settle(flow.store.links, "d")

"""Real servers that restart while another is down, with a proof of their disk and without."""

import asyncio
import os
import shutil
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path

import pytest

from skywatch.storage.log.server import files
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.guest_book import leave_proof
from skywatch.storage.log.server.proof import WATCHED_S
from skywatch.storage.log.server.reports import survey
from skywatch.testbed.storage.power import Volume
from skywatch.testbed.storage.servers import Servers
from skywatch.testbed.storage.traffic import supervise, traffic
from skywatch.testbed.storage.waiting import background, until

pytestmark = pytest.mark.cluster
KEPT, WAITS = "keeps its place", "waiting for c to answer"


@pytest.fixture
def volume(tmp_path):
    """That of server b."""
    if os.geteuid() or not Path("/dev/loop-control").exists():
        pytest.skip("a disk of its own needs root, and loop devices")
    with ExitStack() as stack:
        yield stack.enter_context(Volume(tmp_path / "b", "ext4"))


@asynccontextmanager
async def loaded(servers):
    servers.keeps_proofs = True
    async with traffic(servers) as flow, background(flow.flow(), supervise(servers, "a")):
        await flow.advance()
        await servers.healthy()
        yield flow


async def restarted(servers, machine="b"):
    """Returns which of the two it says."""
    (servers.folder / f"{machine}.log").unlink()
    servers.start(machine)
    await until(lambda: servers.said(machine, KEPT) or servers.said(machine, WAITS))
    return KEPT if servers.said(machine, KEPT) else WAITS


async def stop_in_order(servers):
    async with background(servers.watch("b")):
        await asyncio.to_thread(servers.stop, "b")
    await leave_proof(servers.access, "b", Disk(servers.data_dir("b")))


def reboot(servers):
    servers.witness("b").keep(None)


async def test_with_one_server_dead_another_outlives_a_crash_and_a_reboot_in_order(servers):
    async with loaded(servers) as flow:
        async with background(servers.watch("b")):
            servers.kill("c")
            await flow.advance()
            servers.kill("b")
            assert await restarted(servers) == KEPT
            await flow.advance()
        await stop_in_order(servers)
        reboot(servers)
        assert await restarted(servers) == KEPT
        await flow.advance()
        await flow.check("ab")


async def test_a_folder_is_an_old_one_once_a_copy_of_it_has_run_on_another_host(servers):
    folder, original = servers.data_dir("b"), servers.folder / "original"
    async with loaded(servers) as flow:
        async with background(servers.watch("b")):
            await flow.advance()
            servers.kill("b")
        proof = servers.witness("b").look()
        shutil.copytree(folder.rename(original), folder)
        servers.start("b")
        await servers.healthy()
        servers.kill("b", "c")
        shutil.rmtree(folder)
        original.rename(folder)
        servers.witness("b").keep(proof)  # the first host's memory
        await asyncio.sleep(WATCHED_S)
        assert await restarted(servers) == WAITS


async def test_a_volume_that_is_rolled_back_or_loses_power_has_no_proof(volume, tmp_path):
    with Servers(tmp_path) as servers:
        async with loaded(servers) as flow:
            servers.kill("c")
            await stop_in_order(servers)
            volume.snapshot()
            assert await restarted(servers) == KEPT
            await flow.advance()
            servers.kill("b")
            volume.roll_back()
            assert await restarted(servers) == WAITS  # what was left with a has been taken up

            servers.start("c")
            async with background(servers.watch("b")):
                await servers.healthy()
                servers.kill("c")
                await flow.advance()
            volume.cut()
            servers.kill("b")
            volume.power_on()
            reboot(servers)
            assert await restarted(servers) == WAITS
            servers.start("c")
            await servers.healthy()
            await flow.check()


async def test_a_full_disk_lets_one_without_proof_in_and_itself_returns_with_a_server_dead(
    volume, tmp_path
):
    with Servers(tmp_path) as servers:
        async with loaded(servers) as flow, background(supervise(servers, "b"), servers.watch("b")):
            with volume.filled():
                await until(lambda: servers.said("b", "waiting for free space"))
                await flow.advance()
                servers.kill("c")
                servers.witness("c").keep(None)
                servers.start("c")
                await flow.advance()
                await until(servers.witness("b").look)  # it has its place again
                servers.kill("c")
            await flow.advance()
            await flow.check("ab")


@pytest.mark.parametrize("is_seen", [True, False], ids=["while down", "unseen"])
async def test_a_replica_that_has_lost_records_does_not_join_on_its_raft_log(servers, is_seen):
    """It would lead a stale replica, and the whole one would later drop what those two lack."""
    servers.keeps_proofs, disk = True, Disk(servers.data_dir("b"))
    async with traffic(servers) as flow:
        for name in "wxyz":
            ledger = await flow.store.ledger(f"{name}{name}")
            for _ in range(50 if name == "z" else 3):  # two blocks
                await ledger.append(os.urandom(200_000))
        await servers.healthy()
        servers.witness("b").look()
        servers.kill("c")
        servers.stop("b")
        lineage = servers.witness("b").look().lineage
        lanes = servers.data_dir("b") / "jetstream/skywatch/streams"
        cut, emptied, headless = (files.blocks(lanes / f"{n}{n}_ledger")[0] for n in "xyz")
        os.truncate(cut, cut.stat().st_size // 2)
        emptied.unlink()
        headless.unlink()
        if not is_seen:  # as if the server had lived on like this
            servers.witness("b").begin(lineage, frozenset(), is_starting=False)
        assert await restarted(servers) == KEPT
        async with asyncio.timeout(30):
            while not ((own := (await survey(servers.access))["b"]) and own.running):
                await asyncio.sleep(0.1)
        withheld = {disk.lanes()[group] for group in own.withheld}
        assert withheld == {"xx_ledger", "yy_ledger", "zz_ledger"}

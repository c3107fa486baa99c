"""A machine comes back on a folder from before its cluster changed, or with no data at all."""

import asyncio
import contextlib
import shutil
import signal
import struct
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skywatch.base.errors import SkywatchError
from skywatch.cluster.access import access_of, current_registry
from skywatch.cluster.config import Layout, Machine, load_config, tls_in
from skywatch.cluster.planning import changes
from skywatch.cluster.planning.certificates import Authority
from skywatch.cluster.planning.folders import machine_folder, spread_folders
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.planning.ports import free_block
from skywatch.cluster.supervision import hearsay, lodgers
from skywatch.cluster.supervision.endpoint import endpoint
from skywatch.cluster.supervision.peers import Supervisors
from skywatch.cluster.supervision.supervisor import Supervisor
from skywatch.cluster.supervision.survey import NO_DATA, Survey
from skywatch.storage.log.server.files import peer_id
from skywatch.testbed.storage.waiting import background, until
from tests.cluster.settling import settled
from tests.cluster.test_machines import Fleet
from tests.support.cluster import skywatch, wait_until, write_inputs


class Growth:
    """The folders of one server, and of the two machines that it then grew by."""

    def __init__(self, folder):
        self.folder, self.port = folder, free_block()
        (self.old,) = spread_folders(folder, plan([self.machine(1)], 10), None)
        self.authority = Authority.read(self.old.tls, folder / "ca-key.pem")
        layout = self.old.layout
        for machine in map(self.machine, (2, 3)):
            layout = self.certified(changes.with_machine(layout, machine), machine)
        self.planned, self.grown = layout, settled(layout)

    def machine(self, number):
        return Machine(f"m{number}", f"127.0.0.{number}", self.port)

    def certified(self, layout, machine, folder=None):
        key = self.authority.enrol(machine, tls_in(self.folder / (folder or machine.name)))
        return changes.with_keys(layout, {machine.name: [key]})

    def config(self, name, layout):
        return machine_folder(self.folder / name, layout, layout.machine(name), self.old.password)

    def note_voters(self, *names):
        group = self.old.folder / "data/storage-0/jetstream/system/_js_/_meta_"
        group.mkdir(parents=True, exist_ok=True)
        ids = "".join(map(peer_id, names)).encode()
        (group / "peers.idx").write_bytes(struct.pack("<II", len(names), len(names)) + ids)


@pytest.fixture
def growth(tmp_path):
    return Growth(tmp_path)


@contextlib.asynccontextmanager
async def answering(config):
    async with Supervisors.open(config) as peers:
        survey = Survey(Supervisor(config, restart=True), peers, None, None)
        async with endpoint(survey):
            yield survey


def test_a_machine_is_no_server_until_it_has_answered(growth):
    waiting = settled(growth.planned, dead=["m2", "m3"])
    assert waiting.servers == growth.old.layout.servers
    assert len(access_of(growth.config("m1", waiting)).route_keys) == 3
    assert "m2" in settled(growth.planned, dead=["m3"]).servers


def test_a_layout_that_ran_on_alone_follows_no_real_one_whatever_its_version(growth):
    alone = replace(growth.old.layout, version=1000)
    assert growth.grown.follows(alone) and not alone.follows(growth.grown)
    assert not alone.follows(growth.planned)


@pytest.mark.parametrize("has_outlived_them", [True, False])
async def test_a_folder_learns_of_machines_that_it_refuses(growth, monkeypatch, has_outlived_them):
    """Its data is kept if only the rest of the folder is old."""
    monkeypatch.setattr(hearsay, "LISTEN_S", 0)
    growth.note_voters("m1", *(("m1-copy2", "m1-copy3") if has_outlived_them else ("m2", "m3")))
    async with answering(growth.old) as old, answering(growth.config("m2", growth.grown)) as new:
        assert await new.peers.ask_machine(growth.machine(1), "/clocks", dict) is None
        async with background(hearsay.exchange_layouts(new)):
            await until(lambda: old.heard)
        with (
            pytest.raises(hearsay.SecondCluster) if has_outlived_them else contextlib.nullcontext()
        ):
            await hearsay.ask_for_layout(old)
        assert (old.supervisor.config.layout == growth.grown) != has_outlived_them


@pytest.mark.parametrize("has_moved", [True, False])
async def test_a_running_one_gives_way_only_once_its_replicas_have_moved(growth, has_moved):
    """If machines were only added, it has the only data that there is."""
    async with answering(growth.old) as old:
        old.registry = SimpleNamespace(layout=growth.old.layout, refresh=lambda: asyncio.sleep(0))
        old.hear(growth.grown if has_moved else growth.planned)
        with pytest.raises(hearsay.SecondCluster if has_moved else TimeoutError):
            await asyncio.wait_for(hearsay.exchange_layouts(old), 30 if has_moved else 1)


@pytest.mark.parametrize("is_retired", [True, False])
def test_a_lodgers_data_is_deleted_once_it_is_retired_and_not_if_its_folder_moves(
    growth, is_retired
):
    (data := growth.old.folder / "data/lodgers/m1-copy2").mkdir(parents=True)
    file = growth.old.folder / "lodgers/m1-copy2/cluster.json"
    file.rename(file.with_suffix(".retired" if is_retired else ".elsewhere"))
    lodgers._keep(growth.old, "m1-copy2", threading.Event())
    assert data.exists() != is_retired


def test_old_data_is_set_aside_but_not_what_belongs_to_the_file_system(growth):
    growth.note_voters("m1")
    (data := growth.old.folder / "data").joinpath("lost+found").mkdir()
    hearsay.set_data_aside(growth.old)
    assert {each.name for each in data.iterdir()} == {"lost+found", "set-aside"}


async def test_a_machine_that_was_removed_is_told_so_and_is_not_believed(growth):
    four = growth.certified(changes.with_machine(growth.grown, m4 := growth.machine(4)), m4)
    three = settled(changes.relieved(four, "m4"))
    async with (
        answering(growth.config("m1", three)) as member,
        answering(growth.config("m4", four)) as removed,
    ):
        forged = replace(three, version=1000)
        assert await removed.peers.ask_machine(growth.machine(1), "/layout", Layout, forged)
        assert not member.heard
        await removed.peers.ask_machine(growth.machine(1), "/clocks", dict)
        with pytest.raises(SkywatchError, match="removed or replaced"):
            await asyncio.wait_for(hearsay.exchange_layouts(removed), 30)


async def test_the_authoritys_key_alone_changes_no_layout(growth):
    """Its holder certifies a machine with a new name, which says that this one is gone."""
    forged = growth.certified(changes.with_machine(growth.grown, m4 := growth.machine(4)), m4)
    forged = settled(changes.relieved(forged, "m1"))
    added = growth.config("m4", forged)
    async with answering(growth.config("m1", growth.grown)) as member:
        for caller in replace(added, password="a guess"), added:
            async with Supervisors.open(caller) as peers:
                assert await peers.ask_machine(growth.machine(1), "/layout", Layout, forged)
            assert bool(member.heard) == (caller is added)


async def test_a_machine_that_was_replaced_while_it_ran_ends_even_at_the_same_address(growth):
    replaced = growth.certified(growth.grown, growth.machine(2), "heir")
    async with (
        answering(growth.config("m1", replaced)),
        answering(growth.config("m2", growth.grown)) as old,
    ):
        await old.peers.ask_machine(growth.machine(1), "/clocks", dict)
        with pytest.raises(SkywatchError, match="removed or replaced"):
            await asyncio.wait_for(hearsay.exchange_layouts(old), 30)


@pytest.mark.cluster
def test_one_server_is_begun_once_and_its_old_folder_gives_way_to_the_grown_cluster(tmp_path):
    receivers, operators = write_inputs(tmp_path)
    with contextlib.ExitStack() as stack:
        fleet = Fleet(tmp_path / "fleet", stack)
        inputs = "--receivers", receivers, "--operators", operators
        skywatch("init", fleet.address("m1", 1), "--out", fleet.folder, *inputs)
        fleet.serve("m1")
        (first := fleet.running["m1"]).wait_ready()
        first.stop()
        shutil.copytree(first.folder, tmp_path / "copy", symlinks=True)

        (first.folder / "data").rename(tmp_path / "unmounted")
        first.launch()
        wait_until(lambda: "waiting for a disk with this cluster's data" in first.log_text(), 120)
        assert f"m1: {NO_DATA}" in first.status()["problems"]
        first.stop()
        shutil.rmtree(first.folder / "data")
        (tmp_path / "unmounted").rename(first.folder / "data")
        first.launch()
        first.wait_ready()

        for name in ("m2", "m3"):
            first.run("machines", "add", fleet.address(name, name[1]), "--out", fleet.folder / name)
            fleet.serve(name)
        first.wait_ready()
        first.run("receivers", "revoke", "r0")
        others = [fleet.running[name].process for name in ("m2", "m3")]
        first.stop()
        shutil.rmtree(first.folder)
        (tmp_path / "copy").rename(first.folder)
        for supervisor in others:  # so that nobody calls it
            supervisor.send_signal(signal.SIGSTOP)
        first.launch()
        wait_until(lambda: first.run("receivers", "list", check=False).returncode == 0, 120)
        for supervisor in others:
            supervisor.send_signal(signal.SIGCONT)
        wait_until(lambda: "m2" in load_config(first.folder).layout.servers, 120)
        assert {node["machine"] for node in first.wait_ready()["nodes"]} == {"m1", "m2", "m3"}
        assert not current_registry(load_config(first.folder)).receivers[0].uuid_digest
        assert [*first.folder.glob("data/set-aside/*/storage-0")]


def test_a_block_that_is_picked_and_not_yet_bound_is_not_picked_again(monkeypatch):
    monkeypatch.setattr("random.shuffle", lambda _: None)
    assert free_block() != free_block()

"""A machine that learns of a new layout, on a virtual clock."""

import asyncio
import errno
import shutil
from types import SimpleNamespace

import pytest

from skywatch.cluster import config as configs
from skywatch.cluster.config import Config, Machine, Role, load_config
from skywatch.cluster.health import Clocks
from skywatch.cluster.planning.changes import with_loss, with_shards, without_machine
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.registry import Registry
from skywatch.cluster.supervision import host
from skywatch.cluster.supervision.disk import DiskWatch
from skywatch.cluster.supervision.hearsay import ask_for_layout
from skywatch.cluster.supervision.peers import MACHINE_TIMEOUT_S
from skywatch.cluster.supervision.supervisor import Supervisor
from skywatch.cluster.supervision.survey import Survey
from tests.live.ingest.rig import until
from tests.storage.log.fake import now, simulate


def test_a_full_disk_holds_up_no_new_layout_and_gets_it_once_there_is_room(tmp_path, monkeypatch):
    old = plan([Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in range(3)], 100)
    new, write = with_shards(old, 2), configs.write_private

    def write_once_there_is_room(path, content):
        if now() < 30:
            raise OSError(errno.ENOSPC, "No space left on device")
        write(path, content)

    async def ask_machine(*_):
        return new

    async def scenario(_world):
        config = Config(folder=tmp_path, layout=old, machine="m0", password="p")
        supervisor = Supervisor(config, restart=True)
        peers = SimpleNamespace(ask_machine=ask_machine)
        survey = Survey(supervisor, peers, None, SimpleNamespace(sample=lambda _: None))
        await ask_for_layout(survey)
        assert supervisor.config.layout == new and now() < 30
        watching = asyncio.create_task(host._watch(survey))
        await asyncio.sleep(45)
        watching.cancel()
        return supervisor.config.layout

    monkeypatch.setattr(configs, "write_private", write_once_there_is_room)
    assert simulate(scenario, 0) == load_config(tmp_path).layout == new


async def test_a_disk_that_will_not_delete_moved_replicas_only_keeps_its_machine_out(
    tmp_path, monkeypatch
):
    def fail(_path):
        raise OSError(errno.EIO, "Input/output error")

    whole = plan([Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in range(4)], 100)
    layout = without_machine(with_loss(whole, "m0", ["m0"]), "m0")
    (replicas := tmp_path / "data" / whole.with_role(Role.STORAGE)[0].name / "jetstream").mkdir(
        parents=True
    )
    config = Config(folder=tmp_path, layout=layout, machine="m0", password="p")
    clock = SimpleNamespace(read=lambda: Clocks(0, None), problem=None)
    survey = Survey(Supervisor(config, restart=True), None, clock, DiskWatch(tmp_path))
    monkeypatch.setattr(host, "WATCH_EVERY_S", 0.01)
    with monkeypatch.context() as failed:
        failed.setattr(shutil, "rmtree", fail)
        failed.setattr(shutil, "disk_usage", fail)
        await survey.supervisor.shed()
        watching = asyncio.create_task(host._watch(survey))
        await asyncio.sleep(0.1)
        assert not (await survey.machine()).is_fit and not watching.done()
    await until(lambda: not survey.supervisor.has_moved_replicas)
    assert (await survey.machine()).is_fit and not replicas.exists()
    watching.cancel()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_machine_that_was_unfit_rests_unless_it_is_restarted(is_restarted, tmp_path, monkeypatch):
    whole = plan([Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in range(4)], 100)
    lost = without_machine(with_loss(whole, "m0", ["m0"], "its network is slow"), "m0")

    async def scenario(_world):
        config = Config(
            folder=tmp_path, layout=lost if is_restarted else whole, machine="m0", password="p"
        )
        clock = SimpleNamespace(read=lambda: Clocks(0, None), problem=None)
        survey = Survey(Supervisor(config, restart=True), None, clock, DiskWatch(tmp_path))
        survey.registry = Registry()
        assert not survey._own_problems()
        survey.supervisor.adopt(lost)
        while (await survey.machine()).problems:
            await asyncio.sleep(60)
        return now()

    monkeypatch.setattr("skywatch.cluster.supervision.survey.uptime", now)
    assert simulate(scenario, 0) == pytest.approx(0 if is_restarted else 3600, abs=61)


@pytest.mark.parametrize(("silent", "waits"), [("m3 m4", False), ("m3 m4 m5", True)])
def test_a_start_waits_for_silent_machines_only_if_they_could_hide_a_layout(
    tmp_path, silent, waits
):
    layout = plan([Machine(f"m{n}", f"10.0.0.{n}", 7400, f"dc{n % 3}") for n in range(6)], 100)
    newer = with_shards(layout, 2)

    async def ask_machine(machine, *_):
        if machine.name in silent:
            return await asyncio.sleep(MACHINE_TIMEOUT_S)
        return await (
            asyncio.sleep(0.3, newer) if machine.name == "m2" else asyncio.sleep(0, layout)
        )

    async def scenario(_world):
        config = Config(folder=tmp_path, layout=layout, machine="m0", password="p")
        supervisor = Supervisor(config, restart=True)
        await ask_for_layout(
            Survey(supervisor, SimpleNamespace(ask_machine=ask_machine), None, None)
        )
        assert supervisor.config.layout == newer
        return now()

    assert (simulate(scenario, 0) >= MACHINE_TIMEOUT_S) == waits

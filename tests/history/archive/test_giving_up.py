"""A segment that nobody has whole holds nothing up, once it is given up."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from skywatch.base.errors import InputError, SkywatchError
from skywatch.cluster.registry import Change, Settings
from skywatch.history.archive import export
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.giving_up import give_up
from skywatch.history.archive.selection import Period
from skywatch.history.backups.making import copy_cluster
from skywatch.history.backups.places import Backup
from skywatch.history.backups.taking import take
from skywatch.offline.past_input import logged_ticks
from tests.history.archive.stores import DURABLE
from tests.history.archive.test_backing_up import back_up
from tests.history.archive.test_object_store import alarms, configure


async def give_up_second(rig):
    config = replace(rig.config, machine="a")
    return await give_up(config, rig.store, rig.registry, rig.segments()[1].name)


def spoil_verdicts(folder):
    min(folder.glob("verdicts-*")).write_bytes(b"rot")


async def count_verdicts(rig):
    extent = await export.extent_of(rig.store, rig.layout)
    return sum([len(table) async for table in export.verdicts(rig.history(), extent)])


@pytest.mark.parametrize("harm", [spoil_verdicts, shutil.rmtree])
def test_status_backups_and_the_retention_carry_on(run, tmp_path, harm):
    async def story(rig):
        await asyncio.sleep(300)
        for machine, archiver in rig.archivers.items():
            archiver.kill()
            harm(rig.folder(machine) / "segments" / rig.segments()[1].name)
            archiver.revive()
        await asyncio.sleep(30)
        backup = Backup(tmp_path / "backup")
        with pytest.raises(SkywatchError, match="give-up"):
            await copy_cluster(rig.config, rig.store, backup, rig.registry)
        assert len(rig.problems()) == 3

        left = await give_up_second(rig)
        await asyncio.sleep(30)
        assert not rig.problems() and bool(left.parts) == (harm is spoil_verdicts)
        assert 0 < await count_verdicts(rig) < len(rig.written_verdicts("shard-0-0"))
        log = await rig.history().log("shard-0-0")
        tick = rig.segments()[1].ends["shard-0-0"] + 1
        assert await log.first_issued((await log.progress_at(tick)).issued) == tick
        extent = await export.extent_of(rig.store, rig.layout)
        with pytest.raises(InputError, match="given up"):  # or its incidents would seem gone
            await anext(logged_ticks(rig.history(), extent, [Period(0, 1e10)], 1))
        await copy_cluster(rig.config, rig.store, backup, rig.registry)
        take(backup, tmp_path / "restored")
        rig.registry.apply(Change(settings=Settings(retention_days=1)))
        rig.let_days_pass(3)
        await asyncio.sleep(200)
        assert all(rig.thinned("b")[:6])
        thinned = Folder(rig.folder("b")).manifest(rig.segments()[1].name)
        assert thinned.has_expired and (thinned.files != left.files or not left.files)

    run(story)


def test_lost_tracks_take_no_verdicts_with_them(run):
    async def story(rig):
        rig.tracked = 3
        await asyncio.sleep(150)
        rig.pipeline.kill()
        whole = await count_verdicts(rig)
        for machine in rig.archivers:
            min(
                (rig.folder(machine) / "segments" / rig.segments()[1].name).glob("tracks-*")
            ).unlink()
        await give_up_second(rig)
        assert await count_verdicts(rig) == whole

    run(story)


def test_a_copy_from_an_encrypted_backup_does_not_pass_for_the_segment(run, tmp_path):
    async def story(rig):
        await asyncio.sleep(150)
        rig.pipeline.kill()
        whole, name = await count_verdicts(rig), rig.segments()[1].name
        await back_up(rig, tmp_path / "backup", encrypt=True)
        shutil.rmtree(own := rig.folder("a") / "segments" / name)
        shutil.copytree(tmp_path / "backup/archive/segments" / name, own)
        assert await count_verdicts(rig) == whole

    run(story)


def test_a_durable_stores_alarm_ends(run, store):
    async def story(rig):
        configure(rig, object_store=DURABLE)
        await asyncio.sleep(150)
        rig.pipeline.kill()
        store.rot(store.paths("00000002")[-1])
        await asyncio.sleep(300)
        assert alarms(rig) and (await give_up_second(rig)).parts
        await asyncio.sleep(60)
        assert not alarms(rig)

    run(story)


def test_nothing_is_given_up_that_a_machine_has_or_may_have(run):
    async def story(rig):
        await asyncio.sleep(150)
        for machine in "ab":
            spoil_verdicts(rig.folder(machine) / "segments" / rig.segments()[1].name)
        with pytest.raises(SkywatchError, match="is not lost"):
            await give_up_second(rig)
        rig.archivers["c"].kill()
        with pytest.raises(SkywatchError, match="c does not answer"):
            await give_up_second(rig)
        for name in "x", "2027-01-05/2", "2027-01-05/99999999":
            with pytest.raises(SkywatchError, match="there is no segment"):
                await give_up(rig.config, rig.store, rig.registry, name)

    run(story)

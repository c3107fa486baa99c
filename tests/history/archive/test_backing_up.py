"""What a backup holds, refuses and hands to a restored cluster."""

import asyncio
import shutil
from contextvars import ContextVar
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.base.packing import pack
from skywatch.cluster.backups.folder import ARCHIVE_FOLDER, LOGS_FILE, SavedLogs
from skywatch.cluster.registry import FORMAT, Change, Settings
from skywatch.formats.receptions import decode_batch
from skywatch.history.archive.export import extent_of
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.opening import Archive
from skywatch.history.archive.sources import Sources, Unavailable
from skywatch.history.backups import making
from skywatch.history.backups.making import copy_cluster
from skywatch.history.backups.places import Backup
from skywatch.history.backups.taking import take
from skywatch.history.replay import choosing
from skywatch.storage.log.log import Readable
from tests.history.archive.rig import batch_meaning, by_aircraft
from tests.live.ingest.made_up import AIRCRAFT


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


async def back_up(rig, folder, **how):
    registry = await rig.store.ledger("registry")
    if not await registry.last():
        await registry.append(pack(FORMAT, Change(dict(enumerate(rig.registry.receivers)))))
    await copy_cluster(rig.config, rig.store, Backup(folder, **how))


def segments_in(folder):
    return sorted(path.name for path in folder.glob(f"{ARCHIVE_FOLDER}/segments/*/*"))


def flip_a_bit(folder):
    flip_a_bit_of(min(folder.glob(f"{ARCHIVE_FOLDER}/segments/*/*/receptions-*")))


def flip_a_bit_of(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


async def thin(rig):
    await asyncio.sleep(200)
    rig.registry.apply(Change(settings=Settings(retention_days=1)))
    rig.let_days_pass(3)
    await asyncio.sleep(100)


def test_segments_that_an_interrupted_run_left_are_not_restored(run, backup, tmp_path):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)
        listed, committed = segments_in(backup), (backup / LOGS_FILE).read_bytes()
        await asyncio.sleep(100)
        await back_up(rig, backup)
        (backup / LOGS_FILE).write_bytes(committed)  # as its rollback leaves it
        take(Backup(backup), tmp_path / "new")
        assert set() < set(segments_in(tmp_path / "new")) <= set(listed) < set(segments_in(backup))

    run(story)


@pytest.mark.parametrize(
    "harm", [flip_a_bit, lambda folder: shutil.rmtree(min(folder.glob("archive/segments/*/*")))]
)
def test_a_harmed_archive_is_refused_until_a_backup_has_mended_it(run, backup, tmp_path, harm):
    async def story(rig):
        await asyncio.sleep(200)
        await back_up(rig, backup)
        harm(backup)
        with pytest.raises(FormatError, match="missing or damaged"):
            take(Backup(backup), tmp_path / "new")
        assert not (tmp_path / "new").exists()
        await back_up(rig, backup)
        take(Backup(backup), tmp_path / "new")

    run(story)


def test_a_damaged_entry_is_copied_again(run, backup):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)
        with SavedLogs.writing(backup, "test") as saved:
            saved._database.execute("UPDATE entries SET crc = crc + 1 WHERE log = 'alerts'")
        await back_up(rig, backup)
        with SavedLogs.reading(backup) as saved:
            assert saved.get("alerts", 1) == rig.world.entries("alerts")[0]

    run(story)


@pytest.mark.parametrize(
    ("log", "place"), [("registry", 0), ("alerts", -1), ("archive", -1), ("alerts", None)]
)
def test_the_backup_of_an_abandoned_history_is_not_added_to(run, backup, log, place):
    """With no place, the backup goes further than the cluster."""

    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)
        await (await rig.store.ledger("registry")).append(pack(FORMAT, Change()))
        await back_up(rig, backup)
        with SavedLogs.writing(backup, "test") as saved:
            span = saved.span(log)
            number = span.stop + 1000 if place is None else span[place]
            saved.add(log, number, saved.get(log, span[place or 0]) + b" ")
        await asyncio.sleep(100)
        before = segments_in(backup), (backup / LOGS_FILE).read_bytes()
        with pytest.raises(SkywatchError, match="another history"):
            await back_up(rig, backup)
        assert (segments_in(backup), (backup / LOGS_FILE).read_bytes()) == before

    run(story)


def test_a_long_registry_is_compared_in_one_read(run, backup, monkeypatch):
    """Or the logs would be trimmed meanwhile, in every round."""

    async def story(rig):
        await back_up(rig, backup)
        registry = await rig.store.ledger("registry")
        for _ in range(50):
            await registry.append(pack(FORMAT, Change()))
        await back_up(rig, backup)
        monkeypatch.setattr(registry, "read", mock.Mock(wraps=registry.read))
        await back_up(rig, backup)
        registry.read.assert_called_once_with(1, 51)

    run(story)


def test_a_damaged_segment_is_not_replaced_by_a_thinned_one(run, backup):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)
        await thin(rig)
        flip_a_bit(backup)
        with pytest.raises(SkywatchError, match="back up to a new folder"):
            await back_up(rig, backup)

    run(story)


@pytest.mark.parametrize("encrypt", [False, True])
@pytest.mark.parametrize("harm", [flip_a_bit_of, Path.unlink])
@pytest.mark.parametrize("begun_early", [False, True])
def test_a_thinned_segment_is_mended_and_keeps_what_was_put_back(
    run, backup, tmp_path, begun_early, harm, encrypt
):
    def sizes():
        return {each: each.stat().st_size for each in backup.glob("archive/segments/*/*/*")}

    async def story(rig):
        rig.suspect = AIRCRAFT[0]
        await asyncio.sleep(115)
        if begun_early:
            await back_up(rig, backup, encrypt=encrypt)
        listed = segments_in(backup)
        await thin(rig)
        await back_up(rig, backup, encrypt=encrypt)
        folder = min(
            each
            for each in backup.glob("archive/segments/*/*")
            if each.name not in listed and any(each.glob("receptions-*"))
        )
        assert rig.thinned("a")[int(folder.name) - 1]
        before = sizes()
        harm(min(folder.glob("receptions-*")))
        await back_up(rig, backup)
        assert sizes().items() >= before.items()
        take(Backup(backup), tmp_path / "new")

    run(story)


@pytest.mark.parametrize("command", ["backup", "export"])
def test_many_distant_logs_take_no_longer_than_a_few(run, backup, monkeypatch, command):
    last = Readable.last

    async def slowly(log):
        await asyncio.sleep(6 * log.name.startswith("shard"))
        return await last(log)

    async def story(rig):
        await asyncio.sleep(20)
        monkeypatch.setattr(Readable, "last", slowly)
        if command == "export":
            assert len((await extent_of(rig.store, rig.layout)).shards) == 6
        else:
            await back_up(rig, backup)
            with SavedLogs.reading(backup) as saved:
                assert saved.span("shard-0-5")

    run(story, shards=6)


@pytest.mark.xfail(reason="far-centres-stop-backups", strict=True, raises=SkywatchError)
def test_a_backup_ends_though_a_trim_comes_in_every_round(run, backup, monkeypatch):
    last, is_backing_up = Readable.last, ContextVar("is_backing_up", default=False)

    async def overtaken(log):
        if log.name == "receptions-1" and is_backing_up.get():
            first = await log.first()
            while await log.first() == first:
                await asyncio.sleep(1)
        return await last(log)

    async def story(rig):
        await asyncio.sleep(100)
        monkeypatch.setattr(Readable, "last", overtaken)
        monkeypatch.setattr(making, "ROUNDS", 4)
        is_backing_up.set(True)
        await back_up(rig, backup)

    run(story)


@pytest.mark.parametrize("silent_s", [25, 1000])
def test_a_command_waits_a_minute_for_archivers_that_are_silent(run, silent_s):
    async def story(rig):
        await asyncio.sleep(100)
        config, loop = replace(rig.config, machine="elsewhere"), asyncio.get_running_loop()
        sources = Sources.of_cluster(config, rig.store, rig.registry, insists=True)
        for archiver in rig.archivers.values():
            archiver.kill()
            loop.call_later(silent_s, archiver.revive)
        began = loop.time()
        if silent_s < 60:
            assert await sources.manifest(rig.segments()[0])
            return
        for within_s in (100, 110):  # so those that are gone are waited for only once
            with pytest.raises(Unavailable):
                await sources.manifest(rig.segments()[0])
            assert 60 <= loop.time() - began < within_s

    run(story)


@pytest.mark.parametrize("suspect", [0, AIRCRAFT[0]])
@pytest.mark.parametrize("shards", [1, 2])
def test_a_refresh_keeps_what_the_retention_has_since_deleted(run, backup, suspect, shards):
    async def story(rig):
        rig.suspect = suspect
        await asyncio.sleep(115)
        await back_up(rig, backup)
        with SavedLogs.reading(backup) as saved:
            ends = {log: span.stop - 1 for log, span in saved.spans().items()}
        await thin(rig)
        rig.skipped_s += 7200  # so that the verdicts leave their log too
        await asyncio.sleep(100)
        await back_up(rig, backup)
        await back_up(rig, backup)

        history, heard = rig.history(), ends["receptions-1"]
        folders = [Folder(backup / ARCHIVE_FOLDER)]
        history.archive = Archive(rig.store, Sources(rig.store.bus, folders, list))
        assert await rig.first("receptions-1") > heard and await rig.first("shard-0-0") > heard
        batches = (await history.log("receptions-1")).batches(1, heard)
        made = map(decode_batch, rig.world.entries("receptions-1")[:heard])
        assert [batch_meaning(each) async for each in batches] == [*map(batch_meaning, made)]
        verdicts = (await history.log("shard-0-0")).verdicts(1, ends["shard-0-0"])
        made = rig.written_verdicts("shard-0-0", ends["shard-0-0"])
        assert by_aircraft([each async for each in verdicts]) == by_aircraft([made])
        models = (await history.log("calibration")).read(1, ends["calibration"])
        made = rig.world.entries("calibration")[: ends["calibration"]]
        assert [entry.data async for entry in models] == made

    run(story, shards=shards)


def test_a_sample_leaves_out_thinned_segments_between_whole_ones(run, backup, monkeypatch):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)
        await thin(rig)
        await back_up(rig, backup)
        history, folders = rig.history(), [Folder(backup / ARCHIVE_FOLDER)]
        history.archive = Archive(rig.store, Sources(rig.store.bus, folders, list))
        ticks = {each.tick for each in await choosing.sample(history, [1], 5000, {"2"})}
        segments = rig.segments()
        thinned = [
            n for n, each in enumerate(segments[:-1]) if folders[0].manifest(each.name).thinned
        ]
        gone = range(*(segments[n].ends["shard-0-0"] + 1 for n in (thinned[0] - 1, thinned[-1])))
        assert thinned[0] > 0 and min(ticks) < gone.start and max(ticks) > gone.stop
        assert ticks.isdisjoint(gone)

    monkeypatch.setattr(choosing, "STRETCH_TICKS", 5)
    run(story)


def test_a_read_only_backup_gives_a_copy_that_its_owner_can_change(run, backup, tmp_path):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)
        for path in (backup, *backup.rglob("*")):
            path.chmod(0o500 if path.is_dir() else 0o400)
        take(Backup(backup), tmp_path / "new")
        assert all(path.stat().st_mode & 0o200 for path in (tmp_path / "new").rglob("*"))

    run(story)


def plant_a_namesake(rig, folder, number):
    """Sound files of other entries, under the name that this segment has or will have."""
    first = rig.folder("a") / "segments" / rig.segments()[1].name
    target = folder / "segments" / first.parent.name / f"{number:08d}"
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(first, target)


def test_a_namesake_that_an_interrupted_run_left_is_replaced(run, backup, tmp_path):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)
        plant_a_namesake(rig, backup / ARCHIVE_FOLDER, number := len(rig.segments()) + 1)
        await asyncio.sleep(150)
        await back_up(rig, backup)
        name = rig.segments()[number - 1].name
        kept = Folder(backup / ARCHIVE_FOLDER).manifest(name)
        assert kept == Folder(rig.folder("a")).manifest(name)
        plant_a_namesake(rig, backup / ARCHIVE_FOLDER, number)
        with pytest.raises(FormatError, match="missing or damaged"):
            take(Backup(backup), tmp_path / "new")

    run(story)


@pytest.mark.parametrize("machines", ["a", "abc"])
def test_no_archiver_takes_a_namesake_for_a_new_segment(run, machines):
    async def story(rig):
        await asyncio.sleep(100)
        for machine in machines:
            plant_a_namesake(rig, rig.folder(machine), len(rig.segments()) + 1)
        await asyncio.sleep(200)
        await rig.assert_nothing_is_lost(rig.history())
        assert not rig.problems()

    run(story)

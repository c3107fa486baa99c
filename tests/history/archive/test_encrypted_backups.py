"""A backup that is encrypted whole shows nothing without its key, and loses nothing with it."""

import asyncio
import shutil
from unittest.mock import Mock, patch

import pytest

from skywatch.base.errors import FormatError, InputError
from skywatch.cli import backup as backup_cli
from skywatch.cluster.backups.folder import LOGS_FILE, SavedLogs
from skywatch.history.backups import making
from skywatch.history.backups.making import copy_cluster
from skywatch.history.backups.places import Backup, opened, updating
from skywatch.history.backups.taking import take
from tests.history.archive.stores import PLACE, Died
from tests.history.archive.test_backing_up import back_up, flip_a_bit
from tests.history.archive.test_sealing import add_webhook


def files_in(folder):
    return {p.relative_to(folder): p.read_bytes() for p in folder.rglob("*") if p.is_file()}


def contents_of(folder):
    with SavedLogs.reading(folder) as saved:
        entries = {(log, n): saved.get(log, n) for log, span in saved.spans().items() for n in span}
    return entries | files_in(folder / "archive")


def test_it_restores_as_a_plain_one_does_and_holds_none_of_that_in_clear(run, tmp_path):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, tmp_path / "backup", encrypt=True)
        await add_webhook(rig)
        await asyncio.sleep(100)
        await back_up(rig, tmp_path / "plain")
        await back_up(rig, tmp_path / "backup")

    run(story)
    for name in "backup", "plain":
        take(Backup(tmp_path / name), tmp_path / f"from-{name}")
    restored = contents_of(tmp_path / "from-backup")
    assert restored.items() >= contents_of(tmp_path / "from-plain").items()
    assert any("receptions-" in path.name for path in files_in(tmp_path / "from-backup"))
    stored = b"".join(files_in(tmp_path / "backup").values())
    samples = [data[len(data) // 2 :][:150] for data in restored.values() if len(data) > 16]
    assert not [sample for sample in samples if sample in stored]


@pytest.mark.parametrize("in_store", [False, True])
def test_a_first_run_that_fails_leaves_the_place_encrypted(run, store, tmp_path, in_store):
    place = PLACE if in_store else tmp_path / "backup"

    async def update(rig, **how):
        with updating(place, tmp_path) as backup:
            await copy_cluster(
                rig.config, rig.store, backup._replace(named_key=tmp_path / "key", **how)
            )

    async def story(rig):
        await add_webhook(rig)
        with patch.object(making, "_copy_logs", side_effect=Died), pytest.raises(Died):
            await update(rig, encrypt=True)
        await update(rig)

    run(story)
    with opened(place, tmp_path) as backup, pytest.raises(InputError, match="is encrypted"):
        take(backup._replace(named_key=tmp_path / "lost"), tmp_path / "new")


def test_no_other_key_reads_it_or_writes_over_it(run, tmp_path):
    backup = tmp_path / "backup"

    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup, encrypt=True)
        await back_up(rig, tmp_path / "other", encrypt=True)
        before = files_in(backup)
        for key, words in ("other.key", "not the key"), ("lost.key", "give --key"):
            with pytest.raises(InputError, match=words):
                await back_up(rig, backup, named_key=tmp_path / key)
            with pytest.raises(InputError, match=words):
                take(Backup(backup, named_key=tmp_path / key), tmp_path / "new")
        assert files_in(backup) == before
        before = files_in(backup / "archive")
        (backup / LOGS_FILE).unlink()
        for encrypt in False, True:
            with pytest.raises(InputError, match="is encrypted"):
                await back_up(rig, backup, named_key=tmp_path / "other.key", encrypt=encrypt)
        await back_up(rig, backup, encrypt=True)
        assert files_in(backup / "archive").items() >= before.items()

    run(story)


def test_damage_is_refused_and_then_mended(run, tmp_path):
    backup = tmp_path / "backup"

    async def story(rig):
        await asyncio.sleep(200)
        await back_up(rig, backup, encrypt=True)
        flip_a_bit(backup)
        with pytest.raises(FormatError, match="damaged"):
            take(Backup(backup), tmp_path / "new")
        assert SavedLogs.salvage(backup, tmp_path / "salvaged")
        shutil.move(tmp_path / "salvaged" / LOGS_FILE, backup / LOGS_FILE)
        await back_up(rig, backup)

    run(story)
    take(Backup(backup), tmp_path / "new")
    assert contents_of(tmp_path / "new")["registry", 1] not in (backup / LOGS_FILE).read_bytes()


def test_a_plain_backup_is_not_passed_off_as_encrypted(run, tmp_path):
    async def story(rig):
        await back_up(rig, tmp_path / "backup")
        with pytest.raises(InputError, match="new place"):
            await back_up(rig, tmp_path / "backup", encrypt=True)

    run(story)


@pytest.mark.parametrize(
    ("first", "encrypted"), [((), True), (("--encrypt",), True), (("--no-encrypt",), False)]
)
def test_a_new_backup_in_a_store_is_encrypted_and_an_earlier_one_stays_as_it_was(
    run, store, tmp_path, monkeypatch, first, encrypted
):
    def command(*options):
        """Returns the backup as the command would make it."""
        asked = []
        with monkeypatch.context() as changed:
            changed.setattr(backup_cli, "store_at", lambda *_: PLACE)
            changed.setattr(backup_cli, "back_up", lambda _, backup: asked.append(backup))
            changed.setattr(backup_cli, "asyncio", Mock())
            changed.setattr(backup_cli, "_about_key", lambda _: None)
            values = backup_cli.command.make_context("", [*options], resilient_parsing=True).params
            backup_cli.command.callback(
                **values | {"config": Mock(folder=tmp_path), "out": "s3://b"}
            )
        return {"encrypt": asked[0].encrypt, "named_key": asked[0].named_key}

    async def story(rig):
        for how in asked:
            with updating(PLACE, tmp_path) as backup:
                await copy_cluster(rig.config, rig.store, backup._replace(**how))

    with pytest.raises(InputError, match="give --key"):
        command()
    asked = [command("--key", str(tmp_path / "key"), *first)]
    run(story)
    assert not command()["encrypt"]
    with opened(PLACE, tmp_path) as backup, SavedLogs.reading(backup.folder) as saved:
        assert saved.is_encrypted() == encrypted

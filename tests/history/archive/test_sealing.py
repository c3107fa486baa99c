"""A backup's secrets open only with its key."""

import asyncio
import contextlib
import shutil
from unittest import mock

import pytest

from skywatch.base.errors import InputError
from skywatch.base.packing import pack
from skywatch.cli import backup as backup_command
from skywatch.cluster.backups import sealing
from skywatch.cluster.backups.folder import LOGS_FILE
from skywatch.cluster.backups.restore import registry_in
from skywatch.cluster.config import load_config
from skywatch.cluster.registry import FORMAT, Change, Operator, Webhook, pack_region
from skywatch.history.backups import making
from skywatch.history.backups.places import Backup
from skywatch.history.backups.taking import take
from tests.history.archive.test_backing_up import back_up
from tests.support.cluster import skywatch, write_operators

HOOK = Webhook("https://hooks.test/private-path", "whsec_private", former_secret="whsec_private2")


async def add_webhook(rig, hook=HOOK):
    change = Change(operators=[Operator("west", pack_region({}), webhooks=(hook,))])
    await (await rig.store.ledger("registry")).append(pack(FORMAT, change))


def test_only_a_restore_needs_the_key_and_it_must_be_the_right_one(run, tmp_path):
    backup, key, later = tmp_path / "backup", tmp_path / "safe.key", Webhook("http://b", "private")

    async def story(rig):
        await back_up(rig, backup)
        assert not (tmp_path / "backup.key").exists()
        await add_webhook(rig)
        await back_up(rig, backup)
        await back_up(rig, tmp_path / "other")
        shutil.move(tmp_path / "backup.key", key)
        await add_webhook(rig, later)
        await back_up(rig, backup)

    run(story)
    assert b"private" not in (backup / LOGS_FILE).read_bytes()
    for wrong, words in (None, "give --key"), (tmp_path / "other.key", "not the key of this"):
        with pytest.raises(InputError, match=words):
            registry_in(backup, sealing.opening(wrong))
    take(Backup(backup, named_key=key), tmp_path / "new")
    assert registry_in(tmp_path / "new").operators["west"].webhooks == (later,)
    take(Backup(backup), tmp_path / "bare", rewrite=sealing.without_secrets)
    assert registry_in(tmp_path / "bare").operators["west"].webhooks == ()


def test_an_earlier_releases_backup_needs_no_key_and_is_sealed_by_the_next_run(
    run, tmp_path, monkeypatch
):
    backup = tmp_path / "backup"

    async def story(rig):
        await back_up(rig, backup)
        await add_webhook(rig)
        with monkeypatch.context() as patch:
            patch.setattr(making, "sealing", lambda *_: bytes)
            await back_up(rig, backup)
        take(Backup(backup), tmp_path / "old")
        assert b"private" in (backup / LOGS_FILE).read_bytes()
        await back_up(rig, backup)

    run(story)
    assert b"private" not in (backup / LOGS_FILE).read_bytes()
    take(Backup(backup), tmp_path / "new")
    for folder in "old", "new":
        assert registry_in(tmp_path / folder).operators["west"].webhooks == (HOOK,)


@pytest.mark.parametrize(
    ("key", "words"),
    [
        ("backup.key", "backup.key opens its secrets"),
        ("other.key", "other.key does not open its secrets"),
        ("notes.txt", "notes.txt does not open its secrets"),
        ("fresh.key", "fresh.key was not written"),
    ],
)
def test_the_command_says_that_a_key_opens_the_backup_only_if_it_does(
    run, tmp_path, monkeypatch, capsys, key, words
):
    async def story(rig):
        await back_up(rig, tmp_path / "backup")
        await add_webhook(rig)
        await back_up(rig, tmp_path / "backup")
        await back_up(rig, tmp_path / "other")

    run(story)
    (tmp_path / "notes.txt").write_text("no key")
    monkeypatch.setattr(backup_command, "back_up", mock.AsyncMock())  # it is up to date
    config, out = mock.Mock(folder=tmp_path), str(tmp_path / "backup")
    backup_command.command.callback(config, out, None, "", False, tmp_path / key, False)
    assert words in capsys.readouterr().err


def test_a_key_that_cannot_be_written_is_refused_with_the_cure(run, tmp_path, monkeypatch):
    """As beside a backup's folder that is a mount point, or all that its user owns."""
    refusal = PermissionError(13, "Permission denied")
    monkeypatch.setattr(sealing, "write_private", mock.Mock(side_effect=refusal))

    async def story(rig):
        await back_up(rig, tmp_path / "backup")
        await add_webhook(rig)
        with pytest.raises(InputError, match=r"backup\.key.*Permission denied.*--key"):
            await back_up(rig, tmp_path / "backup")

    run(story)
    assert registry_in(tmp_path / "backup").receivers


@pytest.mark.parametrize("encrypt", [False, True])
def test_the_folder_alone_gives_a_thief_the_sites_just_if_it_restores_for_its_owner(
    run, tmp_path, encrypt
):
    """The two have the same bytes, so no default serves both: journal/bugs/secrets-spread.md."""

    def sites_restored_by(holder):
        copy = shutil.copytree(tmp_path / "backup", tmp_path / holder / "backup")
        with contextlib.suppress(InputError):
            take(Backup(copy), tmp_path / holder / "new")
            return [(each.lat, each.lon) for each in registry_in(copy.with_name("new")).receivers]

    run(lambda rig: back_up(rig, tmp_path / "backup", encrypt=encrypt))
    owners, thiefs = sites_restored_by("owner"), sites_restored_by("thief")
    assert owners == thiefs and bool(owners) != encrypt


def test_only_its_owner_can_read_a_backup_in_a_folder_that_all_may_enter(run, tmp_path):
    async def story(rig):
        await asyncio.sleep(100)
        await back_up(rig, backup)

    (backup := tmp_path / "backup").mkdir(mode=0o755)
    run(story)
    modes = [each.stat().st_mode & 0o777 for each in backup.rglob("*") if each.is_file()]
    assert len(modes) > 2 and set(modes) == {0o600}


@pytest.mark.parametrize("before", ["nothing", "refused", "plain", "plain, its logs deleted"])
def test_a_new_backup_is_encrypted_by_default_and_an_earlier_one_stays_as_it_is(
    run, tmp_path, monkeypatch, before
):
    async def story(rig):
        await asyncio.sleep(100)
        if before == "refused":
            (tmp_path / "backup.key").mkdir()
            with pytest.raises((InputError, OSError)):
                await back_up(rig, tmp_path / "backup", encrypt=True)
            assert not Backup(tmp_path / "backup").is_marked_encrypted()
        elif before != "nothing":
            await back_up(rig, tmp_path / "backup")

    run(story)
    if "deleted" in before:
        (tmp_path / "backup" / LOGS_FILE).unlink()
    monkeypatch.setattr(backup_command, "back_up", backing_up := mock.AsyncMock())
    monkeypatch.setattr(backup_command, "_about_key", mock.Mock(return_value=None))
    config, out = mock.Mock(folder=tmp_path), str(tmp_path / "backup")
    backup_command.command.callback(config, out, None, "", True, None, None)
    assert backing_up.call_args.args[1].encrypt != before.startswith("plain")


@pytest.mark.xfail(reason="secrets-spread", strict=True, raises=AssertionError)
def test_no_two_machines_share_the_password_of_storage(tmp_path):
    """With it, any machine's folder can rewrite the registry."""
    skywatch("simulate", "honest", "--world-only", "--out", tmp_path / "world")
    files = [f"--receivers={tmp_path}/world/receivers.csv"]
    files += [f"--operators={write_operators(tmp_path / 'regions.geojson', ['world'])}"]
    skywatch("init", *(f"m{n}=10.0.0.{n}" for n in (1, 2, 3)), *files, "--out", tmp_path / "fleet")
    one, other = (load_config(tmp_path / "fleet" / name) for name in ("m1", "m2"))
    assert one.password != other.password

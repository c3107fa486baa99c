"""A backup's logs, through runs that overlap or are killed, and through damage."""

import contextlib
import itertools
import os
import shutil
import sqlite3
import threading

import pytest

from skywatch.base.errors import FormatError, InputError, SkywatchError
from skywatch.base.packing import pack
from skywatch.cluster.backups import sealing
from skywatch.cluster.backups.folder import LOGS_FILE, SavedLogs
from skywatch.cluster.logs import REGISTRY
from skywatch.cluster.registry import FORMAT, Change, Settings
from skywatch.history.archive.s3 import StoreError
from skywatch.history.backups import places
from skywatch.history.backups.places import opened, updating
from tests.history.archive.stores import DIRECT, PLACE, Died

SECRET = pack(FORMAT, Change(settings=Settings(object_store=PLACE)))


def entry(number):
    return b"entry %d " % number * 40


def back_up(place, scratch, last=lambda: 60):
    with updating(place, scratch) as backup:
        with SavedLogs.writing(backup.folder, "cluster") as saved:
            saved.add_log("alerts", False)
            for number in range(saved.first_unsound("alerts", 1), last() + 1):
                saved.add("alerts", number, entry(number))
        backup.save()


def restored(place, scratch):
    with opened(place, scratch) as backup, SavedLogs.reading(backup.folder) as saved:
        saved.check()
        assert all(saved.get("alerts", n) == entry(n) for n in saved.span("alerts"))
        return len(saved.span("alerts"))


@pytest.mark.parametrize("dies_after", [1, 2, 3, 99])
def test_a_run_that_stalls_at_any_request_never_undoes_a_later_one(store, tmp_path, dies_after):
    for rival_at in range(24):
        store.empty()
        back_up(PLACE, tmp_path, lambda: 1)
        requests, lasts = itertools.count(), [2]

        def before(_, requests=requests, lasts=lasts, rival_at=rival_at):
            if (step := next(requests)) == rival_at:
                lasts.append(3)
                back_up(DIRECT, tmp_path, lambda: 3)
            if step > rival_at + dies_after:
                raise Died

        store.before = before
        with contextlib.suppress(Died, SkywatchError):
            back_up(PLACE, tmp_path, lambda lasts=lasts: lasts[-1])
        assert restored(DIRECT, tmp_path) == lasts[-1]
    assert lasts == [2]  # so the steps cover a whole run


def test_the_run_that_ends_second_is_told(store, tmp_path):
    with pytest.raises(SkywatchError, match="finished meanwhile"):
        back_up(PLACE, tmp_path, lambda: back_up(PLACE, tmp_path) or 1)


def test_a_restore_outlasts_a_run_that_replaces_what_it_is_reading(store, tmp_path):
    back_up(PLACE, tmp_path, lambda: 1)
    requests = itertools.count()
    store.before = lambda _: next(requests) == 3 and back_up(DIRECT, tmp_path)
    assert restored(PLACE, tmp_path) == 60


@pytest.mark.parametrize("harm", ["entry", "page", "piece", "last piece", "manifest"])
def test_damaged_logs_in_a_store_are_mended(store, tmp_path, monkeypatch, harm):
    monkeypatch.setattr(places, "_PIECE_BYTES", 8192)
    back_up(PLACE, tmp_path)
    *_, middle, last = sorted(store.paths(LOGS_FILE))
    data = bytes(store.memory.get(middle).bytes())
    if harm in ("entry", "page"):
        harmed = data.replace(b"entry", b"entrz", 1) if harm == "entry" else b"\xff" + data[1:]
        store.memory.put(middle, harmed)
    elif harm == "manifest":
        store.rot("manifest")
    else:
        store.memory.delete(middle if harm == "piece" else last)
    with pytest.raises(FormatError, match="mends them"):
        restored(PLACE, tmp_path)
    back_up(PLACE, tmp_path)
    assert restored(PLACE, tmp_path) == 60


def test_a_first_manifest_that_is_garbled_on_its_way_does_not_spoil_the_place(store, tmp_path):
    store.before = lambda request: store.rot("manifest")
    with pytest.raises(StoreError):
        back_up(PLACE, tmp_path)
    store.before = lambda request: None
    back_up(PLACE, tmp_path)
    assert restored(PLACE, tmp_path) == 60


def test_a_folder_is_mended_whichever_page_is_lost_or_says_what_to_do(tmp_path):
    back_up(folder := tmp_path / "backup", tmp_path)
    whole, refused = (folder / LOGS_FILE).read_bytes(), []
    for start in range(0, len(whole), 4096):
        (folder / LOGS_FILE).write_bytes(whole[:start] + bytes(4096) + whole[start + 4096 :])
        try:
            back_up(folder, tmp_path)
        except FormatError as error:
            refused.append("delete it and back up again" in str(error))
        else:
            assert restored(folder, tmp_path) == 60
    assert refused == [True, True]  # the schema, and the cluster's id


def test_a_run_that_fails_leaves_a_damaged_folder_as_it_was(tmp_path):
    def no_majority():
        raise SkywatchError("no majority")

    back_up(folder := tmp_path / "backup", tmp_path)
    whole = (folder / LOGS_FILE).read_bytes()
    for start in range(0, len(whole), 4096):
        damaged = whole[:start] + bytes(4096) + whole[start + 4096 :]
        (folder / LOGS_FILE).write_bytes(damaged)
        with pytest.raises(SkywatchError):
            back_up(folder, tmp_path, no_majority)
        assert [path.read_bytes() for path in folder.iterdir()] == [damaged]


def lose_first_page(folder, name):
    with contextlib.closing(sqlite3.connect(folder / LOGS_FILE)) as database:
        query = "SELECT rootpage FROM sqlite_master WHERE name = ?"
        (page,) = database.execute(query, (name,)).fetchone()
    with (folder / LOGS_FILE).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), (page - 1) * 4096)


def test_a_lost_index_costs_no_entry(tmp_path):
    back_up(folder := tmp_path / "backup", tmp_path)
    lose_first_page(folder, "sqlite_autoindex_entries_1")
    back_up(folder, tmp_path, lambda: 0)
    assert restored(folder, tmp_path) == 60


def test_a_backup_that_lost_the_record_of_its_key_takes_no_other(tmp_path):
    folder, key, other = tmp_path / "backup", tmp_path / "key", tmp_path / "other"

    def seal(number, key):
        with updating(folder, tmp_path) as backup:
            with SavedLogs.writing(backup.folder, "cluster") as saved:
                saved.add(REGISTRY, number, sealed := sealing.sealing(saved, key)(SECRET))
            backup.save()
        return sealed

    seal(1, key)
    lose_first_page(folder, "sealed_to")
    with pytest.raises(InputError, match="key is damaged"):
        seal(2, other)
    assert sealing.opening(key)(seal(2, key)) == SECRET and not other.exists()


def test_mending_does_not_let_another_cluster_in(store, tmp_path):
    back_up(PLACE, tmp_path)
    store.rot("manifest")
    with (
        pytest.raises(InputError, match="another cluster"),
        updating(PLACE, tmp_path) as backup,
        SavedLogs.writing(backup.folder, "other"),
    ):
        pass


def test_no_secret_is_sealed_to_a_damaged_key(tmp_path):
    folder, key = tmp_path / "backup", tmp_path / "key"

    def seal(key):
        with SavedLogs.writing(folder, "cluster") as saved:
            return sealing.sealing(saved, key)(SECRET), saved.public_key()

    public, path = seal(key)[1], folder / LOGS_FILE
    path.write_bytes(path.read_bytes().replace(public, public[::-1], 1))
    with pytest.raises(InputError, match="key is damaged"):
        seal(None)
    assert sealing.opening(key)(seal(key)[0]) == SECRET == sealing.opening(key)(seal(None)[0])


def test_two_first_runs_can_share_a_key_file(tmp_path, monkeypatch):
    key, sealed, write = tmp_path / "key", [], sealing.write_private

    def seal(name):
        with SavedLogs.writing(tmp_path / name, "cluster") as saved:
            sealed.append(sealing.sealing(saved, key)(SECRET))

    def overtaken(*arguments):
        monkeypatch.setattr(sealing, "write_private", write)
        rival.start()
        rival.join(0.5)
        write(*arguments)

    rival = threading.Thread(target=seal, args=["second"])
    monkeypatch.setattr(sealing, "write_private", overtaken)
    seal("first")
    rival.join()
    assert [*map(sealing.opening(key), sealed)] == [SECRET, SECRET]


def test_what_a_killed_run_left_is_cleared_away(store, tmp_path):
    with updating(PLACE, tmp_path) as running:
        (running.folder / LOGS_FILE).touch()
        shutil.copytree(running.folder, f"{running.folder}killed")
        back_up(PLACE, tmp_path)
        assert [*tmp_path.iterdir()] == [running.folder]


def test_a_killed_runs_journal_is_not_rolled_back_in_a_read_only_place(tmp_path, monkeypatch):
    back_up(folder := tmp_path / "backup", tmp_path)
    with SavedLogs.writing(folder, "cluster") as saved:
        saved.add("alerts", 61, bytes(8 << 20))  # more than SQLite holds in memory
        killed = shutil.copytree(folder, tmp_path / "killed")
    before = {path: path.read_bytes() for path in killed.iterdir()}
    monkeypatch.setattr(os, "access", lambda *_: False)  # root can write to any folder
    assert restored(killed, tmp_path) == 60 and len(before) == 2
    assert {path: path.read_bytes() for path in killed.iterdir()} == before

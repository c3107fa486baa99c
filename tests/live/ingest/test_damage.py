"""Held files that the disk does not give back."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from skywatch.core.intake.records import BACKLOG
from skywatch.live.ingest import node as ingest
from skywatch.live.ingest.recording import parcels as recording
from skywatch.live.ingest.recording.holding import Holding
from skywatch.live.ingest.recording.parcels import LostError
from skywatch.live.ingest.recording.reserve import RESERVE_BYTES
from tests.feed.test_feeder import feeding
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_recorder import Log, batch_of
from tests.support.damage import DAMAGES


def test_no_flipped_bit_gives_other_receptions_or_an_error(tmp_path):
    holding, path = Holding(tmp_path), tmp_path / "0.parcel"
    holding.hold(0, batch := batch_of(range(0, 10**9, 10**7)))
    (tmp_path / "0.spare").unlink()
    sound, refused = path.read_bytes(), 0
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        if read := holding.read(0):
            assert read.receptions["body"].tolist() == batch.receptions["body"].tolist()
        refused += read is None
    assert refused > 7 * len(sound)


@pytest.mark.parametrize("damage", ["empty", "ones", "cut", "gone", errno.EIO, errno.EACCES])
async def test_a_start_records_all_but_the_damaged_file_and_counts_it(
    tmp_path, monkeypatch, damage
):
    log, victim, read = Log(), tmp_path / "1.parcel", Path.read_bytes
    log.entries.append((recording.Header(0.0, 1.0, 0, 0, [3, 0, 3], True), batch_of([])))
    for number in range(3):
        Holding(tmp_path).hold(number, batch_of([number]))
    (tmp_path / "1.spare").unlink()
    monkeypatch.setattr("skywatch.live.ingest.recording.holding.LASTING_S", 0.0)

    def failing(path):
        if path == victim:
            raise OSError(damage, "failed")
        return read(path)

    if damage == "gone":
        victim.unlink()
    elif isinstance(damage, str):
        victim.write_bytes({"empty": b"", "ones": b"\xff" * 200, "cut": read(victim)[:-2]}[damage])
    else:
        monkeypatch.setattr(Path, "read_bytes", failing)
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        await log.tick(recorder, batch_of([]), 9.0)
        assert (log.serials()[1:], recorder.lost, recorder.is_empty) == ([[0, 2]], 1, True)


@pytest.mark.parametrize("in_memory", [True, False])
async def test_a_damaged_parcel_is_recorded_from_memory_or_never_counts_as_recorded(
    tmp_path, monkeypatch, in_memory
):
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 1)
    monkeypatch.setattr(recording, "KEPT_IN_MEMORY", 10 * in_memory)
    log = Log()
    async with log.recorder(tmp_path) as recorder:
        parcels = recorder.add(batch_of([5, 6, 7], BACKLOG, 100.0), 100.0, False)
        await until(lambda: len(Holding(tmp_path).numbers()) == 3)
        await asyncio.sleep(0.2)
        await until((tmp_path / "2.spare").exists)
        for path in tmp_path.glob("1.*"):
            path.write_bytes(b"")
        log.working.set()
        while not recorder.is_empty:
            await log.tick(recorder, batch_of([], time=101.0), 101.0)
        await log.tick(recorder, batch_of([], time=102.0), 102.0)
        if in_memory:
            assert recorder.is_recorded(parcels) and log.serials()[:3] == [[5], [6], [7]]
        else:
            assert log.entries[-1][1].uptimes["since"].tolist() == [100, 86]
            with pytest.raises(LostError):
                recorder.is_recorded(parcels)


async def test_a_feeder_sends_again_what_the_disk_lost_and_an_alarm_tells(tmp_path, monkeypatch):
    monkeypatch.setattr(recording, "KEPT_IN_MEMORY", 0)
    monkeypatch.setattr(recording.Parcel, "is_fresh", lambda *_: False)
    commit, let_through = ingest._Ingest._commit, asyncio.Event()

    async def slowly(*arguments):
        await let_through.wait()
        await commit(*arguments)

    monkeypatch.setattr(ingest._Ingest, "_commit", slowly)
    monkeypatch.setattr("skywatch_feed.feeder.ANSWER_S", 600.0)
    async with Rig() as rig, feeding(rig, tmp_path / "spool") as (decoder, spool):
        for _ in range(4):
            await decoder.hear(10)
        await until(lambda: len(list(rig.nodes[0].data_dir.glob("*.parcel"))) >= 3)
        await asyncio.sleep(1)
        for path in rig.nodes[0].data_dir.glob("[0-9]*.*"):
            path.write_bytes(b"")
        let_through.set()
        await until(lambda: not spool.bytes)
        assert set(rig.serials(1)) == set(range(40))
        await until(lambda: "damaged or missing" in rig.nodes[0].alarms.get("held", ""))


def log_that_lacks_three_parcels(folder):
    log = Log()
    log.entries.append((recording.Header(0.0, 1.0, 0, 0, [3, 0, 3], True), batch_of([])))
    for number in range(3):
        Holding(folder).hold(number, batch_of([number]))
    log.working.set()
    return log


@pytest.mark.parametrize("damage", [*DAMAGES, Path.unlink])
@pytest.mark.parametrize("name", ["1.parcel", "1.spare"])
async def test_a_crash_and_damage_to_any_one_file_lose_nothing(tmp_path, damage, name):
    log = log_that_lacks_three_parcels(tmp_path)
    damage(tmp_path / name)
    async with log.recorder(tmp_path) as recorder:
        await log.tick(recorder, batch_of([]), 9.0)
        assert (log.serials()[1:], recorder.lost) == ([[0, 1, 2]], 0)


@pytest.mark.parametrize("number", [errno.EIO, errno.EACCES, errno.EMFILE])
async def test_reads_that_fail_for_a_while_from_the_start_lose_nothing(tmp_path, number):
    log = log_that_lacks_three_parcels(tmp_path)
    with contextlib.ExitStack() as fault:
        fault.enter_context(mock.patch.object(Path, "read_bytes", side_effect=OSError(number, "")))
        async with log.recorder(tmp_path) as recorder:
            await log.tick(recorder, batch_of([]), 9.0)
            assert recorder.backlog and log.entries[-1][0].backlog
            fault.close()
            await log.tick(recorder, batch_of([]), 9.2)
            assert (log.serials()[-1], recorder.lost) == ([0, 1, 2], 0)


def test_a_folder_that_cannot_be_listed_is_not_taken_for_empty(tmp_path):
    denied = PermissionError(errno.EACCES, "")
    with (
        mock.patch.object(os, "listdir", side_effect=denied),
        mock.patch.object(os, "scandir", side_effect=denied),
        pytest.raises(PermissionError),
    ):
        Holding(tmp_path).numbers()


def test_the_reserve_takes_room_where_allocating_only_sets_a_length(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "posix_fallocate", lambda file, _, size: os.ftruncate(file, size))
    assert Holding(tmp_path).reserve()
    assert (tmp_path / "reserve").stat().st_blocks * 512 >= RESERVE_BYTES


async def test_a_node_is_full_only_when_it_holds_more_than_its_disk_has_left(tmp_path, monkeypatch):
    monkeypatch.setattr(recording, "MOST_WAITING", 5)
    free = 20 * recording.HELD_BYTES
    monkeypatch.setattr(Holding, "room", lambda _: free)
    async with Log().recorder(tmp_path) as recorder:
        for time in (1.0, 2.0):
            recorder.add(batch_of(range(5)), time, False)
        await until(lambda: not recorder.is_full, timeout_s=20)
        free = 10 * recording.HELD_BYTES
        recorder.add(batch_of([5]), 3.0, False)
        await until(lambda: recorder.is_full, timeout_s=20)


def test_a_held_file_is_given_up_only_after_many_tries_however_far_apart(tmp_path, monkeypatch):
    holding, tries = Holding(tmp_path), 0
    holding.hold(0, batch_of([0]))
    monkeypatch.setattr(Path, "read_bytes", mock.Mock(side_effect=OSError(errno.EIO, "failed")))
    monkeypatch.setattr(
        "skywatch.live.ingest.recording.holding.time", mock.Mock(monotonic=lambda: 3600.0 * tries)
    )
    while (tries := tries + 1) < 100:
        with contextlib.suppress(OSError):
            assert holding.read(0) is None
            break
    assert 10 < tries < 100

import contextlib
import errno
import itertools
import os
import resource
import shutil
import sqlite3
import tarfile
import time
from pathlib import Path
from unittest import mock

import pytest

from skywatch_feed import segments
from skywatch_feed import spool as spooling
from skywatch_feed.moments import Clock, Moment
from skywatch_feed.spool import Spool, SpoolError
from tests.core.intake.streams import beast, position
from tests.support.damage import DAMAGES

PIECES = [beast(position(1, serial)) * 20 for serial in range(80)]


def opened(folder, most_bytes=10**6):
    return contextlib.closing(Spool(folder / "spool", most_bytes))


def fill(folder, most_bytes=10**6):
    with opened(folder, most_bytes) as spool:
        for piece in PIECES:
            assert spool.add(piece)
            spool.save()


def unpack_sample(folder):
    """What 4e097ac left when it was killed, with the last 20 pieces in its write-ahead log."""
    with tarfile.open(Path(__file__).with_name("spool-4e097ac.tar.xz")) as sample:
        for member in sample:
            (folder / member.name).write_bytes(sample.extractfile(member).read())


def drain(spool, most=1000):
    sent, number = [], 0
    while len(sent) < most and (pieces := spool.after(number, 1)):
        sent.append(pieces[0].data)
        spool.recorded(number := pieces[0].number)
    return sent


@pytest.mark.parametrize("make", [fill, lambda folder: fill(folder, 80_000), unpack_sample])
def test_a_restart_sends_what_is_not_recorded_in_order_and_leaves_nothing(tmp_path, make):
    make(tmp_path)
    with opened(tmp_path) as spool:
        assert drain(spool, 33) == PIECES[:33]
        spool.add(b"new")
    with opened(tmp_path) as spool:
        assert drain(spool) == [*PIECES[33:], b"new"] and not spool.bytes
    assert not any(path.stat().st_size for path in tmp_path.iterdir())


def test_a_flipped_bit_anywhere_costs_one_piece(tmp_path):
    fill(tmp_path)
    sound = (tmp_path / "spool").read_bytes()
    for place in range(700):
        damaged = bytearray(sound)
        damaged[place] ^= 1 << place % 8
        (tmp_path / "spool").write_bytes(damaged)
        with opened(tmp_path) as spool:
            sent = [piece.data for piece in spool.after(0, 100)]
        assert len(sent) == len(PIECES) - 1 and set(sent) < set(PIECES)


DAMAGE = {
    "a block of zeros": (lambda data: data[:16384] + bytes(4096) + data[20480:], 70),
    "its first block": (lambda data: bytes(4096) + data[4096:], 0),
    "cut short": (lambda data: data[:20_000], 15),
    "empty": (lambda _: b"", 0),
    "all ones": (lambda data: b"\xff" * len(data), 0),
}


@pytest.mark.parametrize("make", [fill, unpack_sample])
@pytest.mark.parametrize(("damage", "saved"), DAMAGE.values(), ids=DAMAGE)
def test_a_damaged_spool_gives_what_it_can_and_goes_on(tmp_path, caplog, make, damage, saved):
    make(tmp_path)
    (tmp_path / "spool").write_bytes(left := damage((tmp_path / "spool").read_bytes()))
    with opened(tmp_path) as spool:
        spool.add(b"new")
    with opened(tmp_path) as spool:
        *old, new = drain(spool)
        assert new == b"new" and not spool.bytes
    whole = [piece for piece in old if piece in PIECES]
    assert len(whole) >= saved and whole == [piece for piece in PIECES if piece in old]
    assert whole == old or make is unpack_sample  # whose pieces have no checksums
    assert "damaged" in caplog.text or not left


@pytest.mark.parametrize("damage", DAMAGES)
def test_damage_to_any_one_file_costs_no_other_and_stops_no_saving(tmp_path, damage):
    fill(tmp_path / "sound", 80_000)
    for name in [path.name for path in (tmp_path / "sound").iterdir()]:
        damage(shutil.copytree(tmp_path / "sound", tmp_path / name) / name)
        with opened(tmp_path / name) as spool:
            spool.add(b"new")
            spool.save()
        with opened(tmp_path / name) as spool:
            *old, new = drain(spool)
        assert new == b"new" and len(old) >= 60 and set(old) <= set(PIECES)


def test_a_block_that_cannot_be_read_costs_only_its_pieces(tmp_path, monkeypatch):
    def failing(file, size, start, read=os.pread):
        if start == 8192:
            raise OSError(errno.EIO, "Input/output error")
        return read(file, size, start)

    fill(tmp_path)
    monkeypatch.setattr(os, "pread", failing)
    with opened(tmp_path) as spool:
        assert not drain(spool)
        monkeypatch.setattr(segments, "LASTING_S", 0.0)
        assert 70 <= len(drain(spool)) < 80
    assert len(list(tmp_path.glob("spool*.damaged-*"))) == 1


@contextlib.contextmanager
def no_files():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def failing(name, number):
    return mock.patch.object(os, name, side_effect=OSError(number, os.strerror(number)))


@pytest.mark.parametrize("make", [lambda folder: fill(folder, 80_000), unpack_sample])
def test_no_lack_of_files_however_long_gives_up_a_sound_spool(tmp_path, monkeypatch, make):
    monkeypatch.setattr(segments, "LASTING_S", 0.0)
    make(tmp_path)
    with opened(tmp_path) as spool:
        sent = drain(spool, 5)
        with no_files():
            spool.add(b"new")
            spool.save()
            sent += drain(spool) + drain(spool)
        assert sent + drain(spool) == [*PIECES, b"new"]
    assert not any(path.stat().st_size for path in tmp_path.iterdir())


@pytest.mark.parametrize("most_bytes", [80_000, 10**6])
@pytest.mark.parametrize("number", [errno.EIO, errno.ENOMEM])
@pytest.mark.parametrize("restarts", [False, True])
def test_reads_that_fail_for_a_while_from_the_start_lose_nothing(
    tmp_path, most_bytes, number, restarts
):
    fill(tmp_path, most_bytes)
    with failing("pread", number):
        spool = Spool(tmp_path / "spool", 10**6)
        spool.add(b"new")
        spool.save()
        assert not drain(spool)
    if restarts:
        spool.close()
        spool = Spool(tmp_path / "spool", 10**6)
    with contextlib.closing(spool):
        assert drain(spool) == [*PIECES, b"new"] and not spool.bytes


def test_reads_that_fail_at_every_start_lose_nothing(tmp_path):
    fill(tmp_path)
    for _ in range(3):
        with failing("pread", errno.EIO):
            spool = Spool(tmp_path / "spool", 10**6)
        with contextlib.closing(spool):
            assert drain(spool) == PIECES
            assert all(map(spool.add, PIECES))


def test_two_errors_far_apart_are_not_one_that_lasted(tmp_path):
    fill(tmp_path)
    with failing("pread", errno.EIO):
        spool = Spool(tmp_path / "spool", 10**6)
        with mock.patch.object(time, "monotonic", return_value=time.monotonic() + 3600):
            assert not drain(spool)
    with contextlib.closing(spool):
        assert drain(spool) == PIECES


def test_files_that_were_deleted_together_are_waited_for_once(tmp_path):
    fill(tmp_path, 80_000)
    with opened(tmp_path) as spool:
        for path in sorted(tmp_path.glob("spool.*"))[:4]:
            path.unlink()
        seconds = itertools.count()
        with mock.patch.object(segments, "time", mock.Mock(time, monotonic=seconds.__next__)) as at:
            at.time = time.time
            while not (sent := drain(spool)):
                pass
    assert sent == PIECES[-len(sent) :]
    assert segments.LASTING_S <= next(seconds) < 2 * segments.LASTING_S


def test_files_that_a_start_could_not_list_are_sent_after_the_next(tmp_path):
    fill(tmp_path, 80_000)
    with failing("listdir", errno.EMFILE), pytest.raises(SpoolError):
        opened(tmp_path)
    with failing("listdir", errno.EIO), opened(tmp_path, 80_000) as spool:
        sent = drain(spool)
        for piece in (b"new", b"newer"):
            spool.add(piece)
            spool.save()
        sent += drain(spool, 1)
        spool.save()
        sent += drain(spool)
    with opened(tmp_path) as spool:
        assert sorted(sent + drain(spool)) == sorted([*PIECES, b"new", b"newer"])


def test_on_a_full_disk_it_keeps_what_memory_holds_and_can_be_emptied(
    tmp_path, monkeypatch, caplog
):
    def write(file, data, write=os.write):
        if not (room := 10_000 - os.fstat(file).st_size):
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(file, data[:room])

    monkeypatch.setattr(spooling, "MOST_UNSAVED_BYTES", 10_000)
    monkeypatch.setattr(os, "write", write)
    with opened(tmp_path) as spool:
        kept = [piece for piece in PIECES if (spool.add(piece), spool.save())[0]]
        assert 30 < len(kept) < 50 and drain(spool) == kept
        assert spool.add(b"new")
    assert "cannot write the spool" in caplog.text and "damaged" not in caplog.text
    with opened(tmp_path) as spool:
        assert drain(spool) == [b"new"]


def test_a_spool_has_a_limit_and_one_user_and_leaves_other_files_alone(tmp_path):
    (tmp_path / "notes").write_text("not a spool, " * 20)
    with opened(tmp_path, 10) as spool, contextlib.closing(sqlite3.connect(tmp_path / "old")) as db:
        assert [spool.add(bytes(size)) for size in (6, 6, 4)] == [True, False, True]
        db.executescript("pragma locking_mode = exclusive; create table pieces (number);")
        for name in ("spool", "notes", "old"):
            with pytest.raises(SpoolError, match="cannot use"):
                Spool(tmp_path / name, 10)
    assert (tmp_path / "notes").read_text() == "not a spool, " * 20


@pytest.mark.parametrize("step_s", [-3600, 3600])
def test_a_step_of_the_wall_clock_changes_no_age(monkeypatch, step_s):
    clock = Clock()
    heard = clock.now()
    monkeypatch.setattr(time, "time", lambda: heard.wall + step_s)
    assert clock.age_s(heard, clock.now()) < 60


@pytest.mark.parametrize(("off_s", "age_s"), [(100, 100), (-3600, 0)])
def test_pieces_from_before_a_reboot_stay_as_far_apart_as_they_were(off_s, age_s):
    newest = Moment(1, 500.0, time.time() - off_s)
    clock, before_ntp = Clock(newest), Moment(1, 470.0, 0.0)
    now = clock.now()
    assert clock.age_s(newest, now) == pytest.approx(age_s, abs=20)
    assert clock.age_s(before_ntp, now) - clock.age_s(newest, now) == pytest.approx(30)


def test_a_spool_of_an_earlier_release_leaves_room_however_large_its_file_once_grew(tmp_path):
    unpack_sample(tmp_path)
    with opened(tmp_path, 10_000) as spool:
        assert spool.add(b"new") and drain(spool) == [*PIECES, b"new"]


@pytest.mark.parametrize(("free", "kept"), [(0, 10), (100, 50)])
def test_by_default_it_may_fill_half_of_the_room_on_its_disk(tmp_path, monkeypatch, free, kept):
    """In thousands of bytes."""
    monkeypatch.setattr(spooling, "_LEAST_DEFAULT_BYTES", 10_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: mock.Mock(free=1000 * free))
    with opened(tmp_path, None) as spool:
        assert sum(spool.add(bytes(1000)) for _ in range(200)) == kept

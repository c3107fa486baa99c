"""An ingest node whose log takes nothing, on a disk that another program keeps full."""

import asyncio
import errno
import os
import socket
import threading

import pytest

from skywatch.base import edition
from skywatch.live.ingest.recording import holding, parcels, reserve
from skywatch.live.ingest.recording.holding import Holding
from tests.core.intake.streams import hello
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_node import closed, messages, stall_commits
from tests.live.ingest.test_recorder import Log, batch_of
from tests.live.ingest.virtual_time import virtual
from tests.support.cluster import uuid_of


def refuse(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


def fill(monkeypatch):
    """Whatever is freed is taken at once."""
    monkeypatch.setattr(holding, "write_private", refuse)
    monkeypatch.setattr(Holding, "free_bytes", lambda _: 0)


def held(folder):
    disk = Holding(folder)
    batches = filter(None, map(disk.read, disk.numbers()))
    return [serial & 0xFFFFFFFF for each in batches for serial in each.receptions["body"].tolist()]


@pytest.fixture
def full(tmp_path, monkeypatch):
    disk = Holding(tmp_path)
    assert disk.reserve()
    fill(monkeypatch)
    return disk


def test_the_reserve_loses_no_room_to_the_program_that_fills_the_disk(tmp_path, full):
    for number in range(600):
        full.hold(number, batch_of([number]))

    assert held(tmp_path) == [*range(600)]
    assert full.room() > 0.99 * reserve.RESERVE_BYTES


def test_what_was_released_is_not_found_again_and_leaves_its_room(tmp_path, full):
    for number in range(4):
        full.hold(number, batch_of([number]))
    full.release([0, 2])
    assert held(tmp_path) == [1, 3]

    (restarted := Holding(tmp_path)).numbers()
    restarted.hold(4, batch_of([4]))
    assert held(tmp_path) == [1, 3, 4]
    restarted.release([1, 3, 4])
    assert (held(tmp_path), restarted.room()) == ([], reserve.RESERVE_BYTES)


def test_a_damaged_byte_in_the_reserve_costs_one_parcel_at_most(tmp_path, monkeypatch):
    monkeypatch.setattr(reserve, "RESERVE_BYTES", 4096)
    disk = Holding(tmp_path)
    assert disk.reserve()
    fill(monkeypatch)
    for number in range(3):
        disk.hold(number, batch_of([number]))
    sound = (path := tmp_path / "reserve").read_bytes()
    for place in range(4096 - disk.room()):
        path.write_bytes(sound[:place] + bytes([sound[place] ^ 0x10]) + sound[place + 1 :])
        assert held(tmp_path) in ([0, 1, 2], [0, 1], [0, 2], [1, 2])


@pytest.mark.parametrize("why", ["a way back to the last release", "copying on write"])
def test_the_reserve_makes_room_for_files_where_it_cannot_be_written(tmp_path, monkeypatch, why):
    disk = Holding(tmp_path)
    assert disk.reserve()
    if why == "copying on write":
        monkeypatch.setattr(reserve.Reserve, "_write", refuse)
    else:
        monkeypatch.setattr(edition, "in_force", 2)

    def used():
        return sum(path.stat().st_size for path in tmp_path.iterdir())

    monkeypatch.setattr(os, "fsync", lambda _: used() > room and refuse())
    for number in range(50):
        room = used()
        disk.hold(number, batch_of([number]))
    assert held(tmp_path) == [*range(50)] and len([*tmp_path.glob("*.parcel")]) == 50
    room = 2 * reserve.RESERVE_BYTES
    disk.release(disk.numbers())
    assert disk.reserve() and used() == reserve.RESERVE_BYTES


async def test_a_disk_that_hangs_makes_a_node_full_only_while_its_log_does_too(
    tmp_path, monkeypatch
):
    log, thawed = Log(), threading.Event()
    monkeypatch.setattr(Holding, "hold", lambda *_: thawed.wait())
    async with log.recorder(tmp_path) as recording:
        for tick in range(parcels.HUNG_TICKS + 1):
            was_full = recording.is_full
            recording.add(batch_of([tick]), 100 + tick / 5, False)
            await asyncio.sleep(0)
        is_full = recording.is_full
        log.working.set()
        await until(lambda: not recording.is_full)
        thawed.set()
    assert is_full and not was_full


@pytest.mark.parametrize("reads", [True, False])
@virtual
async def test_a_crash_loses_nothing_once_the_reserve_has_run_short(monkeypatch, reads):
    monkeypatch.setattr(parcels, "PARTING_BYTES", reserve.RESERVE_BYTES - 2000)
    recovered, sent = stall_commits(monkeypatch), []
    async with Rig() as rig:
        node, address = rig.nodes[0], ("127.0.0.1", rig.specs[0].ports["feed"])
        await until((node.data_dir / "reserve").exists)
        fill(monkeypatch)
        with socket.create_connection(address) as feeder, pytest.raises(ConnectionError):
            feeder.sendall(hello(uuid_of("r0")))
            for serial in range(600):
                if reads and not_open(feeder):
                    raise ConnectionError
                feeder.sendall(messages([serial]))
                sent.append(serial)
                await asyncio.sleep(0.05)
        await until(lambda: held(node.data_dir) == sent)
        assert "its disk has no room" in str(node.problems())
        with pytest.raises(ConnectionRefusedError):
            await rig.connect("r0")
        await rig.crash(0)
        recovered.set()
        await rig.start()
        await until(lambda: rig.serials(0) == sent)


def not_open(feeder):
    try:
        return not feeder.recv(1, socket.MSG_DONTWAIT)
    except BlockingIOError:
        return False


@virtual
async def test_a_node_whose_disk_refuses_has_feeders_only_while_its_log_takes_all(monkeypatch):
    monkeypatch.setattr(Holding, "hold", refuse)
    recovered = stall_commits(monkeypatch)
    recovered.set()
    async with Rig() as rig:
        reader, writer = await rig.connect("r0")
        writer.write(messages([0]))
        await until(lambda: rig.serials(0) == [0])
        assert not rig.nodes[0].problems()
        recovered.clear()
        writer.write(messages([1]))
        await closed(reader)
        await until(lambda: "its disk has no room" in str(rig.nodes[0].problems()))
        recovered.set()
        await until(lambda: rig.serials(0) == [0, 1] and not rig.nodes[0].problems())
        writer.close()

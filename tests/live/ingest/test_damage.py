"""Held files that the disk does not give back."""

import asyncio
import errno
from pathlib import Path

import pytest

from skywatch.core.intake.records import BACKLOG
from skywatch.live.ingest import node as ingest
from skywatch.live.ingest import recorder as recording
from skywatch.live.ingest.holding import Holding
from skywatch.live.ingest.recorder import LostError
from tests.feed.test_feeder import feeding
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_recorder import Log, batch_of


def test_no_flipped_bit_gives_other_receptions_or_an_error(tmp_path):
    holding, path = Holding(tmp_path), tmp_path / "0.parcel"
    holding.hold(0, batch := batch_of(range(0, 10**9, 10**7)))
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
        (tmp_path / "1.parcel").write_bytes(b"")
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
    monkeypatch.setattr(recording._Parcel, "is_fresh", lambda *_: False)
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
        for path in rig.nodes[0].data_dir.glob("*.parcel"):
            path.write_bytes(b"")
        let_through.set()
        await until(lambda: not spool.bytes)
        assert set(rig.serials(1)) == set(range(40))
        await until(lambda: "damaged or missing" in rig.nodes[0].alarms.get("held", ""))

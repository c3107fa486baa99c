import asyncio
import contextlib
import errno
import os
from pathlib import Path

import numpy as np
import pytest
import zstandard

from skywatch.base.packing import pack
from skywatch.core.intake.records import BACKLOG, EXCESS, RECEPTION, UPTIME, Batch, empty_batch
from skywatch.formats.receptions import Header
from skywatch.live.ingest.recording import parcels as recording
from skywatch.live.ingest.recording.holding import Holding
from skywatch.live.ingest.recording.recorder import Outlet, Recorder
from tests.live.ingest.rig import until


def batch_of(serials, flags=0, time=0.0):
    receptions = np.zeros(len(serials), RECEPTION)
    receptions["body"], receptions["flags"] = serials, flags
    return Batch(receptions, np.array([(time - 16, time, 0), (time - 16, time, 1)], UPTIME))


class Log:
    def __init__(self):
        self.entries, self.working = [], asyncio.Event()

    async def commit(self, header, batch):
        await self.working.wait()
        self.entries.append((header, batch))

    async def quiet(self, _through):
        pass

    def serials(self):
        return [batch.receptions["body"].tolist() for _, batch in self.entries]

    @contextlib.asynccontextmanager
    async def recorder(self, folder):
        """It ends as in a crash."""
        last = self.entries[-1][0] if self.entries else Header(0.0, 0.0, 0, 0)
        recorder = Recorder(Outlet(self.commit, self.quiet), last, Holding(folder))
        tasks = asyncio.gather(recorder.commit_each_tick(), recorder.hold_while_slow())
        yield recorder
        tasks.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await tasks

    @contextlib.asynccontextmanager
    async def after_outage(self, folder, seconds):
        """A recorder that goes in order, with a reception waiting from each second."""
        self.working.set()
        async with self.recorder(folder) as recorder:
            recorder.in_order = True
            for second in range(1, seconds + 1):
                recorder.add(batch_of([second], time=second), second, False)
            yield recorder

    async def tick(self, recorder, batch, time):
        recorder.add(batch, time, False)
        await until(lambda: not recorder.ticks_behind)


async def test_live_traffic_goes_first_and_no_uptime_covers_what_waits(tmp_path, monkeypatch):
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 6)
    log = Log()
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        thawed = batch_of(range(15), [BACKLOG] * 14 + [0], 100.0)
        await log.tick(recorder, thawed, 100.0)
        assert recorder.backlog == 8
        for tick in (1, 2):
            await log.tick(recorder, batch_of([20 + tick], time=100.0 + tick), 100.0 + tick)
        assert recorder.backlog == 0
    assert log.serials() == [[0, 1, 2, 3, 4, 5, 14], [6, 7, 8, 9, 10, 11, 21], [12, 13, 22]]
    assert [header.backlog for header, _ in log.entries] == [True, True, False]
    since = [batch.uptimes[["receiver", "since"]].tolist() for _, batch in log.entries]
    assert since == [[(1, 84)], [(0, 100), (1, 85)], [(0, 86), (1, 86)]]


@pytest.mark.parametrize("entries", [0, 1, 2, 3])
async def test_a_crash_in_mid_backlog_loses_and_repeats_nothing(tmp_path, monkeypatch, entries):
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 1)
    monkeypatch.setattr(Holding, "release", lambda *_: None)  # as on an old copy of the disk
    log, nothing = Log(), batch_of([])
    async with log.recorder(tmp_path) as recorder:
        for tick in range(12):
            recorder.add(batch_of([tick], BACKLOG * (tick % 3 == 1)), 100.0 + tick, False)
        recorder.add(nothing, 112.0, False)
        await until(lambda: len(list(tmp_path.glob("*.parcel"))) >= 16)
        for tick in range(entries):
            log.working.set()
            await log.tick(recorder, nothing, 112.1 + tick / 10)
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        while not recorder.is_empty:
            await log.tick(recorder, nothing, 120.0)
    assert sorted(serial for entry in log.serials() for serial in entry) == list(range(12))


async def test_a_backlog_is_recorded_after_others_have_stood_in_for_its_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 6)
    log = Log()
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        await log.tick(recorder, batch_of(range(15), BACKLOG, 100.0), 100.0)
        log.working.clear()
        recorder.add(batch_of([20], time=101.0), 101.0, False)
        recorder.add(empty_batch(), 102.0, False)
        await until(lambda: recorder.is_safe)
    log.working.set()
    for time in (700.0, 800.0):
        (empty := tmp_path / f"heir-{time}").mkdir()
        async with log.recorder(empty) as heir:
            heir.stands_in = True
            await log.tick(heir, empty_batch(), time)
            assert not (heir.lost or log.entries[-1][0].backlog)
    async with log.recorder(tmp_path) as recorder:
        for time in (900.0, 901.0, 902.0):
            await log.tick(recorder, empty_batch(), time)
    assert sorted(serial for entry in log.serials() for serial in entry) == [*range(15), 20]


async def test_what_a_full_disk_refused_is_held_later_though_nothing_more_is_read(
    tmp_path, monkeypatch
):
    refusals = []

    def refuse(_file):
        refusals.append(1)
        raise OSError(errno.EIO, "Input/output error")

    async with Log().recorder(tmp_path) as recorder:
        empty = empty_batch()
        with monkeypatch.context() as failing:
            failing.setattr(os, "fsync", refuse)
            recorder.add(batch_of([7]), 1.0, False)
            recorder.add(empty, 2.0, False)
            await until(lambda: refusals)
        recorder.add(empty, 3.0, False)
        await until(Holding(tmp_path).numbers)
    assert Holding(tmp_path).read(0).receptions["body"].tolist() == [7]


async def test_a_parcel_that_cannot_be_opened_just_now_waits_and_is_not_lost(tmp_path, monkeypatch):
    def refuse(_path):
        raise OSError(errno.EMFILE, "Too many open files")

    Holding(tmp_path).hold(0, batch_of([7]))
    log = Log()
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        with monkeypatch.context() as failing:
            failing.setattr(Path, "read_bytes", refuse)
            await log.tick(recorder, batch_of([8]), 1.0)
        await log.tick(recorder, batch_of([9]), 1.2)
    assert log.serials() == [[8], [7, 9]]


async def test_what_the_first_format_held_is_recorded_unless_the_log_has_it(tmp_path):
    first = np.dtype([(name, RECEPTION[name]) for name in RECEPTION.names[:9]], align=True)
    cuts = [
        (
            time,
            (np.array([(0, time, 0, serial, 0, 0, 0, 0, 0)], first), np.zeros(0, UPTIME)),
            b"",
            False,
        )
        for serial, time in enumerate([1.0, 1.1, 1.2])
    ]
    (tmp_path / "1.2.held").write_bytes(zstandard.compress(pack("held/1", cuts)))
    log = Log()
    log.entries.append((Header(0.9, 1.0, 0, 1, b"relayed/1\n"), batch_of([0])))
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        await log.tick(recorder, batch_of([]), 9.0)
    assert log.serials() == [[0], [1, 2]] and not list(tmp_path.glob("*.held"))


async def test_ticks_that_share_an_entry_are_not_behind_until_it_is_due(tmp_path):
    log, behind = Log(), []
    recorder = Recorder(Outlet(log.commit, log.quiet), Header(0, 6.0, 0, 0), Holding(tmp_path), 0.6)
    for tick in range(31, 36):
        recorder.add(batch_of([tick]), tick * 0.2, False)
        behind.append(recorder.ticks_behind)
    assert behind == [0, 0, 1, 2, 3]


async def test_after_an_outage_of_all_the_log_goes_through_what_waits_in_order(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(recording, "HURRIED_RECEPTIONS", 1)
    log = Log()
    async with log.after_outage(tmp_path, 5) as recorder:
        for second in (6, 7, 8, 9, 10):
            await log.tick(recorder, batch_of([second], time=second), second)
    assert log.serials() == [[1, 2], [3, 4], [5, 6], [7, 8], [9, 10]]
    assert [(header.through, header.backlog) for header, _ in log.entries] == [
        (second, False) for second in (2, 4, 6, 8, 10)
    ]
    assert all(
        np.all(batch.uptimes["through"] - batch.uptimes["since"] == 16) for _, batch in log.entries
    )


async def test_an_outage_of_minutes_is_gone_through_in_order_so_many_a_tick(tmp_path, monkeypatch):
    monkeypatch.setattr(recording, "HURRIED_RECEPTIONS", 5)
    log = Log()
    async with log.after_outage(tmp_path, 300) as recorder:
        await until(lambda: not recorder.ticks_behind)
    assert log.serials() == [[1, 2], [3, 4], [5, 6]]


@pytest.mark.parametrize(
    ("outage_s", "busy"),
    [
        (70, True),
        (180, True),
        (590, False),
        (300, True),
        (590, True),
    ],
)
async def test_live_traffic_is_recorded_within_20_s_of_an_outage_s_end(
    tmp_path, monkeypatch, outage_s, busy
):
    if busy:
        monkeypatch.setattr(recording, "HURRIED_RECEPTIONS", 1)
    log = Log()
    async with log.after_outage(tmp_path, outage_s) as recorder:
        for tick in range(1, 101):
            await log.tick(recorder, empty_batch(), outage_s + tick / 5)
    assert recorder.is_empty and not recorder.is_held_back
    assert [serial for entry in log.serials() for serial in entry] == [*range(1, outage_s + 1)]


async def test_after_an_outage_of_over_ten_minutes_live_traffic_goes_first(tmp_path):
    log = Log()
    async with log.after_outage(tmp_path, 1) as recorder:
        await log.tick(recorder, batch_of([2], time=610), 610)
    assert log.entries[0][0].through == 610 and 2 in log.serials()[0]


async def test_a_node_whose_feeders_left_in_an_outage_is_not_held_back_for_good(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(recording, "HURRIED_RECEPTIONS", 1)
    log = Log()
    async with log.recorder(tmp_path) as recorder:
        recorder.in_order = True
        recorder.add(batch_of([1]), 100.0, False)
        recorder.add(empty_batch(), 120.0, False)
        log.working.set()
        await until(lambda: recorder.is_empty)
        assert recorder.is_held_back
        await log.tick(recorder, empty_batch(), 120.2)
        assert not recorder.is_held_back


async def test_a_live_receiver_need_not_wait_for_the_backlog_of_another(tmp_path):
    log = Log()
    log.working.set()
    batch = batch_of(range(50_000), BACKLOG)
    batch.receptions["receiver"] = 1
    batch.receptions[["receiver", "flags"]][0] = 2, 0
    async with log.recorder(tmp_path) as recorder:
        parcels = recorder.add(batch, 100.0, False)
        assert recorder.with_receiver(parcels, 2) == [parcels[-1]]
        assert recorder.with_receiver(parcels, 1) == list(parcels[:-1])


async def test_a_steady_flood_builds_up_no_backlog(tmp_path):
    log = Log()
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        for second in (1, 2, 3):
            await log.tick(recorder, batch_of(range(25_000), EXCESS, second), second)
    assert [(header.count, header.backlog) for header, _ in log.entries] == [(25_000, False)] * 3


def test_a_backlog_for_more_shards_is_held_in_fewer_parcels():
    parcels = recording.Parcels(0.4)
    parcels.shards = 12
    old = batch_of(range(24 * recording.OLD_RECEPTIONS), BACKLOG)
    assert len(parcels.add(old, 100.0, False)) == 2 + 1  # the last has the uptimes


@pytest.mark.parametrize(("ticks", "taken"), [(2, 8), (4, 2)])
def test_only_a_slow_log_gets_less_of_a_backlog(monkeypatch, ticks, taken):
    monkeypatch.setattr(recording, "OLD_RECEPTIONS", 1)
    parcels = recording.Parcels(0.0)
    parcels.pace = 8
    parcels.add(batch_of(range(20), BACKLOG), 100.0, False)
    parcels.end_turn(parcels.begin_turn())
    for tick in range(ticks):
        parcels.add(empty_batch(), 100.2 + tick / 5, False)
    assert sum(each.count for each in parcels.plan_entry().chosen.values()) == taken


def test_old_receptions_that_keep_coming_wait_for_sifting_for_under_a_second():
    parcels, waits = recording.Parcels(0.0), []
    parcels.may_get_receipts, parcels.pace = True, 6
    for tick in range(50):
        parcels.add(batch_of(range(recording.OLD_RECEPTIONS), BACKLOG), 100 + tick / 5, False)
        ticks, plan = parcels.begin_turn(), parcels.plan_entry()
        waits += [tick - each.tick for each in plan.chosen.values()]
        parcels.note_committed(Header(0.0, plan.through, 0, 0), [*plan.chosen])
        parcels.end_turn(ticks)
        step = parcels.take_for_sifting()
        parcels.note_sifted(step, parcels.carried() | {n: each.batch for n, each in step.items()})
    assert len(waits) > 90 and 0 < max(waits) < 5

import asyncio
import shutil
from contextlib import aclosing
from functools import partial

import duckdb
import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.cluster.registry import Change, Settings
from skywatch.core.intake.frames import frame_bytes
from skywatch.formats.receptions import decode_batch
from skywatch.formats.tick import decode_progress, decode_tick
from skywatch.live.gateway.evidence import AFTER_S, read_evidence
from skywatch.live.scoring.versions import decode_stamp
from skywatch.storage.archive import export, sharing
from skywatch.storage.archive.sources import Unavailable
from skywatch.storage.log import Trimmed
from skywatch.storage.replay import tape
from tests.core.intake.streams import START
from tests.live.ingest.made_up import AIRCRAFT
from tests.storage.archive.rig import RECEPTION_LOGS, STEP_S


def written(rig):
    entries = (entry for log in RECEPTION_LOGS for entry in rig.world.entries(log))
    return np.concatenate([decode_batch(entry).receptions for entry in entries])


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("shared", [False, True])
def test_every_entry_can_be_read_back_after_random_faults(run, seed, shared, monkeypatch):
    if shared:
        monkeypatch.setattr(sharing, "SHARED_FROM_RECEIVERS", 1)

    async def story(rig):
        await rig.world.torment(list(rig.archivers.values()), 200)
        await asyncio.sleep(140)
        assert await rig.first("receptions-0") > 10
        assert not any(node.problems() for node in rig.nodes.values())
        await rig.assert_nothing_is_lost(rig.history("elsewhere" if seed % 2 else None))

    run(story, seed)


@pytest.mark.parametrize("trouble", [None, "full disk", "slow", "dead"])
def test_archivers_share_the_writing_and_each_ends_with_every_row_once(run, trouble, monkeypatch):
    writers, write_share = set(), sharing.write_share

    async def troubled(node, shelf, share):
        parts = await write_share(node, shelf, share)
        writers.add(node.machine)
        if node.machine == "b" and trouble == "full disk":
            raise OSError("no space left")
        if node.machine == "b" and trouble == "slow":
            await asyncio.sleep(20)
            await write_share(node, shelf, share)
        return parts

    async def story(rig):
        if trouble == "dead":
            await asyncio.sleep(5)
            rig.archivers["b"].kill()
        await asyncio.sleep(150)
        rig.pipeline.kill()
        if trouble == "dead":
            rig.archivers["b"].revive()
        await asyncio.sleep(120)
        assert writers == {*"abc"}
        await rig.assert_nothing_is_lost(rig.history())
        for machine in "abc":
            query = f"select id from '{rig.shelf(machine)}/segments/*/*/receptions-*.parquet'"
            ids = duckdb.sql(query).fetchnumpy()["id"]
            assert np.array_equal(np.sort(ids), np.sort(written(rig)["id"]))
            assert not list(rig.shelf(machine).glob("incoming/*/receptions-*"))

    monkeypatch.setattr(sharing, "SHARED_FROM_RECEIVERS", 1)
    monkeypatch.setattr(sharing, "write_share", troubled)
    run(story)


def test_export_and_duckdb_both_find_each_reception_once(run, monkeypatch):
    monkeypatch.setattr(export, "_PIECE_ROWS", 100)

    async def story(rig):
        await asyncio.sleep(110)
        rig.pipeline.kill()
        await asyncio.sleep(1)
        expected = np.sort(written(rig), order="server_time")
        lasts = {log: len(rig.world.entries(log)) for log in RECEPTION_LOGS}
        assert 1 < await rig.first("receptions-0") < lasts["receptions-0"]
        frames = np.concatenate([each async for each, _ in export.recorded(rig.history(), lasts)])
        for name in ("id", "server_time", "clock", "receiver", "signal"):
            assert np.array_equal(frames[name], expected[name])
        assert np.array_equal(frames["data"], frame_bytes(expected["head"], expected["body"]))

        await asyncio.sleep(40)
        tables = f"{rig.shelf('c')}/segments/*/*"
        query = f"select id, receiver, clock, frame from '{tables}/receptions-*.parquet'"
        assert duckdb.sql(f"{query} order by server_time").fetchall() == [
            (f["id"], f"r{f['receiver']}", f["clock"], bytes(f["data"])) for f in frames
        ]
        used = sum(len(decode_tick(t).outcome.receptions) for t in rig.world.entries("shard-0-0"))
        query = f"select sum(len(receptions)) from '{tables}/verdicts-*.parquet'"
        assert duckdb.sql(query).fetchall() == [(used,)]

    run(story)


def test_it_carries_on_with_one_archiver_dead_and_trims_nothing_with_two(run):
    async def story(rig):
        await asyncio.sleep(70)
        rig.archivers["a"].kill()
        before = await rig.first("receptions-0")
        await asyncio.sleep(150)
        assert await rig.first("receptions-0") > before
        rig.archivers["c"].kill()
        await asyncio.sleep(1)
        before = await rig.first("receptions-0")
        await asyncio.sleep(150)
        assert await rig.first("receptions-0") == before
        assert "no other archiver" in rig.nodes["b"].problems()[0]
        rig.archivers["a"].revive()
        await asyncio.sleep(70)
        assert await rig.first("receptions-0") > before + 150 / STEP_S
        shutil.rmtree(rig.shelf("b"))
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


@pytest.mark.parametrize("disk", ["empty", "old", "flipped bits", "truncated"])
def test_an_archiver_mends_its_disk_from_the_others(run, disk, tmp_path):
    async def story(rig):
        await asyncio.sleep(40)
        shutil.copytree(rig.shelf("a"), tmp_path / "old")
        await asyncio.sleep(70)
        rig.archivers["a"].kill()
        if disk in ("empty", "old"):
            shutil.rmtree(rig.shelf("a"))
        if disk == "old":
            shutil.copytree(tmp_path / "old", rig.shelf("a"))
        for path in sorted(rig.shelf("a").glob("segments/*/*/*"))[::3] if disk != "old" else []:
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 1
            path.write_bytes(data[:100] if disk == "truncated" else data)
        await rig.assert_nothing_is_lost(rig.history())
        rig.archivers["a"].revive()
        await asyncio.sleep(20)
        assert rig.files("a") == rig.files("b") != {}
        assert not rig.nodes["a"].problems()

    run(story)


def test_a_segment_that_nobody_has_is_an_error_and_never_a_gap(run):
    async def story(rig):
        await asyncio.sleep(110)
        for machine in "abc":
            min(rig.shelf(machine).glob("segments/*/*/receptions-*")).unlink()
        with pytest.raises(Unavailable):
            await (await rig.history().log("receptions-0")).get(1)

    run(story)


def test_logs_keep_what_scorers_the_dispatcher_and_operators_may_read(run):
    async def story(rig):
        await asyncio.sleep(240)
        rig.pipeline.freeze()
        await asyncio.sleep(40)
        ticks = rig.world.entries("shard-0-0")
        bookmark = decode_progress(ticks[-1]).checkpoint
        start = decode_progress(ticks[bookmark.tick - 1])
        whole = decode_stamp(rig.world.entries("calibration")[start.calibration - 1]).whole
        assert await rig.first("receptions-1") == start.consumed[1].number + 1
        assert await rig.first("calibration") == whole > 1
        assert await (await rig.store.ledger("checkpoints-0-0")).first() == bookmark.number
        rig.dispatching = False
        rig.pipeline.revive()
        await asyncio.sleep(70)
        rig.skipped_s = 3200
        await asyncio.sleep(40)
        assert await rig.first("shard-0-0") <= 1
        rig.skipped_s = 7200
        await asyncio.sleep(40)
        assert len(ticks) <= await rig.first("shard-0-0") <= len(ticks) + 1
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_an_old_incidents_evidence_comes_from_the_archive(run):
    async def story(rig):
        await asyncio.sleep(240)
        began = int(rig.now()) - 130
        ask = partial(read_evidence, shard_counts=[1], aircraft=AIRCRAFT[0], began=began)
        from_log = await ask(rig.history())
        rig.skipped_s = 7200
        await asyncio.sleep(40)
        assert await rig.first("shard-0-0") > (began + AFTER_S - START) / STEP_S
        assert await ask(rig.history()) == from_log != []

    run(story)


def test_progress_and_times_are_found_alike_in_the_archive_and_the_log(run):
    async def story(rig):
        await asyncio.sleep(240)
        rig.skipped_s = 7200
        await asyncio.sleep(40)
        written = [decode_progress(data) for data in rig.world.entries("shard-0-0")]
        log, kept = await rig.history().log("shard-0-0"), await rig.first("shard-0-0")
        assert 50 < kept < len(written)
        assert [each async for each in log.progress(1, len(written))] == [*enumerate(written, 1)]
        for number in (1, 37, kept - 1, kept, kept + 1, len(written)):
            async with aclosing(log.ticks_from(written[number - 1].issued)) as ticks:
                assert (await anext(ticks))[0] == number

    run(story)


def test_a_replay_gets_each_ticks_input_for_its_aircraft_in_any_order(run, monkeypatch):
    monkeypatch.setattr(tape, "_RECENT_ENTRIES", 5)

    async def story(rig):
        await asyncio.sleep(240)
        ticks = [decode_progress(data) for data in rig.world.entries("shard-0-0")]
        assert 20 < await rig.first("receptions-0") < len(ticks)
        hops = np.cumsum(rig.random.choice([1, 1, 1, 0, -2, 3, 30], 150)) % (len(ticks) - 1)
        async with aclosing(tape.Tape(rig.history(), tape.among(AIRCRAFT[:2]))) as past:
            for hop in hops:
                taken = await past.taken(ticks[hop], ticks[hop + 1])
                for ingest, batch in zip((0, 1), taken, strict=True):
                    number = ticks[hop + 1].consumed[ingest].number
                    rows, uptimes, _ = decode_batch(
                        rig.world.entries(f"receptions-{ingest}")[number - 1]
                    )
                    wanted = rows[np.isin(rows["head"] & 0xFFFFFF, AIRCRAFT[:2])]
                    assert batch.receptions.tolist() == wanted.tolist()
                    assert sorted(batch.uptimes.tolist()) == sorted(uptimes.tolist())

    run(story)


def test_it_follows_a_change_of_shards_and_keeps_each_first_checkpoint(run):
    async def story(rig):
        await asyncio.sleep(50)
        rig.registry.apply(Change(layout=replace(rig.layout, shard_counts=[1, 1])))
        await asyncio.sleep(150)
        assert (await rig.newest()).ends["shard-1-0"] > 30
        assert await rig.first("receptions-0") > 40
        await rig.assert_nothing_is_lost(rig.history())
        for generation in (0, 1):
            checkpoints = await rig.history().ledger(f"checkpoints-{generation}-0")
            assert (await checkpoints.get(1)).data == b"first"
            with pytest.raises(Trimmed):
                await checkpoints.get(2)

    run(story)


def test_only_a_retention_deletes_and_it_keeps_what_replays_an_incident(run):
    async def story(rig):
        await asyncio.sleep(400)
        rig.suspect, began = AIRCRAFT[0], len(rig.world.entries("shard-0-0")) + 1
        await asyncio.sleep(20)
        rig.suspect, ended = 0, len(rig.world.entries("shard-0-0"))
        await asyncio.sleep(150)
        rig.skipped_s = 3 * 86_400
        await asyncio.sleep(70)
        await rig.assert_nothing_is_lost(rig.history())
        rig.registry.apply(Change(settings=Settings(retention_days=2)))
        rig.empty_the_disk("a")  # which is read first below, and refills while the others thin
        await asyncio.sleep(50)

        history, ticks = rig.history(), rig.world.entries("shard-0-0")
        checkpoints = await history.ledger("checkpoints-0-0")
        bookmark = decode_progress(ticks[began - 1]).checkpoint
        while not await checkpoints.holds(bookmark.number):
            bookmark = decode_progress(ticks[bookmark.tick - 1]).checkpoint
        assert bookmark.tick > 0
        async for entry in (await history.log("shard-0-0")).read(began, ended):
            kept, was = (decode_tick(t).outcome.verdicts for t in (entry.data, ticks[entry[0] - 1]))
            assert repr(kept.tolist()) == repr(was[was["incident"] > 0].tolist())
        receptions = await history.log("receptions-1")
        async for entry in receptions.read(bookmark.tick + 1, ended):
            kept, was = map(
                decode_batch, (entry.data, rig.world.entries("receptions-1")[entry[0] - 1])
            )
            suspects = was.receptions[was.receptions["head"] & 0xFFFFFF == AIRCRAFT[0]]
            assert np.array_equal(kept.receptions, suspects)
            assert sorted(kept.uptimes.tolist()) == sorted(was.uptimes.tolist())
        calibration = await history.log("calibration")
        whole = decode_stamp((await calibration.get(bookmark.tick)).data).whole
        assert len([entry async for entry in calibration.read(whole, ended)]) == ended - whole + 1
        assert not any([len(batch.receptions) async for _, batch in receptions.batches(1, 20)])
        assert not await calibration.holds(1)
        for first, last in ((1, 20), (began, ended)):
            whole = receptions.batches(first, last)
            async for _, batch in receptions.batches(first, last, tape.among(AIRCRAFT[:1])):
                assert batch.receptions.tolist() == (await anext(whole))[1].receptions.tolist()

    run(story)

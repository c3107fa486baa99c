"""What goes into the archive comes back, and the logs keep what their readers need."""

import asyncio
import itertools
from contextlib import aclosing
from functools import partial
from io import BytesIO
from types import SimpleNamespace

import duckdb
import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import asdict

from skywatch.base.errors import InputError
from skywatch.cluster.config import NodeSpec, Role
from skywatch.cluster.registry import Author, Change, Settings
from skywatch.core.engine.tables import track_table
from skywatch.core.intake.frames import frame_bytes
from skywatch.formats.alerts import AreaEvent, Notice
from skywatch.formats.receptions import decode_batch
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.formats.tick import Progress, decode_progress, decode_tick
from skywatch.history.archive import export, planning
from skywatch.history.archive.heard import NO_ID
from skywatch.history.archive.manifest import Part
from skywatch.history.archive.planning import Planner
from skywatch.history.archive.selection import Period, Selection
from skywatch.history.archive.sources import Sources
from skywatch.history.archive.tables.contents import alerts, sent
from skywatch.history.archive.tables.entries import Row
from skywatch.history.archive.tables.frames import among
from skywatch.history.archive.tables.parts import encode_part
from skywatch.history.models.versions import decode_stamp
from skywatch.history.replay import tape
from skywatch.history.replay.choosing import _ticks_by_engine, sample
from skywatch.live.gateway.evidence import AFTER_S, read_evidence
from skywatch.live.gateway.heard import Heard
from skywatch.offline.views import views_sql
from skywatch.storage.log import Trimmed
from tests.cluster.released.samples import unpack
from tests.core.intake.streams import START
from tests.history.archive.rig import (
    RECEPTION_LOGS,
    STEP_S,
    _Shard,
    batch_meaning,
    by_aircraft,
    random_outcome,
)
from tests.live.delivery.outcomes import OPERATORS
from tests.live.ingest.made_up import AIRCRAFT


def written(rig):
    entries = (entry for log in RECEPTION_LOGS for entry in rig.world.entries(log))
    return np.sort(np.concatenate([decode_batch(each).receptions for each in entries]), order="id")


def test_the_views_take_a_whole_copy_of_each_segment_whatever_its_folder_is_called(tmp_path):
    def count(folder):
        database = duckdb.connect()
        database.sql(views_sql(folder))
        return database.sql("select count(*), count(distinct id) from verdicts").fetchall()

    whole = count(unpack("24ade7bd", tmp_path / "b1") / "cluster")
    home = unpack("24ade7bd", tmp_path / "id=7" / "b[1]") / "cluster"
    *others, last = sorted(home.glob("data/*/segments/*/00000002/verdicts-0.parquet"))
    last.unlink()
    assert count(home) == whole
    for path in others:
        path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InputError, match="00000002 lacks a file"):
        views_sql(home)


def test_the_views_give_every_reception_and_verdict_whole(run):
    async def story(rig):
        await asyncio.sleep(110)
        rig.pipeline.kill()
        await asyncio.sleep(40)
        database = duckdb.connect()
        database.sql(views_sql(rig.folder("c").parent))

        rows = written(rig)
        frames = frame_bytes(rows["head"], rows["body"])
        query = "select id, receiver, server_time, clock, lag_s, frame from receptions order by id"
        assert database.sql(query).fetchall() == [
            (
                row["id"],
                f"r{row['receiver']}",
                row["server_time"],
                row["clock"],
                row["lag_s"],
                bytes(frame),
            )
            for row, frame in zip(rows, frames, strict=True)
        ]
        names = ["id", "seq", "after_seq", "incident", "receptions", "lat", "frame"]
        query = f"select {', '.join(names[:-2])}, lat::double, lower(hex(frame)) from verdicts"
        made = [rig.written_verdicts(f"shard-0-{i}").select(names).to_pylist() for i in range(2)]
        expected = [tuple(row.values()) for row in made[0] + made[1]]
        assert sorted(database.sql(query).fetchall(), key=str) == sorted(expected, key=str)
        stored = f"'{rig.folder('c')}/segments/*/*/verdicts-*.parquet'"
        ((implied, total),) = duckdb.sql(
            f"select count_if(receptions is null), count() from {stored}"
        ).fetchall()
        assert 0.1 < implied / total < 0.8  # so both forms were tried

    run(story, shards=2)


def test_export_can_read_the_other_frames_too(run):
    async def story(rig):
        await asyncio.sleep(140)
        rig.pipeline.kill()
        extent = await export.extent_of(rig.store, rig.layout)
        assert 1 < extent.archived.ends["receptions-0"] < extent.heard["receptions-0"]
        found = export.traffic(rig.history(), extent, other_frames=True)
        rows = np.concatenate([each.receptions async for each in found])
        fields, others = ["server_time", "head", "body", "receiver"], []
        for name, last in extent.heard.items():
            async for batch in (await rig.history().log(name)).batches(1, last):
                others += batch.squitters[fields].tolist() + batch.unplaced[fields].tolist()
        assert others and sorted(rows[rows["id"] == NO_ID][fields].tolist()) == sorted(others)
        assert len(rows) == extent.receptions + len(others)

    run(story)


def test_export_gives_each_track_point_once_from_the_archive_and_the_logs(run):
    async def story(rig):
        rig.tracked = 2
        await asyncio.sleep(140)
        rig.pipeline.kill()
        extent = await export.extent_of(rig.store, rig.layout)
        assert 1 < extent.archived.ends["shard-0-0"] < extent.shards["shard-0-0"]
        made = track_table(*(decode_tick(each).outcome for each in rig.world.entries("shard-0-0")))
        for _ in "before the rest is archived", "and after":
            found = [each async for each in export.tracks(rig.history(), extent)]
            rows = [row for table in found for row in table.drop_columns("tick").to_pylist()]
            assert rows == made.to_pylist() != []
            await asyncio.sleep(100)

    run(story, shards=1)


def test_export_reads_each_row_once_from_the_archive_and_the_logs(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(140)
        rig.pipeline.kill()
        extent = await export.extent_of(rig.store, rig.layout)
        assert 1 < extent.archived.ends["receptions-0"] < extent.heard["receptions-0"]
        found = [each async for each in export.traffic(rig.history(), extent)]
        rows = np.concatenate([each.receptions for each in found])
        assert np.sort(rows, order="id").tolist() == written(rig).tolist()
        assert extent.receptions == len(rows)
        made = by_aircraft([rig.written_verdicts(f"shard-0-{i}") for i in range(2)])
        named = np.concatenate([each.named["id"] for each in found]).tolist()
        assert sorted(named) == sorted(each for row in made for each in row["receptions"])
        assert by_aircraft([each async for each in export.verdicts(rig.history(), extent)]) == made

        period, asked = Period(START + 50, START + 70), []
        fetch = Sources.fetch
        monkeypatch.setattr(Sources, "fetch", lambda *a: asked.append(a[1]) or fetch(*a))
        found = by_aircraft(
            [each async for each in export.verdicts(rig.history(), extent, Selection(period))]
        )
        assert found == [row for row in made if period.since <= row["issued"] < period.until] != []
        assert len(asked) < extent.archived.number
        found = [each async for each in export.traffic(rig.history(), extent, period)]
        part = np.concatenate([each.receptions for each in found])
        assert set(rows["id"][period.has(sent(rows))]) == set(part["id"]) < set(rows["id"])

    run(story, shards=2)


def test_a_period_has_the_ticks_that_were_issued_while_a_segment_was_planned(run, monkeypatch):
    plan = Planner.plan

    async def plan_slowly(*arguments):
        await asyncio.sleep(8)
        return await plan(*arguments)

    async def story(rig):
        await asyncio.sleep(170)
        rig.pipeline.kill()
        extent = await export.extent_of(rig.store, rig.layout)
        period = Period(rig.segments()[1].time + 0.001, rig.now())
        found = by_aircraft(
            [each async for each in export.verdicts(rig.history(), extent, Selection(period))]
        )
        made = by_aircraft([rig.written_verdicts("shard-0-0")])
        assert found == [row for row in made if row["issued"] >= period.since]

    monkeypatch.setattr(Planner, "plan", plan_slowly)
    run(story)


def test_export_needs_no_new_log_for_an_ingest_node_that_has_never_run(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(10)
        added, open_log = NodeSpec("ingest-9", Role.INGEST, 9, "a", {}), rig.store.log
        rig.change_layout(nodes=[*rig.layout.nodes, added])

        async def without_room(name):
            assert name != "receptions-9"
            return await open_log(name)

        monkeypatch.setattr(rig.store, "log", without_room)
        await export.extent_of(rig.store, rig.layout)

    run(story)


def test_an_area_event_is_stored_once_however_many_operators_it_reaches():
    place = {"struck_lat": 60.0, "struck_lon": 25.0, "struck_radius_km": 80.0}
    times = {"issued": 9.0, "spoofed_from": 1.0, "spoofed_until": 8.0}
    event = AreaEvent(area_event="e1", state="opened", incident_count=3, **place, **times)
    notices = [Notice(event, {"north": 1}), Notice(event, {"south": 1}, repeat=True)]
    step = encode_step(Step(9.0, Position(0, [1]), [], {}, None, notices))
    _, files = encode_part(Part("alerts", {}), (1, 0), alerts([Row("alerts", 1, step)]), [])
    assert list(files) == ["area_events-0.parquet"]
    assert pq.read_table(BytesIO(*files.values())).to_pylist() == [asdict(event)]


def test_logs_keep_what_scorers_the_dispatcher_and_operators_may_read(run):
    async def story(rig):
        await asyncio.sleep(240)
        rig.pipeline.freeze()
        await asyncio.sleep(40)
        ticks = rig.world.entries("shard-0-0")
        bookmark = decode_progress(ticks[-1]).checkpoint
        start = decode_progress(ticks[bookmark.tick - 1])
        whole = decode_stamp(rig.world.entries("calibration")[start.calibration - 1]).whole
        assert await rig.first("receptions-1") == start.consumed[1].number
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


def test_a_backlog_is_cut_into_segments_of_bounded_size(run, monkeypatch):
    monkeypatch.setattr(planning, "MOST_RECEPTIONS", 300)

    async def story(rig):
        for archiver in rig.archivers.values():
            archiver.kill()
        await asyncio.sleep(200)
        for archiver in rig.archivers.values():
            archiver.revive()
        await asyncio.sleep(20)
        query = f"select count() from '{rig.folder('a')}/segments/*/*/receptions-*.parquet'"
        counts = duckdb.sql(f"{query} group by parse_dirpath(filename)").fetchnumpy()
        assert 200 < counts["count_star()"].max() <= 300
        assert await rig.first("receptions-0") > 150 / STEP_S
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_a_shard_with_fewer_ticks_does_not_take_the_input_away_from_the_others_verdicts(
    run, monkeypatch
):
    tick, calls = _Shard.tick, itertools.count()

    async def seldom(shard, *arguments):
        if shard.writer.name.endswith("0") or next(calls) % 2:
            await tick(shard, *arguments)

    async def story(rig):
        for archiver in rig.archivers.values():
            archiver.kill()
        await asyncio.sleep(300)
        for archiver in rig.archivers.values():
            archiver.revive()
        await asyncio.sleep(20)
        ends = [segment.ends for segment in rig.segments()]
        assert len(ends) > 5 and ends[-1]["receptions-0"] > 90
        assert all(each["receptions-0"] == each["shard-0-0"] for each in ends)
        await rig.assert_nothing_is_lost(rig.history())

    monkeypatch.setattr(_Shard, "tick", seldom)
    monkeypatch.setattr(planning, "MOST_TICKS", 10)
    run(story, shards=2)


def test_a_shard_whose_clock_is_ahead_is_archived_with_the_others(run, monkeypatch):
    tick = _Shard.tick

    async def ahead(shard, outcome, *arguments):
        issued = outcome.issued + 1800 * shard.writer.name.endswith("1")
        await tick(shard, msgspec.structs.replace(outcome, issued=issued), *arguments)

    async def story(rig):
        await asyncio.sleep(200)
        segments = rig.segments()
        assert len(segments) > 5 and segments[-1].through > rig.now() - 100
        assert all(each.ends["shard-0-1"] >= each.ends["shard-0-0"] - 1 for each in segments)

    monkeypatch.setattr(_Shard, "tick", ahead)
    monkeypatch.setattr(planning, "MOST_TICKS", 7)
    run(story, shards=2)


def test_an_idle_cluster_makes_few_files(run):
    async def story(rig):
        rig.hearing = False
        for _ in range(24 * 6):
            rig.skipped_s += 600
            await asyncio.sleep(1)
        assert 24 <= len(rig.segments()) <= 30
        assert sum(len(rig.files(machine)) for machine in "abc") <= 500

    run(story)


def test_an_old_incidents_evidence_comes_from_the_archive(run):
    async def story(rig):
        await asyncio.sleep(240)
        began = int(rig.now()) - 130
        feed = SimpleNamespace(heard=lambda _: Heard(rig.now(), delayed=False, partial=False))
        gateway = SimpleNamespace(node=rig.nodes["b"], feed=feed)
        rig.registry.apply(Change(operators=OPERATORS))
        opened = SimpleNamespace(aircraft=f"{AIRCRAFT[0]:06x}", time=began)
        ask = partial(read_evidence, gateway, "west", opened, began)
        from_log = await ask()
        rig.skipped_s = 7200
        await asyncio.sleep(40)
        assert await rig.first("shard-0-0") > (began + AFTER_S - START) / STEP_S
        assert await ask() == from_log and from_log["samples"]

    run(story)


def test_times_are_found_alike_in_the_archive_and_the_log(run):
    async def story(rig):
        await asyncio.sleep(240)
        rig.skipped_s = 7200
        await asyncio.sleep(40)
        written = [decode_progress(data) for data in rig.world.entries("shard-0-0")]
        log, kept = await rig.history().log("shard-0-0"), await rig.first("shard-0-0")
        assert 50 < kept < len(written)
        for number in (1, 37, kept - 1, kept, kept + 1, len(written)):
            assert await log.first_issued(written[number - 1].issued) == number

    run(story)


def test_a_replay_gets_each_ticks_input_for_its_aircraft_in_any_order(run, monkeypatch):
    monkeypatch.setattr(tape, "_RECENT_ENTRIES", 5)
    aircraft = frozenset(AIRCRAFT[:2].tolist())

    async def story(rig):
        await asyncio.sleep(240)
        entries = [rig.world.entries(log) for log in RECEPTION_LOGS]
        assert 20 < await rig.first("receptions-0") < len(entries[1])
        hops = np.cumsum(rig.random.choice([1, 1, 1, 0, -2, 3, 30], 150)) % len(entries[1])
        async with aclosing(tape.Tape(rig.history(), aircraft)) as past:
            for hop in hops.tolist():
                taken = await past.taken({0: hop, 1: hop}, {0: hop + 1, 1: hop + 1})
                for log, batch in zip(entries, taken, strict=True):
                    wanted = decode_batch(log[hop]).only(among(aircraft))
                    assert batch_meaning(batch) == batch_meaning(wanted)

    run(story, shards=3)


def test_it_follows_a_change_of_shards_and_keeps_each_first_checkpoint(run):
    async def story(rig):
        await asyncio.sleep(50)
        rig.change_layout(shard_counts=[1, 2])
        await asyncio.sleep(180)
        assert (await rig.newest()).ends["shard-1-1"] > 30
        assert await rig.first("receptions-0") > 40
        await rig.assert_nothing_is_lost(rig.history())
        for name in ("checkpoints-0-0", "checkpoints-1-0", "checkpoints-1-1"):
            checkpoints = await rig.history().ledger(name)
            assert (await checkpoints.get(1)).data == b"first"
        with pytest.raises(Trimmed):
            await checkpoints.get(3)

    run(story)


def test_only_a_retention_deletes_and_it_keeps_what_replays_an_incident(run):
    suspect = frozenset(AIRCRAFT[:1].tolist())

    async def story(rig):
        await asyncio.sleep(400)
        rig.suspect, began = AIRCRAFT[0], len(rig.world.entries("shard-0-0")) + 1
        await asyncio.sleep(20)
        rig.suspect, ended = 0, len(rig.world.entries("shard-0-0"))
        await asyncio.sleep(150)
        rig.let_days_pass(3)
        await asyncio.sleep(70)
        await rig.assert_nothing_is_lost(rig.history())
        author = Author(rig.now(), "somebody")
        rig.registry.apply(Change(settings=Settings(retention_days=2), author=author))
        rig.empty_the_disk("a")  # which is read first below, and refills while the others thin
        await asyncio.sleep(60)

        history, ticks = rig.history(), rig.world.entries("shard-0-0")
        checkpoints = await history.ledger("checkpoints-0-0")
        bookmark = decode_progress(ticks[began - 1]).checkpoint
        while not await checkpoints.holds(bookmark.number):
            bookmark = decode_progress(ticks[bookmark.tick - 1]).checkpoint
        assert bookmark.tick > 0
        kept = [each async for each in (await history.log("shard-0-0")).verdicts(began, ended)]
        made = by_aircraft([rig.written_verdicts("shard-0-0")])
        assert by_aircraft(kept) == [row for row in made if row["incident"]] != []
        receptions = await history.log("receptions-1")
        kept = [batch_meaning(each) async for each in receptions.batches(bookmark.tick + 1, ended)]
        made = map(decode_batch, rig.world.entries("receptions-1")[bookmark.tick : ended])
        assert kept == [batch_meaning(batch.only(among(suspect))) for batch in made]
        calibration = await history.log("calibration")
        whole = decode_stamp((await calibration.get(bookmark.tick)).data).whole
        assert len([entry async for entry in calibration.read(whole, ended)]) == ended - whole + 1
        assert not any([any(map(len, batch)) async for batch in receptions.batches(1, 20)])
        assert not await calibration.holds(1)
        rig.skipped_s += 3600
        await asyncio.sleep(150)
        drawn = await sample(rig.history(), [1], 1000, {"2"})
        await rig.assert_input_is_whole(min(each.tick for each in drawn))

    run(story)


def test_a_log_with_only_a_seal_has_had_no_engine(run):
    async def story(rig):
        shard = await _Shard.begin(rig.store, 7, 0)
        await shard.tick(random_outcome(rig.random, rig.now(), []), {}, 0, successors=2)
        assert await _ticks_by_engine(await rig.history().log("shard-7-0")) == {}

    run(story)


@pytest.mark.parametrize("engines", ["4554555555", "4444445455", "4545454545"])
def test_a_sample_keeps_to_its_engines_though_an_upgrade_was_undone(run, monkeypatch, engines):
    each_tick = iter(engines)
    monkeypatch.setattr(
        "tests.history.archive.rig.Progress",
        lambda *fields: Progress(*fields, engine=next(each_tick, "5")),
    )

    async def story(rig):
        await asyncio.sleep(44)  # some ticks have no verdicts, so the last engine needs a few
        rig.pipeline.kill()
        for engine in "45":
            drawn = await sample(rig.history(), [1], 1000, {engine})
            assert {each.engine for each in drawn} == {engine}

    run(story)


def test_a_trickle_of_receptions_is_archived_within_150_s(run, monkeypatch):
    monkeypatch.setattr(planning, "_WORTH_A_SEGMENT", 1e9)
    monkeypatch.setattr(planning, "MOST_TICKS", 6000)

    async def story(rig):
        await asyncio.sleep(900)
        times = [segment.time for segment in rig.segments()] + [rig.now()]
        assert max(np.diff(times)) < 130

    run(story)

"""What an export's selection gives, and how little it reads for it."""

import asyncio
import csv
import math
from itertools import pairwise
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.cli import _selecting
from skywatch.core.intake.records import CLOCKED, FRAME, RECEPTION
from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Jam, Notice
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.history.archive import blocks, catalogue, episodes, export, heard
from skywatch.history.archive.catalogue import Catalogue, Segment, number_of
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import Part
from skywatch.history.archive.opening import Archive, Query
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.selection import ALWAYS, Box, Period, Selection, Spells
from skywatch.history.archive.sources import Unavailable
from skywatch.history.archive.tables.contents import Contents, sent
from skywatch.history.archive.tables.frames import heads_of
from skywatch.live.gateway.history import Window
from skywatch.offline.files.recordings import read_frames
from skywatch.offline.files.writer import recording_writer, table_writer
from tests.core.intake.streams import START
from tests.history.archive.exported import frames_of
from tests.history.archive.rig import by_aircraft, random_outcome
from tests.history.archive.test_archive import written
from tests.live.delivery.outcomes import WEST, change
from tests.live.ingest.made_up import AIRCRAFT, RECEIVERS
from tests.storage.log.fake import simulate


def test_spells_that_overlap_are_joined_and_belong_to_one_aircraft_each():
    spells = Spells([(1, Period(10, 30)), (1, Period(20, 25)), (1, Period(40, 50)), (2, ALWAYS)])
    asked = [(1, 9), (1, 10), (1, 27), (1, 30), (1, 45), (2, -5), (2, 1e12), (3, 20), (0, 20)]
    heads, times = map(np.array, zip(*asked, strict=True))
    assert spells.has(heads | 0x8D000000, times).tolist() == [0, 1, 1, 0, 1, 1, 1, 0, 0]
    assert not Spells([]).has(heads, times).any()


def test_a_box_may_cross_the_antimeridian_and_takes_either_position():
    lon, true_lon = [179.0, -179.0, 0.0, 0.0, None], [None, None, None, 175.0, None]
    table = pa.table({"lat": [1.0] * 5, "lon": lon, "true_lat": [1.0] * 5, "true_lon": true_lon})
    assert Box(170, 0, -170, 2).has(table).tolist() == [1, 1, 0, 1, 0]
    assert Box(-170, 0, 170, 2).has(table).tolist() == [0, 0, 1, 1, 0]


@pytest.mark.parametrize("block", [blocks.BLOCK, 1])
def test_a_selection_gives_the_same_rows_as_a_filter_of_everything(
    run, tmp_path, monkeypatch, block
):
    monkeypatch.setattr(blocks, "BLOCK", block)

    async def story(rig):
        await asyncio.sleep(140)
        rig.pipeline.kill()
        extent, history = await export.extent_of(rig.store, rig.layout), rig.history()
        assert (await (await Catalogue.open(rig.store)).newest()).earliest > START - 60
        period, one = Period(START + 50, START + 135), int(AIRCRAFT[0])
        selection = Selection(period, (Spells([(one, ALWAYS)]),), (Box(0, -90, 180, 90),))
        made = by_aircraft([rig.written_verdicts(f"shard-0-{i}") for i in range(2)])
        made = [r for r in made if r["aircraft"] == f"{one:06x}" and period.has(r["issued"])]
        found = by_aircraft([each async for each in export.verdicts(history, extent, selection)])
        places = (("lat", "lon"), ("true_lat", "true_lon"))
        east = [r for r in made if any(r[a] is not None and (r[o] or -1) > 0 for a, o in places)]
        assert [] != found == east != made

        brief = [
            table.filter(period.has(table["issued"].to_numpy()))
            for log, last in extent.shards.items()
            async for table in (await history.log(log)).brief_verdicts(1, last, frozenset([one]))
        ]
        assert by_aircraft(brief) == [row | {"receptions": None} for row in made]

        selection, rows = selection._replace(areas=()), written(rig)
        (scratch := tmp_path / "scratch").mkdir()
        recording = Recording(scratch, len(rows), [*map(str, range(RECEIVERS))], selection)
        await export.gather(history, extent, selection, recording)
        rows = rows[period.has(sent(rows)) & (rows["head"] & 0xFFFFFF == one)]
        assert sorted(frames_of(recording)["id"]) == rows["id"].tolist() != []

    run(story, shards=2)


@pytest.mark.parametrize("running_s", [20, 200])
def test_verdicts_that_came_an_hour_late_are_found_by_when_their_messages_were_sent(
    run, monkeypatch, running_s
):
    def late_outcome(*arguments):
        outcome = random_outcome(*arguments)
        outcome.verdicts["time"] -= 3600
        return outcome

    monkeypatch.setattr("tests.history.archive.rig.random_outcome", late_outcome)

    async def story(rig):
        await asyncio.sleep(running_s)
        rig.pipeline.kill()
        extent, history = await export.extent_of(rig.store, rig.layout), rig.history()
        selection = Selection(Period(START - 3600, START - 3590), (), (Box(-180, -90, 180, 90),))
        made = rig.written_verdicts("shard-0-0")
        made = made.filter(selection.period.has(made["time"].to_numpy()))
        made = made.filter(selection.areas[0].has(made))
        found = by_aircraft([t async for t in export.verdicts_on(history, extent, selection)])
        assert set() < set(made["id"].to_pylist()) <= {row["id"] for row in found}
        spells = await export.spells_in(history, extent, selection)
        assert spells.has(heads_of(made), made["time"].to_numpy()).all()

    run(story)


def random_selection(random):
    def period():
        return Period(*np.sort(START + random.uniform(-20, 220, 2)))

    spells = Spells([(int(each), period()) for each in random.choice(AIRCRAFT, 6)])
    box = Box(*random.uniform(-2, 0, 2), *random.uniform(0, 2, 2))
    timed, spelled, boxed = random.random(3) < 0.6
    return Selection(period() if timed else ALWAYS, (spells,) * int(spelled), (box,) * int(boxed))


@pytest.mark.parametrize("running_s", [20, 110, 200])
def test_any_selection_is_a_filter_of_the_whole_however_much_is_archived(
    run, tmp_path_factory, running_s
):
    async def story(rig):
        rig.tracked = 3
        await asyncio.sleep(running_s)
        rig.pipeline.kill()
        extent, history = await export.extent_of(rig.store, rig.layout), rig.history()
        rows, found = written(rig), 0
        for selection in (random_selection(rig.random) for _ in range(12)):
            for kind in (export.verdicts, export.tracks):
                whole = [t.filter(selection.has(t)) async for t in kind(history, extent)]
                chosen = [table async for table in kind(history, extent, selection)]
                wanted, got = (
                    sorted(str(row) for table in each for row in table.to_pylist())
                    for each in (whole, chosen)
                )
                assert got == wanted
                found += len(got)
            receivers = [*map(str, range(RECEIVERS))]
            recording = Recording(tmp_path_factory.mktemp("r"), len(rows), receivers, selection)
            await export.gather(history, extent, selection, recording)
            wanted = selection.period.has(sent(rows)) & selection.in_spells(
                rows["head"], sent(rows)
            )
            ids = frames_of(recording)["id"]
            assert sorted(ids) == rows["id"][wanted].tolist()
        assert found

    run(story, shards=2)


def test_a_busy_period_after_idle_hours_is_given_enough_pieces(run):
    async def story(rig):
        await asyncio.sleep(10)
        rig.hearing = False
        for _ in range(20):
            rig.skipped_s += 3600
            await asyncio.sleep(35)
        rig.hearing, period = True, Period(rig.now())
        await asyncio.sleep(140)
        rig.pipeline.kill()
        extent = await export.extent_of(rig.store, rig.layout)
        rows = period.has(sent(written(rig))).sum()
        assert await export.rows_within(rig.store, extent, period) == pytest.approx(rows, rel=0.1)

    run(story)


@pytest.mark.parametrize("count", [60, 600])
def test_an_old_period_is_sought_only_in_the_blocks_that_reach_back_to_it(monkeypatch, count):
    """Segment 31 has a backlog of that time, and the manifest of 47 could not be read."""
    listed, opened = [Segment()], []

    class Listed(Catalogue):
        async def count(self):
            return len(listed) - 1

        async def get(self, number):
            return listed[number]

        async def read(self, first, last):
            for segment in listed[first : last + 1]:
                yield segment

        async def bisect(self, count, reached):
            return next(filter(reached, listed[1:])).number

    async def manifest(segment):
        if segment.number == 47:
            raise Unavailable(segment.name)
        times = (295.0 if segment.number == 31 else segment.time - 30, segment.time)
        return SimpleNamespace(parts=[Part("traffic", {}, times=times)])

    async def fetch(segment, _tables_of, _is_useless):
        opened.append(segment.number)
        return []

    async def story():
        sources = SimpleNamespace(manifest=manifest, fetch=fetch)
        for n in range(1, count + 1):
            archived = max(n - 2, 0)
            earliest = await blocks.earliest_after(listed[-1], archived, Listed(None), sources)
            listed.append(Segment(n, time=30.0 * n, archived=archived, earliest=earliest))
        query = Query("both", since=290, until=299)
        assert not [each async for each in Archive(None, sources).scan(count - 2, query, None)]

    monkeypatch.setattr(blocks, "BLOCK", 4)
    monkeypatch.setattr(Catalogue, "open", lambda _store: asyncio.sleep(0, Listed(None)))
    asyncio.run(story())
    assert opened == [9, 10, *range(31, 35), *range(47, 51)]


def twins_and_verdicts(random, messages=300):
    """Each message comes on two connections, up to minutes apart. Verdicts name either copy, both
    or neither, and bear the time of the one that was judged."""
    rows = np.zeros((messages, 2), RECEPTION)
    rows["id"], rows["connection"] = np.arange(rows.size).reshape(rows.shape), [1, 2]
    rows["head"] = 0x8D000000 | random.choice(AIRCRAFT, (messages, 1))
    rows["body"] = rows["clock"] = np.arange(1, messages + 1)[:, None]
    rows["flags"], rows["server_time"] = CLOCKED, random.uniform(0, 3000, (messages, 1))
    rows["server_time"][:, 1] += random.choice([0.1, 5, 20, 500], messages)
    rows = rows.ravel()
    verdicts = [
        {
            "frame": f"{row['head']:08x}{row['body']:014x}000000",
            "time": row["server_time"],
            "issued": row["server_time"] + 1,
            "receptions": [row["id"]] if random.random() < 0.7 else [-5],
        }
        for row in rows[random.random(len(rows)) < 0.7]
    ]
    return rows, pa.Table.from_pylist(verdicts)


@pytest.mark.parametrize("seed", range(3))
def test_periods_that_meet_have_the_rows_and_ids_of_the_whole_export(
    monkeypatch, tmp_path_factory, seed
):
    random = np.random.default_rng(seed)
    rows, verdicts = twins_and_verdicts(random)

    async def traffic(_history, _extent, period, aircraft, **_):
        wanted = np.isin(rows["head"] & 0xFFFFFF, [*(aircraft or AIRCRAFT)])
        yield heard.of(rows[wanted], verdicts, (), period)

    def exported(period):
        selection = Selection(period)
        recording = Recording(tmp_path_factory.mktemp("scratch"), len(rows), "a", selection)
        asyncio.run(export.gather(None, None, selection, recording))
        return frames_of(recording)[["id", "server_time"]].tolist()

    monkeypatch.setattr(export, "traffic", traffic)
    edges = [-math.inf, *np.sort(random.uniform(0, 3500, 100)), math.inf]
    assert [row for each in pairwise(edges) for row in exported(Period(*each))] == exported(ALWAYS)


def alert(aircraft, state, time, area_event=None):
    name, unknown = f"{aircraft:06x}", [None] * 5
    made = Alert(f"{name}-1000", state, name, "", time, time, "", *unknown, 60.0, 25.0)
    return Delivery(replace(made, area_event=area_event), {})


def test_an_area_event_has_its_incidents_its_jammed_aircraft_and_what_merged_into_it():
    name, other = "area-000001-1010", "area-000003-1020"
    place = {"issued": 1020, "since": 990, "until": 1020, "lat": 0, "lon": 0, "radius_km": 1}
    jam = Jam(area_event=other, aircraft=["000003"], operators=[], **place)
    circle = {"struck_lat": 0, "struck_lon": 0, "struck_radius_km": 1, "incident_count": 1}
    times = {"issued": 1200, "spoofed_from": 990, "spoofed_until": 1100}
    ended = Notice(AreaEvent(area_event=name, state="ended", **circle, **times), {})
    news = {
        1000: {"deliveries": [alert(1, "opened", 1000), alert(2, "opened", 1000)]},
        1010: {"deliveries": [alert(1, "updated", 1010, name)], "jams": [jam]},
        1030: {"jams": [replace(jam, aircraft=[], merged_into=name)]},
        1200: {"notices": [ended]},
        1300: {"deliveries": [alert(1, "closed", 1300, name)]},
    }

    async def scenario(world):
        store = world.store("a")
        writer = await (await store.log("alerts")).take_over()
        for time, told in news.items():
            await writer.append(
                encode_step(replace(Step(time, Position(0, []), [], {}, None), **told))
            )
        found = await episodes.find(store, [name], writer.last)
        assert found[:2] == ({"000001-1000"}, [(3, (960, 1130)), (1, (970, 1330))])
        assert name in found.events
        found = await episodes.find(store, ["000002-1000"], writer.last)
        assert found.spells == [(2, (970, math.inf))]
        both = await episodes.traffic_of(store, [name, "000002-1000"], writer.last, Selection())
        assert [(each.period, each.aircraft) for each in both] == [
            ((960, 1130), None),
            ((-math.inf, math.inf), {2}),
        ]
        with pytest.raises(InputError, match="no incident 000009-1000"):
            await episodes.find(store, ["000009-1000"], writer.last)

    simulate(scenario, 0)


def episode_in(news, name):
    async def scenario(world):
        writer = await (await world.store("a").log("alerts")).take_over()
        for time, told in news.items():
            step = replace(Step(time, Position(0, []), [], {}, None), **told)
            await writer.append(encode_step(step))
        found.append(await episodes.find(world.store("a"), [name], writer.last))

    found = []
    simulate(scenario, 0)
    return found[0]


def test_an_incident_that_closed_as_it_opened_has_its_whole_spoof():
    found = replace(change(1, "opened", WEST, began=2000, issued=2000), time=1001.0)
    opened = Alert.of(replace(found, spoofed_from=1000.0, spoofed_until=1055.0), None)
    told = [opened, replace(opened, state="closed", ending="cleared")]
    news = {2000: {"deliveries": [Delivery(each, {}) for each in told]}}
    assert episode_in(news, opened.incident).spells == [(1, (970, 1115))]


def test_an_area_event_has_each_of_its_spells_for_as_long_as_that_lasted():
    name = "area-000001-1000"
    spell = Spell("000001", "degraded", 990, 1000, area_event=name)
    news = {
        1000: {"spells": [spell, Spell("000002", "no_fix", 990, 1000)]},
        1100: {"spells": [replace(spell, last_seen=1090, ending="recovered")]},
    }
    assert episode_in(news, name).spells == [(1, (960, 1120))]


def jam_of(name, aircraft, since):
    place = {"issued": since, "since": since, "until": since, "lat": 0, "lon": 0, "radius_km": 1}
    return {"jams": [Jam(area_event=name, aircraft=[aircraft], operators=[], **place)]}


def end_of(name, until, heir=None):
    circle = {"struck_lat": 0, "struck_lon": 0, "struck_radius_km": 1, "incident_count": 1}
    times = {"issued": until, "spoofed_from": 0, "spoofed_until": until}
    event = AreaEvent(area_event=name, state="ended", merged_into=heir, **circle, **times)
    return {"notices": [Notice(event, {})]}


def test_an_area_event_has_all_that_merged_into_it_however_old_and_by_however_many_steps():
    spoof, first, second = "area-000001-1000", "area-000002-2000", "area-000003-3000"
    news = {
        1000: {"deliveries": [alert(1, "opened", 1000, spoof)]},
        1100: {"deliveries": [alert(1, "closed", 1100, spoof)]},
        2000: jam_of(first, "000002", 2000),
        2100: end_of(spoof, 2100, first),
        3000: jam_of(second, "000003", 3000),
        3100: end_of(first, 3100, second),
        4000: end_of(second, 4000),
    }
    spells = [(2, (1970, 4030)), (3, (2970, 4030)), (1, (970, 1130))]
    assert episode_in(news, second)[:2] == ({"000001-1000"}, spells)
    assert episode_in(news, first).spells == [spells[0], spells[2]]


@pytest.mark.parametrize(("ending", "until"), [("cleared", 1130), ("unheard", 2930)])
def test_an_incident_that_goes_without_positions_lasts_until_it_is_closed(ending, until):
    closed = replace(alert(1, "closed", 1100).alert, issued=2900, ending=ending)
    news = {1000: {"deliveries": [alert(1, "opened", 1000)]}}
    news[2900] = {"deliveries": [Delivery(closed, {})]}
    assert episode_in(news, "000001-1000").spells == [(1, (970, until))]


def test_other_frames_count_in_a_parts_times_and_an_older_part_is_not_skipped_by_its_own():
    unplaced = pa.table({"server_time": [52.0, 60.0], "lag_s": [2.0, 0.0]})
    assert Contents(others={"unplaced": unplaced}).times() == (50, 60)
    older = Part("traffic", {}, dict.fromkeys(["receptions", "unplaced"]), times=(30, 35))
    query = Query("both", since=50, until=55, other_frames=True)
    assert "unplaced" in query.tables_of(older)
    assert not query.tables_of(replace(older, times_have_others=True))


def test_a_period_ends_with_a_tick_that_was_issued_before_a_listing_and_saved_after(run):
    async def story(rig):
        await asyncio.sleep(140)
        rig.pipeline.kill()
        extent, history = await export.extent_of(rig.store, rig.layout), rig.history()
        made, decode = by_aircraft([rig.written_verdicts("shard-0-0")]), catalogue.decode_segment

        def listed_late(data):
            return replace(segment := decode(data), through=segment.through + 10)

        assert extent.archived.number > 1
        period = Period(until=rig.segments()[0].through + 10)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(catalogue, "decode_segment", listed_late)
            found = [each async for each in export.verdicts(history, extent, Selection(period))]
        assert by_aircraft(found) == [row for row in made if period.has(row["issued"])]

    run(story)


def test_a_box_has_the_spells_of_aircraft_that_only_a_track_puts_there(run):
    async def story(rig):
        rig.tracked = 1
        await asyncio.sleep(60)
        rig.pipeline.kill()
        extent, history = await export.extent_of(rig.store, rig.layout), rig.history()
        points = pa.concat_tables([each async for each in export.tracks(history, extent)])
        lat, lon = WEST
        selection = Selection(areas=(Box(lon - 1, lat - 1, lon + 1, lat + 1),))
        spells = await export.spells_in(history, extent, selection)
        assert len(points) and spells.has(heads_of(points), points["time"].to_numpy()).all()

    run(story)


def test_a_time_in_milliseconds_is_refused():
    with pytest.raises(ValueError, match="milliseconds"):
        _selecting.unix_time("1799150000000")
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"since": 1799150000000}, Window)


def test_no_cell_of_a_csv_is_a_formula(tmp_path):
    table = pa.table({"name": ["=1+1", " @x", "a-b", None], "all": [["-a", "b"], [], None, ["c"]]})
    table = table.append_column("lon", [[-1.5] * 4])
    with table_writer(tmp_path / "out.csv", table.schema) as write:
        write(table)
    with (tmp_path / "out.csv").open() as file:
        rows = list(csv.reader(file))[1:]
    assert [row[:2] for row in rows] == [["'=1+1", "'-a b"], ["' @x", ""], ["a-b", ""], ["", "c"]]
    assert {row[2] for row in rows} == {"-1.5"}


def test_a_receiver_whose_id_was_made_safe_is_still_known_to_score(tmp_path):
    ids, frames = ["=north", "south"], np.zeros(2, FRAME)
    frames["receiver"], frames["length"], frames["server_time"] = [0, 1], 14, START
    with recording_writer(tmp_path / "out.csv", ids) as write:
        write(frames)
    assert "'=north" in (tmp_path / "out.csv").read_text()
    assert np.concatenate([*read_frames([tmp_path / "out.csv"], ids)])["receiver"].tolist() == [
        0,
        1,
    ]


def test_one_aircraft_of_a_period_costs_no_other_shard_and_no_later_backlog(run, monkeypatch):
    one, opened, read = int(AIRCRAFT[0]), [], Folder.read

    def backlog(random, issued, heard, suspect):
        """All is judged a minute late, and the one aircraft only at first and at last."""
        is_away = START + 55 < issued < START + 200
        heard = heard[heard["head"] & 0xFFFFFF != one] if is_away else heard
        outcome = random_outcome(random, issued, heard, suspect)
        outcome.verdicts["time"] = START + 10
        return outcome

    def noted(folder, name, file, *place):
        opened.append((number_of(name), file.partition("-")[0]))
        return read(folder, name, file, *place)

    async def story(rig):
        await asyncio.sleep(400)
        rig.pipeline.kill()
        await asyncio.sleep(100)
        selection = Selection(Period(until=START + 170), (Spells([(one, ALWAYS)]),))
        extent = await export.judged_extent(rig.store, rig.layout, selection.aircraft)
        ((log, _),) = extent.shards.items()
        made = rig.written_verdicts(log)
        made = made.filter(selection.has(made))
        monkeypatch.setattr(Folder, "read", noted)
        found = [each async for each in export.verdicts(rig.history(), extent, selection)]
        assert by_aircraft(found) == by_aircraft([made]) != []
        for table, until in ("verdicts", 170), ("receptions", 55):
            last = next(each for each in rig.segments() if each.through >= START + until)
            assert max(number for number, name in opened if name == table) <= last.number

    monkeypatch.setattr("tests.history.archive.rig.random_outcome", backlog)
    run(story, shards=3)

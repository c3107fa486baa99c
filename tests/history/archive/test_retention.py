"""A retention deletes nothing that a verdict within it replays from."""

import asyncio

import pytest

from skywatch.cluster.registry import Author, Change, Settings
from skywatch.formats.alerts import Alert, Delivery
from skywatch.formats.receptions import decode_batch
from skywatch.formats.steps import Step
from skywatch.formats.tick import decode_progress
from skywatch.history.archive import trimming
from skywatch.live.gateway import evidence
from tests.live.ingest.made_up import AIRCRAFT

DAY_S = 86_400


def test_the_first_verdicts_after_a_long_stop_keep_their_input(run):
    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=1)))
        await asyncio.sleep(220)
        first_new = len(rig.world.entries("shard-0-0")) + 1
        rig.let_days_pass(3)
        await asyncio.sleep(300)
        await rig.assert_input_is_whole(first_new)
        assert rig.thinned("a")[:4] == [True] * 4
        issued = decode_progress(rig.world.entries("shard-0-0")[first_new - 1]).issued
        assert await rig.history().archive.whole_from() <= issued

    run(story)


def test_an_idle_ingest_node_holds_back_neither_thinning_nor_samples(run, monkeypatch):
    monkeypatch.setattr(trimming, "ENTRIES_FED_AGAIN", 10)

    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=1)))
        await asyncio.sleep(100)
        rig.hearers = 1
        await asyncio.sleep(300)
        old = len(rig.segments())
        rig.let_days_pass(3)
        began = rig.now()
        await asyncio.sleep(200)
        assert sum(rig.thinned("a")) >= old - 2
        assert await rig.history().archive.whole_from() < began

    run(story)


def test_an_incident_that_was_opened_afterwards_keeps_its_aircrafts_input(run, monkeypatch):
    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=1)))
        await asyncio.sleep(400)
        sent, aircraft = rig.now() - 370, f"{AIRCRAFT[0]:06x}"
        alert = Alert("late", "opened", aircraft, "", rig.now(), sent, "", *[None] * 5, 60.0, 25.0)
        unsent = [[Delivery(alert, {})]]

        def step(now, position, none, *rest):
            return Step(now, position, unsent.pop() if unsent else none, *rest)

        monkeypatch.setattr("tests.history.archive.rig.Step", step)
        await asyncio.sleep(100)
        rig.let_days_pass(3)
        await asyncio.sleep(200)
        assert rig.thinned("a")[0]
        log = await rig.history().log("receptions-0")
        kept = [batch.receptions.tolist() async for batch in log.batches(1, 15)]
        made = map(decode_batch, rig.world.entries("receptions-0")[:15])
        assert kept == [each.only(lambda a: a == AIRCRAFT[0]).receptions.tolist() for each in made]
        assert any(kept)

    run(story)


def test_a_short_incident_keeps_its_aircraft_for_as_long_as_its_evidence_runs(run):
    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=1)))
        await asyncio.sleep(100)
        rig.suspect, began = AIRCRAFT[0], rig.now()
        await asyncio.sleep(10)
        rig.suspect = 0
        await asyncio.sleep(400)

        async def around():
            log = await rig.history().log("shard-0-0")
            first = await log.first_issued(began - evidence.BEFORE_S)
            last = await log.first_issued(began + evidence.AFTER_S)
            tables = log.verdicts(first, last, frozenset(AIRCRAFT[:1]))
            return [tick async for table in tables for tick in table["tick"].to_pylist()]

        whole = await around()
        rig.let_days_pass(3)
        await asyncio.sleep(200)
        assert all(rig.thinned("a")[:12]) and whole and await around() == whole
        log = await rig.history().log("shard-0-0")
        first, last = await log.first_issued(began + 200), await log.first_issued(began + 230)
        assert not any([len(table) async for table in log.verdicts(first, last)])

    run(story)


async def points_of(rig, aircraft, last):
    tables = (await rig.history().log("shard-0-0")).tracks(1, last)
    rows = [row async for table in tables for row in table.to_pylist()]
    return [row for row in rows if row["aircraft"] == f"{aircraft:06x}"]


@pytest.mark.parametrize("named_by", ["points", "its closing alert"])
def test_an_incident_with_no_verdicts_keeps_its_track(run, monkeypatch, named_by):
    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=1)))
        rig.tracked, rig.jammed = 40, AIRCRAFT[0] * (named_by == "points")
        if not rig.jammed:
            now, aircraft = rig.now(), f"{AIRCRAFT[0]:06x}"
            alert = Alert("jammed", "closed", aircraft, "", now, now, "", *[None] * 5, 60.0, 25.0)
            unsent = [[Delivery(alert, {})]]

            def step(now, position, none, *rest):
                return Step(now, position, unsent.pop() if unsent else none, *rest)

            monkeypatch.setattr("tests.history.archive.rig.Step", step)
        await asyncio.sleep(400)
        whole = await points_of(rig, AIRCRAFT[0], 35)
        assert whole and await points_of(rig, AIRCRAFT[1], 35)
        rig.let_days_pass(3)
        await asyncio.sleep(200)
        assert await points_of(rig, AIRCRAFT[0], 35) == whole
        assert not await points_of(rig, AIRCRAFT[1], 35)

    run(story)


async def leap(rig, days):
    rig.skipped_s += days * DAY_S
    await asyncio.sleep(150)
    return any(rig.thinned("a"))


async def run_for(rig, days):
    for _ in range(round(24 * days)):
        await leap(rig, 1 / 24)
    return any(rig.thinned("a"))


@pytest.mark.parametrize("days", [365, 3])
def test_clocks_that_are_far_ahead_thin_nothing(run, days):
    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=2)))
        await asyncio.sleep(220)
        assert not await leap(rig, days)
        rig.hearing = False
        assert not await run_for(rig, 1.75)
        assert await run_for(rig, 0.5)  # as the days that followed count

    run(story)


@pytest.mark.parametrize("days", [365, 3])
def test_nor_do_they_with_a_retention_of_one_day(run, days):
    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=1)))
        await asyncio.sleep(220)
        assert not await leap(rig, days)

    run(story)


def test_a_retention_that_is_set_after_a_long_stop_counts_it(run):
    async def story(rig):
        await asyncio.sleep(220)
        await leap(rig, 365)
        author = Author(rig.now(), "somebody")
        rig.registry.apply(Change(settings=Settings(retention_days=30), author=author))
        assert await leap(rig, 0)

    run(story)


def test_lengthening_a_retention_under_fast_clocks_deletes_nothing(run):
    async def story(rig):
        rig.registry.apply(Change(settings=Settings(retention_days=30)))
        await asyncio.sleep(220)
        await leap(rig, 365)
        author = Author(rig.now(), "somebody")
        rig.registry.apply(Change(settings=Settings(retention_days=60), author=author))
        assert not await leap(rig, 0)

    run(story)

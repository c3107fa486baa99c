"""What a shard's writer does when regions and limits change."""

import asyncio
import threading

import pytest
from msgspec.structs import replace

from skywatch.cluster.logs import ALERTS, Shard
from skywatch.cluster.registry import Change, Registry
from skywatch.formats.alerts import Alert, Delivery
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.formats.tick import Bookmark, Progress, encode_tick
from skywatch.live.delivery import regions, routing
from skywatch.live.delivery.routing import FOLLOWS_S, Routing
from tests.live.delivery.outcomes import (
    BEGAN,
    EAST,
    OPERATORS,
    WEST,
    change,
    lost,
    outcome,
    point,
    verdict,
)
from tests.storage.log.fake import World

OWN, OTHER = OPERATORS
SWAPPED = [replace(OWN, region=OTHER.region), replace(OTHER, region=OWN.region)]


class Writer:
    async def start(self):
        self.registry, self.store = Registry(), World(0).store("a")
        self.log = await self.store.log("shard-0-0")
        self.registry.apply(Change(operators=OPERATORS))
        self.registry.confirm, self.now, self.unheard = self.confirm, 0.0, []
        self.writer = await self.log.take_over()
        self.progress = Progress(BEGAN, BEGAN, {}, 1, Bookmark(0, 0))
        self.earlier = []
        self.fail_over()
        return self

    async def confirm(self):
        while self.unheard:
            self.registry.apply(self.unheard.pop())

    def fail_over(self):
        self.routing = Routing(self.registry, self.log, self.store, lambda: self.now, self.earlier)

    async def reshard(self):
        shard = Shard(len(self.earlier) + 1, 0, 1)
        self.log, self.earlier = await self.store.log(shard.log), shard.ancestors([1] * 9)
        self.writer = await self.log.take_over()
        self.fail_over()

    async def tick(self, verdicts=(), gone=(), after_s=1.0):
        """Each operator's rows of the verdicts, and of the lost."""
        await self.routing.prepare(self.writer.last, self.progress)
        progress = replace(self.progress, now=self.progress.now + after_s, terms=None)
        tick = self.routing.tick(progress, outcome(verdicts, gone=gone))
        await self.writer.append(encode_tick(tick))
        self.progress = tick.progress
        return [
            {name: each.of(name).tolist() for name in each.operators}
            for each in (tick.routes.verdicts, tick.routes.lost)
        ]


@pytest.fixture
async def writer(monkeypatch):
    monkeypatch.setattr(routing, "_WAIT_S", 30)
    return await Writer().start()


def revision(aircraft, at, seq):
    row = verdict(aircraft, at, seq=seq)
    row["revision"] = 1
    return row


@pytest.mark.parametrize("failover", ["none", "at the change", "after it"])
async def test_revisions_and_lost_follow_their_verdicts_across_a_change(writer, failover):
    await writer.tick([verdict(1, WEST), verdict(2, WEST), verdict(3, (0, 0))])
    writer.registry.apply(Change(operators=SWAPPED))
    if failover == "at the change":
        writer.fail_over()
    assert await writer.tick([verdict(2, WEST, seq=2)]) == [{"east": [0]}, {}]
    if failover == "after it":
        writer.fail_over()
    revisions = [revision(2, WEST, 1), revision(2, WEST, 2), revision(3, EAST, 1)]
    assert await writer.tick(revisions) == [{"west": [0], "east": [1]}, {}]
    gone = [lost(1, WEST), lost(2, WEST)]
    assert await writer.tick(gone=gone, after_s=3600) == [{}, {"west": [0], "east": [1]}]
    await writer.tick(after_s=FOLLOWS_S)
    assert not writer.progress.terms.rerouting


async def test_only_a_changed_region_is_built_and_ticks_go_on_meanwhile(writer, monkeypatch):
    await writer.tick()
    built, done, build = [], threading.Event(), regions.region_polygons

    def slowly(packed):
        built.append(packed)
        assert done.wait(30)
        return build(packed)

    monkeypatch.setattr(regions, "region_polygons", slowly)
    monkeypatch.setattr(routing, "_WAIT_S", 0)
    writer.registry.apply(Change(operators=SWAPPED[:1]))
    for _ in range(3):
        assert await writer.tick([verdict(1, EAST)]) == [{"east": [0]}, {}]
    done.set()
    while "west" not in (await writer.tick([verdict(1, EAST)]))[0]:
        await asyncio.sleep(0.01)
    assert built == [OTHER.region]


async def test_each_tick_has_the_limits_that_it_was_made_under(writer):
    found = []
    for limit_km in (100, 100, 5, 5, 100):
        writer.registry.apply(Change(operators=[replace(OWN, resolution_km=limit_km)]))
        await writer.tick()
        found.append((writer.progress.terms.limits_km, writer.progress.terms.limits_from))
    assert found == [({}, 1), ({}, 1), ({"west": 5}, 3), ({"west": 5}, 3), ({}, 5)]


async def test_the_first_tick_after_a_pause_has_what_changed_during_it(writer):
    await writer.tick()
    writer.unheard.append(Change(operators=[replace(SWAPPED[0], resolution_km=5)]))
    writer.now += 4
    assert await writer.tick([verdict(1, WEST)]) == [{}, {}]
    assert writer.progress.terms.limits_km == {"west": 5}


@pytest.mark.parametrize("start", ["followed", "cold", "resharded"])
async def test_a_new_writers_first_points_reach_an_incidents_distant_operator(writer, start):
    points = replace(outcome([]), tracks=point(1, EAST, began=BEGAN))
    await writer.tick([verdict(1, WEST, began=BEGAN)])
    last = writer.routing.tick(writer.progress, points)
    writer.fail_over()
    if start == "resharded":
        await writer.reshard()
    writer.routing.take_up([last] * (start == "followed"))
    await writer.routing.prepare(writer.writer.last, writer.progress)
    assert writer.routing.is_ready_for(points) == (start == "followed")
    if start != "followed":
        await writer.routing.finish_recalling()
    assert writer.routing.tick(writer.progress, points).routes.tracks.operators == ["east", "west"]


async def test_a_new_writer_learns_an_incidents_earlier_operators_from_its_alerts(writer):
    told = Delivery(Alert.of(change(1, "opened", WEST), None), {"west": 1})
    dispatcher = await (await writer.store.log(ALERTS)).take_over()
    await dispatcher.append(encode_step(Step(BEGAN, Position(0, []), [told], told.seqs, None)))
    await writer.tick()
    points = replace(outcome([]), tracks=point(1, EAST, began=BEGAN))
    async with asyncio.timeout(30):
        while writer.routing.tick(writer.progress, points).routes.tracks.operators == ["east"]:
            await asyncio.sleep(0.02)
    assert writer.routing.tick(writer.progress, points).routes.tracks.operators == ["east", "west"]


@pytest.mark.parametrize(
    "steps", ["reshard", "tick reshard", "reshard tick fail_over", "reshard reshard"]
)
async def test_lost_follows_its_verdict_across_a_change_and_then_a_reshard(writer, steps):
    await writer.tick([verdict(1, WEST)])
    writer.registry.apply(Change(operators=SWAPPED))
    for step in steps.split():
        if running := getattr(writer, step)():
            await running
    assert await writer.tick([revision(1, WEST, 1)], [lost(1, WEST)]) == [{"west": [0]}] * 2

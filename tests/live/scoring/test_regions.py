"""Calibrators and learners that share out three regions, on simulated storage."""

import asyncio
import functools

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.cluster.config import Role
from skywatch.cluster.logs import CALIBRATION
from skywatch.cluster.registry import Change
from skywatch.core.learning.regions import division
from skywatch.core.model.clocks import ISLAND_BITS
from skywatch.history.models.parts import Models
from skywatch.live.learning import contributions
from skywatch.live.learning.calibrator import _Student
from skywatch.live.learning.enquiry import ask_calibrator
from skywatch.live.learning.pool import dealt
from tests.live.scoring.world import SKY, Cluster, receivers, sky
from tests.storage.log.fake import MACHINES, now, simulate


@pytest.fixture(autouse=True)
def small_regions(monkeypatch):
    monkeypatch.setattr(division, "MOST_RECEIVERS", 10)
    monkeypatch.setattr(division, "GUESTS_WITHIN_KM", 70)
    monkeypatch.setattr(contributions, "_PIECE_BYTES", 1500)


class Regional(Cluster):
    """With a calibrator on every machine."""

    def start(self, *roles):
        first, *_ = calibrators = self.layout.with_role(Role.CALIBRATOR)
        for machine in set(MACHINES) - {spec.machine for spec in calibrators}:
            third = replace(first, name="calibrator-c", machine=machine)
            self.layout = replace(self.layout, nodes=[*self.layout.nodes, third])
        super().start(*roles)

    @functools.cached_property
    def models(self):
        return Models(self.world.store())

    async def model(self):
        return await self.models.at(len(self.world.entries(CALIBRATION)))

    async def ages_s(self):
        """Of each region's clocks, at the median."""
        model, time = await self.model(), self.views[self.active("calibrator")].now()
        homes, clocks = division.division_of(model.sites).homes, model.clocks
        ages_s = np.where(clocks["island"] > 0, time - clocks["vouched"], np.inf)
        return np.array([np.median(ages_s[homes == home]) for home in range(homes.max() + 1)])

    def a_helper(self):
        """A calibrator that is not on duty and has one region, and that region."""
        for spec in self.layout.with_role(Role.CALIBRATOR):
            facts = self.views[spec.name].facts
            if facts["duty"] == "standby" and facts["regions"].isdigit():
                return spec.name, int(facts["regions"])
        raise AssertionError("none")


@pytest.mark.parametrize("seed", range(2))
def test_every_region_is_learned_and_each_verdict_names_a_saved_model(seed):
    async def scenario(world):
        cluster = Regional(world)
        await asyncio.sleep(25)
        model = await cluster.model()
        assert len(await cluster.ages_s()) == 3 and (await cluster.ages_s()).max() < 5
        assert len({*model.all_clocks["island"] >> ISLAND_BITS} - {0}) == 3
        assert model.guests["island"].any()
        assert (model.cells.coverage["level_spread_db"] != 6).all() and model.cells.outcomes.any()
        assert len(world.entries(CALIBRATION)) < 1.3 * now()
        homes = division.division_of(model.sites).homes
        bus = world.store().bus
        dossiers = [await ask_calibrator(bus, row) for row in np.unique(homes, True)[1].tolist()]
        assert all(dossier.aircraft is not None for dossier in dossiers)
        ticks = cluster.ticks()
        for tick in ticks[::10]:
            saved = await cluster.models.at(tick.progress.calibration)
            assert saved.version == tick.outcome.model
        assert (
            len({each.aircraft for t in cluster.all_ticks() for each in t.outcome.incidents}) == 4
        )

    simulate(scenario, seed)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_calibrator_that_fails_costs_only_its_region_a_few_seconds(fault):
    async def scenario(world):
        cluster = Regional(world)
        await asyncio.sleep(20)
        name, region = cluster.a_helper()
        getattr(cluster.nodes[name], fault)()
        ages_s = [await asyncio.sleep(0.5) or await cluster.ages_s() for _ in range(20)]
        assert np.delete(ages_s, region, axis=1).max() < 5
        assert 4 < np.max(ages_s, axis=0)[region] < 10 and ages_s[-1].max() < 5
        cluster.nodes[name].revive()
        for _ in range(14):
            await asyncio.sleep(1)
            assert (await cluster.ages_s()).max() < 8
        assert cluster.views[name].facts["regions"].isdigit()

    simulate(scenario, 3)


def test_the_others_keep_their_regions_when_the_one_on_duty_dies():
    async def scenario(world):
        cluster = Regional(world)
        await asyncio.sleep(20)
        dead, (name, region) = cluster.active("calibrator"), cluster.a_helper()
        cluster.nodes[dead].kill()
        del cluster.views[dead]
        await asyncio.sleep(13)
        assert (await cluster.ages_s()).max() < 5
        assert str(region) in cluster.views[name].facts["regions"]

    simulate(scenario, 4)


def test_a_region_that_falls_behind_says_so_and_holds_up_no_other(monkeypatch):
    slow, revise = [], _Student.revise_if_due

    async def slowly(self, *arguments):
        await asyncio.sleep(3.0 * (self._node.name in slow))
        return await revise(self, *arguments)

    async def scenario(world):
        cluster = Regional(world)
        await asyncio.sleep(15)
        name, region = cluster.a_helper()
        slow.append(name)
        for _ in range(26):
            await asyncio.sleep(1)
            assert np.delete(await cluster.ages_s(), region).max() < 5
        alarms = {name: [*view.alarms.values()] for name, view in cluster.views.items()}
        assert f"region {region} cannot keep up" in alarms.pop(name)[0]
        assert not any(alarms.values())
        assert cluster.views[name].facts[f"region_{region}_lag_s"] > 3

    monkeypatch.setattr(_Student, "revise_if_due", slowly)
    simulate(scenario, 5)


@pytest.mark.parametrize("known", [10, 20])
def test_clocks_outlast_the_drawing_of_new_borders(known):
    async def scenario(world):
        cluster = Regional(world, known=known)
        await asyncio.sleep(18)
        usable = (await cluster.model()).clocks["island"] > 0
        cluster.registry.apply(Change(dict(enumerate(receivers()))))
        for _ in range(22):
            await asyncio.sleep(1)
            assert ((await cluster.model()).clocks["island"][:known][usable] > 0).mean() > 0.8
        assert usable.sum() >= 4 and len((await cluster.model()).clocks) == SKY.receivers
        assert (await cluster.ages_s()).max() < 5

    simulate(scenario, 6)


def test_regions_begin_only_when_an_upgrade_is_finished(monkeypatch):
    async def scenario(world):
        monkeypatch.setattr(edition, "in_force", 2)
        cluster = Regional(world)
        await asyncio.sleep(18)
        model = await cluster.model()
        assert not len(model.guests) and 0 < model.clocks["island"].max() < 1 << ISLAND_BITS
        monkeypatch.setattr(edition, "in_force", 3)
        for _ in range(12):
            await asyncio.sleep(1)
            assert (await cluster.ages_s()).max() < 8
        assert len({*(await cluster.model()).clocks["island"] >> ISLAND_BITS} - {0}) == 3

    simulate(scenario, 7)


def test_a_part_that_is_lost_on_the_way_spoils_no_later_one(monkeypatch):
    send, sent = contributions.Contributions._send, []

    async def lossy(self, post, series, number, entry):
        sent.append(number)
        if len(sent) % 11:
            await send(self, post, series, number, entry)

    async def scenario(world):
        cluster = Regional(world)
        await asyncio.sleep(15)
        for _ in range(20):
            await asyncio.sleep(1)
            assert (await cluster.ages_s()).max() < 8
        assert sent.count(1) > 5
        assert (
            len({each.aircraft for t in cluster.all_ticks() for each in t.outcome.incidents}) == 4
        )

    monkeypatch.setattr(contributions.Contributions, "_send", lossy)
    simulate(scenario, 8)


@pytest.mark.parametrize("seed", range(3))
def test_after_random_faults_each_region_has_one_holder_and_no_honest_aircraft_an_incident(seed):
    async def scenario(world):
        cluster = Regional(world, known=SKY.receivers - seed % 3)
        await asyncio.sleep(8)
        teachers = [n for name, n in cluster.nodes.items() if name.startswith(("calib", "learn"))]
        joining = Change(dict(enumerate(receivers())))
        asyncio.get_running_loop().call_later(5, cluster.registry.apply, joining)
        await world.torment(teachers, 10)
        await asyncio.sleep(max(45 - now(), 15))
        for role in Role.CALIBRATOR, Role.LEARNER:
            views = (cluster.views[spec.name] for spec in cluster.layout.with_role(role))
            held = " ".join(view.facts["regions"] for view in views).replace("-", "")
            assert sorted(held.split()) == [*"012"]
        alerted = {
            int(each.aircraft, 16) for t in cluster.all_ticks() for each in t.outcome.incidents
        }
        assert alerted <= {episode.aircraft for episode in sky()[0].episodes}

    simulate(scenario, seed)


@pytest.mark.parametrize(
    ("holders", "others", "steady", "after"),
    [
        ("???", "abc", "", "abc"),
        ("???", "", "", "ddd"),
        ("abc", "ac", "ac", "adc"),
        ("adc", "abc", "ac", "adc"),
        ("adc", "abc", "abc", "abc"),
        ("aaaa", "ab", "ab", "baaa"),
    ],
)
def test_regions_are_dealt_evenly_with_few_moves(holders, others, steady, after):
    assert dealt(holders, "d", [*others], [*steady]) == [*after]

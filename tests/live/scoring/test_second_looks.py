"""Second looks by the production nodes, on simulated storage. SKYWATCH_SEEDS=0:50 runs more."""

import asyncio
import functools
import os
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from skywatch.base.records import join
from skywatch.cluster.config import Config, Role
from skywatch.core.engine.backlogs import OWED
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import TICK_S
from skywatch.core.learning.regions import division
from skywatch.core.second_look import look, planning
from skywatch.history.archive.past import History
from skywatch.history.replay.choosing import find_all
from skywatch.history.replay.findings import findings_naming, is_found_again
from skywatch.history.replay.running import replay
from skywatch.live.delivery import node as dispatcher
from skywatch.live.learning import looker
from skywatch.live.scoring.desk import OVERDUE_S
from skywatch.testbed.simulator.scenario import Attack, Jamming, Spoof
from skywatch.testbed.simulator.simulation import START, Simulation
from tests.live.delivery.hosts import InProcess
from tests.live.scoring import world as worlds
from tests.live.scoring.world import Cluster
from tests.storage.log.fake import now, simulate

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:2").split(":")))
HELD_S, MOVED_S, BACK_S, END_S = 20, 40, 46, 60
SKY = replace(
    worlds.SKY,
    aircraft=24,
    duration_s=END_S,
    quiet_s=HELD_S + 4,
    jamming=Jamming(Attack(Spoof.JUMP, 2), aircraft=4, dropout=0, after_s=0, lasts_s=12),
)


@functools.cache
def sky():
    """The first ingest node has every feeder, until they give up on it and move to the second."""
    simulation, batches = Simulation(SKY), []
    frames = np.concatenate([second.frames for second in simulation])
    ticks = np.ceil((frames["server_time"] - START) / TICK_S)
    for moved in False, True:
        intake, own = Intake(), (ticks * TICK_S > MOVED_S) == moved
        taken = (intake.take(frames[own & (ticks == n)], START + n * TICK_S) for n in range(1, 700))
        batches.append([*taken])
    return simulation, batches


entries = functools.cache(worlds.entries.__wrapped__)


@pytest.fixture(autouse=True)
def this_sky(monkeypatch):
    monkeypatch.setattr(worlds, "sky", sky)
    monkeypatch.setattr(worlds, "entries", entries)
    role = SimpleNamespace(run=lambda node: dispatcher.serve(node, InProcess()))
    monkeypatch.setitem(worlds.ROLES, Role.DISPATCHER, role)


async def with_its_log_passed_over(world):
    cluster = Cluster(world)
    await asyncio.sleep(HELD_S)
    cluster.slow_until_s[0] = BACK_S
    await asyncio.sleep(BACK_S - HELD_S)
    return cluster


def put_off_looks(monkeypatch, until_s):
    plan = looker.plan
    monkeypatch.setattr(looker, "plan", lambda owed: plan(owed[: len(owed) * (now() > until_s)]))


async def check_each_spoof_has_one_incident_that_replays(cluster):
    await cluster.settle(max(END_S, now()) + 20)
    changes = [change for tick in cluster.all_ticks() for change in tick.outcome.incidents]
    opened = [change for change in changes if change.state == "opened"]
    spoofed = sorted(f"{episode.aircraft:06x}" for episode in sky()[0].episodes)
    assert sorted(change.aircraft for change in opened) == spoofed and len(spoofed) == 4
    assert not [each for each in cluster.warnings if "differently" in each.get("cause", "")]

    config = Config(folder=Path(), layout=cluster.layout, password="")
    history, counts = History(config, cluster.world.store()), cluster.layout.shard_counts
    naming = {v["incident"]: v["id"] for v in cluster.verdicts().to_pylist() if v["incident"]}
    ids = [*(change.verdict_id for change in opened), *naming.values()]
    stored = [*(await find_all(history, counts, ids)).values()]
    assert all([each.identical async for each in replay(history, stored, {})])
    findings = {name: each async for name, each in findings_naming(history, counts, stored)}
    assert findings.keys() == {change.incident for change in opened}
    for finding in findings.values():
        assert await is_found_again(history, finding)
    return history, finding


def test_short_spoofs_in_a_log_that_was_passed_over_are_alerted_soon_after_its_return():
    async def scenario(world):
        cluster = await with_its_log_passed_over(world)
        history, finding = await check_each_spoof_has_one_incident_that_replays(cluster)
        changes = [change for tick in cluster.all_ticks() for change in tick.outcome.incidents]
        assert max(change.issued for change in changes) < START + BACK_S + 12
        assert not cluster.warnings
        unheard = msgspec.structs.replace(finding, entries={0: (1, 10 * HELD_S)})
        assert not await is_found_again(history, unheard)

    simulate(scenario, 0)


def test_a_look_that_has_waited_reads_little_of_what_was_recorded_meanwhile(monkeypatch):
    async def scenario(world):
        put_off_looks(monkeypatch, BACK_S + 14)
        monkeypatch.setattr(planning, "_OTHERS_S", 2.0)
        cluster = await with_its_log_passed_over(world)
        _, finding = await check_each_spoof_has_one_incident_that_replays(cluster)
        assert finding.entries[1][1] < 10 * (BACK_S + 10)

    simulate(scenario, 0)


def test_a_look_that_is_overdue_shows_in_the_ticks_and_in_status_until_it_is_taken(monkeypatch):
    async def scenario(world):
        put_off_looks(monkeypatch, BACK_S + OVERDUE_S + 45)
        cluster = await with_its_log_passed_over(world)

        def signs():
            alarms = [*cluster.views[cluster.active("learner")].alarms.values()]
            return bool(cluster.ticks()[-1].progress.unlooked), ["held up" in it for it in alarms]

        await asyncio.sleep(OVERDUE_S)
        assert signs() == (False, [])
        await asyncio.sleep(44)  # an idle shard seldom commits
        assert signs() == (True, [True])
        await check_each_spoof_has_one_incident_that_replays(cluster)
        await asyncio.sleep(40)
        assert signs() == (False, [])

    simulate(scenario, 0)


@pytest.mark.parametrize("one_dies", [False, True])
def test_the_learners_of_a_large_network_share_the_looks(one_dies, monkeypatch):
    monkeypatch.setattr(division, "MOST_RECEIVERS", 10)
    monkeypatch.setattr(division, "GUESTS_WITHIN_KM", 70)
    monkeypatch.setattr(looker, "WORTH_SHARING", 0)
    take, taken, dying = looker.take, {}, asyncio.Event()

    def noted(look, logged, model):
        taken.setdefault(logged._node.name, set()).update(look.aircraft)
        dying.set()
        return take(look, logged, model)

    async def scenario(world):
        cluster = await with_its_log_passed_over(world)
        await dying.wait()
        if one_dies:
            (victim := cluster.nodes[next(iter(taken))]).kill()
            await asyncio.sleep(25)
            assert len([c for t in cluster.all_ticks() for c in t.outcome.incidents]) >= 4
            victim.revive()
        await check_each_spoof_has_one_incident_that_replays(cluster)

    monkeypatch.setattr(looker, "take", noted)
    simulate(scenario, 0)
    first, second = taken.values()
    assert first and second and bool(first & second) == one_dies


@pytest.mark.parametrize("victims", ["writers", "scorers", "learner", "reshard"])
def test_a_failure_between_two_findings_loses_and_repeats_none(victims, monkeypatch):
    async def scenario(world):
        reported, report = asyncio.Event(), looker._report

        async def report_and_tell(*args):
            await report(*args)
            if args[-1].findings:
                reported.set()

        monkeypatch.setattr(look, "MOST_ACCUSED", 1)
        monkeypatch.setattr(looker, "_report", report_and_tell)
        cluster = await with_its_log_passed_over(world)
        await reported.wait()
        names = {
            "writers": [cluster.active("scorer-0"), cluster.active("scorer-1")],
            "scorers": [name for name in cluster.nodes if name.startswith("scorer")],
            "learner": [cluster.active("learner")],
            "reshard": [],
        }[victims]
        for name in names:
            cluster.nodes[name].kill()
        if victims == "reshard":
            cluster.reshard(3)
            for name, view in cluster.views.items():
                if name.startswith("learner"):
                    view.config = msgspec.structs.replace(view.config, layout=cluster.layout)
        await asyncio.sleep(15)
        for name in names:
            cluster.nodes[name].revive()
        await check_each_spoof_has_one_incident_that_replays(cluster)

    simulate(scenario, 1)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_faults_during_a_look_lose_and_repeat_no_incident(seed):
    async def scenario(world):
        cluster = await with_its_log_passed_over(world)
        await world.torment(world.nodes, 20)
        await check_each_spoof_has_one_incident_that_replays(cluster)

    simulate(scenario, seed)


def test_a_look_at_an_old_span_that_never_ends_holds_up_no_new_one(monkeypatch):
    hand_in, take, stuck = looker.hand_in, looker.take, []

    async def with_an_old_span(*args):
        owed = await hand_in(*args)
        old = np.array([(START - 5000, START - 4000, START, 1, 0, np.nan, np.nan)], OWED)
        return msgspec.structs.replace(owed, spans=join([owed.spans, old]))

    async def slowly(look, *rest):
        if look.until < START:
            stuck.append(look)
            await asyncio.Event().wait()
        async for found in take(look, *rest):
            yield found

    async def scenario(world):
        await check_each_spoof_has_one_incident_that_replays(await with_its_log_passed_over(world))

    monkeypatch.setattr(looker, "hand_in", with_an_old_span)
    monkeypatch.setattr(looker, "take", slowly)
    simulate(scenario, 0)
    assert len(stuck) == 1


def test_a_look_that_fails_is_taken_again_and_those_before_it_are_not(monkeypatch):
    take, starts = looker.take, []

    def failing_once(look, *rest):
        starts.append(look.since)
        if len(starts) == 2:
            raise TimeoutError
        return take(look, *rest)

    async def scenario(world):
        await check_each_spoof_has_one_incident_that_replays(await with_its_log_passed_over(world))

    monkeypatch.setattr(planning, "LONGEST_LOOK_S", 10)
    monkeypatch.setattr(looker, "take", failing_once)
    simulate(scenario, 0)
    assert [starts.count(since) for since in starts[:2]] == [1, 2]

"""No side job holds up an alert, none fails unseen, and no fault changes a spell.

SKYWATCH_SEEDS=0:300 runs more seeds.
"""

import asyncio
import os
import random
import signal

import pytest
import structlog

from skywatch.cluster.logs import shard_log
from skywatch.core.engine.outcome import Verdict
from skywatch.formats import coverage
from skywatch.live.delivery import passes, tenure, watcher_link, webhooks
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.delivery.outlooks import Outlooks
from skywatch.live.delivery.spells import Spells
from skywatch.live.delivery.watch import Watch
from skywatch.live.delivery.watcher_link import NAMING_S, Processes
from tests.live.delivery.outcomes import WEST, change
from tests.live.delivery.stage import Script, Stage, facts
from tests.live.gateway import rig as rigs
from tests.live.gateway.rig import Rig, Stream, until
from tests.storage.log.fake import now, simulate

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:4").split(":")))
FAULT_S, REPAIR_S = 30, 70


@pytest.fixture(autouse=True)
def plain_logs():
    """Drawing tracebacks in colour would take most of the time."""
    with structlog.testing.capture_logs():
        yield


def steady():
    """A jam, and a spoof every 10 s. Some spells begin and end while the fault lasts."""
    script = Script()
    for number in range(1, 10):
        script.spoof(number, 10 * number, [(Verdict.SUSPECT, 5), (Verdict.CLEAN, 31)])
        script.listed("no_fix", 0x100 + number, 12, 100)
        script.listed("no_fix", 0x200 + number, 10 * number, 10 * number + 6)
    return script


@pytest.mark.parametrize("seed", SEEDS)
def test_failovers_change_no_spell(seed):
    script, rng = Script.drawn(seed), random.Random(seed)

    async def failovers(world):
        stage = await Stage.set(world, script, "ab")
        while now() < 150:
            await asyncio.sleep(rng.uniform(2, 14))
            (victim := stage.dispatchers[rng.choice("aab")]).kill()
            await asyncio.sleep(rng.uniform(0, 3))
            victim.revive()
        await stage.until(280)
        return stage.spells

    assert facts(simulate(failovers, seed)) == facts(script.undisturbed(280))


def failing(real):
    def work(*given):
        if FAULT_S < now() < REPAIR_S:
            raise RuntimeError("planted")
        return real(*given)

    return work


@pytest.mark.parametrize(
    ("job", "owner", "name"),
    [
        (Job.EVENTS, Spells, "take"),
        (Job.EVENTS, Watch, "group"),
        (Job.EVENTS, Watch, "review"),
        (Job.EVENTS, None, "pause"),
        (Job.WARNINGS, Watch, "place_source"),
        (Job.MAP, passes.PassCounter, "take_affected"),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_a_fault_in_the_watcher_delays_only_its_own_answers(monkeypatch, job, owner, name):
    script, expected = steady(), facts(steady().undisturbed(150))
    if name == "place_source":
        monkeypatch.setattr(Outlooks, "take", lambda own, *_: own.unfitted.update(any=dict))
    if owner:
        monkeypatch.setattr(owner, name, failing(getattr(owner, name)))

    async def fault(world):
        stage, said = await Stage.set(world, script), []
        for second in range(20, 150):
            await stage.until(second + 0.5)
            is_paused = not owner and FAULT_S <= second < REPAIR_S
            (stage.hosts.running.clear if is_paused else stage.hosts.running.set)()
            assert not stage.gateway.alerts_stalled()
            said += [second] * stage.gateway.alerts_stalled(job)
            assert second != REPAIR_S - 5 or job.value in stage.node.alarms
        assert not stage.node.alarms
        return stage.spells, stage.alert_waits_s(), said

    spells, waits_s, said = simulate(fault, 0)
    assert facts(spells) == expected
    assert len(waits_s) == 18 and max(waits_s) < NAMING_S + 0.1
    assert {*range(FAULT_S + 6, REPAIR_S)} <= {*said} <= {*range(FAULT_S, REPAIR_S + 20)}


def test_a_jam_that_came_and_went_while_the_watcher_was_stuck_has_its_event():
    script = Script()
    for number in range(8):
        script.listed("no_fix", 0x100 + number, FAULT_S + 2, FAULT_S + 14)

    async def fault(world):
        await (stage := await Stage.set(world, script)).until(FAULT_S)
        stage.hosts.running.clear()
        await stage.until(REPAIR_S)
        stage.hosts.running.set()
        await stage.until(REPAIR_S + 10)
        return stage.spells, [each.event for step in stage.steps for each in step.notices]

    spells, (event,) = simulate(fault, 0)
    assert [each.area_event for each in spells] == [event.area_event] * 8


@pytest.mark.parametrize("hangs", [False, True])
@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (webhooks.Webhooks, "run"),
        (passes, "save"),
        (passes, "add_up_days"),
        (tenure.Tenure, "_address_warnings"),
        (tenure.Tenure, "_watch_coverage"),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_a_fault_in_another_side_job_ends_no_tenure(monkeypatch, owner, name, hangs):
    starts = []

    async def planted(*_):
        starts.append(now())
        await asyncio.sleep(1000 if hangs else 1)
        raise RuntimeError("planted")

    async def fault(world):
        await (stage := await Stage.set(world, steady())).until(55)
        return stage.alert_waits_s(), stage.hosts.started, [*stage.node.alarms.values()]

    monkeypatch.setattr(owner, name, planted)
    waits_s, watchers, alarms = simulate(fault, 0)
    assert len(waits_s) == 6 and max(waits_s) < NAMING_S + 0.1 and watchers == 1
    assert hangs or (len(starts) > 3 and "planted" in alarms[0])


def test_a_coverage_map_that_cannot_be_read_makes_only_gaps_delayed():
    async def fault(world):
        await (stage := await Stage.set(world, steady())).until(20)
        await stage.store.bus.publish(coverage.SUBJECT, b"not a map")
        await stage.until(27)
        return [job for job in (None, *Job) if stage.gateway.alerts_stalled(job)]

    assert simulate(fault, 0) == [Job.GAPS]


def test_ticks_that_were_trimmed_before_the_watcher_read_them_are_owned_up_to(monkeypatch):
    monkeypatch.setattr("skywatch.live.delivery.publisher.KEEP_TICKS", 5)
    monkeypatch.setattr(Spells, "take", failing(Spells.take))

    async def fault(world):
        await (stage := await Stage.set(world, steady())).until(REPAIR_S - 5)
        await (await stage.store.log(shard_log(0, 0))).trim(50)
        await stage.until(120)
        return stage.steps[-1].watched.missed, stage.gateway.alerts_stalled(Job.EVENTS)

    [(since, until)], is_stalled = simulate(fault, 0)
    assert (since % 1000, until % 1000) == pytest.approx((FAULT_S, 50), abs=2) and not is_stalled


async def test_alerts_go_on_while_the_watchers_process_is_stuck_and_it_is_replaced(monkeypatch):
    pids, prepare = [], Processes.prepare

    async def noting(processes):
        pids.append((process := await prepare(processes)).pid)
        return process

    async def spells():
        return await (await gateway.get("/v1/spells")).json()

    async def until_spells(is_ready):
        async with asyncio.timeout(120):
            while not is_ready(answer := await spells()):
                await asyncio.sleep(0.1)
        return answer

    monkeypatch.setattr(Processes, "prepare", noting)
    monkeypatch.setattr(rigs, "InProcess", lambda _: Processes({}))
    monkeypatch.setattr(watcher_link, "HUNG_S", 1000)
    async with Rig.running() as rig:
        alerts = await Stream.open(gateway := await rig.gateway(), "alerts", 0)
        await until_spells(lambda answer: not answer["delayed"])
        os.kill(stuck := pids[-1], signal.SIGSTOP)
        try:
            await rig.shards[0].say(changes=[change(1, "opened", WEST)])
            await alerts.next("alert")
            assert not (await until_spells(lambda answer: answer["delayed"]))["spells"]
        finally:
            os.kill(stuck, signal.SIGKILL)
        await until(lambda: pids[-1] != stuck)
        await until_spells(lambda answer: answer["spells"] and not answer["delayed"])

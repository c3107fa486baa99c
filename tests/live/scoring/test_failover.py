"""Scorers under faults, from one seed each. SKYWATCH_SEEDS=0:500 runs more seeds."""

import asyncio
import os
from collections import Counter, defaultdict
from contextlib import contextmanager
from functools import cache
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.cluster.config import Config, Lost, Role
from skywatch.cluster.logs import CALIBRATION, CELLS, Shard
from skywatch.cluster.planning.changes import with_shards
from skywatch.cluster.registry import Change
from skywatch.cluster.right_of_way import RightOfWay
from skywatch.core.engine import engine as engine_module
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.ordering import LONGEST_HOLD_S
from skywatch.core.model import model as model_module
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.formats.receptions import slice_of
from skywatch.history.archive.past import History
from skywatch.history.models.parts import Models
from skywatch.history.replay.choosing import sample
from skywatch.history.replay.running import replay
from skywatch.live.delivery.excerpts import Watermark
from skywatch.live.scoring import checkpoints, recovery
from skywatch.live.scoring import inputs as inputs_module
from skywatch.live.scoring import standby as standby_module
from skywatch.live.scoring import state as state_module
from skywatch.live.scoring.checkpoints import FEWEST_TICKS
from skywatch.live.scoring.inputs import Inputs
from skywatch.live.scoring.salvage import Salvage
from skywatch.live.scoring.scorer import IDLE_TICK_S
from skywatch.live.scoring.standby import Standby
from skywatch.live.scoring.state import DOUBT_S, ShardState
from skywatch.testbed.simulator.simulation import START
from tests.live.scoring import world as world_module
from tests.live.scoring.world import SKY, Cluster, entries, receivers, sky
from tests.storage.log.fake import FakeLane, now, simulate
from tests.storage.log.virtual import MOMENT_S

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:3").split(":")))


def check_promises(cluster):
    seqs, states = defaultdict(list), defaultdict(list)
    verdicts = cluster.verdicts().to_pylist()
    for verdict in verdicts:
        if verdict["revision"] == 0 and verdict["seq"] is not None:
            seqs[verdict["aircraft"]].append(verdict["seq"])
    assert len(seqs) >= SKY.aircraft // 2
    assert all(each == list(range(1, len(each) + 1)) for each in seqs.values()), "seq is broken"
    assert len({verdict["id"] for verdict in verdicts}) == len(verdicts)
    used = Counter(used for v in verdicts if v["revision"] == 0 for used in v["receptions"])
    assert max(used.values()) == 1, "a reception was judged twice"

    for tick in cluster.all_ticks():
        for change in tick.outcome.incidents:
            states[change.aircraft].append((change.state, change.incident))
    assert set(states) <= {f"{episode.aircraft:06x}" for episode in sky()[0].episodes}
    assert states, "no spoof was caught, so incidents went untested"
    for changes in states.values():
        assert [state for state, _ in changes].count("opened") == 1
        assert len({incident for _, incident in changes}) == 1

    for shard in range(cluster.layout.shards):
        ticks = [tick.progress for tick in cluster.ticks(shard, cluster.layout.generation)]
        for before, after in pairwise(ticks):
            assert before.now <= after.now and before.issued <= after.issued
        assert ticks[-1].now > START + SKY.duration_s


async def check_replay(cluster, size=60):
    history = History(
        Config(folder=Path(), layout=cluster.layout, password=""), cluster.world.store()
    )
    sampled = await sample(history, cluster.layout.shard_counts, size, {ENGINE_VERSION})
    assert [each.identical async for each in replay(history, sampled, {})] == [True] * size


@contextmanager
def scorers_down(cluster):
    scorers = [node for name, node in cluster.nodes.items() if name.startswith("scorer")]
    for node in scorers:
        node.kill()
    yield
    for node in scorers:
        node.revive()


def longest_pause_s(ticks, since_s):
    """While there is traffic."""
    issued = np.array([tick.progress.issued for tick in ticks]) - START
    return np.diff(issued[(issued > since_s) & (issued < SKY.duration_s)]).max()


def first_verdicts(cluster):
    verdicts = cluster.verdicts().to_pylist()
    return sorted((v["aircraft"], v["frame"]) for v in verdicts if not v["revision"])


def last_words(cluster):
    """Whether each aircraft was last given a verdict or a `lost`, which must not come twice."""
    said = {}
    for tick in cluster.all_ticks():
        said |= dict.fromkeys((tick.outcome.verdicts["head"] & 0xFFFFFF).tolist(), "verdict")
        for aircraft in tick.outcome.lost["aircraft"].tolist():
            assert said[aircraft] == "verdict"
            said[aircraft] = "lost"
    return set(said.values())


@pytest.fixture
@cache  # a shared fixture would keep all these slow tests on one worker
def calm():
    async def scenario(world):
        cluster = Cluster(world)
        await cluster.settle()
        return cluster

    return simulate(scenario, 0)


def test_a_calm_shard_ticks_just_behind_the_clock(calm):
    check_promises(calm)
    ticks = [tick.progress for tick in calm.ticks() if tick.progress.issued > START + 5]
    assert max(tick.issued - tick.now for tick in ticks) < 0.25
    assert not any(tick.partial for tick in ticks)
    assert len({tick.calibration for tick in ticks}) > 30
    assert not calm.warnings


def test_entries_that_wait_packed_are_judged_like_any_others(calm, monkeypatch):
    def counting(*arguments):
        packed.append(slice_of(*arguments))
        return packed[-1]

    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(15)
        with scorers_down(cluster):
            await asyncio.sleep(10)
        await cluster.settle()
        check_promises(cluster)
        await check_replay(cluster)
        return cluster

    packed = []
    monkeypatch.setattr(inputs_module, "MOST_UNPACKED", 50)
    monkeypatch.setattr(inputs_module, "slice_of", counting)
    assert first_verdicts(simulate(scenario, 0)) == first_verdicts(calm)
    assert len(packed) > 100


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("spread", [False, True])
def test_random_faults_break_no_promise(seed, spread, calm):
    async def scenario(world):
        world.has_every_log = seed % 2 == 0
        cluster = Cluster(world)
        await asyncio.sleep(4)
        await world.torment(world.nodes, 25)
        await cluster.settle()
        check_promises(cluster)
        assert not cluster.warnings
        assert first_verdicts(cluster) == first_verdicts(calm)
        await check_replay(cluster)

    simulate(scenario, seed, spread)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_the_standby_takes_over_in_about_a_second(fault, calm):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(15)
        victim = cluster.nodes[cluster.active("scorer-0")]
        getattr(victim, fault)()
        await asyncio.sleep(10)
        victim.revive()
        await cluster.settle()
        return cluster

    cluster = simulate(scenario, 1)
    check_promises(cluster)
    assert 0.9 < longest_pause_s(cluster.ticks(), 5) < 1.5
    assert first_verdicts(cluster) == first_verdicts(calm)


def test_a_stalled_ingest_log_costs_one_pause_and_no_verdict(calm):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(15)
        cluster.nodes["ingest-1"].freeze()
        await asyncio.sleep(15)
        assert cluster.views["scorer-0a"].problems() == ["passing over ingest 1"]
        cluster.nodes["ingest-1"].revive()
        await cluster.settle()
        return cluster

    cluster = simulate(scenario, 2)
    check_promises(cluster)
    ticks = [tick.progress for tick in cluster.ticks()]
    assert longest_pause_s(cluster.ticks(), 5) < 0.6
    assert max(t.issued - t.now for t in ticks if 16 < t.issued - START < 45) < 0.25
    partial = [tick.now - START for tick in ticks if tick.partial]
    assert 16.5 < partial[0] < 17.5 and 30 + LONGEST_HOLD_S < partial[-1] < 33 + DOUBT_S
    assert ticks[-1].consumed[1].number == len(cluster.world.entries("receptions-1"))
    assert first_verdicts(cluster) == first_verdicts(calm)


def test_every_tick_is_partial_until_a_backlog_is_judged_even_across_a_takeover():
    """A gateway may see any one tick of a run, so each must tell the whole truth."""

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(15)
        cluster.nodes["ingest-1"].freeze()
        await asyncio.sleep(10)
        cluster.nodes["ingest-1"].revive()
        await asyncio.sleep(0.7)
        cluster.nodes[cluster.active("scorer-0")].kill()
        await asyncio.sleep(15)
        return [tick.progress for tick in cluster.ticks()]

    ticks = simulate(scenario, 2)
    caught_up = next(t.now for t in ticks if t.now > START + 20 and t.held_from > t.now - 1)
    held = [tick for tick in ticks if caught_up <= tick.now <= caught_up + LONGEST_HOLD_S]
    assert max(after.issued - before.issued for before, after in pairwise(held)) > 0.9
    assert all(tick.partial for tick in held) and not ticks[-1].partial


def test_a_log_that_a_stand_in_writes_is_held_and_partial_until_its_owner_does(monkeypatch):
    """Or the engine would forget the messages whose copies that machine still holds.

    The stand-in has no feeders. It goes on for 9 s after the layout has taken the log from it.
    """
    monkeypatch.setattr(world_module, "entries", lambda n: [] if n == 1 else entries(n))

    async def scenario(world):
        cluster = Cluster(world, 1)
        layout, heir = cluster.layout, cluster.layout.group(Role.INGEST, 1)[0]
        owner = replace(heir, machine=next(m for m in layout.places if m != heir.machine))
        lost = {owner.machine: Lost(layout.machine(owner.machine), [owner])}
        await asyncio.sleep(10)
        cluster.slow_until_s[1] = 18
        await asyncio.sleep(6)
        cluster.registry.apply(Change(layout=replace(layout, lost=lost, version=2)))
        await asyncio.sleep(8)
        nodes = [owner if each == heir else each for each in layout.nodes]
        cluster.registry.apply(Change(layout=replace(layout, nodes=nodes, version=3)))
        await asyncio.sleep(1)
        cluster.nodes[cluster.active("scorer-0")].kill()
        await asyncio.sleep(8)
        cluster.registry.apply(Change(layout=replace(layout, version=4)))  # its writer is the owner
        await asyncio.sleep(6)
        return [tick.progress for tick in cluster.ticks()]

    ticks = simulate(scenario, 2)
    held = [tick for tick in ticks if START + 12.5 < tick.now < START + 33]
    assert held[-1].now > START + 32 and all(Watermark.of(tick).partial for tick in held)
    assert all(tick.held_from < START + 10.5 for tick in held)
    assert ticks[-1].held_from > ticks[-1].now - 1 and not Watermark.of(ticks[-1]).partial


@pytest.mark.parametrize("slow_s", [0.5, 5])
def test_a_slow_ingest_node_holds_up_nothing_and_costs_no_verdict(slow_s, calm):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(15)
        cluster.slow_until_s[1] = 15 + slow_s
        await cluster.settle()
        return cluster

    cluster = simulate(scenario, 2)
    check_promises(cluster)
    assert longest_pause_s(cluster.ticks(), 5) < 0.6
    assert first_verdicts(cluster) == first_verdicts(calm)


def test_an_idle_shard_commits_seldom_and_is_at_full_strength():
    async def scenario(world):
        cluster = Cluster(world, 1)
        await cluster.settle(after_s=240)
        before = len(cluster.ticks())
        for _ in range(120):
            await asyncio.sleep(1)
            assert not cluster.views["scorer-0a"].problems() + cluster.views["scorer-0b"].problems()
        assert len(cluster.ticks()) - before == pytest.approx(120 / IDLE_TICK_S, rel=0.1)
        cluster.nodes["scorer-0a"].kill()
        await asyncio.sleep(2)
        assert cluster.active("scorer-0b") and not cluster.views["scorer-0b"].problems()
        cluster.nodes["ingest-1"].kill()
        await asyncio.sleep(3)
        assert cluster.views["scorer-0b"].problems() == ["passing over ingest 1"]

    simulate(scenario, 2)


def test_losing_a_writer_and_an_ingest_node_together_costs_one_pause_and_replays():
    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(15)
        for away_s in (3, 4, 5):
            lost = cluster.nodes[cluster.active("scorer-0")], cluster.nodes["ingest-1"]
            for node in lost:
                node.freeze()
            await asyncio.sleep(away_s)
            for node in lost:
                node.revive()
            await asyncio.sleep(6)
        await cluster.settle()
        await check_replay(cluster, len(cluster.verdicts()))
        return cluster

    cluster = simulate(scenario, 2)
    check_promises(cluster)
    assert not cluster.warnings
    assert longest_pause_s(cluster.ticks(), 5) < 1.5


def test_a_backlog_is_judged_in_order_with_bigger_ticks(calm):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(25)
        with scorers_down(cluster):
            await asyncio.sleep(30)
        await cluster.settle()
        await check_replay(cluster)
        return cluster

    cluster = simulate(scenario, 3)
    check_promises(cluster)
    assert first_verdicts(cluster) == first_verdicts(calm)
    assert len([t for t in cluster.ticks() if 26 < t.progress.now - START < 54]) < 100
    assert not any(tick.progress.partial for tick in cluster.ticks())


def test_a_scorer_that_restarts_is_given_a_checkpoint_and_runs_few_ticks_again(monkeypatch):
    rerun, numbers = ShardState.rerun, []

    async def noting_the_entry(state, progress):
        numbers.append(state.number + 1)
        return await rerun(state, progress)

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(8)
        cluster.nodes["scorer-0b"].kill()
        await asyncio.sleep(25)
        monkeypatch.setattr(ShardState, "rerun", noting_the_entry)
        missed = len(cluster.ticks())
        cluster.nodes["scorer-0b"].revive()
        await asyncio.sleep(4)
        assert numbers and min(numbers) > missed - FEWEST_TICKS
        cluster.nodes["scorer-0a"].kill()
        await asyncio.sleep(3)
        cluster.nodes["scorer-0a"].revive()
        await cluster.settle()
        await check_replay(cluster)
        return cluster

    cluster = simulate(scenario, 3)
    check_promises(cluster)
    assert not cluster.warnings
    assert longest_pause_s(cluster.ticks(), 5) < 1.5


@pytest.mark.parametrize("disk", ["intact", "damaged", "another cluster's"])
def test_a_local_checkpoint_shortens_a_restart_only_if_it_is_sound(disk, monkeypatch, tmp_path):
    rerun, numbers = ShardState.rerun, []
    file = tmp_path / "data/scorer-0a/checkpoint"
    file.parent.mkdir(parents=True)

    async def noting_the_entry(state, progress):
        numbers.append(state.number + 1)
        return await rerun(state, progress)

    async def until_saved(world):
        cluster = Cluster(world, 1, folder=tmp_path)
        await asyncio.sleep(30)
        return cluster, file.read_bytes()

    async def scenario(world):
        cluster, saved = await until_saved(world)
        with scorers_down(cluster):
            await asyncio.sleep(1)
            damaged = saved[:-9] + bytes([saved[-9] ^ 1]) + saved[-8:]
            file.write_bytes({"intact": saved, "damaged": damaged}.get(disk, foreign))
            monkeypatch.setattr(ShardState, "rerun", noting_the_entry)
        cluster.nodes["scorer-0b"].kill()
        await asyncio.sleep(4)
        first = min(numbers)
        cluster.nodes["scorer-0b"].revive()
        await cluster.settle()
        await check_replay(cluster)
        assert (first > 4 * FEWEST_TICKS) == (disk == "intact") and not cluster.warnings
        check_promises(cluster)

    monkeypatch.setattr(checkpoints, "EVERY_S", 1e9)
    foreign = simulate(until_saved, 2)[1] if disk == "another cluster's" else b""
    simulate(scenario, 3)


def test_a_standby_that_thaws_far_behind_skips_to_the_newest_checkpoint(monkeypatch):
    monkeypatch.setattr(checkpoints, "EVERY_S", 10.0)
    rerun, numbers = ShardState.rerun, []

    async def noting_the_entry(state, progress):
        numbers.append(state.number + 1)
        await asyncio.sleep(0.02)
        return await rerun(state, progress)

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(4)
        cluster.nodes["scorer-0b"].freeze()
        frozen_at = len(cluster.ticks())
        await asyncio.sleep(38)
        monkeypatch.setattr(ShardState, "rerun", noting_the_entry)
        missed = len(cluster.ticks())
        cluster.nodes["scorer-0b"].revive()
        await cluster.settle()
        assert 0 < sum(number <= missed for number in numbers) < 0.6 * (missed - frozen_at)
        assert not cluster.warnings

    simulate(scenario, 3)


def test_a_duty_that_is_handed_back_costs_no_pause_and_no_checkpoint(monkeypatch):
    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(10)
        monkeypatch.setattr(ShardState, "load", None)
        world.slow.add(cluster.nodes["scorer-0a"].machine)
        await asyncio.sleep(5)
        assert cluster.active("scorer") == "scorer-0b"
        world.slow.clear()
        await cluster.settle()
        assert cluster.active("scorer") == "scorer-0a"
        return cluster

    cluster = simulate(scenario, 3)
    check_promises(cluster)
    assert longest_pause_s(cluster.ticks(), 5) < 0.5


def test_a_standby_gives_way_only_while_it_is_far_behind_a_living_writer(monkeypatch):
    monkeypatch.setattr(RightOfWay, "is_claimed", lambda _: now() > 5)

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(5)
        for _ in range(10):
            await asyncio.sleep(0.5)
            assert not cluster.views["scorer-0b"].problems()
        cluster.nodes["scorer-0b"].freeze()
        await asyncio.sleep(8)
        cluster.nodes["scorer-0b"].revive()
        await asyncio.sleep(3)
        assert "ticks behind" in cluster.views["scorer-0b"].problems()[0]
        cluster.nodes["scorer-0a"].kill()
        await asyncio.sleep(4)
        return cluster

    cluster = simulate(scenario, 3)
    assert cluster.ticks()[-1].progress.now > START + 24
    assert longest_pause_s(cluster.ticks(), 5) < 1.5


def test_a_scorer_that_is_still_loading_deposes_no_writer_that_only_paused(monkeypatch):
    load = ShardState.load

    async def slowly(*arguments):
        await asyncio.sleep(12)
        return await load(*arguments)

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(10)
        cluster.nodes["scorer-0a"].kill()
        await asyncio.sleep(5)
        monkeypatch.setattr(ShardState, "load", slowly)
        cluster.nodes["scorer-0a"].revive()
        await asyncio.sleep(2)
        cluster.nodes["scorer-0b"].freeze()
        await asyncio.sleep(1.5)
        cluster.nodes["scorer-0b"].revive()
        await asyncio.sleep(16)
        assert cluster.active("scorer") == "scorer-0a"  # with no wait as for a slow one
        await cluster.settle()
        return cluster

    cluster = simulate(scenario, 3)
    check_promises(cluster)
    assert longest_pause_s(cluster.ticks(), 5) < 1.8


@pytest.mark.parametrize("urge_s", [1.1, 1.3, 1.5, 1.7])
def test_a_standby_that_changes_its_mind_leaves_no_writer_waiting(urge_s, monkeypatch):
    """A few slow commits make it think that it could do better, and then the writer catches up."""
    decide = ShardState.decide

    async def slowly(*arguments):
        await asyncio.sleep(0.5 * (7 < now() < 11))
        return await decide(*arguments)

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(13)
        return cluster

    monkeypatch.setattr(ShardState, "decide", slowly)
    monkeypatch.setattr(Standby, "_outpaces_writer", lambda _: 8 < now() < 8 + urge_s)
    assert longest_pause_s(simulate(scenario, 3, spread=True).ticks(), 7) < 1.4


def test_a_pause_of_both_scorers_moves_no_duty(monkeypatch):
    step = Inputs.step

    async def slow_to_resume(inputs, clock):
        await asyncio.sleep(2 if 39 < now() < 41 else 0)
        return await step(inputs, clock)

    async def scenario(world):
        cluster = Cluster(world, 1)
        pair = [cluster.nodes[f"scorer-0{each}"] for each in "ab"]
        await asyncio.sleep(10)
        for node in pair:
            node.freeze()
        await asyncio.sleep(30)
        for node in pair:
            node.revive()
        for _ in range(10):
            await asyncio.sleep(1)
            assert cluster.active("scorer") == "scorer-0a"
        assert not cluster.views["scorer-0a"].problems() + cluster.views["scorer-0b"].problems()

    monkeypatch.setattr(Inputs, "step", slow_to_resume)
    simulate(scenario, 3)


def test_a_writer_that_falls_behind_is_relieved_and_does_not_come_back_at_once(monkeypatch):
    decide, slow = ShardState.decide, set()

    async def slowly(state, writer, due, *more):
        if writer.lanes[0].store.machine in slow:
            await asyncio.sleep(1.5 * (due.now - state.progress.now))
        return await decide(state, writer, due, *more)

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(10)
        slow.add(cluster.nodes["scorer-0a"].machine)
        await asyncio.sleep(5)
        for _ in range(28):
            assert cluster.active("scorer") == "scorer-0b"
            await asyncio.sleep(1)
        slow.clear()
        await cluster.settle()
        assert cluster.active("scorer") == "scorer-0a"
        return cluster

    monkeypatch.setattr(ShardState, "decide", slowly)
    cluster = simulate(scenario, 3)
    check_promises(cluster)
    ticks = [tick.progress for tick in cluster.ticks()]
    assert max(tick.issued - tick.now for tick in ticks if tick.now > START + 5) < 2.5


@pytest.mark.parametrize("writer_dies", [False, True])
def test_an_overloaded_standby_rests_and_takes_over_only_at_need(writer_dies, calm, monkeypatch):
    monkeypatch.setattr(checkpoints, "EVERY_S", 10.0)
    reruns = []

    def is_overloaded(*_):
        return 10 < now() < 40

    async def slowly(work, *arguments):
        if is_overloaded():
            reruns.extend([now()] * (work.__name__ == "_run"))
            await asyncio.sleep(1.3)
        return await asyncio.to_thread(work, *arguments)

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(10)
        for _ in range(29):
            await asyncio.sleep(1)
            assert cluster.active("scorer") == "scorer-0a"
        assert reruns and not any(21 < each < 39 for each in reruns)
        assert "behind" in cluster.views["scorer-0b"].problems()[0]
        if writer_dies:
            cluster.nodes["scorer-0a"].kill()
            await asyncio.sleep(3)
            assert cluster.active("scorer-0b")
            cluster.nodes["scorer-0a"].revive()
        await cluster.settle()
        await check_replay(cluster)
        return cluster

    monkeypatch.setattr(RightOfWay, "is_claimed", is_overloaded)
    slowed = SimpleNamespace(to_thread=slowly, get_running_loop=asyncio.get_running_loop)
    monkeypatch.setattr(state_module, "asyncio", slowed)
    cluster = simulate(scenario, 3)
    check_promises(cluster)
    assert first_verdicts(cluster) == first_verdicts(calm) and not cluster.warnings


@pytest.mark.parametrize("counts", [(2, 3), (3, 1), (1, 2, 1)])
def test_changing_the_number_of_shards_keeps_order_and_incidents(counts, calm):
    async def scenario(world):
        cluster = Cluster(world, counts[0])
        await asyncio.sleep(20)
        # One old shard is left behind the others, with input that it has not taken.
        cluster.nodes["scorer-0a"].kill()
        cluster.nodes["scorer-0b"].kill()
        await asyncio.sleep(2)
        for count in counts[1:]:
            cluster.reshard(count)
        await cluster.settle()
        await check_replay(cluster)
        return cluster

    cluster = simulate(scenario, 4)
    check_promises(cluster)
    assert first_verdicts(cluster) == first_verdicts(calm)
    for shard in range(counts[0]):
        seals = [tick.progress.successors for tick in cluster.ticks(shard)]
        assert seals == [0] * (len(seals) - 1) + [counts[1]]


def test_a_reshard_holds_no_verdict_while_the_new_scorers_start(calm):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(20)
        cluster.registry.apply(Change(layout=with_shards(cluster.layout, 3)))
        old = [node.process.task for name, node in cluster.nodes.items() if "scorer" in name]
        for stopping in old:
            stopping.cancel()
        await asyncio.sleep(10)
        cluster.reshard(3)
        assert not (await asyncio.wait(old, timeout=10))[1]
        await cluster.settle()
        return cluster

    cluster = simulate(scenario, 4)
    assert longest_pause_s(cluster.ticks() + cluster.ticks(0, 1), 15) < 5
    assert first_verdicts(cluster) == first_verdicts(calm)


def test_a_generation_that_never_ticked_is_sealed_however_slowly_it_loads(calm, monkeypatch):
    async def begin_slowly(store, shard, counts, begin=recovery.begin):
        await asyncio.sleep({1: 3, 2: shard.index}.get(shard.generation, 0))  # and out of step
        return await begin(store, shard, counts)

    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(20)
        cluster.layout = with_shards(cluster.layout, 1)
        cluster.reshard(3)
        await asyncio.sleep(20)
        assert all(cluster.ticks(shard, 2) for shard in range(3))
        await cluster.settle()
        await check_replay(cluster)
        return cluster

    monkeypatch.setattr(recovery, "begin", begin_slowly)
    check_promises(cluster := simulate(scenario, 4))
    assert first_verdicts(cluster) == first_verdicts(calm)


def test_a_reshard_holds_no_verdict_while_old_ticks_are_run_again(calm):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(27)
        await checkpoints.bring_up_to_date(world.store(), Shard(0, 0, 2))
        cluster.reshard(3)
        await cluster.settle()
        await check_replay(cluster)
        return cluster

    ticks = (cluster := simulate(scenario, 4)).ticks()
    assert len(ticks) - ticks[-1].progress.checkpoint.tick < FEWEST_TICKS
    assert first_verdicts(cluster) == first_verdicts(calm)


@pytest.mark.parametrize("at_s", [27, SKY.duration_s + 0.1, SKY.duration_s + 4])
def test_a_newer_engine_judges_what_was_waiting_and_carries_on(at_s, calm, monkeypatch):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(at_s)
        assert any(tick.outcome.incidents for tick in cluster.all_ticks())
        for node in world.nodes:
            node.kill()
        for module in (engine_module, model_module):
            monkeypatch.setattr(module, "ENGINE_VERSION", "newer")
        for node in world.nodes:
            node.revive()
        await cluster.settle(after_s=SKY.duration_s + 15)
        return cluster

    cluster = simulate(scenario, 5)
    assert first_verdicts(cluster) == first_verdicts(calm)
    assert last_words(cluster) == {"lost"}
    check_promises(cluster)
    assert cluster.warnings
    assert cluster.ticks()[-1].outcome.model.startswith("enewer")


@pytest.mark.parametrize("at_s", [12, 20.25])
def test_a_standby_with_another_engine_takes_over_as_quickly_and_with_the_evidence(
    at_s, calm, monkeypatch
):
    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(6)
        with monkeypatch.context() as patch:
            patch.setattr(state_module, "agree", lambda *_: False)
            patch.setattr(standby_module, "ENGINE_VERSION", "newer")
            await asyncio.sleep(at_s - 6)
            assert cluster.views["scorer-0b"].is_last_resort
            assert not cluster.views["scorer-0b"].problems()
            cluster.nodes["scorer-0a"].kill()
            await asyncio.sleep(5)
        cluster.nodes["scorer-0a"].revive()
        await cluster.settle(after_s=SKY.duration_s + 15)
        await check_replay(cluster)
        return cluster

    def clean(cluster):
        return cluster.verdicts()["verdict"].to_pylist().count("clean")

    cluster = simulate(scenario, 6)
    check_promises(cluster)
    assert longest_pause_s(cluster.ticks(), 5) < 1.5
    assert first_verdicts(cluster) == first_verdicts(calm)
    assert clean(cluster) > 0.98 * clean(calm)


@pytest.mark.parametrize("mishap", [None, "writer dies", "standby dies", "both restart after"])
def test_a_writer_that_is_stopped_stays_until_another_engine_has_saved_its_state(
    mishap, calm, monkeypatch
):
    append = FakeLane.append

    async def slowly(lane, after, raw):
        if b"checkpoint/" in raw and now() > 8:
            await asyncio.sleep(6)
        return await append(lane, after, raw)

    async def scenario(world):
        cluster = Cluster(world, 1)
        writer, standby = (cluster.nodes[f"scorer-0{each}"] for each in "ab")
        await asyncio.sleep(6)
        with monkeypatch.context() as patch:
            patch.setattr(state_module, "agree", lambda *_: False)
            patch.setattr(standby_module, "ENGINE_VERSION", "newer")
            patch.setattr(FakeLane, "append", slowly)
            await asyncio.sleep(3)
            (stopping := writer.process.task).cancel()
            await asyncio.sleep(2)
            assert not stopping.done()
            if victim := {"writer dies": writer, "standby dies": standby}.get(mishap):
                victim.kill()
            await asyncio.wait([stopping], timeout=6)
            assert stopping.cancelled()
            await asyncio.sleep(2)
        warned = len(cluster.warnings)
        for node in (writer, standby)[: 1 + (mishap in ("standby dies", "both restart after"))]:
            node.kill()
            node.revive()
        await cluster.settle(after_s=SKY.duration_s + 15)
        assert len(cluster.warnings) == warned
        await check_replay(cluster)
        return cluster

    cluster = simulate(scenario, 6)
    check_promises(cluster)
    assert first_verdicts(cluster) == first_verdicts(calm)
    assert last_words(cluster) == {"lost"}
    if mishap is None:
        assert longest_pause_s(cluster.ticks(), 5) < 0.7


def test_a_restart_after_a_change_of_engine_does_not_load_the_old_writers_own_state(
    monkeypatch, tmp_path
):
    """The standby is behind when it begins to save, and the writer has just saved to its disk."""
    take = Salvage.take

    async def after_a_stall(salvage, entry):
        if 8.5 < now() < 11.5:
            await asyncio.sleep(11.5 - now())
        await take(salvage, entry)

    async def scenario(world):
        cluster = Cluster(world, 1, folder=tmp_path)
        await asyncio.sleep(6)
        with monkeypatch.context() as patch:
            patch.setattr(state_module, "agree", lambda *_: False)
            patch.setattr(standby_module, "ENGINE_VERSION", "newer")
            await asyncio.sleep(5)
            (stopping := cluster.nodes["scorer-0a"].process.task).cancel()
            await asyncio.wait([stopping], timeout=12)
            await asyncio.sleep(1)
        with scorers_down(cluster):
            cluster.warnings.clear()
        await asyncio.sleep(5)
        return cluster.warnings

    (tmp_path / "data/scorer-0a").mkdir(parents=True)
    monkeypatch.setattr(Salvage, "take", after_a_stall)
    assert not simulate(scenario, 6)


def test_a_standby_that_gets_another_result_says_so_and_recovers(monkeypatch):
    rerun, wrong = ShardState.rerun, []

    async def once_wrong(self, progress):
        outcome = await rerun(self, progress)
        if now() > 12 and len(outcome.verdicts) and not wrong:
            wrong.append(outcome)
            outcome.verdicts["seq"][0] += 1
        return outcome

    async def scenario(world):
        cluster = Cluster(world, 1)
        await cluster.settle()
        return cluster

    monkeypatch.setattr(ShardState, "rerun", once_wrong)
    cluster = simulate(scenario, 6)
    check_promises(cluster)
    assert len(cluster.warnings) == 1


def test_a_standby_that_has_diverged_takes_over_and_drops_no_message(calm, monkeypatch):
    async def scenario(world):
        cluster = Cluster(world)
        await asyncio.sleep(20)
        with monkeypatch.context() as patch:
            patch.setattr(state_module, "agree", lambda *_: False)
            await asyncio.sleep(0.5)
        cluster.nodes["scorer-0a"].kill()
        await asyncio.sleep(5)
        cluster.nodes["scorer-0a"].revive()
        await cluster.settle(after_s=SKY.duration_s + 15)
        await check_replay(cluster)
        return cluster

    cluster = simulate(scenario, 6)
    check_promises(cluster)
    assert any(t.progress.checkpoint.fresh and t.progress.checkpoint.tick for t in cluster.ticks())
    assert first_verdicts(cluster) == first_verdicts(calm)
    assert last_words(cluster) == {"lost"}


def test_a_writer_that_is_deposed_before_it_runs_a_tick_keeps_that_input(calm):
    """The registry is slow, so the standby takes over. Then that dies."""

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(15)
        cluster.registry.confirm = lambda: asyncio.sleep(max(23.0 - now(), 0))
        cluster.slow_until_s.update({0: 20.0, 1: 20.0})
        async with asyncio.timeout(15):
            while cluster.views["scorer-0b"].facts["duty"] != "active":
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.08)
        cluster.nodes["scorer-0b"].kill()
        await asyncio.sleep(5)
        cluster.nodes["scorer-0b"].revive()
        await cluster.settle()
        assert first_verdicts(cluster) == first_verdicts(calm)
        assert not cluster.warnings
        await check_replay(cluster)

    simulate(scenario, 0)


def test_the_checks_catch_a_deposed_writer_that_keeps_its_tick(monkeypatch):
    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(15)
        tick = Engine.tick

        def freeze_inside_a_tick(engine, batch, model, at, issued, *more):
            if START + now() - issued <= MOMENT_S and len(batch.receptions):
                monkeypatch.setattr(Engine, "tick", tick)
                cluster.nodes["scorer-0a"].freeze()
            return tick(engine, batch, model, at, issued, *more)

        monkeypatch.setattr(Engine, "tick", freeze_inside_a_tick)
        await asyncio.sleep(5)
        cluster.nodes["scorer-0a"].revive()
        await cluster.settle()
        check_promises(cluster)
        assert not cluster.warnings

    simulate(scenario, 7)
    never = property(lambda _: False, lambda *_: None)
    monkeypatch.setattr(ShardState, "dirty", never, raising=False)
    with pytest.raises(AssertionError):
        simulate(scenario, 7)


def test_scorers_carry_on_without_teachers_and_gains_outlive_them():
    async def scenario(world):
        cluster = Cluster(world, known=SKY.receivers - 4)
        await asyncio.sleep(5)
        cluster.registry.apply(Change(dict(enumerate(receivers()))))
        await asyncio.sleep(30)
        roles = Role.CALIBRATOR, Role.LEARNER
        teachers = [cluster.nodes[s.name] for s in cluster.layout.nodes if s.role in roles]
        for node in teachers:
            node.kill()
        await asyncio.sleep(5)
        before, cells = len(world.entries(CALIBRATION)), len(world.entries(CELLS))
        for node in teachers:
            node.revive()
        await cluster.settle()
        models = Models(world.store())
        assert len((await models.at(1)).sites.ids) == SKY.receivers - 4
        old, new = await models.at(before), await models.at(before + 1)
        assert old.sites.ids == new.sites.ids == sky()[0].ids
        assert cells > 2 and models.current.cells >= cells - 1
        learned = np.isfinite(old.radios["delay_spread_s"])
        assert learned[-4:].any()
        assert new.radios["gain_db"] == pytest.approx(old.radios["gain_db"], abs=0.5, nan_ok=True)
        return cluster

    cluster = simulate(scenario, 8)
    check_promises(cluster)
    assert longest_pause_s(cluster.ticks(), 5) < 0.3

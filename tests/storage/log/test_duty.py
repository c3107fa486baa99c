"""Who writes, and how long the pauses are, on virtual time."""

import asyncio
from itertools import groupby, pairwise
from unittest import mock

import pytest

from skywatch.storage.log import Duty
from skywatch.testbed.storage.waiting import background
from tests.storage.log.fake import FakeBus, now, simulate


class Pair:
    """A preferred node on machine a and its standby on b, writing ten entries a second."""

    def __init__(self, world):
        self.writes = []
        self.ready = True
        self.preferred, self.standby = (world.spawn(machine, self._serve) for machine in "ab")

    async def _serve(self, store):
        duty = Duty(store.bus, await store.log("x"), "ab".index(store.machine), lambda: self.ready)
        while True:
            async with duty.tenure() as writer:
                while True:
                    await writer.append(b"tick")
                    self.writes.append((now(), store.machine))
                    await asyncio.sleep(0.1)

    @classmethod
    async def settled(cls, world):
        pair = cls(world)
        await asyncio.sleep(5)
        pair.preferred.store.place_leaders("x")
        return pair

    @property
    def tenures(self):
        return "".join(machine for machine, _ in groupby(machine for _, machine in self.writes))

    def longest_pause_s(self, since=0):
        times = [time for time, _ in self.writes] + [now()]
        return max(later - earlier for earlier, later in pairwise(times) if later > since)


def on_many_seeds(scenario):
    def test():
        for seed in range(10):
            simulate(scenario, seed)

    return test


@on_many_seeds
async def test_a_dead_machine_costs_about_a_second_and_its_return_nothing(world):
    pair = await Pair.settled(world)
    pair.preferred.kill()
    world.stopped.add("a")
    await asyncio.sleep(10)
    assert pair.tenures == "ab"
    assert pair.longest_pause_s() < 1.3

    returned = now()
    world.stopped.clear()
    pair.ready = False
    pair.preferred.revive()
    await asyncio.sleep(10)
    assert pair.tenures == "ab"
    pair.ready = True
    await asyncio.sleep(5)
    assert pair.tenures == "aba"
    assert pair.longest_pause_s(returned) < 0.25


@on_many_seeds
async def test_the_death_of_a_lane_leader_costs_one_switch(world):
    pair = await Pair.settled(world)
    world.stopped.add(world.random.choice("bc"))
    await asyncio.sleep(15)
    assert pair.tenures == "a"
    assert pair.longest_pause_s() < 0.4


@on_many_seeds
async def test_a_standby_that_was_frozen_or_cut_off_does_not_take_over(world):
    pair = await Pair.settled(world)
    pair.standby.freeze()
    await asyncio.sleep(15)
    pair.standby.revive()
    await asyncio.sleep(5)
    world.isolate("b")
    await asyncio.sleep(15)
    world.cuts.clear()
    await asyncio.sleep(5)
    assert pair.tenures == "a"


@on_many_seeds
async def test_a_broken_link_between_the_two_causes_no_takeover(world):
    pair = await Pair.settled(world)
    world.cuts.add(world.random.choice([("a", "b"), ("b", "a")]))
    await asyncio.sleep(30)
    assert pair.tenures == "a"
    assert pair.longest_pause_s() < 0.4


@on_many_seeds
async def test_a_writer_that_wakes_from_a_freeze_waits_its_turn(world):
    pair = await Pair.settled(world)
    pair.preferred.freeze()
    await asyncio.sleep(15)
    pair.preferred.revive()
    await asyncio.sleep(2)
    assert pair.writes[-1][1] == "b"
    await asyncio.sleep(2.5)
    assert pair.writes[-1][1] == "a"
    assert pair.longest_pause_s() < 1.3


@on_many_seeds
async def test_a_preferred_node_that_keeps_stalling_does_not_take_the_duty_back(world):
    pair = await Pair.settled(world)
    for _ in range(40):
        pair.preferred.process.pause(1.3)
        await asyncio.sleep(1.6)
    assert pair.tenures == "ab"
    await asyncio.sleep(5)
    assert pair.tenures == "aba"


@on_many_seeds
async def test_a_standby_is_as_quick_the_fifth_time(world):
    pair = await Pair.settled(world)
    for _ in range(5):
        pair.preferred.kill()
        await asyncio.sleep(3)
        pair.preferred.revive()
        await asyncio.sleep(5)
    assert pair.tenures == "ab" * 5 + "a"
    assert pair.longest_pause_s() < 1.3


@on_many_seeds
async def test_an_outage_of_all_storage_causes_no_takeover(world):
    pair = await Pair.settled(world)
    world.stopped.update("abc")
    await asyncio.sleep(3)
    world.stopped.discard("a")
    world.stopped.discard("b")
    await asyncio.sleep(20)
    assert pair.tenures == "a"
    assert pair.longest_pause_s(now() - 5) < 0.4


@on_many_seeds
async def test_the_preferred_node_is_first_after_everything_has_stopped(world):
    pair = await Pair.settled(world)
    for node in (pair.preferred, pair.standby):
        node.kill()
    world.stopped.update("abc")
    await asyncio.sleep(3)
    world.stopped.discard("a")
    world.stopped.discard("b")
    for stream in world.streams.values():
        stream.leader = "c"  # so that each waits for an election
    for node in (pair.preferred, pair.standby):
        node.revive()
    await asyncio.sleep(20)
    assert pair.tenures == "a" and pair.longest_pause_s(now() - 5) < 0.4


@on_many_seeds
async def test_a_writer_that_cannot_write_is_relieved(world):
    pair = await Pair.settled(world)
    for lane in (await pair.preferred.store.log("x")).writer.lanes:
        lane.append = lambda *_: asyncio.sleep(1, False)
    await asyncio.sleep(7)
    assert pair.tenures == "ab"


@on_many_seeds
async def test_a_writer_that_falls_silent_with_a_data_centre_is_replaced_sooner(world):
    pair = await Pair.settled(world)
    with mock.patch.object(FakeBus, "has_just_lost_a_datacenter", True):
        await asyncio.sleep(2)
        assert pair.tenures == "a"
        pair.preferred.kill()
        await asyncio.sleep(2)
    assert pair.tenures == "ab" and pair.longest_pause_s() < 0.8


@on_many_seeds
async def test_the_duty_leaves_a_slow_machine_until_it_is_well(world):
    pair = await Pair.settled(world)
    world.slow.add("a")
    await asyncio.sleep(0.8)
    assert pair.tenures == "ab"
    await asyncio.sleep(60)
    assert pair.tenures == "ab"
    world.slow.clear()
    await asyncio.sleep(4)
    assert pair.tenures == "aba"
    world.slow.add("b")
    await asyncio.sleep(20)
    assert pair.tenures == "aba" and pair.longest_pause_s() < 0.4


@on_many_seeds
async def test_rivals_that_cannot_hear_each_other_take_long_tenures(world):
    pair = await Pair.settled(world)
    for node in (pair.preferred, pair.standby):
        node.store.bus.publish = lambda *_, **__: asyncio.sleep(0)
    await asyncio.sleep(120)
    assert len(pair.tenures) < 25
    assert pair.longest_pause_s() < 0.5


def test_the_bodys_own_timeout_is_not_swallowed():
    async def scenario(world):
        store = world.store()
        async with Duty(store.bus, await store.log("x"), 0).tenure():
            raise TimeoutError

    with pytest.raises(TimeoutError):
        simulate(scenario, 0)


@on_many_seeds
async def test_a_writer_that_is_stopped_is_not_waited_for(world):
    pair = await Pair.settled(world)
    pair.preferred.process.task.cancel()
    await asyncio.sleep(3)
    assert pair.tenures == "ab" and pair.longest_pause_s(since=4) < 0.5


class Trio(Pair):
    """With a third node on c. A node is ready 2 s after it is first needed, as if it loaded."""

    def __init__(self, world):
        self.writes, self.duties = [], {}
        self.nodes = {machine: world.spawn(machine, self._serve) for machine in "abc"}
        self.preferred = self.nodes["a"]

    async def _serve(self, store):
        async def load():
            nonlocal loaded_s
            while True:
                await asyncio.sleep(0.1)
                loaded_s = 0.0 if duty.is_in_reserve else loaded_s + 0.1

        loaded_s, log, rank = 0.0, await store.log("x"), "abc".index(store.machine)
        duty = Duty(store.bus, log, rank, lambda: loaded_s > 2, hands_back=lambda: False)
        self.duties[store.machine] = duty
        async with background(load()):
            while True:
                async with duty.tenure() as writer:
                    while True:
                        await writer.append(b"tick")
                        self.writes.append((now(), store.machine))
                        await asyncio.sleep(0.1)

    @property
    def reserves(self):
        return "".join(name for name, duty in sorted(self.duties.items()) if duty.is_in_reserve)


@on_many_seeds
async def test_a_third_node_rests_until_one_of_two_fails_and_never_races_the_second(world):
    trio = await Trio.settled(world)
    assert trio.reserves == "c"
    for writer, reserve in ("ac", "bc", "ac"):
        trio.nodes[writer].kill()
        await asyncio.sleep(5)
        assert not trio.reserves
        trio.nodes[writer].revive()
        await asyncio.sleep(5)
        assert trio.reserves == reserve
    assert trio.tenures == "abab" and trio.longest_pause_s() < 1.3


@pytest.mark.parametrize("gap_s", [0, 0.5, 1.2, 3])
@pytest.mark.parametrize("order", ["ab", "ba"])
def test_a_third_node_takes_over_when_the_other_two_fail(order, gap_s):
    async def scenario(world):
        trio = await Trio.settled(world)
        for machine in order:
            await asyncio.sleep(gap_s)
            trio.nodes[machine].kill()
        await asyncio.sleep(5)
        assert trio.tenures[-1] == "c" and trio.longest_pause_s() < 1.8 + gap_s
        for machine in order:
            trio.nodes[machine].revive()
        await asyncio.sleep(10)
        assert trio.reserves == "b"
        trio.nodes["c"].kill()
        await asyncio.sleep(5)
        assert trio.tenures[-2:] == "ca"

    for seed in range(5):
        simulate(scenario, seed)


class Toilers:
    """Nodes whose next entry, from 10 s on, takes `work_s`. It may block them, or use a thread."""

    def __init__(self, world, machines, work_s, *, blocks):
        self.work_s, self.blocks, self.shares, self.done_at = work_s, blocks, [], None
        self.nodes = {machine: world.spawn(machine, self._serve) for machine in machines}
        self.writer = None

    def _is_due(self):
        return now() > 10 and not self.done_at

    async def _serve(self, store):
        rank, log = "abc".index(store.machine), await store.log("x")
        duty = Duty(store.bus, log, rank, outpaces=lambda: self._is_due() and not self.blocks)
        while True:
            async with duty.tenure() as writer:
                self.writer = store.machine
                self.shares.append(writer.share)
                while True:
                    with writer.working():
                        if (is_long := self._is_due()) and self.blocks:
                            self.nodes[store.machine].process.pause(self.work_s)
                        await asyncio.sleep(self.work_s if is_long else 0)
                        await writer.append(b"tick")
                    self.done_at = self.done_at or (now() if is_long else None)
                    await asyncio.sleep(0.1)


@pytest.mark.parametrize("machines", ["ab", "abc"])
@pytest.mark.parametrize("blocks", [False, True])
@pytest.mark.parametrize("work_s", [3, 25, 120])
def test_any_work_that_ends_is_committed(machines, blocks, work_s):
    async def scenario(world):
        toilers = Toilers(world, machines, work_s, blocks=blocks)
        while not toilers.done_at and now() < 30 + 20 * work_s:
            await asyncio.sleep(1)
        return toilers

    for seed in range(2):
        toilers = simulate(scenario, seed)
        assert toilers.done_at
        assert toilers.shares[:2] == [1, 1] and toilers.shares == sorted(toilers.shares)[::-1]
        assert len(toilers.shares) == 2 or toilers.shares[2] <= 0.5


@on_many_seeds
async def test_a_successor_that_dies_at_long_work_is_replaced_as_fast_as_any(world):
    toilers = Toilers(world, "ab", 100, blocks=False)
    while len(toilers.shares) < 5:
        await asyncio.sleep(0.1)
    toilers.work_s = 0
    await asyncio.sleep(1)
    toilers.nodes[toilers.writer].kill()
    killed = now()
    await asyncio.sleep(5)
    assert toilers.done_at < killed + 1.5


@on_many_seeds
async def test_a_writer_that_was_frozen_gives_no_grace_once_the_log_has_grown(world):
    pair = await Pair.settled(world)
    pair.preferred.freeze()
    await asyncio.sleep(30)
    pair.standby.kill()
    pair.preferred.revive()
    await asyncio.sleep(5)
    assert pair.tenures == "aba" and pair.longest_pause_s() < 1.6

"""Fencing, failover and reading under random faults. SKYWATCH_SEEDS=0:5000 runs more seeds."""

import asyncio
import inspect
import os
from contextlib import suppress
from itertools import count

import pytest

from skywatch.base.errors import FormatError
from skywatch.storage.log import Conflict, Duty, Fenced, Trimmed, lane, log, reader, writer
from tests.storage.log.fake import MACHINES, now, simulate

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:40").split(":")))
TORMENT_S = 25
RECOVERY_S = 45


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(writer, "PART_BYTES", 16)


class History:
    """What callers were told, to compare with what the lanes hold."""

    def __init__(self, world):
        self.world = world
        self.acknowledged = {}
        self.highest = 0
        self.seen = []
        self.reached = {}
        self.trimmed_before = 1
        self._values = count()

    def value(self):
        return b"%d;" % next(self._values) * self.world.random.choice([1, 1, 1, 20])

    def acknowledge(self, number, data):
        assert number not in self.acknowledged, f"entry {number} was acknowledged twice"
        self.acknowledged[number] = data
        self.highest = max(self.highest, number)

    async def write(self, pen):
        while True:
            data = self.value()
            self.acknowledge(await pen.append(data), data)
            await asyncio.sleep(self.world.random.choice([0, 0.1, 0.6]))

    async def follow(self, store, source):
        wanted = self.world.random.randint(1, self.highest + 3)
        while True:
            try:
                async for entry in source.follow(wanted):
                    assert entry.number == wanted, "a reader skipped or repeated an entry"
                    self.seen.append(entry)
                    self.reached[store.machine] = wanted
                    wanted += 1
            except Trimmed as trimmed:
                assert wanted < trimmed.first <= self.trimmed_before, "damage passed for a trim"
                wanted = trimmed.first

    async def inspect(self, source, trims):
        while True:
            await asyncio.sleep(self.world.random.uniform(0, 3))
            before = self.highest
            assert await source.last() >= before, "last() missed an acknowledged entry"
            assert await source.last_hint() <= len(self.world.entries(source.name))
            if trims and self.world.random.random() < 0.3:
                floor = self.world.random.randint(0, self.highest)
                self.trimmed_before = max(self.trimmed_before, floor)
                await source.trim(floor)

    async def judge(self, name):
        """The log must come back to life, and hold exactly what everyone was told."""
        deadline, target = now() + RECOVERY_S, self.highest + 5
        while min(self.highest, *(self.reached.get(m, 0) for m in MACHINES)) < target:
            assert now() < deadline, f"stuck at {self.highest}, with readers at {self.reached}"
            await asyncio.sleep(0.5)
        entries = dict(enumerate(self.world.entries(name), 1))
        assert self.acknowledged.items() <= entries.items(), "an acknowledged entry is lost"
        assert all(entries[entry.number] == entry.data for entry in self.seen)
        assert len(set(entries.values())) == len(entries), "an entry was stored twice"
        return entries


def watchers(world, history, open_log, trims=True):
    async def follow(store):
        await history.follow(store, await open_log(store))

    async def inspect(store):
        await history.inspect(await open_log(store), trims)

    return [world.spawn(machine, follow) for machine in MACHINES] + [world.spawn("c", inspect)]


async def standbys(world):
    history = History(world)

    async def stand(store):
        duty = Duty(store.bus, await store.log("x"), MACHINES.index(store.machine))
        while True:
            async with duty.tenure() as pen:
                await history.write(pen)

    nodes = [world.spawn(machine, stand) for machine in MACHINES]
    await world.torment(nodes + watchers(world, history, lambda store: store.log("x")), TORMENT_S)
    return await history.judge("x")


async def usurpers(world):
    """Writers take over whenever they like, so that safety rests on fencing alone."""
    history = History(world)

    async def usurp(store):
        while True:
            with suppress(Fenced):
                before = history.highest
                pen = await (await store.log("x")).take_over()
                assert pen.last >= before, "a new writer missed an acknowledged entry"
                await history.write(pen)
            await asyncio.sleep(world.random.choice([0, 0.5, 3]))

    nodes = [world.spawn(machine, usurp) for machine in MACHINES]
    await world.torment(nodes + watchers(world, history, lambda store: store.log("x")), TORMENT_S)
    return await history.judge("x")


async def ledger_writers(world):
    history, refused = History(world), []

    async def append(store):
        ledger = await store.ledger("x")
        while True:
            after, data = world.random.choice([None, await ledger.last_hint()]), history.value()
            try:
                number = await ledger.append(data, after)
                assert after in (None, number - 1)
                history.acknowledge(number, data)
            except Conflict:
                refused.append(data)
            await asyncio.sleep(world.random.choice([0, 1]))

    nodes = [world.spawn(machine, append) for machine in MACHINES]
    nodes += watchers(world, history, lambda store: store.ledger("x"), trims=False)
    await world.torment(nodes, TORMENT_S)
    entries = await history.judge("x")
    assert not set(refused) & set(entries.values()), "a refused entry was stored"
    return entries


@pytest.mark.parametrize("scenario", [standbys, usurpers, ledger_writers])
@pytest.mark.parametrize("spread", [False, True])
def test_every_promise_holds_under_faults(scenario, spread):
    for seed in SEEDS:
        simulate(scenario, seed, spread)


def test_a_seed_repeats_its_run():
    assert simulate(usurpers, 1) == simulate(usurpers, 1) != simulate(usurpers, 2)


SEEDED_BUGS = {
    "a deposed writer carries on": (writer, "newer.record.epoch != self.epoch", "False"),
    "rivals share an epoch": (writer, " | nonce(NONCE_BITS)", ""),
    "a rival's higher fence is ignored": (writer, "if highest == epoch", "if True"),
    "the end is read from one lane": (
        writer,
        "max(fence.record.end for fence in fences)",
        "fences[0].record.end",
    ),
    "any new record counts as ours": (
        writer,
        "not newer.record.is_fence and newer.record[:3] == record[:3]",
        "True",
    ),
    "a reader steps over damage": (reader, "not self._may_jump_to(placed.record)", "False"),
    "a reader waits for an abandoned entry": (reader, " and not starts", ""),
    "a seek overshoots": (lane, "seen.record.number < number", "seen.record.number <= number"),
    "last() trusts a replica": (log, "lane.fence() for", "lane.tail() for"),
    "a ledger retries blindly": (log, "writer.last >= number and", "False and"),
}


@pytest.mark.parametrize("bug", SEEDED_BUGS)
def test_the_simulation_catches(bug, monkeypatch):
    plant(monkeypatch, *SEEDED_BUGS[bug])
    with pytest.raises((AssertionError, FormatError)):
        for seed in range(100):
            simulate(ledger_writers if "ledger" in bug else usurpers, seed)


def test_planting_a_harmless_edit_is_not_caught(monkeypatch):
    expected = simulate(usurpers, 0)
    plant(monkeypatch, writer, "if highest == epoch", "if epoch == highest")
    assert simulate(usurpers, 0) == expected


def plant(monkeypatch, module, right, wrong):
    """Give the module's functions and methods the code of a copy with one edit."""
    source = inspect.getsource(module)
    assert source.count(right) == 1
    copy = {"__name__": module.__name__}
    exec(source.replace(right, wrong), copy)
    scopes = [(vars(module), copy)]
    scopes += [(vars(v), vars(copy[k])) for k, v in vars(module).items() if inspect.isclass(v)]
    for original, edited in scopes:
        for name, function in original.items():
            if inspect.isfunction(function) and function.__module__ == module.__name__:
                monkeypatch.setattr(function, "__code__", edited[name].__code__)

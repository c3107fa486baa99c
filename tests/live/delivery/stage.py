"""Real dispatchers and a gateway in virtual time, on a sky whose every outcome is known."""

import asyncio
import random
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.logs import ALERTS, REGISTRY, shard_log
from skywatch.core.engine.outcome import Verdict
from skywatch.formats.spells import whole_spells
from skywatch.formats.steps import decode_step
from skywatch.live.delivery import node as dispatcher
from skywatch.live.gateway.node import open_gateway
from tests.live.delivery.desk import Desk
from tests.live.delivery.hosts import InProcess
from tests.live.delivery.outcomes import (
    BEGAN,
    EAST,
    WEST,
    change,
    outcome,
    verdict,
    with_fix,
    without_fix,
)
from tests.live.gateway.rig import Shard, founding, make_layout, make_node, make_tick
from tests.storage.log.fake import now

LAYOUT = make_layout(1)


def clock():
    return BEGAN + now()


class Script:
    """What the engine tells in each second."""

    def __init__(self):
        self._verdicts, self._changes = defaultdict(list), defaultdict(list)
        self._tables = {"no_fix": defaultdict(list), "degraded": defaultdict(list)}

    @classmethod
    def drawn(cls, seed):
        """All is over within 150 s."""
        script, rng = cls(), random.Random(seed)
        for aircraft in range(1, 5):
            words = [(Verdict.SUSPECT, rng.randrange(3, 30))]
            for word in rng.choices([None, *Verdict], k=3):
                words.append((word, rng.randrange(3, 25)))
            script.spoof(aircraft, rng.randrange(10, 20), [*words, (Verdict.CLEAN, 31)])
        for aircraft in range(0x100, 0x106):
            time = rng.randrange(10, 20)
            while time < 110:
                since, time = time, time + rng.randrange(4, 20)
                if rng.random() < 0.3:
                    script.listed("degraded", aircraft, since, time, regained=False)
                    since, time = time, time + rng.randrange(4, 10)
                script.listed("no_fix", aircraft, since, time, regained=rng.random() < 0.8)
                time += rng.randrange(1, 15)
        return script

    def spoof(self, aircraft, time, words):
        """Each word is a verdict, or None for a silence, and its seconds."""
        told = {"began": BEGAN + time, "at": EAST}
        self._changes[time].append(change(aircraft, "opened", WEST, issued=BEGAN + time, **told))
        for word, seconds in words:
            for second in range(time, time := time + seconds) if word is not None else ():
                row = verdict(aircraft, WEST, began=told["began"], time=BEGAN + second - 0.5)
                row["verdict"] = word
                self._verdicts[second].append(row)
            time += seconds * (word is None)
        closed = change(aircraft, "closed", WEST, issued=BEGAN + time, **told)
        self._changes[time].append(replace(closed, ending="cleared"))

    def listed(self, effect, aircraft, since, until, *, regained=True):
        for second in [*range(since + 3, until, 2), *[until] * regained]:
            times = BEGAN + since - 0.5, BEGAN + second - 0.5
            row = without_fix(1, *times, first=aircraft, regained=second == until)
            self._tables[effect][second].append(row)

    def at(self, second):
        decided = outcome(self._verdicts[second], self._changes[second], issued=BEGAN + second)
        tables = {n: np.concatenate(rows) for n, e in self._tables.items() if (rows := e[second])}
        return replace(decided, fixed=with_fix(3 * (second % 5 == 0)), **tables)

    def undisturbed(self, seconds):
        desk = Desk()
        for second in range(1, seconds):
            desk.take(self.at(second))
        return desk.spells


def facts(spells):
    return sorted((e.aircraft, e.effect, e.since, e.until, e.ending, e.operators) for e in spells)


class Stage:
    @classmethod
    async def set(cls, world, script, machines="a"):
        stage = cls()
        stage.world, stage.script, stage.hosts = world, script, InProcess()
        store = stage.store = world.store("a")
        await StoredRegistry(await store.ledger(REGISTRY)).edit(lambda _: founding(LAYOUT))
        world.spawn("a", stage._score)
        world.spawn("a", stage._serve)
        stage.dispatchers = {name: world.spawn(name, stage._dispatch) for name in machines}
        return stage

    @property
    def steps(self):
        return [*map(decode_step, self.world.entries(ALERTS))]

    @property
    def spells(self):
        return whole_spells(each for step in self.steps for each in step.spells)

    def alert_waits_s(self):
        """From each tick to the step that saved its alerts."""
        alerts = ((step, each.alert) for step in self.steps for each in step.deliveries)
        return [step.time - each.issued for step, each in alerts if each.state != "updated"]

    async def until(self, second):
        await asyncio.sleep(second - now())

    async def _score(self, store):
        shard = Shard(store, await (await store.log(shard_log(0, 0))).take_over())
        async with asyncio.TaskGroup() as group:
            group.create_task(shard.publisher.run())
            for second in range(1, 100_000):
                await self.until(second)
                await shard.commit(make_tick(self.script.at(second)))

    async def _dispatch(self, store):
        self.node = await make_node(store, LAYOUT, clock)
        await dispatcher.serve(self.node, self.hosts)

    async def _serve(self, store):
        async with asyncio.TaskGroup() as group:
            self.gateway = await open_gateway(await make_node(store, LAYOUT, clock), group)

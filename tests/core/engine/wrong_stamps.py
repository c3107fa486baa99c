"""Skies in which the clocks of some ingest nodes are wrong for a while, and nothing else is.

`python -m benchmarks.wrong_stamps` runs many. A paused machine reads nothing, wakes with its old
time, and then steps forward. Its feeders' kernels send again, each at a moment of its own.
"""

from typing import NamedTuple

import numpy as np

from skywatch.core.engine.engine import Engine
from skywatch.core.engine.restamping import early_sweeps, restamped
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import TICK_S, joined
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.simulation import START
from tests.core.engine import mixtures
from tests.core.engine.failures import as_tables

NODES = 3


class Mishap(NamedTuple):
    seed: int
    nodes: int  # how many it strikes
    at: float
    behind_s: float  # by which their stamps are; below 0 if they are ahead
    wrong_s: float  # for so long
    resend_s: float  # the longest that a feeder takes to, after a pause
    is_cut_off: bool  # shards get nothing from those nodes until their clocks are right

    @property
    def wakes(self):
        return self.at + max(self.behind_s, 0.0)

    @property
    def mended(self):
        return self.wakes + self.wrong_s

    def stamp(self, now):
        return now - self.behind_s * (self.wakes <= now < self.mended)


def draw(seed):
    random = np.random.default_rng([seed, 51])
    size_s = float(np.exp(random.uniform(np.log(0.4), np.log(30))))
    is_cut_off = random.random() < 0.2
    return Mishap(
        seed,
        nodes=1 + (random.random() < 0.2),
        at=START + round(random.uniform(20, 45), 1),
        behind_s=size_s if random.random() < 0.8 else -size_s,
        wrong_s=random.uniform(5, 15) if is_cut_off else random.uniform(0.2, 2.5),
        resend_s=random.choice([0.0, 1.0, 4.0]),
        is_cut_off=is_cut_off,
    )


def with_running_clocks(mishap):
    """The same freeze and the same cut, with right stamps."""

    class Control(Mishap):
        def stamp(self, now):
            return now

    return Control(*mishap)


def _log(mishap, frames, times, node):
    """Yields the tick at which shards take each of a node's sweeps, and its batch."""
    intake, stamp, error_s, is_struck = Intake(), 0.0, 0.0, node < mishap.nodes
    arrivals = frames["server_time"].copy()
    if is_struck and mishap.behind_s > 0:
        random = np.random.default_rng([mishap.seed, 52, node])
        resends = mishap.wakes + random.uniform(0, mishap.resend_s, frames["receiver"].max() + 1)
        held = arrivals > mishap.at
        arrivals[held] = np.maximum(arrivals, resends[frames["receiver"]])[held]
    order = np.argsort(arrivals, kind="stable")
    sweeps = np.split(frames[order], arrivals[order].searchsorted(times, "right"))
    for now, sweep in zip(times, sweeps, strict=False):
        if is_struck and mishap.at < now < mishap.wakes:
            continue
        told = mishap.stamp(now) if is_struck else now
        if told - now > error_s + 0.01:
            intake.clock_stepped(told - now - error_s)
        stamp, error_s = max(stamp, told), told - now
        sweep = sweep[np.argsort(sweep["receiver"], kind="stable")]
        sweep["server_time"] = stamp
        batch = intake.take(sweep, stamp)
        batch.receptions["connection"] = node << 8 | 1
        is_held = is_struck and mishap.is_cut_off and mishap.at < now < mishap.mended
        yield times.searchsorted(max(now, stamp, mishap.mended * is_held) - 0.001), batch


def batches_of(world, mishap):
    """Half of the receivers feed two nodes."""
    random, frames = np.random.default_rng([mishap.seed, 53]), world.frames
    first = random.integers(NODES, size=mixtures.SKY.receivers)[frames["receiver"]]
    has_two = (random.random(mixtures.SKY.receivers) < 0.5)[frames["receiver"]]
    ticks = (frames["server_time"][-1] + 12 - START) / TICK_S
    world.times = (START + TICK_S * np.arange(1, ticks)).round(3)
    by_tick = [[] for _ in world.times]
    for node in range(NODES):
        own = frames[(first == node) | has_two & ((first + 1) % NODES == node)]
        own["id"] += node * len(frames)
        for tick, batch in _log(mishap, own, world.times, node):
            by_tick[tick].append(batch)
    return [*map(joined, by_tick)]


def run(mishap):
    """Returns a database as `mixtures.run` does, with each tick's count of `points` and `zeros`."""
    clocks = "some missing" if mishap.seed % 3 == 0 else "sound"
    world = mixtures.world_of(mixtures.calm(mishap.seed)._replace(clocks=clocks))
    batches, pipeline, outcomes, zeros = batches_of(world, mishap), Pipeline(world.model), [], []
    pipeline._engine, restamps = Engine(), []  # with no second looks
    for batch, now in zip(batches, world.times, strict=True):
        is_held, radios = mishap.at < now < mishap.mended, pipeline.model.radios
        restamps = early_sweeps([batch.receptions], radios, now, restamps)
        mended = restamped(batch, radios, restamps)
        outcomes.append(pipeline.judge(mended, now, mishap.at if is_held else now))
        zeros.append(pipeline.model.radios["zero"])
    db = mixtures.with_dates(as_tables(world, batches, outcomes), world)
    zeros = np.where(zeros, zeros, np.nan)[world.times >= mishap.at]
    fell = np.sum(zeros < zeros[0] - 0.3, axis=1) > mixtures.SKY.receivers // 4
    db.execute("create table fallen as from range(?)", [int(fell.sum())])
    db.execute("create table points as from range(?)", [sum(len(it.tracks) for it in outcomes)])
    return db


WRONG = {
    "ticks with fallen zeros": "from fallen",
    **{
        name: mixtures.WRONG[name]
        for name in ("short", "second seq", "spare", "early", "false sent", "false alert")
    },
}
GAINS = {
    "track points": "from points",
    **{name: mixtures.GAINS[name] for name in ("messages", "of those, sent", "clean", "alerted")},
}


def count(mishap):
    db = run(mishap)
    return {
        name: db.sql(each).count("*").fetchall()[0][0] for name, each in (WRONG | GAINS).items()
    }

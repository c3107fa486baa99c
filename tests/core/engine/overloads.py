"""Input for one address that grows along one axis at a time. `benchmarks.overloads` times it.

Each takes a size, and returns a stage whose `frames` are the messages that are owed a verdict.
"""

import math

import numpy as np

from skywatch.core.intake.records import BACKLOG
from tests.core.engine.stage import Stage, cruise, near, passing_by

UNDATED = {"clocked": False, "flags": BACKLOG}


def burst(size, feeds=16, hearers=1, at_s=5.0, stage=None, **how):
    """Different positions from anywhere, all in one tick, beside a true flight."""
    stage, random = stage or Stage(feeds).fly(0, 8), np.random.default_rng(round(at_s))
    for number in range(size):
        place = near(*random.uniform(-100, 100, 2))
        by = (number + np.arange(hearers)) % feeds
        stage.send(at_s + 1e-6 * number, place, place, by, odd=number % 2, **how)
    return stage


def corroborated_burst(size):
    return burst(size, hearers=3)


def undated_burst(size):
    return burst(size, hearers=2, **UNDATED)


def second_burst(size):
    """The first has filled the aircraft's history."""
    return burst(size // 2, hearers=2, at_s=12.0, stage=burst(size // 2, hearers=2))


def feeds(size):
    """Each brings a few positions of its own."""
    return burst(size, feeds=max(size // 4, 8))


def copies(size):
    """Of each of four messages."""
    return Stage(size // 4).fly(0, 2, by=range(size // 4))


def sharing(size):
    """Many aircraft use one address for 10 s."""
    stage, random = Stage(), np.random.default_rng(1)
    for _ in range(size // 20):
        path = passing_by(*random.uniform(-90, 90, 2), random.uniform(0, math.tau))
        start_s = random.uniform(0, 0.5)
        stage.fly(start_s, start_s + 9.9, path, path, random.choice(8, 3, replace=False))
    return stage


def _slowly(t):
    return cruise(t / 4)


def _held(stage, times, claim, by, **how):
    for t in times:
        stage.send(t, claim(t), claim(t), by, late_s=times[-1] + 3 - t, **{"flags": BACKLOG} | how)
    return stage


def backlog(size):
    """Three feeds bring a whole flight at once."""
    return _held(Stage(), np.arange(size) / 2, _slowly, range(3))


def undated_backlog(size):
    return _held(Stage(), np.arange(size) / 2, _slowly, range(3), **UNDATED)


def _between(size, **how):
    stage = Stage()
    for t in range(size // 2):
        stage.send(t, _slowly(t), _slowly(t), range(3), odd=t % 2)
    return _held(stage, np.arange(size // 2) + 0.5, _slowly, [4, 5], **how)


def passed_backlog(size):
    """Every second message of a flight comes after all the others."""
    return _between(size)


def undated_passed_backlog(size):
    return _between(size, **UNDATED)


def repeats(size):
    """Three feeds bring a frozen position's backlog, one after another."""
    stage = Stage()
    for feed in range(3):
        stage.frames.clear()
        _held(stage, np.arange(size) / 2, lambda _: cruise(0), [feed])
    return stage


AXES = (
    *(burst, corroborated_burst, undated_burst, second_burst, feeds, copies, sharing),
    *(backlog, undated_backlog, passed_backlog, undated_passed_backlog, repeats),
)

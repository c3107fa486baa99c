"""What goes wrong with receivers during a run, drawn in advance."""

import math
from enum import IntEnum

import numpy as np
from numpy.typing import ArrayLike

from skywatch.base.jit import Array, Record, inner
from skywatch.testbed.simulator.chance import log_uniform
from skywatch.testbed.simulator.crowd import Clock
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.scenario import Scenario

_LOST_USB_BLOCK_S = 131_072 / 2.4e6


class Fault(IntEnum):
    RESTART = 0  # down for `size` seconds, and its counter starts again from zero
    DROPOUT = 1  # down for `size` seconds
    CLOCK_JUMP = 2  # by `size` seconds
    GAIN_STEP = 3  # to `size` dB above its usual gain
    WARMING = 4  # its counter's rate makes for `size` more than usual, from a whole second on


FAULT = np.dtype([("time", "f8"), ("size", "f8"), ("receiver", "i4"), ("kind", "u1")], align=True)


def plan_faults(scenario: Scenario, radios: Array, given: Array) -> Array:
    """FAULT rows, with those `given`, by receiver and then by time, in seconds from the start."""
    rng = np.random.default_rng([scenario.seed, 3])
    parts = [*_extra(rng, scenario, radios), given]
    if scenario.routine_faults:
        parts += _routine(rng, scenario.duration_s, radios)
    if jamming := scenario.jamming:
        count = round(jamming.dropout * len(radios))
        order = np.argsort(apart_m(*scenario.centre, radios["lat"], radios["lon"]))
        rng.shuffle(order[count // 3 :])
        times = scenario.quiet_s + jamming.after_s + rng.uniform(0, 2, count)
        parts.append(make_faults(Fault.DROPOUT, order[:count], times, jamming.lasts_s))
    faults = np.concatenate(parts)
    return faults[np.lexsort((faults["time"], faults["receiver"]))]


def make_faults(kind: Fault, receivers: Array, times: Array, sizes: ArrayLike) -> Array:
    faults = np.zeros(len(receivers), FAULT)
    faults["kind"], faults["receiver"] = kind, receivers
    faults["time"], faults["size"] = times, sizes
    return faults


def strike(
    rng: np.random.Generator, prone: Array, per_hour: float, from_s: float, to_s: float
) -> tuple[Array, Array]:
    """Whom a fault strikes and when."""
    rows = np.flatnonzero(prone)
    count = round(len(rows) * per_hour * max(to_s - from_s, 0) / 3600)
    return rng.choice(rows, count), from_s + rng.random(count) * (to_s - from_s)


def _routine(rng: np.random.Generator, duration_s: int, radios: Array) -> list[Array]:
    who, when = strike(rng, np.ones(len(radios)), 0.1, 0, duration_s)
    parts = [make_faults(Fault.RESTART, who, when, rng.uniform(2, 30, len(who)))]
    who, when = strike(rng, radios["clock"] == Clock.COUNTER, 0.3, 0, duration_s)
    parts.append(make_faults(Fault.CLOCK_JUMP, who, when, -_LOST_USB_BLOCK_S))
    who, when = strike(rng, radios["autogain"] == 1, 6, 0, duration_s)
    parts.append(make_faults(Fault.GAIN_STEP, who, when, rng.uniform(-2.5, 2.5, len(who))))
    who, when = strike(rng, radios["autogain"] == 2, 12, 0, duration_s)
    probes = (
        make_faults(Fault.GAIN_STEP, who, when, 9.4),
        make_faults(Fault.GAIN_STEP, who, when + 1, 0),
    )
    return [*parts, *probes]


def _extra(rng: np.random.Generator, scenario: Scenario, radios: Array) -> list[Array]:
    each = np.ones(len(radios)), scenario.faults_per_hour / 3, scenario.quiet_s, scenario.duration_s
    who, when = strike(rng, *each)
    count = len(who)
    signs = rng.choice([-1, 1], count)
    return [
        make_faults(Fault.RESTART, who, when, rng.uniform(0.5, 10, count)),
        make_faults(
            Fault.CLOCK_JUMP, *strike(rng, *each), signs * log_uniform(rng, 1e-6, 1e4, count)
        ),
        make_faults(Fault.GAIN_STEP, *strike(rng, *each), signs * rng.uniform(3, 12, count)),
    ]


@inner
def wandered_s(radio: Record, time_s: float) -> float:
    """How far its counter is ahead of a steady one."""
    total = 0.0
    for i in range(3):
        total += radio.wander_s[i] * math.sin(
            radio.wander_rad_s[i] * time_s + radio.wander_phase[i]
        )
    return total + _warmed(radio, time_s)[0]


@inner
def _warmed(radio: Record, time_s: float) -> tuple[float, float]:
    """What warming has added to its counter, and to its rate."""
    if not radio.warming_lag_s:
        return 0.0, 0.0
    since_s, to_go = time_s - radio.warming_from_s, radio.warming_to - radio.warmed_rate
    left = math.exp(-since_s / radio.warming_lag_s)
    added_s = radio.warming_to * since_s - to_go * radio.warming_lag_s * (1.0 - left)
    return radio.warmed_s + added_s, radio.warming_to - to_go * left


@inner
def suffer(radio: Record, row: int, faults: Array, now_s: float) -> None:
    """Apply the faults that have struck the radio in this row by now."""
    while radio.next_fault < len(faults):
        fault = faults[radio.next_fault]
        if fault.receiver != row or fault.time > now_s:
            return
        radio.next_fault += 1
        if fault.kind == Fault.GAIN_STEP:
            radio.gain_db = fault.size
        elif fault.kind == Fault.CLOCK_JUMP:
            radio.clock_offset_s += fault.size
        elif fault.kind == Fault.WARMING:
            radio.warmed_s, radio.warmed_rate = _warmed(radio, fault.time)
            radio.warming_from_s, radio.warming_to = fault.time, fault.size
        else:
            radio.down_until_s = max(radio.down_until_s, fault.time + fault.size)
            if fault.kind == Fault.RESTART and radio.clock != Clock.GPS:
                radio.clock_offset_s = 0.1 - radio.down_until_s * (1.0 + radio.drift)

"""Holds the errors that clocks state against a simulation's true clocks.

Only differences between clocks mean anything. So each comparison is of two sound receivers that
heard one message, as they would have timed it with no noise, from their published sites.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import LIGHT_M_S, dot, east_north_up, minus
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.model.clocks import (
    are_tied,
    arrival_m,
    is_spent,
    may_echo,
    site_variance_m2,
    variance_m2,
)
from skywatch.testbed.simulator.crowd import Clock, Flaw
from skywatch.testbed.simulator.earth import cartesian
from skywatch.testbed.simulator.faults import Fault, wandered_s
from skywatch.testbed.simulator.hearing import path_to
from skywatch.testbed.simulator.simulation import Second, Simulation

STATED_SIGMAS: Final = 3.0
_STEPS: Final = Fault.CLOCK_JUMP, Fault.RESTART
_SEEN_S: Final = 1.0  # aircraft vouch only to within the time of their messages
_SEAM_M: Final = 6000.0  # what a clock that is not tied to another states against it

TRUE_COPY = np.dtype(
    [
        *((name, "f8") for name in ("x", "y", "z")),  # the aircraft
        ("reading_s", "f8"),
        ("echo_s", "f8"),  # which its path adds to that
        ("stepped", "f8"),  # when its counter last did
        ("message", "i4"),
        ("receiver", "i4"),
    ],
    align=True,
)

COMPARISON = np.dtype(
    [
        ("time", "f8"),
        ("one", "i4"),
        ("two", "i4"),
        ("error_m", "f4"),  # between the two clocks
        ("echo_m", "f4"),  # which their paths add to that
        ("stated_m", "f4"),  # one sigma, by the clocks' own word
        ("age_s", "f4"),  # since the staler was vouched for
        ("hidden_m", "f4"),  # of the one whose teachers were worse placed
        ("hearers", "u2"),
        ("proof", "u1"),  # of the less certain site
        ("tied", "?"),
        ("stepped", "?"),  # one counter has, too lately for the calibrator to have seen it
        ("direct", "?"),  # neither says that it may be hearing a reflection
    ],
    align=True,
)


def sigmas_out(comparisons: Array) -> Array:
    """Each error over what was stated. A clock may take up an echo that its traffic shares."""
    error_m = comparisons["error_m"]
    least_m = np.minimum(np.abs(error_m), np.abs(error_m + comparisons["echo_m"]))
    return np.asarray(least_m / comparisons["stated_m"])


def true_copies(simulation: Simulation, second: Second) -> Array:
    """TRUE_COPY rows by message: one message of each aircraft, as if sent as the second ended."""
    messages = second.messages[np.unique(second.messages["flight"], return_index=True)[1]]
    data = np.zeros((len(second.frames), 8), np.uint8)
    data[:, 1:] = second.frames["data"][:, 4:11]
    _, known = np.unique(np.append(messages["body"], data.view(">u8")), return_inverse=True)
    rows = np.full(len(known), -1)
    rows[known[: len(messages)]] = np.arange(len(messages))
    heard = np.column_stack([rows[known[len(messages) :]], second.frames["receiver"]])
    radios = simulation.radios
    sound = np.isin(radios["flaw"], (Flaw.NONE, Flaw.MISPLACED)) & (radios["clock"] <= Clock.GPS)
    heard = np.unique(heard[(heard[:, 0] >= 0) & sound[heard[:, 1]]], axis=0)
    copies = np.zeros(len(heard), TRUE_COPY)
    copies["message"], copies["receiver"] = heard.T
    true = (messages[name][copies["message"]] for name in ("true_lat", "true_lon", "true_alt_m"))
    copies["x"], copies["y"], copies["z"] = cartesian(*true)
    faults, stepped = simulation.faults, np.zeros(len(radios))
    faults = faults[np.isin(faults["kind"], _STEPS) & (faults["time"] <= second.until)]
    np.maximum.at(stepped, faults["receiver"], faults["time"])
    copies["stepped"] = stepped[copies["receiver"]]
    _time_copies(copies, radios, simulation.start, second.until - simulation.start)
    return copies


@kernel
def _time_copies(copies: Array, radios: Array, start: float, sent_s: float) -> None:
    for copy in copies:
        radio = radios[copy.receiver]
        line = minus((copy.x, copy.y, copy.z), (radio.x, radio.y, radio.z))
        range_m = math.sqrt(dot(line, line))
        time_s = sent_s + range_m / LIGHT_M_S
        copy.echo_s = path_to(radio, line[0], line[1], line[2], range_m)[1]
        copy.reading_s = radio.clock_offset_s + time_s * (1.0 + radio.drift)
        copy.reading_s += wandered_s(radio, time_s)
        if radio.clock == Clock.GPS:
            copy.reading_s = (start % 86_400 + copy.reading_s) % 86_400


def compare(copies: Array, clocks: Array, now: float) -> Array:
    """A COMPARISON of each true copy with the one before it, where their clocks allow one."""
    found = np.zeros(len(copies), COMPARISON)
    hearers = np.bincount(copies["message"])
    usable = copies[clocks["island"][copies["receiver"]] > 0]
    return found[: _compare(usable, hearers, clocks, now, found)]


@kernel
def _compare(copies: Array, hearers: Array, clocks: Array, now: float, found: Array) -> int:
    count = 0
    for row in range(1, len(copies)):
        a, b = copies[row - 1], copies[row]
        one, two = clocks[a.receiver], clocks[b.receiver]
        spent = is_spent(one, now) or is_spent(two, now)
        if a.message == b.message and one.island == two.island and not spent:
            one_m, one_m2, one_echoes = _sent(a, one, now)
            two_m, two_m2, two_echoes = _sent(b, two, now)
            each, count = found[count], count + 1
            each.time, each.one, each.two = now, a.receiver, b.receiver
            each.error_m, each.echo_m = one_m - two_m, (a.echo_s - b.echo_s) * LIGHT_M_S
            each.tied, each.hearers = are_tied(one, two), hearers[a.message]
            each.stated_m = math.sqrt(one_m2 + two_m2 + _SEAM_M**2 * (not each.tied))
            each.age_s = now - min(one.vouched, two.vouched)
            each.stepped = max(a.stepped - one.vouched, b.stepped - two.vouched) > -_SEEN_S
            each.direct = not (one_echoes or two_echoes)
            each.hidden_m, each.proof = max(one.hidden_m, two.hidden_m), min(one.proof, two.proof)
    return count


@inner
def _sent(copy: Record, clock: Record, now: float) -> tuple[float, float, bool]:
    """Returns when the clock says that it was sent, that time's variance, and if it may echo."""
    place = copy.x, copy.y, copy.z
    line, (east, north, up) = minus(place, (clock.x, clock.y, clock.z)), east_north_up(place)
    range_m = math.sqrt(dot(line, line))
    site_m2 = site_variance_m2(
        clock.site_m2,
        dot(line, east) / range_m - clock.taught_east,
        dot(line, north) / range_m - clock.taught_north,
        dot(line, up) / range_m - clock.taught_up,
    )
    echoes = may_echo(clock, dot(line, east), dot(line, north))
    return arrival_m(clock, copy.reading_s) - range_m, variance_m2(clock, now) + site_m2, echoes

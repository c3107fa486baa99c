"""Measures a counter against the aircraft that it hears, which no delay on the line can affect.

A transponder sends positions 0.4 to 0.6 s apart. If a feed falls behind because of a queue, they
are still that far apart by its counter. If the counter is slow, or its radio drops samples, they
are closer by the same share. See journal/bugs/starved-feeders-misdate.md.
"""

import math

import numpy as np

from skywatch.base.jit import Record, inner

_ECHO_S, _MISSED_S = 0.001, 0.7  # a longer step has a message in it that was not heard
_MEAN_S, _SIGMA_S = 0.5, 0.058
_SHORTEST_S, _LONGEST_S = 0.39, 0.61
_MOST_ODD = 0.1
_FEWEST, _MEMORY = 12.0, 1000.0
_SIGMAS, _BIAS_S = 4.0, 0.01  # a transponder's own mean may be out by that

CADENCE = np.dtype(
    [
        ("steps", "f4"),
        ("mean_s", "f4"),
        ("odd", "f4"),  # the share of them that no transponder makes
    ],
    align=True,
)


@inner
def note_step(cadence: Record, step_s: float) -> None:
    """Take in the counter's step between two messages of one aircraft."""
    if _ECHO_S < step_s < _MISSED_S:
        cadence.steps = min(cadence.steps + 1.0, _MEMORY)
        share = 1.0 / cadence.steps
        cadence.mean_s += share * (step_s - cadence.mean_s)
        cadence.odd += share * ((not _SHORTEST_S < step_s < _LONGEST_S) - cadence.odd)


@inner
def is_regular(cadence: Record) -> bool:
    return bool(cadence.steps >= _FEWEST and cadence.odd <= _MOST_ODD)


@inner
def shows_queue(cadence: Record, slope: float) -> bool:
    """Whether the counter is too true to be why its offset slides by `slope` seconds a second."""
    doubt_s = _BIAS_S + _SIGMAS * _SIGMA_S / math.sqrt(cadence.steps)
    most_out_s = abs(cadence.mean_s - _MEAN_S) + doubt_s
    return is_regular(cadence) and bool(most_out_s < _MEAN_S * abs(slope))

"""What each receiver is expected to hear from each cell of the airspace around it.

A receiver's sky is cut into 24 bearings by 12 bands of elevation. At cruise height a cell is about
40 km deep and 20 to 110 km wide. Terrain and buildings block by bearing and elevation, so one
aircraft teaches a cell for every height. Range, which weakens a signal on every bearing alike, is
learned in rings. One table for the whole network turns cell and ring into the odds of a tally.
"""

import functools
import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join

WINDOW: Final = 10
"""Messages in a tally. It is even, because transponders alternate between two antennas."""

SECTORS: Final = 24
BAND_FLOORS_DEG: Final = np.array([-0.4, -0.1, 0.15, 0.4, 0.7, 1.05, 1.5, 2.1, 3.0, 4.3, 6.5, 10])
"""Elevation above a smooth Earth's radio horizon. Nothing below the first band can be heard."""
BANDS: Final = len(BAND_FLOORS_DEG)

RINGS: Final = 26
RINGS_PER_DECADE: Final = 18
FIRST_RING_KM: Final = 25.0

SIGHTS: Final = np.array([0.0003, 0.03, 0.08, 0.2, 0.4, 0.65, 0.85, 0.94, 0.98])
"""Grades of the chance that a cell is in the receiver's sight. The first is below the horizon."""
SHARES: Final = np.array([0.005, 0.015, 0.035, 0.07, 0.13, 0.2, 0.3, 0.41, 0.53, 0.66, 0.78, 0.9])
"""Grades of the share of messages that a receiver decodes from a ring, when in sight."""
PLATEAUS: Final = np.array([0.35, 0.6, 0.85])
"""Grades of the share that it decodes from nearby aircraft. One more grade means not yet known."""

OUTCOME_OF_COUNT: Final = np.array([0, 1, 2, 2, 3, 3, 3, 4, 4, 4, 4])
"""How many of a tally's messages a receiver heard, in grades."""
OUTCOMES: Final = 5
TABLE_SHAPE: Final = (len(PLATEAUS) + 1, len(SIGHTS), len(SHARES), OUTCOMES)

FIRST_MARGIN: Final = 4.0
"""The log-odds that clean takes until the network has shown what it can spare."""
FIRST_LASTING: Final = np.array([0.5], np.float32)
"""The share of a level's error that is taken to last, until it has been measured."""
NO_SHADES: Final = np.ones((0, SECTORS), np.float32)
"""A `stretch` says how many times further off an aircraft seems, by receiver and sector, for a
shade that neighbours share. Receivers beyond its end have none."""

COVERAGE = np.dtype(
    [
        ("sight", "i1", (SECTORS, BANDS)),  # index into SIGHTS
        ("share", "i1", RINGS),  # index into SHARES
        ("plateau", "i2"),  # index into PLATEAUS; two bytes leave the record no padding
        ("level_db", "f4", SECTORS),  # how much stronger than gain and slope predict
        ("level_spread_db", "f4"),  # one sigma of a tally's mean level around that
    ],
    align=True,
)

EXPERIENCE = np.dtype(
    [
        ("heard", "f4", (SECTORS, BANDS)),  # independent passes through a cell that were heard
        ("missed", "f4", (SECTORS, BANDS)),  # and those that were not, though within range
        ("offered", "f4", RINGS),  # independent tallies in sight
        ("decoded", "f4", RINGS),  # the sum of their shares
        ("levels", "f4", SECTORS),  # independent tallies with a level
        ("excess_db", "f4", SECTORS),  # the sum of those levels' excess
        ("scattered", "f4"),  # independent tallies with a level, on any bearing
        ("scatter_b2", "f4"),  # the sum of their squared errors, in bels
    ]
)
"""The sums that one receiver's coverage is estimated from."""


NO_EXPERIENCE: Final = np.zeros((0, EXPERIENCE.itemsize // 4), np.int8)
"""It is half of a model's bytes and bears on no verdict, so only a learner reads it."""


class Cells(NamedTuple):
    coverage: Array  # COVERAGE for each receiver
    log_odds: Array  # of each outcome, by plateau, sight and share
    curve_db: Array  # how levels depart from a straight slope in each ring, network-wide
    margin: Array  # one number: the log-odds over being 100 km out that clean takes
    experience: Array  # EXPERIENCE for each receiver, in bytes, so that learning can carry on
    outcomes: Array  # the counts behind `log_odds`
    lasting: Array = FIRST_LASTING  # after two minutes; then, once learned, after half a minute
    stretch: Array = NO_SHADES


def blank_cells(count: int) -> Cells:
    """Physics alone: a likely horizon and range, with wide odds."""
    outcomes = np.zeros(TABLE_SHAPE, np.float32)
    experience = np.zeros((count, EXPERIENCE.itemsize // 4), np.int8)
    curve_db, margin = np.zeros(RINGS, np.float32), np.array([FIRST_MARGIN], np.float32)
    coverage, lasting = _blank_coverage(count), FIRST_LASTING.copy()
    return Cells(coverage, log_odds_of(outcomes), curve_db, margin, experience, outcomes, lasting)


def remap(cells: Cells, old_rows: Array) -> Cells:
    """The cells of another receiver list, given each one's row in the old list, or -1."""
    blank = blank_cells(1)
    stretch = np.vstack([stretches(cells), stretches(blank)])
    experience = np.vstack([cells.experience, blank.experience])
    has_experience = len(cells.experience) == len(cells.coverage)
    return cells._replace(
        stretch=stretch[old_rows] if len(cells.stretch) else NO_SHADES,
        coverage=join([cells.coverage, blank.coverage]).take(old_rows),
        experience=experience[old_rows] if has_experience else NO_EXPERIENCE,
    )


def stretches(cells: Cells) -> Array:
    """Its `stretch`, with a row for every receiver."""
    lacking = len(cells.coverage) - len(cells.stretch)
    return np.pad(cells.stretch, ((0, lacking), (0, 0)), constant_values=1.0)


def ring_ranges_km() -> Array:
    return np.asarray(FIRST_RING_KM * 10 ** ((np.arange(RINGS) + 0.5) / RINGS_PER_DECADE))


def grade(chances: Array, grades: Array) -> Array:
    """The index of the nearest grade."""
    return np.asarray(np.searchsorted((grades[1:] + grades[:-1]) / 2, chances), np.int8)


def log_odds_of(outcomes: Array) -> Array:
    """Counted outcomes take over from physics as they grow. No outcome is ever impossible."""
    counts = outcomes + 20 * _physical_odds()
    odds = counts / counts.sum(axis=-1, keepdims=True)
    odds[..., 0] = np.maximum(odds[..., 0], 0.005)
    odds[:, 1:] = np.maximum(odds[:, 1:], 0.001)
    rounded: Array = np.round(64 * np.log(np.maximum(odds, 0.0001))) / 64  # the same on any libm
    return rounded.astype(np.float32)


@functools.cache
def _physical_odds() -> Array:
    """Slow fading spreads a link's rate as a beta distribution. Each message is then a toss."""
    steps = (np.arange(200) + 0.5) / 200
    counts = np.arange(WINDOW + 1)
    ways = np.array([math.comb(WINDOW, count) for count in counts])
    odds = np.zeros(TABLE_SHAPE)
    for index, (plateau, firmness) in enumerate([*((p, 3.0) for p in PLATEAUS), (1.0, 1.5)]):
        ceiling = np.maximum(plateau + 0.1, SHARES + 0.05).clip(max=1.0)[:, None]
        mean = SHARES[:, None] / ceiling
        edges = np.linspace(0, 1, len(steps) + 1)
        density = np.diff(edges ** (mean * firmness)) * (1 - steps) ** ((1 - mean) * firmness - 1)
        rate = (ceiling * steps)[..., None]
        tosses = ways * rate**counts * (1 - rate) ** (WINDOW - counts)
        by_count = (density[..., None] * tosses).sum(axis=1) / density.sum(axis=1, keepdims=True)
        odds[index] = SIGHTS[:, None, None] * (by_count @ np.eye(OUTCOMES)[OUTCOME_OF_COUNT])
    odds[..., 0] += 1 - SIGHTS[:, None]
    return odds


def _blank_coverage(count: int) -> Array:
    coverage = np.zeros(count, COVERAGE)
    coverage["sight"] = [2, 3, 4, 5, 5, 6, 6, 7, 7, 7, 7, 7]
    coverage["share"] = grade(0.6 / (1 + (ring_ranges_km() / 300) ** 2), SHARES)
    coverage["plateau"] = len(PLATEAUS)
    coverage["level_spread_db"] = 6.0
    return coverage

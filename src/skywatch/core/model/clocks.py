"""Each receiver's clock, as far as other aircraft vouch for it."""

import math
from enum import IntEnum

import numpy as np
from numpy.lib.recfunctions import repack_fields

from skywatch.base.exact import atan2_degrees, sin_cos
from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, Record, inner


class ClockState(IntEnum):
    """Only CALIBRATED, RELOCATED and COASTING clocks are usable."""

    UNHEARD = 0
    LEARNING = 1
    CALIBRATED = 2
    RELOCATED = 3
    COASTING = 4
    JUMPED = 5
    UNSTABLE = 6
    ROUGH = 7
    MISTIMED = 8
    MOVING = 9
    FORGED = 10

    @property
    def reason(self) -> str:
        """What the state means, and what to fix, for the receiver's owner."""
        return _REASONS[self]


_REASONS = {
    ClockState.UNHEARD: "No timestamped message that another receiver also heard has come lately.",
    ClockState.LEARNING: "Waiting for enough aircraft that other receivers also hear.",
    ClockState.CALIBRATED: "The clock agrees with the receivers around it.",
    ClockState.RELOCATED: (
        "The clock is good, but the antenna is not where it is registered. "
        "Correct its position, and check its height."
    ),
    ClockState.COASTING: "Few aircraft have confirmed the clock lately, so it counts for less.",
    ClockState.JUMPED: "The clock jumped or restarted. It should be back in a few seconds.",
    ClockState.UNSTABLE: (
        "The clock keeps jumping. Check the power supply and USB cable, and feed without a relay."
    ),
    ClockState.ROUGH: (
        "The timestamps fit no steady clock at any one place. Check the registered position "
        "and height, and send one radio's own Beast output, live and unchanged."
    ),
    ClockState.MISTIMED: "Too many frames carry a wrong timestamp. Update the decoder.",
    ClockState.MOVING: (
        "The antenna seems to move. Only fixed receivers can be used. "
        "If it is fixed, check its registered position and height."
    ),
    ClockState.FORGED: (
        "With other receivers, it gave one aircraft timestamps that the rest contradict. "
        "Send the radio's own output, unchanged. Its clock is used again after an hour."
    ),
}


class Proof(IntEnum):
    """What a clock's site rests on."""

    LISTED = 0  # its owner's word
    FOUND = 1  # a rough search, or a survey that the traffic has since contradicted
    SURVEYED = 2  # a joint fit with its neighbours, which leaves it vague in some direction
    PROVEN = 3  # the same, to within 50 m


_SAMPLED_WHOLLY = 8000  # receivers
_WARMING_M_S2 = 0.02  # a rate follows the temperature. One real clock in ten strays faster.
_USELESS_M = 7000.0
_MAY_HAVE_SLIPPED = 0.1  # a chance. No sigma covers a step, which may be of any size.

UNTRIED_SITE_M = 2000.0
"""One sigma, of a site that no traffic has confirmed."""

ECHO_M2 = 600.0**2
"""Added to the variance of a copy from a bearing that is known to echo."""

SECTORS = 32
BEARINGS = np.array([sin_cos(360.0 * sector / SECTORS) for sector in range(SECTORS)])
"""East and north of the middle of each sector of the compass."""

ISLAND_BITS = 20
"""The higher bits of an island's number name the region that learned it."""

TILES_ACROSS = 16
"""The map is cut into tiles, whose numbers repeat too far apart for one message to reach both."""
TILE_WORDS = TILES_ACROSS * TILES_ACROSS // 64

CLOCK = np.dtype(
    [
        ("reading_s", "f8"),  # a reading of the receiver's clock
        ("island_s", "f8"),  # the island's time at that reading
        ("rate", "f8"),  # island seconds per receiver second
        ("vouched", "f8"),  # Unix time up to which other aircraft have confirmed all this
        ("x", "f8"),  # the site that fits the traffic, ECEF metres
        ("y", "f8"),
        ("z", "f8"),
        ("untied", "i8", TILE_WORDS),  # a `tile_bit` for each tile that it is not tied to
        ("tile", "i8"),  # the one that it stands in
        ("untried", "u4"),  # a bit for each sector from which no aircraft has confirmed it
        ("site_m2", "f4", 4),  # its site's covariance: east, east with north, north, and up
        ("taught_east", "f4"),  # the mean direction to the aircraft that it is learned from
        ("taught_north", "f4"),
        ("taught_up", "f4"),
        ("sunk_m", "f4"),  # how much higher above the sites they seem than they and the list say
        ("hidden_m", "f4"),  # an offset that they could all have, and still agree
        ("noise_m", "f4"),  # one sigma, independent from copy to copy
        ("bias_m", "f4"),  # one sigma, lasting
        ("wander_m_s", "f4"),  # growth of that sigma since `vouched`
        ("island", "i4"),  # clocks compare only within an island; 0 means unusable
        ("share", "f4"),  # the share of this receiver's copies that calibration wants
        ("proof", "u2"),  # Proof
        ("state", "u2"),  # ClockState; wide enough to leave no padding, since models are hashed
        ("direct", "u4"),  # a bit for each sector from which it is known to hear no reflection
        ("slips_hz", "f4"),  # how often it is expected to step
        ("echoing", "u4"),  # a bit for each sector from which it is known to hear only a reflection
        ("elsewhere", "i4"),  # its next row in `Model.all_clocks`, as another region has it; or 0
    ],
    align=True,
)
SITE_FIELDS = ["x", "y", "z", "site_m2", "proof"]
"""The survey of its site, which still holds at another time."""


def first_share(receivers: int) -> float:
    """Until each receiver's traffic is known. A large network would swamp the calibrator."""
    return min(_SAMPLED_WHOLLY / max(receivers, 1), 1.0)


def unknown_clocks(count: int) -> Array:
    clocks = np.zeros(count, CLOCK)
    clocks["share"] = first_share(count)
    return clocks


def no_guests() -> Array:
    return np.zeros(0, CLOCK)


def survey_of(clocks: Array) -> Array:
    return np.asarray(repack_fields(clocks[SITE_FIELDS]))


def surveyed_clocks(survey: Array) -> Array:
    """Clocks that are yet to be learned, at these sites."""
    clocks = unknown_clocks(len(survey))
    clocks[SITE_FIELDS] = survey
    return clocks


@inner
def region_of(island: int) -> int:
    return island >> ISLAND_BITS


@inner
def is_usable_in(clock: Record, region: int) -> bool:
    return bool(clock.island and region_of(clock.island) == region)


@inner
def clock_in(clocks: Array, receiver: int, region: int) -> Record:
    """The receiver's clock as this region has it, or else as some other does."""
    row = int(np.int64(receiver))
    while clocks[row].elsewhere and not is_usable_in(clocks[row], region):
        row = clocks[row].elsewhere
    return clocks[row]


@inner
def tile_bit(tile: int) -> tuple[int, int]:
    """Its place in a set of tiles: a word, and a mask for that word."""
    return tile >> 6, int(np.int64(1) << (tile & 63))


@inner
def are_tied(one: Record, two: Record) -> bool:
    """Whether each clock has lately agreed with some clock of the other's tile."""
    return _is_tied_to(one, two.tile) and _is_tied_to(two, one.tile)


@inner
def untie(clock: Record) -> None:
    for word in range(TILE_WORDS):
        clock.untied[word] = -1


@inner
def _is_tied_to(clock: Record, tile: int) -> bool:
    word, bit = tile_bit(tile)
    return not clock.untied[word] & bit


@inner
def sector_of(east: float, north: float) -> int:
    return math.floor(atan2_degrees(east, north) * SECTORS / 360.0 + 0.5) % SECTORS


@inner
def may_echo(clock: Record, east: float, north: float) -> bool:
    """Whether a copy from this direction may be a reflection, and so up to 3 us from the line."""
    return not clock.direct >> sector_of(east, north) & 1


@inner
def is_echoed(clock: Record, east: float, north: float) -> bool:
    """Whether it is known to be. This also takes the calibrator's own record of a clock."""
    return bool(clock.echoing and clock.echoing >> sector_of(east, north) & 1)


@inner
def site_variance_m2(site_m2: Array, east: float, north: float, up: float) -> float:
    """What a site's covariance adds to a range whose direction differs so from the usual one.

    In the usual direction, the clock's offset has taken up the error.
    """
    level_m2 = east * (east * site_m2[0] + 2.0 * north * site_m2[1]) + north * north * site_m2[2]
    return float(max(level_m2, 0.0) + up * up * site_m2[3])


@inner
def arrival_m(clock: Record, reading_s: float) -> float:
    """When a copy arrived, as island time multiplied by the speed of light."""
    return float(clock.island_s + (reading_s - clock.reading_s) * clock.rate) * LIGHT_M_S


@inner
def variance_m2(clock: Record, time: float) -> float:
    """The variance of `arrival_m` for a copy sent at this Unix time."""
    coasted_s = max(time - clock.vouched, 0.0)
    wander_m = coasted_s * max(clock.wander_m_s, _WARMING_M_S2 * coasted_s)
    return float(clock.noise_m * clock.noise_m + clock.bias_m * clock.bias_m + wander_m * wander_m)


@inner
def is_spent(clock: Record, time: float) -> bool:
    """Whether it has coasted until it is of no use. That takes ten minutes at most."""
    slipped = clock.slips_hz * (time - clock.vouched) > _MAY_HAVE_SLIPPED
    return bool(slipped or variance_m2(clock, time) > _USELESS_M * _USELESS_M)

"""What the aircraft that vouch for a clock were placed to show, and so what they were not.

Agreement proves little in a geometry that would hide the error:

| error                               | hides in             | unless aircraft have been seen |
| ----------------------------------- | -------------------- | ------------------------------ |
| a wrong site                        | the clock's offset   | in that direction from it |
| an offset that the aircraft share   | every clock's offset | far apart |
| a height that the sites share       | every clock's offset | at that steepness |

Each clock is published with these limits, and the engine draws no conclusion beyond them.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.judging.timing.ranges import solve, weakest
from skywatch.core.model.clocks import SECTORS

VANTAGE = np.dtype(
    [
        # Bits for where it has confirmed an honest claim: in this minute, and in the last.
        ("sectors", "i8", 2),
        ("east", "f8"),  # running mean of the direction to its vouchers
        ("north", "f8"),
        ("up", "f8"),
        *((name, "f8") for name in ("uu", "ur")),  # what they show of a shared error of height
        *((name, "f8") for name in ("ee", "en", "nn")),  # what they show of a shared offset
        ("misfit_m2", "f8"),  # by how much the clocks disagree with their claims
        ("copies", "f8"),  # behind those means
    ],
    align=True,
)

GENERATION_S: Final = 60.0

_MEMORY: Final = 64.0  # copies
_HEIGHT_MEMORIES: Final = 4.0  # few aircraft pass steeply overhead
_ANY_HEIGHT_M, _USUAL_HEIGHT_M = 3000.0, 500.0  # the second is what one message shows
_LEVEL: Final = 0.7  # a steeper line of sight says little of the site
_UNNOTICED_M: Final = 150.0  # a misfit between aircraft that passes for their own errors
_LEAST_UNNOTICED_M, _BEYOND_MISFIT = 90.0, 1.5  # if they are seen to agree better
_UNNOTICED_SIGMAS: Final = 2.0  # and one that was learned as noise
_MISFIT_GAIN: Final = 2.0  # on any more, which is an offset that is already showing
_USUAL_MISFIT_M: Final = 250.0  # of one message
_WORST_MISFIT: Final = 4.0  # times the mean variance, so that a few spoofed aircraft count little
_MOST_HIDDEN_M: Final = 1e6


@inner
def note(tracks: Array, witnesses: Array, sent_m: float, honest: bool) -> None:
    """Take in one message's consensus. It is `honest` if that bears out the claim itself."""
    count, east, north, ee, en, nn = 0, 0.0, 0.0, 0.0, 0.0, 0.0
    for witness in witnesses:
        if witness.agrees:
            vantage = tracks[witness.receiver].vantage
            vantage.copies = min(vantage.copies + 1.0, _MEMORY)
            vantage.east += (witness.east - vantage.east) / vantage.copies
            vantage.north += (witness.north - vantage.north) / vantage.copies
            vantage.up += (witness.up - vantage.up) / vantage.copies
            de, dn = witness.east - vantage.east, witness.north - vantage.north
            count, east, north = count + 1, east + de, north + dn
            ee, en, nn = ee + de * de, en + de * dn, nn + dn * dn
    if count < 2:
        return
    # What all the receivers see alike passes for the time of sending.
    ee, en, nn = ee - east * east / count, en - east * north / count, nn - north * north / count
    misfit_m2 = _misfit_m2(witnesses, sent_m) / (count - 1)
    uu, ur = _height_sums(tracks, witnesses, sent_m)
    for witness in witnesses:
        vantage = tracks[witness.receiver].vantage
        if witness.agrees:
            worst_m2 = _WORST_MISFIT * vantage.misfit_m2 + _USUAL_MISFIT_M**2
            vantage.misfit_m2 += (min(misfit_m2, worst_m2) - vantage.misfit_m2) / vantage.copies
            vantage.uu += (uu - vantage.uu) / (_HEIGHT_MEMORIES * vantage.copies)
            vantage.ur += (ur - vantage.ur) / (_HEIGHT_MEMORIES * vantage.copies)
            vantage.ee += (ee / (count - 1) - vantage.ee) / vantage.copies
            vantage.en += (en / (count - 1) - vantage.en) / vantage.copies
            vantage.nn += (nn / (count - 1) - vantage.nn) / vantage.copies
        if witness.confirms and honest and witness.east**2 + witness.north**2 > _LEVEL**2:
            vantage.sectors[0] |= 1 << witness.sector


@inner
def _height_sums(tracks: Array, witnesses: Array, sent_m: float) -> tuple[float, float]:
    """The message's information on its height above the sites, and its pull on that.

    Each clock has taken up the error at its usual steepness, so only the difference shows.
    """
    weight = east = north = up = 0.0
    for w in witnesses:
        k = w.agrees * w.weight
        weight, east, north = weight + k, east + k * w.east, north + k * w.north
        up += k * (w.up - tracks[w.receiver].vantage.up)
    ee = en = nn = eu = nu = uu = er = nr = ur = 0.0
    for w in witnesses:
        k, r = w.agrees * w.weight, w.sent_m - sent_m
        e, n = w.east - east / weight, w.north - north / weight
        u = w.up - tracks[w.receiver].vantage.up - up / weight
        ee, en, nn = ee + k * e * e, en + k * e * n, nn + k * n * n
        eu, nu, uu = eu + k * e * u, nu + k * n * u, uu + k * u * u
        er, nr, ur = er + k * e * r, nr + k * n * r, ur + k * u * r
    as_east, as_north, information = solve((ee, en, nn, eu, nu, uu, 0.0), _USUAL_MISFIT_M**2)
    return information, ur - as_east * er - as_north * nr


@inner
def _misfit_m2(witnesses: Array, sent_m: float) -> float:
    total_m2 = 0.0
    for witness in witnesses:
        total_m2 += witness.agrees * (witness.sent_m - sent_m) ** 2
    return total_m2


def forget_older(vantages: Array) -> None:
    """Call this once in each `GENERATION_S`."""
    vantages["sectors"][:, 1] = vantages["sectors"][:, 0]
    vantages["sectors"][:, 0] = 0


@inner
def describe(vantage: Record, noise_m: float, clock: Record) -> None:
    clock.untried = ~(vantage.sectors[0] | vantage.sectors[1]) & (1 << SECTORS) - 1
    clock.taught_east, clock.taught_north = vantage.east, vantage.north
    clock.taught_up, clock.sunk_m = vantage.up, vantage.ur / (vantage.uu + _ANY_HEIGHT_M**-2)
    misfit_m = math.sqrt(vantage.misfit_m2)
    passes_m = min(max(_BEYOND_MISFIT * misfit_m, _LEAST_UNNOTICED_M), _UNNOTICED_M)
    unnoticed_m = math.hypot(passes_m, _UNNOTICED_SIGMAS * noise_m)
    unnoticed_m += _MISFIT_GAIN * max(misfit_m - _UNNOTICED_M, 0.0)
    spread = math.sqrt(weakest(vantage.ee, vantage.en, vantage.nn))
    clock.hidden_m = min(unnoticed_m / spread, _MOST_HIDDEN_M)


@inner
def take_up(vantage: Record, clock: Record) -> None:
    """The reverse of `describe`, with every direction as poorly shown as the worst."""
    vantage.sectors[0], vantage.copies = ~np.int64(clock.untried) & (1 << SECTORS) - 1, _MEMORY / 2
    vantage.east, vantage.north, vantage.up = clock.taught_east, clock.taught_north, clock.taught_up
    vantage.uu = _USUAL_HEIGHT_M**-2
    vantage.ur = clock.sunk_m * (vantage.uu + _ANY_HEIGHT_M**-2)
    unnoticed_m = math.hypot(_UNNOTICED_M, _UNNOTICED_SIGMAS * clock.noise_m)
    vantage.ee = vantage.nn = min(unnoticed_m / (clock.hidden_m + 1.0), 1.0) ** 2

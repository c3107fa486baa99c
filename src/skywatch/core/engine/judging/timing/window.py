"""A track's timing evidence over the last few seconds.

The window keeps the fading total of its messages' sums, and what each receiver added to it. Every
conclusion is the weakest of those reached with one receiver left out, so no single receiver can
make a track look either right or wrong. Nor can one link between two groups make it look right.
"""

import math
from typing import Annotated

from skywatch.base.geo import Point, distance_m
from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Float32, Float64, Grid, Int32, Row, Rows
from skywatch.core.engine.judging.timing import honest, mirror, seams
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.honest import FREE_M2
from skywatch.core.engine.judging.timing.mirror import Layout
from skywatch.core.engine.judging.timing.ranges import Range

_LINKS = 10
_GAP = 1 + _LINKS  # the row for what is seen only across a wide gap between sites


class Window(Row):
    time: Float64
    lag_s: Float32  # the mean age of its evidence then
    range_m: Float32  # typical of its latest message
    blind_m: Float32  # the error that its clocks could have been taught
    blindest_m: Float32  # the same, if it lies the way that they see worst
    layout: Layout
    sums: Annotated[Grid[Float64], 2 + _LINKS, 7]  # the total, each receiver's share, `_GAP`
    receivers: Annotated[Rows[Int32], 1 + _LINKS]  # plus one, so that 0 is a free row
    backs_s: Annotated[
        Rows[Float32], 1 + _LINKS
    ]  # for how much longer each counts as backing the claim
    agreed: Annotated[
        Grid[Float32], 1 + _LINKS, 2
    ]  # the direction from each when it last did so closely


MEMORY_S = 3.0
WAVERING = 0.6
"""A case that sinks only this far is kept, as thin coverage makes it waver."""
_LOUDEST_CHI2 = 40.0  # a message counts for at most this much for each degree of freedom
_BACKING_S = 10.0
_GROSS_CHI2 = 14.0
_SHIFTED_CHI2 = 14.0
# For an error to be over the least that is spoofing, and not only seem so.
_STEADY_CHI2 = 5.0
_WITHOUT_ONE_CHI2 = 0.2  # the least of ten estimates has a margin already
_ENOUGH_FREEDOM = 0.9  # one difference between ranges, which may have faded a little
_CLOSE_M = 200.0
_FEW_HEARERS = 3


@inner
def absorb(
    window: Window,
    ranges: Rows[Range],
    time: float,
    disc: honest.Disc,
    honest_chi2: float,
    blind_m: tuple[float, float],
) -> None:
    """Add a message, which leaves `honest_chi2` at the place in `disc` that fits it best."""
    count = len(ranges)
    sums, centre = rg.total(ranges, count)
    step_s, fits = max(time - window.time, 0.0), honest_chi2 < 8.0 + 3.0 * sums[6]
    fade = 1.0 / (1.0 + step_s / (2.0 * MEMORY_S))
    fade *= fade if fits else 0.7 * fade  # so that a misfit soon outweighs the past
    window.time = max(window.time, time)
    newness = sums[6] / (sums[6] + fade * window.sums[0, 6])
    window.lag_s = (1.0 - newness) * (window.lag_s + step_s)
    window.range_m += newness * (rg.typical_m(ranges, count) - window.range_m)
    window.blind_m += newness * (blind_m[0] - window.blind_m)
    window.blindest_m += newness * (blind_m[1] - window.blindest_m)
    for row in range(1 + _LINKS):
        window.backs_s[row] -= step_s
    for row in range(2 + _LINKS):
        for column in range(7):
            window.sums[row, column] *= fade
    mirror.note(window.layout, ranges, count, newness)
    loudness = _loudness(sums, honest_chi2)
    _add(window, 0, sums, loudness)
    side = seams.before_gap(ranges)
    if side:
        _add(window, _GAP, rg.joint_share(ranges, side, centre), loudness)
    # Without a receiver, its misfit should hush no other's. But of only three, two could feign it.
    hushed = loudness < 1.0 and count > 2 and max(count, _present(window)) > _FEW_HEARERS
    taken = 0
    for index in range(min(count, _LINKS) if fits else count):
        share = rg.share(ranges, index, centre)
        row = _row_for(window, ranges[index].receiver + 1, taken, _is_damning(share[5], share[6]))
        if not row:
            continue
        taken |= 1 << row
        if fits:
            window.backs_s[row] = _BACKING_S
        if fits and honest_chi2 * count < _CLOSE_M * _CLOSE_M * centre[0]:
            window.agreed[row, 0], window.agreed[row, 1] = ranges[index].east, ranges[index].north
        _add(window, row, share, loudness)
        if hushed:
            rest = rg.add(sums, share, -1.0)
            _add_chi2(window, row, rest, loudness - _loudness(rest, honest.best_in(disc, rest)[2]))


@inner
def _loudness(sums: rg.Sums, honest_chi2: float) -> float:
    return min(1.0, _LOUDEST_CHI2 * sums[6] / (max(honest_chi2, 0.0) + 1e-9))


@inner
def back(window: Window, ranges: Rows[Range], count: int) -> None:
    """Note that these ranges agree on the claim, though the rest of their message does not."""
    for index in range(count):
        for row in range(1, 1 + _LINKS):
            if window.receivers[row] == ranges[index].receiver + 1:
                window.backs_s[row] = _BACKING_S


@inner
def forget(window: Window) -> None:
    for row in range(2 + _LINKS):
        for column in range(7):
            window.sums[row, column] = 0.0


@inner
def with_blindness(window: Window, near: honest.Disc) -> honest.Disc:
    """The disc, widened to hold any error that its clocks could have been taught."""
    return near[0], near[1], max(near[2], min(rg.unbent_m(window.blind_m, window.range_m), 1e6))


@inner
def assess(window: Window, disc: honest.Disc, near: honest.Disc) -> tuple[float, float, float]:
    """The case against the claim (1 is decisive) of all receivers, and of all but any one.

    Last comes the error that they rule out, also without any one or the widest gap. An honest
    aircraft is in `disc`, and one that is `near` its claim is too little out to be called spoofed.
    """
    inflation, whole = _inflation(window), _row(window, 0)
    together, beyond, _ = _case(whole, inflation, disc, near, window.blindest_m)
    enough = beyond / _STEADY_CHI2
    together = min(together, enough)
    against, resolution_m, sums = math.inf, math.inf, rg.add(whole, _row(window, _GAP), -1.0)
    if sums[6] >= _ENOUGH_FREEDOM:
        resolution_m = _case(sums, inflation, disc, near, window.blindest_m)[2]
    for row in range(1, 1 + _LINKS):
        if not window.receivers[row]:
            continue
        sums = rg.add(whole, _row(window, row), -1.0)
        if sums[6] < _ENOUGH_FREEDOM:
            return together, 0.0, math.inf
        case, beyond, seen_m = _case(sums, inflation, disc, near, window.blindest_m)
        case = min(case, enough, beyond / _WITHOUT_ONE_CHI2)
        against, resolution_m = min(against, case), max(resolution_m, seen_m)
    resolution_m = rg.unbent_m(resolution_m, window.range_m)
    return together, against, resolution_m + mirror.image_m(window.layout, 0.0, 0.0)


@inner
def sides(window: Window) -> tuple[int, int]:
    """How many receivers have lately agreed with another on the claim, and how many have not."""
    backers = others = 0
    for row in range(1, 1 + _LINKS):
        backs = window.backs_s[row] > 0.0
        backers, others = backers + backs, others + (not backs and window.sums[row, 6] > 0.1)
    return backers, others


@inner
def swing(window: Window, ranges: Rows[Range], count: int) -> float:
    """How far any of these lines of sight has turned since it agreed with the claim: up to 2.

    A wrong site adds at most that many times its error to a range.
    """
    most = 0.0
    for entry in ranges[:count]:
        for row in range(1, 1 + _LINKS):
            if window.receivers[row] == entry.receiver + 1:
                east, north = (
                    entry.east - window.agreed[row, 0],
                    entry.north - window.agreed[row, 1],
                )
                most = max(most, math.sqrt(east * east + north * north))
    return min(most, 2.0)


@inner
def parting_m(window: Window, clocks: Array, claim: Point, rival: Point) -> float:
    """The most by which two of its clocks would disagree, if the aircraft were at `rival`."""
    most_m = 0.0
    for row in range(1, 1 + _LINKS):
        for other in range(1, row if _is_present(window, row) else 0):
            one, two = clocks[window.receivers[row] - 1], clocks[window.receivers[other] - 1]
            if _is_present(window, other) and one.island == two.island:
                apart_m = _further_m(one, claim, rival) - _further_m(two, claim, rival)
                most_m = max(most_m, abs(apart_m))
    return most_m


@inner
def _present(window: Window) -> int:
    backers, others = sides(window)
    return backers + others


@inner
def _is_present(window: Window, row: int) -> bool:
    return window.backs_s[row] > 0.0 or window.sums[row, 6] > 0.1


@inner
def _further_m(clock: Record, claim: Point, rival: Point) -> float:
    site = clock.x, clock.y, clock.z
    return distance_m(site, rival) - distance_m(site, claim)


@inner
def _case(
    sums: rg.Sums, inflation: float, disc: honest.Disc, near: honest.Disc, blind_m: float
) -> tuple[float, float, float]:
    """The case that the claim is clearly shifted, or that nothing near it fits.

    Then the chi-square by which it is more than `near` out, and the error that is ruled out.
    Clocks that were taught an offset of `blind_m` show only what a claim has on top of that.
    """
    east, north, free_chi2 = rg.solve(sums, FREE_M2)
    scatter = inflation * max(1.0, free_chi2 / sums[6])
    offset_m2 = east * east + north * north
    from_middle_m2 = (east - disc[0]) * (east - disc[0]) + (north - disc[1]) * (north - disc[1])
    inside = from_middle_m2 < disc[2] * disc[2]
    honest_chi2 = free_chi2 if inside else honest.best_in(disc, sums)[2]
    shifted = (honest_chi2 - free_chi2) / (_SHIFTED_CHI2 * scatter)
    gross_chi2 = _GROSS_CHI2 * (sums[6] + 1.0)
    beyond = math.inf
    if shifted > WAVERING or honest_chi2 > gross_chi2:  # good clocks see a small error clearly
        near_chi2 = honest.best_in(near, sums)[2]
        honest_chi2 = min(honest_chi2, near_chi2)
        beyond = max((near_chi2 - free_chi2) / scatter, _STEADY_CHI2 * honest_chi2 / gross_chi2)
    case = max(shifted, honest_chi2 / gross_chi2)
    unseen_m = max(2.5 * math.sqrt(rg.blur_m2(sums) * scatter), blind_m)
    return case, beyond, math.sqrt(offset_m2) + unseen_m


@inner
def is_shifted(window: Window) -> bool:
    """Whether one offset explains most of the misfit, at every receiver and in every message."""
    sums = _row(window, 0)
    return rg.solve(sums, FREE_M2)[2] < 0.4 * sums[5] + sums[6]


@inner
def offset(window: Window) -> tuple[float, float, float]:
    """Where the aircraft is, east and north of its claim, and the 95% radius. For small offsets."""
    sums = _row(window, 0)
    east, north, chi2 = rg.solve(sums, FREE_M2)
    scatter = _inflation(window) * max(1.0, chi2 / sums[6])
    return east, north, 2.5 * math.sqrt(rg.blur_m2(sums) * scatter)


@inner
def _inflation(window: Window) -> float:
    """How far the sums overstate what is known, since a receiver repeats its own lasting error.

    Where each receiver hears few of the messages, that is far less than their number suggests.
    """
    copies = repeats = 0.0
    for row in range(1, 1 + _LINKS):
        heard = window.sums[row, 6]
        copies, repeats = copies + heard, repeats + heard * heard
    return 1.0 + max(repeats / (copies + 1e-9) - 1.0, 0.0) * rg.LASTING_SHARE


@inner
def _is_damning(chi2: float, freedom: float) -> bool:
    return chi2 > _SHIFTED_CHI2 + 3.0 * freedom


@inner
def _row_for(window: Window, receiver: int, taken: int, is_damning: bool) -> int:
    """The receiver's row, or 0 if it gets none. A newcomer replaces whoever matters least.

    A damning share must have a row, or it could never be left out. Others spare those `taken`.
    """
    own = 0
    for row in range(1, 1 + _LINKS):
        own += row * (window.receivers[row] == receiver)  # quicker than a branch
    if own:
        return own
    spare, least = 0, math.inf
    for row in range(1, 1 + _LINKS):
        chi2, freedom = window.sums[row, 5], window.sums[row, 6]
        is_spared = taken >> row & 1 or _is_damning(chi2, freedom)
        if chi2 + freedom < least and (is_damning or not is_spared):
            spare, least = row, chi2 + freedom
    if not spare:
        return 0
    window.receivers[spare], window.backs_s[spare] = receiver, 0.0
    window.agreed[spare, 0] = math.inf
    for column in range(7):
        window.sums[spare, column] = 0.0
    return spare


@inner
def _row(window: Window, row: int) -> rg.Sums:
    s = window.sums
    return s[row, 0], s[row, 1], s[row, 2], s[row, 3], s[row, 4], s[row, 5], s[row, 6]


@inner
def _add(window: Window, row: int, sums: rg.Sums, loudness: float) -> None:
    _add_chi2(window, row, sums, loudness)
    window.sums[row, 6] += sums[6]


@inner
def _add_chi2(window: Window, row: int, sums: rg.Sums, loudness: float) -> None:
    """All but the degrees of freedom."""
    for column in range(6):
        window.sums[row, column] += loudness * sums[column]

"""A run of messages whose arrival times contradict their claims, and when it is enough to convict.

No receiver decides alone, and bad clocks can look like a bad position for a moment. So it takes:

| this                      | shown by any of |
| ------------------------- | --------------- |
| a second witness          | the misfit survives leaving out any one receiver |
|                           | other evidence is already against the claim |
|                           | the only few hearers disagree by more than an echo could explain |
| clocks above suspicion    | five agree on another place |
|                           | other aircraft have vouched for them since the run began |
|                           | the claim's own past is against it |
| time                      | 3 messages in over 1.3 s, or any 4 if it is gross or has grounds |

A claim that moves smoothly cannot go far wrong at once, but a clock can. A run that begins so
takes 5 s and must survive leaving out any receiver. Ranges that fit no other place either speak
only of their clocks.

If four or more ranges all meet at another place, those that also fit the claim are only blind to
the error. Otherwise no gross misfit convicts while most of the receivers agree with the claim. If a
small crowd's ranges meet nowhere, some are wrong, and those may be the very ones that accuse. Their
case is then unconfirmed, and is none at all if it began suddenly.
"""

import math
from enum import IntEnum
from typing import Annotated

from skywatch.base.geo import distance_m
from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Float64, Int8, Int16, Row, Rows
from skywatch.core.engine.judging.timing import honest
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.ranges import Range

_PAIRS = 3  # of three receivers


class Misfit(Row):
    since: Float64  # when the run's first message was sent; 0 if there is no run
    lasted_s: Float32  # the time of its messages, less that of those that fitted
    peak_m: Float32  # the widest recent `gap`
    wide_m: Annotated[Rows[Float32], _PAIRS]  # the latest gaps that were beyond any echo
    messages: Int16
    wide: Int16  # recent messages that repeated one of those
    fitted: Int16  # the track's messages that fitted, up to a few
    astray: Int8  # messages still needed, after some that no other place explained
    accord: Int8  # its messages whose ranges all met at one place, less those that did not
    unfeigned: Int8  # accusers beyond three in each message, less the messages that do not meet
    sudden: bool


class Grounds(IntEnum):
    """What else is against the claim."""

    NONE = 0
    HINT = 1  # true of some honest aircraft too: it crawls, or it is where others are spoofed
    LEAP = 2  # it began with a jump that no aircraft could make
    INCIDENT = 3


GROSS_M = 3000.0

_ECHO_M = 500.0  # the most that a lasting reflection is taken to delay a signal
_ROUGH_M, _MISPLACED_SIGMAS = 170.0, 30.0
_ALIKE_M, _ALIKE, _VERY_ALIKE, _REPEATS = 200.0, 0.1, 0.01, 2
_STEP_M, _GROWTH_M_S = 700.0, 300.0
_PEAK_FADES_S = 20.0
_ENOUGH = 4  # messages: more than fit in a one-second glitch
_ASTRAY = 3  # messages that outweigh one, since bad clocks often agree by chance
_ALWAYS_MEET = 3  # ranges, however wrong their clocks
_LEAST_ACCORD = -120  # as an aircraft flies on, wrong ranges can meet by chance for a minute
_UNFEIGNED = 3  # ranges, since an honest copy is now and then mistimed too
_CURVED_M = 10_000.0  # a wider gap may be a place that no straight line finds
_PATIENCE_S, _LONG_PATIENCE_S = 1.3, 5.0
_TIME_ERROR_S = 0.2
_SHARP_CHI2 = 25.0


@inner
def contradicts(sums: rg.Sums, honest_chi2: float) -> bool:
    elsewhere = honest_chi2 - rg.solve(sums, honest.FREE_M2)[2] > 2.0
    return elsewhere or honest_chi2 > 8.0 + 3.0 * sums[6]


@inner
def gap(ranges: Rows[Range], count: int, east_m: float, north_m: float) -> tuple[float, float]:
    """How far apart the ranges are at this offset, and by how much that is *wide*, if it is.

    A wide gap is more than an echo can explain, but not more than another place can. A site that
    is kilometres out passes for a rough clock, and is far worse for some aircraft than for most.
    """
    top_m, bottom_m, top, bottom = -math.inf, math.inf, ranges[0], ranges[0]
    for entry in ranges[:count]:
        residual_m = entry.residual_m - entry.east * east_m - entry.north * north_m
        if residual_m > top_m:
            top_m, top = residual_m, entry
        if residual_m < bottom_m:
            bottom_m, bottom = residual_m, entry
    echo_m = _ECHO_M + 3.0 * math.sqrt(rg.apart_m2(top, bottom))
    roughest_m = math.sqrt(max(top.variance_m2, bottom.variance_m2))
    least_m = echo_m + _MISPLACED_SIGMAS * roughest_m * (roughest_m > _ROUGH_M)
    baseline_m = distance_m((top.x, top.y, top.z), (bottom.x, bottom.y, bottom.z))
    possible = abs(top.range_m - bottom.range_m) < baseline_m + echo_m
    return top_m - bottom_m, possible * max(top_m - bottom_m - least_m, 0.0)


@inner
def extend(run: Misfit, time: float, step_s: float, gap_m: float, wide: bool) -> None:
    """Add a message that contradicts its claim, sent `step_s` after the last one weighed."""
    run.peak_m /= 1.0 + step_s / _PEAK_FADES_S
    sudden = run.fitted >= _ENOUGH and gap_m > 2.0 * run.peak_m + _STEP_M + _GROWTH_M_S * step_s
    if sudden or not run.since:
        end(run)
        run.since, run.sudden = time, sudden
    else:
        run.lasted_s = min(run.lasted_s + min(step_s, 1.0), _LONG_PATIENCE_S)
    run.peak_m = max(run.peak_m, gap_m)
    run.messages = min(run.messages + 1, _ENOUGH)
    if wide:
        _note_wide(run, gap_m)
    else:
        run.wide = max(run.wide - 1, 0)


@inner
def _note_wide(run: Misfit, gap_m: float) -> None:
    """Some decoders mistime one frame in ten, but never alike. A close repeat counts twice."""
    repeats, newer_m = 0, gap_m
    for place in range(_PAIRS):
        earlier_m = float(run.wide_m[place])
        share = (abs(gap_m - earlier_m) - _ALIKE_M) / gap_m
        repeats = max(repeats, 2 if share < _VERY_ALIKE else int(share < _ALIKE))
        run.wide_m[place], newer_m = newer_m, earlier_m
    run.wide = min(run.wide + repeats, _REPEATS + 1)


@inner
def is_blind_to(run: Misfit, ranges: Rows[Range]) -> bool:
    """Whether no two of these ranges are sharp enough to show the run's gap, if it is still there.

    That they fit is then no word for the claim.
    """
    return run.since > 0.0 and run.peak_m > GROSS_M and not _could_show(ranges, float(run.peak_m))


@inner
def _could_show(ranges: Rows[Range], gap_m: float) -> bool:
    sharp = 0
    for entry in ranges:
        sharp += gap_m * gap_m * entry.weight > _SHARP_CHI2
    return sharp >= 2


@inner
def shorten(run: Misfit, ranges: Rows[Range], step_s: float, telling: bool) -> None:
    """Add a message that fits. It is not `telling` if its few hearers may be blind to the error."""
    run.peak_m /= 1.0 + step_s / _PEAK_FADES_S
    run.wide = max(run.wide - 1, 0)
    if telling:
        run.fitted += run.fitted < _ENOUGH and _could_show(ranges, GROSS_M)
        run.lasted_s -= min(step_s, 1.0)
        if run.lasted_s < 0.0:
            end(run)


@inner
def end(run: Misfit) -> None:
    run.since, run.lasted_s, run.messages, run.wide, run.sudden = 0.0, 0.0, 0, 0, False
    run.astray = run.accord = run.unfeigned = 0


@inner
def note_place(run: Misfit, explained: bool) -> None:
    """Add a message. It is `explained` if another place is most of what is wrong with it."""
    astray = not explained and run.peak_m < _CURVED_M
    run.astray = min(run.astray + _ASTRAY, 3 * _ASTRAY) if astray else max(run.astray - 1, 0)


@inner
def note_accord(run: Misfit, agreeing: int, count: int) -> None:
    """Add a message, of whose ranges so many meet at one place."""
    if count > _ALWAYS_MEET:
        change = 1 if agreeing == count else -_ASTRAY
        run.accord = min(max(run.accord + change, _LEAST_ACCORD), _ASTRAY)


@inner
def note_accusers(run: Misfit, count: int, accusers: int, meeting: int) -> None:
    """Add a message: its ranges, those against the claim, and those that meet at one place."""
    if count > _ALWAYS_MEET + 1 and not is_unfeigned(run):
        spare = accusers - (count - meeting) - _ALWAYS_MEET
        change = spare if spare > 0 else -int(meeting < count)
        run.unfeigned = min(max(run.unfeigned + change, 0), _UNFEIGNED)


@inner
def note_unfeigned(run: Misfit) -> None:
    run.unfeigned = _UNFEIGNED


@inner
def is_unfeigned(run: Misfit) -> bool:
    """Whether the claim would be contradicted without any three receivers, who might be forgers."""
    return run.unfeigned == _UNFEIGNED


@inner
def has_lasted(run: Misfit, grounds: int, contested: bool) -> bool:
    """It is `contested` if some receivers back the claim, or its address has other claims too."""
    if run.sudden or contested:
        return run.lasted_s >= _LONG_PATIENCE_S
    plain = grounds != Grounds.NONE.value or run.peak_m >= GROSS_M
    return run.lasted_s >= _PATIENCE_S or (plain and run.messages >= _ENOUGH)


@inner
def is_gross(run: Misfit) -> bool:
    """Whether it is more than any receivers could fail to see."""
    return run.sudden or run.peak_m > GROSS_M


@inner
def could_be_seam(run: Misfit) -> bool:
    """Two groups of clocks can each be vouched for, and yet be a kilometre or two apart.

    That gap is there from the first message, where a drag-off grows.
    """
    return run.fitted < _ENOUGH and run.peak_m < GROSS_M


@inner
def is_wide(run: Misfit) -> bool:
    return run.wide >= _REPEATS and not run.sudden


@inner
def on_vouched_clocks(
    run: Misfit, ranges: Rows[Range], count: int, disc: honest.Disc
) -> tuple[bool, float]:
    """Whether the clocks vouched for since the run began contradict the claim, and how widely."""
    fresh = 0
    for index in range(count):
        if ranges[index].clock.vouched > run.since + _TIME_ERROR_S:
            rg.swap(ranges, index, fresh)
            fresh += 1
    if fresh < 2:
        return False, 0.0
    sums = rg.total(ranges, fresh)[0]
    east_m, north_m, chi2 = honest.best_in(disc, sums)
    return contradicts(sums, chi2), gap(ranges, fresh, east_m, north_m)[1]

"""A run of messages whose arrival times contradict their claims. `decisions` says when it convicts.

A claim that moves smoothly cannot go far wrong at once, but a clock can, so a run notes whether it
began suddenly. Any three ranges meet somewhere, so it also notes whether four or more do.
"""

import math
from typing import Annotated, NamedTuple

from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Float64, Int8, Int16, Row, Rows
from skywatch.core.engine.judging.timing import errors, honest
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.ranges import Range

_PAIRS = 3  # of three receivers


class Misfit(Row):
    since: Float64  # when the run's first message was sent; 0 if there is no run
    lasted_s: Float32  # the time of its messages, less that of those that fitted
    peak_m: Float32  # the widest recent `gap`
    wide_m: Annotated[Rows[Float32], _PAIRS]  # the latest gaps that were wide
    messages: Int16
    wide: Int16  # recent messages that repeated one of those
    fitted: Int16  # the track's messages that fitted, up to a few
    astray: Int8  # messages still needed, after some that no other place explained
    accord: Int8  # its messages whose ranges all met at one place, less those that did not
    unfeigned: Int8  # accusers beyond three in each message, less the messages that do not meet
    sudden: bool


class Gap(NamedTuple):
    """How far apart a message's ranges are."""

    metres: float
    is_beyond_echo: bool
    wide_m: float  # what two echoes or a rough clock leave of it; 0 if no place could give it


GROSS_M = 3000.0

_LEAST_WIDE_M = 500.0  # one clock can be lastingly out by less, with no echo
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
def gap(ranges: Rows[Range], count: int, east_m: float, north_m: float) -> Gap:
    """Of the two ranges that are furthest apart at this offset."""
    top_m, bottom_m, top, bottom = -math.inf, math.inf, ranges[0], ranges[0]
    for entry in ranges[:count]:
        residual_m = entry.residual_m - entry.east * east_m - entry.north * north_m
        if residual_m > top_m:
            top_m, top = residual_m, entry
        if residual_m < bottom_m:
            bottom_m, bottom = residual_m, entry
    gap_m, noise_m = top_m - bottom_m, errors.noise_m(rg.apart_m2(top, bottom))
    late_m = errors.echo_m(top.clock, top.east, top.north)
    early_m = errors.echo_m(bottom.clock, bottom.east, bottom.north)
    least_m = max(late_m + early_m, _LEAST_WIDE_M) + errors.roughness_m(top, bottom)
    baseline_m = math.sqrt(rg.between_m2(top, bottom))
    possible = abs(top.range_m - bottom.range_m) < baseline_m + errors.ECHO_M + noise_m
    wide_m = possible * max(gap_m - least_m - noise_m, 0.0)
    return Gap(gap_m, gap_m > max(late_m, early_m) + noise_m, wide_m)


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
def has_lasted(run: Misfit, is_plain: bool) -> bool:
    """Whether it is longer than a bad fix. One that `is_plain` need only have too many messages."""
    if run.sudden:
        return has_lasted_long(run)
    is_plain |= run.peak_m >= GROSS_M
    return run.lasted_s >= _PATIENCE_S or (is_plain and run.messages >= _ENOUGH)


@inner
def has_lasted_long(run: Misfit) -> bool:
    return run.lasted_s >= _LONG_PATIENCE_S


@inner
def is_borne_out(run: Misfit, messages: int, flown_s: float) -> bool:
    """Whether it is gross, on a track whose messages, timed or not, are too many for a bad fix."""
    gross = run.messages >= 2 and run.peak_m > GROSS_M and not run.sudden
    return gross and messages >= _ENOUGH and flown_s >= _PATIENCE_S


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
    return contradicts(sums, chi2), gap(ranges, fresh, east_m, north_m).wide_m

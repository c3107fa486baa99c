"""When arrival times convict a claim: only once no innocent cause would give them too.

`steady` measures, and this decides. A `Case` convicts if it has an answer to every row:

| it may only be           | unless |
| ------------------------ | ------ |
| a bad fix                | it has lasted |
| a clock that has stepped | the clocks were vouched for since, five agree on another place, or |
|                          | the gap is vast and did not begin suddenly |
| one receiver's fault     | it holds without any one. Or at most three hear it, none backs the |
|                          | claim, and the gap is more than echoes and a wrong site explain |
| sites that are far out   | the sites that are known show it by themselves, or its ranges meet |
| a slip, beside an echo   | no clock slips often. Or it holds without any one, and is wide in |
|                          | message after message, or its ranges meet |
| a dragged teacher's      | it is growing, is wider than young clocks can have been taught, or |
|                          | most hearers have not lately backed the claim |
| a seam between clocks    | it grew, is gross, or is very clear; or the sites are proven |
| a minority's fault       | no more receivers back the claim than contradict it |

A `Drift` needs fewer receivers, since few faults grow. But an echo can, so whichever of the two
convicts on a gap that an echo could give must also have the `odds` that `least_log_odds` asks.
"""

import math
from enum import IntEnum
from statistics import NormalDist
from typing import NamedTuple

from skywatch.base.jit import inner
from skywatch.core.engine.judging.reasons import Reason, confirms
from skywatch.core.engine.judging.timing.misfit import GROSS_M


class Grounds(IntEnum):
    """What else is against the claim."""

    NONE = 0
    HINT = 1  # true of some honest aircraft too: it crawls, or it is where others are spoofed
    LEAP = 2  # it began with a jump that no aircraft could make
    INCIDENT = 3


class Case(NamedTuple):
    """What a run of messages that contradict their claims has shown."""

    gap_m: float  # the widest by which its ranges have lately differed
    is_wide: bool  # it is more than two explain, in message after message
    is_vouched: bool  # clocks that were vouched for since it began contradict the claim
    is_beyond_sites: bool  # and by more than two echoes and a wrong site explain
    without_any: float  # its strength without any one receiver, where 1 is decisive
    has_lasted: bool  # for longer than a bad fix
    has_lasted_long: bool  # and than the calibrator takes to see a fault
    is_sudden: bool  # it began in one step on a smooth track, as a clock's fault does
    is_astray: bool  # its ranges have lately fitted no other place either
    accord: int  # its messages whose four or more ranges all met, less those that did not
    is_located: bool  # five ranges or more, and nearly all, meet at one place
    backers: int  # receivers that have lately agreed with another on the claim
    others: int  # and those that have not
    hearers: int  # with a clock or without
    may_be_seam: bool
    taught_m: float  # the offset that its clocks could have been taught; 0 while its gap grows
    may_be_slip: bool  # one of its clocks slips often
    may_be_far_sites: bool  # those of its sites that are known do not contradict the claim
    needs_doubted_site: bool  # or are too few to confirm it
    is_unfeigned: bool  # it would hold without any three receivers


class Drift(NamedTuple):
    """What the pairs of clocks that have gradually parted have shown."""

    beyond_chi2: float  # by which the error is over the least that is spoofing
    to_feign: int  # the fewest receivers that could have feigned it, up to 3
    clocks: int  # that time the track
    hearers: int
    is_overruled: bool  # a crowd confirms the claim finely
    is_unfeigned: bool


def _one_in(chance: int) -> float:
    """The chi-square that an error which is just at a limit exceeds once in so many estimates."""
    return round(NormalDist().inv_cdf(1 / chance) ** 2, 1)


# A growing error passes the limit only once, so these odds are short. They are shorter than they
# seem, since `offsets` takes lasting errors for noise.
_GROWN_CHI2, _HINTED_CHI2 = _one_in(50), _one_in(6)
_LOG_ODDS = math.log(30)
_LEAST_GAP_M = 250.0  # warm air bends a city's clocks by less, in the pattern of a far offset
_TAUGHT_GAPS = 3.0  # two groups of young clocks can each be out by it, in opposite ways
_PLAIN_M = 20_000.0  # two clocks seldom both step so far, unseen, just as a track begins
_BEYOND_SEAM = 2.0  # times decisive
_FEW_HEARERS = 3  # among more, one liar and one honest clock could outvote the crowd
_SMALL_CROWD = 5  # three receivers, whose ranges always meet somewhere, are most of it
_IN_ACCORD = 2  # messages


@inner
def on_case(case: Case, grounds: int, shared: bool) -> int:
    """Returns the `Reason` if it convicts. It is `shared` if the address has other claims too."""
    divided = _may_be_divided(case)
    if (divided and case.is_sudden and case.accord < 0) or not _convicts(case, grounds, shared):
        return Reason.NONE.value
    if case.without_any < 1.0:
        return Reason.ONE_CLOCK.value
    if case.needs_doubted_site:
        return Reason.DOUBTED_SITE.value
    return Reason.TIMING.value if case.is_unfeigned and not divided else Reason.DIVIDED_CLOCKS.value


@inner
def on_drift(drift: Drift, grounds: int) -> int:
    """Returns the `Reason` if it convicts."""
    hinted = grounds != Grounds.NONE.value
    if drift.beyond_chi2 < (_HINTED_CHI2 if hinted else _GROWN_CHI2):
        return Reason.NONE.value
    if drift.to_feign > 2:
        return Reason.GROWTH.value if drift.is_unfeigned else Reason.GROWTH_SMALL_CROWD.value
    if drift.is_overruled:
        return Reason.NONE.value
    alone = drift.clocks == 2 and drift.hearers <= _FEW_HEARERS
    enough = drift.to_feign > 1 or alone or (hinted and drift.clocks <= _FEW_HEARERS)
    return Reason.GROWTH_FEW_CLOCKS.value if enough else Reason.NONE.value


@inner
def least_log_odds(reason: int, is_beyond_echo: bool, grounds: int) -> float:
    """By how much spoofing must be likelier than faults, for this conviction to stand. May be 0.

    Evidence that `confirms` would hold without any three receivers, so without two faults too.
    """
    if not reason or confirms(reason) or grounds >= Grounds.LEAP.value:
        return 0.0
    grown = reason == Reason.GROWTH_FEW_CLOCKS.value or reason == Reason.GROWTH_SMALL_CROWD.value
    return _LOG_ODDS * (grown or not is_beyond_echo)


@inner
def _convicts(case: Case, grounds: int, shared: bool) -> bool:
    if grounds == Grounds.INCIDENT.value:
        return case.without_any >= 1.0 or case.is_wide
    if grounds == Grounds.LEAP.value and not case.is_sudden:
        return case.has_lasted_long if shared else case.has_lasted
    placed = case.is_located or case.accord >= _IN_ACCORD
    gross = case.gap_m > GROSS_M
    contested = case.backers > 0 and (case.is_sudden or (gross and not placed))
    lasted = case.has_lasted_long if shared or contested else case.has_lasted
    is_backed = case.backers > max(case.others, 2)
    taught_m = min(_TAUGHT_GAPS * case.taught_m, GROSS_M) * (is_backed and not case.is_unfeigned)
    if not lasted or case.is_astray or case.gap_m < max(_LEAST_GAP_M, taught_m):
        return False
    if case.may_be_far_sites and not placed:
        return False
    if case.without_any < 1.0:
        few = max(case.others, case.hearers) <= _FEW_HEARERS and not case.may_be_seam
        enough = (few or grounds == Grounds.HINT.value) and not case.backers
        return enough and case.is_wide and case.is_beyond_sites and not case.may_be_slip
    if case.may_be_slip and not (placed or case.is_wide):
        return False
    if case.may_be_seam and not case.is_located and case.without_any < _BEYOND_SEAM:
        return False
    plain = case.gap_m > _PLAIN_M and not case.is_sudden
    outnumbered = contested and is_backed
    return (case.is_located or case.is_vouched or plain) and not outnumbered


@inner
def _may_be_divided(case: Case) -> bool:
    """Whether a small crowd accuses it, suddenly or with ranges that have not been seen to meet."""
    unmet = case.accord < (_IN_ACCORD if case.backers + case.others > _FEW_HEARERS else 0)
    return case.others <= _SMALL_CROWD and (unmet or (case.is_sudden and not case.is_located))

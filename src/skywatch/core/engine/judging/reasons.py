"""The kinds of evidence that convict a claim, and which of them an innocent cause could give.

An incident is `unconfirmed` until it has evidence of a kind that has no such cause. So to mark new
evidence as doubtful, give it a `Reason` of its own, and name the cause in `EVIDENCE`.
"""

from enum import IntEnum
from typing import Final, NamedTuple

from skywatch.base.jit import inner


class Reason(IntEnum):
    """Which evidence showed a claim to be false."""

    NONE = 0
    JUMP_TIMING = 1
    JUMP_FINGERPRINT = 2
    TIMING = 3
    FINGERPRINT = 4
    JUMP = 5
    FROZEN = 6
    SPOT = 7
    HEIGHT = 8
    WILD = 9
    LEAP = 10  # a jump, of which either side may be the false one
    ONE_CLOCK = 11  # arrival times, whose case needs every one of its receivers
    JUMP_SPOT = 12
    DOUBTED_SITE = 13  # arrival times, whose case needs a receiver that may be misplaced
    JUMP_ONE_CLOCK = 14  # as JUMP_TIMING, but the case needs every one of its receivers
    GROWTH = 15
    GROWTH_FEW_CLOCKS = 16  # one or two receivers could have feigned it
    DIVIDED_CLOCKS = 17  # arrival times that three receivers could feign, or that fit no place
    GROWTH_SMALL_CROWD = 18  # three receivers could have feigned it
    HEIGHT_SMALL_CROWD = 19  # the same


class Evidence(NamedTuple):
    """In words that a controller can read."""

    finding: str
    innocent_cause: str | None = None


_MISFIT = "The signal's arrival times do not fit the broadcast position."
_DRAGGED = "The signal's arrival times show the broadcast position drifting away from the aircraft."
_LEAPT = "The broadcast position jumped further than an aircraft can fly"
_STAYED = (
    "The broadcast position jumped, but the signal's arrival times show the aircraft still on its "
    "old track."
)
_WRONG_HEIGHT = "The signal's arrival times do not fit the broadcast altitude."
_FEW_WRONG = "a wrong clock or site at each of a few receivers"
_TWIN = "a second aircraft with the same address"

EVIDENCE: Final = {
    Reason.TIMING: Evidence(_MISFIT),
    Reason.ONE_CLOCK: Evidence(_MISFIT, "one receiver with a wrong clock or site"),
    Reason.DOUBTED_SITE: Evidence(_MISFIT, "a receiver that is not where it is listed"),
    Reason.DIVIDED_CLOCKS: Evidence(_MISFIT, _FEW_WRONG),
    Reason.GROWTH: Evidence(_DRAGGED),
    Reason.GROWTH_FEW_CLOCKS: Evidence(_DRAGGED, "one or two receivers whose clocks drift"),
    Reason.GROWTH_SMALL_CROWD: Evidence(_DRAGGED, "three receivers whose clocks drift"),
    Reason.HEIGHT: Evidence(_WRONG_HEIGHT),
    Reason.HEIGHT_SMALL_CROWD: Evidence(_WRONG_HEIGHT, _FEW_WRONG),
    Reason.FINGERPRINT: Evidence(
        "The receivers that hear the aircraft are not those that would hear its broadcast "
        "position.",
        "wrongly listed sites, or unusual reception through a duct or by shaded antennas,",
    ),
    Reason.JUMP_TIMING: Evidence(_STAYED),
    Reason.JUMP_ONE_CLOCK: Evidence(
        _STAYED, "a correction of its navigation, heard by one receiver with a wrong clock,"
    ),
    Reason.JUMP_FINGERPRINT: Evidence(
        "The broadcast position jumped, but the aircraft is still heard by the receivers along "
        "its old track."
    ),
    Reason.JUMP: Evidence(
        f"{_LEAPT}, and the same receivers still hear it. The true position assumes that it was "
        "right before the jump.",
        _TWIN,
    ),
    Reason.LEAP: Evidence(
        f"{_LEAPT}. The receivers cannot tell whether it is false now or was false before.",
        f"the end of an unseen spoof, or {_TWIN},",
    ),
    Reason.WILD: Evidence("The broadcast position keeps moving faster than an aircraft can fly."),
    Reason.FROZEN: Evidence(
        "The broadcast position stopped dead while the aircraft was flying at speed."
    ),
    Reason.SPOT: Evidence(
        "The aircraft broadcasts a position that several others falsely broadcast too.",
        "an aircraft that really is there",
    ),
    Reason.JUMP_SPOT: Evidence(
        f"{_LEAPT}, to a position that several others falsely broadcast too."
    ),
}

_CONFIRMING: Final = sum(1 << kind for kind, words in EVIDENCE.items() if not words.innocent_cause)


@inner
def confirms(reason: int) -> bool:
    """Whether no known innocent cause would give this evidence."""
    return _CONFIRMING >> reason & 1 != 0


@inner
def outranks(reason: int, other: int) -> bool:
    """Whether it says more: that there is no innocent cause, or which side of a leap is false."""
    if other == Reason.LEAP.value:
        return reason != Reason.LEAP.value and reason != Reason.JUMP.value
    return confirms(reason) and not confirms(other)


@inner
def is_of_height(reason: int) -> bool:
    """Whether it is the altitude that this evidence shows false."""
    return reason == Reason.HEIGHT.value or reason == Reason.HEIGHT_SMALL_CROWD.value

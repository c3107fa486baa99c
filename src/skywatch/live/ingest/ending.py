"""The part of a node's stance that ends its work: on SIGTERM, after an error, or for a removal.

    SERVING -> PARTING -> SAVING -> ENDED      once it is told to stop, or has failed
    SERVING -> PARTING <-> SAVING -> DRAINED   once its machine is being removed

These hold, and tests/live/ingest/test_ending.py tries them with random signs:

- A node never takes feeders again once it has begun to part with them.
- It ends with receptions only in its memory only `STOP_S` after it was told to stop.
- It is drained only with no feeder, and with all that it read in its log. Its heir starts empty.
"""

import math
from enum import Enum, auto
from typing import Final, NamedTuple

STOP_TICKS: Final = 15
"""A stopping node waits this long for feeders to hang up, not counting a backlog."""
LAST_COMMIT_TICKS: Final = 25
"""Then what is held on its disk is left for the next start."""
STOP_READING_S: Final = 60.0
"""For backlogs. This and the next are in seconds, as the supervisor's patience is."""
STOP_S: Final = 72.0
"""From SIGTERM, if neither its log nor its disk takes what it has read."""
LONGEST_LEAVING_S: Final = 120.0
"""For backlogs, on a machine that is being removed."""


class Phase(Enum):
    SERVING = auto()
    PARTING = auto()  # its feeders are sent away, and read until they hang up
    SAVING = auto()  # the rest are reset, and it waits for its log or its disk
    DRAINED = auto()
    ENDED = auto()


class Remains(NamedTuple):
    """What a node observes in one tick, of its reasons to end and of what keeps it from that."""

    uptime: float = 0.0
    told_at: float = math.inf  # to stop, by that clock
    has_failed: bool = False
    is_leaving: bool = False  # its machine is being removed
    can_read: bool = True
    can_commit: bool = True  # it has not been deposed
    has_feeders: bool = False  # or last bytes of theirs that are still to be swept
    may_admit: bool = False  # a connection has begun that it has yet to read
    is_catching_up: bool = False  # some feeder is delivering a backlog
    is_recorded: bool = True  # all that it has read of enrolled feeders
    is_held: bool = True  # or else that is on its disk
    strangers_are_held: bool = True

    @property
    def must_end(self) -> bool:
        return self.has_failed or self.told_at < math.inf


class Ending(NamedTuple):
    phase: Phase = Phase.SERVING
    ticks: int = 0  # of this phase. While it is parting, since any feeder had a backlog.
    reads_until: float = math.inf


def advance(ending: Ending, remains: Remains) -> Ending:
    """Returns how far the node has got with ending after this tick."""
    if ending.phase is Phase.SERVING:
        return _begin_parting(remains) if remains.must_end or remains.is_leaving else ending
    if ending.phase is Phase.PARTING:
        return _part(ending, remains)
    if remains.must_end:
        return _save(ending, remains)
    if remains.has_feeders or remains.may_admit:
        return _begin_parting(remains)
    return Ending(Phase.DRAINED if remains.is_recorded else Phase.SAVING)


def _begin_parting(remains: Remains) -> Ending:
    return Ending(Phase.PARTING, reads_until=_reading_deadline(remains))


def _reading_deadline(remains: Remains) -> float:
    longest_s = STOP_READING_S if remains.must_end else LONGEST_LEAVING_S
    return min(remains.uptime, remains.told_at) + longest_s


def _part(ending: Ending, remains: Remains) -> Ending:
    calm = 0 if remains.is_catching_up else ending.ticks + 1
    reads_until = min(ending.reads_until, _reading_deadline(remains))
    have_left = not remains.may_admit and (calm > STOP_TICKS or not remains.has_feeders)
    if have_left or remains.uptime >= reads_until or not remains.can_read:
        return Ending(Phase.SAVING)
    return Ending(Phase.PARTING, calm, reads_until)


def _save(ending: Ending, remains: Remains) -> Ending:
    """With no limit unless it was told to stop, since its memory may have the only copy."""
    has_tried = ending.ticks >= LAST_COMMIT_TICKS or not remains.can_commit
    is_kept = remains.strangers_are_held and (
        remains.is_recorded or (remains.is_held and has_tried)
    )
    is_swept = not (remains.has_feeders and remains.can_read)
    if (is_kept and is_swept) or remains.uptime > remains.told_at + STOP_S:
        return Ending(Phase.ENDED)
    return Ending(Phase.SAVING, ending.ticks + 1)

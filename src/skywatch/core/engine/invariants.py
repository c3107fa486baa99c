"""What must hold of every tick's verdicts, whatever the input. A breach is a bug in the engine.

It gives a warning and not an error, since input is replayed: an error would stop its shard for
good, and silence every other aircraft there. The tests turn the warning into an error.
"""

import math
import warnings
from enum import IntEnum

from skywatch.base.cache import offset_of, prefetch
from skywatch.base.jit import Array, inner, kernel
from skywatch.core.engine.judging.context import Output
from skywatch.core.engine.judging.records import AIRCRAFT, Sky
from skywatch.core.engine.outcome import COARSEST_CLEAN_KM, UNTOLD, Verdict, VerdictRow, id_of

_SEQ_AT, _AHEAD = offset_of(AIRCRAFT, "next_seq"), 16


class BrokenInvariant(RuntimeWarning):
    """The engine has issued a verdict that the interface rules out."""


class Rule(IntEnum):
    EACH_SEQ_IS_THE_NEXT = 1
    EACH_SEQ_HAS_A_VERDICT = 2
    A_REVISION_IS_OF_AN_ISSUED_SEQ = 3
    AFTER_SEQ_IS_AN_ISSUED_SEQ = 4
    A_LATE_VERDICT_IS_NEVER_REVISED = 5
    A_TIME_IS_FINITE = 6
    ONLY_CLEAN_HAS_A_RESOLUTION_AND_A_FINE_ONE = 7
    CLEAN_IS_OF_A_DECODED_POSITION_THAT_WAS_NOT_OUTVOTED = 8
    A_SUSPECT_WITH_A_SEQ_HAS_AN_INCIDENT = 9
    ONLY_VISITED_AIRCRAFT_HAVE_VERDICTS = 10


def check(sky: Sky, visited: Array, next_seqs: Array, out: Output, issued: float) -> bool:
    """Returns whether all rules hold, and warns of the first that does not.

    `next_seqs` are those of the `visited` slots before the visits that filled `out`.
    """
    rule, address, row = _first_breach(sky, visited, next_seqs, out)
    if rule:
        where = id_of(out.verdicts[row], issued) if row >= 0 else f"{address:06x} at {issued}"
        text = f"{where} breaks the rule: {Rule(rule).name.lower().replace('_', ' ')}"
        warnings.warn_explicit(text, BrokenInvariant, __file__, 0)  # which keeps no list of them
    return not rule


@kernel
def _first_breach(sky: Sky, visited: Array, next_seqs: Array, out: Output) -> tuple[int, int, int]:
    """Returns the `Rule` or 0, the aircraft's address, and the verdict's row or -1."""
    row, verdicts = 0, out.verdicts[: out.counts[0].verdicts]
    for place, slot in enumerate(visited):
        prefetch(sky.aircraft[visited[min(place + _AHEAD, len(visited) - 1)]], _SEQ_AT, _SEQ_AT + 1)
        address, next_seq = int(sky.addresses[slot]), int(next_seqs[place])
        while row < len(verdicts) and verdicts[row].head & 0xFFFFFF == address:
            verdict = verdicts[row]
            if rule := _order_breach(verdict, next_seq) or _content_breach(verdict):
                return rule, address, row
            row, next_seq = row + 1, next_seq + (not (verdict.late or verdict.revision))
        if next_seq != sky.aircraft[slot].next_seq:
            return Rule.EACH_SEQ_HAS_A_VERDICT.value, address, -1
    return Rule.ONLY_VISITED_AIRCRAFT_HAVE_VERDICTS.value * (row < len(verdicts)), 0, row


@inner
def _order_breach(verdict: VerdictRow, next_seq: int) -> int:
    if verdict.late and verdict.revision:
        return Rule.A_LATE_VERDICT_IS_NEVER_REVISED.value
    if verdict.late:
        return Rule.AFTER_SEQ_IS_AN_ISSUED_SEQ.value * (next_seq <= verdict.seq < UNTOLD)
    if verdict.revision:
        return Rule.A_REVISION_IS_OF_AN_ISSUED_SEQ.value * (not 0 < verdict.seq < next_seq)
    return Rule.EACH_SEQ_IS_THE_NEXT.value * (verdict.seq != next_seq)


@inner
def _content_breach(verdict: VerdictRow) -> int:
    clean, resolution_km = verdict.verdict == Verdict.CLEAN.value, verdict.resolution_km
    if not math.isfinite(verdict.time):
        return Rule.A_TIME_IS_FINITE.value
    if not (0.0 < resolution_km <= COARSEST_CLEAN_KM if clean else math.isnan(resolution_km)):
        return Rule.ONLY_CLEAN_HAS_A_RESOLUTION_AND_A_FINE_ONE.value
    if clean and (verdict.outvoted or math.isnan(verdict.lat)):
        return Rule.CLEAN_IS_OF_A_DECODED_POSITION_THAT_WAS_NOT_OUTVOTED.value
    unannounced = verdict.verdict == Verdict.SUSPECT.value and not verdict.incident
    return Rule.A_SUSPECT_WITH_A_SEQ_HAS_AN_INCIDENT.value * (unannounced and not verdict.late)

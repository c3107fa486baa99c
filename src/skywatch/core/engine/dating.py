"""When a message was sent, from each copy's server time less its lag and its feed's delay."""

from typing import Final

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.context import UNKNOWN_SPREAD_S
from skywatch.core.engine.state import UNKNOWN_AGE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S

LONGEST_BATCH_S: Final = 0.6
"""For which a decoder holds frames before it sends them."""

_SECOND_HAND_S = 3.0
_LAST_RESORT_S = 1e4


@inner
def sent_at(reception: Record, feeds: Array) -> tuple[float, float]:
    """The time of sending that one copy suggests, and one sigma of it."""
    if reception.flags & (BACKLOG | CLOCKED) == BACKLOG:
        return float(reception.server_time - reception.lag_s), UNKNOWN_AGE_S  # at the latest
    delay_s, spread_s = 0.0, UNKNOWN_SPREAD_S
    if reception.receiver < len(feeds):
        delay_s, spread_s = feeds[reception.receiver].delay_s, feeds[reception.receiver].spread_s
    if reception.flags & YOUNG:
        spread_s = max(spread_s, UNKNOWN_SPREAD_S)
    return float(reception.server_time - reception.lag_s - delay_s), spread_s


@inner
def date(message: Record, reception: Record, flags: int, sent: float, spread_s: float) -> None:
    """Take the time of sending from the promptest copy, unless two agree on an earlier one.

    A long lag may be a clock that jumped back, so one such copy alone is not believed.
    """
    lag_s = reception.lag_s
    rank = sent + lag_s + 2.0 * spread_s + (lag_s if lag_s > LONGEST_BATCH_S else 0.0)
    agreed = abs(sent - message.earliest) + spread_s < SAME_S and flags & CLOCKED
    if agreed and sent < message.claim.time - SAME_S:
        rank = sent
    if flags & HEARSAY:
        rank += _SECOND_HAND_S
    if spread_s >= UNKNOWN_AGE_S:
        rank = sent + _LAST_RESORT_S
    elif message.spread_s >= UNKNOWN_AGE_S and not flags & CLOCKED:
        sent = min(sent, message.claim.time)
    if rank < message.rank:
        message.rank, message.claim.time, message.spread_s = rank, sent, spread_s
        message.clocked, message.fitted = flags & CLOCKED != 0, 0
    message.earliest = min(message.earliest, sent)

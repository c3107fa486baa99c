"""Makes recorded input look as it would have with no feed or ingest node held up."""

from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.sequencing.redating import redate_all
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, RECEPTION, Batch
from skywatch.core.model.model import Model
from skywatch.core.second_look.listened import told_between

TICKS_PER_S: Final = 2
_JUST_AFTER_S: Final = 1e-3


def sent_in(copies: Array, model: Model, since: int, until: int) -> Array:
    """Those to judge that may be from this span, with the lags that intake could not see."""
    heard = _heard(copies := _redated(copies, model))
    sent = (heard > since) & ((heard <= until) | _are_undated(copies))
    return copies.compress(sent & (copies["flags"] & EXCESS == 0))


def extent(batch: Batch, model: Model) -> tuple[float, float]:
    """The batch has nothing that was `sent_in` a span that lies outside these times."""
    copies = _redated(batch.receptions, model)
    times = np.append(_heard(copies), batch.uptimes["through"])
    earliest = -np.inf if _are_undated(copies).any() else times.min(initial=np.inf)
    return earliest, times.max(initial=-np.inf)


def in_order_of_sending(parts: Sequence[Array]) -> Array:
    """The copies `sent_in` a span, sorted by when they would have come.

    An aircraft's rows are the same whichever others are given, so that it replays alone.
    """
    receptions = join(parts, RECEPTION)
    receptions["flags"][_heads_of_bursts(receptions)] |= BACKLOG
    undated = _are_undated(receptions)
    receptions["server_time"] -= receptions["lag_s"]
    receptions["lag_s"] = 0.0
    receptions["flags"][~undated] &= ~np.uint8(BACKLOG)
    if undated.any():
        receptions["server_time"][undated] = _times_of_messages(receptions, undated) + _JUST_AFTER_S
    times = receptions["server_time"]
    order = np.lexsort((receptions["id"], times))[: np.isfinite(times).sum()]
    return receptions.take(order)


def ticks(ordered: Batch, since: int, until: int) -> Iterator[tuple[float, Batch]]:
    """Each tick's time and input. The last of every `TICKS_PER_S` ends a second.

    The batch has copies `in_order_of_sending`, and the spans of `Listened`.
    """
    times = since + np.arange((until - since) * TICKS_PER_S + 1) / TICKS_PER_S
    heard = ordered.receptions["server_time"].searchsorted(times, "right")
    for tick, now in enumerate(times[1:].tolist()):
        receptions = ordered.receptions[heard[tick] : heard[tick + 1]]
        yield now, Batch(receptions, told_between(ordered.uptimes, times[tick], now))


def _redated(copies: Array, model: Model) -> Array:
    redate_all(copies := join([copies]), model.radios)
    return copies


def _heard(copies: Array) -> Array:
    return np.asarray(copies["server_time"] - copies["lag_s"])


def _are_undated(receptions: Array) -> Array:
    undated: Array = receptions["flags"] & (BACKLOG | CLOCKED) == BACKLOG
    return undated


def _heads_of_bursts(receptions: Array) -> Array:
    """The rows that came just before an undated one of the same receiver and aircraft.

    With no counter, a backlog shows only once it has run for a while. Its first copies pass for
    prompt, and put old places at new times.
    """
    rows = np.flatnonzero(receptions["flags"] & CLOCKED == 0)
    rows = rows[np.lexsort([receptions[key][rows] for key in ("id", "receiver", "head")])]
    copies = receptions.take(rows)
    if not len(undated := np.flatnonzero(_are_undated(copies))):
        return undated
    following = copies.take(undated.take(undated.searchsorted(np.arange(len(rows))), mode="clip"))
    same = (following["receiver"] == copies["receiver"]) & (following["head"] == copies["head"])
    return rows.compress(same & (np.abs(following["server_time"] - copies["server_time"]) < LIVE_S))


def _times_of_messages(receptions: Array, undated: Array) -> Array:
    """For each undated copy, the time of the first dated one with its bytes.

    That is infinite if there is none, or if the bytes were sent again later.
    """
    order = np.lexsort((receptions["body"], receptions["head"]))
    heads, bodies = receptions["head"][order], receptions["body"][order]
    is_first = np.append(True, (heads[1:] != heads[:-1]) | (bodies[1:] != bodies[:-1]))
    starts = np.flatnonzero(is_first)
    times = np.where(undated, np.nan, receptions["server_time"])[order]
    first, last = np.fmin.reduceat(times, starts), np.fmax.reduceat(times, starts)
    found = np.empty(len(order))
    found[order] = np.where(last - first < LIVE_S, first, np.inf)[is_first.cumsum() - 1]
    return found.compress(undated)

"""How late each feed delivers, by comparing copies of the same message."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake.records import BACKLOG, HEARSAY

DELAY: Final = np.dtype(
    [(name, "f8") for name in ("delay_s", "spread_s", "copies", "rounds")]
    + [(name, "f8") for name in ("new_copies", "new_error_s", "new_size_s")]
    + [("redated", "?")],
    align=True,
)

_FASTEST_S: Final = 0.03
"""Only differences can be measured, so the fastest feeds are taken to be this late."""
_ENOUGH_COPIES: Final = 6
_UNUSABLE: Final = BACKLOG | HEARSAY


def start(radios: Array) -> Array:
    """A delay from before a restart is a first guess only."""
    delays = np.zeros(len(radios), DELAY)
    known = np.isfinite(radios["delay_spread_s"])
    delays["delay_s"] = radios["delay_s"]
    delays["spread_s"] = np.where(known, radios["delay_spread_s"], 1.0)
    delays["copies"], delays["rounds"] = _ENOUGH_COPIES * known, 2 * known
    return delays


def end_round(delays: Array, radios: Array) -> None:
    """Learn from the copies compared since the last round, and write the result to `radios`."""
    _step(delays)
    delays["redated"] = radios["zero_until"] > 0.0
    known = (delays["copies"] >= _ENOUGH_COPIES) & (delays["rounds"] >= 2)
    known |= np.isfinite(radios["delay_spread_s"])
    if known.any():
        learned = delays["delay_s"][known]
        fastest_s = np.partition(learned, len(learned) // 20)[len(learned) // 20]
        delays["delay_s"][known] += _FASTEST_S - fastest_s
    radios["delay_s"] = np.maximum(delays["delay_s"], 0.0) * known
    radios["delay_spread_s"] = np.where(known, delays["spread_s"], np.inf)


@kernel
def compare(delays: Array, messages: Array, copies: Array) -> None:
    """Sum each copy's lateness against the others', which count by their steadiness."""
    for message in messages:
        own = copies[message.first : message.first + message.count]
        total = weighted_s = 0.0
        for copy in own:
            feed = delays[copy.receiver]
            weight = _teaches(copy, feed) / (feed.spread_s * feed.spread_s + 0.001)
            total += weight
            weighted_s += weight * (1e-3 * copy.late_ms - feed.delay_s)
        for copy in own:
            feed = delays[copy.receiver]
            others = 1 - 1 / (feed.spread_s * feed.spread_s + 0.001) / total
            if others > 0.01 and _teaches(copy, feed):
                error_s = 1e-3 * copy.late_ms - feed.delay_s - weighted_s / total
                limit_s = 3 * feed.spread_s + 0.05  # a stall must not move the estimate far
                error_s = min(max(error_s, -limit_s), limit_s)
                feed.new_copies += 1
                feed.new_error_s += error_s
                feed.new_size_s += abs(error_s) / np.sqrt(others)


@inner
def _teaches(copy: Record, feed: Record) -> bool:
    """A feed that is dated by the others' times would only hand their errors back."""
    return not (copy.flags & _UNUSABLE or feed.redated)


@kernel
def _step(delays: Array) -> None:
    for feed in delays:
        if feed.new_copies:
            kept = min((feed.rounds / (feed.rounds + 2)) ** 2, 0.9)
            feed.copies = feed.copies * kept + feed.new_copies
            feed.rounds += 1
            feed.delay_s += feed.new_error_s / feed.copies
            size_s = 1.25 * feed.new_size_s  # the mean size of an error, as one sigma
            feed.spread_s += (size_s - feed.new_copies * feed.spread_s) / (feed.copies + 1)
            feed.new_copies = feed.new_error_s = feed.new_size_s = 0.0

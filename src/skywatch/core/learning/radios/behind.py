"""Which feeds are steadily seconds behind, from the old bytes that they bring of several aircraft.

Their copies never come together with a prompt feed's, so `delays` cannot see it. What is learned
here dates no copy: once the feed had caught up, it would make late every message that it heard.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import runs
from skywatch.core.engine.samples import Samples
from skywatch.core.intake.records import BACKLOG, HEARSAY

_FEWEST_AIRCRAFT: Final = 2  # one alone may be a replay, which only this receiver hears
_LEAST_S: Final = 1.0
_HELD_ROUNDS, _MOST_ROUNDS = 20, 120


def note_caught_up(rounds_left: Array, samples: Samples, radios: Array) -> None:
    """A feed has, if its copy has come together with that of one that is not behind."""
    if rounds_left.any():
        messages = samples.messages
        copies = samples.copies[runs(messages["first"], messages["count"])]
        message = np.repeat(np.arange(len(messages)), messages["count"])
        live = copies["flags"] & (BACKLOG | HEARSAY) == 0
        prompt = live & (radios["behind_s"][copies["receiver"]] == 0.0)
        rounds_left[copies["receiver"][live & np.isin(message, message[prompt])]] //= 2


def end_round(rounds_left: Array, stale: Array, radios: Array) -> None:
    """Each round that shows it makes it last longer, so one stall is soon forgotten."""
    stale = stale.compress(stale["passed"] & (stale["age_s"] > _LEAST_S))
    pairs = np.unique(stale["receiver"].astype(np.int64) << 32 | stale["aircraft"])
    shown = np.bincount(pairs >> 32, minlength=len(radios)) >= _FEWEST_AIRCRAFT
    oldest_s = np.zeros(len(radios), np.float32)
    np.maximum.at(oldest_s, stale["receiver"], np.ceil(stale["age_s"]))
    rounds_left[:] = np.clip(rounds_left + np.where(shown, _HELD_ROUNDS, -1), 0, _MOST_ROUNDS)
    radios["behind_s"] = np.where(shown, oldest_s, radios["behind_s"] * (rounds_left > 0))


def start(radios: Array) -> Array:
    return np.where(radios["behind_s"] > 0.0, _HELD_ROUNDS, 0)

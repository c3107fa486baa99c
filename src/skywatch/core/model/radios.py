"""Each receiver's radio and feed: how strongly it hears, how late it reports, and its health."""

from collections.abc import Sequence
from enum import IntEnum
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.core.model.paths import ANY_CONNECTION


class RadioState(IntEnum):
    """Every state after TRUSTED is a quarantine: who heard, and how strongly, is no evidence.

    From UNCORROBORATED on the receiver is set aside altogether. Its copies corroborate nothing.
    """

    LEARNING = 0
    TRUSTED = 1
    GAIN_CHANGED = 2
    DEAF = 3
    MISPLACED = 4
    UNCORROBORATED = 5
    SWAPPED = 6
    DUPLICATE = 7
    MIRRORED = 8
    PROBATION = 9


ADVICE: Final = {
    RadioState.LEARNING: "Too few of its aircraft have been compared with other receivers so far. "
    "Among hundreds of neighbours it is seldom needed, and this can last.",
    RadioState.TRUSTED: "What it hears agrees with other receivers.",
    RadioState.GAIN_CHANGED: "Its signal levels just changed, and are being measured again. "
    "This takes seconds. If it happens often, set a fixed gain.",
    RadioState.DEAF: "It is connected, but misses aircraft that it should hear. Check the antenna, "
    "the cable, the gain, any range or altitude filter, and that the feed is not seconds late.",
    RadioState.MISPLACED: "It reports aircraft that are below the horizon of its registered site. "
    "Check the site's latitude and longitude. A moving receiver or a relayed feed cannot be used.",
    RadioState.UNCORROBORATED: "It reports aircraft that no receiver near them hears, or that "
    "several others hear elsewhere. "
    "Send only live frames from this site's own radio, without aggressive error correction.",
    RadioState.SWAPPED: "Its latitude and longitude seem to be swapped: the aircraft that it hears "
    "are around the site with the two exchanged. Correct them on its page, or in the "
    "receivers file.",
    RadioState.DUPLICATE: "It sends the same radio's frames as another receiver, so only that one "
    "counts. Or it sends the frames of several radios. "
    "Give each radio one UUID, even if it feeds two addresses.",
    RadioState.MIRRORED: "Its latitude or longitude seems to have the wrong sign: the aircraft "
    "that it hears are around the site with a sign changed. South and west are negative. "
    "Correct them on its page, or in the receivers file.",
    RadioState.PROBATION: "It is new, and on probation. What it hears is recorded and checked "
    "against proven receivers, and does not count yet.",
}
"""What each state means, in words for the receiver's volunteer."""

YOUNG_ROUNDS: Final = 10
"""A zero whose `young` is more than this was found in a small group just now, and is doubted."""

_NAMED: Final = 5

RADIO = np.dtype(
    [
        ("steady_since", "f8"),  # Unix time of its last gain step; 0 if none is recent
        ("zero", "f8"),  # Unix time at which its counter read 0, if it is coupled; or else 0
        ("zero_since", "f8"),  # that holds for the copies that came between these server times
        ("zero_ends", "f8"),
        ("borne_until", "f8"),  # a time by it, until which couplings showed that it had not stepped
        ("doubted_until", "f8"),  # 0, unless it was raised on a guess and so proves no time
        ("floor", "f8"),  # of the path that `delay_s` is for (paths.py); NaN with no counter
        ("connection", "i4"),  # of that path
        ("queued", "i4"),  # seconds that its feed is behind, while its zero dates all its copies
        ("delay_s", "f4"),  # usual `server_time - lag_s` of its copies, less the time of sending
        ("delay_spread_s", "f4"),  # one sigma of that; infinite until it is learned
        ("gain_db", "f4"),  # dBFS of an average transponder 100 km away; NaN until it is learned
        ("slope_db", "f4"),  # how much weaker at ten times the range
        ("state", "i2"),  # these two leave no padding, whose stray bytes would be hashed
        ("young", "i2"),  # rounds for which its zero has yet to hold in a wide group
        ("behind_s", "f4"),  # the age of its copies, if they keep coming after their messages close
    ],
    align=True,
)


def unknown_radios(count: int) -> Array:
    radios = np.zeros(count, RADIO)
    radios["delay_spread_s"] = np.inf
    radios["gain_db"] = radios["floor"] = np.nan
    radios["connection"] = ANY_CONNECTION
    radios["slope_db"] = 10.0  # real receivers show 7 to 12, since weak copies are not decoded
    return radios


def as_stored(stored: Array) -> Array:
    """From any release. What that one lacked is not learned yet."""
    radios = unknown_radios(len(stored))
    for name in set(stored.dtype.names or ()) & set(RADIO.names or ()):
        radios[name] = stored[name]
    return radios


def remap(radios: Array, old_rows: Array) -> Array:
    """The radios of another receiver list, given each one's row in the old list, or -1."""
    carried = np.append(radios, unknown_radios(1))[old_rows]
    carried["steady_since"] = 0.0  # the model may be loaded at an earlier time
    carried["delay_s"], carried["delay_spread_s"] = 0.0, np.inf  # a feed may take another route now
    carried["floor"], carried["connection"] = np.nan, ANY_CONNECTION
    carried[["behind_s", "zero", "zero_since", "zero_ends", "doubted_until", "queued"]] = 0
    carried[["young", "borne_until"]] = 0
    return carried


def describe_set_aside(ids: Sequence[str], radios: Array) -> list[str]:
    """A line for an administrator about each reason for which receivers are not used."""
    lines = []
    for state in list(RadioState)[RadioState.UNCORROBORATED :]:
        if rows := np.flatnonzero(radios["state"] == state).tolist():
            named = ", ".join(ids[row] for row in rows[:_NAMED]) + ", ..." * (len(rows) > _NAMED)
            count = f"{len(rows)} of {len(ids)} receivers"
            lines.append(f"{count} set aside ({named}). {ADVICE[state]}")
    return lines


@inner
def is_witness(radio: Record) -> bool:
    return bool(radio.state <= RadioState.TRUSTED.value)


@inner
def is_set_aside(radio: Record) -> bool:
    return bool(radio.state >= RadioState.UNCORROBORATED.value)

"""The traffic that scorers pass to learning. It can be lost at no cost to any verdict."""

from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.copies import CLAIM

SAMPLE = np.dtype(
    [
        ("claim", CLAIM),
        ("aircraft", "u4"),
        ("first", "i4"),  # its copies are `copies[first : first + count]`
        ("count", "i4"),
        ("velocity", "f4", 3),  # of the claimed track, ECEF metres a second
        ("steady_s", "f4"),  # how long the track has run without a jump
        ("clean_s", "f4"),  # how long it has been clean; 0 if it is not
        ("resolution_km", "f4"),  # infinite unless clean
        ("doubted", "?"),  # it began with a jump, has evidence against it, or has an incident
    ],
    align=True,
)


class Samples(NamedTuple):
    """Decoded messages with two or more copies, from aircraft with no incident or `doubted`."""

    messages: Array  # SAMPLE
    copies: Array  # COPY


class Training(NamedTuple):
    """One tick's samples."""

    prompt: Samples  # sent with the first verdict, and thinned to each clock's `share`
    settled: Samples  # sent once late copies are in, with every copy: a few for each aircraft
    tallies: Array  # TALLY: who heard a track and who did not, over a few seconds

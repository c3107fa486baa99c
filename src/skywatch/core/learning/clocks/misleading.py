"""How far false claims may have set a young line out.

A line is first fitted to a few aircraft, as neighbours time them that may be as young. If one of
those aircraft was dragged off, the line is wrong, and its own fit cannot show that. The others
then do, by misfitting. One aircraft that misfits is likely false itself. So a line is doubted by
what two have misfitted, until it has been watched for a while.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner

MISFITS = np.dtype(
    [
        ("seconded_m2", "f4"),  # running mean of each message's misfit, or another's if less
        ("copies", "f4"),  # behind that
        ("latest_m2", "f4", 2),  # of the last aircraft that misfitted, and of the one before it
        ("aircraft", "u4"),  # the last
    ],
    align=True,
)

_LEAST_M, _MOST_M = 250.0, 3000.0  # no teacher that is further out finds any agreement
_MEMORY: Final = 64.0  # copies
_GAIN: Final = 2.0
_YOUNG_S: Final = 40.0


@inner
def note(tracks: Array, witnesses: Array, message: Record, honest: bool) -> None:
    """Take in a message. It is `honest` if its consensus bears out its claim."""
    misfit_m2 = 0.0 if honest else _scatter_m2(witnesses)
    for witness in witnesses[: len(witnesses) * (misfit_m2 < _MOST_M**2)]:
        misfits, seconded_m2 = tracks[witness.receiver].misfits, 0.0
        if misfit_m2 > _LEAST_M**2:
            misfits.latest_m2[1] = misfits.latest_m2[int(message.aircraft == misfits.aircraft)]
            misfits.latest_m2[0], misfits.aircraft = misfit_m2, message.aircraft
            seconded_m2 = min(misfit_m2, misfits.latest_m2[1])
        misfits.copies = min(misfits.copies + 1.0, _MEMORY)
        misfits.seconded_m2 += (seconded_m2 - misfits.seconded_m2) / misfits.copies


@inner
def _scatter_m2(witnesses: Array) -> float:
    total_m = total_m2 = 0.0
    for witness in witnesses:
        late_m = witness.sent_m - witnesses[0].sent_m
        total_m, total_m2 = total_m + late_m, total_m2 + late_m * late_m
    return (total_m2 - total_m * total_m / len(witnesses)) / (len(witnesses) - 1)


@inner
def misled_m(track: Record) -> float:
    """Returns one sigma."""
    return _GAIN * math.sqrt(track.misfits.seconded_m2) * math.exp(-track.lined_s / _YOUNG_S)

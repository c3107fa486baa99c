"""Training samples as edition 1 lays them out, so that a cluster learns on during an upgrade."""

from typing import Final, NamedTuple

import numpy as np
from numpy.lib.recfunctions import require_fields

from skywatch.base.jit import Array
from skywatch.core.engine.samples import SAMPLED_COPY, Samples, Training

FORMAT: Final = "training/4"
_COPY: Final = np.dtype(
    [("reading_s", "f8"), ("receiver", "i4"), ("late_ms", "i2"), ("signal", "u1"), ("flags", "u1")],
    align=True,
)


class EarlierTraining(NamedTuple):
    prompt: Samples
    settled: Samples
    tallies: Array
    outvoted: Array
    stale: Array | None = None  # it means something else there


def as_earlier(training: Training) -> tuple[Samples, Samples, Array, Array]:
    prompt, settled = (_with_copies(each, _COPY) for each in (training.prompt, training.settled))
    return prompt, settled, training.tallies, training.outvoted


def from_earlier(earlier: EarlierTraining) -> Training:
    prompt, settled = (_with_copies(each, SAMPLED_COPY) for each in earlier[:2])
    return Training(prompt, settled, earlier.tallies, earlier.outvoted)


def _with_copies(samples: Samples, layout: np.dtype[np.void]) -> Samples:
    return samples._replace(copies=require_fields(samples.copies, layout))

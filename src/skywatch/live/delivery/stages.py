"""Histograms of the time that verdicts spend at each stage of their way."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np
from numpy.typing import ArrayLike
from prometheus_client import REGISTRY, Metric
from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from skywatch.base.jit import Array

_BOUNDS_S: Final = np.array([0.05, 0.2, 0.5, 1.0, 2.0, 5.0, 15.0, 60.0, np.inf])
_TOTALS_S: Final = np.array([0.3, 0.45, 0.7, 1, 1.4, 2, 3, 5, 10, 20, 50, 120, np.inf])


class Stages(Collector):
    """Takes whole columns, since under overload every verdict is slow."""

    def __init__(self, name: str, meaning: str) -> None:
        self._name, self._meaning = name, meaning
        self._counts = defaultdict[str, Array](lambda: np.zeros(len(_BOUNDS_S), np.int64))
        self._sums_s = defaultdict[str, float](float)
        REGISTRY.register(self)

    def observe(self, stage: str, seconds: ArrayLike) -> None:
        seconds = np.maximum(seconds, 0.0)  # machines' clocks differ a little
        self._counts[stage] += np.bincount(_BOUNDS_S.searchsorted(seconds), None, len(_BOUNDS_S))
        self._sums_s[stage] += float(seconds.sum())

    def collect(self) -> Iterator[Metric]:
        family = HistogramMetricFamily(self._name, self._meaning, labels=["stage"])
        for stage, counts in list(self._counts.items()):
            buckets = zip(map(floatToGoString, _BOUNDS_S), counts.cumsum().tolist(), strict=True)
            family.add_metric([stage], [*buckets], self._sums_s[stage])
        yield family


class Ways(Collector):
    """Adds up the stages of verdicts that took about as long in all, to show what sets the slowest
    apart from the typical."""

    def __init__(self, name: str, stages: Sequence[str]) -> None:
        self._name, self._stages = name, stages
        self._counts = np.zeros(len(_TOTALS_S), np.int64)
        self._sums_s = np.zeros((len(_TOTALS_S), len(stages)))
        REGISTRY.register(self)

    def observe(self, spent_s: Array) -> None:
        """It has a row for each stage, and a column for each verdict."""
        bands = _TOTALS_S.searchsorted(spent_s.sum(axis=0))
        np.add.at(self._counts, bands, 1)
        np.add.at(self._sums_s, bands, np.maximum(spent_s.T, 0.0))

    def collect(self) -> Iterator[Metric]:
        meaning = "A sample of verdicts, by the least bound on their seconds until the commit"
        counts = CounterMetricFamily(f"{self._name}s", meaning, labels=["within"])
        meaning = "Where those verdicts spent their time"
        sums = CounterMetricFamily(f"{self._name}_seconds", meaning, labels=["stage", "within"])
        for band in np.flatnonzero(self._counts):
            within = str(_TOTALS_S[band])
            counts.add_metric([within], self._counts[band])
            for stage, sum_s in zip(self._stages, self._sums_s[band], strict=True):
                sums.add_metric([stage, within], sum_s)
        yield from (counts, sums)


SLOW_VERDICTS: Final = Stages(
    "skywatch_slow_verdict_seconds", "Where each slow verdict spent its time, until its commit"
)
DELIVERY: Final = Stages("skywatch_delivery_seconds", "How long after its issue a tick got there")

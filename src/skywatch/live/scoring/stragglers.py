"""Traces each slow verdict, and a sample of all, to its first copy, to tell where its time went."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np
import structlog

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome, id_of
from skywatch.core.engine.sequencing.ordering import JUDGED_BY_S
from skywatch.live.delivery.stages import SLOW_VERDICTS, Ways
from skywatch.live.scoring.pacer import Slice, TickInput

SLOW_S: Final = 3.0
"""From a message's sending to its verdict's commit."""
STAGES: Final = ("feed", "backlog", "log", "queue", "order", "engine", "commit")

_LOG_EVERY_S: Final = 10.0
_SAMPLED_TICKS: Final = 7  # one in so many, and then one in so many of its verdicts
_SAMPLED_VERDICTS: Final = 31
_SAMPLE: Final = Ways("skywatch_sampled_verdict", STAGES)
_log = structlog.get_logger()


class _Times(NamedTuple):
    began: float
    judged: float
    committed: float
    booted: float  # the cluster time at which this process's uptime was 0


class _Taken(NamedTuple):
    first_id: int
    entry: Slice
    now: float  # of the tick that took it
    began: float


class Stragglers:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._taken: deque[_Taken] = deque()  # entries whose messages the engine may still hold
        self._logged_at = self._now = -math.inf
        self._ticks = 0

    def trace(self, due: TickInput, outcome: Outcome, judged_s: float) -> None:
        """Call this as each tick is committed. `judged_s` is the uptime at which it was ready."""
        while self._taken and self._taken[0].now < self._now - JUDGED_BY_S:
            self._taken.popleft()
        self._now = due.now
        booted = (now := self._clock()) - asyncio.get_running_loop().time()
        times = _Times(outcome.issued, booted + judged_s, now, booted)
        heard = (each for each in due.slices if len(each.batch.receptions))
        self._taken += (_Taken(e.batch.receptions["id"][0], e, due.now, times.began) for e in heard)
        verdicts = outcome.verdicts
        firsts = (verdicts["revision"] == 0) & (verdicts["used"] > 0)
        if len(rows := np.flatnonzero(firsts & (verdicts["time"] < times.committed - SLOW_S))):
            self._note_slow(outcome, rows, times)
        self._ticks += 1
        if self._ticks % _SAMPLED_TICKS == 0:
            rows = np.flatnonzero(firsts)[self._ticks % _SAMPLED_VERDICTS :: _SAMPLED_VERDICTS]
            _SAMPLE.observe(self._spent_s(outcome, rows, times)[1])

    def _spent_s(self, outcome: Outcome, rows: Array, times: _Times) -> tuple[Array, Array]:
        """Which of them this writer took in, and a row of those ones' seconds for each stage."""
        used, sent = outcome.verdicts["used"].astype(np.int64), outcome.verdicts["time"][rows]
        way = self._way_of(outcome.receptions[(used.cumsum() - used)[rows]], times.booted)
        ends = np.broadcast_to([[times.began], [times.judged], [times.committed]], (3, len(rows)))
        known = ~np.isnan(way[0])
        return known, np.diff(np.vstack([sent, way, ends])[:, known], axis=0)

    def _note_slow(self, outcome: Outcome, rows: Array, times: _Times) -> None:
        known, spent_s = self._spent_s(outcome, rows, times)
        SLOW_VERDICTS.observe("takeover", times.committed - outcome.verdicts["time"][rows[~known]])
        for stage, seconds in zip(STAGES, spent_s, strict=True):
            SLOW_VERDICTS.observe(stage, seconds)
        ours_s = spent_s[1:].sum(axis=0)  # in any large crowd, some feed is always slow
        if np.any(ours_s > SLOW_S) and times.committed >= self._logged_at + _LOG_EVERY_S:
            self._logged_at, worst = times.committed, ours_s.argmax()
            name = id_of(outcome.verdicts[rows[known][worst]], outcome.issued)
            stages = dict(zip(STAGES, spent_s[:, worst].round(2).tolist(), strict=True))
            _log.info("slow verdicts", in_tick=len(rows), slowest=name, **stages)

    def _way_of(self, ids: Array, booted: float) -> Array:
        """When each reception was read, put in an entry, got here and was taken.

        NaN for one that another writer took.
        """
        taken = sorted(self._taken, key=lambda each: each.first_id)
        places = np.searchsorted([each.first_id for each in taken], ids, "right") - 1
        way = np.full((4, len(ids)), np.nan)
        for place in np.unique(places[places >= 0]).tolist():
            _, entry, _, began = taken[place]
            receptions = entry.batch.receptions
            own = np.flatnonzero((places == place) & (ids <= receptions["id"][-1]))
            way[0, own] = receptions["server_time"][receptions["id"].searchsorted(ids[own])]
            way[1:, own] = [[entry.through], [booted + entry.arrived_s], [began]]
        return way

"""The receptions and models of the past, read once for runs that move through time together."""

from collections.abc import AsyncGenerator, Sequence
from sys import maxsize
from typing import Final, TypeVar

import numpy as np

from skywatch.cluster.logs import reception_log
from skywatch.core.engine.snapshot import Keep
from skywatch.core.intake.records import Batch
from skywatch.core.model.model import Model
from skywatch.formats.receptions import Header
from skywatch.formats.tick import Consumed, Progress
from skywatch.live.scoring.models import Models
from skywatch.storage.archive.history import History, Past

# Shards that are further apart than this, as one with a backlog is, only cost a second reading.
_RECENT_ENTRIES: Final = 100
_RECENT_MODELS: Final = 10
_T = TypeVar("_T")


def among(aircraft: Sequence[int]) -> Keep:
    wanted = np.zeros(1 << 24, bool)  # only the pages that are written take memory
    wanted[aircraft] = True
    return wanted.take


class Tape:
    """Leaves out the receptions of aircraft that `keep` does not pick."""

    def __init__(self, history: History, keep: Keep) -> None:
        self._history, self._keep = history, keep
        self._cursors: dict[int, _Cursor] = {}
        self._models = Models(history)
        self._recent: dict[int, Model] = {}

    async def taken(self, before: Progress, after: Progress) -> list[Batch]:
        """The input of the tick between these two."""
        batches = []
        for ingest, last in sorted(after.consumed.items()):
            if ingest not in self._cursors:
                log = await self._history.log(reception_log(ingest))
                self._cursors[ingest] = _Cursor(log, self._keep)
            for number in range(before.consumed.get(ingest, Consumed()).number, last.number):
                batches.append(await self._cursors[ingest].get(number + 1))
        return batches

    async def model(self, calibration: int) -> Model:
        if calibration not in self._recent:
            _add(self._recent, calibration, await self._models.at(calibration), _RECENT_MODELS)
        return self._recent[calibration]

    async def aclose(self) -> None:
        for cursor in self._cursors.values():
            await cursor.aclose()


class _Cursor:
    def __init__(self, log: Past, keep: Keep) -> None:
        self._log, self._keep = log, keep
        self._recent: dict[int, Batch] = {}
        self._next = 1
        self._entries: AsyncGenerator[tuple[Header, Batch], None] = log.batches(1, maxsize, keep)

    async def get(self, number: int) -> Batch:
        if number not in self._recent and number != self._next:
            await self.aclose()
            self._next, self._entries = number, self._log.batches(number, maxsize, self._keep)
        if number not in self._recent:
            _add(self._recent, number, (await anext(self._entries))[1], _RECENT_ENTRIES)
            self._next += 1
        return self._recent[number]

    async def aclose(self) -> None:
        await self._entries.aclose()


def _add(recent: dict[int, _T], number: int, value: _T, most: int) -> None:
    recent[number] = value
    if len(recent) > most:
        del recent[next(iter(recent))]

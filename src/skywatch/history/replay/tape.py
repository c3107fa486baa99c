"""The receptions and models of the past, read once for runs that move through time together."""

from collections.abc import AsyncGenerator, Mapping
from sys import maxsize
from typing import Final, TypeVar

from skywatch.cluster.logs import reception_log
from skywatch.core.intake.records import Batch
from skywatch.core.model.model import Model
from skywatch.history.archive.past import History, Past
from skywatch.history.archive.tables.frames import Aircraft
from skywatch.history.models.parts import Models

# Shards that are further apart than this, as one with a backlog is, only cost a second reading.
_RECENT_ENTRIES: Final = 100
_RECENT_MODELS: Final = 10
_T = TypeVar("_T")


class Tape:
    """Leaves out the receptions of all but these aircraft, if any are given."""

    def __init__(self, history: History, aircraft: Aircraft) -> None:
        self._history, self._aircraft = history, aircraft
        self._cursors: dict[int, _Cursor] = {}
        self._models = Models(history)
        self._recent: dict[int, Model] = {}

    async def taken(self, before: Mapping[int, int], after: Mapping[int, int]) -> list[Batch]:
        """A tick's input. These give each ingest node's last entry, before the tick and after."""
        batches = []
        for ingest, last in sorted(after.items()):
            if ingest not in self._cursors:
                log = await self._history.log(reception_log(ingest))
                self._cursors[ingest] = _Cursor(log, self._aircraft)
            for number in range(before.get(ingest, 0), last):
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
    def __init__(self, log: Past, aircraft: Aircraft) -> None:
        self._log, self._aircraft = log, aircraft
        self._recent: dict[int, Batch] = {}
        self._next = 1
        self._entries: AsyncGenerator[Batch, None] = log.batches(1, maxsize, aircraft)

    async def get(self, number: int) -> Batch:
        if number not in self._recent and number != self._next:
            await self.aclose()
            self._next, self._entries = number, self._log.batches(number, maxsize, self._aircraft)
        if number not in self._recent:
            _add(self._recent, number, await anext(self._entries), _RECENT_ENTRIES)
            self._next += 1
        return self._recent[number]

    async def aclose(self) -> None:
        await self._entries.aclose()


def _add(recent: dict[int, _T], number: int, value: _T, most: int) -> None:
    recent[number] = value
    if len(recent) > most:
        del recent[next(iter(recent))]

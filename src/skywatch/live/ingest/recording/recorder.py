"""Takes parcels to the reception log and to the disk, as `parcels.py` decides."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import structlog
from prometheus_client import Counter, Gauge

from skywatch.base.background import to_background
from skywatch.base.jit import Array
from skywatch.core.intake.records import Batch
from skywatch.formats.receptions import Header, next_parcel
from skywatch.live.ingest.recording.holding import Holding
from skywatch.live.ingest.recording.parcels import PARTING_BYTES, Parcel, Parcels
from skywatch.live.ingest.recording.sifting import Sifter, Wanted
from skywatch.live.ingest.recording.spares import Lot

_HELD_AT_ONCE = 8  # so that a slow disk syncs them together
_READERS, _READ_AT_ONCE = 4, 16  # of what an earlier run held
_STEPS_AHEAD = 1  # that wait for receipts, between the one being read and the one being sifted

RECORDED = Counter("skywatch_receptions_recorded", "Receptions committed to the reception log")
WAITING = Gauge("skywatch_receptions_waiting", "Receptions read and not yet committed")

_log = structlog.get_logger()


class Outlet(NamedTuple):
    commit: Callable[[Header, Batch], Awaitable[None]]
    quiet: Callable[[float], Awaitable[None]]  # says that there is nothing to commit up to a time


class _Step(NamedTuple):
    parcels: dict[int, Parcel]
    batches: dict[int, Batch]  # of those that the disk gave
    sifter: Sifter
    wanted: Wanted
    receipts: Awaitable[bytes]


class Recorder(Parcels):
    def __init__(
        self,
        outlet: Outlet,
        last: Header | None,
        holding: Holding,
        every_s: float = 0.0,
        now: float = 0.0,
    ) -> None:
        """Carry on from the log's last entry, and from what an earlier run held.

        Without that entry it needs `now`, and may only hold until it is told to `resume`.
        """
        super().__init__(every_s)
        self._outlet, self._holding = outlet, holding
        self._entry_due, self._may_hold = asyncio.Event(), asyncio.Event()
        self._committed = asyncio.Event()
        if last:
            unused = max([next_parcel(last) - 1, *holding.numbers()]) + 1
            holding.convert_first_format(last.through, unused)
        numbers = self.begin(last, holding.numbers(), now)
        with ThreadPoolExecutor(_READERS) as readers:  # it takes no feeders meanwhile
            for start in range(0, len(numbers), _READ_AT_ONCE):
                some = numbers[start : start + _READ_AT_ONCE]
                for number, read in [(n, readers.submit(holding.read, n)) for n in some]:
                    try:
                        self.inherit(number, read.result())
                    except OSError:
                        self.inherit_unread(number)
        WAITING.set_function(lambda: self.waiting)

    def add(
        self, batch: Batch, through: float, more_to_come: bool, lots: Sequence[Lot] = ()
    ) -> range:
        numbers = super().add(batch, through, more_to_come, lots)
        if self.is_entry_due:
            self._entry_due.set()
        self._may_hold.set()
        return numbers

    def hold_all(self) -> None:
        """From now on, without giving the log a moment to take it."""
        self.holds_all = True
        self._may_hold.set()

    async def commit_each_tick(self) -> None:
        while await self._entry_due.wait():
            self._entry_due.clear()
            ticks = self.begin_turn()
            if self.has_news:
                count = await self._commit()
                while self.may_hurry(count):
                    count += await self._commit()
            else:
                await self._outlet.quiet(self.through)
            self.end_turn(ticks)
            self._committed.set()

    async def sift_backlogs(self, ask: Callable[[Array], Coroutine[None, None, bytes]]) -> None:
        """In threads, so that it takes idle cores and not live traffic's. `ask` gets receipts."""
        sifter, steps = None, asyncio.Queue[_Step](_STEPS_AHEAD)

        async def begin(parcels: dict[int, Parcel], sifter: Sifter) -> _Step:
            known = {number: parcel.batch for number, parcel in parcels.items()}
            batches, wanted = await to_background(partial(self._read_for, sifter, known))
            return _Step(parcels, batches, sifter, wanted, tasks.create_task(ask(wanted.stretches)))

        async def end_each() -> None:
            while True:
                await self._sift(await steps.get())

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(end_each())
            while await self._committed.wait():
                self._committed.clear()
                sifter = sifter if self.has_backlog else None
                while parcels := self.take_for_sifting():
                    await steps.put(await begin(parcels, sifter := sifter or Sifter()))

    def _read_for(
        self, sifter: Sifter, known: dict[int, Batch | None]
    ) -> tuple[dict[int, Batch], Wanted]:
        batches = {number: batch for number, batch in self._read(known, set()).items() if batch}
        return batches, sifter.wanted([each.receptions for each in batches.values()], self.through)

    async def _sift(self, step: _Step) -> None:
        receipts = await step.receipts
        if batches := dict(sorted((self.carried() | step.batches).items())):
            parts = [batch.receptions for batch in batches.values()]
            sift = partial(step.sifter.sift, parts, step.wanted, receipts)
            left, latest = await to_background(sift)
            self.spares.note_dropped(latest)
            for number, receptions in zip([*batches], left, strict=True):
                batches[number] = batches[number]._replace(receptions=receptions)
        self.note_sifted(step.parcels, batches)

    async def hold_while_slow(self) -> None:
        reserved = False
        while await self._may_hold.wait():
            self._may_hold.clear()
            try:
                reserved &= not await self._hold()
                self.disk_refuses = False
            except OSError as error:
                if not self.disk_refuses:
                    _log.error("cannot hold unrecorded receptions on disk", error=str(error))
                reserved, self.disk_refuses = False, True
            if recorded := self.pop_released():
                await asyncio.to_thread(self._holding.release, recorded)
            self.disk_room = (
                await asyncio.to_thread(self._holding.room) if self.uses_disk else PARTING_BYTES
            )
            if not (reserved or self.disk_refuses or self.uses_disk):
                reserved = await asyncio.to_thread(self._holding.reserve)

    async def _hold(self) -> bool:
        """Returns whether it wrote anything."""
        due = self.to_hold()
        for start in range(0, len(due), _HELD_AT_ONCE):
            writes = (self._write(*each) for each in due[start : start + _HELD_AT_ONCE])
            for failure in filter(None, await asyncio.gather(*writes, return_exceptions=True)):
                raise failure
            self.free_memory()
        self.free_memory()
        return bool(due)

    async def _write(self, number: int, parcel: Parcel) -> None:
        if parcel.batch and self.is_waiting(number):
            await asyncio.to_thread(self._holding.hold, number, parcel.batch)
            self.note_held(number)

    async def _commit(self) -> int:
        """Returns how many receptions the entry has."""
        plan = self.plan_entry()
        fetched = await self._fetch(plan.chosen, plan.through)
        header, batch = self.make_entry(plan, fetched)
        await self._outlet.commit(header, batch)
        self.note_committed(header, [*fetched])
        RECORDED.inc(header.count)
        return header.count

    async def _fetch(self, parcels: dict[int, Parcel], through: float) -> dict[int, Batch | None]:
        """Returns None for each that is lost. After an error, the old ones wait their turn.

        All are read at one go, since on a busy node each return to the loop may wait for a sweep.
        """
        batches = {number: parcel.batch for number, parcel in parcels.items()}
        if all(batches.values()):
            return batches
        fresh = {n for n, each in parcels.items() if each.is_fresh(through)}
        return await asyncio.to_thread(self._read, batches, fresh)

    def _read(self, batches: dict[int, Batch | None], fresh: set[int]) -> dict[int, Batch | None]:
        fetched: dict[int, Batch | None] = {}
        has_failed = False
        for number, batch in batches.items():
            if not has_failed or number in fresh:
                try:
                    fetched[number] = batch or self._holding.read(number)
                except OSError as error:
                    _log.warning("cannot read held receptions just now", error=str(error))
                    has_failed = True
        return fetched

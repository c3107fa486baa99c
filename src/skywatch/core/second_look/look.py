"""A look: a new engine and calibrator take a past span's copies in order of sending.

A backlog is live traffic to them. Its copies meet, however far apart their feeds came back, and the
clocks are learned from the backlog itself. The look's verdicts are not published, since every
message has had its own. Only its incidents are, and the live engine decides what each adds.
"""

import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from functools import partial
from typing import Final, NamedTuple, Protocol, TypeAlias, TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Found
from skywatch.core.engine.sequencing.records import SETTLE_S
from skywatch.core.intake.records import Batch
from skywatch.core.learning.teacher import Calibrator
from skywatch.core.model.model import Model
from skywatch.core.second_look import gathering
from skywatch.core.second_look.case import (
    MOST_ACCUSED,
    MOST_HEARERS,
    Accused,
    Case,
    Episode,
    Heard,
    Lesson,
    by_aircraft,
    hear,
    timeless,
)
from skywatch.core.second_look.company import Company, Hearings, Party
from skywatch.core.second_look.district import District
from skywatch.core.second_look.gathering import Gathering
from skywatch.core.second_look.listened import Listened
from skywatch.core.second_look.misdating import misdated
from skywatch.core.second_look.planning import Look
from skywatch.core.second_look.reordering import in_order_of_sending, sent_in, ticks
from skywatch.core.second_look.telling import confirmed, finding, is_news

_SUSPECTS_AT_ONCE: Final = 5 * MOST_ACCUSED  # whose verdicts are read
_COUNTED_OF: Final = 500  # of more aircraft's copies, only so many's worth are counted
_SPARSEST: Final = 8  # down to one in so many
_T = TypeVar("_T")
Taker: TypeAlias = Callable[[Batch], Awaitable[None]]


class Recorded(Protocol):
    """What has been recorded since a look's span began, and somewhere to work on it."""

    async def read(self, receivers: frozenset[int] | None, take: Taker) -> None:
        """Hand over these receivers' input, or else the look's aircraft's, and perhaps more."""

    async def verdicts(self, aircraft: frozenset[int]) -> pa.Table:
        """The verdicts that were issued on them, with the columns of `verdict_table`."""

    async def work(self, step: Callable[[], _T]) -> _T:
        """Run a step of the look, once no live work needs the processor."""


class Result(NamedTuple):
    """The look is done with these aircraft."""

    aircraft: frozenset[int]
    found: tuple[Found, ...] = ()  # every spoof of theirs, whether or not it was told
    case: Case | None = None  # from which those come


async def take(look: Look, recorded: Recorded, model: Model) -> AsyncIterator[Result]:
    """Each of the look's aircraft is in one result."""
    start = timeless(model)
    company = await _company(look, recorded, start)
    if seldom_heard := look.aircraft.difference(company.everyone.aircraft.tolist()):
        yield Result(seldom_heard)
    parties = [company.everyone] * (seldom_heard != look.aircraft)
    while parties:
        gathered = Gathering(company, parties)
        listened = await _gather(gathered, parties, look, recorded, start)
        for party, copies in gathered.emptied():
            study = await recorded.work(partial(_Study, look, party, copies, listened, start))
            while await recorded.work(study.go_on):
                pass
            async for result in _results(study, party, recorded):
                yield result
            del study  # before the next is unpacked
        parties = gathered.put_off


async def _company(look: Look, recorded: Recorded, start: Model) -> Company:
    hearings, wanted = Hearings(), np.array([*look.aircraft])
    one_in = min(1 + len(wanted) // _COUNTED_OF, _SPARSEST)

    async def count(batch: Batch) -> None:
        few = batch.receptions.compress(batch.receptions["id"] % one_in == 0)
        own = few.compress(np.isin(few["head"] & 0xFFFFFF, wanted))
        hearings.add(sent_in(own, start, look.since, look.until))

    await recorded.read(None, count)
    return await recorded.work(partial(Company, hearings, start.sites))


async def _gather(
    gathered: Gathering, parties: list[Party], look: Look, recorded: Recorded, start: Model
) -> Array:
    """Returns the spans in which the parties' receivers listened."""
    listening, pieces, count = Listened(look.since, look.until), list[Array](), 0
    is_wanted = np.zeros(len(start.radios) + 1, bool)  # the last, of any newer
    is_wanted[np.concatenate([party.receivers for party in parties])] = True

    async def add(batch: Batch) -> None:
        nonlocal pieces, count
        copies, uptimes = (
            each.compress(is_wanted.take(each["receiver"], mode="clip")) for each in batch[:2]
        )
        listening.add(uptimes)
        pieces.append(sent_in(copies, start, look.since, look.until))
        if (count := count + len(pieces[-1]) + 1) > gathering.PIECE:
            await recorded.work(partial(gathered.add, pieces))
            pieces, count = [], 0

    await recorded.read(frozenset(np.flatnonzero(is_wanted).tolist()), add)
    await recorded.work(partial(gathered.add, pieces))
    return await recorded.work(listening.spans)


async def _results(study: "_Study", party: Party, recorded: Recorded) -> AsyncIterator[Result]:
    suspects = [each for each in party.aircraft.tolist() if each in study.suspects]
    rest = frozenset(party.aircraft.tolist())
    for first in range(0, len(suspects), _SUSPECTS_AT_ONCE):
        some = suspects[first : first + _SUSPECTS_AT_ONCE]
        verdicts = await recorded.verdicts(frozenset(some))
        issued = await recorded.work(partial(by_aircraft, verdicts, some))
        cases = study.cases(issued)
        while case := await recorded.work(partial(next, cases, None)):
            rest = rest.difference(case.accused)
            yield await recorded.work(partial(study.prove, case, issued))
    if rest:
        yield Result(rest)


class _Study:
    """Judges all that a party's hearers heard, and learns from it, in a network of only those."""

    def __init__(
        self, look: Look, party: Party, copies: Iterable[Array], uptimes: Array, start: Model
    ) -> None:
        self._look, self._network = look, party.receivers
        self._district = District(start, party.receivers)
        self._input = self._district.own(Batch(in_order_of_sending([*copies]), uptimes))
        self._ticks = ticks(self._input, look.since, look.until + math.ceil(SETTLE_S))
        self._model = self._district.model
        self._engine, self._calibrator = Engine(), Calibrator(self._model)
        self._lessons: list[Lesson] = []
        self.suspects = set[int]()

    def go_on(self) -> bool:
        """Take the next second, unless none is left."""
        for now, batch in self._ticks:
            outcome, training = self._engine.tick(batch, self._model, now, now)
            self._calibrator.observe(training, self._engine.listening.spans, self._model)
            self.suspects.update(int(each.aircraft, 16) for each in outcome.incidents)
            if now.is_integer():
                learned = self._calibrator.publish(now)
                self._model = self._model.with_parts(**learned)
                self._lessons.append(Lesson(**learned))
                return True
        return False

    def cases(self, issued: dict[int, pa.Table]) -> Iterator[Case]:
        """Neighbours share one, and its lessons."""
        accused = {each: Accused(confirmed(own, self._look.until)) for each, own in issued.items()}
        aircraft, copies = np.array(sorted(accused), np.int64), self._copies_of(accused)
        hears = np.zeros((len(aircraft), len(self._network)), bool)
        hears[aircraft.searchsorted(copies["head"] & 0xFFFFFF), copies["receiver"]] = True
        hears &= hears.cumsum(axis=1) <= MOST_HEARERS
        while len(aircraft):
            order = np.argsort(-(hears & hears[0]).sum(axis=1), kind="stable")
            aircraft, hears = aircraft[order], hears[order]
            shared = np.logical_or.accumulate(hears[:MOST_ACCUSED])
            count = np.count_nonzero(shared.sum(axis=1) <= MOST_HEARERS)
            rows, together = np.flatnonzero(shared[count - 1]), aircraft[:count].tolist()
            lessons, span = [lesson.only(rows) for lesson in self._lessons], self._look[:2]
            yield Case(*span, self._network, rows, lessons, accused).against(together)
            aircraft, hears = aircraft[count:], hears[count:]

    def prove(self, case: Case, issued: dict[int, pa.Table]) -> Result:
        """The episodes come from the case alone, just as in a replay."""
        own = self._input._replace(receptions=self._copies_of(case.accused))
        heard, doubted = hear(case, own, self._district), {}
        for aircraft, accused in case.accused.items():
            copies = own.receptions.compress(own.receptions["head"] & 0xFFFFFF == aircraft)
            if self._news(heard[aircraft], issued[aircraft]) and (
                left_out := misdated(copies, heard[aircraft].verdicts, issued[aircraft])
            ):
                doubted[aircraft] = accused._replace(left_out=left_out)
        if doubted:
            case = replace(case, accused=case.accused | doubted)
            heard |= hear(case.against(doubted), own, self._district)
        found = (
            finding(each, issued[aircraft], self._look)
            for aircraft in heard
            for each in self._news(heard[aircraft], issued[aircraft])
        )
        return Result(frozenset(heard), tuple(found), case)

    def _news(self, heard: Heard, issued: pa.Table) -> list[Episode]:
        return [each for each in heard.episodes if is_news(each, issued, self._look)]

    def _copies_of(self, aircraft: Iterable[int]) -> Array:
        copies = self._input.receptions
        return copies.compress(np.isin(copies["head"] & 0xFFFFFF, [*aircraft]))

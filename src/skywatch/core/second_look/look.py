"""A look: a new engine and calibrator take a past span's copies in order of sending.

A backlog is live traffic to them. Its copies meet, however far apart their feeds came back, and the
clocks are learned from the backlog itself. The look's verdicts are not published, since every
message has had its own. Only its incidents are, and the live engine decides whether each is new.
"""

import math
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Final, Protocol, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import zstandard
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.judging.incidents import CLEARING_S
from skywatch.core.engine.outcome import Found, IncidentChange
from skywatch.core.engine.sequencing.records import SETTLE_S
from skywatch.core.intake.records import RECEPTION, Batch
from skywatch.core.learning.teacher import Calibrator
from skywatch.core.model.model import Model
from skywatch.core.second_look.case import (
    MOST_HEARERS,
    Case,
    Episode,
    Lesson,
    clean_seconds,
    hear,
    timeless,
    verdicts_of,
)
from skywatch.core.second_look.company import Company, Hearings, Party, sample
from skywatch.core.second_look.district import District
from skywatch.core.second_look.listened import Listened
from skywatch.core.second_look.misdating import misdated
from skywatch.core.second_look.planning import LEAD_S, Look
from skywatch.core.second_look.reordering import in_order_of_sending, redated, ticks, within
from skywatch.core.second_look.telling import cause_of, confirmed, ending_of, is_news, was_told

_PARTIES_A_READING: Final = 6
_T = TypeVar("_T")


class Recorded(Protocol):
    """What has been recorded since a look's span began, and somewhere to work on it."""

    def batches(self, aircraft: frozenset[int] | None) -> AsyncIterator[Batch]:
        """The input of these aircraft, or of all, with every uptime."""

    async def verdicts(self, aircraft: frozenset[int]) -> pa.Table:
        """The verdicts that were issued on them, with the columns of `verdict_table`."""

    async def work(self, step: Callable[[], _T]) -> _T:
        """Run a step of the look, once no live work needs the processor."""


async def take(look: Look, recorded: Recorded, model: Model) -> AsyncIterator[tuple[Found, Case]]:
    """The spoofs that the look finds and no verdict has told of, each with its case."""
    start, hearings, listening = timeless(model), Hearings(), Listened(look.since, look.until)
    async for batch in recorded.batches(None):
        hearings.add(sample(batch, look.since, look.until))
        listening.add(batch.uptimes)
    listened = await recorded.work(listening.spans)
    company = await recorded.work(partial(Company, hearings, model.sites))
    del hearings, listening
    parties = await recorded.work(partial(company.parties, look.aircraft))
    async for party, packed in _inputs(parties, company.spare, look, recorded, start):
        study = await recorded.work(partial(_Study, look, packed, listened, company.spare, start))
        packed.clear()
        while await recorded.work(study.go_on):
            pass
        if suspects := party.wanted.intersection(study.suspects):
            issued = await recorded.verdicts(suspects)
            for aircraft in sorted(suspects):
                for found in await recorded.work(partial(study.accuse, aircraft, issued)):
                    yield found
        del study  # before the next is read


async def _inputs(
    parties: list[Party], spare: Array, look: Look, recorded: Recorded, start: Model
) -> AsyncIterator[tuple[Party, list[bytes]]]:
    """Each party's copies, compressed, so that one reading of the record serves several."""
    for first in range(0, len(parties), _PARTIES_A_READING):
        group = parties[first : first + _PARTIES_A_READING]
        members = [(np.array([*each.wanted]), np.array([*each.everyone])) for each in group]
        packed: list[list[bytes]] = [[] for _ in group]
        async for batch in recorded.batches(frozenset().union(*(each.everyone for each in group))):
            copies = within(redated(batch, start), look.since, look.until).receptions
            heard, rows = np.unique(copies["head"] & 0xFFFFFF, return_inverse=True)
            teaches = ~np.isin(copies["receiver"], spare)
            for own, (wanted, everyone) in zip(packed, members, strict=True):
                ours = np.isin(heard, wanted)[rows] | np.isin(heard, everyone)[rows] & teaches
                own.append(zstandard.compress(copies.compress(ours).tobytes(), 1))
        for party in group:
            yield party, packed.pop(0)


class _Study:
    """Judges a party's traffic, and learns from it, in a network of only its hearers."""

    def __init__(
        self, look: Look, packed: list[bytes], uptimes: Array, spare: Array, start: Model
    ) -> None:
        self._look, self._start = look, start
        ordered = in_order_of_sending(
            [np.frombuffer(zstandard.decompress(each), RECEPTION) for each in packed]
        )
        self._input = Batch(ordered, uptimes)
        self._ticks = ticks(self._input, look.since, look.until + math.ceil(SETTLE_S))
        self._hearers = np.setdiff1d(np.flatnonzero(self._copies_by_receiver(self._input)), spare)
        self._district = District(start, self._hearers)
        self._model = self._district.model
        self._engine, self._calibrator = Engine(), Calibrator(self._model)
        self._lessons: list[Lesson] = []
        self.suspects: dict[int, dict[str, IncidentChange]] = {}  # each incident's last alert
        self._ends: dict[str, float] = {}  # of the spoofs of those that have closed

    def go_on(self) -> bool:
        """Take the next second, unless none is left."""
        for now, batch in self._ticks:
            outcome, training = self._engine.tick(self._district.own(batch), self._model, now, now)
            self._calibrator.observe(training, self._engine.listening.spans, self._model)
            for alert in outcome.incidents:
                if alert.state == "closed":
                    self._ends[alert.incident] = alert.spoofed_until or alert.time
                else:
                    self.suspects.setdefault(int(alert.aircraft, 16), {})[alert.incident] = alert
            if now.is_integer():
                learned = self._calibrator.publish(now)
                self._model = self._model.with_parts(**learned)
                self._lessons.append(Lesson(**learned))
                return True
        return False

    def accuse(self, aircraft: int, issued: pa.Table) -> list[tuple[Found, Case]]:
        """Its untold episodes. They come from the case alone, just as in a replay."""
        issued = issued.filter(pc.field("aircraft") == f"{aircraft:06x}")
        clean = confirmed(issued, self._look.until)
        if all(
            self._is_old(each, issued, clean[:, 0]) for each in self.suspects[aircraft].values()
        ):
            return []
        receptions = self._input.receptions
        own = Batch(
            receptions.compress(receptions["head"] & 0xFFFFFF == aircraft), self._input.uptimes
        )
        copies = self._copies_by_receiver(own)[self._hearers]
        rows = np.argsort(-copies, kind="stable")[: min(np.count_nonzero(copies), MOST_HEARERS)]
        lessons = [lesson.only(rows) for lesson in self._lessons]
        case = Case(self._look.since, self._look.until, self._hearers[rows], lessons, (), clean)
        news = self._news(case, own, issued)
        if news and (left_out := misdated(own, verdicts_of(case, own, self._start), issued)):
            case = replace(case, left_out=left_out)
            news = self._news(case, own, issued)
        return [
            (each.alert(*cause_of(each, issued), *ending_of(each, issued)), case) for each in news
        ]

    def _is_old(self, alert: IncidentChange, issued: pa.Table, clean_times: Array) -> bool:
        """If it was cleared at the time, and not here, what seems more of it may be another."""
        since, until = alert.spoofed_from or alert.time, self._ends.get(alert.incident, math.inf)
        meanwhile = clean_times[(clean_times > since) & (clean_times < until)]
        return clean_seconds(meanwhile) < CLEARING_S and was_told(alert, alert.time, issued)

    def _news(self, case: Case, own: Batch, issued: pa.Table) -> list[Episode]:
        heard = hear(case, own, self._start)
        return [
            each for each in heard if each.until >= case.since + LEAD_S and is_news(each, issued)
        ]

    def _copies_by_receiver(self, batch: Batch) -> Array:
        known = len(self._start.clocks)
        return np.bincount(batch.receptions["receiver"], minlength=known)[:known]

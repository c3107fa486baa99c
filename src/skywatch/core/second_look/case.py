"""The case against some aircraft: all that each one's own copies need to convict it again.

Learning is not bit-exact, and needs other aircraft, which the archive does not keep for ever. So a
case holds what was learned of their hearers, as the calibration log does for a verdict.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterator
from functools import partial
from itertools import pairwise
from typing import Final, Literal, NamedTuple, TypeAlias

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import zstandard
from msgspec.structs import asdict, replace

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.records import join
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.judging.incidents import CLEARING_S, LONGEST_STEP_S, PAUSE_S, UNHEARD_S
from skywatch.core.engine.outcome import Found, IncidentChange, Outcome
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import Batch, empty_batch
from skywatch.core.model.clocks import no_guests, survey_of, surveyed_clocks
from skywatch.core.model.model import Model
from skywatch.core.model.zones import no_zones
from skywatch.core.physics import FASTEST_M_S
from skywatch.core.second_look.district import District
from skywatch.core.second_look.reordering import ticks

FORMAT: Final = "case/2"
MOST_ACCUSED, MOST_HEARERS = 100, 200
"""So that a case always fits in one message."""

Ending: TypeAlias = Literal["cleared", "unheard"]


class Lesson(NamedTuple):
    """What the calibrator published at the end of one second, for some of the receivers."""

    clocks: Array
    radios: Array
    zones: Array

    def only(self, rows: Array) -> "Lesson":
        return Lesson(self.clocks.take(rows), self.radios.take(rows), self.zones)


class Accused(NamedTuple):
    confirmed: Array  # the time and resolution of each clean verdict that was issued then
    left_out: tuple[int, ...] = ()  # the ids of copies that may be misdated

    def clears(self, now: float, offset_km: float) -> bool:
        """Whether the verdicts that were issued next would close an incident of this size."""
        times, resolutions_km = self.confirmed.T
        next_up = slice(*times.searchsorted([now, now + CLEARING_S + LONGEST_STEP_S], "right"))
        return clean_seconds(times[next_up][resolutions_km[next_up] <= offset_km]) >= CLEARING_S


class Case(msgspec.Struct, frozen=True):
    since: int  # the span of its input
    until: int
    network: Array  # the receivers of its `District`
    hearers: Array  # the district's numbers for those that the lessons are of
    lessons: list[Lesson]  # one for each second from `since`
    accused: dict[int, Accused]  # by address

    def against(self, aircraft: Collection[int]) -> "Case":
        return replace(self, accused={each: self.accused[each] for each in aircraft})


class Episode(NamedTuple):
    last_alert: IncidentChange  # before any closing; it knows most
    frame: str  # of the message that caused that alert
    until: float  # when the last message of its convicted track was sent
    most_copies: int  # of any of those
    frames: frozenset[str]  # of all its suspect verdicts
    clean_times: list[float]  # of the clean verdicts that followed, before any next episode
    next_since: float  # when that began
    stretches: tuple[tuple[float, float, float], ...] = ()  # see `Found`

    def alert(self, verdict_id: str, time: float) -> Found:
        """A look's own verdicts are never issued, so its alert names one that was.

        That one's time may be of its arrival, by when the aircraft had flown on.
        """
        alert = replace(self.last_alert, verdict_id=verdict_id, time=time, spoofed_until=self.until)
        flown_km = 1e-3 * FASTEST_M_S * math.floor(abs(time - self.last_alert.time))
        radius_km = alert.true_radius_km and alert.true_radius_km + flown_km
        return Found(**asdict(replace(alert, true_radius_km=radius_km)), stretches=self.stretches)


class Heard(NamedTuple):
    verdicts: pa.Table
    episodes: list[Episode]  # in order


def encode_case(case: Case) -> bytes:
    return zstandard.compress(pack(FORMAT, case))


def decode_case(data: bytes) -> Case:
    return unpack(FORMAT, zstandard.decompress(data), Case)


def timeless(model: Model) -> Model:
    """Without what holds only for the present. Delays and zeros stay: they date the past too."""
    radios = model.radios.copy()
    radios["steady_since"] = radios["behind_s"] = 0.0
    clocks = surveyed_clocks(survey_of(model.clocks))
    return model.with_parts(clocks=clocks, radios=radios, zones=no_zones(), guests=no_guests())


def hear(case: Case, ordered: Batch, district: District) -> dict[int, Heard]:
    """Run the accused in one engine. They share no state, so each comes out as it would alone."""
    outcomes, changes = [*_outcomes(case, ordered, district.model)], defaultdict(list)
    for change in (each for outcome in outcomes for each in outcome.incidents):
        changes[int(change.aircraft, 16)].append(change)
    verdicts = by_aircraft(verdict_table(*outcomes), case.accused)
    return {each: Heard(own, _episodes(changes[each], own)) for each, own in verdicts.items()}


def by_aircraft(verdicts: pa.Table, aircraft: Collection[int]) -> dict[int, pa.Table]:
    """Each one's, in their order."""
    names = pa.array([f"{each:06x}" for each in aircraft], pa.string())
    owners = pc.index_in(verdicts["aircraft"], names).fill_null(len(names)).to_numpy()
    verdicts, counts = verdicts.take(owners.argsort(kind="stable")), np.bincount(owners)
    ends = np.append(0, np.pad(counts, (0, len(names))).cumsum())
    return {each: verdicts[ends[row] : ends[row + 1]] for row, each in enumerate(aircraft)}


def clean_seconds(times: Array) -> float:
    """What clean verdicts at these rising times count towards closing an incident."""
    return float(np.minimum(np.diff(times), LONGEST_STEP_S).sum())


def _episodes(changes: list[IncidentChange], verdicts: pa.Table) -> list[Episode]:
    ends = {each.incident: each.spoofed_until for each in changes}
    alerts = {each.incident: each for each in changes if each.state != "closed"}
    needed = verdicts.select(["id", "incident", "frame", "receptions", "verdict", "time"])
    suspect = needed.filter(pc.equal(needed["verdict"], "suspect")).to_pylist()
    clean = needed["time"].filter(pc.equal(needed["verdict"], "clean")).to_pylist()
    starts = [*(each.spoofed_from or each.time for each in alerts.values()), math.inf]
    episodes = []
    for (name, alert), next_since in zip(alerts.items(), starts[1:], strict=True):
        own = {verdict["id"]: verdict for verdict in suspect if verdict["incident"] == name}
        frame, until = own[alert.verdict_id]["frame"], ends[name] or alert.time
        most_copies = max(len(verdict["receptions"]) for verdict in own.values())
        frames = frozenset(verdict["frame"] for verdict in own.values())
        after = [time for time in clean if until < time < next_since]
        times = sorted(verdict["time"] for verdict in own.values())
        parts = (*_stretches(times, np.sort([time for time in clean if time < next_since])),)
        episodes.append(Episode(alert, frame, until, most_copies, frames, after, next_since, parts))
    return episodes


def _stretches(suspect: list[float], clean: Array) -> Iterator[tuple[float, float, float]]:
    since = suspect[0]
    for until, resumed in pairwise([*suspect, math.inf]):
        between = np.append(until, clean[slice(*clean.searchsorted([until, resumed]))])
        if resumed == math.inf or clean_seconds(between[1:]) >= PAUSE_S:
            yield since, until, float(between[-1])
            since = resumed


def _outcomes(case: Case, ordered: Batch, start: Model) -> Iterator[Outcome]:
    """A look may lack the clocks that cleared an aircraft at the time. It would then take its
    next spoof for more of the last, or for its end. So there that aircraft begins afresh.
    """
    engine, model, lessons, open_km = Engine(), start, iter(case.lessons), dict[int, float]()
    engine.teaches, long_after = False, case.until + 2 * UNHEARD_S
    clocks, radios = join([start.clocks]), join([start.radios])  # each lesson has the same rows
    copies, left_out = ordered.receptions, [n for it in case.accused.values() for n in it.left_out]
    copies = copies.compress(np.isin(copies["head"] & 0xFFFFFF, [*case.accused]))
    ordered = ordered._replace(receptions=copies.compress(~np.isin(copies["id"], left_out)))
    for now, batch in ticks(ordered, case.since, case.since + len(case.lessons)):
        yield (outcome := engine.tick(batch, model, now, now)[0])
        open_km |= {int(each.aircraft, 16): each.offset_km or 0.0 for each in outcome.incidents}
        if now.is_integer():
            if gone := [a for a, km in open_km.items() if case.accused[a].clears(now, km)]:
                state = [engine.snapshot()]
                ending = Engine.restore(state, partial(np.isin, test_elements=gone))
                yield ending.tick(empty_batch(), start, long_after, long_after)[0]
                engine = Engine.restore(state, partial(np.isin, test_elements=gone, invert=True))
                open_km = {a: km for a, km in open_km.items() if a not in gone}
            lesson = next(lessons)
            clocks[case.hearers], radios[case.hearers] = lesson.clocks, lesson.radios
            model = model.with_parts(clocks=clocks, radios=radios, zones=lesson.zones)
    yield engine.tick(empty_batch(), start, long_after, long_after)[0]

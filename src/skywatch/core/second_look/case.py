"""The case against one aircraft: all that its own copies need to convict it again.

Learning is not bit-exact, and needs other aircraft, which the archive does not keep for ever. So a
case holds what was learned of the aircraft's hearers, as the calibration log does for a verdict.
"""

import math
from collections.abc import Iterator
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
from skywatch.core.engine.judging.incidents import CLEARING_S, LONGEST_STEP_S, UNHEARD_S
from skywatch.core.engine.outcome import Found, IncidentChange, Outcome
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import Batch, empty_batch
from skywatch.core.model.clocks import no_guests, survey_of, surveyed_clocks
from skywatch.core.model.model import Model
from skywatch.core.model.zones import no_zones
from skywatch.core.physics import FASTEST_M_S
from skywatch.core.second_look.reordering import ticks

FORMAT: Final = "case/1"
MOST_HEARERS: Final = 200
"""A case keeps the lessons of those that heard most, so that it always fits in one message."""

Ending: TypeAlias = Literal["cleared", "unheard"]


class Lesson(NamedTuple):
    """What the calibrator published at the end of one second, for some of the receivers."""

    clocks: Array
    radios: Array
    zones: Array

    def only(self, rows: Array) -> "Lesson":
        return Lesson(self.clocks.take(rows), self.radios.take(rows), self.zones)


class Case(msgspec.Struct, frozen=True):
    since: int  # the span of its input
    until: int
    hearers: Array  # the receivers that the lessons are of
    lessons: list[Lesson]  # one for each second from `since`
    left_out: tuple[int, ...] = ()  # the ids of copies that may be misdated
    confirmed: Array = np.zeros((0, 2))  # the time and resolution of each clean verdict issued then


class Episode(NamedTuple):
    last_alert: IncidentChange  # before any closing; it knows most
    frame: str  # of the message that caused that alert
    until: float  # when the last message of its convicted track was sent
    most_copies: int  # of any of those
    frames: frozenset[str]  # of all its suspect verdicts
    clean_times: list[float]  # of the clean verdicts that followed, before any next episode
    next_since: float  # when that began

    def alert(self, verdict_id: str, time: float, ending: Ending | None, clean_s: float) -> Found:
        """A look's own verdicts are never issued, so its alert names one that was.

        That one's time may be of its arrival, by when the aircraft had flown on.
        """
        alert = replace(self.last_alert, verdict_id=verdict_id, time=time, spoofed_until=self.until)
        flown_km = 1e-3 * FASTEST_M_S * math.floor(abs(time - self.last_alert.time))
        radius_km = alert.true_radius_km and alert.true_radius_km + flown_km
        told = asdict(replace(alert, true_radius_km=radius_km, ending=ending))
        return Found(**told, clean_s=clean_s)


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


def hear(case: Case, ordered: Batch, start: Model) -> list[Episode]:
    """Run the aircraft alone, from a `timeless` model. Returns its episodes in order."""
    outcomes = [*_outcomes(case, ordered, start)]
    ends = {c.incident: c.spoofed_until for each in outcomes for c in each.incidents}
    alerts = {c.incident: c for each in outcomes for c in each.incidents if c.state != "closed"}
    verdicts = verdict_table(*outcomes)
    suspect = verdicts.filter(pc.field("verdict") == "suspect").to_pylist()
    clean = verdicts.filter(pc.field("verdict") == "clean")["time"].to_pylist()
    starts = [*(each.spoofed_from or each.time for each in alerts.values()), math.inf]
    episodes = []
    for (name, alert), next_since in zip(alerts.items(), starts[1:], strict=True):
        own = {verdict["id"]: verdict for verdict in suspect if verdict["incident"] == name}
        frame, until = own[alert.verdict_id]["frame"], ends[name] or alert.time
        most_copies = max(len(verdict["receptions"]) for verdict in own.values())
        frames = frozenset(verdict["frame"] for verdict in own.values())
        after = [time for time in clean if until < time < next_since]
        episodes.append(Episode(alert, frame, until, most_copies, frames, after, next_since))
    return episodes


def verdicts_of(case: Case, ordered: Batch, start: Model) -> pa.Table:
    """The verdicts from which `hear` takes its episodes."""
    return verdict_table(*_outcomes(case, ordered, start))


def clean_seconds(times: Array) -> float:
    """What clean verdicts at these rising times count towards closing an incident."""
    return float(np.minimum(np.diff(times), LONGEST_STEP_S).sum())


def _outcomes(case: Case, ordered: Batch, start: Model) -> Iterator[Outcome]:
    """A look may lack the clocks that cleared the aircraft at the time. It would then take its
    next spoof for more of the last, or for its end. So there a new engine takes over.
    """
    engine, model, lessons, open_km = Engine(), start, iter(case.lessons), 0.0
    long_after, (times, resolutions_km) = case.until + 2 * UNHEARD_S, case.confirmed.T
    clocks, radios = join([start.clocks]), join([start.radios])  # each lesson has the same rows
    copies = ordered.receptions
    ordered = ordered._replace(receptions=copies.compress(~np.isin(copies["id"], case.left_out)))
    for now, batch in ticks(ordered, case.since, case.since + len(case.lessons)):
        yield (outcome := engine.tick(batch, model, now, now)[0])
        for change in outcome.incidents:
            open_km = change.offset_km or 0.0
        if now.is_integer():
            next_up = (times > now) & (times < now + CLEARING_S + LONGEST_STEP_S)
            if clean_seconds(times[next_up & (resolutions_km <= open_km)]) >= CLEARING_S:
                yield engine.tick(empty_batch(), start, long_after, long_after)[0]
                engine, open_km = Engine(), 0.0
            lesson = next(lessons)
            clocks[case.hearers], radios[case.hearers] = lesson.clocks, lesson.radios
            model = model.with_parts(clocks=clocks, radios=radios, zones=lesson.zones)
    yield engine.tick(empty_batch(), start, long_after, long_after)[0]

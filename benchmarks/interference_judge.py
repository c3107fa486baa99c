"""Judges the files of events, spells and warnings against a simulated world's truth.

It knows only the files' documented fields. docs/simulator.md defines its terms.
"""

import math
from collections import Counter, defaultdict
from itertools import combinations
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import pyarrow.parquet as pq
from interference_worlds import World

from skywatch.base.jit import Array
from skywatch.formats.warnings import AHEAD_S
from skywatch.testbed.simulator.earth import apart_m, east_north_m
from skywatch.testbed.simulator.spells import TrueSpell

Row: TypeAlias = dict[str, Any]

QUORUM, PROMPT_S = 5, 10.0
_WELL_HEARD_COPIES, _WELL_HEARD_S = 3.0, 5
_HOLDS_SHARE, _HOLDS_FEWEST = 0.25, 3  # of a burst's victims, that make another's event its own too
_SLACK_S = 5.0
_LEAD_S = 60.0  # before a loss, when a warning must stand
_SAMPLED_S, _SAMPLED_KM = 0.15, 0.1  # when in each second the true place is taken, and its error
_GAP_KM, _CORRIDOR_KM, _HIGH_M = 50.0, 200.0, 6000.0


class Findings(NamedTuple):
    """Each figure's samples, and in words each promise that was broken."""

    samples: dict[str, list[float]]
    faults: list[str]


class Burst(NamedTuple):
    """One source's unbroken time on the air."""

    source: int
    since: float
    until: float
    victims: list[TrueSpell]  # those that anybody could know of
    quorum: float | None  # when five well-heard ones were first struck at once


class Event(NamedTuple):
    """An event that was never merged away, with all that were merged into it."""

    row: Row
    notices: list[float]  # when each of them opened
    members: list[TrueSpell | None]  # the truth about each of its spells


class Truth:
    """What happened in a world, and how much of it anybody could know."""

    def __init__(self, world: World) -> None:
        self._world = world
        self.start, self.end = world.sky["time"].min(), world.sky["time"].max() + 1
        addresses, firsts = np.unique(world.sky["aircraft"], return_index=True)
        self._flights = dict(zip(addresses.tolist(), np.split(world.sky, firsts[1:]), strict=True))
        self._truths = defaultdict[int, list[TrueSpell]](list)
        for spell in world.spells:
            self._truths[spell.aircraft].append(spell)

    def overlapping(self, aircraft: int, since: float, until: float) -> list[TrueSpell]:
        return [s for s in self._truths[aircraft] if s.since < until and since < self.until(s)]

    def place(self, aircraft: int, time: float) -> tuple[float, float]:
        flight = self._flights[aircraft]
        lat, lon = (np.interp(time - _SAMPLED_S, flight["time"], flight[n]) for n in ("lat", "lon"))
        return lat, lon

    def is_plain(self, spell: TrueSpell) -> bool:
        """It lasted 10 s, and its aircraft was well heard as it began."""
        lasts = spell.effect != "adsb_off" and self.until(spell) - spell.since >= PROMPT_S
        return lasts and self.is_clear(spell.aircraft, spell.since) and self._can_be_known(spell)

    def until(self, spell: TrueSpell) -> float:
        return float(spell.until or self.end)

    def _copies(self, aircraft: int, since: float, until: float) -> Array:
        flight = self._flights.get(aircraft, self._world.sky[:0])
        return flight["copies"][slice(*flight["time"].searchsorted([since, until]))]

    def is_well_heard(self, aircraft: int, time: float) -> bool:
        """In the few seconds from then."""
        copies = self._copies(aircraft, time, time + _WELL_HEARD_S)
        return bool(len(copies) and copies.mean() >= _WELL_HEARD_COPIES)

    def is_clear(self, aircraft: int, time: float) -> bool:
        """It is well heard both before and after then."""
        return all(self.is_well_heard(aircraft, time + n * _WELL_HEARD_S) for n in (-1, 0, 1))

    def _can_be_known(self, spell: TrueSpell) -> bool:
        """A poor figure is a fall only if a better one was heard."""
        if spell.effect == "degraded":
            first = min(each.since for each in self._truths[spell.aircraft])
            if self._copies(spell.aircraft, 0, first - 1).sum() < _WELL_HEARD_COPIES:
                return False
        return bool(self._copies(spell.aircraft, spell.since, self.until(spell)).any())

    def burst(self, source: int, since: float, until: float) -> Burst:
        since, until = max(since, self.start), min(until, self.end)
        own = [s for s in self._world.spells if s.source == source and since <= s.since < until]
        victims = [spell for spell in own if self._can_be_known(spell)]
        for time in np.arange(math.ceil(since), min(until, self.end - 2 * PROMPT_S)).tolist():
            struck = {s.aircraft for s in victims if s.since <= time < self.until(s)}
            if sum(self.is_well_heard(aircraft, time) for aircraft in struck) >= QUORUM:
                return Burst(source, since, until, victims, time)
        return Burst(source, since, until, victims, None)

    def has_clean_traffic_between(self, one: Burst, other: Burst) -> bool:
        """When both were due an event, five high, well-heard and unharmed aircraft were in a gap
        between the places where nineteen in twenty of each one's victims were struck."""
        origin = self._world.scenario.centre
        near, far = (_plane(origin, _places(burst.victims)) for burst in (one, other))
        axis = (far.mean() - near.mean()) / abs(far.mean() - near.mean())
        low, high = np.quantile((near / axis).real, 0.95), np.quantile((far / axis).real, 0.05)
        time = max(one.quorum or 0.0, other.quorum or 0.0)
        sky = self._world.sky[(self._world.sky["time"] == time)]
        at = _plane(origin, np.array([sky["lat"], sky["lon"]])) / axis
        between = (low < at.real) & (at.real < high) & (sky["alt_m"] > _HIGH_M)
        between &= abs(at.imag - (near.mean() / axis).imag) < _CORRIDOR_KM
        heard = [a for a in sky["aircraft"][between].tolist() if self.is_well_heard(a, time)]
        clean = sum(all(each.since > time for each in self._truths[a]) for a in heard)
        return bool(high - low >= _GAP_KM and clean >= max(QUORUM, 0.75 * len(heard)))


class Judge:
    def __init__(self, world: World, results: Path) -> None:
        self._world, self._truth = world, Truth(world)
        self._found = Findings(defaultdict(list), [])
        self._told = pq.read_table(results / "spells.parquet").to_pylist()
        self._warnings = pq.read_table(results / "warnings.parquet").to_pylist()
        self._events = self._families(pq.read_table(results / "area_events.parquet").to_pylist())

    def findings(self) -> Findings:
        bursts = [
            self._truth.burst(number, *times)
            for number, source in enumerate(self._world.sources)
            for times in source.on
        ]
        due = [burst for burst in bursts if burst.quorum is not None]
        for source in {burst.source for burst in due}:
            self._judge_source([burst for burst in due if burst.source == source])
        for one, other in combinations(due, 2):
            self._judge_pair(one, other)
        self._judge_warnings(due)
        self._judge_false_events()
        self._judge_spells()
        return self._found

    def _note(self, name: str, value: float, fault: str = "") -> None:
        """With a `fault`, the value says whether a promise was kept."""
        self._found.samples[name].append(float(value))
        if fault and not value:
            self._found.faults.append(fault)

    # What was said.

    def _truth_of(self, told: Row) -> TrueSpell | None:
        """The true spell that it overlaps most, if any, and one of the same effect by choice."""
        since, until = told["since"] - _SLACK_S, (told["until"] or self._truth.end) + _SLACK_S

        def fit(each: TrueSpell) -> tuple[bool, float]:
            overlap_s = min(until, self._truth.until(each)) - max(since, each.since)
            return each.effect == told["effect"], overlap_s

        spells = self._truth.overlapping(int(told["aircraft"], 16), since, until)
        return max(spells, key=fit, default=None)

    def _families(self, rows: list[Row]) -> list[Event]:
        heirs = {row["area_event"]: row["merged_into"] for row in rows if row["merged_into"]}
        events = {row["area_event"]: Event(row, [], []) for row in rows if not row["merged_into"]}

        def family(name: str) -> Event | None:
            return family(heirs[name]) if name in heirs else events.get(name)

        for row in rows:
            if event := family(row["area_event"]):
                event.notices.append(row["opened"])
        for told in self._told:
            if event := family(told["area_event"]):
                event.members.append(self._truth_of(told))
        return [*events.values()]

    def _events_of(self, burst: Burst) -> list[Event]:
        """Those that hold some of its victims: mostly its source's, or a fair share of them."""
        struck, events = {(each.aircraft, each.since) for each in burst.victims}, []
        enough = max(_HOLDS_FEWEST, _HOLDS_SHARE * len({each.aircraft for each in burst.victims}))
        for event in self._events:
            held = {s.aircraft for s in event.members if s and (s.aircraft, s.since) in struck}
            if len(held) >= (2 if _main_source(event) == burst.source else enough):
                events.append(event)
        return events

    # The two compared.

    def _judge_source(self, bursts: list[Burst]) -> None:
        number, counts, waits_s = bursts[0].source, [], []
        for burst in bursts:
            events = self._events_of(burst)
            notices = [time for event in events for time in event.notices]
            counts.append((len(notices), len(events)))
            waits_s.append(min(notices, default=math.inf) - (burst.quorum or 0.0))
        announced, left = np.array(counts).T
        is_kept = (announced == 1).all() and max(waits_s) <= PROMPT_S
        kind = "spoofers" if self._world.sources[number].spoofs else "jammers"
        kind += " that were already on" if bursts[0].since == self._truth.start else ""
        due = ", ".join(f"{(burst.quorum or 0.0) - self._truth.start:.0f}" for burst in bursts)
        fault = (
            f"source {number} ({kind}), due at {due} s: {announced} events, {np.round(waits_s)} s"
        )
        self._note("sources: exactly one event, within 10 s", is_kept, fault + " after")
        self._note(f"sources: the same, of {kind}", is_kept)
        self._note("sources: an event within 10 s", max(waits_s) <= PROMPT_S)
        self._note("sources: an event at all", left.all())
        self._note("sources: exactly one event", (announced == 1).all())
        self._note("sources: exactly one, once merged", (left == 1).all())
        for burst in bursts:
            self._judge_ending(burst)
        if events := self._events_of(bursts[0]):
            self._note("sources: seconds to the first notice", waits_s[0])
            self._judge_event(max(events, key=lambda event: len(event.members)), bursts)

    def _judge_ending(self, burst: Burst) -> None:
        """Whoever else's it was, the last of its events must not end while it is on."""
        if rows := [event.row for event in self._events_of(burst)]:
            last = max(rows, key=lambda row: row["issued"])
            is_early = last["ending"] == "recovered" and last["issued"] < burst.until
            fault = f"the event of source {burst.source} ended while it was on"
            self._note("sources: no event ended while it was on", not is_early, fault)

    def _judge_event(self, event: Event, bursts: list[Burst]) -> None:
        """Only an event that one source has to itself."""
        number, row = bursts[0].source, event.row
        sources = Counter(each.source for each in event.members if each and each.source is not None)
        if sources[number] < 0.9 * sources.total():
            return
        bursts = [burst for burst in bursts if any(event is e for e in self._events_of(burst))]
        firsts = {each.aircraft: each for burst in bursts[::-1] for each in burst.victims[::-1]}
        heard = [
            each for each in firsts.values() if self._truth.is_well_heard(each.aircraft, each.since)
        ]
        held = {each.aircraft for each in event.members if each}
        for each in heard:
            self._note("events: well-heard victims that are in it", each.aircraft in held)
        for member in event.members:
            is_victim = member is not None and member.source is not None
            self._note("events: its spells that a source caused", is_victim)
        if len(heard) >= QUORUM:
            self._judge_area(row, _places(heard), _places([*firsts.values()]))
            self._judge_times(row, bursts, [each.since for each in heard])
        self._judge_location(row, number)

    def _judge_times(self, row: Row, bursts: list[Burst], struck: list[float]) -> None:
        """Its start is right from when the source came on to its first well-heard victim."""
        since, until = row["spoofed_from"], row["spoofed_until"]
        began, stopped = bursts[0].since, bursts[-1].until
        self._note("events: seconds out, start", max(began - since, since - min(struck), 0.0))
        recovered = row["ending"] == "recovered"
        is_last = stopped == self._world.sources[bursts[0].source].on[-1][1]
        if is_last and stopped < self._truth.end - 180:
            self._note("events: seconds out, end", max(max(struck) - until, until - stopped, 0.0))
            self._note("events: recovered, 3 minutes after it stopped", recovered)

    def _judge_area(self, row: Row, well_heard: Array, every: Array) -> None:
        middle = row["struck_lat"], row["struck_lon"]
        for away_km in abs(_plane(middle, well_heard)):
            self._note("events: struck inside its circle", away_km <= row["struck_radius_km"])
        at = _plane(middle, every)
        self._note("events: km out, middle", abs(at.mean()))
        true_km = np.quantile(abs(at - at.mean()), 0.95)
        self._note("events: its radius over the true one", row["struck_radius_km"] / true_km)

    def _judge_location(self, row: Row, number: int) -> None:
        scenario, source = self._world.scenario, self._world.sources[number]
        kind = "beamed" if scenario.sources[number].beam_deg else "all round"
        kind += ", on a coast" if scenario.coast_km else ""
        self._note(f"source, {kind}: located", row["source_lat"] is not None)
        if row["source_lat"] is not None:
            out_km = apart_m(source.lat, source.lon, row["source_lat"], row["source_lon"]) / 1000
            self._note(f"source, {kind}: km out", out_km)
            self._note(f"source, {kind}: km of radius", row["source_radius_km"])
            self._note(f"source, {kind}: inside its radius", out_km <= row["source_radius_km"])

    def _judge_pair(self, one: Burst, other: Burst) -> None:
        if one.source != other.source and self._truth.has_clean_traffic_between(one, other):
            shared = any(a is b for a in self._events_of(one) for b in self._events_of(other))
            fault = f"sources {one.source} and {other.source} share an event"
            self._note("pairs: kept apart, with clean traffic between", not shared, fault)

    def _judge_warnings(self, bursts: list[Burst]) -> None:
        """A loss counts if its source was due an event, and it was heard, over a minute before."""
        truth, issued = self._truth, defaultdict[int, list[float]](list)
        for warning in self._warnings:
            issued[int(warning["aircraft"], 16)].append(warning["issued"])
        for burst in bursts:
            losses = {s.aircraft: s.since for s in burst.victims[::-1] if s.effect != "degraded"}
            for aircraft, since in losses.items():
                before = since - _LEAD_S - 2 * PROMPT_S
                if before > (burst.quorum or 0.0) + PROMPT_S and truth.is_clear(aircraft, before):
                    is_warned = any(0 <= since - _LEAD_S - t <= AHEAD_S for t in issued[aircraft])
                    self._note("warnings: losses that had one a minute ahead", is_warned)
        for aircraft, times in issued.items():
            struck = [
                s.since for s in truth.overlapping(aircraft, 0, math.inf) if s.source is not None
            ]
            due = [t for t in times if any(b.since <= t < b.until - AHEAD_S for b in bursts)]
            for time in due:
                is_right = any(time < since <= time + AHEAD_S for since in struck)
                self._note("warnings: followed by a spell within five minutes", is_right)
            if due:
                is_right = any(t < since <= t + AHEAD_S for since in struck for t in times)
                self._note("warnings: flights for which one was", is_right)

    def _judge_false_events(self) -> None:
        where = "beside sources" if self._world.sources else "among look-alikes"
        false = [event for event in self._events if _main_source(event) is None]
        self._note(
            f"totals: flight-hours {where}", np.count_nonzero(self._world.sky["copies"]) / 3600
        )
        self._note(f"totals: false events {where}", len(false))
        for event in false:
            effects = Counter(each and each.effect for each in event.members)
            opened_s = min(event.notices) - self._truth.start
            self._found.faults.append(f"false event at {opened_s:.0f} s, of {dict(effects)}")

    def _judge_spells(self) -> None:
        matches = defaultdict[tuple[int, float], list[Row]](list)
        for told in self._told:
            truth, effect = self._truth_of(told), told["effect"]
            is_off = truth is not None and truth.effect == "adsb_off" and effect == "no_fix"
            is_true = told["area_event"] is not None if is_off else truth and truth.effect == effect
            at_s = told["since"] - self._truth.start
            fault = f"untrue {effect} spell of {told['aircraft']} at {at_s:.0f} s"
            self._note(
                f"spells, {effect}: true", bool(is_true), f"{fault}, {truth and truth.effect}"
            )
            if truth and truth.effect == effect:
                matches[truth.aircraft, truth.since].append(told)
        for truth in filter(self._truth.is_plain, self._world.spells):
            self._judge_spell(truth, matches[truth.aircraft, truth.since])

    def _judge_spell(self, truth: TrueSpell, told: list[Row]) -> None:
        name = f"spells, {truth.effect}:"
        self._note(f"{name} found, if well heard", bool(told))
        if not told:
            return
        first, last = (pick(told, key=lambda row: row["since"]) for pick in (min, max))
        self._note(f"{name} in one piece", len(told) == 1)
        self._note(f"{name} seconds out, start", abs(first["since"] - truth.since))
        self._note(f"{name} placed", first["lat"] is not None)
        if first["lat"] is not None:
            then = self._truth.place(truth.aircraft, truth.since)
            out_km = apart_m(*then, first["lat"], first["lon"]) / 1000
            self._note(f"{name} km out", out_km)
            self._note(
                f"{name} inside its radius", out_km <= (first["radius_km"] or 0.0) + _SAMPLED_KM
            )
        until = self._truth.until(truth)
        if (
            until < self._truth.end - 45
            and not truth.landed
            and self._truth.is_clear(truth.aircraft, until)
        ):
            self._note(f"{name} seconds out, end", abs((last["until"] or self._truth.end) - until))


def _main_source(event: Event) -> int | None:
    """The source of most of its aircraft's spells. None if most of them are nobody's victims."""
    aircraft = {each.aircraft for each in event.members if each}
    struck = {
        each.aircraft: each.source for each in event.members if each and each.source is not None
    }
    if not struck or 2 * len(struck) < len(aircraft):
        return None
    return Counter(struck.values()).most_common(1)[0][0]


def _places(spells: list[TrueSpell]) -> Array:
    return np.array([(each.lat, each.lon) for each in spells]).T


def _plane(origin: tuple[float, float], places: Array) -> Array:
    """Kilometres east, and north as the imaginary part."""
    east_m, north_m = east_north_m(*origin, *places)
    return np.asarray((east_m + 1j * north_m) / 1000)

"""Random skies with sources, trainers, broken receivers and silent regions, and their truth.

    python -m tests.live.delivery.troubled_skies FIRST_SEED LAST_SEED

They skip the radio and the engine, so a seed takes seconds. benchmarks/interference.py has both.
"""

import sys
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

from tests.live.delivery.airspace import STEP_S, Airspace
from tests.live.delivery.outcomes import BEGAN

LASTS_S, ACROSS_KM, COUNT, TRAINERS = 600, 1400, 400, 10
NOBODY = -1
_FAULTS_PER_HOUR, _BROKEN = 0.4, 0.02
_APART_KM = 750  # so that two sources' victims do not mingle


@dataclass
class Transmitter:
    at: complex
    reach_km: float
    on_s: float
    off_s: float
    effect: str


class TroubledSky(Airspace):
    def __init__(self, seed, sources):
        self._rng = rng = np.random.default_rng([seed, sources])
        self.sources = []
        first, turn = complex(*rng.uniform(-80, 80, 2)), np.exp(2j * np.pi * rng.random())
        for number in range(sources):
            at = first + turn * _APART_KM * (number - (sources - 1) / 2)
            on_s = 60 + rng.choice([0, rng.uniform(0, 120)])
            times = on_s, rng.choice([on_s + rng.uniform(60, 150), np.inf])
            effect = rng.choice(["no_fix", "no_fix", "spoofed"]).item()
            self.sources.append(Transmitter(at, rng.uniform(90, 220), *times, effect))
        self._bears = rng.lognormal(0, 0.3, COUNT) * (rng.random(COUNT) > 0.1)  # times the reach
        self._slow_s = np.where(rng.random(COUNT) < 0.8, 1, 12) * rng.lognormal(3, 0.7, COUNT)
        self._cause, self._effect = np.full(COUNT, NOBODY), np.full(COUNT, "", object)
        self._until_s = np.where(rng.random(COUNT) < _BROKEN, np.inf, 0.0)
        self._effect[self._until_s > 0] = "no_fix"
        self._manoeuvre_s, self._heard_again_s = rng.uniform(20, 170, TRAINERS), np.zeros(COUNT)
        self._causes = defaultdict(dict)  # by aircraft, and then by when each spell was heard
        self.due_s = {}  # by source, when five of its victims were first heard at once
        super().__init__(COUNT, ACROSS_KM, seed)
        area = complex(*rng.uniform(-300, 300, 2))
        self.at[:TRAINERS] = area + rng.uniform(-30, 30, (TRAINERS, 2)) @ [1, 1j]
        self.km_s[:TRAINERS] = 0
        self.altitude_m[:] = np.where(rng.random(COUNT) < 0.7, 11_000, rng.uniform(1e3, 9e3, COUNT))
        self.altitude_m[:TRAINERS] = 4000
        self.run(LASTS_S - 10)

    def _suffered(self):
        now_s, rng = self.now - BEGAN, self._rng
        self._effect[self._until_s < now_s] = ""
        for number, source in enumerate(self.sources):
            within_km = np.minimum(source.reach_km * self._bears, 4.1 * self.altitude_m**0.5)
            is_met = (abs(self.at - source.at) < within_km) & (source.on_s < now_s < source.off_s)
            is_met &= (self._effect == "") | (self._cause == number)
            self._begin(is_met, source.effect, number, now_s + self._slow_s[is_met])
            self.shifts[is_met] = 100 * 1j**number
            if (is_met & ~self.unheard).sum() >= 5:
                self.due_s.setdefault(number, now_s)
        fails = rng.random(COUNT) < _FAULTS_PER_HOUR * STEP_S / 3600
        for row in np.flatnonzero(fails & (self._effect == "")):
            effect = rng.choice(["no_fix", "degraded", "spoofed"]).item()
            self._begin(row, effect, NOBODY, now_s + 20 * 100 ** rng.random())
            self.shifts[row] = 3 * 60 ** rng.random() * np.exp(2j * np.pi * rng.random())
        for row in np.flatnonzero(self._manoeuvre_s < now_s):
            self._manoeuvre_s[row] += rng.uniform(60, 150)
            if not self._effect[row]:
                self._begin(row, "degraded", NOBODY, now_s + rng.uniform(4, 12))
        for row in np.flatnonzero(
            (self._effect != self.effects) & (self._effect != "") & ~self.unheard
        ):
            self._causes[f"{row + 1:06x}"][self.now - 1] = int(self._cause[row])
        return self._effect.copy()

    def _begin(self, rows, effect, cause, until_s):
        self._effect[rows], self._cause[rows], self._until_s[rows] = effect, cause, until_s

    def take(self, outcome):
        now_s, rng = self.now - BEGAN, self._rng
        if rng.random() < STEP_S / 300:
            middle = complex(*rng.uniform(-ACROSS_KM / 2, ACROSS_KM / 2, 2))
            self._heard_again_s[abs(self.at - middle) < 500] = now_s + rng.uniform(5, 80)
        self.unheard = self._heard_again_s > now_s
        return super().take(outcome)

    def cause(self, spell):
        causes = self._causes[spell.aircraft]
        return causes[min(causes, key=lambda since: abs(since - spell.since))]

    def broken_promises(self):
        """Returns each in words."""
        events, found = {each.area_event: each for each in self.described()}, []
        held = {name: Counter() for name in events}
        for spell in self.spells:
            if spell.area_event:
                held[spell.area_event][self.cause(spell)] += 1
        owners = {
            name: max(causes.keys() - {NOBODY}, key=causes.get, default=NOBODY)
            for name, causes in held.items()
            if causes
        }
        found += [f"false event of {held[name]}" for name in owners if owners[name] == NOBODY]
        for number, source in enumerate(self.sources):
            own = [events[name] for name in owners if owners[name] == number]
            if len(own) > 1 or (number in self.due_s and not own):
                found.append(f"source {number} has {len(own)} events")
            elif own:
                victims = held[own[0].area_event][number]
                faults = self._faults(source, own[0], victims, self.due_s.get(number, np.inf))
                found += [f"source {number}'s event {each}" for each in faults]
        return found

    def _faults(self, source, event, victims, due_s):
        stopped_s, ended_s = min(source.off_s, LASTS_S), event.issued - BEGAN
        kind = "spoofing" if source.effect == "spoofed" else "jamming"
        first = next(e.event for e in self.notices if e.event.area_event == event.area_event)
        has_doubled = victims >= 2 * first.aircraft_count
        faults = {
            "is late": event.opened - BEGAN > due_s + 10,
            f"is not {kind}": event.kind != kind,
            f"was renewed as {event.renewal}": event.renewal not in (None, has_doubled and "grew"),
            "ended early": event.state == "ended" and ended_s < source.off_s,
            "goes on": event.state != "ended" and stopped_s < LASTS_S - 300,
            "began early": event.spoofed_from - BEGAN < source.on_s - 10,
            "is too wide": event.struck_radius_km > 2 * source.reach_km,
        }
        return [words for words, is_so in faults.items() if is_so]


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        for words in TroubledSky(seed, seed % 3).broken_promises():
            print(f"seed {seed}: {words}")

"""Turns each second's samples into the next `RADIO` array."""

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.judging.fingerprint.crowd import crowd_of
from skywatch.core.engine.judging.fingerprint.tally import TALLY
from skywatch.core.engine.samples import FOR_LATE, OUTVOTED, SLOW_S, Training
from skywatch.core.learning.radios import (
    behind,
    delays,
    gains,
    health,
    identity,
    loudness,
    steps,
    trials,
    zeros,
)
from skywatch.core.learning.regions.region import Region
from skywatch.core.learning.rounding import round_radios
from skywatch.core.learning.testimony import testify
from skywatch.core.model.cells import PLATEAUS
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState, unknown_radios
from skywatch.core.model.sites import Sites


class RadioCalibrator:
    """Of a region's members, under its numbers. Models, spans and tallies are the network's."""

    def __init__(self, sites: Sites, radios: Array, region: Region | None = None) -> None:
        self._radios = radios.copy()
        self._published = radios
        self._delays = delays.start(radios)
        self._zeros = zeros.Zeros(radios)
        self._gains = gains.start(radios)
        self._health = health.start(radios)
        self._identity = identity.start(sites.places[: len(radios)], radios)
        self._seats, self._hearings = trials.new_seats(), loudness.Hearings()
        self._steps = np.zeros(len(radios), steps.STEP)
        self._listening_since = np.zeros(len(radios))
        self._on_probation = np.flatnonzero(radios["state"] == RadioState.PROBATION)
        self._tallies: list[Array] = []
        self._outvoted: list[Array] = []
        self._latest: tuple[Model, Array] | None = None
        self.add_sites(sites, region)

    def add_sites(self, sites: Sites, region: Region | None = None) -> None:
        self._region = region or Region.whole(len(sites.ids))
        added = unknown_radios(len(sites.ids) - len(self._radios))
        identities = identity.start(sites.places[len(self._radios) :], added)
        self._identity = np.append(self._identity, identities)
        self._radios = np.append(self._radios, added)
        self._delays = np.append(self._delays, delays.start(added))
        self._zeros.add(added)
        self._gains = np.append(self._gains, gains.start(added))
        self._health = np.append(self._health, health.start(added))
        self._steps = np.append(self._steps, np.zeros(len(added), steps.STEP))
        self._listening_since = np.append(self._listening_since, np.zeros(len(added)))

    def observe(self, training: Training, spans: Array, model: Model) -> None:
        messages, copies = training.settled
        delays.compare(
            self._delays, messages.compress(messages["standing"] & FOR_LATE == 0), copies
        )
        self._zeros.note(training.copies)
        steps.note(self._steps, *training.prompt, False)
        steps.note(self._steps, *training.settled, True)
        identity.note(self._identity, *training.prompt, model.zones)
        trials.note(self._identity["trial"], self._seats, *training.prompt)
        self._hearings.note(training.prompt)
        self._tallies.append(training.tallies)
        self._outvoted.append(training.outvoted)
        self._latest = model, spans

    def set_probation(self, rows: Array) -> None:
        """These are on probation, and no others. Each begins afresh when that ends."""
        ended = np.setdiff1d(self._on_probation, rows)
        self._radios[ended] = unknown_radios(len(ended))
        self._health[ended] = health.start(self._radios[ended])
        self._radios["state"][rows], self._on_probation = RadioState.PROBATION, rows

    def unlearn(self, receivers: Array) -> None:
        """Their traffic has turned out false, and those not yet trusted have known no other."""
        new = receivers[self._radios["state"][receivers] == RadioState.LEARNING]
        if len(new):
            self._gains[new] = 0
            self._health["agreed"][new] = self._health["rounds"][new] = 0

    def publish(self, now: float) -> Array:
        """Call this about once a second."""
        radios, counters = self._radios, self._zeros.counters
        zeroed = self._zeros.end_round(radios, now)
        delays.end_round(self._delays, radios, zeroed, counters["late"])
        steps.end_round(self._steps)
        self._steps["slow"] = radios["delay_s"] > SLOW_S
        stepped = np.flatnonzero(~np.isnan(self._steps["step_db"]))
        gains.shift(self._gains, stepped, self._steps["step_db"][stepped])
        measuring = self._steps["measuring"] > 0
        radios["steady_since"][measuring] = now
        if self._latest:
            self._weigh_tallies(*self._latest)
        radios["state"][measuring & (radios["state"] <= RadioState.TRUSTED)] = (
            RadioState.GAIN_CHANGED
        )
        trials.end_round(self._identity["trial"], self._seats, now)
        identity.end_round(self._identity, radios)
        self._hearings.end_round(self._identity)
        radios["state"][self._on_probation] = RadioState.PROBATION
        published = radios.copy()
        published["gain_db"][self._steps["idle"]] = np.nan
        behind.replace_delays(counters["late"], published)
        delays.leave_to_zeros(published, counters["proven"])
        round_radios(published, self._published)
        self._published = published
        return published

    def _weigh_tallies(self, model: Model, spans: Array) -> None:
        tallies, self._tallies = join(self._tallies, TALLY), []
        region = self._region
        since = region.of(spans["since"])[: len(self._radios)]
        broken = np.flatnonzero(since > self._listening_since[: len(since)] + 1.0)
        gains.shift(self._gains, broken, 0.0)  # a restart may hide a change of gain
        self._listening_since[broken] = since[broken]

        crowd = crowd_of(model)._replace(radios=region.over(model.radios, self._radios))
        rows = region.renumbered(testify(tallies, crowd, spans))
        levelled = ~np.isnan(rows["level_db"]) & (rows["backers"] >= 2) & (rows["band"] >= 0)
        gains.update(self._gains, rows.compress(levelled), crowd.curve_db, self._radios)
        health.note_outvoted(self._health, join(self._outvoted, OUTVOTED))
        self._outvoted.clear()
        range_unknown = np.flatnonzero(region.of(crowd.coverage["plateau"]) == len(PLATEAUS))
        health.update(self._health, rows, range_unknown, self._radios)

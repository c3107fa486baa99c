"""A small world that makes samples directly, so that a test can bend any clock, site or claim.

Nothing here ever opens an incident, so spoofed aircraft go on teaching for as long as they fly.
"""

import numpy as np
from scipy.spatial import KDTree

from skywatch.base.geo import LIGHT_M_S
from skywatch.core.engine.judging.fingerprint.tally import TALLY
from skywatch.core.engine.samples import SAMPLE, SAMPLED_COPY, Samples, Training
from skywatch.core.learning.clocks import ClockCalibrator
from skywatch.core.model.clocks import variance_m2
from skywatch.core.model.sites import make_sites

START = 1.8e9
DEGREE_M = 111e3


def points(east_north_m, height_m):
    lon, lat = east_north_m.T / DEGREE_M
    places = make_sites([""] * len(lat), lat, lon, height_m).places
    return np.column_stack([places[axis] for axis in "xyz"])


class World:
    """Receivers and aircraft on a square at the equator. Change its arrays between seconds."""

    def __init__(
        self,
        seed,
        receivers=100,
        aircraft=300,
        side_m=1000e3,
        noise=1.0,
        hearing=0.5,
        misplace_m=0,
        gap_m=0,
    ):
        self.rng = rng = np.random.default_rng(seed)
        self.side_m, self.hearing, self.elapsed_s = side_m, hearing, 0
        self.site_m = rng.uniform(0, side_m, (receivers, 2))
        east_m = self.site_m[:, 0]
        east_m[:] = east_m * (1 - gap_m / side_m) + gap_m * (east_m > side_m / 2)
        self.listed_m, self.listed_alt_m = self.site_m + misplace_m, np.full(receivers, 50.0)
        self.reach_m = rng.uniform(120e3, 350e3, receivers)
        self.counter_s = rng.uniform(0, 2**48 / 12e6, receivers)
        self.rate = rng.uniform(-140e-6, 140e-6, receivers)
        self.wander = noise * rng.lognormal(np.log(3e-10), 0.8, receivers)
        self.noise_m = noise * rng.uniform(20, 70, receivers)
        self.mistimed = np.zeros(receivers)
        self.second_radio_s = np.zeros(receivers)  # the clock of half its copies is this far off
        self.forged_s = np.zeros((aircraft, receivers))
        self.slow = np.zeros(receivers, bool)
        self.place_m = rng.uniform(0, side_m, (aircraft, 2))
        heading = rng.uniform(0, 2 * np.pi, aircraft)
        self.velocity = 230 * np.column_stack([np.sin(heading), np.cos(heading)])
        self.height_m = rng.uniform(2e3, 12e3, aircraft)
        self.height_error_m = rng.normal(100, 150, aircraft)
        self.error_m = rng.normal(0, 25, (aircraft, 2))
        self.error_m -= self.velocity * rng.uniform(0, 0.5, (aircraft, 1))
        self.spoof_m = np.zeros((aircraft, 2))
        self.calibrator = ClockCalibrator(self.sites())
        self.clocks = self.calibrator.publish(START)
        self._settling = [Samples(np.zeros(0, SAMPLE), np.zeros(0, SAMPLED_COPY))] * 4

    def sites(self):
        lon, lat = self.listed_m.T / DEGREE_M
        return make_sites([str(row) for row in range(len(lat))], lat, lon, self.listed_alt_m)

    @property
    def usable(self):
        return self.clocks["island"] > 0

    @property
    def tied(self):
        """For each pair of clocks, whether they are published as tied together."""
        clocks = self.clocks
        untied = clocks["untied"][:, clocks["tile"] // 64] >> clocks["tile"] % 64 & 1
        one_island = (clocks["island"][:, None] == clocks["island"]) & self.usable
        return one_island & (untied | untied.T == 0)

    def run(self, seconds):
        for _ in self.seconds(seconds):
            pass

    def seconds(self, count):
        for second in range(count):
            for _ in range(2):
                self.calibrator.observe(self.half_second())
            self.clocks = self.calibrator.publish(START + self.elapsed_s + 0.5)
            yield second + 1

    def half_second(self):
        sender, receiver, sent_s, reading_s, _ = self._transmit()
        bad = self.rng.random(len(receiver)) < self.mistimed[receiver]
        reading_s += bad * self.rng.uniform(-50e-6, 50e-6, len(receiver))
        reading_s += self.second_radio_s[receiver] * self.rng.integers(0, 2, len(receiver))
        reading_s += self.forged_s[sender, receiver]
        draw = self.rng.random((2, len(self.place_m)))[:, sender]
        drawn, slow = draw[0] < self.clocks["share"][receiver], self.slow[receiver]
        rank = np.arange(len(sender)) - np.searchsorted(sender, sender)
        wanted, late = (
            own | (rank < 4) & np.isin(sender, sender[own]) & ~slow
            for own in (drawn & ~slow, drawn & slow)
        )
        prompt, settled = (
            self._samples(sender[keep], receiver[keep], sent_s, reading_s[keep])
            for keep in (wanted, late | (draw[1] < 0.2))
        )
        self._settling.append(settled)
        self.elapsed_s += 0.5
        self.place_m = self.place_m + self.velocity * 0.5
        self.velocity[(self.place_m < 0) | (self.place_m > self.side_m)] *= -1
        self.counter_s += 0.5 * (1 + self.rate)
        self.rate += self.wander * self.rng.normal(0, 0.5**0.5, len(self.rate))
        return Training(prompt, self._settling.pop(0), np.zeros(0, TALLY))

    def errors(self):
        """Pairs of usable clocks on the next messages: noiseless error, and error in sigmas."""
        sender, receiver, _, reading_s, true = self._transmit(exact=True)
        clock = self.clocks[receiver]
        site = np.column_stack([clock[axis] for axis in "xyz"])
        island_s = clock["island_s"] + (reading_s - clock["reading_s"]) * clock["rate"]
        sent_m = island_s * LIGHT_M_S - np.linalg.norm(true[sender] - site, axis=1)
        stated = [
            variance_m2(each, START + self.elapsed_s) for each in self.clocks.view(np.recarray)
        ]
        variance = np.take(stated, receiver)
        noisy_m = sent_m + self.rng.normal(0, self.noise_m[receiver])
        paired = (np.diff(sender) == 0) & (np.diff(clock["island"]) == 0)
        paired &= clock["island"][1:] > 0
        sigma_m = np.sqrt(variance[1:] + variance[:-1])[paired]
        return np.abs(np.diff(sent_m)[paired]), np.diff(noisy_m)[paired] / sigma_m

    def site_errors_m(self):
        sites = np.column_stack([self.clocks[axis] for axis in "xyz"])
        return np.linalg.norm(sites - points(self.site_m, 50.0), axis=1)

    def _transmit(self, exact=False):
        rng = self.rng
        ahead_s = rng.uniform(0, 0.5, len(self.place_m))
        true = points(self.place_m + self.velocity * ahead_s[:, None], self.height_m)
        near = KDTree(self.place_m).sparse_distance_matrix(
            KDTree(self.site_m), self.reach_m.max(), output_type="ndarray"
        )
        reach_m = np.minimum(self.reach_m[near["j"]], 4120 * self.height_m[near["i"]] ** 0.5)
        near = near[(near["v"] < reach_m) & (rng.random(len(near)) < self.hearing)]
        near = near[np.argsort(near["i"] + rng.random(len(near)))]
        sender, receiver = near["i"], near["j"]
        flight_m = np.linalg.norm(true[sender] - points(self.site_m, 50.0)[receiver], axis=1)
        if not exact:
            flight_m += rng.normal(size=len(receiver)) * self.noise_m[receiver]
        arrival_s = ahead_s[sender] + flight_m / LIGHT_M_S
        reading_s = self.counter_s[receiver] + arrival_s * (1 + self.rate[receiver])
        return sender, receiver, self.elapsed_s + ahead_s, reading_s, true

    def _samples(self, sender, receiver, sent_s, reading_s):
        aircraft, first, count = np.unique(sender, return_index=True, return_counts=True)
        messages, copies = np.zeros(len(aircraft), SAMPLE), np.zeros(len(sender), SAMPLED_COPY)
        flown_m = self.velocity * (sent_s - self.elapsed_s)[:, None]
        claimed_m = (self.place_m + flown_m + self.error_m + self.spoof_m)[aircraft]
        height_m = (self.height_m + self.height_error_m)[aircraft]
        claim = points(claimed_m, height_m)
        messages["x"], messages["y"], messages["z"] = claim.T
        messages["time"] = START + sent_s[aircraft]
        messages["velocity"] = points(claimed_m + self.velocity[aircraft], height_m) - claim
        messages["aircraft"], messages["first"], messages["count"] = aircraft + 1, first, count
        messages["hearers"] = count
        copies["receiver"], copies["reading_s"] = receiver, reading_s
        copies["late_ms"] = 2000 * self.slow[receiver]
        messages, copies = messages[count >= 2], copies[(count >= 2).repeat(count)]
        messages["first"] = np.cumsum(messages["count"]) - messages["count"]
        return Samples(messages, copies)

"""A simulated sky whose attacks and outages happen when the test says, and not by the clock."""

from concurrent.futures import Future
from queue import SimpleQueue

import numpy as np

from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.scenario import Jamming
from skywatch.testbed.simulator.simulation import Simulation

_FOR_EVER_S = 1e6


class Staged(Simulation):
    """Each act waits for the next second to be simulated, and returns that second's time."""

    def __init__(self, scenario):
        super().__init__(scenario)
        self._acts, self._silent = SimpleQueue(), np.zeros(len(self.ids), bool)

    def attack(self, aircraft, no_fix):
        jamming = Jamming(aircraft=aircraft, no_fix=no_fix, lasts_s=_FOR_EVER_S)
        return self._act(lambda now_s: self._spoofer._jam(jamming, now_s))

    def silence(self, count):
        """The receivers nearest to the attack. Meanwhile the others hear none of its victims."""
        away_m = apart_m(*self.scenario.centre, self.receivers["lat"], self.receivers["lon"])
        return self._act(lambda _: np.copyto(self._silent, away_m.argsort().argsort() < count))

    def end_attacks(self):
        def end(now_s):
            for ends_s in (self._traffic.flights[name] for name in ("end_s", "no_fix_end_s")):
                ends_s[ends_s > now_s] = now_s

        return self._act(end)

    def _act(self, act):
        self._acts.put((act, done := Future()))
        return done.result(300)

    def _send(self, from_s):
        while not self._acts.empty():
            act, done = self._acts.get()
            act(from_s)
            done.set_result(self.start + from_s)
        return super()._send(from_s)

    def _hear(self, *second):
        messages, frames = super()._hear(*second)
        struck = [
            each.aircraft for each in (*self.episodes, *self.outages)
        ] * self._silent.any().item()
        addresses = frames["data"][:, 1:4] @ np.array([1 << 16, 1 << 8, 1])
        return messages, frames[~self._silent[frames["receiver"]] & ~np.isin(addresses, struck)]

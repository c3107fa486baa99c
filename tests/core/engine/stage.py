"""A small crowd whose clocks are known, on which a test scripts exactly who hears what and when."""

import math
from operator import itemgetter

import numpy as np

from skywatch.base.geo import LIGHT_M_S, distance_m, to_point
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import (
    BACKLOG,
    CLOCKED,
    MOST_TURNS,
    RECEPTION,
    SQUITTER,
    TURN,
    UPTIME,
    Batch,
)
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.looking_back import LookingBack
from skywatch.testbed.simulator.squitter import position_body

T0 = 1_800_000_000.0
HEAD = 0x8D4CA123
HEIGHT_M = 10_000.0
EVERYONE = range(8)


def near(east_km, north_km):
    return 50 + north_km / 111.2, 8 + east_km / 71.7


def cruise(t, east_km=0.0, north_km=0.0):
    """Eastwards across the crowd at 230 m/s."""
    return near(-15 + 0.23 * t + east_km, north_km)


def passing_by(east_km, north_km, heading=0.0):
    return lambda t: near(
        east_km + 0.2 * t * math.sin(heading), north_km + 0.2 * t * math.cos(heading)
    )


class Stage:
    def __init__(self, receivers=8):
        everyone = range(receivers)
        ring = [(math.cos(k * 0.8), math.sin(k * 0.8), 60 + 12 * k) for k in everyone]
        lat, lon = zip(*(near(x * km, y * km) for x, y, km in ring), strict=True)
        self.model = Model.blank(make_sites([f"r{k}" for k in everyone], lat, lon, 100.0))
        self.model.radios["delay_spread_s"] = 0.02
        self.model.radios[["zero", "zero_ends"]] = T0 - 1000, T0 + 100_000
        self.trust_clocks()
        self.frames = []
        self.held_from = math.inf  # from then on, a log is passed over
        self._rows, self._squitters = [], []
        self._rng = np.random.default_rng(1)

    def trust_clocks(self):
        clocks = self.model.clocks
        for axis in "xyz":
            clocks[axis] = self.model.sites.places[axis]
        clocks["rate"], clocks["island"], clocks["vouched"] = 1, 1, np.inf
        clocks["noise_m"], clocks["bias_m"] = 40, 20
        self.clock_errors_s = np.zeros(len(clocks))

    def fly(self, start_s, end_s, claim=cruise, truth=cruise, by=EVERYONE, **how):
        for t in np.arange(start_s, end_s, 0.5):
            self.send(t, claim(t), truth(t), by, **how)
        return self

    def mix_up_twins(self, km, **how):
        """At first only an odd frame of one is heard, and an even frame of one from `km` away."""
        other = passing_by(*km)
        self.fly(0.75, 1, **how).fly(1, 1.5, other, other, **how)
        return self.fly(3.75, 15, **how).fly(4, 15, other, other, **how)

    def outlast_a_third(self):
        """On each of 100 addresses, two more aircraft appear, and the first falls silent."""
        rng = np.random.default_rng(1)
        for head in range(HEAD + 100, HEAD + 200):
            self.fly(0, 10, by=range(4), head=head)
            for start_s in 5.15, 5.3:
                place = passing_by(*rng.uniform(-90, 90, 2), rng.uniform(0, math.tau))
                self.fly(start_s, 20, place, place, range(3), head=head)
        return self

    def fly_unheard_for(self, late_s, **how):
        """The copies come late, from when the clocks were a few kilometres from where they are."""
        self.clock_errors_s[:] = self._rng.normal(0, 1e-5, len(EVERYONE))
        self.fly(0, 30, late_s=late_s, flags=BACKLOG, **how)
        self.clock_errors_s[:] = 0
        return self

    def send(self, t, claim, truth, by=EVERYONE, odd=None, type_code=11, alt_m=HEIGHT_M, **how):
        odd = int(2 * t) % 2 if odd is None else odd
        body = position_body(type_code, *claim, alt_m, odd)
        self.frames.append(f"{body:014x}")
        for receiver in by:
            site = self.model.sites.places[receiver][["x", "y", "z"]].item()
            flight_m = distance_m(to_point(*truth, HEIGHT_M), site) + self._rng.normal(0, 40)
            reading_s = 1000 + t + flight_m / LIGHT_M_S + self.clock_errors_s[receiver]
            self.hear(T0 + t, body, receiver, clock=round(reading_s * 12e6), **how)

    def hear(
        self,
        time,
        body,
        receiver,
        clock=0,
        late_s=0.0,
        head=HEAD,
        clocked=True,
        flags=0,
        connection=0,
        signal=60,
    ):
        lag_s, flags = late_s * clocked, flags | CLOCKED * clocked
        self._rows.append(
            (0, time + late_s + 0.01, clock, body, head, receiver, lag_s, signal, flags, connection)
        )

    def identify(self, t, callsign, by):
        letters = (ord(letter) & 63 for letter in callsign.ljust(8))
        body = 4 << 51 | sum(code << 42 - 6 * place for place, code in enumerate(letters))
        self._squitters += [(T0 + t, body, HEAD, receiver) for receiver in by]
        return self

    def hold_back(self, copies, until_s):
        """Deliver the last few copies at this time, with nothing to show that they are late."""
        self._rows[-copies:] = [(0, T0 + until_s, *row[2:]) for row in self._rows[-copies:]]

    def batches(self):
        """Each tick's time and batch, leaping over silences."""
        rows = np.array(
            [(*row, 0, 0)[:11] for row in sorted(self._rows, key=itemgetter(1))], RECEPTION
        )
        rows["id"] = np.arange(len(rows))
        _count_turns(rows)
        steady = np.isin(
            range(len(self.model.radios)), rows["receiver"][rows["flags"] & CLOCKED > 0]
        )
        self.model.radios["zero"][~steady] = self.model.radios["zero_ends"][~steady] = 0
        ticks = np.ceil(rows["server_time"] * 10).astype(int)
        squitters = np.array(self._squitters, SQUITTER)
        for tick in np.unique(np.unique(ticks)[:, None] + np.arange(130)):
            first, last = np.searchsorted(ticks, [tick, tick + 1])
            heard = squitters[np.ceil(squitters["server_time"] * 10) == tick]
            yield tick / 10, Batch(rows[first:last], np.zeros(0, UPTIME), heard)

    def run(self):
        self.engine = LookingBack()
        self.outcomes = [
            self.engine.tick(batch, self.model, now, now, held_from=self.held_from)[0]
            for now, batch in self.batches()
        ]
        self.incidents = [change for o in self.outcomes for change in o.incidents]
        return verdict_table(*self.outcomes).to_pylist()


def _count_turns(rows):
    """As intake does, which starts again if other bytes of their parity come between."""
    runs = {}
    for row in rows:
        body, time = int(row["body"]), row["clock"] / 12e6 if row["clock"] else row["server_time"]
        stream = *row[["receiver", "connection", "head"]].item(), body >> 34 & 1
        last, times = runs.get(stream, (None, []))
        times = times if body == last else []
        if all(abs(time - each) > 0.2 for each in times[-MOST_TURNS:]):
            times.append(time)
        runs[stream] = body, times
        row["flags"] |= TURN * (min(len(times), MOST_TURNS) - 1)


def first(verdicts, start_s=-math.inf, end_s=math.inf):
    """The first verdicts on the messages sent in this span that took a seq."""
    numbered = [v for v in verdicts if v["seq"] and not v["revision"]]
    return [v for v in numbered if start_s <= v["time"] - T0 + 0.1 < end_s]


def late(verdicts):
    return [v for v in verdicts if v["seq"] is None]


def kinds(verdicts, *span):
    return {verdict["verdict"] for verdict in first(verdicts, *span)}


def bodies(verdicts):
    return [verdict["frame"][8:22] for verdict in first(verdicts)]

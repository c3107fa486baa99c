"""Aircraft that fly straight through discs of interference, as the engine would tell of them."""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from skywatch.core.engine.outcome import FIXED, NO_FIX, TRACK_POINT, VERDICT, Verdict
from tests.live.delivery.desk import Desk
from tests.live.delivery.outcomes import BEGAN, WEST, change, outcome

STEP_S, KM_S, AIRPORT = 2.5, 0.23, (44.0, 3.0)


@dataclass
class Disc:
    middle: complex  # kilometres east, and north, of WEST
    radius_km: float
    effect: str = "no_fix"


def degrees(places):
    lat = WEST[0] + np.imag(places) / 111.2
    return lat, WEST[1] + np.real(places) / (111.2 * np.cos(np.radians(lat)))


class Airspace(Desk):
    def __init__(self, count=500, across_km=800, seed=0, discs=()):
        """Any `discs` are on before it is first heard."""
        super().__init__()
        rng, self.now, self.discs = np.random.default_rng(seed), float(BEGAN), [*discs]
        self.at = rng.uniform(-across_km / 2, across_km / 2, (count, 2)) @ [1, 1j]
        self.km_s = KM_S * np.exp(2j * np.pi * rng.random(count))
        self.stuck, self.immune, self.adsb_off = np.zeros((3, count), bool)
        self.unheard, self._was_unheard = np.zeros((2, count), bool)
        self.effects, self.altitude_m = np.full(count, "", object), np.full(count, 10_000.0)
        self.shifts = np.zeros(count, complex)  # in km, of a spoof that is not to the airport
        self._rows, self._told = np.zeros(count, NO_FIX), np.zeros(count)
        self._rows["aircraft"], self._rows["witnesses"] = np.arange(1, count + 1), 4
        self._rows["corroborated"] = True
        self.run(10)

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            self.at += STEP_S * self.km_s
            self.take(self._outcome())

    def going_on(self):
        return [each for each in self.described() if each.state == "opened"]

    def _suffered(self):
        effects = np.where(self.adsb_off, "no_fix", np.where(self.stuck, self.effects, ""))
        for disc in self.discs:
            effects[(abs(self.at - disc.middle) < disc.radius_km) & ~self.immune] = disc.effect
        return effects

    def _outcome(self):
        before, rows, now = self.effects, self._rows, self.now
        self.effects = np.where(self.unheard, before, self._suffered())
        rows["altitude_m"] = self.altitude_m
        lat, lon = degrees(self.at)
        new = (self.effects != before) & (self.effects != "")
        rows["since"][new], rows["lost_there"][new] = now - 1, now > BEGAN + STEP_S
        rows["lost_there"][new & self._was_unheard], self._was_unheard = False, self.unheard.copy()
        placed = new & rows["lost_there"] | (self.effects == "degraded")
        rows["fix_time"][placed] = now - 1
        rows["route_lat"][placed], rows["route_lon"][placed] = lat[placed], lon[placed]
        rows["route_true_lat"], rows["route_true_lon"], rows["time"] = lat, lon, now
        rows["adsb_off"], tables = self.adsb_off, {}
        for effect in "no_fix", "degraded":
            rows["regained"] = self.effects != effect
            tables[effect] = rows[((self.effects == effect) | (before == effect)) & ~self.unheard]
        is_placed = np.isin(self.effects, ["", "degraded"])
        fixed, tracks = np.zeros(len(rows), FIXED), np.zeros(len(rows), TRACK_POINT)
        for table in fixed, tracks:
            table["aircraft"], table["lat"], table["lon"] = rows["aircraft"], lat, lon
            table["altitude_m"] = self.altitude_m
        fixed["heard_lat"], fixed["heard_lon"], fixed["clean"] = lat, lon, True
        tracks["time"], tracks["radius_m"] = now, 200
        tables["fixed"] = fixed[is_placed & (now % 5 == 0) & ~self.unheard]
        tables["tracks"] = tracks[~is_placed & ~self.unheard]
        verdicts = np.zeros(len(rows), VERDICT)
        verdicts["head"], verdicts["incident"] = rows["aircraft"], rows["since"]
        verdicts["time"], verdicts["verdict"] = now, Verdict.SUSPECT
        verdicts["route_lat"], verdicts["route_lon"] = lat, lon
        verdicts["true_lat"], verdicts["true_lon"], verdicts["true_radius_km"] = lat, lon, 3.0
        claims = np.where(self.shifts != 0, degrees(self.at + self.shifts), np.c_[[*AIRPORT]])
        verdicts["lat"], verdicts["lon"] = claims
        tables["verdicts"] = verdicts[(self.effects == "spoofed") & ~self.unheard]
        return replace(
            outcome(changes=self._changes(before, lat, lon, claims), issued=now), **tables
        )

    def _changes(self, before, lat, lon, claims):
        was, is_spoofed = before == "spoofed", self.effects == "spoofed"
        is_due = was & (self._told < self.now - 60) & ~self.unheard
        for row in np.flatnonzero((was != is_spoofed) | is_due):
            state = "closed" if not is_spoofed[row] else "updated" if was[row] else "opened"
            self._told[row], since = self.now, float(self._rows["since"][row])
            here, times = (float(lat[row]), float(lon[row])), {"began": int(since)}
            told = change(
                int(row) + 1, state, here, at=claims[:, row].tolist(), issued=self.now, **times
            )
            yield replace(told, spoofed_from=since, spoofed_until=self.now - 1)

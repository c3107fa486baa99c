"""Spoofs added to a real LocaRDS recording: claims are moved, and every timestamp is kept."""

import math
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.lib.stride_tricks import sliding_window_view

from skywatch.base.jit import Array
from skywatch.testbed.evaluation.incidents import AFTERMATH_S, OUT_KM
from skywatch.testbed.locards import address_of
from skywatch.testbed.simulator.earth import apart_m, towards
from skywatch.testbed.simulator.flight import MESSAGE

_LEARNING_S = 60.0  # no spoof begins while the first clocks are being learned
_HONEST_FIRST = 20  # messages of an aircraft before its spoof may begin
_LASTS_S, _COLD_RUN_S = 120.0, 75.0
_FLICKER_M = 100_000.0
_NEIGHBOURS = 30  # on each side; the median of their places outvotes a flicker


class Offset(NamedTuple):
    """How a claim is moved."""

    metres: float = 0.0
    growth_m_s: float = 0.0
    entering: bool = False  # its earlier messages are left out, so that there is no jump to see


OFFSETS = {
    "jump-2-km": Offset(metres=2000),
    "drag-40-m-s": Offset(growth_m_s=40),
    "enters-200-km": Offset(metres=200_000, entering=True),
}


class AddedSpoof(NamedTuple):
    """Times are the recording's own, from 0."""

    kind: str  # a key of OFFSETS
    aircraft: str
    onset: float
    began: float  # the first message that is at least 0.75 km out
    end: float  # the first honest message afterwards; infinite if there is none
    well_heard: bool  # 20 messages in the 30 s from `began`, one of them with five hearers


class Found(NamedTuple):
    """What was made of one spoof."""

    spoof: AddedSpoof
    delay_s: float  # infinite if it was not alerted while it lasted
    at_end: dict[str, Any] | None  # the alert that opened an incident only once it was over


class RealRecording:
    def __init__(self, path: Path) -> None:
        self._table = pyarrow.csv.read_csv(path)
        self.time, self.lat, self.lon, self._hearers, numbers = (
            self._table[name].to_numpy()
            for name in ("timeAtServer", "latitude", "longitude", "numMeasurements", "aircraft")
        )
        self.rows = {
            f"{address_of(0, number):06x}": np.flatnonzero(numbers == number)
            for number in np.unique(numbers)
        }

    def write_spoofed(self, path: Path, kinds: list[str], seed: int) -> list[AddedSpoof]:
        """Write a LocaRDS set with one spoof for each of `kinds`, each on another aircraft."""
        random = np.random.default_rng(seed)
        lat, lon, kept = self.lat.copy(), self.lon.copy(), np.ones(len(self.time), bool)
        spoofs: dict[str, AddedSpoof] = {}
        for kind in kinds:
            offset = OFFSETS[kind]
            onsets = {name: self._onsets(name) for name in self.rows if name not in spoofs}
            aircraft = str(random.choice([name for name in onsets if len(onsets[name])]))
            onset, rows = float(random.choice(onsets[aircraft])), self.rows[aircraft]
            since_s = self.time[rows] - onset
            kept[rows[since_s < 0]] = not offset.entering
            end = float(self.time[rows[since_s >= _LASTS_S]].min(initial=math.inf))
            rows = rows[(since_s >= 0) & (since_s < _LASTS_S)]
            out_m = offset.metres + offset.growth_m_s * (self.time[rows] - onset)
            bearing = random.uniform(0, math.tau)
            lat[rows], lon[rows] = towards(lat[rows], lon[rows], bearing, out_m)
            out = rows[out_m >= OUT_KM * 1000]
            began = float(self.time[out].min(initial=math.inf))
            first = out[self.time[out] <= began + 30]
            well_heard = bool(len(first) >= 20 and self._hearers[first].max() >= 5)
            spoofs[aircraft] = AddedSpoof(kind, aircraft, onset, began, end, well_heard)
        self._write(path, lat, lon, kept)
        return list(spoofs.values())

    def write_cold_drag(self, path: Path, starts_s: tuple[float, float], seed: int) -> AddedSpoof:
        """Write a short LocaRDS set that begins about as a well-heard aircraft is dragged off."""
        random, kind = np.random.default_rng(seed), "drag-40-m-s"
        start = random.uniform(*starts_s)
        kept = (self.time >= start) & (self.time < start + _COLD_RUN_S)
        weights = np.array([(kept * self._hearers)[r].sum() for r in self.rows.values()]) ** 2.0
        aircraft = list(self.rows)[random.choice(len(weights), p=weights / weights.sum())]
        onset, rows = start + random.uniform(-25, 5), self.rows[aircraft]
        lat, lon = self.lat.copy(), self.lon.copy()
        out_m = OFFSETS[kind].growth_m_s * np.maximum(self.time[rows] - onset, 0)
        lat[rows], lon[rows] = towards(lat[rows], lon[rows], random.uniform(0, math.tau), out_m)
        self._write(path, lat, lon, kept)
        began = max(start, onset + OUT_KM * 1000 / OFFSETS[kind].growth_m_s)
        return AddedSpoof(kind, aircraft, onset, began, math.inf, True)

    def _write(self, path: Path, lat: Array, lon: Array, kept: Array) -> None:
        moved = self._table.drop_columns(["latitude", "longitude"])
        moved = moved.append_column("latitude", [lat]).append_column("longitude", [lon])
        pyarrow.csv.write_csv(moved.filter(kept), path)

    def _onsets(self, aircraft: str) -> Array:
        times = self.time[self.rows[aircraft][_HONEST_FIRST:]]
        return np.asarray(times[times >= _LEARNING_S])

    def grade(
        self, spoofs: list[AddedSpoof], alerts: pa.Table, start: float
    ) -> tuple[list[Found], list[dict[str, Any]]]:
        """What was made of each spoof, and the alerts that opened false incidents.

        `start` is the Unix time at which the recording was made to begin.
        """
        opened = [alert for alert in alerts.to_pylist() if alert["state"] == "opened"]
        found = []
        for spoof in spoofs:
            own = [
                alert
                for alert in opened
                if alert["aircraft"] == spoof.aircraft
                and spoof.onset <= alert["issued"] - start <= spoof.end + AFTERMATH_S
            ]
            opened = [alert for alert in opened if alert not in own]
            first = min(own, key=lambda alert: alert["issued"], default=None)
            if first and first["issued"] - start < spoof.end:
                found.append(Found(spoof, max(first["issued"] - start - spoof.began, 0), None))
            else:
                found.append(Found(spoof, math.inf, first))
        return found, [a for a in opened if not self._flickered(a["aircraft"], a["issued"] - start)]

    def _flickered(self, aircraft: str, time: float) -> bool:
        """Whether the recording's own claim had just been far out, which is no false alarm."""
        ago_s = time - self.time[self._flickers(aircraft)]
        return bool(((ago_s >= 0) & (ago_s <= AFTERMATH_S)).any())

    def sent(self, start: float) -> Array:
        """Its messages as the simulator would give their truth, but for the flickers."""
        sent, kept = np.zeros(len(self.time), MESSAGE), np.ones(len(self.time), bool)
        sent["time"], sent["timed"] = start + self.time, self._hearers
        sent["true_lat"], sent["true_lon"] = self.lat, self.lon
        for aircraft, rows in self.rows.items():
            sent["aircraft"][rows], kept[self._flickers(aircraft)] = int(aircraft, 16), False
        return sent.compress(kept)

    def _flickers(self, aircraft: str) -> Array:
        rows = self.rows[aircraft]
        around = sliding_window_view(np.pad(rows, _NEIGHBOURS, "reflect"), 2 * _NEIGHBOURS + 1)
        usual = np.median(self.lat[around], axis=1), np.median(self.lon[around], axis=1)
        far = apart_m(self.lat[rows], self.lon[rows], *usual) > _FLICKER_M
        return rows.compress(far)

    def error_km(self, aircraft: str, time: Array, lat: Array, lon: Array) -> Array:
        """How far these places are from where the aircraft really was at these times."""
        rows = self.rows[aircraft]
        really = (np.interp(time, self.time[rows], each[rows]) for each in (self.lat, self.lon))
        return np.asarray(apart_m(lat, lon, *really) / 1000)

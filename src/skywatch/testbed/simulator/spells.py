"""The truth about each aircraft's times spoofed, without a fix, degraded or with ADS-B off."""

from typing import Final, Literal

import msgspec
import numpy as np

from skywatch.base.jit import Array, Record
from skywatch.testbed.simulator.scenario import Mishap
from skywatch.testbed.simulator.squitter import POOR_CODES

_Effect = Literal["adsb_off", "no_fix", "spoofed", "degraded"]
_EFFECTS: Final[tuple[_Effect, ...]] = "adsb_off", "no_fix", "spoofed", "degraded"
"""Where two hold at once, the earlier one is told."""
_EDGES = [
    *("off_s", "off_end_s", "no_fix_s", "no_fix_end_s", "onset_s", "end_s"),
    *("degraded_s", "degraded_end_s", "mishap_s", "mishap_end_s"),
]
_UNHARMED = -1


class TrueSpell(msgspec.Struct):
    """Its place is within a second's flight of where the aircraft was struck."""

    aircraft: int
    effect: _Effect
    source: int | None  # its place among the scenario's `sources`, if one of them caused it
    since: float
    lat: float
    lon: float
    alt_m: float
    from_the_start: bool  # of its flight or of the run, so that nobody heard it being struck
    until: float | None = None  # None if it outlasts the run
    landed: bool = False  # it ended with the flight


class Chronicle:
    """Looks at the flights once a second. Its times are in seconds from the start of the run."""

    def __init__(self, flights: Array) -> None:
        self._flights = flights
        self._numbers, self._effects = flights["number"].copy(), np.full(len(flights), _UNHARMED)
        self._open: dict[int, TrueSpell] = {}
        self.spells: list[TrueSpell] = []

    def second(self, from_s: int) -> None:
        """Call it once all that befalls the flights in this second is settled."""
        flights = self._flights
        effects, is_new = _effects_at(flights, from_s + 1), flights["number"] != self._numbers
        for slot in np.flatnonzero(is_new | (effects != self._effects)).tolist():
            flight = flights[slot]
            at_s = float(max([from_s, *(t for t in flight[_EDGES].item() if t <= from_s + 1)]))
            if ended := self._open.pop(slot, None):
                ended.landed = bool(is_new[slot])
                ended.until = float(from_s) if ended.landed else at_s
            if effects[slot] != _UNHARMED:
                self._open[slot] = _spell(flight, _EFFECTS[effects[slot]], at_s)
                self.spells.append(self._open[slot])
        self._numbers, self._effects = flights["number"].copy(), effects


def _effects_at(flights: Array, time_s: float) -> Array:
    off, no_fix, spoofed, degraded, troubled = (
        (flights[since] <= time_s) & (time_s < flights[until])
        for since, until in zip(_EDGES[::2], _EDGES[1::2], strict=True)
    )
    no_fix |= troubled & ~spoofed & (flights["mishap"] == Mishap.LOST_FIX)
    has_good_nic = ~np.isin(flights["type_code"], POOR_CODES)
    nic_falls = has_good_nic & (flights["degraded_code"] != flights["type_code"])
    degraded &= nic_falls | (flights["degraded_nacp"] != flights["nacp"])
    degraded |= troubled & has_good_nic & (flights["mishap"] == Mishap.INERTIAL)
    return np.select([off, no_fix, spoofed, degraded], range(len(_EFFECTS)), _UNHARMED)


def _spell(flight: Record, effect: _Effect, at_s: float) -> TrueSpell:
    source = int(flight["source"]) if flight["source"] >= 0 else None
    lat, lon, alt_m = flight[["lat", "lon", "alt_m"]].item()
    address = int(flight["head"]) & 0xFFFFFF
    return TrueSpell(address, effect, source, at_s, lat, lon, alt_m, not flight["sent"])

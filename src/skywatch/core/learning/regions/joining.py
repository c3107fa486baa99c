"""Makes one model of the parts that regions publish. A region that has none new stays as it was."""

from collections.abc import Mapping
from typing import Any, Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.learning.regions.division import Division
from skywatch.core.learning.regions.region import put
from skywatch.core.model import cells as grid
from skywatch.core.model.cells import Cells
from skywatch.core.model.clocks import ClockState, unknown_clocks
from skywatch.core.model.model import Model
from skywatch.core.model.radios import unknown_radios
from skywatch.core.model.zones import MOST_ZONES, ZoneKind

_LEAST_WEIGHT: Final = 1e-6


def laid_out(model: Model, division: Division, is_redrawn: bool = False) -> Model:
    """With a row for each of the division's receivers and guests. A new guest is as at home."""
    added = len(division.homes) - len(model.clocks)
    if not (added or is_redrawn) and len(model.guests) == len(division.guests):
        return model
    clocks = join([model.clocks, unknown_clocks(len(division.homes))[len(model.clocks) :]])
    guests = clocks.take(division.guests)
    if not is_redrawn and len(model.guests) == division.guests.searchsorted(len(model.clocks)):
        put(guests, np.arange(len(model.guests)), model.guests)
    _link(clocks, guests, division)
    radios = join([model.radios, unknown_radios(added)])
    return model.with_parts(clocks=clocks, guests=guests, radios=radios)


def clocks_of(model: Model, division: Division, index: int) -> Array:
    """Those of a region's members, as that region last published them."""
    if not division.drawing and not model.clocks["elsewhere"].any():
        return model.clocks
    model = laid_out(model, division)
    clocks = model.clocks.take(division.regions[index].rows)
    visiting = np.flatnonzero(~division.is_at_home(index))
    put(clocks, visiting, model.guests.compress(division.hosts == index))
    clocks["island"] = np.unique(np.append(0, clocks["island"]), return_inverse=True)[1][1:]
    clocks["elsewhere"] = 0
    return clocks


class Calibrations:
    """Joins clocks, radios and zones. The parts must be of this division, or of its first rows."""

    def __init__(self, model: Model, division: Division) -> None:
        self.division = division
        self._zones = dict.fromkeys(range(len(division.regions)), model.zones)

    def joined(self, model: Model, parts: Mapping[int, Mapping[str, Array]]) -> dict[str, Any]:
        """The parts of the model that follows this one, given some regions' by index."""
        if not self.division.drawing:
            own = parts.get(0, {})
            return {
                name: table if name == "zones" else _lengthened(table, getattr(model, name))
                for name, table in own.items()
            }
        names = {name for each in parts.values() for name in each}
        joined: dict[str, Array] = {}
        if "clocks" in names:
            joined |= self._clocks(model, {index: own["clocks"] for index, own in parts.items()})
        if "radios" in names:
            radios = {index: own["radios"] for index, own in parts.items()}
            joined["radios"] = _from_homes(model.radios, self.division, radios)
        if "zones" in names:
            self._zones |= {index: own["zones"] for index, own in parts.items()}
            joined["zones"] = _busiest(join([*self._zones.values()]))
        return joined

    def _clocks(self, model: Model, parts: dict[int, Array]) -> dict[str, Array]:
        division, guests = self.division, join([model.guests])
        for index, own in parts.items():
            parts[index] = own = join([own])
            own["island"] += division.first_island(index) * (own["island"] > 0)
            visiting = own.compress(~division.is_at_home(index)[: len(own)])
            put(guests, np.flatnonzero(division.hosts == index), visiting)
        clocks = _from_homes(model.clocks, division, parts)
        _link(clocks, guests, division)
        return {"clocks": clocks, "guests": guests}


def _link(clocks: Array, guests: Array, division: Division) -> None:
    """Lead from each clock to its rows among the guests, unless its home finds fault with it."""
    receivers, rows = division.guests, len(clocks) + np.arange(len(guests))
    is_first = np.diff(receivers, prepend=-1) > 0
    is_sound = clocks["state"][receivers] <= ClockState.COASTING
    clocks["elsewhere"] = 0
    clocks["elsewhere"][receivers[is_first]] = (rows * is_sound)[is_first]
    guests["elsewhere"] = (rows + 1) * (np.diff(receivers, append=-1) == 0)


def _busiest(zones: Array) -> Array:
    """Regions that go on from one model all begin with all of its zones."""
    zones = zones[np.lexsort((-zones["aircraft"], -zones["until"]))]
    zones = zones[np.sort(np.unique(zones[["kind", "x", "y", "z"]], return_index=True)[1])]
    zones = join([zones.compress(zones["kind"] == kind)[: MOST_ZONES // 2] for kind in ZoneKind])
    return zones[np.argsort(-zones["aircraft"], kind="stable")]


def cells_of(cells: Cells, division: Division, index: int) -> Cells:
    """Those of a region's members, with as large a share of the network's counts."""
    if not division.drawing:
        return _for_all(cells, len(division.homes))
    rows = division.regions[index].rows
    share = len(rows) / (len(division.homes) + len(division.guests))
    own = grid.remap(cells, np.where(rows < len(cells.coverage), rows, -1))
    return own._replace(outcomes=cells.outcomes * np.float32(share))


class CellTables:
    """Joins cells. What the whole network shares is weighed by each region's traffic."""

    def __init__(self, cells: Cells, division: Division) -> None:
        self.division = division
        self._shared = [
            _shared(cells_of(cells, division, index)) for index in range(len(division.regions))
        ]

    def joined(self, cells: Cells, parts: Mapping[int, Cells]) -> Cells:
        """The cells that follow these, given some regions' by index."""
        division = self.division
        if not division.drawing:
            return _for_all(parts.get(0, cells), len(division.homes))
        cells = _for_all(cells, len(division.homes))
        for index, own in parts.items():
            self._shared[index] = _shared(own)
        curve_db, margin, lasting, outcomes = map(np.array, zip(*self._shared, strict=True))
        weights = outcomes.reshape(len(outcomes), -1).sum(axis=1) + _LEAST_WEIGHT

        def mean(values: Array) -> Array:
            return np.asarray(np.average(values, 0, weights), np.float32)

        def homed(table: Any) -> Array:
            own = {index: table(each) for index, each in parts.items()}
            return _from_homes(table(cells), division, own)

        stretch = homed(grid.stretches)
        return Cells(
            homed(lambda each: each.coverage),
            grid.log_odds_of(outcomes.sum(axis=0)),
            mean(curve_db),
            mean(margin),
            homed(lambda each: each.experience),
            outcomes.sum(axis=0),
            mean(lasting),
            stretch if (stretch != 1).any() else grid.NO_SHADES,
        )


def _shared(cells: Cells) -> tuple[Array, ...]:
    return cells.curve_db, cells.margin, cells.lasting[[0, -1]], cells.outcomes


def _for_all(cells: Cells, receivers: int) -> Cells:
    rows, known = np.arange(receivers), len(cells.coverage)
    return cells if known == receivers else grid.remap(cells, np.where(rows < known, rows, -1))


def _from_homes(table: Array, division: Division, parts: Mapping[int, Array]) -> Array:
    """A copy of the table, with the rows of those that are at home in each of these regions."""
    table = join([table]).reshape(table.shape)
    for index, own in parts.items():
        at_home = division.is_at_home(index)[: len(own)]
        rows = division.regions[index].rows[: len(own)][at_home]
        put(table, rows, own[: len(at_home)].compress(at_home, axis=0))
    return table


def _lengthened(own: Array, table: Array) -> Array:
    """With the table's rows for any receivers that have joined since."""
    return own if len(own) == len(table) else join([own, table[len(own) :]])[: len(table)]

"""How a model is stored. Each entry of the calibration log is one model version.

The calibration log holds clocks, radios, zones and any guests, and names an entry of the cells log,
which holds the sites and the cells. A part that another release lacked, or laid out differently, is
read as never learned, but for the clocks of earlier engines.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from operator import attrgetter
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.cluster.logs import CALIBRATION, CELLS
from skywatch.core.model.cells import FIRST_LASTING, NO_EXPERIENCE, NO_SHADES, Cells, blank_cells
from skywatch.core.model.clocks import no_guests
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RADIO, as_stored
from skywatch.core.model.sites import Sites
from skywatch.core.model.zones import ZONE, no_zones
from skywatch.history.models.source import Source
from skywatch.history.models.versions import Version, Versions
from skywatch.migrations.clocks import as_written, upgraded

FOR_LEARNERS: Final = ("experience",)
"""The arrays of the cells log that nothing else needs."""
_DUE_POLL_S: Final = 0.1


class Saved(NamedTuple):
    calibration: int
    cells: int
    model: Model
    made: float = 0.0  # from traffic up to this time


class Models:
    current: Saved  # once `at` has returned

    def __init__(self, source: Source, *, judges: bool = True, learns: bool = False) -> None:
        self._judges = judges
        self._calibrations = Versions(source, CALIBRATION)
        self._cells = Versions(source, CELLS, () if learns else FOR_LEARNERS)
        self._last: Saved | None = None

    @asynccontextmanager
    async def reading_ahead(self, first: int) -> AsyncIterator[None]:
        """For a caller that will ask for the versions from this one on, in order."""
        await self._calibrations.at(first)
        async with self._calibrations.reading_ahead():
            yield

    async def at(self, calibration: int) -> Model:
        if self._last is None or self._last.calibration != calibration:
            await self._adopt(await self._calibrations.at(calibration))
        else:
            self.current = self._last  # in place of any that a calibrator made and did not save
        return self.current.model

    async def keep_current(self, now: Callable[[], float]) -> None:
        """Adopt each later version once `now` reaches the traffic that it was made from.

        So a shard that works through a backlog never judges by clocks that have since jumped.
        """
        async for version in self._calibrations.follow(self.current.calibration):
            while version.stamp.made > now() and version.number != self.current.calibration:
                await asyncio.sleep(_DUE_POLL_S)
            await self._adopt(version)

    async def _adopt(self, version: Version) -> None:
        (clocks, radios), zones = read_calibration(version), _read_zones(version)
        guests = version.arrays.get("guests", no_guests())
        if self._last and self._last.cells == version.stamp.cells:
            model = self._last.model.with_parts(
                clocks=clocks, radios=radios, zones=zones, guests=guests
            )
        else:
            sites, cells = read_cells(await self._cells.at(version.stamp.cells))
            model = Model(sites, clocks, radios, cells, zones, guests)
        if self._judges:  # hashing new cells would delay a tick
            await asyncio.to_thread(attrgetter("version", "all_clocks"), model)
        saved = Saved(version.number, version.stamp.cells, model, version.stamp.made)
        self.current = self._last = saved


def calibration_arrays(model: Model) -> dict[str, Array]:
    arrays = {"clocks": as_written(model.clocks), "radios": model.radios, "zones": model.zones}
    return arrays | {"guests": model.guests} if len(model.guests) else arrays


def cell_arrays(sites: Sites, cells: Cells) -> dict[str, Array]:
    return {"ids": np.array(sites.ids, str), "places": sites.places, **cells._asdict()}


def read_cells(version: Version) -> tuple[Sites, Cells]:
    arrays = {"lasting": FIRST_LASTING, "stretch": NO_SHADES, **version.arrays}
    arrays.setdefault("experience", NO_EXPERIENCE)
    sites = Sites(arrays.pop("ids").tolist(), arrays.pop("places"))
    if _layout(arrays) != _layout(blank_cells(1)._asdict()):
        return sites, blank_cells(len(sites.ids))
    return sites, Cells(**arrays)


def read_calibration(version: Version) -> tuple[Array, Array]:
    clocks, radios = version.arrays["clocks"], version.arrays["radios"]
    return (
        upgraded(clocks),
        radios if radios.dtype == RADIO else as_stored(radios),
    )


def _read_zones(version: Version) -> Array:
    zones = version.arrays.get("zones", no_zones())
    return zones if zones.dtype == ZONE else no_zones()


def _layout(arrays: dict[str, Array]) -> dict[str, object]:
    return {name: (array.dtype, array.shape[1:]) for name, array in arrays.items()}

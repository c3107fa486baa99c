"""Real receiver sites and real trajectories, to use in place of invented ones."""

import gzip
import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv

from skywatch.base.jit import Array
from skywatch.testbed.simulator.squitter import FOOT_M

FIX = np.dtype(
    [(name, "f8") for name in ("time_s", "lat", "lon", "alt_m", "true_lat", "true_lon")]
    + [("spoofed", "?")],
    align=True,
)


def read_sites(path: Path) -> Array:
    """Rows of latitude and longitude from a LocaRDS sensors.csv, less those left at 0, 0."""
    table = pyarrow.csv.read_csv(path)
    sites = np.column_stack([table["latitude"], table["longitude"]])
    return np.asarray(sites[sites.any(axis=1)])


def read_routes(path: Path) -> list[Array]:
    """Each aircraft's FIX array, from gzipped JSON as the `traffic` library saves it."""
    saved = json.loads(gzip.decompress(path.read_bytes()))
    if isinstance(saved, dict):
        table = pa.table({name: list(column.values()) for name, column in saved.items()})
    else:
        table = pa.Table.from_pylist(saved)
    when = "last_position" if "last_position" in table.column_names else "timestamp"
    table = table.select(["icao24", when, "latitude", "longitude", "altitude"]).drop_null()
    table = table.sort_by([("icao24", "ascending"), (when, "ascending")])
    fixes = np.zeros(len(table), FIX)
    fixes["time_s"] = table[when].to_numpy() / 1000
    fixes["lat"] = fixes["true_lat"] = table["latitude"]
    fixes["lon"] = fixes["true_lon"] = table["longitude"]
    fixes["alt_m"] = table["altitude"].to_numpy() * FOOT_M
    aircraft = table["icao24"].to_numpy()
    routes = np.split(fixes, np.flatnonzero(aircraft[1:] != aircraft[:-1]) + 1)
    return [route[np.diff(route["time_s"], prepend=0) > 0] for route in routes]


def unbroken(routes: list[Array]) -> list[Array]:
    """The stretches of at least five minutes that have no gap in them."""
    parts = (np.split(r, np.flatnonzero(np.diff(r["time_s"]) > 15) + 1) for r in routes)
    return [p for split in parts for p in split if p["time_s"][-1] - p["time_s"][0] >= 300]


def read_spoofed_flight(path: Path) -> Array:
    """A flight that was spoofed between its two longest gaps, from ten minutes before the first.

    Nobody knows where it really was then. It is taken to have flown straight on.
    """
    fixes = read_routes(path)[0]
    before, last = np.sort(np.argsort(np.diff(fixes["time_s"]))[-2:])
    spoofed, ends = fixes[before + 1 : last + 1], fixes[[before, last + 1]]
    spoofed["spoofed"] = True
    for name in ("lat", "lon"):
        spoofed[f"true_{name}"] = np.interp(spoofed["time_s"], ends["time_s"], ends[name])
    return np.asarray(fixes[fixes["time_s"] >= ends["time_s"][0] - 600])

"""The list of receivers: `id,uuid,lat,lon,alt_m`."""

import csv
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from skywatch.base.errors import InputError
from skywatch.core.model.sites import Sites, make_sites
from skywatch.offline.files.tables import Rows, read_csv

_LIMITS = {"lat": (-90, 90), "lon": (-180, 180), "alt_m": (-20_000, 100_000)}
_CONTROL = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


class Receivers(NamedTuple):
    sites: Sites
    uuids: Sequence[str | None]  # in lower case; None for a receiver with no live feed


def read_receivers(path: Path) -> Receivers:
    """Positions need only be possible: finding the wrong ones is the detector's work."""
    ids: dict[str, int] = {}
    uuid_rows: dict[str, int] = {}
    uuids: list[str | None] = []
    places = []
    for rows in read_csv(path, ["id", *_LIMITS], ["uuid"]):
        places.append([rows.numbers(name, *limits) for name, limits in _LIMITS.items()])
        for index, name in enumerate(rows.columns["id"].to_pylist()):
            if not name or name in ids:
                raise InputError(rows.describe(index, "id", f"is also in row {ids.get(name)}"))
            if _CONTROL.search(name):
                raise InputError(rows.describe(index, "id", "has a control character"))
            ids[name] = rows.numbering[index]
            uuids.append(_uuid(rows, index, uuid_rows))
    if not ids:
        raise InputError(f"{path} lists no receivers")
    return Receivers(make_sites(list(ids), *np.hstack(places)), uuids)


def _uuid(rows: Rows, index: int, seen: dict[str, int]) -> str | None:
    """Its errors leave out the value, which is a secret."""
    uuid: str = rows.columns["uuid"][index].as_py().lower() if "uuid" in rows.columns else ""
    row = rows.numbering[index]
    if not uuid:
        return None
    if not _UUID.fullmatch(uuid):
        raise InputError(f"{rows.path}, row {row}: uuid is not hex digits in groups of 8-4-4-4-12")
    if seen.setdefault(uuid, row) != row:
        raise InputError(f"{rows.path}, row {row}: uuid is also in row {seen[uuid]}")
    return uuid


def write_receivers(path: Path, receivers: Receivers) -> None:
    places = receivers.sites.places[list(_LIMITS)].tolist()
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["id", "uuid", *_LIMITS])
        for name, uuid, place in zip(receivers.sites.ids, receivers.uuids, places, strict=True):
            writer.writerow([name, uuid, *place])

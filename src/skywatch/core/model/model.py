"""A model version: six immutable parts, named by their content and the engine's version."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import Any, Final, Self

import numpy as np
import zstandard

from skywatch.base.errors import FormatError, InputError
from skywatch.base.jit import Array
from skywatch.base.packing import digest, pack, unpack
from skywatch.base.private import write_private
from skywatch.base.records import join
from skywatch.core.model import cells, radios
from skywatch.core.model.cells import Cells
from skywatch.core.model.clocks import no_guests, survey_of, surveyed_clocks, unknown_clocks
from skywatch.core.model.sites import Sites
from skywatch.core.model.zones import no_zones

ENGINE_VERSION: Final = "7"
"""Raise this with any change that could alter a verdict or the layout of a snapshot."""

PARTS: Final[Mapping[str, Any]] = {
    "sites": Sites,
    "clocks": np.ndarray,
    "radios": np.ndarray,
    "cells": Cells,
    "zones": np.ndarray,
    "guests": np.ndarray,
}
_LASTING: Final = ("sites", "radios", "cells")  # clocks and zones mean nothing at another time
_SURVEY: Final = "survey/1"  # but for the clocks' sites


def pack_part(name: str, part: object) -> bytes:
    return pack(f"{name}/1", part)


def unpack_part(name: str, data: bytes) -> Any:
    return unpack(f"{name}/1", data, PARTS[name])


@dataclass(frozen=True, eq=False)
class Model:
    sites: Sites
    clocks: Array  # CLOCK, by receiver
    radios: Array  # RADIO, by receiver
    cells: Cells
    zones: Array = field(default_factory=no_zones)  # ZONE, busiest first
    guests: Array = field(default_factory=no_guests)  # CLOCK, as the regions next door have them
    _digests: dict[str, bytes] = field(default_factory=dict, repr=False)

    @classmethod
    def blank(cls, sites: Sites) -> Self:
        count = len(sites.ids)
        return cls(
            sites, unknown_clocks(count), radios.unknown_radios(count), cells.blank_cells(count)
        )

    def with_parts(self, **parts: Any) -> Self:
        """The next version. Parts that stay are not hashed again."""
        kept = {name: digest for name, digest in self._digests.items() if name not in parts}
        return replace(self, _digests=kept, **parts)

    @cached_property
    def version(self) -> str:
        """Of all that bears on a verdict."""
        for name in PARTS.keys() - self._digests.keys():
            part = getattr(self, name)
            part = part._replace(experience=cells.NO_EXPERIENCE) if name == "cells" else part
            self._digests[name] = digest(part)
        return f"e{ENGINE_VERSION}-{digest([self._digests[name] for name in PARTS]).hex()[:16]}"

    @cached_property
    def all_clocks(self) -> Array:
        """A row for each receiver, and then the guests."""
        return join([self.clocks, self.guests]) if len(self.guests) else self.clocks

    def for_sites(self, sites: Sites) -> Self:
        """What carries over to another list: cells and radios of receivers with the same id and
        site, and the survey of a site whose entry is unchanged. The rest is learned again."""
        rows = {key: row for row, key in enumerate(_identities(self.sites))}
        old_row_of_new = np.array([rows.get(key, -1) for key in _identities(sites)], np.int64)
        kept = np.flatnonzero(old_row_of_new >= 0)
        kept = kept[self.sites.places[old_row_of_new[kept]] == sites.places[kept]]
        survey = survey_of(unknown_clocks(len(sites.ids)))
        survey[kept] = survey_of(self.clocks)[old_row_of_new[kept]]
        return type(self)(
            sites,
            surveyed_clocks(survey),
            radios.remap(self.radios, old_row_of_new),
            cells.remap(self.cells, old_row_of_new),
        )

    def save(self, folder: Path) -> None:
        """Replaces any model in the folder at a stroke. The file holds the receivers' sites."""
        parts = {name: pack_part(name, getattr(self, name)) for name in _LASTING}
        parts["survey"] = pack(_SURVEY, survey_of(self.clocks))
        compressor = zstandard.ZstdCompressor(write_checksum=True)
        write_private(folder / "model.zst", compressor.compress(pack("model/1", parts)))

    @classmethod
    def load(cls, folder: Path) -> Self:
        path = folder / "model.zst"
        if not path.is_file():
            raise InputError(f"{folder} holds no model; `skywatch score --save-model` writes one")
        try:
            packed = unpack("model/1", zstandard.decompress(path.read_bytes()), dict[str, bytes])
            parts = {name: unpack_part(name, packed[name]) for name in _LASTING}
            clocks = unknown_clocks(len(parts["radios"]))
            if "survey" in packed:  # engines before 4 made none
                clocks = surveyed_clocks(unpack(_SURVEY, packed["survey"], np.ndarray))
        except (zstandard.ZstdError, FormatError) as error:
            raise FormatError(f"{path}: {error}") from error
        parts["radios"] = radios.as_stored(parts["radios"])
        return cls(clocks=clocks, **parts)


def _identities(sites: Sites) -> list[tuple[str, float, float]]:
    lat, lon = (sites.places[name].round(2).tolist() for name in ("lat", "lon"))
    return list(zip(sites.ids, lat, lon, strict=True))

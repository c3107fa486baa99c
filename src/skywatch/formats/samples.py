"""Training samples in two fifths of their bytes, for when they cross between data centres."""

from typing import Self

import msgspec
import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.samples import Samples, Training, no_training
from skywatch.formats.planes import Planes, from_planes, to_planes
from skywatch.formats.reception_columns import pack_receptions, unpack_receptions


class PackedTraining(msgspec.Struct, frozen=True, array_like=True):
    """Its `copies` come back in the order of their ids, and without their stamps."""

    tables: list[Planes | None]  # None for an empty one
    copies: memoryview

    @classmethod
    def of(cls, training: Training) -> Self:
        tables = [to_planes(table) if len(table) else None for table in _tables(training)]
        copies = training.copies.take(np.argsort(training.copies["id"]))
        return cls(tables, memoryview(pack_receptions(copies) if len(copies) else b""))

    def unpacked(self) -> Training:
        pairs = zip(self.tables, _tables(no_training()), strict=True)
        *samples, tallies, outvoted, sightings = (
            from_planes(t) if t else none for t, none in pairs
        )
        prompt, settled = Samples(*samples[:2]), Samples(*samples[2:])
        return Training(
            prompt, settled, tallies, outvoted, unpack_receptions(self.copies), sightings
        )


def bytes_in(training: Training) -> int:
    """Unpacked."""
    return sum(table.nbytes for table in (*_tables(training), training.copies))


def _tables(training: Training) -> tuple[Array, ...]:
    prompt, settled, tallies, outvoted, _, sightings = training
    return *prompt, *settled, tallies, outvoted, sightings

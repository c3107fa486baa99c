"""Archived verdicts that lack columns which a later engine added."""

from typing import Final

import numpy as np
import pyarrow as pa

from skywatch.core.engine.tables import basis_column, confidence_column

FROM_EDITION_3: Final = ("vertical_resolution_km", "time_basis")
"""These are null for a verdict that was archived before the cluster wrote that edition."""


def with_every_column(table: pa.Table) -> pa.Table:
    """The table with today's columns, in today's order."""
    if "basis" not in table.column_names:  # engines 1 to 3
        named = table["incident"].is_valid().to_numpy()
        table = _add(
            table, "resolution_km", "basis", basis_column(table["resolution_km"].to_numpy())
        )
        table = _add(
            table, "incident", "confidence", confidence_column(named, np.zeros_like(named))
        )
    if "time_basis" not in table.column_names:
        table = _add(table, "resolution_km", FROM_EDITION_3[0], pa.nulls(len(table), pa.float64()))
        table = _add(table, "time", FROM_EDITION_3[1], pa.nulls(len(table), pa.string()))
    return table


def _add(table: pa.Table, after: str, name: str, column: pa.Array) -> pa.Table:
    return table.add_column(table.column_names.index(after) + 1, name, column)

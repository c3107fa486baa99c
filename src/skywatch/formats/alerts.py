"""An alert as it is saved, sent and tabulated."""

from collections.abc import Iterable
from typing import Any, Self

import msgspec
import pyarrow as pa

from skywatch.core.engine.outcome import IncidentChange


class Alert(IncidentChange, frozen=True):
    area_event: str | None

    @classmethod
    def of(cls, change: IncidentChange, area_event: str | None) -> Self:
        """Where it is heard is blurred, since with one witness that is a volunteer's home."""
        lat, lon = round(change.heard_lat, 1), round(change.heard_lon, 1)
        blurred = msgspec.structs.replace(change, heard_lat=lat, heard_lon=lon)
        return cls(**msgspec.structs.asdict(blurred), area_event=area_event)


class Delivery(msgspec.Struct, frozen=True):
    """One alert, with its place in the sequence of each operator that it goes to."""

    alert: Alert
    seqs: dict[str, int]
    repeat: bool = False  # made earlier, and sent now to operators who have joined the incident

    def for_operator(self, operator: str) -> dict[str, Any]:
        return {"seq": self.seqs[operator], **msgspec.structs.asdict(self.alert)}


_TEXT = ("incident", "state", "aircraft", "verdict_id", "evidence", "area_event")
_SCHEMA = pa.schema(
    (name, pa.string() if name in _TEXT else pa.float64()) for name in Alert.__struct_fields__
)


def alert_table(deliveries: Iterable[Delivery], *, operators: bool = False) -> pa.Table:
    """One row for each alert of a whole run. `operators` adds everyone who was ever sent it."""
    audiences: dict[Alert, list[str]] = {}
    for delivery in deliveries:
        audiences.setdefault(delivery.alert, []).extend(delivery.seqs)
    table = pa.Table.from_pylist([*map(msgspec.structs.asdict, audiences)], _SCHEMA)
    if not operators:
        return table
    column = pa.array([*map(sorted, audiences.values())], pa.list_(pa.string()))
    return table.append_column("operators", column)

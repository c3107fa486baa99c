"""Writes a run's `verdicts.parquet` and `alerts.parquet`. Neither appears until it is whole."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import pyarrow.parquet as pq

from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.tables import verdict_table
from skywatch.formats.alerts import alert_table
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.regions import Regions
from skywatch.offline.overlap import ahead

_GROUP_ROWS = 1 << 17
_GROUP_TICKS = 3000
_UNCOMPRESSED = ("frame", "lat", "lon", "receptions")  # it would take long and gain little


class Totals(NamedTuple):
    verdicts: int
    incidents: int


def write_results(outcomes: Iterable[Outcome], folder: Path, regions: Regions | None) -> Totals:
    folder.mkdir(parents=True, exist_ok=True)
    draft = folder / "verdicts.parquet.partial"
    dispatcher, deliveries = Dispatcher(), []
    verdicts = incidents = 0
    try:
        with _verdict_writer(draft) as writer:
            for group in ahead(_row_groups(outcomes)):
                for outcome in group:
                    routes = regions.route(outcome) if regions else None
                    deliveries += dispatcher.dispatch(outcome, routes)
                    incidents += sum(change.state == "opened" for change in outcome.incidents)
                    verdicts += len(outcome.verdicts)
                writer.write_table(verdict_table(*group))
        alerts = alert_table(deliveries, operators=regions is not None)
        pq.write_table(alerts, folder / "alerts.parquet")
        draft.replace(folder / "verdicts.parquet")
    finally:
        draft.unlink(missing_ok=True)
    return Totals(verdicts, incidents)


def _row_groups(outcomes: Iterable[Outcome]) -> Iterator[list[Outcome]]:
    group: list[Outcome] = []
    rows = 0
    for outcome in outcomes:
        group.append(outcome)
        rows += len(outcome.verdicts)
        if rows >= _GROUP_ROWS or len(group) == _GROUP_TICKS:
            yield group
            group, rows = [], 0
    yield group


def _verdict_writer(path: Path) -> pq.ParquetWriter:
    schema = verdict_table().schema
    return pq.ParquetWriter(
        path,
        schema,
        compression={name: "snappy" for name in schema.names if name not in _UNCOMPRESSED},
        column_encoding={"receptions.list.element": "DELTA_BINARY_PACKED"},
        use_dictionary=["verdict", "model"],
        write_statistics=["time", "issued"],
    )

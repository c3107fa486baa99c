"""Writes a run's `verdicts.parquet` and `alerts.parquet`. Neither appears until it is whole."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import pyarrow.parquet as pq

from skywatch.delivery.alerts import alert_table
from skywatch.delivery.dispatch import Dispatcher
from skywatch.delivery.regions import Regions
from skywatch.engine.outcome import Outcome
from skywatch.engine.tables import verdict_table

_GROUP_ROWS = 1 << 17
_GROUP_TICKS = 3000


class Totals(NamedTuple):
    verdicts: int
    incidents: int


def write_results(outcomes: Iterable[Outcome], folder: Path, regions: Regions | None) -> Totals:
    folder.mkdir(parents=True, exist_ok=True)
    draft = folder / "verdicts.parquet.partial"
    dispatcher, deliveries = Dispatcher(), []
    held: list[Outcome] = []
    held_rows = verdicts = incidents = 0
    try:
        with _verdict_writer(draft) as writer:
            for outcome in outcomes:
                routes = regions.route(outcome) if regions else None
                deliveries += dispatcher.dispatch(outcome, routes)
                incidents += sum(change.state == "opened" for change in outcome.incidents)
                if len(outcome.verdicts):
                    held.append(outcome)
                    held_rows += len(outcome.verdicts)
                if held_rows >= _GROUP_ROWS or len(held) == _GROUP_TICKS:
                    writer.write_table(verdict_table(*held))
                    held, held_rows, verdicts = [], 0, verdicts + held_rows
            writer.write_table(verdict_table(*held))
        alerts = alert_table(deliveries, operators=regions is not None)
        pq.write_table(alerts, folder / "alerts.parquet")
        draft.replace(folder / "verdicts.parquet")
    finally:
        draft.unlink(missing_ok=True)
    return Totals(verdicts + held_rows, incidents)


def _verdict_writer(path: Path) -> pq.ParquetWriter:
    return pq.ParquetWriter(
        path,
        verdict_table().schema,
        compression="snappy",
        use_dictionary=["verdict", "model"],
        write_statistics=["time", "issued"],
    )

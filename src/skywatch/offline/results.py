"""Writes a run's verdicts, tracks, alerts, spells and events. No file appears until it is whole."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.tables import track_table, verdict_table
from skywatch.formats.alerts import alert_table, last_known_table
from skywatch.formats.spells import spell_table
from skywatch.formats.warnings import warning_table
from skywatch.live.delivery.regions import Regions
from skywatch.offline.dispatching import Dispatching
from skywatch.offline.files.overlap import ahead

_GROUP_ROWS = 1 << 17
_GROUP_TICKS = 3000
_UNCOMPRESSED = ("frame", "lat", "lon", "receptions")  # it would take long and gain little


@dataclass
class Totals:
    kinds: Counter[str] = field(default_factory=Counter)  # of each message's first verdict
    late: int = 0
    revisions: int = 0
    incidents: int = 0
    no_fix: set[int] = field(default_factory=set)  # addresses
    tracked: set[str] = field(default_factory=set)
    events: Counter[str] = field(default_factory=Counter)  # by kind

    def count(self, verdicts: pa.Table) -> None:
        first = verdicts["verdict"].filter(pc.equal(verdicts["revision"], 0))
        self.kinds.update(
            {row["values"]: row["counts"] for row in first.value_counts().to_pylist()}
        )
        self.late += verdicts["seq"].null_count
        self.revisions += len(verdicts) - len(first)


def write_results(outcomes: Iterable[Outcome], folder: Path, regions: Regions | None) -> Totals:
    folder.mkdir(parents=True, exist_ok=True)
    drafts = [folder / f"{name}.parquet.partial" for name in ("verdicts", "late", "tracks")]
    dispatching, totals = Dispatching(), Totals()
    try:
        with (
            _verdict_writer(drafts[0]) as numbered,
            _verdict_writer(drafts[1]) as late,
            pq.ParquetWriter(drafts[2], track_table().schema) as tracks,
        ):
            for group in ahead(_row_groups(outcomes)):
                for outcome in group:
                    dispatching.take(outcome, regions.route(outcome) if regions else None)
                    totals.no_fix.update(outcome.no_fix["aircraft"].tolist())
                    totals.incidents += sum(each.state == "opened" for each in outcome.incidents)
                if points := track_table(*group):
                    tracks.write_table(points)
                    totals.tracked.update(points["aircraft"].unique().to_pylist())
                table = verdict_table(*group)
                totals.count(table)
                if table["seq"].null_count:
                    late.write_table(table.filter(table["seq"].is_null()))
                    table = table.filter(table["seq"].is_valid())
                numbered.write_table(table)
        notices = dispatching.finish()
        totals.events.update(
            n.event.kind for n in notices if n.event.state == "opened" and not n.repeat
        )
        alerts = alert_table(dispatching.deliveries, operators=regions is not None)
        pq.write_table(alerts, folder / "alerts.parquet")
        pq.write_table(last_known_table(notices), folder / "area_events.parquet")
        pq.write_table(spell_table(dispatching.spells), folder / "spells.parquet")
        pq.write_table(warning_table(dispatching.warnings), folder / "warnings.parquet")
        for draft in drafts:
            draft.replace(draft.with_suffix(""))
    finally:
        for draft in drafts:
            draft.unlink(missing_ok=True)
    return totals


def _row_groups(outcomes: Iterable[Outcome]) -> Iterator[list[Outcome]]:
    group: list[Outcome] = []
    rows = 0
    for outcome in outcomes:
        group.append(outcome)
        rows += len(outcome.verdicts) + len(outcome.tracks)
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
        use_dictionary=["verdict", "basis", "confidence", "model", "callsign", "altitude_ft"],
        write_statistics=["time", "issued"],
    )

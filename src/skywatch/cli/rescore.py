import asyncio
import contextlib
import json
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec
import numpy as np
import pyarrow.parquet as pq

from skywatch.base.errors import InputError
from skywatch.base.jit import Array
from skywatch.cli._bulk import bulk_work
from skywatch.cli._cluster import config_option
from skywatch.cli._paths import FOLDER
from skywatch.cli._selecting import TIME_HELP, Wanted, unix_time
from skywatch.cli._stored import gathered, last_step, stored
from skywatch.cluster.config import Config
from skywatch.core.engine.episodes import LATEST_ALERT_S
from skywatch.core.engine.tables import verdict_table
from skywatch.core.model.model import Model
from skywatch.formats.alerts import Alert
from skywatch.history.archive import export
from skywatch.history.archive.episodes import steps_from
from skywatch.history.archive.heard import NO_ID
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.selection import Period, Selection
from skywatch.history.replay.past_model import model_at
from skywatch.offline import comparing
from skywatch.offline.files.writer import table_writer
from skywatch.offline.parallel import pipeline_for
from skywatch.offline.results import write_results

LEAD_IN_S = 120.0
"""Run before the period and not compared, so that clocks and tracks are learned again."""
LEAD_OUT_S = 15.0
LONGEST_S = 31 * 86_400.0
_NAMED = 20


@click.command()
@config_option
@click.option("--since", type=unix_time, required=True, metavar="TIME", help=TIME_HELP)
@click.option("--until", type=unix_time, required=True, metavar="TIME", help="Not included.")
@click.option("--out", type=FOLDER, required=True, help="Folder for the results and the changes.")
@click.option("--model", type=FOLDER, help="Start from this model, not the cluster's of that time.")
def command(config: Config, since: float, until: float, out: Path, model: Path | None) -> None:
    """Judge a stretch of the archive again with this release, and list what changed.

    It uses the cluster's own sites and every recorded frame. The stored results stay as they are.
    """
    if not 0 < until - since <= LONGEST_S:
        raise click.UsageError("--since must be before --until, by at most 31 days")
    period, wide = Period(since, until), Period(since - LEAD_IN_S, until + LEAD_OUT_S)
    out.mkdir(parents=True, exist_ok=True)
    with bulk_work(), contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=out)), "stored.parquet")
        start, alerts = asyncio.run(
            _read_stored(config, wide, scratch, Model.load(model) if model else None)
        )
        recording, *_ = asyncio.run(gathered(config, scratch, Wanted(wide, [], None, []), stack))
        with contextlib.closing(pipeline_for(start)) as pipeline:
            totals = write_results(pipeline.run(_numbered(recording)), out, None)
        if not totals.kinds:
            raise InputError("the archive holds no reception of that time")
        changes = Counter[tuple[str, str]]()
        with table_writer(out / "changed_verdicts.parquet", comparing.CHANGED_VERDICTS) as write:
            files = [out / "verdicts.parquet", out / "late.parquet"]
            for table in comparing.changed_verdicts(scratch, files, period):
                write(table)
                for row in (
                    table.group_by(["stored", "rescored"])
                    .aggregate([([], "count_all")])
                    .to_pylist()
                ):
                    changes[row["stored"] or "no verdict", row["rescored"] or "no verdict"] += row[
                        "count_all"
                    ]
    new_alerts = msgspec.convert(pq.read_table(out / "alerts.parquet").to_pylist(), list[Alert])
    incidents = comparing.changed_incidents(alerts, new_alerts, period)
    (out / "changed_incidents.json").write_text(json.dumps(incidents, indent=1))
    click.echo(f"Judged {totals.kinds.total():,} messages again, with the lead-in, into {out}")
    click.echo(f"{changes.total():,} verdicts and {len(incidents):,} incidents changed")
    for (before, after), count in changes.most_common():
        click.echo(f"  {count:,} from {before} to {after}")
    for each in incidents[:_NAMED]:
        click.echo(f"  {each['change']}: incident {each['incident']}, {each['confidence']}")


async def _read_stored(
    config: Config, period: Period, out: Path, model: Model | None
) -> tuple[Model, list[Alert]]:
    """Writes the period's verdicts. Returns the model to start from, and the alerts."""
    async with stored(config, Wanted(period, [], None, []), None) as (history, extent, _, registry):
        if period.since + LEAD_IN_S < await history.archive.whole_from():
            raise InputError("the retention has deleted most frames of that time")
        schema = verdict_table().select(comparing.COLUMNS).schema
        with table_writer(out, schema) as write:
            async for table in export.verdicts_on(history, extent, Selection(period)):
                await asyncio.to_thread(write, table.select(schema.names).cast(schema))
        steps = steps_from(history.store, period.since, await last_step(config, history.store))
        alerts = []
        async with contextlib.aclosing(steps):
            async for step in steps:
                if step.time > period.until + LATEST_ALERT_S:
                    break
                alerts += [each.alert for each in step.deliveries]
        model = model or await model_at(history, extent, period.since)
        sites = registry.sites()
        return model.for_sites(sites) if model else Model.blank(sites), alerts


def _numbered(recording: Recording) -> Iterator[Array]:
    """As `score` numbers an export's rows."""
    count = 0
    for frames, *_ in recording.pieces():
        if len(frames):
            ends = count + np.cumsum(frames["id"] != NO_ID)
            frames["id"], count = np.maximum(ends - 1, 0), int(ends[-1])
            yield frames

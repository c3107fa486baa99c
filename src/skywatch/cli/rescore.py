import asyncio
import contextlib
import json
import pickle
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import click
import msgspec
import numpy as np
import pyarrow.parquet as pq

from skywatch.base.errors import InputError
from skywatch.cli._bulk import bulk_work
from skywatch.cli._cluster import config_option
from skywatch.cli._paths import FOLDER
from skywatch.cli._selecting import TIME_HELP, Wanted, unix_time
from skywatch.cli._stored import last_step, stored
from skywatch.cluster.config import Config
from skywatch.core.engine.episodes import LATEST_ALERT_S
from skywatch.core.engine.tables import verdict_table
from skywatch.core.model.model import Model
from skywatch.formats.alerts import Alert
from skywatch.history.archive import export
from skywatch.history.archive.episodes import steps_from
from skywatch.history.archive.selection import Period, Selection
from skywatch.history.replay.past_model import model_at
from skywatch.offline import comparing
from skywatch.offline.files.writer import table_writer
from skywatch.offline.parallel import pipeline_for
from skywatch.offline.past_input import THINNED, logged_ticks
from skywatch.offline.pipeline import Input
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

    It takes the frames as the cluster's own ticks did. The stored results stay as they are.
    """
    if not 0 < until - since <= LONGEST_S:
        raise click.UsageError("--since must be before --until, by at most 31 days")
    period, given = Period(since, until), Model.load(model) if model else None
    out.mkdir(parents=True, exist_ok=True)
    with bulk_work(), contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=out)), "stored.parquet")
        ticks = stack.enter_context(tempfile.TemporaryFile(dir=out))
        start, alerts = asyncio.run(_read_stored(config, period, scratch, ticks, given))
        with contextlib.closing(pipeline_for(start)) as pipeline:
            totals = write_results(pipeline.judge_all(_kept_ticks(ticks)), out, None)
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
    config: Config, period: Period, out: Path, ticks: IO[bytes], model: Model | None
) -> tuple[Model, list[Alert]]:
    """Writes the verdicts and their input. Returns the model to start from, and the alerts."""
    (wide,), slots = _spans(period, set()), set[int]()
    async with stored(config, Wanted(wide, [], None, []), None) as (history, extent, _, registry):
        if period.since < await history.archive.whole_from():
            raise InputError(THINNED)
        schema = verdict_table().select(comparing.COLUMNS).schema
        with table_writer(out, schema) as write:
            async for table in export.verdicts_on(history, extent, Selection(wide)):
                await asyncio.to_thread(write, table.select(schema.names).cast(schema))
                issued = table["issued"].to_numpy()[period.has(table["time"].to_numpy())]
                slots.update(np.unique(issued // LEAD_OUT_S).astype(int).tolist())
        sites, spans = registry.sites(), _spans(period, slots)
        async for tick in logged_ticks(history, extent, spans, len(sites.ids)):
            await asyncio.to_thread(pickle.dump, tick, ticks)
        steps = steps_from(history.store, wide.since, await last_step(config, history.store))
        alerts = []
        async with contextlib.aclosing(steps):
            async for step in steps:
                if step.time > wide.until + LATEST_ALERT_S:
                    break
                alerts += [each.alert for each in step.deliveries]
        model = model or await model_at(history, extent, wide.since)
        return model.for_sites(sites) if model else Model.blank(sites), alerts


def _spans(period: Period, slots: set[int]) -> list[Period]:
    """Of issue: the period, and wherever its messages were judged later. In order and apart."""
    spans = [Period(period.since - LEAD_IN_S, period.until + LEAD_OUT_S)]
    for slot in sorted(slots):
        since, until = slot * LEAD_OUT_S - LEAD_IN_S, (slot + 2) * LEAD_OUT_S
        if since > spans[-1].until:
            spans.append(Period(since, until))
        spans[-1] = Period(spans[-1].since, max(spans[-1].until, until))
    return spans


def _kept_ticks(file: IO[bytes]) -> Iterator[Input]:
    file.seek(0)
    with contextlib.suppress(EOFError):
        while True:
            yield pickle.load(file)

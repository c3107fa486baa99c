import asyncio
import contextlib
import math
from collections.abc import AsyncIterator
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from skywatch.base.errors import SkywatchError
from skywatch.cli._bulk import bulk_work
from skywatch.cli._cluster import config_option
from skywatch.cli._paths import FILE
from skywatch.cli._selecting import Wanted, selecting
from skywatch.cli._stored import gathered, last_step, require_operator, stored
from skywatch.cluster.config import Config
from skywatch.cluster.supervision.stopped import reading
from skywatch.core.engine.tables import track_table, verdict_table
from skywatch.formats.alerts import alert_table, event_table
from skywatch.formats.spells import spell_table, whole_spells
from skywatch.history.archive import checked, episodes, export
from skywatch.history.archive.episodes import steps_from
from skywatch.history.archive.heard import NO_ID
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.selection import ALWAYS
from skywatch.migrations.spells import spells_in
from skywatch.offline.files.writer import recording_writer, table_writer
from skywatch.offline.other_frames import EXPORT_COLUMN, other_frames_of

_LOGGED = (
    pa.field(EXPORT_COLUMN, pa.list_(pa.int64())),
    pa.field("logged_times", pa.list_(pa.float64())),
)


def _prepared(_context: click.Context, _option: click.Parameter, out: Path) -> Path:
    out.parent.mkdir(parents=True, exist_ok=True)
    return out


_out_option = click.option(
    "--out",
    type=FILE,
    required=True,
    callback=_prepared,
    help="Parquet, or CSV if it ends in .csv.",
)
_operator_option = click.option(
    "--operator", metavar="ID", help="Only what that operator can ask for with its token."
)


@click.group()
def command() -> None:
    """Copy a cluster's data to a file. A cluster on several machines must be running."""
    click.get_current_context().with_resource(bulk_work())


@command.command()
@config_option
@_out_option
@selecting
@click.option(
    "--all-frames",
    is_flag=True,
    help="Put the other recorded frames in the same file, with a null `id`.",
)
@click.option(
    "--without-lost",
    is_flag=True,
    help="Exit with 0 though a lost machine may hold receptions that are not recorded.",
)
def receptions(
    config: Config, out: Path, wanted: Wanted, all_frames: bool, without_lost: bool
) -> None:
    """Write every recorded reception once, as a recording with an `id` column.

    The other recorded frames, which give callsigns and show jamming, go to OUT.others, where
    `score` finds them. --since and --until go by when a frame was sent.
    """
    with contextlib.ExitStack() as stack:
        recording, ids, lost = asyncio.run(gathered(config, out, wanted, stack))
        count, others = _write_recording(recording, ids, out, all_frames)
    if all_frames:
        click.echo(f"Wrote {count:,} receptions and {others:,} other frames to {out}")
    else:
        click.echo(f"Wrote {count:,} receptions to {out}")
        click.echo(f"Wrote {others:,} other frames to {other_frames_of(out)}", err=True)
    if lost and not without_lost:
        raise SkywatchError(
            f"the export lacks what may be held by lost machines: {', '.join(lost)}. That is "
            "recorded when they return. To accept the loss, give --without-lost or remove them"
        )


@command.command()
@config_option
@_out_option
@selecting
@_operator_option
def verdicts(config: Config, out: Path, wanted: Wanted, operator: str | None) -> None:
    """Write every verdict, revision and late verdict, with the API's fields.

    --since and --until go by `issued`.
    """

    async def copy() -> int:
        schema = verdict_table().schema
        async with stored(config, wanted, operator, judged_only=True) as found:
            history, extent, selection, registry = found
            if operator is None:
                return await _copy(export.verdicts(history, extent, selection), schema, out)
            from skywatch.live.gateway import own_rows

            tables = own_rows.verdicts(history, extent, selection, operator, registry)
            return await _copy(tables, schema.remove(schema.get_field_index("receptions")), out)

    click.echo(f"Wrote {asyncio.run(copy()):,} verdicts to {out}")


@command.command()
@config_option
@_out_option
@selecting
@_operator_option
def tracks(config: Config, out: Path, wanted: Wanted, operator: str | None) -> None:
    """Write every track point, with the API's fields.

    --since and --until go by `issued`.
    """

    async def copy() -> int:
        schema = track_table().schema
        async with stored(config, wanted, operator, judged_only=True) as found:
            history, extent, selection, registry = found
            if operator is None:
                return await _copy(export.tracks(history, extent, selection), schema, out)
            from skywatch.live.gateway import own_rows

            tables = own_rows.tracks(history, extent, selection, operator, registry)
            return await _copy(tables, schema, out)

    click.echo(f"Wrote {asyncio.run(copy()):,} track points to {out}")


@command.command()
@config_option
@_out_option
@selecting
@_operator_option
def alerts(config: Config, out: Path, wanted: Wanted, operator: str | None) -> None:
    """Write every alert once, with the operators who were sent it.

    --since and --until go by `issued`.
    """
    _write(asyncio.run(_read_alerts(config, wanted, operator)), out, "alerts")


@command.command("area-events")
@config_option
@_out_option
def area_events(config: Config, out: Path) -> None:
    """Write a row for each opening and each ending of an area event."""

    async def read() -> pa.Table:
        async with reading(config) as (_, store, _):
            steps = steps_from(store, ALWAYS.since, await last_step(config, store))
            return event_table([notice async for step in steps for notice in step.notices])

    _write(asyncio.run(read()), out, "openings and endings")


@command.command()
@config_option
@_out_option
@selecting
@_operator_option
def spells(config: Config, out: Path, wanted: Wanted, operator: str | None) -> None:
    """Write each aircraft's times spoofed, without a fix or degraded, as last known.

    --since and --until take those that went on in between, and --bbox goes by where each began.
    """

    async def read() -> pa.Table:
        async with reading(config) as (_, store, registry):
            if operator is not None:
                require_operator(registry, operator)
            last = await last_step(config, store)
            found = await episodes.find(store, wanted.episodes, last)
            versions, time = [], 0.0
            async for step in steps_from(store, ALWAYS.since, last):
                versions += spells_in(step)
                time = step.watched_until
            every = [each.as_of(time) for each in whole_spells(versions)]
        table = spell_table(
            each
            for each in every
            if (
                each.since < wanted.period.until and (each.until or math.inf) >= wanted.period.since
            )
            and (not wanted.aircraft or each.aircraft in wanted.aircraft)
            and (not wanted.episodes or found.holds(each))
            and (operator is None or operator in each.operators)
        )
        return table.filter(wanted.box.has(table)) if wanted.box and table else table

    _write(asyncio.run(read()), out, "spells")


@command.command()
@config_option
@_out_option
@selecting
@_operator_option
def coverage(config: Config, out: Path, wanted: Wanted, operator: str | None) -> None:
    """Write how many messages got each verdict, by H3 cell and band of levels.

    --area-event takes all the traffic round that event, while it lasted.
    """

    async def verdicts() -> AsyncIterator[pa.Table]:
        from skywatch.live.gateway import own_rows

        plain = wanted._replace(episodes=[])
        async with stored(config, plain, operator) as (history, extent, within, registry):
            last = await last_step(config, history.store) if wanted.episodes else 0
            parts = await episodes.traffic_of(history.store, wanted.episodes, last, within)
            for count, part in enumerate(parts):
                async for table in (
                    export.verdicts(history, extent, part, lists=False)
                    if operator is None
                    else own_rows.verdicts(history, extent, part, operator, registry)
                ):
                    for earlier in parts[:count]:
                        table = table.filter(~earlier.has(table))
                    yield table

    _write(asyncio.run(checked.by_cell(verdicts())), out, "rows of coverage")


def _write_recording(
    recording: Recording, ids: list[str], out: Path, all_frames: bool
) -> tuple[int, int]:
    """Returns how many receptions there were, and how many other frames."""
    count = others = 0
    with (
        recording_writer(out, ids, with_id=True, more=_LOGGED) as write,
        recording_writer(other_frames_of(out), ids) as write_beside,
    ):
        for frames, *logged in recording.pieces():
            is_other = frames["id"] == NO_ID
            count, others = count + int(np.sum(~is_other)), others + int(is_other.sum())
            if not all_frames:
                write_beside(frames.compress(is_other))
                frames, logged = frames.compress(~is_other), [it.filter(~is_other) for it in logged]
            write(frames, *logged)
    return count, others


async def _copy(tables: AsyncIterator[pa.Table], schema: pa.Schema, out: Path) -> int:
    count = 0
    with table_writer(out, schema) as write:
        async for table in tables:
            await asyncio.to_thread(write, table.select(schema.names).cast(schema))
            count += len(table)
    return count


async def _read_alerts(config: Config, wanted: Wanted, operator: str | None) -> pa.Table:
    async with reading(config) as (_, store, registry):
        last = await last_step(config, store)
        selection, incidents = await wanted.selection(store, last)
        steps = steps_from(store, selection.sent_within.since, last)
        deliveries = [each async for step in steps for each in step.deliveries]
    if wanted.episodes:
        deliveries = [each for each in deliveries if each.alert.incident in incidents]
    if operator is None:
        table = alert_table(deliveries, operators=True)
    else:
        require_operator(registry, operator)
        own = {each.alert: each for each in deliveries if operator in each.seqs}.values()
        seqs = pa.array([each.seqs[operator] for each in own], pa.int64())
        table = alert_table(own).add_column(0, "seq", seqs)
    return table.filter(selection.has(table))


def _write(table: pa.Table, out: Path, what: str) -> None:
    with table_writer(out, table.schema) as write:
        write(table)
    click.echo(f"Wrote {len(table):,} {what} to {out}")

import asyncio
import contextlib
import tempfile
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np
import pyarrow as pa

from skywatch.base.errors import InputError, SkywatchError
from skywatch.cli._bulk import bulk_work
from skywatch.cli._cluster import config_option
from skywatch.cli._paths import FILE
from skywatch.cli._progress import progress_bar
from skywatch.cli._selecting import Wanted, selecting
from skywatch.cluster.access import majority_answers
from skywatch.cluster.config import Config
from skywatch.cluster.logs import ALERTS
from skywatch.cluster.registry import Registry
from skywatch.cluster.supervision.stopped import reading
from skywatch.core.engine.tables import track_table, verdict_table
from skywatch.formats.alerts import alert_table, event_table
from skywatch.formats.spells import spell_table
from skywatch.history.archive import export
from skywatch.history.archive.episodes import steps_from
from skywatch.history.archive.heard import NO_ID
from skywatch.history.archive.past import History
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.selection import ALWAYS, Selection
from skywatch.migrations.spells import spells_in
from skywatch.offline.files.writer import recording_writer, table_writer
from skywatch.offline.other_frames import EXPORT_COLUMN, other_frames_of
from skywatch.storage.log import Store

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
        recording, ids, lost = asyncio.run(_gather(config, out, wanted, stack))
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
        async with _stored(config, wanted, operator) as (history, extent, selection, registry):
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
        async with _stored(config, wanted, operator) as (history, extent, selection, registry):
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
            steps = steps_from(store, ALWAYS.since, await _last_step(config, store))
            return event_table([notice async for step in steps for notice in step.notices])

    _write(asyncio.run(read()), out, "openings and endings")


@command.command()
@config_option
@_out_option
def spells(config: Config, out: Path) -> None:
    """Write each aircraft's times spoofed, without a fix or degraded, as last known."""

    async def read() -> pa.Table:
        async with reading(config) as (_, store, _):
            steps = steps_from(store, ALWAYS.since, await _last_step(config, store))
            return spell_table([spell async for step in steps for spell in spells_in(step)])

    _write(asyncio.run(read()), out, "spells")


class _Stored(NamedTuple):
    history: History
    extent: export.Extent
    selection: Selection
    registry: Registry


@contextlib.asynccontextmanager
async def _stored(config: Config, wanted: Wanted, operator: str | None) -> AsyncIterator[_Stored]:
    async with reading(config) as (config, store, registry):
        async with majority_answers(config):
            extent = await export.extent_of(store, config.layout)
            await registry.refresh()
        last = await _last_step(config, store) if wanted.episodes else 0
        selection, _ = await wanted.selection(store, last)
        if operator is not None:
            _require_operator(registry, operator)
        yield _Stored(History(config, store, registry), extent, selection, registry)


def _require_operator(registry: Registry, name: str) -> None:
    if name not in registry.operators:
        raise InputError(f"there is no operator with the id {name!r}")


async def _last_step(config: Config, store: Store) -> int:
    async with majority_answers(config):
        return await (await store.log(ALERTS)).last()


async def _gather(
    config: Config, out: Path, wanted: Wanted, stack: contextlib.ExitStack
) -> tuple[Recording, list[str], list[str]]:
    """Also returns each row's receiver, and the lost machines that may hold more."""
    async with _stored(config, wanted, None) as (history, extent, selection, registry):
        layout = registry.layout or config.layout
        lost = [*filter(layout.takes_feeders, layout.lost)]
        if selection.areas:
            inside = await export.spells_in(history, extent, selection)
            selection = Selection(selection.period, (*selection.spells, inside))
        rows = await export.rows_within(history.store, extent, export.with_twins(selection))
        ids = [receiver.id for receiver in registry.receivers]
        scratch = tempfile.TemporaryDirectory(prefix=f"{out.name}.", dir=out.parent)
        recording = Recording(Path(stack.enter_context(scratch)), rows, ids, selection)
        stack.callback(recording.close)
        with progress_bar() as bar:
            task = bar.add_task("Reading", total=None if selection.spells else rows)
            advance = partial(bar.advance, task)
            await export.gather(history, extent, selection, recording, advance)
        return recording, ids, lost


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
        last = await _last_step(config, store)
        selection, incidents = await wanted.selection(store, last)
        steps = steps_from(store, selection.sent_within.since, last)
        deliveries = [each async for step in steps for each in step.deliveries]
    if wanted.episodes:
        deliveries = [each for each in deliveries if each.alert.incident in incidents]
    if operator is None:
        table = alert_table(deliveries, operators=True)
    else:
        _require_operator(registry, operator)
        own = {each.alert: each for each in deliveries if operator in each.seqs}.values()
        seqs = pa.array([each.seqs[operator] for each in own], pa.int64())
        table = alert_table(own).add_column(0, "seq", seqs)
    return table.filter(selection.has(table))


def _write(table: pa.Table, out: Path, what: str) -> None:
    with table_writer(out, table.schema) as write:
        write(table)
    click.echo(f"Wrote {len(table):,} {what} to {out}")

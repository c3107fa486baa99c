from collections.abc import Iterable
from pathlib import Path

import click

from skywatch.base.jit import Array
from skywatch.cli._bulk import bulk_work
from skywatch.cli._paths import EXISTING_FILE, FOLDER
from skywatch.core.model.sites import make_sites
from skywatch.offline.files.receivers import Receivers, write_receivers
from skywatch.offline.files.recordings import FIRST_TIME
from skywatch.offline.files.writer import recording_writer
from skywatch.offline.importers.captures import read_capture
from skywatch.offline.importers.merging import merge_captures
from skywatch.testbed.locards import read_sensors, read_sets

_out_option = click.option(
    "--out",
    type=FOLDER,
    required=True,
    help="The folder for recording.parquet and receivers.csv.",
)
_start_option = click.option(
    "--start",
    type=click.FloatRange(FIRST_TIME, 9e9),
    default=1e9,
    help="The Unix time at which it began. The files do not say, so the default is in 2001.",
)


@click.group()
def command() -> None:
    """Turn other formats into a recording that `score` can read."""
    click.get_current_context().with_resource(bulk_work())


@command.command()
@click.argument("captures", type=EXISTING_FILE, nargs=-1, required=True)
@click.option(
    "--site",
    "sites",
    multiple=True,
    type=(click.FloatRange(-90, 90), click.FloatRange(-180, 180), click.FloatRange(-500, 9000)),
    required=True,
    metavar="LAT LON ALT_M",
    help="Where the receiver was. Give one for each capture, in their order.",
)
@click.option(
    "--receiver", "ids", multiple=True, help="Its id, likewise. The default is the file's name."
)
@click.option(
    "--gps-clock", is_flag=True, help="Timestamps that could be either are a Radarcape's GPS times."
)
@_start_option
@_out_option
def beast(
    captures: tuple[Path, ...],
    sites: tuple[tuple[float, float, float], ...],
    ids: tuple[str, ...],
    gps_clock: bool,
    start: float,
    out: Path,
) -> None:
    """Import CAPTURES of Beast binary output, one for each receiver, and merge them."""
    names = list(ids) or [capture.stem for capture in captures]
    if len(sites) != len(captures) or len(set(names)) != len(captures) or len(names) != len(sites):
        raise click.UsageError("give each capture one --site, and its own name or --receiver")
    receivers = Receivers(make_sites(names, *zip(*sites, strict=True)), [None] * len(names))
    _write(
        out, receivers, merge_captures(captures, lambda path: read_capture(path, start, gps_clock))
    )


@command.command()
@click.argument("sets", type=EXISTING_FILE, nargs=-1, required=True)
@click.option("--sensors", type=EXISTING_FILE, required=True, help="The data set's sensors.csv.")
@_start_option
@_out_option
def locards(sets: tuple[Path, ...], sensors: Path, start: float, out: Path) -> None:
    """Import SETS of LocaRDS messages. They are laid two hours apart."""
    receivers = read_sensors(sensors)
    _write(out, receivers, read_sets(sets, receivers.sites.ids, start))


def _write(out: Path, receivers: Receivers, chunks: Iterable[Array]) -> None:
    out.mkdir(parents=True, exist_ok=True)
    count = 0
    with recording_writer(out / "recording.parquet", receivers.sites.ids) as write:
        for frames in chunks:
            write(frames)
            count += len(frames)
    write_receivers(out / "receivers.csv", receivers)
    click.echo(f"Wrote {count:,} frames to {out}.")
